"""What the pool tells its own processes, over local sockets."""

from typing import TYPE_CHECKING, Literal, Protocol

from msgspec import Struct

from fabricsearch.fabric.design import Design
from fabricsearch.simulate.result import Result, Rivals, Stage

if TYPE_CHECKING:
    from fabricsearch.fabric.assemble import Candidate
    from fabricsearch.simulate.pieces import Divisible

Step = Stage | Literal["key", "proof", "piece", "resume", "reprice"]


class Piece(Struct, frozen=True, array_like=True, gc=False):
    """Some parts of a divisible method, and what they are given, all packed."""

    method: str
    parts: bytes
    given: list[bytes]
    work_s: float
    """Counted, and so only a guess at its processor time."""


class Earlier(Struct, frozen=True, array_like=True, gc=False):
    """A result to price again, and the campaign that scored it."""

    result: Result
    campaign_json: bytes


class Job(Struct, frozen=True, array_like=True, gc=False):
    """One step of a task. Any evaluator can run it, unless the task has paused in one."""

    task: int
    step: Step
    campaign_json: bytes
    design: Design
    rivals: Rivals | None = None
    piece: Piece | None = None
    outcomes: list[bytes] = []
    """With which to resume: those of the round's next pieces."""
    forget: list[int] = []
    """Tasks whose wirings this evaluator need no longer keep."""
    earlier: Earlier | None = None
    is_hurried: bool = False
    """Whether cores are idle, so that even a short score is worth dividing."""
    threads: int = 1
    overruns: int = 0
    """How many earlier tries have used up their time. Each adds the usual limit to this one's."""
    screened: bytes = b""
    """A fine score may have its wiring's `packed_screen`, which spares it that work."""


class Pool(Protocol):
    """The evaluators. These calls only give orders: outcomes come back later as events."""

    processes: int
    kills: int
    """How many evaluators, busy or idle, something else has killed or stopped."""

    @property
    def room(self) -> int: ...
    @property
    def pace(self) -> float: ...
    def is_backed_up(self, team: str) -> bool: ...
    def key(
        self,
        task: int,
        campaign_json: bytes,
        design: Design,
        urgent: bool,
        team: str,
        overruns: int,
    ) -> None: ...
    def score(self, task: int, stage: Stage, rivals: Rivals | None, screened: bytes) -> None: ...
    def reprice(
        self,
        task: int,
        campaign_json: bytes,
        design: Design,
        earlier: Earlier,
        team: str,
        overruns: int,
    ) -> None: ...
    def resume(self, task: int, outcomes: list[bytes]) -> None: ...
    def own_piece(self, task: int, parts: bytes) -> None: ...
    def piece(self, task: int, campaign_json: bytes, design: Design, piece: Piece) -> None: ...
    def drop(self, task: int) -> None: ...


class Engine(Protocol):
    """Does an evaluator's work. Its class is called with the `Spread` for long scores."""

    def prove(self) -> None:
        """Get every kernel ready, and raise unless known wirings get their known scores."""

    def cpu_limit_s(self, job: Job) -> float:
        """The processor time after which the job counts as hung, unless it has ended a part."""

    def build(self, job: Job) -> "Candidate":
        """The job's wiring. Raises InputError if there is none."""

    def score(self, job: Job, candidate: "Candidate", stage: Stage) -> Result:
        """The wiring's result. Raises InputError if it breaks a limit."""

    def reprice(self, job: Job, earlier: Earlier) -> Result:
        """That result in the job's campaign. Raises InputError if it does not carry over."""

    def site(self, job: Job, candidate: "Candidate", method: "Divisible") -> object:
        """The object on which that method's pieces of the wiring are done."""
