"""Commands that read a campaign, from the service, a run's folder or an archive."""

import sys
from contextlib import suppress
from itertools import chain, islice
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.arguments import (
    NoPricesOption,
    OfferOption,
    SourceArgument,
    StageName,
    StageOption,
    answered,
    file_to_write,
    open_source,
)
from fabricsearch.cli.choice import asking
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.output import JsonOption, note, print_json, say, show

if TYPE_CHECKING:
    from fabricsearch.cli.client.source import Source
    from fabricsearch.decision.filters import Filters, Question
    from fabricsearch.prose.document import Section

app = typer.Typer()


@app.command()
def status(source: SourceArgument, json: JsonOption = False) -> None:
    """Show progress, and whether to search longer."""
    campaign = open_source(source)
    current = campaign.status()
    if not current.active:
        with suppress(InputError, Failure):  # A status is wanted most when the front is damaged.
            _note_if_outdated(campaign.front().simulator)
    if json:
        print_json(current)
    else:
        from fabricsearch.report.terminal import status_view

        show(status_view(current))


@app.command()
@asking
def front(
    source: SourceArgument,
    stage: StageOption = "fine",
    upto: Annotated[
        str | None, typer.Option(metavar="CURSOR", help="As it was at this cursor.")
    ] = None,
    *,
    filters: "Filters",
    csv: Annotated[bool, typer.Option("--csv", help="Print CSV.")] = False,
    json: JsonOption = False,
) -> None:
    """Show a campaign's Pareto front."""
    from fabricsearch.report.gaps import floor_notes
    from fabricsearch.report.progress import unfinished_notes

    if csv and json:
        raise InputError("Give --csv or --json, not both.")
    campaign = open_source(source)
    warnings = unfinished_notes(campaign.status(), stage)
    whole = campaign.front(stage, upto)
    _note_if_outdated(whole.simulator)
    kept = filters.apply(whole)
    for warning in warnings + floor_notes(kept.members) if json or csv else ():
        note(warning)
    if json:
        print_json(kept)
    elif csv:
        from fabricsearch.report.front_csv import front_csv

        sys.stdout.buffer.write(front_csv(kept, campaign.proposals()).encode())
    else:
        from fabricsearch.report.terminal import front_view

        show(front_view(kept, warnings, campaign.proposals()))


@app.command()
@asking
def shortlist(
    source: SourceArgument,
    stage: StageOption = "fine",
    *,
    question: "Question",
    # It shows which assumptions would change the pick. It is off because each costs a short search.
    # Turn it on before ordering. See journal/futures.md.
    firmness: Annotated[
        bool, typer.Option("--firmness", help="Also try the usual futures, as `whatif` does.")
    ] = False,
    json: JsonOption = False,
) -> None:
    """Recommend a wiring, beside a few unlike finalists.

    It first scores the wirings that could win at this price and within these filters.
    """
    from fabricsearch.report.claims import claims_section
    from fabricsearch.report.pick import capped_notes
    from fabricsearch.report.progress import archived_notes, unfinished_notes
    from fabricsearch.report.provisional import provisional_notes
    from fabricsearch.report.recommendation import recommendation
    from fabricsearch.report.terminal import shortlist_view

    if firmness and json:
        raise InputError("Give --firmness or --json, not both.")
    campaign = open_source(source)
    filters = question.filters
    firm = _firmness(campaign, question) if firmness else None
    overview = answered(campaign, question, stage)
    if json:
        _note_if_outdated(overview.front.simulator)
        status = overview.status
        kept = overview.every_result
        for warning in (
            *unfinished_notes(status, overview.front.stage),
            *archived_notes(status, kept),
        ):
            note(warning)
        for warning in provisional_notes(overview, filters) + capped_notes(overview):
            note(warning)
        print_json(recommendation(overview, filters).shortlist)
        return
    show(
        shortlist_view(
            overview, filters, claims_section(campaign.claims_in(overview, filters)), firm
        )
    )
    if overview.is_capped_copy:
        note(
            f"To order one of these, give `export` {overview.holder} and its key, or this campaign,"
            " its role and these same options."
        )
    elif question.typed() or stage != "fine":
        note("To order one of these, give `export` its key, or its role and these same options.")


@app.command()
@asking
def diff(
    first: Annotated[str, typer.Argument(metavar="A", help="An ID, a run's folder or an archive.")],
    second: Annotated[str, typer.Argument(metavar="B", help="Another.")],
    *,
    question: "Question",
    json: JsonOption = False,
) -> None:
    """Show what differs between two campaigns' inputs, picks and fronts.

    It settles both picks, and scores each under the other campaign.
    """
    from fabricsearch.report.terminal import sections_view

    both = [open_source(first), open_source(second)]
    found = both[0].diff_in(both[1], question, [answered(each, question, "fine") for each in both])
    if json:
        print_json(found)
    else:
        show(sections_view(found.sections()))


def _note_if_outdated(simulator: str) -> None:
    from fabricsearch.decision.outdated import outdated_notes

    for warning in outdated_notes(simulator):
        note(warning)


def _firmness(campaign: "Source", question: "Question") -> "Section":
    """Where nothing can be scored, the shortlist is still shown."""
    from fabricsearch.cli.commands.what_if import asked
    from fabricsearch.decision.futures.records import WhatIf
    from fabricsearch.report.firmness import firmness_section

    try:
        return firmness_section(asked(campaign, [], question), campaign.proposals())
    except (InputError, Failure, OSError) as refusal:
        return firmness_section(WhatIf(problem=str(refusal)))


@app.command()
def results(
    source: SourceArgument,
    stage: Annotated[
        Literal[StageName, "bound", "all"] | None, typer.Option(help="Default: screen and fine.")
    ] = None,
    after: Annotated[
        str, typer.Option(metavar="CURSOR", help="Leave out results up to this cursor.")
    ] = "0",
    json: JsonOption = False,
) -> None:
    """Print every saved result, as JSON lines or one --json array."""
    from msgspec.json import encode

    from fabricsearch.service.server.reader.prefix import with_cursor

    saved = open_source(source).stream(stage, after)
    first = list(islice(saved, 1))
    for together, _ in first:
        _note_if_outdated(together[0].simulator)
    lines = (with_cursor(encode(r), at) for together, at in chain(first, saved) for r in together)
    out = sys.stdout.buffer
    if json:
        out.write(b"[" + next(lines, b""))
        out.writelines(b",\n" + line for line in lines)
        out.write(b"]\n")
    else:
        out.writelines(line + b"\n" for line in lines)
    out.flush()


@app.command()
def report(
    source: SourceArgument,
    out: Annotated[
        str,
        typer.Option(metavar="FILE", help="By default report.html, or report-without-prices.html."),
    ] = "",
    stage: StageOption = "fine",
    no_prices: NoPricesOption = False,
    offer: OfferOption = "",
) -> None:
    """Write the report: one HTML file that works offline."""
    from fabricsearch.cli.destination import check_report_destination
    from fabricsearch.cli.local.report import write_report_file, write_unpriced_report
    from fabricsearch.service.pool.engine import prove
    from fabricsearch.service.system.resources import usable_cores

    if offer and not no_prices:
        raise InputError("--offer needs --no-prices. The whole report has every offer.")
    out = out or f"report{'-without-prices' * no_prices}.html"
    campaign = open_source(source)
    check_report_destination(path := file_to_write(out), source, is_whole=not no_prices)
    overview = campaign.whole_overview(stage)
    if no_prices:
        write_unpriced_report(campaign, overview, offer, path)
    else:
        prove()  # Or on a new machine each of the report's processes would compile for itself.
        write_report_file(overview, path, usable_cores(), campaign)
    say(f"Wrote {path}.")


@app.command()
def audit(
    source: SourceArgument,
    # It catches a falsely good score. It is off because it simulates both fronts again. Turn it on
    # before ordering, or if a worker is in doubt. See journal/trusting-workers.md.
    rescore: Annotated[
        bool,
        typer.Option("--rescore", help="Also score the fronts, the pick and a sample again here."),
    ] = False,
    json: JsonOption = False,
) -> None:
    """Recompute the fronts of a campaign and of its futures from their saved results.

    Exits with status 1 if a front is not exact, a key is saved twice, a score differs or a
    finished campaign has a bound that no screen dominates.
    """
    from msgspec.structs import replace

    from fabricsearch.cli.client.audit import Audit
    from fabricsearch.cli.client.audit import audit as run_audit

    def audited(campaign: "Source") -> "Audit":
        found = run_audit(campaign)
        if not rescore:
            return found
        from fabricsearch.cli.local.rescore import with_rescoring

        return with_rescoring(found, campaign)

    found = audited(campaign := open_source(source))
    futures = [audited(each) for each in campaign.futures() if not each.status().archived]
    problems = [f"In {each.campaign}: {problem}" for each in futures for problem in each.problems]
    found = replace(found, ok=found.ok and not problems, problems=found.problems + problems)
    if json:
        print_json(found)
    else:
        for stage, figures in found.stages.items():
            verdict = "exact" if figures.front_exact else "WRONG"
            front = f"Its front of {figures.front_size:,} is {verdict}."
            if stage == "bound":
                front = f"Neither dominated nor screened: {found.open_bounds:,}."
            elif stage == "order":
                front = "Each is seated and recounted."
            say(
                f"{stage}: {figures.saved:,} results up to position {figures.upto:,}. {front}"
                f" Keys saved twice: {figures.keys_saved_twice:,}."
            )
        for stage, sample in found.sampled.items():
            say(f"Sampled {sample.drawn:,} of the {sample.among:,} other {stage} results.")
        if futures:
            say(f"Futures and capped copies that were audited likewise: {len(futures):,}.")
        if rescore and found.ok:
            say(
                f"All {found.rescored:,} results that were scored again hold: each score is the"
                " same to the bit, and no bound is worse than its screen."
            )
    if found.problems:
        raise Failure("\n".join(found.problems))
