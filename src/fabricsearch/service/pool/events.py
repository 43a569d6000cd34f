"""What the pool tells its agent. Each step ends in exactly one of these, but not in Stalled."""

from msgspec import Struct

from fabricsearch.simulate.result import Result, Scores


class _Event(Struct, frozen=True, tag=True, array_like=True, gc=False):
    task: int
    cpu_s: float
    """Processor time that this step took."""


class Keyed(_Event, frozen=True):
    """The wiring is built. The task stays in the pool until it is scored or dropped."""

    key: str


class Stalled(_Event, frozen=True):
    """The step may have hung, but it goes on. Its last event will count this time again."""


class Scored(_Event, frozen=True):
    """The task is done."""

    result: Result


class Refused(_Event, frozen=True):
    """The design cannot be read or built, or breaks the named limit."""

    limit: str
    problem: str
    best_case: Scores | None = None


class Crashed(_Event, frozen=True):
    """The task itself raised an error, killed its evaluator, hung or ran out of memory."""

    reason: str


class Interrupted(_Event, frozen=True):
    """Something else killed or stopped the evaluator. That says nothing about the task."""


Event = Keyed | Stalled | Scored | Refused | Crashed | Interrupted
