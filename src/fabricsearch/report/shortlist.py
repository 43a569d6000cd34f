"""Pick a few unlike finalists from a front."""

import math
from collections.abc import Callable, Iterable
from operator import mul

from msgspec import Struct

from fabricsearch.report import text
from fabricsearch.report.document import Section, Table
from fabricsearch.report.point import COLUMNS, Point, evenly_spaced, points
from fabricsearch.search.front import points_of
from fabricsearch.search.match import Tolerance, matched
from fabricsearch.simulate.result import Result

FEWEST = 5
SERIOUS_SLOWDOWN = 1.5
MATCHED_FOR_LESS = Tolerance(cost=-0.1)
ALIKE_COST = 0.05
"""A saving below this share does not make a tie a finalist of its own."""
ALIKE_DISTANCE = 0.1
"""Wirings nearer than this are alike, where each objective's range is 1."""
LEANINGS = {
    "leans to cost": (2, 1, 1),
    "leans hard to cost": (8, 1, 1),
    "leans to speed": (1, 8, 1),
    "leans to resilience": (1, 1, 8),
}

Place = tuple[float, float, float]


class Finalist(Struct, frozen=True):
    """A member of the front, why it is worth a look, and the keys of those it ties with."""

    roles: list[str]
    result: Result
    ties: list[str]


def shortlist(members: Iterable[Result]) -> list[Finalist]:
    """Five to ten finalists, cheapest first; all the members if there are fewer."""
    front = points(members)
    if not front:
        return []
    serious = _serious(front)
    roles: dict[str, list[str]] = {}
    for role, point in _winners(front, serious).items():
        roles.setdefault(point.key, []).append(role)
    _add_leanings(roles, _places(serious))
    for pool in (serious, front):
        _add_alternatives(roles, _places(pool))
    return [
        Finalist(roles[p.key], p.result, [q.key for q in front if q is not p and q.ties_with(p)])
        for p in front
        if p.key in roles
    ]


def highlights(members: list[Result], most: int) -> list[Point]:
    """The whole front if it is short, or else the finalists and a spread of serious wirings."""
    front = points(members)
    if len(front) <= most:
        return front
    kept = {finalist.result.key for finalist in shortlist(members)}
    others = [point for point in _serious(front) if point.key not in kept]
    kept |= {point.key for point in evenly_spaced(others, most - len(kept))}
    return [point for point in front if point.key in kept]


def shortlist_section(members: list[Result]) -> Section:
    """The shortlist as a table, and a sentence for each finalist that has ties."""
    by_key = {point.key: point for point in points(members)}
    rows, notes = [], []
    for finalist in shortlist(members):
        point = by_key[finalist.result.key]
        rows.append([", ".join(finalist.roles), *point.cells()])
        if finalist.ties:
            notes.append(f"{point.name}: {tie_note(point, [by_key[k] for k in finalist.ties])}")
    return Section("Shortlist", notes, Table(["Why", *COLUMNS], rows, words=(0, 1, 2)))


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


def _serious(front: list[Point]) -> list[Point]:
    """Those that a buyer would weigh.

    A front's cheap end is slow or fragile beyond use, and its dear end pays for next to nothing.
    """
    survivors = [point for point in front if point.survives] or front
    fastest_s = min(point.step_time_s for point in survivors)
    usable = [point for point in survivors if point.step_time_s <= fastest_s * SERIOUS_SLOWDOWN]
    scores = points_of(point.result for point in usable)
    overpriced = matched(scores, scores, MATCHED_FOR_LESS)
    return [p for p, over in zip(usable, overpriced, strict=True) if not (over and p.cost)]


def _winners(front: list[Point], serious: list[Point]) -> dict[str, Point]:
    # The front is in order of cost, so `min` and `next` give the cheapest of equals.
    fastest, places = min(front, key=lambda p: p.step_time_s), _places(serious)
    winners = {
        "cheapest": front[0],
        "fastest": fastest,
        "most resilient": min(front, key=lambda p: -p.resilience),
        "knee": min(serious, key=lambda p: sum(places[p.key])),
    }
    if survivor := next((p for p in front if p.survives), None):
        winners["cheapest that survives any switch"] = survivor
    bargain = next(p for p in front if p.as_fast_as(fastest) and p.survives >= fastest.survives)
    if bargain.cost < fastest.cost * (1 - ALIKE_COST):
        winners["as fast, for less"] = bargain
    return winners


def _places(front: list[Point]) -> dict[str, Place]:
    """Each objective from 0, the best of these wirings, to 1, the worst.

    Cost and time are on logarithmic scales, so that one outlier does not make the rest look equal.
    """

    def scaled(objective: Callable[[Point], float]) -> list[float]:
        values = [objective(point) for point in front]
        best, worst = min(values), max(values)
        return [(value - best) / ((worst - best) or 1) for value in values]

    places = zip(
        scaled(lambda p: math.log1p(p.cost)),
        scaled(lambda p: math.log(p.step_time_s)),
        scaled(lambda p: -p.resilience),
        strict=True,
    )
    return dict(zip((point.key for point in front), places, strict=True))


def _add_leanings(roles: dict[str, list[str]], places: dict[str, Place]) -> None:
    """The knee again with one objective counting more, wherever that gives an unlike wiring."""
    for role, weights in LEANINGS.items():
        key = min(places, key=lambda key: sum(map(mul, weights, places[key])))
        if _gap(key, roles, places) >= ALIKE_DISTANCE:
            roles[key] = [role]


def _add_alternatives(roles: dict[str, list[str]], places: dict[str, Place]) -> None:
    """While the list is short, fill the widest gap between the finalists."""
    while len(roles) < FEWEST and (others := [key for key in places if key not in roles]):
        roles[max(others, key=lambda key: _gap(key, roles, places))] = ["alternative"]


def _gap(key: str, finalists: Iterable[str], places: dict[str, Place]) -> float:
    """The distance to the nearest finalist. The knee always has a place."""
    return min(math.dist(places[key], places[other]) for other in finalists if other in places)
