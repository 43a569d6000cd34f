"""Pick a few unlike finalists from a front."""

import math
from collections.abc import Callable, Iterable

from msgspec import Struct

from fabricsearch.report import text
from fabricsearch.report.document import Section, Table
from fabricsearch.report.point import COLUMNS, Point, points
from fabricsearch.simulate.result import Result

FEWEST = 5
USUAL = 8
ALIKE_COST = 0.01
"""A saving below this share does not make a tie a finalist of its own."""
ALIKE_DISTANCE = 0.1
"""Beyond `FEWEST`, an alternative must be this far from every finalist, the front spanning 1."""

Place = tuple[float, float, float]


class Finalist(Struct, frozen=True):
    """A member of the front, why it is worth a look, and the keys of those it ties with."""

    roles: list[str]
    result: Result
    ties: list[str]


def shortlist(members: Iterable[Result]) -> list[Finalist]:
    """Five to eight finalists, cheapest first; all the members if there are fewer."""
    front = points(members)
    if not front:
        return []
    places = _places(front)
    roles: dict[str, list[str]] = {}
    for role, point in _winners(front, places).items():
        roles.setdefault(point.key, []).append(role)
    _add_alternatives(roles, places)
    return [
        Finalist(roles[p.key], p.result, [q.key for q in front if q is not p and q.ties_with(p)])
        for p in front
        if p.key in roles
    ]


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


def _winners(front: list[Point], places: dict[str, Place]) -> dict[str, Point]:
    # The front is in order of cost, so `min` and `next` give the cheapest of equals.
    fastest = min(front, key=lambda p: p.step_time_s)
    winners = {
        "cheapest": front[0],
        "fastest": fastest,
        "most resilient": min(front, key=lambda p: -p.resilience),
        "knee": min(front, key=lambda p: sum(places[p.key])),
    }
    if survivor := next((p for p in front if p.survives), None):
        winners["cheapest that survives any switch"] = survivor
    bargain = next(p for p in front if p.as_fast_as(fastest))
    if bargain.cost < fastest.cost * (1 - ALIKE_COST):
        winners["as fast, for less"] = bargain
    return winners


def _places(front: list[Point]) -> dict[str, Place]:
    """Each objective from 0, the front's best, to 1, its worst.

    Speed is taken as steps a second. The cheapest wiring can be a hundred times slower than the
    rest, and on a scale of seconds it would make all of them look equally fast.
    """

    def scaled(objective: Callable[[Point], float]) -> list[float]:
        values = [objective(point) for point in front]
        best, worst = min(values), max(values)
        return [(value - best) / ((worst - best) or 1) for value in values]

    places = zip(
        scaled(lambda p: math.log1p(p.cost)),
        scaled(lambda p: -1 / p.step_time_s),
        scaled(lambda p: -p.resilience),
        strict=True,
    )
    return dict(zip((point.key for point in front), places, strict=True))


def _add_alternatives(roles: dict[str, list[str]], places: dict[str, Place]) -> None:
    """Fill the widest gaps between the finalists, one at a time."""
    while len(roles) < min(USUAL, len(places)):
        gaps = {
            key: min(math.dist(place, places[chosen]) for chosen in roles)
            for key, place in places.items()
            if key not in roles
        }
        key = max(gaps, key=gaps.__getitem__)
        if len(roles) >= FEWEST and gaps[key] < ALIKE_DISTANCE:
            return
        roles[key] = ["alternative"]
