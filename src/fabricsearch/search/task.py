"""What the search asks a worker to do."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.fabric.design import Design
from fabricsearch.simulate.result import Result, Rivals, Stage
from fabricsearch.simulate.screened import packed_screen


class Task(Struct, frozen=True, gc=False):
    """One evaluation. Its result must carry the same `design`, `source`, `known_as` and
    `challenger`."""

    stage: Stage
    design: Design
    source: Literal["search", "textbook", "user", "reused"] = "search"
    known_as: str | None = None
    key: str | None = None
    """Known for a re-check, whose wiring has been scored before."""
    rivals: Rivals | None = None
    """A dear screen may be refused as `beaten`, or handed back for its `effort`, as they say. With
    None it is scored whatever it takes."""
    challenger: bool = False
    allowance_s: float | None = None
    """A proposal's own `Rivals.most_s`, so that all proposals can share one set of rivals."""
    stands_by: bool = False
    """Whether it was handed out with no place in the budget. It is saved only once it has one."""
    is_firm: bool = False
    """Whether it keeps its place however long it takes, though it is a proposal."""
    screened: bytes = b""
    """A fine score may have its wiring's `packed_screen`, which spares it that work."""

    @property
    def is_replaceable(self) -> bool:
        """Whether it has a place in the budget that any other proposal may take instead."""
        return bool(self.allowance_s) and not (self.stands_by or self.is_firm)

    @property
    def terms(self) -> Rivals | None:
        """What the evaluator is given."""
        if self.allowance_s is None:
            return self.rivals
        return Rivals(self.rivals.front if self.rivals else b"", self.allowance_s)

    @property
    def least_stage(self) -> Stage:
        """The lowest stage whose result completes the task."""
        return "bound" if self.rivals is not None or self.allowance_s else self.stage

    @classmethod
    def recheck(cls, stage: Stage, result: Result) -> "Task":
        """The search's task for a later stage of a saved result's wiring."""
        source = "search" if result.source == "reused" or result.challenger else result.source
        screened = packed_screen(result) if stage == "fine" else b""
        return cls(stage, result.design, source, result.known_as, result.key, screened=screened)

    @classmethod
    def for_a_question(cls, stage: Stage, result: Result) -> "Task":
        """The same as a user's task, which does not make the wiring that user's own."""
        return replace(cls.recheck(stage, result), source="user", challenger=not result.is_own)
