"""What a tenant's step loses to the other tenants of its mix, by the screen.

Each of its loads is routed alone, at the pace A, and beside the others' traffic, at the pace J.
Senders share a link equally, so in J a neighbour that always sends has as many bytes a GPU as the
load itself. The neighbours' rounds count by their *duties* on a thin fabric, which are the shares
of their steps that those fill, scaled so that the busiest neighbour always sends. On a wiring, the
load has the pace A + (J - A) u, where u is the neighbours' mean duty there over that in J.

Neighbours only ever add to a step, so a bound may leave them out. The search for the worst
failure keeps what they add to the healthy step, and `confirming` then screens it with them.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.propagation import NO_DETOURS, Detours
from fabricsearch.simulate.screen.itinerary import Itinerary
from fabricsearch.simulate.screen.jobs import PaceOf, ScreenedJob
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.sums import Deviation, Sum
from fabricsearch.simulate.screen.transfers import leaves_servers, peers
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job

_THIN = 1 / 4
"""A thin fabric gives each sender this share of its host link."""
_ROUNDS = 3
"""A slowed tenant sends for longer, and so slows the others more. That is followed so far."""


class _Round(NamedTuple):
    """One that crosses the fabric, with all its job's stages sending."""

    load: Load
    gigabits: float
    """In a step, between two GPUs."""
    peers: int
    thin_duty: float


class Member(NamedTuple):
    """A job in one draw of a placement, as if it had the fabric to itself."""

    alone: ScreenedJob
    rounds: list[_Round]
    peers: dict[Load, int]
    """The loads that neighbours can slow, each with the messages that one GPU sends in it."""

    @classmethod
    def of(cls, job: Job, alone: ScreenedJob) -> "Member":
        """A job that is no tenant has neither rounds nor loads to slow."""
        rounds, of_load = list[_Round](), dict[Load, int]()
        for one in alone.transfers if job.workload.tenancy else ():
            is_mixed = one.collective == len(job.collectives)
            if is_mixed or leaves_servers(job, one.collective).any():
                count = 1 if is_mixed else peers(job.collectives[one.collective])
                of_load |= dict.fromkeys([one.load, *(lone.load for lone in one.alone)], count)
                of_load |= {one.smaller.evened: count} if one.smaller else {}
                sent_s = one.in_step * count / (_THIN * job.cluster.host_gbps)
                rounds += [_Round(one.load, one.in_step, count, sent_s)] * (sent_s > 0)
        step_s = job.program.least_s + math.fsum(one.thin_duty for one in rounds)
        return cls(alone, [r._replace(thin_duty=r.thin_duty / step_s) for r in rounds], of_load)


def among_neighbours(members: Sequence[Member], draws: int = 1) -> list[ScreenedJob]:
    """The jobs of one placement, in which each workload has so many draws in a row."""
    jobs, mixes = [each.alone for each in members], defaultdict(list)
    for index, member in enumerate(members):
        if (tenancy := member.alone.workload.tenancy) and member.rounds:
            mixes[tenancy.mix, index % draws].append(index)
    for indices in (own for own in mixes.values() if own[1:]):
        crowd = _Crowd([members[index] for index in indices])
        for place, index in enumerate(indices):
            jobs[index] = Tenant(crowd, place)
    return jobs


class Tenant(ScreenedJob):
    """A job whose healthy step, once it is finished, has what its neighbours add."""

    def __init__(self, crowd: "_Crowd", place: int) -> None:
        self.alone = crowd.members[place].alone
        vars(self).update(vars(self.alone))
        self.healthy = Itinerary([*self.healthy, *crowd.crowded[place].values()])
        self._crowd, self._place, self._on = crowd, place, NO_DETOURS

    def sketch(self, paces: Floats, detours: Detours) -> ScreenedJob:
        fitted = super().sketch(paces, detours)
        vars(fitted).update(_on=detours)
        return fitted

    def finished(self, pace_of: PaceOf) -> ScreenedJob:
        super().finished(pace_of)
        if (step_s := self._crowd.steps_s(pace_of, self._on)[self._place]) > self.healthy_s:
            self.added_s = step_s - self._paths.longest_s
            self.healthy_s = self._paths.longest_s + self.added_s
        return self


class _Crowd:
    """The tenants of one mix that use the fabric, in one draw of a placement."""

    def __init__(self, members: list[Member]) -> None:
        self.members, self.crowded = members, list[dict[Load, Load]]()
        """By member, each of its loads beside the others' traffic."""
        self._assumed: list[float] = []
        """By member, the sum over the other members' GPUs of their duty in those."""
        duties = [math.fsum(one.thin_duty for one in each.rounds) for each in members]
        for place, member in enumerate(members):
            most = max(duties[:place] + duties[place + 1 :])
            others = [one for each in members if each is not member for one in each.rounds]
            sized = [(one.load, one.thin_duty / most / one.peers) for one in others]
            self.crowded.append(
                {
                    load: Sum([(load, 1.0)], load.flows, [(k, size * n) for k, size in sized])
                    for load, n in member.peers.items()
                }
            )
            self._assumed.append(self._of_others(place, duties) / most)
        self._last: tuple[bytes, list[float]] = b"", []
        """Each tenant asks in turn, so the steps are kept with the paces that gave them."""

    def steps_s(self, pace_of: PaceOf, detours: Detours) -> list[float]:
        """Each member's, on the wiring that has these healthy paces."""
        loads = (k for each in self.members for k in each.alone.healthy)
        asked = [*loads, *(load for own in self.crowded for load in own.values())]
        key = np.concatenate([*map(pace_of, asked), detours.longest_s.ravel()]).tobytes()
        if key != self._last[0]:
            self._last = key, self._settled_s(pace_of, detours)
        return self._last[1]

    def _settled_s(self, pace_of: PaceOf, detours: Detours) -> list[float]:
        places = range(len(self.members))
        most = [self._most_added(place, pace_of) for place in places]
        if not any(most):
            return [0.0] * len(most)
        found = [self._slowed(place, pace_of, detours, {}, 0.0) for place in places]
        for _ in range(_ROUNDS):
            duties = [duty for _, duty in found]
            for place in filter(most.__getitem__, places):
                share = min(1.0, self._of_others(place, duties) / self._assumed[place])
                found[place] = self._slowed(place, pace_of, detours, most[place], share)
        return [step_s for step_s, _ in found]

    def _most_added(self, place: int, pace_of: PaceOf) -> dict[Load, Floats]:
        """J - A, where that is not 0. A sum of a member's own loads gains what they do."""
        added: dict[Load, Floats] = {}
        for load, crowded in self.crowded[place].items():
            own = np.append(np.maximum(pace_of(crowded) - pace_of(load), 0)[:-1], 0)
            added |= {load: own} if (own > 1e-6 * pace_of(load)).any() else {}
        for load in self.members[place].alone.every:
            if (
                isinstance(load, Sum)
                and not isinstance(load, Deviation)
                and load not in self.crowded[place]
            ):
                parts = [part for part in load.parts if not part.background and part.load in added]
                added |= {load: np.sum([p.size * added[p.load] for p in parts], 0)} if parts else {}
        return added

    def _slowed(
        self, place: int, pace_of: PaceOf, detours: Detours, most: dict[Load, Floats], share: float
    ) -> tuple[float, float]:
        """A member's step and its duty, if its neighbours add a share of the most that they can."""

        def slowed(load: Load) -> Floats:
            return pace_of(load) + share * most[load] if load in most else pace_of(load)

        member = self.members[place]
        step_s = member.alone.on(slowed, detours).healthy_s
        sent_s = math.fsum(one.gigabits * slowed(one.load)[:-1].max() for one in member.rounds)
        return step_s, min(1.0, sent_s / step_s)

    def _of_others(self, place: int, duties: Sequence[float]) -> float:
        each = [one.alone.workload.gpus * d for one, d in zip(self.members, duties, strict=True)]
        return math.fsum(each[:place] + each[place + 1 :])
