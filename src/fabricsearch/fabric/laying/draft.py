"""A draft of an order: each GPU's cards, and each link's way, as a programme's answer has them."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple, TypeVar

import numpy as np

from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.laying.columns import distinct, kinds_in, members_of, places
from fabricsearch.fabric.positions import leaf_order
from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue, Part
from fabricsearch.fabric.pricing.programme import Terms, Values, total_of
from fabricsearch.fabric.pricing.statement import CageClass, Caged, Statement
from fabricsearch.fabric.pricing.wanted import Wanted
from fabricsearch.fabric.pricing.ways import Line, Need, Way
from fabricsearch.fabric.sorting import sorted_rows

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
    speed, by_name = np.searchsorted(catalogue.speeds, graph.gbps), sorted_rows(names)
    own = np.ravel_multi_index((node[graph.a], node[graph.b], speed), shape)
    trunk = by_name[np.searchsorted(names[by_name], own)].repeat(graph.links)
    a, b, gbps = (column.repeat(graph.links) for column in graph[2:5])
    gpu, leaf = a[a < gpus], b[a < gpus] - gpus
    position = leaf_order(wanted.compact, catalogue.pairs_by_position)[leaf]
    port = np.arange(len(gpu)) - gpu.searchsorted(gpu)
    of_port = np.full((gpus, port.max() + 1), -1)
    of_port[gpu, port] = sorted_rows(gpu, gbps[: len(gpu)], position, leaf)
    ends = np.maximum(np.array([a, b], np.int64) - gpus, -1)
    return Runs(ends, gbps, plan.steps[trunk], wanted.timed().of_trunk[trunk], trunk, of_port)


@dataclass
class Draft:
    """Link i takes `ways[way[i]]`. The columns about hosts' cages have only the GPUs' links."""

    ways: list[Way]
    way: Integers
    card_sets: list[Cards]
    cards: Integers
    """For each GPU, its place among those."""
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

    def give(self, gpus: Integers, cards: Cards) -> None:
        """Give those GPUs these cards."""
        if cards not in self.card_sets:
            self.card_sets.append(cards)
        self.cards[gpus] = self.card_sets.index(cards)

    def devices(self) -> tuple[object, ...]:
        """Return a key that tells apart drafts whose cards or models differ."""
        ranks = np.argsort(sorted(range(len(self.card_sets)), key=self.card_sets.__getitem__))
        return *sorted(self.card_sets), ranks[self.cards].tobytes(), *map(tuple, self.models)

    def plug_in(self, table: Integers, nic: str) -> None:
        """Put each row of links in a cage of that model."""
        self.nic[table], self.cage[table] = self.nics.index(nic), table[:, :1]
        self.slot[table] = range(table.shape[1])

    def column(self, of_way: Sequence[int]) -> Integers:
        """From a value for each way, one for each link."""
        return np.array(of_way, np.int64).take(self.way)


def blank_draft(runs: Runs, catalogue: Catalogue, models: list[list[Part]]) -> Draft:
    """As yet with no cards and no ways."""
    nic, cage, slot, width = np.zeros((4, runs.hosts), np.int64)
    nics, way = [part.name for part, _ in catalogue.nics], np.zeros(len(runs.gbps), np.int64)
    return Draft(
        [], way, [()], np.zeros(len(runs.of_port), np.int64), nics, nic, cage, slot, width, models
    )


class Style(NamedTuple):
    """How an answer is rounded."""

    is_spread: bool
    """Whether like links take their ways in turn. Otherwise they take them in stretches."""
    is_literal: bool
    """Whether connectors are as narrow as the answer has them. Otherwise each is offered all the
    links that it could hold, since the answer does not know which of them meet."""


def draft_of(
    statement: Statement, values: Values, runs: Runs, catalogue: Catalogue, style: Style
) -> Draft:
    """Shares are rounded."""
    demand, hosts, is_spread = statement.demand, runs.hosts, style.is_spread
    used = [[m for m, t in own.models.items() if total_of(t, values)] for own in statement.switches]
    draft = blank_draft(runs, catalogue, [used[each] for each in demand.class_of.tolist()])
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
            links = links[sorted_rows(turn, between[links] * _GOLDEN % 2**32 * is_spread)]
            shares = sorted(shares, key=lambda each: -each[0].is_straight * each[0].widths[0])
        for way, own in dealt(links + hosts, shares, is_spread and not straight):
            lay(own, way)
    cages, size = defaultdict[CageClass, list[Integers]](list), len(demand.hosts[0].gpus)

    def cage(members: Integers, caged: Caged) -> None:
        for (_, _, ports), kind in caged:
            columns = [runs.of_port[members * size + gpu, port] for gpu, port in ports]
            cages[kind].append(np.column_stack(columns))

    for members, choices in zip(members_of(demand.host_of), statement.cards, strict=True):
        for carded, alike in dealt(members, [(each, each.number) for each in choices]):
            cage(alike, carded.cages)
            for gpu, sets in enumerate(carded.by_gpu):
                for taken, own in dealt(alike, [(each, each.number) for each in sets]):
                    cage(own, taken.cages)
                    draft.give(own * size + gpu, taken.cards)
    for kind, tables in cages.items():
        draft.plug_in(table := np.concatenate(tables), kind.nic)
        for fill, filled in dealt(table, [(each, each.number) for each in statement.fills[kind]]):
            draft.width[filled] = step = fill.plug.width
            for at, shares in enumerate(fill.connectors):
                for way, own in dealt(filled[:, at * step : (at + 1) * step], shares):
                    is_odd = kind.twins % 2 and not style.is_literal
                    lay(own, _with_a_twin(way, shares) if is_odd else way)
    if not style.is_literal:
        return draft
    side, link = np.nonzero(runs.ends >= 0)
    kinds, rows = distinct(demand.class_of[runs.ends[side, link]], draft.way[link], side)
    ends = defaultdict[tuple[int, Line, Need], list[Integers]](list)
    for members, (switches, at, own_side) in zip(members_of(kinds.of), rows, strict=True):
        ends[switches, draft.ways[at].line, draft.ways[at].need(own_side)].append(members)
    widths = np.array([draft.column([way.widths[at] for way in draft.ways]) for at in (0, 1)])
    for key in ends.keys() & statement.widths.keys():
        members = np.concatenate(ends[key])
        members = members[sorted_rows(runs.ends[side[members], link[members]])]
        for narrower, own in dealt(members, sorted(statement.widths[key], reverse=True), False):
            widths[side[own], link[own]] = narrower
    connector = kinds_in(draft.cage, draft.slot // draft.width)
    narrowest = widths[1, connector.example]  # A host's connector is one leg of one assembly.
    np.minimum.at(narrowest, connector.of, widths[1, :hosts])
    is_shared = widths[0, :hosts] > 1
    widths[1, :hosts] = np.where(is_shared, narrowest[connector.of], widths[1, :hosts])
    kinds, rows = distinct(draft.way, *widths)
    ways = [draft.ways[at]._replace(widths=(low, high)) for at, low, high in rows]
    draft.way = np.take([*map(draft.number, ways)], kinds.of)
    return draft


def _with_a_twin(way: Way, shares: list[tuple[Way, Terms]]) -> Way:
    """For a host's own splitter or shuffle, the like shuffle that two hosts share, if any.

    Which of an odd number of twins is left over shows only once they are bundled.
    """
    like = (
        other
        for other, _ in shares
        if way.widths[0] > 1 == way.widths[1]
        and (other.medium, other.legs, other.widths[1]) == (way.medium, (2, way.legs[1]), 2)
    )
    return min(like, key=lambda each: (abs(each.steps - way.steps), each.line), default=way)
