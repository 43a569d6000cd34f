"""Build and simulate one design, for its dossier. This takes seconds at 16,384 GPUs."""

from collections.abc import Sequence

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.orders import priced_by, with_order
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.design import Design
from fabricsearch.report import findings
from fabricsearch.report.dossier import Dossier
from fabricsearch.report.exports.phases import nodes_in
from fabricsearch.report.outage_sections import outage_section, pairs_section
from fabricsearch.report.phases import phase_sections
from fabricsearch.report.placements import placement_section
from fabricsearch.report.sketch import sketch_of
from fabricsearch.report.trials import Trials
from fabricsearch.simulate.ordering import recounted
from fabricsearch.simulate.result import RECHECKS, Result


def study(
    campaign: Campaign,
    design: Design,
    stress: bool = False,
    final: bool = True,
    saved: Result | None = None,
    is_rough: bool = False,
    down: Sequence[str] = (),
    with_pairs: bool = True,
) -> Dossier:
    """The sketch, and what simulating the design shows.

    Its failures are the `final` stage's, which take seconds, or else the screen's. Its phases and
    placements have the scores of the `saved` result that it is shown beside, or else the screen's.
    It is also tried with what is named `down`.
    """
    trials = Trials(campaign, design, saved)
    campaign, evaluator = trials.campaign, trials.evaluator
    candidate, names = trials.candidate, trials.names
    evaluator.check_routes(candidate)
    outage = trials.outage(down) if down else None
    pairs = trials.worst_pairs() if with_pairs else None
    explanation = evaluator.explain(candidate, final=final)
    stressed = evaluator.stress(candidate) if stress else None
    if saved and saved.order and saved.order.layout and not saved.order.installed:
        saved = with_order(saved, recounted(saved, candidate.wiring, campaign))  # It is 0.8.0's.
    result = priced_by(evaluator.score(candidate, "screen"), saved)
    shown = saved if saved and saved.stage in RECHECKS and saved.step_time_s else result
    slowdown = evaluator.outages(candidate).slowdown_without
    return replace(
        sketch_of(campaign, candidate, names, saved, is_rough, slowdown=slowdown),
        result=result,
        explanation=explanation,
        stress=stressed,
        outage=outage,
        worst_pairs=pairs,
        routing=findings.routing_section(findings.needs_in_any_phase(explanation), campaign),
        findings=[
            findings.breakdown_section(explanation),
            *phase_sections(shown, campaign),
            placement_section(shown, campaign),
            findings.bottleneck_section(explanation, names),
            findings.failure_section(explanation, _by_phase(names, candidate), campaign),
            *([pairs_section(pairs)] if pairs else []),
            *([outage_section(outage)] if outage else []),
            *([findings.stress_section(stressed, bool(candidate.phases))] if stressed else []),
        ],
    )


def _by_phase(names: list[str], candidate: Candidate) -> list[list[str]]:
    earlier = range(1, len(candidate.phases))
    return [*([names[node] for node in nodes_in(number, candidate)] for number in earlier), names]
