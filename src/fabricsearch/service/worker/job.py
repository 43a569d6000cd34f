"""One leased task, on its way through a worker."""

import math
from dataclasses import dataclass, field
from enum import Enum, auto

import msgspec
from msgspec.structs import replace

from fabricsearch.fabric.design import CableList, Design
from fabricsearch.search.task import Task
from fabricsearch.service.pool.job import Earlier
from fabricsearch.service.wire.protocol import USER_LEASE, Claim, Hold, Submit, ToPartition
from fabricsearch.simulate.result import Result, Stage


class Phase(Enum):
    WAITING = auto()
    """For room in the pool, or for a text."""
    KEYING = auto()
    CLAIMING = auto()
    SCORING = auto()
    STANDING_BY = auto()
    """It is scored, and has no place in its campaign's budget yet."""
    SUBMITTING = auto()


@dataclass(slots=True, eq=False)
class Job:
    attempt: int
    campaign: str
    server: str
    """The URL of the server that granted the lease."""
    lease: str
    task: Task
    design: Design
    """The task's, with the text of its cable list once that has come."""
    is_spare: bool
    """Whether it fills time that no other team wanted."""
    leased_at: int | None = None
    earlier: Earlier | None = None
    """With this it is priced again, and not keyed. Only a user's own is claimed."""
    came_at: float = 0
    is_last: bool = False
    """Whether its campaign's end waits for it."""
    is_overdue: bool = False
    overruns: int = 0
    phase: Phase = Phase.WAITING
    key: str = ""
    partition: int = 0
    granted: bool = False
    """Whether it holds the claim on its key."""
    result: Result | None = None
    sent_at: float = -math.inf
    waited_s: float | None = None
    """For the answer to its claim."""
    is_unread: bool = False
    """Whether its claim or submission may still be on its way, or in the server's queue."""
    retry_at: float = math.inf
    stranded_at: float = math.inf
    """Since when its partition has been out of reach."""
    scored_at: float = math.inf
    needed_at: float = -math.inf
    cable_parts: list[bytes] = field(default_factory=list)
    """Of its cable list, until the last has come."""
    number: int | None = None
    """Its task in the pool, while it has one."""
    interruptions: int = 0
    cpu_s: float = 0
    """Up to its first pause, and from its last."""
    pieces_s: float = 0
    """Of the rest, on any machine. That is charged where it is spent."""
    charged_s: float = 0
    """To its campaign: an estimate, until it is settled."""
    is_settled: bool = False
    is_users: bool = field(init=False)
    """Whether a user's request waits for it."""
    is_routine: bool = field(init=False)
    """Whether it is one of a search's many screens."""
    weight: Stage = field(init=False)
    """What it counts as among a worker's tasks. Pricing a re-check again is no long work."""

    def __post_init__(self) -> None:
        task = self.task
        self.is_users = self.lease.startswith(USER_LEASE)
        self.is_routine = task.stage == "screen" and task.source != "user" and not self.is_users
        self.weight = "screen" if self.earlier else task.stage

    @property
    def stage(self) -> Stage:
        """That of its result, and until then the least that would do."""
        return self.result.stage if self.result else self.task.least_stage

    @property
    def missing_cables(self) -> str:
        """The hash of the cable list that it still lacks, if any."""
        design = self.design
        return design.sha256 if isinstance(design, CableList) and not design.csv else ""

    def group_in(self, team: str) -> str:
        """Paused scores are limited by group, so that a team's re-checks hold up no screen."""
        return screens_of(team) if self.is_routine else team

    def message(self, is_awaited: bool, can_wait: bool) -> ToPartition | None:
        """What its partition must hear until the job moves on."""
        about = (self.campaign, self.stage, self.key, self.attempt)
        if self.phase is Phase.SUBMITTING:
            result = msgspec.Raw(msgspec.json.encode(self.result))
            return Submit(*about, result, self.leased_at, can_wait, self.waited_s)
        if self.phase is Phase.CLAIMING:
            return Claim(*about, self.task.source == "user", is_awaited)
        return Hold(*about) if self.granted else None

    def finish(self, result: Result) -> None:
        task = self.task
        self.result = replace(
            result,
            design=task.design,
            source=task.source,
            challenger=task.challenger,
            known_as=task.known_as or result.known_as,
        )
        self.key = result.key
        self.phase = Phase.STANDING_BY if task.stands_by else Phase.SUBMITTING


def screens_of(team: str) -> str:
    return f"{team}\0screens"
