"""What passes between the pool and its own processes, over local sockets."""

from typing import TYPE_CHECKING, Literal, Protocol

from msgspec import Struct

from fabricsearch.fabric.design import Design
from fabricsearch.simulate.result import Result, Rivals, Scores, Stage

if TYPE_CHECKING:
    from fabricsearch.fabric.assemble import Candidate

Scoring = Stage | Literal["best_case"]
Step = Scoring | Literal["key", "proof"]

EVENT_FOLLOWS = b"\0"
"""Comes before each of an evaluator's answers. Any other byte says that its step has stalled."""


class Job(Struct, frozen=True, array_like=True, gc=False):
    """One step of a task. It holds all that the step needs, so any evaluator can run it."""

    task: int
    step: Step
    campaign_json: bytes
    design: Design
    rivals: Rivals | None


class Engine(Protocol):
    """Does an evaluator's work. Its class is called with the `Spread` for long scores."""

    def prove(self) -> None:
        """Get every kernel ready, and raise unless known wirings get their known scores."""

    def cpu_limit_s(self, job: Job) -> float:
        """The processor time after which the job counts as hung, unless it has ended a part."""

    def build(self, job: Job) -> "Candidate":
        """The job's wiring. Raises InputError if there is none."""

    def best_case(self, job: Job, candidate: "Candidate") -> Scores:
        """Scores that the wiring's screen cannot better."""

    def score(self, job: Job, candidate: "Candidate", stage: Stage) -> Result:
        """The wiring's result. Raises InputError if it breaks a limit."""
