"""The one statement of what a placed wiring may be built from, and of what that costs.

Variables count switches by model, hosts by their cards, cages by their plugs, and links by their
ways. Rows seat each connector in a cage that reaches far enough, and count each assembly by the
side that needs more of them. With pooled classes, or in shares, the optimum is a floor.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import islice, product
from math import prod
from operator import attrgetter
from typing import NamedTuple

from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue
from fabricsearch.fabric.pricing.demand import Cell, Demand, HostClass, Port, Settled
from fabricsearch.fabric.pricing.fitting import ByPhase, Fitter, by_phase
from fabricsearch.fabric.pricing.hosts import HostCage, card_sorts, joint_cages
from fabricsearch.fabric.pricing.ledger import Ledger
from fabricsearch.fabric.pricing.programme import Programme, Terms, times
from fabricsearch.fabric.pricing.terms import cluster_extras
from fabricsearch.fabric.pricing.vertex import exact
from fabricsearch.fabric.pricing.ways import Line, Medium, Need, Plug, Plugs, Way, Ways

_MOST_CARDS = 64
_EITHER = -1
"""The side of a shuffle that a connector may be on, if its links may run either way."""


class CageClass(NamedTuple):
    """Like cages of hosts. `twins` is 0 if it says nothing of these."""

    nic: str
    gbps: int
    ports: tuple[Port, ...]
    phase: int
    twins: int
    whole_gpus: int
    """The GPUs whose several links it holds all of."""


class _Shared(NamedTuple):
    """Links that share a class's connectors. `legs` and `side` are those of a shuffle."""

    switches: int
    line: Line
    widest: Need
    legs: tuple[int, int] | None
    side: int


class Fill(NamedTuple):
    """So many of a class of hosts' cages take one plug."""

    plug: Plug
    number: Terms
    connectors: list[list[tuple[Way, Terms]]]
    """For each connector in use, how many take each way."""


Caged = list[tuple[HostCage, CageClass]]


class Cardset(NamedTuple):
    """In so many hosts one GPU takes these cards, and has these cages to itself."""

    cards: Cards
    number: Terms
    cages: Caged


class Carded(NamedTuple):
    """So many of a class of hosts have these cages that their GPUs share."""

    number: Terms
    cages: Caged
    by_gpu: list[list[Cardset]]


class Statement:
    """Its `ledger` must be closed before its `programme` is solved."""

    def __init__(
        self,
        demand: Demand,
        catalogue: Catalogue,
        is_whole: bool,
        allows: Callable[[Way], bool] | None = None,
    ) -> None:
        self.demand, self._catalogue, self._allows = demand, catalogue, allows
        ends = sum(2 * each.number * sum(each.new_ports) for each in demand.switches)
        self._ways, self.programme = catalogue.derived(Ways), Programme(is_whole, ends)
        self.ledger = Ledger(self.programme, catalogue, demand.worth)
        self._fitter = Fitter(self.programme, self.ledger, catalogue)
        self._plugs: dict[tuple[int, int], Plugs] = {}
        self._needs = [defaultdict[Need, ByPhase](by_phase) for _ in demand.switches]
        self._shared = defaultdict[_Shared, ByPhase](by_phase)
        self.widths = defaultdict[tuple[int, Line, Need], list[tuple[int, Terms]]](list)
        """By class of switch, fibre and widest connector, the links in connectors of each width."""
        self._legs = defaultdict[tuple[Line, Medium, tuple[int, int]], list[ByPhase]](_by_side)
        """By shuffle, medium and legs, the connectors on each side."""
        self._paired = defaultdict[int, Terms](list)
        """By their number of twins, the hosts that share a shuffle with one of those."""
        self._cages = defaultdict[CageClass, Terms](list)
        self.links = [self._link(cell) for cell in demand.cells]
        """For each cell, the links that take each way."""
        self.cards = [self._card(hosts) for hosts in demand.hosts]
        self.fills = {cage: self._fill(cage, number) for cage, number in self._cages.items()}
        if demand.settled:
            self._settle(demand.settled)
        self._share_connectors()
        self._count_shuffles()
        self.switches = [*map(self._fitter.fit, demand.switches, self._needs)]
        gpus = demand.settled.gpus if demand.settled else [0] * len(demand.worth)
        for hosts in demand.hosts:
            gpus[hosts.phase] += hosts.number * len(hosts.gpus)
        for phase, part, number in cluster_extras(gpus, catalogue):
            self.ledger.install(Line("extra", part), phase, [(self.programme.one, number)])

    def plugs(self, switches: int, gbps: int) -> Plugs:
        """Those that any model of a class takes."""
        if (switches, gbps) not in self._plugs:
            models = self.demand.switches[switches].models
            every = (plug for model in models for plug in self._ways.in_switch(model.name, gbps))
            self._plugs[switches, gbps] = tuple(dict.fromkeys(every))
        return self._plugs[switches, gbps]

    def _between(self, low: Plugs, high: Plugs, steps: int, parallel: int, held: int) -> list[Way]:
        # A connector that is bought early keeps its spare lanes, as a whole one does.
        # In shares, a shuffle that is bought early may also trade its legs with a later one.
        is_whole, has_phases = self.programme.is_whole, len(self.demand.worth) > 1
        keeps = is_whole or has_phases, has_phases and not is_whole
        found = self._ways.between(low, high, steps, parallel, held, *keeps)
        return [*filter(self._allows, found)] if self._allows else found

    def _link(self, cell: Cell) -> list[tuple[Way, Terms]]:
        low, high = (self.plugs(end, cell.gbps) for end in cell[:2])
        ways, phase = self._between(low, high, cell.steps, cell.parallel, 0), cell.phase
        shares = self.programme.shared_out([(self.programme.one, cell.links)], len(ways))
        last_fibres = defaultdict[int, Terms](list)
        for way, links in zip(ways, shares, strict=True):
            if way.legs == (1, 1):
                fibres = self._fitter.units({phase: links}, width := way.widths[0])[phase]
                if rest := cell.parallel % width:
                    last_fibres[width] += [*times(fibres, rest), *times(links, -1)]
                self.ledger.install(way.line, phase, fibres)
                for side in 0, 1:
                    self._needs[cell[side]][way.need(side)][phase] += fibres
            else:
                for side in 0, 1:
                    self._plug_in(cell[side], way, side, phase, links, is_level=cell.is_level)
        for width, terms in last_fibres.items():  # A trunk's last has only the links that are left.
            full, rest = divmod(cell.parallel, width)
            self.programme.require(terms, -full * (width - rest) * cell.links // cell.parallel)
        return [*zip(ways, shares, strict=True)]

    def _plug_in(
        self,
        switches: int,
        way: Way,
        side: int,
        phase: int,
        links: Terms,
        is_to_host: bool = False,
        is_level: int = False,
    ) -> None:
        """A splitter's one connector may hold links that go up and links that go down."""
        need, legs = way.need(side, is_to_host), way.legs
        if legs[1 - side] == 1:
            self._needs[switches][need][phase] += links
        elif way.is_shuffle:
            side = _EITHER if is_level and legs[0] == legs[1] else side
            self._shared[_Shared(switches, way.line, need, legs, side)][phase] += links
        else:
            self._shared[_Shared(switches, way.line, need, None, 0)][phase] += links

    def _card(self, hosts: HostClass) -> list[Carded]:
        """A host's GPUs choose together how to fill the cages that they share, and the rest alone.

        If that still gives too many choices, like GPUs fill those cages alike.
        """
        kinds, shared_out = tuple(ports for ports, _ in hosts.gpus), self.programme.shared_out
        sorts = [card_sorts(self._catalogue, kinds, gpu) for gpu in range(len(kinds))]
        is_few = prod(map(len, sorts)) <= _MOST_CARDS
        leaders = [at if is_few else kinds.index(ports) for at, ports in enumerate(kinds)]
        offered = (range(len(own) if leaders[at] == at else 1) for at, own in enumerate(sorts))
        choices = [*islice(product(*offered), _MOST_CARDS)]
        shares, found = shared_out([(self.programme.one, hosts.number)], len(choices)), []
        for choice, number in zip(choices, shares, strict=True):
            sets, by_gpu = [own[choice[at]] for own, at in zip(sorts, leaders, strict=True)], []
            for own in sets:
                by_gpu.append(taken := list[Cardset]())
                for (cards, cages), share in zip(own, shared_out(number, len(own)), strict=True):
                    for card in cards:
                        self.ledger.install(Line("nic", card), hosts.phase, share)
                    taken.append(Cardset(cards, share, self._caged(hosts, cages, share)))
            gpus = tuple((ports, own[0][0]) for ports, own in zip(kinds, sets, strict=True))
            joint = self._caged(hosts, joint_cages(self._catalogue, gpus), number)
            found.append(Carded(number, joint, by_gpu))
        return found

    def _settle(self, hosts: Settled) -> None:
        """Install the parts that hosts have chosen. In shares, all cables fill cages alike."""
        one, install = self.programme.one, self.ledger.install
        for phase, (cards, cables, steps) in enumerate(hosts.bought):
            for card, number in (+cards).items():
                install(Line("nic", card), phase, [(one, number)])
            for cable, number in (+cables).items():  # Two lengths make up any total.
                shorter, longer = divmod(steps[cable] * bool(cable.cost_per_step), number)
                for length, own in (shorter, number - longer), (shorter + 1, longer):
                    install(Line("cable", cable, length), phase, [(one, own)])
        for (switches, gbps, phase), links in hosts.links.items():
            medium = max(self.plugs(switches, gbps), key=attrgetter("reach")).medium
            need = Need(medium, 1, 0, bool(self.demand.switches[switches].to_hosts))
            self._needs[switches][need][phase].append((one, links))

    def _caged(self, hosts: HostClass, cages: list[HostCage], number: Terms) -> Caged:
        """So many of the hosts have these cages."""
        found = []
        for cage in cages:
            ports = tuple(hosts.gpus[gpu][1][port] for gpu, port in cage.ports)
            twins = hosts.twins * (1 < len(ports) == sum(len(own) for _, own in hosts.gpus))
            held = Counter(gpu for gpu, _ in cage.ports).items()
            whole = sum(1 < links == len(hosts.gpus[gpu][1]) for gpu, links in held)
            kind = CageClass(cage.nic, cage.gbps, ports, hosts.phase, twins, whole)
            self._cages[kind] += number
            found.append((cage, kind))
        return found

    def _fill(self, cage: CageClass, number: Terms) -> list[Fill]:
        choices = []
        for plug in self._ways.in_host(cage.nic, cage.gbps, len(cage.ports)):
            connectors = [*_chunks(cage.ports, plug.width)]
            ways = [self._from_host(cage, plug, ports) for ports in connectors]
            if all(ways):
                choices.append((plug, connectors, ways))
        fills, shared_out = [], self.programme.shared_out
        for (plug, connectors, ways), own in zip(
            choices, shared_out(number, len(choices)), strict=True
        ):
            if plug.module:
                self.ledger.install(plug.module, cage.phase, own, plug.is_built_in)
            taken = [[*zip(each, shared_out(own, len(each)), strict=True)] for each in ways]
            for ports, each in zip(connectors, taken, strict=True):
                for way, share in each:
                    self._lay(cage, ports, way, share)
            fills.append(Fill(plug, own, taken))
        return fills

    def _from_host(self, cage: CageClass, plug: Plug, ports: Sequence[Port]) -> list[Way]:
        """The ways that serve all the links of one of a host's connectors."""
        steps = max(port.steps for port in ports)
        parallel = len(ports) if len({port.peer for port in ports}) == 1 else 1
        first, *others = (
            self._between((plug,), self.plugs(high, plug.medium.gbps), steps, parallel, len(ports))
            for high in dict.fromkeys(port.high for port in ports)
        )
        if others:  # Each class of switch may have connectors of another width.
            widest = [{way[:4]: way.widths[1] for way in own} for own in (first, *others)]
            first = [
                way._replace(widths=(way.widths[0], max(own[way[:4]] for own in widest)))
                for way in first
                if all(way[:4] in own for own in widest)
            ]
        found = list[Way]()
        for way in first:
            near, far = way.widths
            widths = [far]
            if _takes_twins(cage, ports, way):  # The odd one of them has a shuffle to itself.
                widths = [min(far, cage.twins), *[1] * (way.legs[0] == 2 and cage.twins % 2)]
            found += (way._replace(widths=(near, width)) for width in dict.fromkeys(widths))
        return found

    def _lay(self, cage: CageClass, ports: Sequence[Port], way: Way, number: Terms) -> None:
        """So many of a host's connectors take one way."""
        phase = cage.phase
        if way.legs == (1, 1):
            self.ledger.install(way.line, phase, number)
            is_told = bool(self.demand.switches[ports[0].high].to_hosts)
            self._needs[ports[0].high][way.need(1, is_told)][phase] += number
            return
        if way.is_shuffle:
            sharers = way.widths[1] if _takes_twins(cage, ports, way) else way.legs[0]
            legs = self._legs[way.line, way.medium, way.legs][0]
            legs[phase] += times(number, exact(way.legs[0], sharers))
            if _takes_twins(cage, ports, way) and sharers == way.legs[0] == 2:
                self._paired[cage.twins] += number
        elif way.legs[0] == 1:
            self.ledger.install(way.line, phase, number)
        for port in ports:
            is_told = bool(self.demand.switches[port.high].to_hosts)
            self._plug_in(port.high, way, 1, phase, number, is_told)

    def _share_connectors(self) -> None:
        """A leg takes any connector that reaches, even one that lights only some of its lanes."""
        for shared, links in self._shared.items():
            switches, line, widest, *_ = shared
            plugs, one = self.plugs(switches, widest.medium.gbps), widest._replace(width=1)
            widths = sorted({min(p.width, widest.width) for p in plugs if p.serves(one)})[::-1]
            shares = {at: self.programme.shared_out(own, len(widths)) for at, own in links.items()}
            for at, width in enumerate(widths):
                own = {phase: each[at] for phase, each in shares.items()}
                self.widths[switches, line, widest._replace(is_to_host=False)] += [
                    (width, terms) for terms in own.values()
                ]
                for phase, connectors in self._fitter.units(own, width).items():
                    self._needs[switches][widest._replace(width=width)][phase] += connectors
                    self._take_legs(shared, phase, connectors)

    def _take_legs(self, shared: _Shared, phase: int, connectors: Terms) -> None:
        _, line, need, legs, side = shared
        if not legs:
            self.ledger.install(line, phase, connectors)
            return
        sides = self._legs[line, need.medium, legs]
        for each in sides if side == _EITHER else [sides[side]]:
            each[phase] += times(connectors, exact(1, 2 if side == _EITHER else 1))

    def _count_shuffles(self) -> None:
        """In every phase, there are legs enough for the connectors of each side."""
        programme = self.programme
        for twins, paired in self._paired.items():
            if twins % 2:
                hosts = sum(each.number for each in self.demand.hosts if each.twins == twins)
                programme.require(paired, 0, hosts - hosts // twins)
        pools = defaultdict[tuple[tuple[int, int], object], list[tuple[Line, list[ByPhase]]]](list)
        for (line, medium, legs), sides in self._legs.items():
            pools[legs, (medium, line) if programme.is_whole else medium].append((line, sides))
        for (legs, _), pool in pools.items():
            self._count_legs(legs, sorted(pool, key=lambda each: (-each[0].steps, each[0])))

    def _count_legs(self, legs: tuple[int, int], pool: list[tuple[Line, list[ByPhase]]]) -> None:
        """These shuffles come longest first, and each may lend its spare legs to those after it.

        In shares a link is offered only the cheapest that reaches, so this keeps the price a floor.
        """
        programme, rooms = self.programme, [[Terms(), Terms()] for _ in pool]
        for phase in sorted({phase for _, sides in pool for side in sides for phase in side}):
            news = [programme.variable() for _ in pool]
            for at, ((line, _), new) in enumerate(zip(pool, news, strict=True)):
                self.ledger.install(line, phase, [(new, 1)])
                for side, room in enumerate(rooms[at]):
                    for (_, sides), own in zip(pool[: at + 1], news, strict=False):
                        room += [(own, legs[side]), *times(sides[side].get(phase, ()), -1)]
                    programme.require(room)
                    held = [term for _, sides in pool[at:] for term in sides[side].get(phase, ())]
                    programme.require([*held, (new, -1)])


def _takes_twins(cage: CageClass, ports: Sequence[Port], way: Way) -> bool:
    """Whether a host's links use every leg on a shuffle's far side, so that only twins share it."""
    is_whole = len(ports) == len(cage.ports) and len({port.peer for port in ports}) == way.legs[1]
    return way.is_shuffle and cage.twins > 0 and is_whole


def _chunks(ports: Sequence[Port], size: int) -> Iterator[Sequence[Port]]:
    return (ports[start : start + size] for start in range(0, len(ports), size))


def _by_side() -> list[ByPhase]:
    return [by_phase(), by_phase()]
