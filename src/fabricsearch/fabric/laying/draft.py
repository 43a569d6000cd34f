"""A draft of an order: each GPU's cards, and each link's way, as a programme's answer has them."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple, TypeVar

import numpy as np

from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.laying.columns import members_of, places
from fabricsearch.fabric.positions import leaf_order
from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue, Part
from fabricsearch.fabric.pricing.programme import Terms, Values, total_of
from fabricsearch.fabric.pricing.statement import CageClass, Statement
from fabricsearch.fabric.pricing.wanted import Wanted
from fabricsearch.fabric.pricing.ways import Line, Way

T = TypeVar("T")
_GOLDEN = 2654435769
"""A multiple of it, modulo 2 to the 32, deals a row of things out evenly."""


class Runs(NamedTuple):
    """Every single link, in the order of the graph's rows. Those of GPUs come first."""

    ends: Integers
    """Two rows: the switch at its low end, or -1 for a GPU, and the switch at its high end."""
    gbps: Integers
    steps: Integers
    phase: Integers
    trunk: Integers
    of_port: Integers
    """By GPU and port number, its link."""

    @property
    def hosts(self) -> int:
        """The number of links that join a GPU."""
        return int((self.ends[0] < 0).sum())


def runs_of(wanted: Wanted, graph: Graph, catalogue: Catalogue) -> Runs:
    floor, plan, gpus = catalogue.floor, wanted.plan, graph.gpus
    node = np.append(
        np.arange(gpus) // floor.gpus_per_rack, floor.racks + np.arange(graph.switches)
    )
    shape = (len(plan.places.row),) * 2 + (len(catalogue.speeds),)
    names = np.ravel_multi_index(plan.trunks[:3], shape)
    speed, by_name = np.searchsorted(catalogue.speeds, graph.gbps), np.argsort(names, kind="stable")
    own = np.ravel_multi_index((node[graph.a], node[graph.b], speed), shape)
    trunk = by_name[np.searchsorted(names[by_name], own)].repeat(graph.links)
    a, b, gbps = (column.repeat(graph.links) for column in graph[2:5])
    gpu, leaf = a[a < gpus], b[a < gpus] - gpus
    position = leaf_order(wanted.compact, catalogue.pairs_by_position)[leaf]
    port = np.arange(len(gpu)) - gpu.searchsorted(gpu)
    of_port = np.full((gpus, port.max() + 1), -1)
    of_port[gpu, port] = np.lexsort((leaf, position, gbps[: len(gpu)], gpu))
    ends = np.maximum(np.array([a, b], np.int64) - gpus, -1)
    return Runs(ends, gbps, plan.steps[trunk], wanted.timed().of_trunk[trunk], trunk, of_port)


@dataclass
class Draft:
    """Link i takes `ways[way[i]]`. The columns about hosts' cages have only the GPUs' links."""

    ways: list[Way]
    way: Integers
    cards: list[Cards]
    """For each GPU."""
    nics: list[str]
    nic: Integers
    """The model, among those, whose cage it is in."""
    cage: Integers
    """Links have the same number if they share a cage."""
    slot: Integers
    """Its place in the cage."""
    width: Integers
    """The cage's links fill connectors of so many in turn."""
    models: list[list[Part]]
    """For each switch, those that the answer gives to any of its class."""

    def number(self, way: Way) -> int:
        """A new one gets the next."""
        if way not in self.ways:
            self.ways.append(way)
        return self.ways.index(way)

    def column(self, of_way: Sequence[int]) -> Integers:
        """From a value for each way, one for each link."""
        return np.array(of_way, np.int64).take(self.way)


def draft_of(
    statement: Statement, values: Values, runs: Runs, catalogue: Catalogue, is_spread: bool
) -> Draft:
    """Shares are rounded. Like links take their ways in stretches, unless the draft `is_spread`."""
    demand, hosts = statement.demand, runs.hosts
    used = [[m for m, t in own.models.items() if total_of(t, values)] for own in statement.switches]
    nic, cage, slot, width = np.zeros((4, hosts), np.int64)
    nics = [part.name for part, _ in catalogue.nics]
    models = [used[each] for each in demand.class_of.tolist()]
    cards: list[Cards] = [()] * len(runs.of_port)
    draft = Draft(
        [], np.zeros(len(runs.gbps), np.int64), cards, nics, nic, cage, slot, width, models
    )
    reach = {part: at for own in catalogue.cables.values() for part, at in own}

    def dealt(
        members: Integers, shares: Sequence[tuple[T, Terms]], evenly: bool = is_spread
    ) -> Iterator[tuple[T, Integers]]:
        amounts = [(each, own) for each, terms in shares if (own := total_of(terms, values))]
        if evenly and len(amounts) > 1:
            members = members[np.argsort(np.arange(len(members)) * _GOLDEN % 2**32)]
        totals, start = [*accumulate(own for _, own in amounts)], 0
        for (each, _), total in zip(amounts, totals, strict=True):
            if (end := round(total * len(members) / totals[-1])) > start:
                yield each, members[start:end]
            start = end

    def lay(links: Integers, way: Way) -> None:
        if way.medium.is_cable:  # One way serves all its lengths.
            way = Way(way.medium, reach[way.line.part], Line("cable", way.line.part))
        draft.way[links] = draft.number(way)

    between = runs.trunk[hosts:].astype(np.int64) - (runs.trunk.max() + 1 - len(demand.cell_of))
    for links, shares in zip(members_of(demand.cell_of[between]), statement.links, strict=True):
        straight = [way.widths[0] for way, t in shares if way.is_straight and total_of(t, values)]
        if straight:  # Those come first, and take whole fibres' links from each trunk in turn.
            turn = places(between[links]) // max(straight)
            links = links[np.lexsort((between[links] * _GOLDEN % 2**32 * is_spread, turn))]
            shares = sorted(shares, key=lambda each: -each[0].is_straight * each[0].widths[0])
        for way, own in dealt(links + hosts, shares, is_spread and not straight):
            lay(own, way)
    cages, size = defaultdict[CageClass, list[Integers]](list), len(demand.hosts[0].gpus)
    for members, choices in zip(members_of(demand.host_of), statement.cards, strict=True):
        for carded, own in dealt(members, [(each, each.number) for each in choices]):
            for host in own.tolist():
                cards[host * size : (host + 1) * size] = carded.cards
            for (_, _, ports), kind in carded.cages:
                columns = [runs.of_port[own * size + gpu, port] for gpu, port in ports]
                cages[kind].append(np.column_stack(columns))
    for kind, tables in cages.items():
        table = np.concatenate(tables)
        nic[table], cage[table], slot[table] = (
            nics.index(kind.nic),
            table[:, :1],
            range(len(kind.ports)),
        )
        for fill, filled in dealt(table, [(each, each.number) for each in statement.fills[kind]]):
            width[filled] = step = fill.plug.width
            for at, shares in enumerate(fill.connectors):
                for way, own in dealt(filled[:, at * step : (at + 1) * step], shares):
                    lay(own, way)
    return draft
