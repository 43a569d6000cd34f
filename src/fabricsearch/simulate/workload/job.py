"""A workload placed on GPUs: everything about a step that does not depend on the wiring."""

from dataclasses import dataclass, replace
from functools import cached_property
from itertools import product
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layout import Placement
from fabricsearch.campaign.traffic import AnyWorkload, Mix, PlainTraffic
from fabricsearch.campaign.workload import Workload
from fabricsearch.simulate.workload.costs import Floats, scale_up_s, workload_costs
from fabricsearch.simulate.workload.drained import SCREEN_DRAW, drained_placement, missing_hosts
from fabricsearch.simulate.workload.parallelism.base import Parallelism, Passes
from fabricsearch.simulate.workload.parallelism.context import Context
from fabricsearch.simulate.workload.parallelism.data import Data
from fabricsearch.simulate.workload.parallelism.experts import Experts
from fabricsearch.simulate.workload.parallelism.pipeline import Pipeline
from fabricsearch.simulate.workload.parallelism.shards import Shards
from fabricsearch.simulate.workload.parallelism.tensor import Tensor
from fabricsearch.simulate.workload.plain import plain_collectives, plain_step
from fabricsearch.simulate.workload.schedules import schedule_of
from fabricsearch.simulate.workload.schedules.base import Part, Schedule
from fabricsearch.simulate.workload.step import LATENCY, START, Draft, Moment, Step, Stretch, Work
from fabricsearch.simulate.workload.traffic import (
    Collective,
    Gpus,
    Timing,
    Traffic,
    bytes_within_servers,
    placement,
    rank_grid,
    shuffled_gpus,
)

if TYPE_CHECKING:
    from fabricsearch.simulate.workload.longest_path import LongestPath

KINDS: tuple[type[Parallelism], ...] = Tensor, Context, Pipeline, Experts, Shards, Data
"""Each adds to the step as the ones before it left it. Their order also salts the flows' hashes."""


class Program:
    """A workload's step, for one division of its ranks among servers. It holds no traffic."""

    def __init__(
        self,
        kinds: list[Parallelism],
        within_s: dict[str, Floats],
        micro_batches: int,
        all_within_s: Floats | float = 0.0,
    ) -> None:
        """The last is the busiest scale-up link's time for all of a micro-batch's messages."""
        self.kinds, self._within_s, self.micro_batches = kinds, within_s, micro_batches
        self._all_within_s = all_within_s

    def with_micro_batches(self, count: int) -> "Program":
        """This program with fewer micro-batches."""
        return Program(self.kinds, self._within_s, count, self._all_within_s)

    @cached_property
    def schedule(self) -> Schedule:
        """The order of each stage's passes."""
        return schedule_of(self.kinds[0].workload.parallel, self.micro_batches)

    @cached_property
    def step(self) -> Step:
        """The dependency graph of one training step."""
        schedule, chunk, parts = self.schedule, self.schedule.turns.chunk, self.schedule.parts
        draft, chunks = Draft(), len(self.kinds[0].costs.layers)
        used, place = np.unique(parts, return_inverse=True)
        works = draft.numbers(self._pass(c, Part(p)) for p, c in product(used, range(chunks)))
        node = draft.add(works[place.reshape(parts.shape) * chunks + chunk], START)
        draft.after[node[:, 1:]] = node[:, :-1, None]
        passes = Passes(schedule, node, node[:, -1].copy())
        for kind in self.kinds:
            kind.around_passes(draft, passes)
        return draft.step(node[np.arange(len(node)), schedule.first_gradients])

    @cached_property
    def path(self) -> "LongestPath":
        """The step's longest path. Its collectives are in the job's order."""
        # `check` needs no times, and would wait for numba.
        from fabricsearch.simulate.workload.longest_path import LongestPath

        return LongestPath(self.step, list(self._within_s))

    @cached_property
    def times_sent(self) -> Floats:
        """How often a step sends each collective, indexed by collective, `Moment` and stage."""
        times = {name: np.zeros((len(Moment), self.step.stages)) for name in self._within_s}
        for stage, _, send, count in self.step.sends():
            times[send.collective][send.moment, stage] += count
        return np.array([*times.values()])

    @cached_property
    def least_times_s(self) -> Floats:
        """The table for `path` if the fabric takes no time, and only the scale-up links do."""
        times_s = np.zeros(self.path.shape)
        times_s[:-1, :LATENCY] = np.array([*self._within_s.values()])[:, None]
        times_s[-1, Moment.USUAL] = self.micro_batches * self._all_within_s
        return times_s

    @cached_property
    def least_s(self) -> float:
        """The step's time on an infinitely fast fabric."""
        return self.step_s()

    def step_s(self, **sends_s: Floats | float) -> float:
        """The step's time if the named collectives always take so long, in all or each stage."""
        times_s = self.least_times_s.copy()
        for name, time_s in sends_s.items():
            row = times_s[list(self._within_s).index(name), :LATENCY]
            np.maximum(row, time_s, out=row)
        return float(self.path.steps_s(times_s[None])[0])

    def _pass(self, chunk: int, part: Part) -> Work:
        """All of a backward pass's sends go with its inputs' gradients."""
        if part == Part.IDLE:
            return Work(0, ())
        costs = self.kinds[0].costs
        backward_s, weights_s = costs.backward_s[chunk], costs.weights_s[chunk]
        compute_s = costs.forward_s[chunk], backward_s, backward_s - weights_s, weights_s
        stretches = [Stretch(float(compute_s[part]))]
        for kind in self.kinds if part != Part.WEIGHTS else ():
            stretches = kind.in_pass(stretches, chunk, part != Part.FORWARD)
        return Work(chunk % self.kinds[0].workload.parallel.pp, tuple(stretches), "pass")


class _PlainProgram(Program):
    """All its collectives share the scale-up links, and only the last one's end counts."""

    def __init__(
        self, workload: PlainTraffic, sent: tuple[Collective, ...], cluster: Cluster
    ) -> None:
        together = [traffic for one in sent for traffic, _ in one.rounds]
        within_s = scale_up_s(bytes_within_servers(together, 1, cluster), cluster)
        super().__init__([], {one.name: within_s for one in sent}, 1)
        self.schedule = schedule_of(workload.parallel, 1)
        self.step = plain_step(workload, [one.name for one in sent])


class Transport(NamedTuple):
    """How a job's library sends each message."""

    flows: int
    """Hashed flows on each pair of ports."""
    all_to_all_flows: int
    """The same in an all-to-all."""
    relays: bool
    """Whether the members of an all-to-all relay for each other."""


@dataclass(frozen=True)
class Job:
    """A program, and who sends to whom in one placement."""

    workload: AnyWorkload
    cluster: Cluster
    program: Program
    collectives: tuple[Collective, ...]
    placement: Placement = "packed"
    draw: int = SCREEN_DRAW
    """Of a scattered job, its shuffle."""

    @property
    def shuffled(self) -> bool:
        """Whether it has left the packed placement. No switch is failed under it then."""
        return self.placement != "packed"

    @cached_property
    def transport(self) -> Transport:
        """DeepEP's flows to a server are shared among the group's members there."""
        workload = self.workload
        assert not isinstance(workload, Mix)
        flows = workload.flows_per_pair
        if isinstance(workload, PlainTraffic) or workload.dispatcher != "deepep":
            return Transport(flows, flows, self.cluster.pxn)
        sent = (traffic.senders for one in self.collectives for traffic, _ in one.rounds)
        groups = next((own for own in sent if own[:, 1:].size), None)
        if groups is None or not workload.deepep_flows:
            return Transport(flows, flows, True)
        servers = np.sort(groups // self.cluster.gpus_per_server)
        members = groups.size / np.count_nonzero(np.diff(servers, prepend=-1))
        return Transport(flows, max(1, round(workload.deepep_flows / members)), True)

    def collective(self, name: str) -> Collective:
        """The one of that name."""
        return next(one for one in self.collectives if one.name == name)

    def traffic(self, name: str, place: int = 0) -> Traffic:
        """The traffic of one round of a collective."""
        return self.collective(name).rounds[place].traffic

    def placed(self, kind: Placement, draw: int = SCREEN_DRAW) -> "Job":
        """A packed job, under a numbered draw of a placement."""
        assert not self.shuffled
        if kind == "scattered":
            return replace(self._moved(kind, shuffled_gpus(self.cluster, draw)), draw=draw)
        return self.drained(missing_hosts(self.cluster, draw)) if kind == "drained" else self

    def drained(self, missing: NDArray[np.intp]) -> "Job":
        """A packed job, with these hosts out of use.

        If other ranks then share servers, it has other rings, and so a program of its own.
        """
        workload, cluster = self.workload, self.cluster
        before = placement(workload, cluster)[: workload.gpus]
        after = drained_placement(workload, cluster, missing)
        breaks = (np.diff(gpus // cluster.gpus_per_server) != 0 for gpus in (before, after))
        if not np.array_equal(*breaks):
            return replace(_job_on(workload, cluster, after), placement="drained")
        gpus = np.zeros(cluster.gpus, np.int32)
        gpus[before] = after
        return self._moved("drained", gpus)

    def _moved(self, kind: Placement, gpus: Gpus) -> "Job":
        moved = tuple(one.moved_to(gpus) for one in self.collectives)
        return replace(self, collectives=moved, placement=kind)


def place_job(workload: AnyWorkload, cluster: Cluster, shuffle: int | None = None) -> Job:
    """The job packed (None), or on shuffled servers. Build it once a campaign."""
    job = _job_on(workload, cluster, placement(workload, cluster))
    return job if shuffle is None else job.placed("scattered", shuffle)


def _job_on(workload: AnyWorkload, cluster: Cluster, gpu_of_rank: Gpus) -> Job:
    if isinstance(workload, PlainTraffic):
        sent = plain_collectives(workload, cluster, gpu_of_rank)
        return Job(workload, cluster, _PlainProgram(workload, sent, cluster), sent)
    assert isinstance(workload, Workload), "a mix is simulated as its tenants"
    costs, grid = workload_costs(workload, cluster), rank_grid(workload, gpu_of_rank)
    kinds = [kind(workload, cluster, costs, grid) for kind in KINDS]
    collectives = tuple(one for kind in kinds for one in kind.collectives())
    for each in kinds:
        each.note(collectives)
    within_s = _within_s(collectives, len(grid), cluster)
    program = Program(kinds, within_s, workload.micro_batches)
    # The collectives in a pass take turns, so only sends between passes can share a link with them.
    if any(one.timing == Timing.BETWEEN_PASSES and within_s[one.name].any() for one in collectives):
        all_within_s = _all_within_s(collectives, program, cluster)
        program = Program(kinds, within_s, workload.micro_batches, all_within_s)
    return Job(workload, cluster, program, collectives)


def _all_within_s(
    collectives: tuple[Collective, ...], program: Program, cluster: Cluster
) -> Floats:
    """By stage: the time of all a micro-batch's messages on the scale-up links."""
    each = program.times_sent.sum(axis=1) / program.micro_batches
    together = [
        traffic._replace(message_bytes=traffic.message_bytes * steps * times[traffic.stage])
        for one, times in zip(collectives, each, strict=True)
        for traffic, steps in one.rounds
    ]
    return scale_up_s(bytes_within_servers(together, program.step.stages, cluster), cluster)


def _within_s(
    collectives: tuple[Collective, ...], stages: int, cluster: Cluster
) -> dict[str, Floats]:
    """By collective and stage: its time on the scale-up links."""
    within_s: dict[str, Floats] = {one.name: np.zeros(stages) for one in collectives}
    for one in collectives:
        for traffic, steps in one.rounds:
            sent_bytes = bytes_within_servers([traffic], stages, cluster)
            within_s[one.name] += steps * scale_up_s(sent_bytes, cluster)
    return within_s
