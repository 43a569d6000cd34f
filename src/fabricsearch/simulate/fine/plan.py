"""A step's graph spelled out as tasks, each a computation or a transfer.

A transfer is one stage's part in one round of a collective, over all replicas and copies.
"""

from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.step import Send, Step, Stretch, Work
from fabricsearch.simulate.workload.traffic import Round, Traffic

COMPUTE = -1
START = 0
_BEFORE = -2, -1
"""Within a work's own tasks, the two nodes that the work waits for."""
_NO_GPUS = np.zeros((0, 1), np.int32)
_NO_TRAFFIC = Traffic(_NO_GPUS, _NO_GPUS, np.zeros(0, np.int32), np.zeros(0))


class TaskGraph(NamedTuple):
    """Task START comes first. Every other task begins when two earlier ones have ended.

    Those may be the same. No transfer is in two tasks at once.
    """

    transfer: NDArray[np.int32]
    """Its place in `transfers(job)`, or COMPUTE."""
    size: NDArray[np.float64]
    """Seconds of computation, or the size of one step's messages over the transfer's own."""
    steps: NDArray[np.int32]
    """A step of a transfer begins when every message of the step before has arrived."""
    first_follower: NDArray[np.int32]
    """Task i is awaited by followers[first_follower[i]:first_follower[i + 1]]."""
    followers: NDArray[np.int32]
    last: int = -1
    """The task whose end ends the plan, if others may go on. Those may form cycles, in which a task
    begins again whenever two more have ended."""


def transfers(job: Job) -> list[Traffic]:
    """Each round of each collective, cut into stages. One that the job lacks has an empty round."""
    rounds = (one for each in job.collectives for one in each.rounds or [Round(_NO_TRAFFIC, 0)])
    stages = range(job.workload.parallel.pp)
    return [one.traffic.of_stage(stage) for one in rounds for stage in stages]


def first_transfers(job: Job) -> dict[str, int]:
    """By collective: the place in `transfers` of its first round's first stage."""
    counts = (max(1, len(one.rounds)) * job.workload.parallel.pp for one in job.collectives)
    return dict(
        zip((one.name for one in job.collectives), accumulate(counts, initial=0), strict=False)
    )


def step_plan(job: Job, step: Step | None = None) -> TaskGraph:
    """Of the job's own step, or of a shorter one. It is the same in every placement."""
    step, tasks = step or job.program.step, _Tasks(job)
    ends = np.array([tasks.add_work(work) for work in step.works])
    counts = np.diff(ends, prepend=0)[step.work]
    node, last = np.repeat(np.arange(len(counts)), counts), np.cumsum(counts) - 1
    shift = (last + 1 - ends[step.work])[node]
    own = np.arange(len(node)) - shift
    after = np.array(tasks.after)[own]
    before = last[step.after[node[:, None], np.minimum(after, -1)]]
    awaited = np.where(after < 0, before, after + shift[:, None])[1:].ravel()
    return TaskGraph(
        np.array(tasks.transfer, np.int32)[own],
        np.array(tasks.size)[own],
        np.array(tasks.steps, np.int32)[own],
        np.append(0, np.bincount(awaited, minlength=len(own)).cumsum()).astype(np.int32),
        (np.argsort(awaited, kind="stable") // 2 + 1).astype(np.int32),
    )


def _in_order(work: Work) -> list[Stretch]:
    """Each stretch once for each repeat. A pass's take turns evenly, as its layers would.

    If it made all its sends of one kind in a burst, the bursts of all stages would collide.
    """
    stretches = work.stretches
    if work.kind != "pass":
        return [one for one in stretches for _ in range(one.repeats)]
    turns = max((one.repeats for one in stretches if one.send), default=1)
    cut = [
        one if one.send else Stretch(one.compute_s * one.repeats / turns, repeats=turns)
        for one in stretches
    ]
    due = [(turn / one.repeats, at) for at, one in enumerate(cut) for turn in range(one.repeats)]
    return [cut[at] for _, at in sorted(due)]


class _Tasks:
    """The tasks of each work, once. Methods take two tasks to wait for, and give the next two."""

    def __init__(self, job: Job) -> None:
        self._stages, first = job.workload.parallel.pp, first_transfers(job)
        self._rounds = {
            one.name: [
                (
                    first[one.name] + place * self._stages,
                    steps,
                    np.bincount(sent.stage, minlength=self._stages),
                )
                for place, (sent, steps) in enumerate(one.rounds)
            ]
            for one in job.collectives
        }
        self.transfer: list[int] = []
        self.size: list[float] = []
        self.steps: list[int] = []
        self.after: list[tuple[int, int]] = []

    def add_work(self, work: Work) -> int:
        """Its last task ends it. Returns how many tasks there are now."""
        after: tuple[int, int] = _BEFORE
        for compute_s, send, hidden, _ in _in_order(work):
            computed = self._add(COMPUTE, compute_s, 1, after) if compute_s else after
            if send and hidden:
                beside = self._send(work.stage, send, hidden, after)
                computed = self._joined(computed)[0], self._joined(beside)[0]
            after = self._send(work.stage, send, 1 - hidden, computed) if send else computed
        self._joined(after)
        return len(self.size)

    def _send(
        self, stage: int, send: Send, share: float, after: tuple[int, int]
    ) -> tuple[int, int]:
        rounds = self._rounds[send.collective][:: -1 if send.half == "gather" else 1]
        for first, steps, rows in rounds if share else ():
            if rows[stage]:
                after = self._add(first + stage, share * send.size, int(steps * send.steps), after)
        return after

    def _joined(self, after: tuple[int, int]) -> tuple[int, int]:
        return after if after[0] == after[1] else self._add(COMPUTE, 0.0, 1, after)

    def _add(
        self, transfer: int, size: float, steps: int, after: tuple[int, int]
    ) -> tuple[int, int]:
        self.transfer.append(transfer)
        self.size.append(size)
        self.steps.append(steps)
        self.after.append(after)
        return len(self.size) - 1, len(self.size) - 1
