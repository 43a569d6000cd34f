"""The speed that a row states, and those that a file leaves out."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from fractions import Fraction
from functools import cache
from itertools import islice, product

import numpy as np

from fabricsearch.campaign.harmless import inert
from fabricsearch.fabric.cable_list import Link, some
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.cable_speeds import gbps_of, unit_in
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Graph, node_tiers
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.importing.mapping import selector
from fabricsearch.importing.reading import Reading, rows_at
from fabricsearch.importing.tables import Cable

UNSTATED = 999_999
"""A link's speed until it is known."""

_MOST_READINGS = 4096
_USUAL_PROPOSAL = 400
_TELLING_SPEEDS = 6
"""A catalogue with more, as that of a measured fabric, does not make its fastest one likely."""

_Needs = frozenset[tuple[int, int]]
"""A device's links, counted by speed. An unstated speed at level n counts as -1 - n."""


def stated_speeds(cables: list[Cable], again: dict[int, Cable], reading: Reading) -> list[int]:
    """Each cable's, or 0: from a column of speeds, or from the name of a cable in the catalogue.

    One that is listed `again` may have it on either row.
    """
    parts, parse, unit_of = cable_speeds(reading), cache(gbps_of), cache(_bare_unit)
    columns = cache(
        lambda t: [(at, unit_in(t.header.name(at))[0]) for at in t.header.having("gbps")]
    )
    others = cache(
        lambda table: table.header.having("unread", "label", "bookkeeping", "skipped", "exported")
    )

    def stated(cable: Cable) -> Iterator[int]:
        cell = cable.row.cell
        try:
            for at, unit in (each for each in columns(cable.table) if reading.port(cell(each[0]))):
                yield parse(cell(at), unit_of(cell(at + 1)) or unit)
        except ValueError as error:
            raise refusal(f"line {cable.line}: {error}") from None

    def speed(cable: Cable) -> int:
        rows = [cable, again[id(cable.row)]] if id(cable.row) in again else [cable]
        if len(speeds := {gbps for row in rows for gbps in stated(row)}) > 1:
            raise refusal(
                f"line {cable.line}: its speeds are {' and '.join(map(str, sorted(speeds)))}"
                ". Mend one, or name its column under a mapping's `skip_columns`"
            )
        named = (parts.get(reading.name(cable.row.cell(at))) for at in others(cable.table))
        return speeds.pop() if speeds else next(filter(None, named), 0)

    return list(map(speed, cables))


def ask_about_slow_rows(cables: list[Cable], speeds: list[int], reading: Reading) -> None:
    """A few that are slower than any cable of the catalogue may be another network's."""
    least, choices = min(cable_speeds(reading).values(), default=0), reading.mapping.choices()
    slow = [cable for cable, gbps in zip(cables, speeds, strict=True) if 0 < gbps < least]
    answers = {
        key: "skip"
        for cable in (slow if 4 * len(slow) < len(cables) else ())
        for at in cable.table.header.having("gbps")[:1]
        if (key := selector(cable.table.header.name(at), cable.row.cell(at))).casefold()
        not in choices
    }
    if answers:
        text = f"Some cables are slower than any in the catalogue: {rows_at(slow)}."
        reading.ask(f"{text} Are they cables of the fabric?", "rows", answers)


def with_speeds(
    links: list[Link], graph: Graph, said: dict[Fraction, str], reading: Reading
) -> list[Link]:
    """The links, each with a speed. Unstated ones are equal within the tier of their lower end.

    They need no question if only one reading fits the catalogue, and no other speed is `said`.
    A mapping's speeds are asked about if a lower one is.
    """
    tiers, given = np.maximum(node_tiers(graph), 0).tolist(), reading.mapping.gbps
    speeds = [
        link.gbps if link.gbps != UNSTATED else -1 - min(tiers[link.a], tiers[link.b])
        for link in links
    ]
    levels = sorted({-1 - speed for speed in speeds if speed < 0})
    if given:
        chosen = {at: gbps_of(given[min(at, len(given) - 1)]) for at in levels}
        why = "by the mapping"
        others = said.keys() - chosen.values()
        if lower := sorted({shown(said[gbps]) for gbps in others if gbps < max(chosen.values())}):
            text = f"The file lacks speeds, and mentions {some(lower)}. Is it {_said(chosen)}?"
            reading.ask(text, "gbps", given)
    else:
        fits = _fitting(levels, _kinds(links, speeds, graph.gpus), reading)
        chosen = max(fits, key=lambda fit: set(fit.values()) == set(said), default={})
        chosen = chosen or dict.fromkeys(levels, _USUAL_PROPOSAL)
        doubts = [
            f"it mentions {shown(text)}"
            for speed, text in said.items()
            if speed not in chosen.values() or len(fits) != 1
        ]
        if len(fits) > 1:
            doubts.append(f"the catalogue can build it with {_said(fits[0])}, or {_said(fits[1])}")
        elif not fits:
            doubts.append(
                "at none do its ports fit" if reading.campaign else "no catalogue is given"
            )
        answer = [str(chosen.get(at, chosen[levels[0]])) for at in range(levels[-1] + 1)]
        why = "as proposed" if doubts else "since no other speeds fit the catalogue"
        if doubts:
            reading.ask(
                f"The file lacks speeds, and {some(doubts, ', and ')}. What is the speed of the "
                "GPUs' links, and then of each tier's uplinks?",
                "gbps",
                answer,
            )
        reading.settle("gbps", answer)
    reading.notes.append(f"Speeds that the file lacks: {_said(chosen)}, {why}.")
    final = (speed if speed > 0 else chosen[-1 - speed] for speed in speeds)
    return [link._replace(gbps=gbps) for link, gbps in zip(links, final, strict=True)]


def cable_speeds(reading: Reading) -> dict[str, int]:
    """The speed of each cable in the catalogue, by its name."""
    parts = reading.campaign.hardware.cables if reading.campaign else ()
    return {reading.name(name): p.gbps for p in parts for name in (p.name, inert(p.name))}


def _bare_unit(cell: str) -> Fraction | None:
    unit, rest = unit_in(cell)
    return unit if len(cell) > 2 and not rest.strip() else None


def _kinds(links: list[Link], speeds: list[int], gpus: int) -> list[tuple[bool, _Needs]]:
    needs: dict[int, Counter[int]] = defaultdict(Counter)
    for link, speed in zip(links, speeds, strict=True):
        needs[link.a][speed] += link.quantity
        needs[link.b][speed] += link.quantity
    return sorted({(node < gpus, frozenset(each.items())) for node, each in needs.items()}, key=str)


def _fitting(
    levels: list[int], kinds: list[tuple[bool, _Needs]], reading: Reading
) -> list[dict[int, int]]:
    """The speeds by level that the catalogue can build. None if there are too many to try."""
    if not reading.campaign:
        return []
    catalogue = Catalogue(reading.campaign)
    offered = catalogue.speeds.tolist()[::-1]
    if len(offered) > _TELLING_SPEEDS:
        offered.sort(key=lambda gbps: gbps != _USUAL_PROPOSAL)
    if len(offered) ** len(levels) > _MOST_READINGS:
        return []
    readings = (
        dict(zip(levels, each, strict=True)) for each in product(offered, repeat=len(levels))
    )
    return list(islice((each for each in readings if _fits(each, kinds, catalogue)), 16))


def _fits(chosen: dict[int, int], kinds: list[tuple[bool, _Needs]], catalogue: Catalogue) -> bool:
    devices: dict[bool, list[tuple[tuple[int, int], ...]]] = {False: [], True: []}
    for is_gpu, needs in kinds:
        ports: Counter[int] = Counter()
        for speed, count in needs:
            ports[speed if speed > 0 else chosen[-1 - speed]] += count
        devices[is_gpu].append(tuple(sorted(ports.items())))
    try:
        catalogue.protocols_for(switches=devices[False], gpus=devices[True])
    except Unbuildable:
        return False
    return True


def _said(chosen: dict[int, int]) -> str:
    names = {0: "GPUs", 1: "leaves", 2: "spines"}
    each = (f"{gbps}G from {names.get(at, f'tier {at}')}" for at, gbps in chosen.items())
    return " and ".join(each)
