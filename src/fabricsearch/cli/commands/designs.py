"""Commands about one design, which need no service."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.arguments import (
    CampaignArgument,
    DesignArgument,
    NoPricesOption,
    Opened,
    StageOption,
    file_to_write,
    names_a_role,
    open_campaign,
    open_design,
    open_priced,
    open_saved,
    priced_as_saved,
    proposals_about,
)
from fabricsearch.cli.bare_names import worth_ordering
from fabricsearch.cli.choice import asking
from fabricsearch.cli.output import JsonOption, note, print_json, show, with_standing
from fabricsearch.report.exports.options import ExportFormat, ExportOptions, GpuType

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign
    from fabricsearch.cli.client.source import Source
    from fabricsearch.decision.filters import Question
    from fabricsearch.decision.records import Proposal
    from fabricsearch.report.dossier import Dossier
    from fabricsearch.simulate.result import Stage

T = TypeVar("T")

app = typer.Typer()

_USUAL = ExportOptions()
# It shows whether a score holds in other conditions. It is off because it adds seconds a wiring at
# 16,384 GPUs. Turn it on for the finalists. See journal/pages.md and journal/earlier-searches.md.
StressOption = Annotated[
    bool,
    typer.Option("--stress", help="Also try other placements, the other routing and lost links."),
]
DownOption = Annotated[
    list[str] | None,
    typer.Option(
        metavar="WHAT",
        help="An outage: switches, plane:N, rack:NAME, link:A/B, links:1% or trunks:1%.",
    ),
]


@app.command()
def evaluate(
    campaign: CampaignArgument,
    design: DesignArgument,
    stage: StageOption = "screen",
    down: DownOption = None,
    json: JsonOption = False,
) -> None:
    """Score one wiring, with its breakdown and path lengths, or try an outage of it."""
    question, wanted, settled, holder, saved = _open_ordered(design, *open_campaign(campaign))
    from fabricsearch.simulate.workload.memory import memory_notes

    for warning in memory_notes(question):
        note(warning)
    if down:
        from fabricsearch.cli.local.forked import in_forks
        from fabricsearch.report.outage_sections import outage_section
        from fabricsearch.report.terminal import sections_view
        from fabricsearch.report.trials import Trials

        outage = _simulate(
            lambda: Trials(question, wanted, saved).outage(down, stage, in_forks), stage
        )
        if json:
            return print_json(with_standing(outage, settled))
        return show(sections_view([outage_section(outage)]))
    proposals = holder.proposals() if holder else []
    from fabricsearch.cli.local.evaluation import evaluate_design

    evaluation = _simulate(
        lambda: evaluate_design(question, wanted, stage, proposals, saved), stage
    )
    if json:
        print_json(with_standing(evaluation.record(), settled))
    else:
        show(evaluation.view())
    return None


@app.command()
def explain(
    campaign: CampaignArgument,
    design: DesignArgument,
    stress: StressOption = False,
    down: DownOption = None,
    json: JsonOption = False,
) -> None:
    """Describe one wiring: tiers, parts, bottlenecks, failures."""
    from fabricsearch.report.terminal import dossier_view

    [dossier], [settled], proposals = _study(campaign, [design], stress, down or ())
    if json:
        print_json(with_standing(dossier, settled))
    else:
        show(dossier_view(dossier, proposals))


@app.command()
def compare(
    campaign: CampaignArgument,
    first: DesignArgument,
    second: DesignArgument,
    stress: StressOption = False,
    json: JsonOption = False,
) -> None:
    """Show two wirings side by side."""
    from fabricsearch.report.terminal import comparison_view

    dossiers, settled, proposals = _study(campaign, [first, second], stress)
    if json:
        print_json(list(map(with_standing, dossiers, settled)))
    else:
        show(comparison_view(dossiers[0], dossiers[1], proposals))


@app.command()
@asking
def export(
    campaign: CampaignArgument,
    design: DesignArgument,
    export_format: Annotated[ExportFormat, typer.Option("--format", help="What to write.")],
    out: Annotated[
        str, typer.Option(metavar="PATH", help="The file to write. For netbox, a folder or a .zip.")
    ],
    server_name: Annotated[
        str | None, typer.Option(help="Host names, from {server} or {number}.")
    ] = None,
    server_port: Annotated[
        str | None, typer.Option(help="Hosts' port names, from {gpu}, {port} and {index}.")
    ] = None,
    nics: Annotated[
        str, typer.Option(help="Or a host's ports, GPU by GPU, as in mlx5_0,mlx5_3,...")
    ] = "",
    site: Annotated[str, typer.Option(help="For netbox.")] = _USUAL.site,
    manufacturer: Annotated[str, typer.Option(help="For netbox.")] = _USUAL.manufacturer,
    gpu_type: Annotated[
        GpuType | None, typer.Option(help="For simai, in place of the campaign's GPU.")
    ] = None,
    phase: Annotated[
        int | None, typer.Option(metavar="N", help="One phase of a growing site, from 1.")
    ] = None,
    no_prices: NoPricesOption = False,
    stage: StageOption = "fine",
    *,
    question: "Question",
    json: JsonOption = False,
) -> None:
    """Write a wiring's order, bill of materials, cable list or graph.

    With a role such as recommended, give the options that you gave to `shortlist`. Like that,
    this first scores what the pick lacks.
    """
    from msgspec.structs import replace

    from fabricsearch.cli.destination import write_export
    from fabricsearch.decision.capping import capped, is_capping, is_copy_of
    from fabricsearch.decision.point import KEY_DIGITS, second_class_note
    from fabricsearch.fabric.assemble import assemble
    from fabricsearch.importing.notes import inferred
    from fabricsearch.prose import text
    from fabricsearch.report.as_saved import saved_notes
    from fabricsearch.report.exports import formats
    from fabricsearch.simulate.routable import check_routes
    from fabricsearch.simulate.second_class import needs_second_class

    if (question.typed() or stage != "fine") and not names_a_role(design):
        raise InputError("Filters, --gpu-price and --stage need a role, such as recommended.")
    planned, source = open_campaign(campaign)
    ports = tuple(nics.replace(",", " ").split())
    options = ExportOptions(
        server_name, server_port, site, manufacturer, gpu_type, ports, not no_prices, phase
    )
    notes, has_run, settled, own = [], False, None, None
    if saved := open_saved(design, source, question, stage):
        holder, result, settled = saved
        if source and source.has_as_copy(holder):
            planned, source = holder.input(), holder
        elif is_capping(planned, question.filters):  # The role is another source's.
            is_alike = is_copy_of(planned, holder.input())
            planned = holder.input() if is_alike else capped(planned, question.filters)
        quote, wanted, own = priced_as_saved(design, planned, source, holder, result)
        own = own and holder.as_ordered(own)
        has_run = holder is source and result.outcome == "scored"
        if not has_run:  # This campaign's limits decide, below.
            result = replace(result, needs_second_class=False)
        is_repriced, planned = holder is not source and quote is planned, quote
        notes = saved_notes(result, holder.proposals(), is_repriced)
    else:
        wanted = open_design(design, planned, source, worth_ordering)
    candidate = assemble(wanted, planned)
    key = candidate.wiring.key
    if source and not own:  # A name or a file may be of a wiring that is ordered there.
        own = source.saved_order(key)
    if not has_run:
        check_routes(candidate, planned)
        if needs_second_class(candidate, planned.limits, is_searched=False):
            notes.append(second_class_note(key[:KEY_DIGITS]))
    exported = formats.export(planned, candidate, export_format, options, own)
    notes.append(f"{design} is wiring {key[:KEY_DIGITS]}, which costs {text.money(exported.cost)}.")
    if costs := list(map(text.money, exported.paid)):
        notes.append(f"That is the present cost of its phases, which cost {text.listed(costs)}.")
    if out.endswith(("/", "/.")) and Path(out) in exported.at(Path(out)):
        file_to_write(out)
    files = write_export(exported, Path(out))
    told = [] if saved else inferred(wanted)  # Reading its file has printed those.
    for line in (*(each for each in exported.notes if each not in told), *notes):
        note(line)
    if json:
        print_json(with_standing({"files": [str(path) for path in files]}, settled))
    else:
        note("\n".join(f"Wrote {path}." for path in files))


def _open_ordered(argument: str, campaign: "Campaign", source: "Source | None") -> Opened:
    """A name, a file or another campaign's key may be of a wiring that is ordered there."""
    opened = open_priced(argument, campaign, source)
    is_known = opened.saved and (opened.holder is source or not opened.saved.may_cost_more)
    if is_known or not (source and source.has_results()):
        return opened
    from fabricsearch.fabric.assemble import compact_of_design
    from fabricsearch.fabric.canonical import canonical_wiring

    own = campaign.for_offer(opened.design.offer)
    key = canonical_wiring(compact_of_design(opened.design, own), own.offer_named()).key
    return opened._replace(saved=source.saved_order(key) or opened.saved)


def _study(
    campaign: str, designs: list[str], stress: bool, down: Sequence[str] = ()
) -> "tuple[list[Dossier], list[bool | None], list[Proposal]]":
    question, source = open_campaign(campaign)
    wanted = [_open_ordered(design, question, source) for design in designs]
    proposals = proposals_about(designs, source)
    from fabricsearch.report.study import study

    dossiers = _simulate(
        lambda: [study(*each[:2], stress, saved=each.saved, down=down) for each in wanted], "final"
    )
    return dossiers, [each.settled for each in wanted], proposals


def _simulate(work: Callable[[], T], stage: "Stage") -> T:
    from fabricsearch.kernels.loops import few_wirings
    from fabricsearch.service.pool.kernels import with_kernels

    with few_wirings():
        return with_kernels(work, stage, note)
