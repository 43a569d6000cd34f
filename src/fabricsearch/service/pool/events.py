"""What the pool tells its agent. Each step ends in exactly one of these."""

from typing import Literal

from msgspec import Struct

from fabricsearch.simulate.result import BestCase, Result

OUT_OF_MEMORY = "ran out of memory"
OUT_OF_TIME = "hung: it used up its processor time"


class Round(Struct, frozen=True, array_like=True, gc=False):
    """Pieces that do not depend on each other."""

    method: str
    parts: list[bytes]
    """Of each piece."""
    given: list[bytes]
    each_s: float
    """The counted work of one piece."""
    uses: list[list[int]] = []
    """For each piece, the places in `given` of its arguments. If empty, each has them all."""

    def used_by(self, piece: int) -> list[int]:
        return self.uses[piece] if self.uses else list(range(len(self.given)))


Awaited = Round | Literal["outcomes", "turn"]
"""The first outcomes of a new round, more of the same round's, or only leave to go on."""


class _Event(Struct, frozen=True, tag=True, array_like=True, gc=False):
    task: int
    cpu_s: float
    """Processor time that this step took, with what its evaluator did since the last."""


class Keyed(_Event, frozen=True):
    """The wiring is built. The task stays in the pool until it is scored or dropped."""

    key: str


class Paused(_Event, frozen=True):
    """The score is long. Its process *holds* it, and does nothing else until the task ends."""

    awaited: Awaited


class Worked(_Event, frozen=True):
    """The piece is done."""

    outcome: bytes


class Scored(_Event, frozen=True):
    """The task is done."""

    result: Result


class Refused(_Event, frozen=True):
    """The design cannot be read or built, or breaks the named limit."""

    limit: str
    problem: str
    excess: float = 0
    best_case: BestCase | None = None


class Crashed(_Event, frozen=True):
    """The step raised an error, killed its evaluator, hung or ran out of memory."""

    reason: str


class Interrupted(_Event, frozen=True):
    """Something else killed or stopped the evaluator. That says nothing about the task."""


Event = Keyed | Paused | Worked | Scored | Refused | Crashed | Interrupted
