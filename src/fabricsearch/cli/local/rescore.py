"""Score again, on this machine, the results on which a purchase would rest.

Workers are trusted, and only computing a score shows that it is right. A falsely good score reaches
a front or the pick, so it is found here. Falsely bad ones are found only by a sample.
"""

import random
from functools import lru_cache, partial

from msgspec.structs import asdict, replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import MAX_OFFERS, Campaign
from fabricsearch.cli.client.audit import Audit, Sample, scores_of
from fabricsearch.cli.client.files import cable_list_if_stored
from fabricsearch.cli.client.source import Source
from fabricsearch.cli.output import note
from fabricsearch.decision.filters import UNFILTERED
from fabricsearch.fabric.design import is_list_reference
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.needs import unpacked
from fabricsearch.service.pool.kernels import with_kernels
from fabricsearch.service.system.lifetime import map_in_parallel
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate import proof
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import (
    ALL_STAGES,
    SCORED_STAGES,
    SIMULATOR,
    Result,
    Stage,
    is_sound,
)

SAMPLE: dict[Stage, int] = {"fine": 300, "screen": 1000, "bound": 1000}
"""If 1% of the fine results are false, or 0.3% of the screens or bounds, 95% of audits fail."""


def with_rescoring(audit: Audit, source: Source) -> Audit:
    """The audit, with a further problem for each result that comes out differently."""
    results, others = _decisive_and_others(source)
    sampled = {}
    for stage, most in SAMPLE.items():
        among = [result for result in others if result.stage == stage]
        sampled[stage] = Sample(min(most, len(among)), len(among))
        # With a seed, a worker could tell which of its results will be drawn.
        results += random.SystemRandom().sample(among, sampled[stage].drawn)
    for result in results:
        if result.simulator != SIMULATOR[result.stage]:
            raise InputError(
                f"This campaign was scored by {result.simulator}, and this fabricsearch has"
                f" {SIMULATOR[result.stage]}. Only the release that scored it can do so again."
            )
    with_kernels(proof.prove, "fine", note)
    hashes = {result.design.sha256 for result in results if is_list_reference(result.design)}
    lacking = {sha256 for sha256 in hashes if cable_list_if_stored(source, sha256) is None}
    listless = [r for r in results if is_list_reference(r.design) and r.design.sha256 in lacking]
    results = [result for result in results if result not in listless]
    note(f"Scoring {len(results):,} results again.")
    whole = [replace(result, design=source.complete(result.design)) for result in results]
    check = partial(_difference, source.input().model_dump_json())
    problems = [*audit.problems, *filter(None, map_in_parallel(usable_cores(), check, whole))]
    problems += [f"The {r.stage} result {r.key} names a missing cable list." for r in listless]
    return replace(
        audit, ok=not problems, problems=problems, rescored=len(results), sampled=sampled
    )


def _decisive_and_others(source: Source) -> tuple[list[Result], list[Result]]:
    """The fronts, the pick and what it is held against, longest to score first, and the rest."""
    overview = source.overview()
    picks = overview.ranking_for(UNFILTERED).passing(UNFILTERED)[:1]
    results = [*source.verdicts(), *source.orders(), *(pick.result for pick in picks)]
    for stage in SCORED_STAGES:
        results += source.front(stage).members + source.marked(stage)
    wanted = {(result.stage, result.key) for result in results}
    wanted |= {(stage, pick.key) for pick in picks for stage in SCORED_STAGES}
    saved = list(source.results("all"))
    decisive = [result for result in saved if (result.stage, result.key) in wanted]
    others = [result for result in saved if (result.stage, result.key) not in wanted]
    return sorted(decisive, key=lambda result: -ALL_STAGES.index(result.stage)), others


def _difference(campaign_json: str, saved: Result) -> str | None:
    evaluator = _evaluator(campaign_json, saved.design.offer)
    name = f"The {saved.stage} result {saved.key}"
    is_bound = saved.stage == "bound"
    try:
        candidate = evaluator.prepare(saved.design)
        fresh = evaluator.score(candidate, "screen" if is_bound else saved.stage)
    except Unbuildable as refusal:
        return f"{name} is of a design that cannot be built: {refusal}"
    if is_bound:
        if saved.key == fresh.key and is_sound(scores_of(saved), scores_of(fresh)):
            return None
        return (
            f"{name} is no bound of its design, whose key is {fresh.key}. Its cost, step time and"
            f" resilience are saved as {scores_of(saved)}, and screen as {scores_of(fresh)} here."
        )
    if saved.stage == "order":
        if _can_both_hold(saved, fresh):
            return None
        return f"{name} is saved as {_outcome(saved)}, and comes out as {_outcome(fresh)} here."
    theirs, ours = _claims(saved), _claims(fresh)
    if not (fields := [field for field in ours if theirs[field] != ours[field]]):
        return None
    first = fields[0]
    return (
        f"{name} differs in {', '.join(fields)}: its {first} is saved as {theirs[first]!r:.80},"
        f" and is {ours[first]!r:.80} here."
    )


def _can_both_hold(one: Result, other: Result) -> bool:
    """Two solvers may stop at different orders, but neither is below the other's floor.

    Floors are proved up to the rounding of cents.
    """
    if not (one.order and other.order):
        return one.outcome == other.outcome
    return min(one.cost or 0, other.cost or 0) + 1 >= max(one.order.floor, other.order.floor)


def _outcome(order: Result) -> str:
    return f"{order.cost:,} over a floor of {order.order.floor:,}" if order.order else "failed"


def _claims(result: Result) -> dict[str, object]:
    """A reused result may have its cable lengths in other bands, which give the same bill."""
    fields, needs = asdict(result), unpacked(result.needs)
    fields["needs"] = needs and (needs._replace(bands=()), sum(band.cables for band in needs.bands))
    for provenance in ("position", "source", "challenger", "after_bound", "design"):
        del fields[provenance]
    return fields


@lru_cache(MAX_OFFERS)
def _evaluator(campaign_json: str, offer: str) -> Evaluator:
    return Evaluator(Campaign.model_validate_json(campaign_json).for_offer(offer))
