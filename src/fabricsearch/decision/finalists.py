"""Which wirings get final scores for a question, and which ranking then answers it."""

from collections.abc import Collection
from itertools import compress, islice, takewhile
from typing import NamedTuple
from weakref import WeakKeyDictionary

from fabricsearch.decision.contest import Contest
from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.offers import best_by_offer
from fabricsearch.decision.point import Point
from fabricsearch.decision.ranking import Ranking, usable
from fabricsearch.decision.shortlist import ALIKE_COST, Row, beside_the_pick, roles_of
from fabricsearch.search.front import as_points
from fabricsearch.search.match import MATCH, matched

MOST_RIVALS = 10
"""The best so many get final scores, and so many challengers at once. Without a GPU price, half of
the first are the knee's."""
_RIVAL_SHARE = 0.25
"""Of the tolerances, how much holds where a finalist stands in for one of those."""
_LOOKS = 3
_ROLES = WeakKeyDictionary[Ranking, dict[tuple[Filters, frozenset[str]], list[str]]]()
"""A ranking's shortlists, each without some wirings. Rounds of finalists ask for them again."""


def pick_order(fine: Ranking, finals: Ranking) -> list[Point]:
    """Each wiring with its most precise scores. Under any filters, the first to pass is the pick.

    Final scores order the finalists. Each comes no later than fine scores put one that it beats.
    """
    places = {point.key: place for place, point in enumerate(finals.order)}
    order: dict[str, Point] = {}
    for point in fine.order:
        if (key := point.key) in places:
            order.update((each.key, each) for each in finals.order[: places[key] + 1])
        else:
            order[key] = point
    return list((order | {point.key: point for point in finals.order}).values())


def deciding(fine: Ranking, finals: Ranking, filters: Filters = UNFILTERED) -> Ranking:
    """The ranking that gives a question's shortlist, and the pick of `pick_order`.

    It is the finalists' if they include the best by fine scores, each offer's, and half of the
    shortlist. If not, they were chosen for other questions, and serve only if fine scores would
    give another pick.
    """
    scored = {point.key for point in finals.wirings}
    if not scored:
        return fine
    leaders, listed = _leaders(fine, finals, filters), _put_forward(fine, finals, filters).keys
    needed = _indispensable(fine, finals, filters)
    if scored.issuperset(needed) and 2 * len(scored.intersection(listed)) >= len(listed):
        return finals
    pick = next(filter(filters.admits, pick_order(fine, finals)), None)
    if pick and [pick.key] != leaders[:1]:
        return finals
    return _unbroken(fine, finals, filters)


def finalists(
    contest: Contest, fine: Ranking, finals: Ranking, filters: Filters, running: Collection[str]
) -> list[str]:
    """The wirings that need final scores, and with them those that are likely to need them next.

    A round takes seconds however small it is. So it looks ahead: to what would be needed if those
    that it asks for, and those that are `running`, came out a little worse than is expected.
    """
    wanted, had = list[str](), {*running, *(point.key for point in finals.wirings)}
    for _ in range(_LOOKS):
        supposed = contest.supposing({*running, *wanted})
        ranking = fine.of(supposed.finalists()) if running or wanted else finals
        lacking = _lacking(supposed, fine, ranking, filters, with_rivals=not (running or wanted))
        if not (new := [key for key in dict.fromkeys(lacking) if key not in had]):
            break
        wanted += new
        had.update(new)
    return wanted


def _lacking(
    contest: Contest, fine: Ranking, finals: Ranking, filters: Filters, with_rivals: bool
) -> list[str]:
    """The leaders, their challengers and the shortlist.

    Once there are enough finalists, they stand in for the listed wirings that they match on fine
    scores. Otherwise each slightly better twin that a search finds would cost another round. None
    stands in for a challenger or a textbook design, and none that costs as the pick does for a way
    to spend less or more.
    """
    listed, beside, too_slow = _put_forward(fine, finals, filters)
    had = {point.key for point in finals.wirings if filters.admits(point)}
    knees = _leaders(fine, finals, filters)[: MOST_RIVALS // 2 * (fine.gpu_price is None)]
    best = contest.best_by_fine_scores(MOST_RIVALS - len(knees))
    wanted = _indispensable(fine, finals, filters)
    if len(had) < MOST_RIVALS:
        wanted += knees + best + contest.leaders(1) + listed
        if not had.issuperset(wanted):
            return wanted
    wanted += contest.ahead_of_the_finalists(best)
    wanted += contest.rivals(MOST_RIVALS) + contest.harmless_rivals() if with_rivals else []
    wanted += _to_spend_more(contest, fine, finals, filters)
    named = {*had, *knees, *best, *listed}
    some = [point for point in fine.wirings if point.result.key in named]
    scores = {p.key: (p.cost, fine.useful_step_s(p), -p.resilience) for p in some}
    stand_ins = as_points(scores[key] for key in had - too_slow if key in scores)
    for row in beside[1:]:
        unlike = abs(stand_ins[:, 0] - beside[0].point.cost) > ALIKE_COST * beside[0].point.cost
        own = as_points([scores[row.point.key]])
        wanted += compress([row.point.key], ~matched(stand_ins[unlike & row.is_offer], own))
    for keys, tolerance in (knees + best, MATCH.scaled(_RIVAL_SHARE)), (listed, MATCH):
        wanted += compress(keys, ~matched(stand_ins, as_points(scores[k] for k in keys), tolerance))
    lacking = [key for key in listed if key not in had and key not in wanted]
    return wanted + lacking[len(listed) // 2 :]  # `deciding` needs half of the shortlist.


def _to_spend_more(contest: Contest, fine: Ranking, finals: Ranking, filters: Filters) -> list[str]:
    """The wirings that would fill that row better than any finalist, even if they disappointed.

    They are held against the pick's final scores. There is one more for each finalist that has
    failed to fill it, so the rounds are few however many fail.
    """
    if not (pick := next(filter(filters.admits, pick_order(fine, finals)), None)):
        return []
    supposed, scored = fine.of(contest.unbeaten()), {point.key: point for point in finals.wirings}
    passing, least = list(filter(filters.admits, supposed.wirings)), pick.cost * (1 + ALIKE_COST)
    dearer = [point for point in supposed.worthwhile(passing) if point.cost > least]
    ways = fine.of([point for point in dearer if supposed.buys_more(point, pick)]).order
    unscored = [*takewhile(lambda point: point.key not in scored, ways)]
    if shown := next((point for point in ways if point.key in scored), None):
        own, theirs = (as_points(map(supposed.counts, some)) for some in ([shown], unscored))
        unscored = [*compress(unscored, ~matched(own, theirs))]
    cost = unscored[0].cost if unscored else 0
    tried = (p for p in fine.wirings if p.key in scored and least < p.cost < cost)
    was = next((point for point in fine.wirings if point.key == pick.key), pick)
    failed = sum(
        fine.buys_more(p, was) and not finals.buys_more(scored[p.key], pick) for p in tried
    )
    return [point.key for point in unscored[: 1 + failed]]


def _indispensable(fine: Ranking, finals: Ranking, filters: Filters) -> list[str]:
    """The best by fine scores, and each offer's."""
    bests = [point.key for point in best_by_offer(fine, filters).values()]
    return _leaders(fine, finals, filters)[:1] + bests


def _leaders(fine: Ranking, finals: Ranking, filters: Filters) -> list[str]:
    """The best few that pass by fine scores, unless their final scores break a filter."""
    broken = {point.key for point in finals.wirings if not filters.admits(point)}
    keys = (point.key for point in fine.order if filters.admits(point))
    return [*islice((key for key in keys if key not in broken), MOST_RIVALS)]


def _unbroken(fine: Ranking, finals: Ranking, filters: Filters) -> Ranking:
    """Without the wirings that pass the filters by their fine scores alone."""
    broken = {point.key for point in finals.wirings if not filters.admits(point)}
    broken = broken and broken.intersection(point.key for point in fine.passing(filters))
    return fine.without(broken) if broken else fine


class _Listed(NamedTuple):
    """The wirings that fine scores put forward."""

    keys: list[str]
    beside: list[Row]
    """The pick, and those that stand beside it."""
    too_slow: set[str]
    """The finalists that the shortlist has no use for by their final steps."""


def _put_forward(fine: Ranking, finals: Ranking, filters: Filters) -> _Listed:
    """A wiring whose final scores cost it a role gives way to the next."""
    pick = next(filter(filters.admits, pick_order(fine, finals)), None)
    fine, scored = _unbroken(fine, finals, filters), list(filter(filters.admits, finals.wirings))
    passing = fine.passing(filters)
    # The pick may pass by its final scores alone.
    own = next((point for point in fine.wirings if pick and point.key == pick.key), None)
    beside = beside_the_pick(fine, filters, own)
    too_slow = {point.key for point in scored} - _usable(scored, pick)
    lost, kept = frozenset(too_slow & _usable(passing, own)), _ROLES.setdefault(fine, {})
    if (filters, lost) not in kept:
        kept[filters, lost] = list(roles_of(fine.without(lost) if lost else fine, filters))
    keys = [row.point.key for row in beside] + kept[filters, lost]
    return _Listed(list(dict.fromkeys(keys)), beside, too_slow)


def _usable(wirings: list[Point], pick: Point | None) -> set[str]:
    return {point.key for point in usable(wirings, filter(None, [pick]))}
