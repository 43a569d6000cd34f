"""The order in which a search's screen routes a campaign's loads, and what work they promise."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.layout import Placement
from fabricsearch.fabric.compact import Compact
from fabricsearch.simulate.screen.bounds import least_step_s
from fabricsearch.simulate.screen.itinerary import Itinerary
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.workload.costs import Floats

_SCATTERED, _FORWARDING = 4, 10
"""Routing takes about so many times as long on shuffled servers, and where GPUs forward."""
_ROUTING_S, _SET_UP_S, _FORWARDING_SET_UP = 1e-9, 2e-6, 7
"""For a wiring of size 1, and a load of weight 1. See journal/forecast-of-work.md."""

_THIN_GBPS, _LEAST_WORTH = 25, 0.1
_Kind = tuple[Placement, bool]


class Basis(NamedTuple):
    """What is known beforehand of a load that is routed, and not summed from others."""

    placement: Placement
    all_to_all: bool
    weight: int
    """Its work on any one wiring is about in proportion to this."""


class Section(NamedTuple):
    """The jobs of one placement. Their lightest loads come first."""

    placement: Placement
    jobs: list[ScreenedJob]
    loads: Itinerary
    telling: list[Load]
    """Those that can set much of a step, by how much for their work."""
    bases: dict[_Kind, Itinerary]
    """Those that no earlier section has."""


class Agenda:
    """A campaign's loads by placement. Only their *bases* are routed, and the rest are sums."""

    def __init__(self, placed: Placed) -> None:
        self.placed = placed
        self.bases: dict[Load, list[Load]] = {}
        self.about: dict[Load, Basis] = {}
        self.packed = self._section("packed", placed.packed)
        self.scattered = self._section("scattered", placed.scattered)
        self.drained = self._section("drained", placed.drained)
        self.every = Itinerary(self.bases)
        self.weights: Counter[_Kind] = Counter()
        for placement, all_to_all, weight in self.about.values():
            self.weights[placement, all_to_all] += weight

    def _section(self, placement: Placement, jobs: list[ScreenedJob]) -> Section:
        loads = list(dict.fromkeys(load for job in jobs for load in job.healthy))
        for load in loads:
            self.bases[load] = list(dict.fromkeys(load.bases))
            for basis in self.bases[load]:
                self.about.setdefault(basis, _described(basis, placement))
        worth: defaultdict[Load, float] = defaultdict(float)
        for job in jobs:
            for load in _telling(job):
                worth[load] += job.workload.weight * _delay(job, load)
        least = _LEAST_WORTH * max(worth.values(), default=0)
        telling = [load for load in worth if worth[load] > least]
        telling.sort(key=lambda load: self._weight(load) / worth[load])
        bases = defaultdict(list)
        for basis, about in self.about.items():
            if about.placement == placement:
                bases[about[:2]].append(basis)
        kinds = {kind: Itinerary(own) for kind, own in bases.items()}
        return Section(placement, jobs, Itinerary(sorted(loads, key=self._weight)), telling, kinds)

    def _weight(self, load: Load) -> int:
        return sum(self.about[basis].weight for basis in self.bases[load])


class Forecast:
    """The counted work of one wiring: at first by its size, and then by the loads tried so far."""

    def __init__(self, agenda: Agenda, wiring: Compact, forwarding: bool) -> None:
        size = math.sqrt(len(wiring.servers.place_leaf) * wiring.leaves)
        self.set_up_s = _SET_UP_S * size * (_FORWARDING_SET_UP if forwarding else 1)
        self._about, self._weights, self._left = agenda.about, agenda.weights, {**agenda.weights}
        self._rate_s = _ROUTING_S * size * (_FORWARDING if forwarding else 1)
        """For a weight of 1, of a kind that has not been tried."""
        self._rates_s: dict[_Kind, float] = {}
        self._tried: dict[_Kind, int] = {}

    def work_s(self, bases: Iterable[Load]) -> float:
        """The expected work of routing some loads."""
        described = map(self._about.__getitem__, bases)
        return sum(each.weight * self._rates_s.get(each[:2], self._rate_s) for each in described)

    def left_s(self, *placements: Placement) -> float:
        """The expected work of routing all that some placements still need."""
        left = ((kind, weight) for kind, weight in self._left.items() if kind[0] in placements)
        return sum(weight * self._rates_s.get(kind, self._rate_s) for kind, weight in left)

    def learn(self, basis: Load, work_s: float, is_done: bool) -> None:
        """Update the rates from one load, whose work has been done or only estimated."""
        kind, weight = self._about[basis][:2], self._about[basis].weight
        self._left[kind] -= weight * is_done
        tried = self._tried.get(kind, 0)
        self._note(kind, tried + weight, tried * self._rates_s.get(kind, 0.0) + work_s)

    def learn_all(self, section: Section, works_s: Callable[[Itinerary], Floats]) -> None:
        """Update them from a section that is done."""
        for kind, bases in section.bases.items():
            self._left[kind] = 0
            self._note(kind, self._weights[kind], math.fsum(works_s(bases).tolist()))

    def _note(self, kind: _Kind, weight: int, work_s: float) -> None:
        self._tried[kind], self._rates_s[kind] = weight, work_s / weight
        all_s = sum(tried * self._rates_s[each] for each, tried in self._tried.items())
        self._rate_s = all_s / sum(self._tried.values())


def _telling(job: ScreenedJob) -> list[Load]:
    """One slow stage holds up a whole pipeline, so the busiest says nearly as much as all."""
    sent = [each for each in job.transfers if each.collective < len(job.collectives)]
    lone = [one.load for each in sent for one in each.alone[:1]]
    return list(dict.fromkeys(job.plain + lone))


def _delay(job: ScreenedJob, load: Load) -> float:
    """The share of a job's step that one load would account for, on a very thin fabric."""
    pace = np.full(load.lanes + 1, (job.workload.parallel.ep if load.relays else 1) / _THIN_GBPS)
    return 1 - job.program.least_s / least_step_s(job, np.zeros(job.width), {load: pace})


def _described(load: Load, placement: Placement) -> Basis:
    seats = np.diff(np.asarray(load.pattern.first_seat)).astype(float)
    weight = 1 + round(math.cbrt(seats.sum() * (seats * (seats - 1)).sum()))
    return Basis(placement, load.relays, weight * (_SCATTERED if placement == "scattered" else 1))
