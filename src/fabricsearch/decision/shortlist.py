"""Pick a few unlike finalists from a front.

The knee has the least sum of cost, useful step and fragility, each scaled by `ranking.Scale`. Of
the cheaper wirings that it outdoes only within the error, the cheapest takes its place. If the
filters leave no serious wiring, the knee is the likely best value.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct

from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.offers import best_by_offer, bids
from fabricsearch.decision.point import COLUMNS, Point, evenly_spaced, points
from fabricsearch.decision.ranking import Place, Ranking, Scale, unbeaten, usable
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.simulate.result import Result
from fabricsearch.simulate.survival import needs_port_failover

FEWEST, MOST = 5, 10
BEST_VALUE = "likely best value"
ALIKE_COST = 0.05
"""Costs within this share are alike."""
ALIKE_DISTANCE = 0.1
"""Wirings nearer than this are alike, where each objective's range is 1."""
LEANINGS = {
    "leans to cost": (2, 1, 1),
    "leans hard to cost": (8, 1, 1),
    "leans to speed": (1, 8, 1),
    "leans to resilience": (1, 1, 8),
}
_RIVAL = "textbook design"


class Row(NamedTuple):
    """A wiring, and why it stands beside the pick."""

    why: str
    point: Point

    @property
    def is_offer(self) -> bool:
        """The best textbook design is only there to be compared with."""
        return not self.why.endswith(_RIVAL)


class Finalist(Struct, frozen=True):
    """A wiring, why it is worth a look, and the keys of those it ties with."""

    roles: list[str]
    result: Result
    ties: list[str]
    useful_step_s: float
    """Its step time with its share of what failures lose."""
    gpu_prices: tuple[float, float | None] | None
    """Those between which it trains for less than any other finalist. None is no end."""
    wins_below: float | None = None
    """For an offer's best, the cost below which it beats every other offer's."""
    settled: bool = False
    """As in the `Recommendation` that lists it."""


def beside_the_pick(
    ranking: Ranking, filters: Filters = UNFILTERED, pick: Point | None = None
) -> list[Row]:
    """The pick and those to hold it against, or none. pick.js chooses the same for a page.

    The `pick` is the ranking's best, unless closer scores have chosen another.
    """
    if not (passing := ranking.passing(filters)):
        return []
    pick = pick or passing[0]
    family, offers = pick.result.known_as, ranking.worthwhile(passing)
    dearer = (p for p in offers if p.cost > pick.cost * (1 + ALIKE_COST))
    choices = {
        "Recommended": [pick],
        "To spend less": [p for p in offers if p.cost < pick.cost * (1 - ALIKE_COST)],
        "To spend more": [p for p in dearer if ranking.buys_more(p, pick)],
        f"Best {'other ' * bool(family)}{_RIVAL}": [
            p for p in passing if p.result.known_as not in (None, family)
        ],
    }
    return [Row(why, best[0]) for why, best in choices.items() if best]


def roles_of(ranking: Ranking, filters: Filters = UNFILTERED) -> dict[str, list[str]]:
    """Why each wiring of the shortlist is on it, by key and cheapest first."""
    passing = list(filter(filters.admits, ranking.wirings))
    if not passing:
        return {}
    firsts = {
        "recommended": ranking.passing(filters)[0],
        "knee": next(filter(filters.admits, ranking.knee_order)),
    }
    if ranking.gpu_price is None:
        firsts[BEST_VALUE] = ranking.by_training_cost(passing, ranking.guessed_price)[0]
    front = unbeaten(passing)
    candidates = usable(front, firsts.values())
    rivals = usable(front + ranking.worthwhile(passing), firsts.values())
    roles: dict[str, list[str]] = {}
    bests = {f"best of {offer}": p for offer, p in best_by_offer(ranking, filters).items()}
    for role, point in (firsts | bests | _extremes(ranking, candidates, rivals)).items():
        roles.setdefault(point.key, []).append(role)
    pool = ranking.worthwhile(usable(passing))
    _add_leanings(roles, ranking, ranking.serious(pool))
    for others in (ranking.serious(pool), pool):
        _add_alternatives(roles, ranking, others)
    return {point.key: roles[point.key] for point in passing if point.key in roles}


def shortlist(ranking: Ranking, filters: Filters = UNFILTERED) -> list[Finalist]:
    """Up to ten of those that pass the filters, and each offer's best, cheapest first."""
    if not (roles := roles_of(ranking, filters)):
        return []
    front = unbeaten(list(filter(filters.admits, ranking.wirings)))
    finalists = [point for point in ranking.wirings if point.key in roles]
    prices = {
        key: (low, high if high < math.inf else None)
        for key, (low, high) in ranking.winning_prices(finalists).items()
    }
    wins_below = {bid.best.key: bid.wins_below for bid in bids(ranking, filters) if bid.best}
    return [
        Finalist(
            roles[p.key],
            p.result,
            [q.key for q in front if q is not p and q.ties_with(p)],
            ranking.useful_step_s(p),
            prices.get(p.key),
            wins_below.get(p.key),
        )
        for p in finalists
    ]


def highlights(ranking: Ranking, most: int) -> list[Point]:
    """The whole front if it is short, or else the finalists and a spread of serious wirings."""
    front = unbeaten(ranking.wirings)
    if len(front) <= most:
        return front
    members = {point.key for point in front}
    kept = members & {finalist.result.key for finalist in shortlist(ranking)}
    others = [point for point in ranking.serious(front) if point.key not in kept]
    kept |= {point.key for point in evenly_spaced(others, most - len(kept))}
    return [point for point in front if point.key in kept]


def shortlist_section(ranking: Ranking, filters: Filters = UNFILTERED) -> Section:
    """The shortlist as a table, and a sentence for each finalist that has ties."""
    by_key, finalists = {p.key: p for p in ranking.wirings}, shortlist(ranking, filters)
    title, values = value_column(ranking, finalists)
    rows, notes = [], []
    for finalist, value in zip(finalists, values, strict=True):
        point = by_key[finalist.result.key]
        rows.append([", ".join(finalist.roles), *point.cells(), value])
        if finalist.ties:
            notes.append(f"{point.name}: {tie_note(point, [by_key[k] for k in finalist.ties])}")
    surviving = filter(ranking.job_survives, (by_key[each.result.key] for each in finalists))
    notes += dict.fromkeys(filter(None, (failover_note(ranking, point) for point in surviving)))
    return Section("Shortlist", notes, Table(["Why", *COLUMNS, title], rows, words=(0, 1, 2)))


def failover_note(ranking: Ranking, point: Point) -> str:
    """The setting that goes with any claim that a job survives a switch, if it needs one."""
    return (
        "A job survives a dead switch only with NCCL_IB_RESILIENCY_PORT_FAILOVER=1, which is off "
        "in stock NCCL. If your jobs will run without it, set failures.port_failover: false."
    ) * needs_port_failover(ranking.campaign_of(point))


def value_column(ranking: Ranking, finalists: list[Finalist]) -> tuple[str, list[str]]:
    """Each one's training cost beside the pick's, or the GPU prices at which it would be least."""
    if (price := ranking.gpu_price) is None:
        return "Wins at a GPU price of", [price_range(f.gpu_prices) for f in finalists]
    costs = [ranking.training_cost(p, price) for f in finalists for p in points([f.result])]
    return "Training cost", [
        "least" if c == min(costs) else text.change(c, min(costs)) for c in costs
    ]


def price_range(prices: tuple[float, float | None] | None) -> str:
    """A finalist's `gpu_prices` in words."""
    if prices is None:
        return "none"
    low, high = prices
    if high is None:
        return f"over {text.money(low)}" if low else "any"
    return f"{text.money(low)} to {text.money(high)}" if low else f"under {text.money(high)}"


def tie_note(point: Point, ties: list[Point]) -> str:
    """What the cheapest of a finalist's ties would save. Empty if it has none."""
    if not ties:
        return ""
    others = text.count(len(ties), "other wiring")
    note = f"Within the simulator's error of {others}"
    cheapest = min(ties, key=lambda tie: tie.cost)
    if cheapest.cost >= point.cost:
        return f"{note}, none cheaper."
    return f"{note}; {cheapest.name} costs {text.money(point.cost - cheapest.cost)} less."


def _extremes(ranking: Ranking, pool: list[Point], rivals: list[Point]) -> dict[str, Point]:
    # The pool is in order of cost, so `min` and `next` give the cheapest of equals.
    fastest = min(pool, key=lambda p: p.step_time_s)
    winners = {
        "cheapest": pool[0],
        "fastest": fastest,
        "most resilient": _most_resilient(pool, rivals),
    }
    if survivor := next(filter(ranking.job_survives, pool), None):
        winners["cheapest that survives any switch"] = survivor
    bargain = next(p for p in pool if p.as_fast_as(fastest) and p.survives >= fastest.survives)
    if bargain.cost < fastest.cost * (1 - ALIKE_COST):
        winners["as fast, for less"] = bargain
    return winners


def _most_resilient(pool: list[Point], rivals: list[Point]) -> Point:
    """The first of `pool` that is as resilient as every rival, within the error."""
    rivals = sorted(rivals, key=lambda rival: -rival.resilience)
    return next(
        point
        for point in pool
        if all(point.resilience >= r.resilience or point.as_resilient_as(r) for r in rivals)
    )


def _add_leanings(roles: dict[str, list[str]], ranking: Ranking, pool: list[Point]) -> None:
    """The knee again with one count weighing more, wherever that gives an unlike wiring."""
    scale = Scale(map(ranking.counts, pool))
    places = {point.key: scale.place(ranking.counts(point)) for point in pool}
    for role, weights in LEANINGS.items():
        best = min(pool, key=lambda point: scale.score(ranking.counts(point), weights))
        leaning = ranking.with_cheaper_ties(best, pool)[0]
        if weights[-1] > 1 and not ranking.job_survives(leaning):
            continue
        is_new = leaning.key not in roles and _gap(leaning.key, roles, places) >= ALIKE_DISTANCE
        if len(roles) < MOST and is_new:
            roles[leaning.key] = [role]


def _add_alternatives(roles: dict[str, list[str]], ranking: Ranking, pool: list[Point]) -> None:
    """While the list is short, fill the widest gap between the finalists."""
    scale = Scale(map(ranking.counts, pool))
    places = {point.key: scale.place(ranking.counts(point)) for point in pool}
    while len(roles) < FEWEST and (others := [key for key in places if key not in roles]):
        roles[max(others, key=lambda key: _gap(key, roles, places))] = ["alternative"]


def _gap(key: str, finalists: Iterable[str], places: dict[str, Place]) -> float:
    """The distance to the nearest finalist."""
    gaps = (math.dist(places[key], places[other]) for other in finalists if other in places)
    return min(gaps, default=math.inf)
