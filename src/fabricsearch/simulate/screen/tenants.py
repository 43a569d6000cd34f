"""What a tenant's step loses to the other tenants of its mix, by the screen.

Each of its loads is routed alone, at the pace A, and beside the others' traffic, at the pace J.
Senders share a link equally, so in J a neighbour that always sends has as many bytes a GPU as the
load itself. The neighbours' rounds count by their *duties* on a thin fabric, which are the shares
of their steps that those fill, scaled so that the busiest neighbour always sends. On a wiring, the
load has the pace A + (J - A) u, where u is the neighbours' mean duty there over that in J.

Tenants that are the same job begin together and keep step. So each load meets its like in all of
those, which A then has too, and only the other neighbours count by their duties.

Neighbours only ever add to a step, so a bound may leave them out. The search for the worst
failure keeps what they add to the healthy step, and `confirming` then screens it with them.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.propagation import NO_DETOURS, Detours
from fabricsearch.simulate.screen.itinerary import Itinerary
from fabricsearch.simulate.screen.jobs import PaceOf, ScreenedJob
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.sums import Deviation, Sum
from fabricsearch.simulate.screen.transfers import leaves_servers, peers_in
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


_Role = tuple[int, int, int]
"""A load is of a collective, a round, and a lone stage or one of the next two."""
_ALL_STAGES, _EVENED = -1, -2


class Member(NamedTuple):
    """A job in one draw of a placement, as if it had the fabric to itself."""

    alone: ScreenedJob
    rounds: list[_Round]
    peers: dict[Load, int]
    """The loads that neighbours can slow, each with the messages that one GPU sends in it."""
    roles: dict[_Role, Load]

    @classmethod
    def of(cls, job: Job, alone: ScreenedJob) -> "Member":
        """A job that is no tenant has neither rounds nor loads to slow."""
        rounds, of_load, roles = list[_Round](), dict[Load, int](), dict[_Role, Load]()
        for one in alone.transfers if job.workload.tenancy else ():
            is_mixed = one.collective == len(job.collectives)
            if is_mixed or leaves_servers(job, one.collective).any():
                sent = () if is_mixed else job.collectives[one.collective].rounds
                count = peers_in(sent[one.place].traffic) if sent else 1
                own = [(_ALL_STAGES, one.load), *((lone.stage, lone.load) for lone in one.alone)]
                own += [(_EVENED, one.smaller.evened)] if one.smaller else []
                of_load |= {load: count for _, load in own}
                roles |= {(one.collective, one.place, stage): load for stage, load in own}
                sent_s = one.in_step * count / (_THIN * job.cluster.host_gbps)
                rounds += [_Round(one.load, one.in_step, count, sent_s)] * (sent_s > 0)
        step_s = job.program.least_s + math.fsum(one.thin_duty for one in rounds)
        rounds = [one._replace(thin_duty=one.thin_duty / step_s) for one in rounds]
        return cls(alone, rounds, of_load, roles)

    def keeps_step_with(self, other: "Member") -> bool:
        """Whether the two are the same job."""
        ours, theirs = self.alone.workload.tenancy, other.alone.workload.tenancy
        return bool(ours and theirs and theirs.place in ours.alike)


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
        self.healthy = Itinerary([*self.healthy, *crowd.sums_of(place)])
        self.beside = crowd.asked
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
        self.members = members
        self._in_step = list[dict[Load, Load]]()
        """By member, each of its loads beside its like in those that keep step with it."""
        self._crowded = list[dict[Load, Load]]()
        """The same, beside the other members' traffic too."""
        self._others = [
            [place for place, other in enumerate(members) if not member.keeps_step_with(other)]
            for member in members
        ]
        self._assumed: list[float] = []
        """By member, the sum over those other members' GPUs of their duty in its crowded loads."""
        duties = [math.fsum(one.thin_duty for one in each.rounds) for each in members]
        for place, member in enumerate(members):
            most = max((duties[other] for other in self._others[place]), default=1.0)
            others = [one for other in self._others[place] for one in members[other].rounds]
            sized = [(one.load, one.thin_duty / most / one.peers) for one in others]
            likes, in_step, crowded = self._likes(member), dict[Load, Load](), dict[Load, Load]()
            for load, count in member.peers.items():
                beside = [(like, 1.0) for like in likes.get(load, ())]
                in_step |= {load: Sum([(load, 1.0)], load.flows, beside)} if beside else {}
                beside += [(other, size * count) for other, size in sized]
                crowded |= {load: Sum([(load, 1.0)], load.flows, beside)} if sized else {}
            self._in_step.append(in_step)
            self._crowded.append(crowded)
            self._assumed.append(self._of_others(place, duties) / most)
        loads = (load for each in members for load in each.alone.healthy)
        sums = (load for place in range(len(members)) for load in self.sums_of(place))
        self.asked = Itinerary(dict.fromkeys([*loads, *sums]))
        self._last: tuple[bytes, list[float]] = b"", []
        """Each tenant asks in turn, so the steps are kept with the paces that gave them."""

    def sums_of(self, place: int) -> list[Load]:
        """A member's loads beside its neighbours' traffic."""
        return [*self._in_step[place].values(), *self._crowded[place].values()]

    def steps_s(self, pace_of: PaceOf, detours: Detours) -> list[float]:
        """Each member's, on the wiring that has these healthy paces."""
        key = np.concatenate([*map(pace_of, self.asked), detours.longest_s.ravel()]).tobytes()
        if key != self._last[0]:
            self._last = key, self._settled_s(pace_of, detours)
        return self._last[1]

    def _likes(self, member: Member) -> dict[Load, list[Load]]:
        """For each of its loads, those that the members which keep step with it send meanwhile."""
        twins = [one for one in self.members if one is not member and member.keeps_step_with(one)]
        return {
            load: [twin.roles[role] for twin in twins if role in twin.roles]
            for role, load in member.roles.items()
        }

    def _settled_s(self, pace_of: PaceOf, detours: Detours) -> list[float]:
        places = range(len(self.members))
        least = [self._added_in_step(place, pace_of) for place in places]
        most = [self._most_added(place, pace_of) for place in places]
        if not any(least + most):
            return [0.0] * len(most)
        found = [self._slowed(place, pace_of, detours, least[place]) for place in places]
        for _ in range(_ROUNDS):
            duties = [duty for _, duty in found]
            for place in filter(most.__getitem__, places):
                share = min(1.0, self._of_others(place, duties) / self._assumed[place])
                added = least[place] | {
                    load: least[place].get(load, 0.0) + share * own
                    for load, own in most[place].items()
                }
                found[place] = self._slowed(place, pace_of, detours, added)
        return [step_s for step_s, _ in found]

    def _added_in_step(self, place: int, pace_of: PaceOf) -> dict[Load, Floats]:
        """Those that keep step send all of a sum too, so it grows in proportion to its parts."""
        added = _growths((k, pace_of(k), pace_of(met)) for k, met in self._in_step[place].items())
        for load in self._own_sums(place):
            if parts := [part for part in load.parts if part.load in added]:
                more = np.sum([part.size * added[part.load] for part in parts], 0)
                whole = np.sum([part.size * pace_of(part.load) for part in load.parts], 0)
                added[load] = more * pace_of(load) / np.where(whole > 0, whole, 1)
        return added

    def _most_added(self, place: int, pace_of: PaceOf) -> dict[Load, Floats]:
        """J - A, where that is not 0. A sum of a member's own loads gains what they do."""
        in_step, crowded = self._in_step[place], self._crowded[place].items()
        added = _growths((k, pace_of(in_step.get(k, k)), pace_of(met)) for k, met in crowded)
        for load in self._own_sums(place):
            parts = [part for part in load.parts if not part.background and part.load in added]
            added |= {load: np.sum([p.size * added[p.load] for p in parts], 0)} if parts else {}
        return added

    def _own_sums(self, place: int) -> list[Load]:
        """Those of a member's that are not set beside its neighbours' traffic themselves."""
        member = self.members[place]
        sums = (k for k in member.alone.every if isinstance(k, Sum) and k not in member.peers)
        return [load for load in sums if not isinstance(load, Deviation)]

    def _slowed(
        self, place: int, pace_of: PaceOf, detours: Detours, added: dict[Load, Floats]
    ) -> tuple[float, float]:
        """A member's step and its duty, if its neighbours add so much to its paces."""

        def slowed(load: Load) -> Floats:
            return pace_of(load) + added[load] if load in added else pace_of(load)

        member = self.members[place]
        step_s = member.alone.on(slowed, detours).healthy_s
        sent_s = math.fsum(one.gigabits * slowed(one.load)[:-1].max() for one in member.rounds)
        return step_s, min(1.0, sent_s / step_s)

    def _of_others(self, place: int, duties: Sequence[float]) -> float:
        others = self._others[place]
        return math.fsum(self.members[n].alone.workload.gpus * duties[n] for n in others)


def _growths(paces: Iterable[tuple[Load, Floats, Floats]]) -> dict[Load, Floats]:
    """From each load's first pace to its second, where that is over 0. No route gets longer."""
    added: dict[Load, Floats] = {}
    for load, before, after in paces:
        own = np.append(np.maximum(after - before, 0)[:-1], 0)
        added |= {load: own} if (own > 1e-6 * before).any() else {}
    return added
