"""A step's plan with all its micro-batches, and with fewer.

Once the pipeline is full, every further `pp` micro-batches repeat the same stretch of the schedule.
"""

from typing import NamedTuple

from fabricsearch.simulate.fine.plan import TaskGraph, step_plan
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.traffic import Timing

MOST_TASKS = 40_000
"""A step with far more than this is not run whole, unless it has few micro-batches a stage."""
_LEAST_ROUNDS = 8
_TASKS_PER_PASS, _TASKS_PER_SEND_IN_IT = 2, 3


class Length(NamedTuple):
    """One plan, and its time with no fabric."""

    plan: TaskGraph
    least_s: float


class Lengths(NamedTuple):
    """Each of `halvings` has about half the micro-batches of the one before."""

    halvings: tuple[Length, ...]
    least_s: float
    """Of the whole step."""
    beyond: float
    """The micro-batches that the first lacks, over those that it has more than the second."""
    chunks: int = 1
    """A stage has so many, and reduces each one's gradients by themselves."""
    steps: int = 1
    """Each plan runs so many steps in a row, and all times are of them together."""


def step_lengths(job: Job) -> Lengths:
    """Every count but the job's own is a multiple of `pp`."""
    program = job.program
    stages, whole = program.schedule.stages, program.micro_batches
    names = {one.name for one in job.collectives if one.timing == Timing.IN_PASSES}
    sends = (times / s.share for _, _, s, times in program.step.sends() if s.collective in names)
    passes = program.schedule.turns.chunk.size
    tasks = _TASKS_PER_PASS * passes + _TASKS_PER_SEND_IN_IT * round(sum(sends))
    rounds = max(_LEAST_ROUNDS, whole * MOST_TASKS // int(tasks) // stages)
    counts = [rounds * stages if whole > 2 * rounds * stages else whole]
    while counts[-1] >= 2 * stages:
        counts.append(counts[-1] // (2 * stages) * stages)

    def length(count: int) -> Length:
        own = program if count == whole else program.with_micro_batches(count)
        return Length(step_plan(job, own.step), own.least_s)

    chunks = program.schedule.chunks_per_stage
    beyond = (whole - counts[0]) / (counts[0] - counts[1]) if whole > counts[0] else 0.0
    return Lengths(tuple(map(length, counts)), program.least_s, beyond, chunks)
