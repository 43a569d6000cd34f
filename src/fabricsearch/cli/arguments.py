"""Arguments that several commands take, and what they stand for."""

import os
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal, NamedTuple

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.inputs import note_input
from fabricsearch.cli.bare_names import Shown, put_forward, usual_build
from fabricsearch.cli.output import note

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign
    from fabricsearch.cli.client.remote import Remote
    from fabricsearch.cli.client.source import Source
    from fabricsearch.decision.filters import Question
    from fabricsearch.decision.records import Proposal
    from fabricsearch.fabric.design import Design
    from fabricsearch.report.overview import Overview
    from fabricsearch.simulate.result import Result

StageName = Literal["screen", "fine", "final"]

CampaignFile = Annotated[Path, typer.Argument(metavar="CAMPAIGN", help="A campaign file.")]
MinutesOption = Annotated[
    float | None, typer.Option(help="Stop proposing wirings after this long, and re-check.")
]
UntilOption = Annotated[
    str | None,
    typer.Option(metavar="budget|settled", help="Whether to search on until the front settles."),
]
CoreHoursOption = Annotated[float | None, typer.Option(help="The same for evaluators' time.")]
CampaignArgument = Annotated[
    str,
    typer.Argument(
        metavar="CAMPAIGN", help="A campaign file, a run's folder, an archive or an ID."
    ),
]
DesignArgument = Annotated[
    str,
    typer.Argument(
        metavar="DESIGN",
        help="A textbook name, a cable list (.csv, .xlsx, .dot), a JSON file with a result or its"
        " design, or a saved result: its key's first digits or a role such as recommended, perhaps"
        " after FOLDER/.",
    ),
]
IdArgument = Annotated[str, typer.Argument(metavar="ID", help="A campaign on the service.")]
SourceArgument = Annotated[
    str, typer.Argument(metavar="ID", help="A campaign's ID, a run's folder or an archive.")
]
StageOption = Annotated[
    StageName, typer.Option(help="The quick screen, the fine re-check, or the finalists' scores.")
]
NoPricesOption = Annotated[
    bool, typer.Option("--no-prices", help="Leave every price out, to send it to a vendor.")
]
OfferOption = Annotated[
    str, typer.Option(help="Which of the campaign's offers, if it has several.")
]

_ROLES = (
    "recommended|likely best value|cheapest|fastest|most resilient|knee|as fast,? for less|"
    "cheapest that survives any switch|leans (?:hard )?to (?:cost|speed|resilience)|alternative"
).replace(" ", "[ -]")
_KEY = re.compile(rf"(?:(.+)/)?([0-9a-f]{{4,32}}|{_ROLES})(?:@(.+))?", re.IGNORECASE)


class Named(NamedTuple):
    """A saved result, and its campaign."""

    holder: "Source"
    result: "Result"
    settled: bool | None = None
    """If it was named by its role, whether that shortlist is settled."""


class Opened(NamedTuple):
    """A design, after the quote that prices it. The rest is known only of a saved one."""

    campaign: "Campaign"
    design: "Design"
    settled: bool | None = None
    holder: "Source | None" = None
    saved: "Result | None" = None
    """Its result with any order, unless this quote or offer is not the one that priced that."""


def file_to_write(argument: str) -> Path:
    """A Path would drop the last slash of a folder's name, and so name a file."""
    if argument.endswith(("/", "/.")):
        raise InputError(f"{argument} names a folder, and this writes one file. Name that file.")
    return Path(argument)


def remote(campaign_id: str) -> "Remote":
    """A campaign on the service that the environment names."""
    from fabricsearch.cli.client.remote import Client

    if Path(campaign_id).is_dir() and not _may_be_id(campaign_id):
        raise InputError(
            f"{campaign_id} is a folder, and this command needs a campaign on a service."
            " To search on in a run's folder, repeat its `run` with more --evaluations."
        )
    return Client().campaign(campaign_id)


def open_source(argument: str) -> "Source":
    """A folder or an archive if there is one of that name, and otherwise an ID."""
    if (path := Path(argument)).exists() or path.parent.is_file():  # An archive holds its futures.
        from fabricsearch.cli.local.saved import Saved

        note_input(path if path.exists() else path.parent)
        return Saved(argument, as_one=True)
    if not _may_be_id(argument):
        raise InputError(
            f"{argument}: no such folder or archive. An ID needs FABRICSEARCH_SERVERS and"
            " FABRICSEARCH_TOKEN to be set."
        )
    return remote(argument)


def open_campaign(argument: str) -> "tuple[Campaign, Source | None]":
    """The campaign, and its saved results unless it is only a campaign file."""
    from zipfile import is_zipfile

    from fabricsearch.service.server.calibrating import load_calibrated

    path = Path(argument)
    is_archive = path.suffix == ".zip" or (path.is_file() and is_zipfile(path))
    if path.is_dir() or is_archive or (not path.exists() and _may_be_id(argument)):
        source = open_source(argument)
        return source.input(), source
    return load_calibrated(path), None


def names_a_role(argument: str) -> bool:
    """Whether a DESIGN argument is a role on a shortlist."""
    key = _as_key(argument)
    return bool(key and re.fullmatch(_ROLES, key[2], re.I))


def proposals_about(arguments: list[str], source: "Source | None") -> "list[Proposal]":
    """The proposals of the campaign, and of any other that these DESIGN arguments name."""
    others = {key[1]: None for each in arguments if (key := _as_key(each)) and key[1]}
    holders = filter(None, [source, *map(open_source, others)])
    return list(dict.fromkeys(each for holder in holders for each in holder.proposals()))


def open_saved(
    argument: str,
    source: "Source | None",
    question: "Question | None" = None,
    stage: StageName = "fine",
) -> Named | None:
    """The saved result that a DESIGN argument names, if it names one, and its campaign.

    A role is that of the shortlist for the `question`, which is settled first if one is given.
    """
    from msgspec.structs import replace

    from fabricsearch.cli.client.source import with_role
    from fabricsearch.decision.filters import UNFILTERED
    from fabricsearch.report.progress import archived_notes, unfinished_notes
    from fabricsearch.report.provisional import is_settled, provisional_notes

    if not (key := _as_key(argument)):
        return None
    offer = key[3] or ""
    holder = open_source(key[1]) if key[1] else source
    if holder is None:
        raise InputError(f"{argument} names a saved result. Say whose: FOLDER/{argument}.")
    if names_a_role(argument):
        status = holder.status()
        kept = holder.contenders(stage) if status.archived else []
        for warning in (*unfinished_notes(status, stage), *archived_notes(status, kept)):
            note(warning)
        overview = answered(holder, question, stage) if question else holder.own_answer(stage)
        filters = question.filters if question else UNFILTERED
        for warning in provisional_notes(overview, filters):
            note(warning)
        result, holder = with_role(overview, key[2], filters, offer), holder.holder_of(overview)
        result = replace(result, design=holder.complete(result.design))
        return Named(holder, result, is_settled(overview, filters))
    return Named(holder, holder.named(key[2]))


def answered(source: "Source", question: "Question", stage: StageName) -> "Overview":
    """The overview for a question, with the progress of its settling shown."""
    from fabricsearch.cli.progress import LiveProgress

    with LiveProgress() as progress:
        return source.answer(question, stage, progress.settling)


def open_design(
    argument: str, campaign: "Campaign", source: "Source | None", shown: Shown | None = None
) -> "Design":
    """What a DESIGN argument stands for."""
    return open_priced(argument, campaign, source, shown).design


def priced_as_saved(
    argument: str, campaign: "Campaign", source: "Source | None", holder: "Source", result: "Result"
) -> "tuple[Campaign, Design, Result | None]":
    """The quote, the design and, under its own campaign and offer, the saved result.

    A run of the same file by a later release is a new quote.
    """
    from msgspec.structs import replace

    from fabricsearch.report.as_saved import as_saved, design_as_saved
    from fabricsearch.simulate.result import SIMULATOR

    own, key = holder.input(), _as_key(argument)
    if (named := key and key[3]) and not campaign.offers:
        raise InputError(f"{argument}: the campaign has no offers, so leave out @{named}.")
    offer = (named or result.design.offer) if campaign.offers else ""
    is_own = own == campaign and offer == result.design.offer
    if is_own and source and source is not holder and result.simulator != SIMULATOR[result.stage]:
        is_own = source.front("screen").simulator != SIMULATOR["screen"]
    if is_own:
        return *as_saved(own, result), result
    return campaign, replace(design_as_saved(own, result), offer=offer), None


def open_priced(
    argument: str, campaign: "Campaign", source: "Source | None", shown: Shown | None = put_forward
) -> Opened:
    """A DESIGN argument's design, after the quote that prices it.

    A family's bare name is refused if it could mean one of the source's wirings that are `shown`.
    """
    from fabricsearch.fabric.baselines import family_named
    from fabricsearch.importing.notes import inferred
    from fabricsearch.importing.resolve import offered, read_design, split_offer

    if saved := open_saved(argument, source):
        quote, design, own = priced_as_saved(argument, campaign, source, *saved[:2])
        own = own and saved.holder.as_ordered(own, saves=False)
        return Opened(quote, design, saved.settled, saved.holder, own)
    name, offer = split_offer(argument, campaign)
    if source and ":" not in name and (family := family_named(name)):
        usual = usual_build(family, campaign.for_offer(offer), source, shown)
        return Opened(campaign, offered(usual, campaign, offer))
    design = read_design(argument, campaign)
    if lines := inferred(design):
        note("\n  ".join([f"How {argument} was read:", *lines]))
    return Opened(campaign, source.complete(design) if source else design)


def _as_key(argument: str) -> re.Match[str] | None:
    key = _KEY.fullmatch(argument)
    return None if not key or Path(argument).is_file() else key


def _may_be_id(argument: str) -> bool:
    return "FABRICSEARCH_SERVERS" in os.environ and not set(argument) & set("./")
