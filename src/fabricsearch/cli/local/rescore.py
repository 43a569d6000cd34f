"""Score again, on this machine, the results on which a purchase would rest.

Workers are trusted, and only computing a score shows that it is right. A falsely good score reaches
a front or the pick, so it is found here. A falsely bad one of the search's is not.
"""

from functools import lru_cache, partial

from msgspec.structs import asdict, replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import MAX_OFFERS, Campaign
from fabricsearch.cli.client.audit import Audit
from fabricsearch.cli.client.source import Source
from fabricsearch.cli.output import note
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.needs import unpacked
from fabricsearch.report.filters import UNFILTERED
from fabricsearch.service.pool.kernels import with_kernels
from fabricsearch.service.system.lifetime import map_in_parallel
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.simulate import proof
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import SCORED_STAGES, SIMULATOR, Result


def with_rescoring(audit: Audit, source: Source) -> Audit:
    """The audit, with a further problem for each result that comes out differently."""
    results = _decisive(source)
    for result in results:
        if result.simulator != SIMULATOR[result.stage]:
            raise InputError(
                f"This campaign was scored by {result.simulator}, and this fabricsearch has"
                f" {SIMULATOR[result.stage]}. Only the release that scored it can do so again."
            )
    with_kernels(proof.prove, "fine", note)
    note(f"Scoring {len(results):,} results again.")
    whole = [replace(result, design=source.complete(result.design)) for result in results]
    check = partial(_difference, source.input().model_dump_json())
    problems = [*audit.problems, *filter(None, map_in_parallel(usable_cores(), check, whole))]
    return replace(audit, ok=not problems, problems=problems, rescored=len(results))


def _decisive(source: Source) -> list[Result]:
    """The fronts, the pick, and what it is held against. The longest to score come first."""
    overview = source.overview()
    picks = overview.ranking_for(UNFILTERED).passing(UNFILTERED)[:1]
    results = [*source.verdicts(), *(pick.result for pick in picks)]
    for stage in SCORED_STAGES:
        results += source.front(stage).members + source.marked(stage)
    wanted = {(result.stage, result.key) for result in results}
    wanted |= {(stage, pick.key) for pick in picks for stage in SCORED_STAGES}
    saved = [result for result in source.results("all") if (result.stage, result.key) in wanted]
    return sorted(saved, key=lambda result: -SCORED_STAGES.index(result.stage))


def _difference(campaign_json: str, saved: Result) -> str | None:
    evaluator = _evaluator(campaign_json, saved.design.offer)
    name = f"The {saved.stage} result {saved.key}"
    try:
        fresh = evaluator.score(evaluator.prepare(saved.design), saved.stage)
    except Unbuildable as refusal:
        return f"{name} is of a design that cannot be built: {refusal}"
    theirs, ours = _claims(saved), _claims(fresh)
    if not (fields := [field for field in ours if theirs[field] != ours[field]]):
        return None
    first = fields[0]
    return (
        f"{name} differs in {', '.join(fields)}: its {first} is saved as {theirs[first]!r:.80},"
        f" and is {ours[first]!r:.80} here."
    )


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
