"""Which loads stand for a job's collectives: with all stages sending, and with one alone."""

import math
from collections.abc import Callable, Iterator, Sequence
from operator import mul
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.traffic import PlainTraffic
from fabricsearch.fabric.floor import Floor
from fabricsearch.fabric.propagation import Delays, delays_of, no_delays
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.pattern import lane_of_stage
from fabricsearch.simulate.screen.sums import Links, Sum
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.delays import round_delays
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.traffic import Collective, Round, Timing, Traffic

_MET_ROUNDS = 2
"""Dense weights and experts take unlike paths, so one round cannot stand for both."""
_MOST_NEIGHBOURS = 7
"""Of the stages with smaller messages, so many of the nearest are each set beside a stage."""
_TIER_LINKS, _FELT = 2, 0.002
"""Latency is felt if a route through one more tier could add this share to the ideal step."""


def gigabits_per_byte(job: Job) -> float:
    """What a byte takes of a fabric link. The router has the other links' speeds in this unit."""
    return 8e-9 / job.cluster.link_efficiency


class Alone(NamedTuple):
    """One stage's load with no other stage sending, and the stages that it stands for."""

    load: Load
    stage: int
    like: slice
    is_part: bool = True
    """Whether the transfer's load has all of it, and so is at least as slow."""
    is_sample: bool = False
    """Whether it has only one group of an all-to-all. That shows what the NICs allow, and the
    stage's `links_alone` the rest."""

    def mirrored(self, stages: int) -> "Alone":
        """For the next stage, which sends it back."""
        stage = (self.stage + 1) % stages
        like = self.like if self.like == slice(None) else slice(stage, stage + 1)
        return self._replace(stage=stage, like=like)


class Smaller(NamedTuple):
    """Other stages' messages in a round, which are smaller than a transfer's."""

    evened: Load
    """The round with all messages of one size."""
    lane: Indices
    size: Floats
    """By stage: the lane of the nearest that sends such messages, and their size over its own."""
    pairs: dict[Load, list[Load]]
    """For each lone stage's load: it beside each of several such stages, at one size of message."""
    nearest: Indices
    """By stage, these are those stages."""


class Transfer(NamedTuple):
    """One load's part in a collective. The arrays are indexed by stage."""

    collective: int
    """Its place in the job. One past the last is the mix of all the plain traffic."""
    load: Load
    lane: Indices
    """Whose pace the stage has."""
    gigabits: Floats
    """In all the messages between two GPUs."""
    latency_s: Floats
    """What each link of the longest route adds to those messages."""
    alone: tuple[Alone, ...] = ()
    """The stage that sends most comes first."""
    serves: NDArray[np.bool_] | bool = True
    """Where a round has several transfers, each stage's time is in one of them."""
    in_step: float = 0.0
    """In one transfer of each round: the gigabits at which its load holds a step's worth of it."""
    smaller: Smaller | None = None
    """Only in the passes, where each stage's time alone is known."""
    steps: Floats | float = 0.0
    """How many messages follow one another, each of which waits for the `delays`."""
    delays: Delays = no_delays(0)
    spared: Floats | float = 0.0
    """The share of the other stages' messages in the load that is not there, as they send less."""
    place: int = 0
    """This is its round's place in the collective."""
    links: tuple[Load, ...] = ()
    """The `Links` of its first lone stage and of all stages, if those are to tell its slack."""


class Meeting(NamedTuple):
    """A collective, on links that also carry as many bytes of one round of the `other`."""

    collective: int
    other: int
    place: int
    load: Load
    sizes: Floats
    """By transfer, that of its load in this one."""
    foreign: Load | None = None
    """The same, if each stage meets only what the other stages send of that round."""


def meetings_of(job: Job, transfers: Sequence[Transfer]) -> Iterator[Meeting]:
    """Senders share a link equally, so a send waits for as many bytes as it has itself.

    A collective of the passes meets the all-reduce's largest rounds, and any sends that overlap the
    passes. Those sends meet the largest round. Stages do not keep step within a pass, so there a
    collective of several rounds also meets itself, with all its rounds at once.

    The stages of a plain pipeline reduce in turn, so their passes mostly meet `foreign` gradients.
    """
    if isinstance(job.workload, PlainTraffic) or not transfers:
        return
    collective = np.array([one.collective for one in transfers], np.int32)
    place = np.array([one.place for one in transfers], np.int32)
    gigabits = np.array([one.gigabits.max() * bool(one.in_step) for one in transfers])
    timings = np.array([*(one.timing for one in job.collectives), -1])[collective]
    reduced = gigabits * (timings == Timing.AFTER_PASSES)
    largest = np.argsort(-np.bincount(place, reduced), kind="stable")[:_MET_ROUNDS]
    rounds = [reduced * (place == number) for number in largest.tolist()]
    sends = gigabits * (timings == Timing.BETWEEN_PASSES) * job.workload.pp_overlap
    met = {Timing.IN_PASSES: [*rounds, sends], Timing.BETWEEN_PASSES: rounds[:1]}
    in_turn = not job.workload.parallel.stages_side_by_side and transfers[0].load.lanes > 1
    in_turn &= job.program.schedule.chunks_per_stage == 1

    def sized(sizes: Floats) -> list[tuple[Load, float]]:
        return [(transfers[row].load, float(sizes[row])) for row in np.flatnonzero(sizes).tolist()]

    for index, one in enumerate(job.collectives):
        if one.mirrors or not leaves_servers(job, index).any():
            continue
        own = gigabits * (collective == index)
        own /= math.fsum(own)
        if one.timing == Timing.IN_PASSES and len(one.rounds) > 1 and job.workload.parallel.pp > 1:
            yield Meeting(index, index, 0, Sum(sized(own), transfers[0].load.flows), own)
        for beside in filter(np.any, met.get(one.timing, ())):
            others, row = beside / math.fsum(beside) * peers(one), int(beside.argmax())
            load = Sum(sized(own), transfers[0].load.flows, sized(others))
            is_met = in_turn and one.timing == Timing.IN_PASSES and beside is rounds[0]
            foreign = Sum(sized(own), load.flows, sized(others), foreign=True) if is_met else None
            yield Meeting(index, int(collective[row]), int(place[row]), load, own + others, foreign)


def peers(collective: Collective) -> float:
    """How many messages a GPU sends in a round. If rounds differ, each counts by its size."""
    counts = [peers_in(traffic) for traffic, _ in collective.rounds]
    if len(set(counts)) == 1:
        return counts[0]
    sizes = [_most_bytes(traffic) * steps for traffic, steps in collective.rounds]
    return math.fsum(map(mul, counts, sizes)) / math.fsum(sizes)


def peers_in(traffic: Traffic) -> int:
    """How many messages each sender in a row sends."""
    return max(1, int(traffic.receivers.shape[1]) - 1)


def leaves_servers(job: Job, index: int) -> NDArray[np.bool_]:
    """By stage, for a collective. One that stays within servers meets nothing on the fabric."""
    leaves, size = np.zeros(job.workload.parallel.pp, np.bool_), job.cluster.gpus_per_server
    for traffic, _ in job.collectives[index].rounds:
        apart = traffic.senders[:, :1] // size != traffic.receivers // size
        leaves[traffic.stage.repeat(apart.shape[1]).compress(apart.ravel())] = True
    return leaves


class Transfers:
    """Lists a job's transfers. `load_of` gives the load of some traffic, each with a size."""

    def __init__(
        self, job: Job, load_of: Callable[..., Load], floor: Floor, alike: bool = False
    ) -> None:
        """If the stages are `alike`, as on many shuffled servers, none is nearer than another."""
        self._alike = alike
        self._job, self._load_of, self._stages = job, load_of, job.workload.parallel.pp
        self._side_by_side = job.workload.parallel.stages_side_by_side
        self._hop_s, self._floor = job.cluster.hop_latency_us * 1e-6, floor

    def __iter__(self) -> Iterator[Transfer]:
        for index, collective in enumerate(self._job.collectives):
            for place in range(len(collective.rounds)):
                if collective.timing == Timing.AFTER_PASSES and self._side_by_side:
                    yield from self._prefixes(index, place)
                else:
                    yield from self._round(index, place)
        if isinstance(self._job.workload, PlainTraffic) and any(
            one.rounds for one in self._job.collectives
        ):
            yield self._mixed()

    def _round(self, index: int, place: int) -> Iterator[Transfer]:
        """A collective that mirrors another has that one's pace.

        Senders share a link equally, so a message waits for no more of another than its own size.
        """
        job, lane = self._job, lane_of_stage(self._stages)
        collective, gigabits = job.collectives[index], np.zeros(self._stages)
        traffic, steps = collective.rounds[place]
        gigabits[traffic.stage] = traffic.message_bytes * steps * gigabits_per_byte(self._job)
        delays = round_delays(self._floor, job, index, place)
        if collective.mirrors:
            traffic, lane = job.traffic(collective.mirrors, place), np.roll(lane, 1)
        sent, parts = gigabits * job.program.times_sent[index].sum(axis=0), by_spread(traffic)
        largest = max(parts, key=_most_bytes)
        sizes = list(map(_most_bytes, parts))
        loads = {
            size: self._load_of(*((one, min(1.0, _most_bytes(one) / size)) for one in parts))
            for size in sizes
        }
        for part, size in zip(parts, sizes, strict=True):
            serves = np.full(self._stages, len(parts) == 1)
            serves[np.flatnonzero(part.rows_by_stage())] = True
            load, lone = loads[size], self._alone(collective.timing, part, self._is_felt(index))
            if collective.mirrors:
                lone = (one.mirrored(self._stages) for one in lone)
            alone = tuple(sorted(lone, key=lambda one: (sent[one.stage], one.stage), reverse=True))
            ends_step = collective.timing == Timing.AFTER_PASSES and self._stages > 1
            own = gigabits * serves
            latency_s = (own > 0) * (steps * self._hop_s)
            in_step = self._in_step(index, collective.rounds[place]) if part is largest else 0.0
            lane %= load.lanes
            smaller = None
            if collective.timing == Timing.IN_PASSES and size > min(sizes):
                smaller = self._smaller(traffic, size, loads[min(sizes)], lane, alone)
            spared = _spared(parts, size, self._stages) if ends_step else 0.0
            has_room = (ends_step or collective.timing == Timing.IN_PASSES) and not smaller
            has_room &= job.placement != "scattered" and not self._side_by_side
            links = (Links(alone[0].load), Links(load)) if alone and has_room else ()
            one = Transfer(index, load, lane, own, latency_s, alone, serves, in_step, smaller)
            one = one._replace(steps=(own > 0) * float(steps), delays=delays, spared=spared)
            yield one._replace(place=place, links=links)

    def _smaller(
        self, traffic: Traffic, own_bytes: float, even: Load, lane: Indices, alone: Sequence[Alone]
    ) -> Smaller:
        size = np.ones(self._stages)
        for one in by_spread(traffic):
            size[one.stage] = _most_bytes(one) / own_bytes
        stages = np.flatnonzero(size < 1).astype(np.int32)
        apart = np.abs(np.arange(self._stages)[:, None] - stages)
        nearest = stages[np.argsort(apart, axis=1, kind="stable")[:, :_MOST_NEIGHBOURS]]

        def beside(load: Load, stage: int) -> Load:
            other = self._load_of((traffic.of_stage(stage), 1.0))
            return Sum([(load, 1.0)], load.flows, [(other, 1.0)])

        pairs = {own.load: [beside(own.load, n) for n in nearest[own.stage]] for own in alone}
        return Smaller(even, lane[nearest[:, 0]], size[nearest[:, 0]], pairs, nearest)

    def _in_step(self, index: int, one: Round) -> float:
        times = float(self._job.program.times_sent[index].sum(axis=0).max())
        return _most_bytes(one.traffic) * one.steps * times * gigabits_per_byte(self._job)

    def _prefixes(self, index: int, place: int) -> Iterator[Transfer]:
        """An all-reduce whose stages share links. Stage j starts before all the stages below it.

        So the step cannot end until a link has carried the load of stages 0 to j, counting from
        when stage j starts, and for some j it ends just then. Only 0, 1, 3, 7, ... are tried, and
        of stages that are alike only the first and the last two of those.
        """
        collective, stages = self._job.collectives[index], self._stages
        traffic, steps = one = collective.rounds[place]
        delays = round_delays(self._floor, self._job, index, place).of_prefixes()
        lasts = {min(2**n, stages) - 1 for n in range(stages.bit_length() + 1)}
        for last in sorted({0, *sorted(lasts)[-2:]} if self._alike else lasts):
            sent = traffic.where(traffic.stage <= last)
            if len(sent.stage):
                load = self._load_of((sent._replace(stage=0 * sent.stage), 1.0))
                own, lane = steps * (np.arange(stages) == last), np.zeros(stages, np.int32)
                gigabits = _mean_bytes(sent) * gigabits_per_byte(self._job)
                transfer = Transfer(index, load, lane, own * gigabits, own * self._hop_s)
                yield transfer._replace(
                    in_step=self._in_step(index, one) * (last == stages - 1),
                    steps=own,
                    place=place,
                    delays=delays,
                )

    def _is_felt(self, index: int) -> bool:
        """Whether it matters which stage of a collective has the longest route."""
        job = self._job
        steps = float(sum(one.steps for one in job.collectives[index].rounds))
        added_s = steps * _TIER_LINKS * self._hop_s
        return len(job.cluster.sites) > 1 or added_s > _FELT * job.program.least_s

    def _alone(self, timing: Timing, part: Traffic, is_felt: bool) -> Iterator[Alone]:
        """Of a part of some traffic. Each stage of a packed all-to-all is routed alone.

        Of a packed all-reduce only the part's first and last are, as they may have embeddings. The
        shuffled stages of a part are much alike, so its first stands for them. Between passes that
        holds only in a scattered job, since one pair of stages may be far nearer than the next.
        Where latency `is_felt`, every packed stage is routed alone, which gives it its own longest
        route.
        """
        if self._stages == 1:
            return
        busy, shuffled = np.flatnonzero(part.rows_by_stage()).tolist(), self._job.shuffled
        if timing == Timing.BETWEEN_PASSES:
            size = self._job.cluster.gpus_per_server
            leaving = part.stage[(part.senders // size != part.receivers // size).ravel()]
            each = self._job.placement != "scattered"
            for stage in (np.unique(leaving) if each else leaving[:1]).tolist():
                like = slice(stage, stage + 1) if each else slice(None)
                yield Alone(self._load_of((part.of_stage(stage), 1.0)), stage, like)
            return
        if self._alike and part.senders.shape[1] > 1 and not self._side_by_side:
            load = self._load_of((part.of_stage(busy[0]), 1.0), first_group=True)
            yield Alone(load, busy[0], slice(None), is_sample=True)
            return
        for stage in busy[:1] if shuffled else busy:
            if shuffled or is_felt or timing == Timing.IN_PASSES or stage in (busy[0], busy[-1]):
                like = slice(None) if shuffled else slice(stage, stage + 1)
                yield Alone(self._load_of((part.of_stage(stage), 1.0)), stage, like)

    def _mixed(self) -> Transfer:
        """All of some plain traffic is sent at once, as one round."""
        job = self._job
        sent = [traffic for one in job.collectives for traffic, _ in one.rounds]
        most_bytes = max(map(_most_bytes, sent))
        load = self._load_of(*((one, _most_bytes(one) / most_bytes) for one in sent))
        every = Traffic._make(map(np.concatenate, zip(*sent, strict=True)))
        gigabits, hop_s = np.array([[most_bytes * gigabits_per_byte(job)], [self._hop_s]])
        mix = Transfer(len(job.collectives), load, np.zeros(1, np.int32), gigabits, hop_s)
        return mix._replace(steps=1.0, delays=delays_of(self._floor, *every[:3], 1))


def by_spread(traffic: Traffic) -> list[Traffic]:
    """Stages that send equally many messages go together, and the first stage comes first.

    One that lies across servers so as to have twice as many rings sends half as much in each.
    """
    rows = traffic.rows_by_stage()
    counts = dict.fromkeys(rows[rows > 0].tolist())
    if len(counts) == 1:
        return [traffic]
    return [traffic.where((rows == n).repeat(rows)) for n in counts]


def _spared(parts: Sequence[Traffic], size_bytes: float, stages: int) -> Floats:
    """By stage, for the load in which each part has its largest message, up to `size_bytes`.

    A stage takes that size to be its own, though other stages of its part may send less.
    """
    own, loaded, spared = np.zeros((3, stages))
    for part in parts:
        own[part.stage] = part.message_bytes
        loaded[part.stage] = min(1.0, _most_bytes(part) / size_bytes)
    for stage in np.flatnonzero(own).tolist():
        if others := math.fsum(np.delete(loaded, stage)):
            sent = math.fsum(np.minimum(1.0, np.delete(own, stage) / own[stage]))
            spared[stage] = max(0.0, 1 - sent / others)
    return spared


def _mean_bytes(traffic: Traffic) -> float:
    """The size that counts where all stages use the same links."""
    return traffic.mean(traffic.message_bytes)


def _most_bytes(traffic: Traffic) -> float:
    return float(traffic.message_bytes.max())
