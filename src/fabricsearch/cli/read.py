"""Commands that read a campaign, from the service, a run's folder or an archive."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.arguments import SourceArgument, StageName, StageOption, open_source
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.output import JsonOption, print_json, say, show
from fabricsearch.service.files import atomic_path

if TYPE_CHECKING:
    from fabricsearch.report.records import Front

app = typer.Typer()

MaxCost = Annotated[float | None, typer.Option(help="Leave out wirings that cost more.")]
MaxStepTime = Annotated[float | None, typer.Option(help="Leave out slower ones, in seconds.")]
MinResilience = Annotated[float | None, typer.Option(help="Leave out less resilient ones.")]
MaxWatts = Annotated[float | None, typer.Option(help="Leave out those that draw more.")]


@app.command()
def status(source: SourceArgument, json: JsonOption = False) -> None:
    """Show how far a campaign has got, and whether to search longer."""
    current = open_source(source).status()
    if json:
        print_json(current)
    else:
        from fabricsearch.report.terminal import status_view

        show(status_view(current))


@app.command()
def front(
    source: SourceArgument,
    stage: StageOption = "fine",
    upto: Annotated[int | None, typer.Option(min=0, help="As it was at this position.")] = None,
    max_cost: MaxCost = None,
    max_step_time: MaxStepTime = None,
    min_resilience: MinResilience = None,
    max_watts: MaxWatts = None,
    csv: Annotated[bool, typer.Option("--csv", help="Print CSV.")] = False,
    json: JsonOption = False,
) -> None:
    """Show a campaign's Pareto front."""
    if csv and json:
        raise InputError("Give --csv or --json, not both.")
    whole = open_source(source).front(stage, upto)
    kept = _within(whole, max_cost, max_step_time, min_resilience, max_watts)
    if json:
        print_json(kept)
    elif csv:
        from fabricsearch.report.front_csv import front_csv

        sys.stdout.buffer.write(front_csv(kept).encode())
    else:
        from fabricsearch.report.terminal import front_view

        show(front_view(kept))


@app.command()
def shortlist(
    source: SourceArgument,
    stage: StageOption = "fine",
    max_cost: MaxCost = None,
    max_step_time: MaxStepTime = None,
    min_resilience: MinResilience = None,
    max_watts: MaxWatts = None,
    json: JsonOption = False,
) -> None:
    """Pick a few unlike finalists from the front."""
    from fabricsearch.report.shortlist import shortlist as finalists
    from fabricsearch.report.terminal import shortlist_view

    campaign = open_source(source)
    kept = _within(campaign.front(stage), max_cost, max_step_time, min_resilience, max_watts)
    if json:
        print_json(finalists(kept.members))
    else:
        show(shortlist_view(campaign.overview(kept)))


@app.command()
def results(
    source: SourceArgument,
    stage: Annotated[StageName | None, typer.Option(help="Default: both.")] = None,
    after: Annotated[int, typer.Option(min=0, help="Leave out positions up to this one.")] = 0,
    json: JsonOption = False,
) -> None:
    """Print every saved result as JSON, one a line, in position order."""
    from msgspec.json import encode

    sys.stdout.buffer.writelines(
        encode(r) + b"\n" for r in open_source(source).results(stage, after)
    )
    sys.stdout.flush()


@app.command()
def report(
    source: SourceArgument,
    out: Annotated[Path, typer.Option(help="The file to write.")] = Path("report.html"),
    stage: StageOption = "fine",
) -> None:
    """Write the report: one HTML file that works offline."""
    from fabricsearch.report.offline import write_report
    from fabricsearch.service.pool.machine import usable_cores

    campaign = open_source(source)
    with atomic_path(out) as partial:
        write_report(campaign.overview(campaign.front(stage)), partial, usable_cores())
    say(f"Wrote {out}.")


@app.command()
def audit(source: SourceArgument, json: JsonOption = False) -> None:
    """Recompute a campaign's fronts from its saved results.

    Exits with status 1 if a front is not exact or a key is saved twice.
    """
    from fabricsearch.cli.audit import audit as run_audit

    found = run_audit(open_source(source))
    if json:
        print_json(found)
    else:
        for stage, figures in found.stages.items():
            say(
                f"{stage}: {figures.saved:,} results up to position {figures.upto:,}."
                f" Its front of {figures.front_size:,} is"
                f" {'exact' if figures.front_exact else 'WRONG'}."
                f" Keys saved twice: {figures.keys_saved_twice:,}."
            )
    if found.problems:
        raise Failure("\n".join(found.problems))


def _within(whole: "Front", *bounds: float | None) -> "Front":
    if all(bound is None for bound in bounds):
        return whole
    from fabricsearch.report.filters import Filters

    return Filters(*bounds).apply(whole)
