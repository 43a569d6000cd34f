"""Commands that start, change and end campaigns on a service."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.arguments import (
    CampaignFile,
    CoreHoursOption,
    DesignArgument,
    IdArgument,
    MinutesOption,
    StageName,
    StageOption,
    UntilOption,
    file_to_write,
    open_priced,
    open_source,
    remote,
)
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.outcome import note_reuse, show_outcome
from fabricsearch.cli.output import JsonOption, note, print_json, say, show, with_standing

if TYPE_CHECKING:
    from fabricsearch.cli.client.remote import Remote
    from fabricsearch.decision.records import Status

app = typer.Typer()

WaitOption = Annotated[bool, typer.Option("--wait", help="Show progress, and then the front.")]


@app.command()
def submit(
    file: CampaignFile,
    wait: WaitOption = False,
    earlier: Annotated[
        str | None,
        typer.Option("--from", metavar="ID", help="Reuse that campaign's scores at these prices."),
    ] = None,
    until: UntilOption = None,
    max_minutes: MinutesOption = None,
    max_core_hours: CoreHoursOption = None,
    json: JsonOption = False,
) -> None:
    """Start a campaign on the service, and print its ID."""
    from fabricsearch.cli.client.remote import Client

    client = Client()
    if until is None and max_minutes is None and max_core_hours is None:
        campaign = client.submit(file, reuse=earlier)
    else:
        from fabricsearch.cli.local.run import load_with_overrides

        limited = load_with_overrides(
            file, until=until, max_minutes=max_minutes, max_core_hours=max_core_hours
        )
        campaign = client.submit(limited.model_dump(mode="json"), reuse=earlier)
    assert campaign.submitted
    note_reuse(campaign.submitted)
    if wait:
        note(f"Submitted as {campaign.id}. It goes on if you stop waiting.")
        _follow(campaign, json)
    elif json:
        print_json(campaign.submitted)
    else:
        say(campaign.id)


@app.command("list")
def list_campaigns(
    futures: Annotated[
        bool, typer.Option("--futures", help="Also list their futures and capped copies.")
    ] = False,
    json: JsonOption = False,
) -> None:
    """List your team's campaigns."""
    from fabricsearch.cli.client.remote import Client

    statuses = Client().campaigns(futures)
    if json:
        print_json(statuses)
    else:
        from fabricsearch.report.terminal import statuses_view

        show(statuses_view(statuses))


@app.command("wait")
def wait_for(campaign_id: IdArgument, json: JsonOption = False) -> None:
    """Show a campaign's progress until it ends, and then its front."""
    _follow(remote(campaign_id), json)


@app.command()
def score(
    target: Annotated[str, typer.Argument(metavar="ID", help="A campaign's ID or a run's folder.")],
    design: DesignArgument,
    stage: StageOption = "screen",
    name: Annotated[
        str | None, typer.Option(help="What reports call it. Default: its cable list's file name.")
    ] = None,
    json: JsonOption = False,
) -> None:
    """Score a wiring inside a campaign, and show what beats it."""
    from msgspec import to_builtins

    from fabricsearch.cli.client.remote import Remote, default_name
    from fabricsearch.decision.orders import Orders
    from fabricsearch.importing.convert import with_its_counts
    from fabricsearch.importing.resolve import split_offer
    from fabricsearch.report.gaps import no_order
    from fabricsearch.simulate.result import Result

    campaign = open_source(target)
    _, wanted, settled, *_ = open_priced(design, stated := campaign.input(), campaign, shown=None)
    if not name and (file := Path(split_offer(design, stated)[0])).is_file():
        name = default_name(file)
    scored: Callable[[StageName], Result]
    if isinstance(campaign, Remote):
        scored = partial(campaign.score, with_its_counts(wanted), name=name)
    else:
        from fabricsearch.cli.local.run import score_in
        from fabricsearch.service.system.resources import usable_cores

        scored = score_in(Path(target), wanted, name, usable_cores()).__getitem__
        campaign = open_source(target)
    result = scored(stage)
    orders = Orders(campaign.orders() if result.may_cost_more else ())
    result = orders.priced(result)
    if json:
        record = to_builtins(result) | no_order(orders.refusal(result.key))
        print_json(with_standing(record, settled))
    if result.outcome == "failed":
        raise Failure(f"Wiring {result.key} could not be scored: {result.reason}")
    if not json:
        from fabricsearch.decision.point import points
        from fabricsearch.report.terminal import rivals_view

        if stage == "final":  # Too few wirings have final scores to judge it by those.
            [point] = points([result])
            say("Final scores: a step of {}, and a resilience of {}.".format(*point.cells()[3:5]))
            result = scored("fine")
        show(rivals_view(result, campaign.overview(result.stage)))


@app.command()
def extend(
    campaign_id: IdArgument,
    by: Annotated[
        int | None, typer.Option(min=1, help="Evaluations to add. Default: as many again.")
    ] = None,
    to: Annotated[int | None, typer.Option(min=1, help="The new total instead.")] = None,
    wait: WaitOption = False,
    json: JsonOption = False,
) -> None:
    """Add to a campaign's budget, and search on."""
    if by and to:
        raise InputError("Give --by or --to, not both.")
    campaign = remote(campaign_id)
    status = campaign.status()
    budget = max(status.budget, status.spent)  # Textbook builds may have passed a small one.
    status = campaign.extend(to) if to else campaign.extend_by(by or budget)
    search = campaign.input().search
    if search.max_minutes or search.max_core_hours:
        note(
            "Its limit on time grows only as its budget passes the largest that it has had."
            " Once that time is used up, it screens no more."
        )
    if wait:
        _follow(campaign, json)
    else:
        _confirm(status, f"now has a budget of {status.budget:,}", json)


@app.command()
def cancel(campaign_id: IdArgument, json: JsonOption = False) -> None:
    """Stop a campaign and its futures. What they have saved stays."""
    status = remote(campaign_id).cancel()
    _confirm(status, f"is {status.state}", json)


@app.command()
def archive(
    campaign_id: IdArgument,
    out: Annotated[
        str | None, typer.Option(metavar="FILE", help="A new file. Default: ID.zip.")
    ] = None,
    json: JsonOption = False,
) -> None:
    """Move a finished campaign's results into a file.

    The file is audited before anything is dropped. The service keeps the input and the fronts.
    """
    path = file_to_write(out or f"{campaign_id}.zip")
    _confirm(remote(campaign_id).archive(path), f"is archived in {path}", json)


@app.command()
def delete(campaign_id: IdArgument, json: JsonOption = False) -> None:
    """Delete a campaign and all that it has saved."""
    remote(campaign_id).delete()
    if json:
        print_json({"id": campaign_id, "deleted": True})
    else:
        say(f"{campaign_id} is deleted.")


def _follow(campaign: "Remote", json: bool) -> None:
    from fabricsearch.cli.progress import LiveProgress

    with LiveProgress() as progress:
        status = campaign.wait(progress.update)
    show_outcome(campaign, status, json)


def _confirm(status: "Status", news: str, json: bool) -> None:
    if json:
        print_json(status)
    else:
        say(f"{status.id} {news}.")
