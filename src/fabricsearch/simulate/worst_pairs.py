"""Search for the two switches whose loss together does most harm.

Each of a few unlike switches is taken down, and the screen then covers every second one, as it
does single failures. The firsts are the worst single failures, one of each other tier, and at last
the seconds of the worst pairs so far.
"""

from itertools import zip_longest

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.reach import EXACT_LOSSES, Reach
from fabricsearch.simulate.damage import with_switches_down
from fabricsearch.simulate.explanation import Outage
from fabricsearch.simulate.outages import Outages, fitted
from fabricsearch.simulate.routing.keys import keys_of, numbered, scrambled
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.jobs import MOST_LISTED, PacedJob, few_unlike
from fabricsearch.simulate.screen.worst.search import worst_failures

Pair = tuple[int, int]
"""Two switches, counted from 0."""

_LEAST_FIRSTS, _FIRSTS_GPUS = 3, 32_768
"""The firsts number so many over the cluster's GPUs, but at least the former."""
_WORK_S = 1.0
"""No further first is tried after so much counted work."""
_FATAL_SECONDS = 12


class PairSearch:
    """One wiring's."""

    def __init__(self, outages: Outages) -> None:
        self._outages, self._graph = outages, outages.wiring.graph
        self._tried: set[Pair] = set()
        self._slowed: dict[Pair, Outage] = {}
        self._lost: dict[Pair, int] = {}
        self._try_fatal_firsts()
        self._try_other_firsts()

    @property
    def tried(self) -> int:
        """How many pairs it has covered."""
        return len(self._tried)

    def worst(self) -> dict[Pair, Outage]:
        """The pair that cuts most GPUs off, and the slowest of those that cut none off."""
        found = {}
        if any(self._lost.values()):
            pair = max(self._lost, key=self._lost.__getitem__)
            found[pair] = self._outage(pair)
        if slowed := {p: o for p, o in self._slowed.items() if o.slowdown and not o.gpus_cut_off}:
            pair = max(slowed, key=lambda each: slowed[each].slowdown or 0)
            found[pair] = slowed[pair]
        return found

    def _try_fatal_firsts(self) -> None:
        """In each tier, the switch that cuts most GPUs off goes beside a sample of every kind."""
        cut_off, tiers = self._outages.reach.gpus_cut_off, self._outages.wiring.compact.tier
        fatal = np.argsort(-cut_off, kind="stable")[: np.count_nonzero(cut_off)]
        for first in fatal[np.unique(tiers[fatal], return_index=True)[1]].tolist():
            others = np.arange(len(tiers)) != first
            for tier in np.unique(tiers[others]):
                own = np.flatnonzero(others & (tiers == tier))
                unlike = own[np.unique(-cut_off[own], return_index=True)[1][:_FATAL_SECONDS]]
                most = own[cut_off[own] == cut_off[unlike[0]]].tolist()
                for second in *unlike.tolist(), *most[1 :: 1 + len(most) // _FATAL_SECONDS]:
                    self._count_lost(_pair(first, second))

    def _try_other_firsts(self) -> None:
        outages = self._outages
        (screen, jobs), cut_off = outages.healthy, outages.reach.gpus_cut_off
        tiers = outages.wiring.compact.tier
        safe = np.flatnonzero(cut_off == 0)
        of_tiers = safe[np.unique(tiers[safe], return_index=True)[1]].tolist()
        singles = _worst(screen, outages.placed, jobs, cut_off, MOST_LISTED)
        turns = zip_longest(singles, [s for s in of_tiers if tiers[s] not in tiers[singles[:1]]])
        waiting = [switch for turn in turns for switch in turn if switch is not None]
        most = max(_LEAST_FIRSTS, _FIRSTS_GPUS // self._graph.gpus)
        waiting, done, work_s = waiting + safe[:most].tolist(), set[int](), screen.spent_s
        while waiting and len(done) < most and (work_s < _WORK_S or not done):
            if (first := waiting.pop(0)) not in done:
                done.add(first)
                work_s += self._try_first(first)
        for first in sorted({n for pair in self.worst() for n in pair if not cut_off[n]} - done):
            work_s += self._try_first(first) if work_s < _WORK_S else 0

    def _try_first(self, first: int) -> float:
        """Returns its counted work."""
        outages, graph = self._outages, self._graph
        screen = outages.screen(with_switches_down(graph, [graph.gpus + first]))
        reach = Reach(screen.fabric.compact, outages.reach.forwarding, EXACT_LOSSES)
        by_node = (
            reach.cut_off_by_port() if outages.cluster.nic_failover == "port" else reach.cut_off()
        )
        cut_off = by_node[screen.fabric.node_of]
        self._tried.update(_pair(first, other) for other in range(len(cut_off)) if other != first)
        for seconds in self._unlike_leaves(first):
            lost = self._count_lost(_pair(first, int(seconds[0])))
            cut_off[seconds] = np.maximum(cut_off[seconds], lost)
        if cut_off.any():
            self._count_lost(_pair(first, int(cut_off.argmax())))
        cut_off[first] = 1
        for second in _worst(
            screen, outages.placed, fitted(screen, outages.placed.packed), cut_off
        ):
            if (pair := _pair(first, second)) not in self._slowed:
                self._slowed[pair] = self._outage(pair)
        return screen.spent_s

    def _unlike_leaves(self, first: int) -> list[Integers]:
        """Sets of second leaves that may leave two GPUs no pair of ports, which `Reach` misses.

        Those of a set leave as many GPUs with the same positions. The largest losses come first.
        """
        ports = self._outages.healthy[0].fabric.ports
        if not ports.by_position or self._outages.cluster.nic_failover != "port":
            return []
        gpu, position = np.nonzero((ports.leaf != NONE) & (ports.leaf != first))
        left = (ports.leaf != first) @ (1 << np.arange(ports.leaf.shape[1]))
        keys, leaf = np.zeros(self._graph.switches, np.uint64), ports.leaf[gpu, position]
        np.add.at(keys, leaf, scrambled(keys_of(left[gpu], position)))
        servers = np.bincount(leaf[numbered(leaf, gpu // self._size)[1]], minlength=len(keys))
        leaves = np.argsort(-servers, kind="stable")[: np.count_nonzero(servers)]
        kind, examples = numbered(keys[leaves], servers[leaves])
        return [leaves[kind == each] for each in range(min(len(examples), _FATAL_SECONDS))]

    def _count_lost(self, pair: Pair) -> int:
        damaged = with_switches_down(self._graph, [self._graph.gpus + each for each in pair])
        self._lost[pair] = int(self._outages.parting(damaged).lost_servers().sum()) * self._size
        self._tried.add(pair)
        return self._lost[pair]

    def _outage(self, pair: Pair) -> Outage:
        nodes = [self._graph.gpus + each for each in pair]
        return self._outages.of(with_switches_down(self._graph, nodes))

    @property
    def _size(self) -> int:
        return self._outages.cluster.gpus_per_server


def _worst(
    screen: Screen, placed: Placed, jobs: list[ScreenedJob], cut_off: Integers, listed: int = 0
) -> list[int]:
    """Each job's worst switch that cuts no GPU off, and then its unlike runners-up, in turns.

    A tenant also has those that crowd its links most.
    """
    paced: list[PacedJob] = [
        *jobs,
        *(one.on(screen.pace) for mix in placed.crowdings for one in mix.values()),
    ]
    turns = zip_longest(*map(few_unlike, worst_failures(screen, paced, None, listed, cut_off)))
    nodes = dict.fromkeys(failure.node for turn in turns for failure in turn if failure)
    return [screen.fabric.graph_node(node) - screen.cluster.gpus for node in nodes]


def _pair(one: int, other: int) -> Pair:
    return min(one, other), max(one, other)
