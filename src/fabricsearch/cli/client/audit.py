"""Check a campaign's fronts, and all other copies of results, against its log, and its orders.

The fronts are recomputed with none of the service's front code.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fabricsearch.cli.client.copies import Copies
from fabricsearch.cli.client.files import Files
from fabricsearch.cli.client.source import Source
from fabricsearch.cli.file_names import FRONT_CSV
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.records import Front, Status
from fabricsearch.service.server.reader.prefix import Prefix, prefix_named
from fabricsearch.simulate.result import (
    ALL_STAGES,
    SCORED_STAGES,
    SIMULATOR,
    Result,
    Scores,
    Stage,
    is_sound,
)

LONG_LOG = 25_000
"""A shorter one has no stored fronts of its past."""


class StageAudit(Struct, frozen=True):
    """One stage's figures, as recomputed."""

    upto: int
    saved: int
    front_size: int
    front_exact: bool
    keys_saved_twice: int


class Sample(Struct, frozen=True):
    """How many results were drawn at random, and among how many."""

    drawn: int
    among: int


class Audit(Struct, frozen=True):
    """What an audit found. It is `ok` if there are no problems."""

    campaign: str
    ok: bool
    stages: dict[Stage, StageAudit]
    problems: list[str]
    open_bounds: int = 0
    """Bounds that are neither screened nor dominated. Once it is done, its status names any."""
    rescored: int = 0
    """How many results were scored again."""
    sampled: dict[Stage, Sample] = {}
    """Those of them that stand for the results on which no front or pick rests."""


def audit(source: Source) -> Audit:
    """The campaign may be running: results are read last, so they cover what was read before."""
    status = source.status()
    fronts = {stage: source.front(stage) for stage in ALL_STAGES}
    segments = source.segments()
    copies, results = Copies.of(source), list(source.results("all"))
    if isinstance(source, Files):
        source.check_the_rest(results)
    problems = [*_log_problems(status, results), *_bound_problems(results)]
    if any(result.stage == "order" for result in results):
        from fabricsearch.cli.client.audit_orders import order_problems

        problems += order_problems(source, results)
    open_bounds = _open_bounds(results, status.final_position or math.inf)
    if status.state == "done":
        left_out = {each.key for each in status.search.left_out} if status.search else set()
        unnamed = [key for key in open_bounds if key not in left_out]
        problems += _some("Bounds that no screen dominates", unnamed)
        problems += _some("Not ordered", sorted(_floors(results, status) - left_out))
    stages = {}
    for stage, front in fronts.items():
        saved = [result for result in results if result.stage == stage]
        prefix = [result for result in saved if result.position <= front.upto]
        expected = _front_at(results, stage, front.upto) if stage in SCORED_STAGES else []
        wrong = list(_front_problems(front, prefix, expected))
        twice = [key for key, count in Counter(r.key for r in saved).items() if count > 1]
        stages[stage] = StageAudit(front.upto, len(prefix), len(expected), not wrong, len(twice))
        problems += [f"The {stage} front {problem}" for problem in wrong]
        problems += _some(f"Saved twice at the {stage} stage", twice)
        if len(prefix) < status.all_saved[stage]:
            problems.append(
                f"The status counts {status.all_saved[stage]:,} {stage} results, but the front"
                f" that was read after it covers {len(prefix):,}."
            )
    for problem, keys in copies.problems(source, results, max(f.upto for f in fronts.values())):
        problems += _some(problem, keys)
    if isinstance(source, Files) and (table := source.front_table()) is not None:
        members = fronts["fine"].members
        if fronts["fine"].simulator != SIMULATOR["fine"]:  # Up to 0.8.0 it was written by prices.
            members = _front_at([r for r in results if r.stage == "fine"], "fine", math.inf)
        differ = set(table) ^ {(member.key, scores_of(member)) for member in members}
        problems += _some(f"{FRONT_CSV} differs from the fine front", sorted(dict(differ)))
    if not problems and not _bears_out(results, [status, *fronts.values()]):
        problems.append("The results are not those that were saved: their cursor differs.")
    if not problems and len(results) >= LONG_LOG and not isinstance(source, Files):
        problems += (f"A past front {each}" for each in _past_problems(source, results))
    if segments and not problems:
        from fabricsearch.cli.client.audit_segments import segment_problems

        problems += segment_problems(segments, [o.name for o in source.input().offers], results)
    return Audit(status.id, not problems, stages, problems, len(open_bounds))


def non_dominated(results: list[Result]) -> list[Result]:
    """The Pareto front, by its definition.

    The first result in lexicographic order is never dominated, so it is kept, all that it dominates
    are dropped, and so on with the rest.
    """
    cost, time_s, fragility = _minimised(results).T
    rest = np.lexsort((fragility, time_s, cost))
    kept = []
    while len(rest):
        first, rest = rest[0], rest[1:]
        kept.append(results[first])
        better = (time_s[rest] < time_s[first]) | (fragility[rest] < fragility[first])
        tied = (
            (cost[rest] == cost[first])
            & (time_s[rest] == time_s[first])
            & (fragility[rest] == fragility[first])
        )
        rest = rest[better | tied]
    return kept


def _front_at(results: list[Result], stage: Stage, upto: float) -> list[Result]:
    prefix = [result for result in results if result.position <= upto]
    own = (result for result in prefix if result.stage == stage and _has_sane_scores(result))
    return non_dominated(Orders(prefix).payable(own))


def _front_problems(front: Front, prefix: list[Result], expected: list[Result]) -> Iterator[str]:
    should = {result.key: result for result in expected}
    has = {member.key: member for member in front.members}
    yield from _some("misses", sorted(should.keys() - has.keys()))
    yield from _some("has dominated or unsaved members", sorted(has.keys() - should.keys()))
    altered = [key for key, member in has.items() if should.get(key, member) != member]
    yield from _some("has members that differ from the saved results", altered)
    if len(has) < len(front.members):
        yield "lists a member twice."
    if front.saved != len(prefix):
        yield f"counts {front.saved:,} results, but its prefix has {len(prefix):,}."
    yield from _some(
        "covers results of another simulator",
        [result.key for result in prefix if result.simulator != front.simulator],
    )


def _past_problems(source: Source, results: list[Result]) -> Iterator[str]:
    """A server builds a past front on a stored one. That of three quarters of the log is tried."""
    upto = results[3 * len(results) // 4].position
    prefix = [result for result in results if result.position <= upto]
    screens = [result for result in prefix if result.stage == "screen"]
    front = source.front("screen", Prefix().plus_results(prefix).cursor)
    return _front_problems(front, screens, _front_at(prefix, "screen", upto))


def _log_problems(status: Status, results: list[Result]) -> Iterator[str]:
    yield from _some(
        "Out of position order", [b.key for a, b in pairwise(results) if b.position < a.position]
    )
    scored = (
        result for result in results if result.outcome == "scored" and result.stage != "order"
    )
    yield from _some(
        "Scores are missing or out of range",
        [r.key for r in scored if not _has_sane_scores(r)],
    )
    screened = sum(result.spends for result in results)
    if status.stopped_because == "budget" and screened < status.budget:
        yield f"It stopped on its budget of {status.budget:,} with {screened:,} results saved."


def _bears_out(results: list[Result], records: list[Status | Front]) -> bool:
    """A cursor is a digest of keys and scores, so it shows a change in a result off the fronts."""
    prefix = Prefix()
    for place in sorted({prefix_named(each.cursor) for each in records if each.cursor}):
        start, end = prefix.position, place.position
        if (
            prefix := prefix.plus_results(r for r in results if start < r.position <= end)
        ) != place:
            return False
    return True


def _bound_problems(results: list[Result]) -> Iterator[str]:
    bounds = {r.key: r for r in results if r.stage == "bound" and _has_sane_scores(r)}
    screens = [r for r in results if r.stage == "screen" and _has_sane_scores(r)]
    yield from _some(
        "Screens that misstate whether they follow a bound",
        [r.key for r in screens if r.after_bound != (r.key in bounds)],
    )
    pairs = [(bounds[screen.key], screen) for screen in screens if screen.key in bounds]
    yield from _some(
        "Screens that are better than their bounds",
        [bound.key for bound, screen in pairs if not is_sound(scores_of(bound), scores_of(screen))],
    )


def _floors(results: list[Result], status: Status) -> set[str]:
    """The search's re-checked wirings, and the screen's front, that lack the orders they need."""
    prefix = [result for result in results if result.position <= (status.final_position or 0)]
    fine = Orders(results).payable(result for result in prefix if result.stage == "fine")
    owed = fine + Orders(results).payable(_front_at(prefix, "screen", math.inf))
    current = (result for result in owed if result.simulator == SIMULATOR[result.stage])
    return {result.key for result in current if result.may_cost_more and result.source != "user"}


def _open_bounds(results: list[Result], end: float) -> list[str]:
    """The keys of bounds up to `end` that no screen of their offer replaces or dominates.

    A screen whose cost is only a floor dominates none, but it did up to release 0.8.0.
    """
    by_offer, prefix = defaultdict(list), [result for result in results if result.position <= end]
    current = (result for result in prefix if result.simulator == SIMULATOR[result.stage])
    for result in Orders(current).payable(filter(_has_sane_scores, prefix)):
        by_offer[result.design.offer].append(result)
    return [key for sane in by_offer.values() for key in _open_in_offer(sane)]


def _open_in_offer(sane: list[Result]) -> list[str]:
    screens = {result.key: result for result in sane if result.stage == "screen"}
    bounds = [result for result in sane if result.stage == "bound" and result.key not in screens]
    left, points = np.arange(len(bounds)), _minimised(bounds)
    firm = [
        r for r in screens.values() if not (r.may_cost_more and r.simulator == SIMULATOR[r.stage])
    ]
    front = _minimised(non_dominated(firm))
    for member in np.random.default_rng(0).permutation(front):  # Neighbours dominate the same.
        stays = (points < member).any(axis=1) | (points == member).all(axis=1)
        left, points = left[stays], points[stays]
    return [bounds[index].key for index in left]


def scores_of(result: Result) -> Scores:
    return result.cost or 0, result.step_time_s or 0, result.resilience or 0


def _minimised(results: list[Result]) -> NDArray[np.float64]:
    """The results' objectives, signed so that lower is better."""
    return np.asarray(np.reshape(list(map(scores_of, results)), (-1, 3)) * (1, 1, -1), float)


def _has_sane_scores(result: Result) -> bool:
    cost, time_s, resilience = result.cost, result.step_time_s, result.resilience
    if result.outcome != "scored" or cost is None or time_s is None or resilience is None:
        return False
    return 0 <= cost < math.inf and 0 < time_s < math.inf and -1 <= resilience <= 1


def _some(problem: str, keys: list[str]) -> Iterator[str]:
    if keys:
        more = f" and {len(keys) - 3:,} more" if len(keys) > 3 else ""
        yield f"{problem}: {', '.join(keys[:3])}{more}."
