"""The command that drafts a vendor's file's mapping."""

from pathlib import Path
from typing import Annotated

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.arguments import OfferOption, open_campaign
from fabricsearch.cli.output import JsonOption, note, print_json

app = typer.Typer()


@app.command("import")
def import_file(
    file: Annotated[
        Path,
        typer.Argument(metavar="FILE", help="A vendor's file of cables, perhaps as FILE@OFFER."),
    ],
    campaign: Annotated[
        str | None,
        typer.Option(help="A campaign file, folder, archive or ID. With one, less is asked."),
    ] = None,
    switches: Annotated[int | None, typer.Option(help="How many the quote has.")] = None,
    links: Annotated[int | None, typer.Option(help="The same, the GPUs' included.")] = None,
    offer: OfferOption = "",
    json: JsonOption = False,
) -> None:
    """Write a file's mapping, with all that you must confirm.

    It goes beside the file, where every other command finds it. Earlier answers are kept.
    """
    from msgspec.structs import replace

    from fabricsearch.cli.destination import output_path
    from fabricsearch.importing.draft import draft_of
    from fabricsearch.importing.mapping import Counts, read_mapping
    from fabricsearch.importing.resolve import mappings_of, split_offer, upload_of

    if (switches is None) != (links is None):
        raise InputError("Give both --switches and --links, or neither.")
    quote = open_campaign(campaign)[0] if campaign else None
    if quote:
        name, named = split_offer(str(file), quote)
        if named and offer not in ("", named):
            raise InputError(f"{file} names another offer than --offer {offer}. Give only one.")
        file, offer = Path(name), named or offer
    upload, expect = upload_of(file), None if links is None else Counts(switches, links)
    upload = replace(upload, offer=offer)
    draft = draft_of(upload, quote, expect)
    path = next(iter(mappings_of(file)), file.with_name(f"{file.stem}.mapping.yaml"))
    earlier = path.with_name(f"{path.name}.old")
    is_kept = read_mapping(upload.mapping).confirmed or not earlier.exists()
    if is_kept and upload.mapping not in ("", draft.mapping):
        with output_path(earlier) as unfinished:
            unfinished.write_text(upload.mapping, encoding="utf-8")
        note(f"The earlier mapping is now {earlier}.")
    with output_path(path) as unfinished:
        unfinished.write_text(draft.mapping, encoding="utf-8")
    if json:
        print_json(draft)
    else:
        note("\n  ".join([f"How {file} reads with the mapping:", *draft.inferred]))
        for question in draft.questions:
            note(f"QUESTION ({question.key}): {question.text}")
    steps = ["check its answers and write `confirmed: true`"] * ("confirmed" in draft.values)
    steps += ["type the quote's counts under `expect`"] * (not draft.values["expect"]["links"])
    note(f"Wrote {path}." + f" Now {', and '.join(steps)}." * bool(steps))
    if draft.problem:
        raise InputError(draft.problem)
