"""The `run` command."""

from pathlib import Path
from typing import Annotated

import typer

from fabricsearch.cli.arguments import CampaignFile, CoreHoursOption, MinutesOption, UntilOption
from fabricsearch.cli.outcome import show_outcome
from fabricsearch.cli.output import JsonOption, note, say

app = typer.Typer()


@app.command()
def run(
    file: CampaignFile,
    out: Annotated[Path, typer.Option(metavar="DIR", help="Holds the store and the results.")],
    workers: Annotated[
        int | None, typer.Option(min=1, max=4096, help="Evaluator processes. Default: one a core.")
    ] = None,
    evaluations: Annotated[int | None, typer.Option(help="Overrides the file's budget.")] = None,
    until: UntilOption = None,
    max_minutes: MinutesOption = None,
    max_core_hours: CoreHoursOption = None,
    seed: Annotated[int | None, typer.Option(help="Overrides the file's seed.")] = None,
    earlier: Annotated[
        Path | None,
        typer.Option("--from", metavar="DIR", help="Reuse that run's scores at these prices."),
    ] = None,
    json: JsonOption = False,
) -> None:
    """Do the whole search on this machine.

    Run it again to resume, or with more --evaluations to search on.
    """
    from fabricsearch.cli.file_names import REPORT
    from fabricsearch.cli.local.folder import check_inputs
    from fabricsearch.cli.local.run import load_with_overrides, run_in
    from fabricsearch.cli.local.saved import Saved
    from fabricsearch.service.system.resources import usable_cores

    campaign = load_with_overrides(
        file,
        evaluations=evaluations,
        seed=seed,
        until=until,
        max_minutes=max_minutes,
        max_core_hours=max_core_hours,
    )
    check_inputs(out)
    try:
        status = run_in(out, campaign, workers or usable_cores(), earlier)
    except KeyboardInterrupt:
        note("Stopped. Nothing that was saved is lost: run the same command to resume.")
        raise
    show_outcome(Saved(out, as_one=True), status, json)
    if not json:
        say(f"\nReport: {(out / REPORT).resolve()}")
