"""The `whatif` command."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fabricsearch.cli.arguments import SourceArgument, open_source
from fabricsearch.cli.choice import asking
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.output import JsonOption, note, print_json, show

if TYPE_CHECKING:
    from fabricsearch.cli.client.source import Source
    from fabricsearch.decision.filters import Question
    from fabricsearch.decision.futures.records import WhatIf

app = typer.Typer()


@app.command()
@asking
def whatif(
    source: SourceArgument,
    files: Annotated[
        list[Path] | None,
        typer.Argument(
            metavar="[FILE]...",
            help="Campaigns for the same cluster, or only the fields that change."
            " Default: the usual futures.",
        ),
    ] = None,
    *,
    question: "Question",
    evaluations: Annotated[
        int, typer.Option(min=0, max=1_000_000, help="Raise each future's budget to this.")
    ] = 0,
    json: JsonOption = False,
) -> None:
    """Hold the pick against other futures, and name the safest wiring.

    For each it finds the best known wiring, and what keeping the pick would cost. All is saved
    with the campaign, so run it again to resume.
    """
    from fabricsearch.report.firmness import firmness_section
    from fabricsearch.report.terminal import sections_view

    campaign = open_source(source)
    answer = asked(campaign, files or [], question, evaluations)
    if not answer.today:
        raise Failure(f"No future was tried: {answer.problem}")
    if not json:
        show(sections_view([firmness_section(answer, campaign.proposals())]))
        return
    if answer.problem:
        note(f"This is provisional: {answer.problem}")
    print_json(answer)


def asked(
    source: "Source", files: list[Path], question: "Question", evaluations: int = 0
) -> "WhatIf":
    """The answer to a what-if, with its progress shown."""
    from fabricsearch.cli.progress import LiveProgress

    with LiveProgress() as progress:
        return source.try_futures(files, question, evaluations, progress.comparing)
