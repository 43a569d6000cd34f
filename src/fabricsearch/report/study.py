"""Build and simulate one design, for its dossier. This takes seconds at 16,384 GPUs."""

from functools import lru_cache, partial

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.orders import Orders
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.design import Design
from fabricsearch.report import findings
from fabricsearch.report.dossier import Dossier
from fabricsearch.report.exports.phases import nodes_in
from fabricsearch.report.phases import phase_sections
from fabricsearch.report.placements import placement_section
from fabricsearch.report.sketch import names_of, sketch_of
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import RECHECKS, Result


def study(
    campaign: Campaign,
    design: Design,
    stress: bool = False,
    final: bool = True,
    saved: Result | None = None,
    is_rough: bool = False,
) -> Dossier:
    """The sketch, and what simulating the design shows.

    Its failures are the `final` stage's, which take seconds, or else the screen's. Its phases and
    placements have the scores of the `saved` result that it is shown beside, or else the screen's.
    """
    campaign = campaign.for_offer(design.offer)
    evaluator = _evaluator(campaign.model_dump_json())
    candidate = evaluator.prepare(design)
    names = names_of(campaign, candidate)
    explanation = evaluator.explain(candidate, final=final)
    stressed = evaluator.stress(candidate) if stress else None
    result = Orders([saved] if saved else []).priced(evaluator.score(candidate, "screen"))
    shown = saved if saved and saved.stage in RECHECKS and saved.outcome == "scored" else result
    slowdown = partial(evaluator.slowdown_without, candidate)
    return replace(
        sketch_of(campaign, candidate, names, saved, is_rough, slowdown=slowdown),
        result=result,
        explanation=explanation,
        stress=stressed,
        routing=findings.routing_section(findings.needs_in_any_phase(explanation), campaign),
        findings=[
            findings.breakdown_section(explanation),
            *phase_sections(shown, campaign),
            placement_section(shown, campaign),
            findings.bottleneck_section(explanation, names),
            findings.failure_section(explanation, _by_phase(names, candidate), campaign),
            *([findings.stress_section(stressed, bool(candidate.phases))] if stressed else []),
        ],
    )


def _by_phase(names: list[str], candidate: Candidate) -> list[list[str]]:
    earlier = range(1, len(candidate.phases))
    return [*([names[node] for node in nodes_in(number, candidate)] for number in earlier), names]


@lru_cache(maxsize=2)
def _evaluator(campaign_json: str) -> Evaluator:
    """An evaluator keeps the campaign's traffic, so the next design starts sooner."""
    return Evaluator(Campaign.model_validate_json(campaign_json))
