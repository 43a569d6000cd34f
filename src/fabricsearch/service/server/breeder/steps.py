"""What passes between a server and a breeder's process."""

import contextlib
from collections.abc import Callable
from typing import Protocol

from msgspec import Struct

from fabricsearch.decision.records import Proposal
from fabricsearch.fabric.genome import Genome
from fabricsearch.search.evidence import LeftOut
from fabricsearch.search.task import Task
from fabricsearch.search.tried import Tried
from fabricsearch.service.log.records import Inheritance, Progress
from fabricsearch.service.server.breeder.bookmark import Bookmark
from fabricsearch.service.server.breeder.briefs import Advice, Brief, Heard
from fabricsearch.service.wire.protocol import Order, Tasks, ToBreeder
from fabricsearch.simulate.result import Stage


class Start(Struct, frozen=True):
    """What a breeder is made from."""

    campaign: str
    team: str
    run: str
    """Begins the name of each of its leases, and is no other breeder's."""
    campaign_json: bytes
    bookmark: Bookmark | None = None
    """With one, it gives out work while it catches up."""
    seeds: list[Task] = []
    """An earlier campaign's front, to be screened first."""
    inheritance: Inheritance | None = None
    """With one, the search waits until it has been taken over."""
    left_out: list[LeftOut] = []
    """By its predecessors. They are tried again."""
    put_offs: list[bytes] = []
    """The stored batches of the wirings that they put off."""
    reuse: str = ""
    """What the status says of the earlier campaign."""
    reuse_in_full: str | None = None
    """As in `Progress`."""
    limits_used: dict[str, float] = {}
    """By its predecessors, as in `Progress`."""
    tried: dict[str, Tried] = {}
    """Likewise."""


class EarlierPart(Struct, frozen=True):
    """The next results of a campaign that is being reused, as JSON lines."""

    results: bytes = b""
    is_whole: bool | None = None
    """Set in the last part: whether that log could be read to its end."""
    campaign_json: str = ""
    """In the first part: that campaign's input."""
    own: list[tuple[Stage, str]] = []
    """Likewise: users' wirings whose results came from another source."""
    names: dict[str, str] = {}
    """Likewise: users' names for their wirings, by key."""


class Step(Struct, frozen=True, kw_only=True):
    """What has happened since the last step."""

    now: float
    budget: int
    limits_budget: float = 0
    is_capped: bool = False
    """These two are as in `Control`."""
    version: int | None = None
    """Of the control record that gives this budget."""
    results: bytes
    """The next saved results, as JSON lines."""
    messages: list[tuple[str, ToBreeder]]
    left: list[tuple[str, bool]]
    """Workers whose connections have closed, and whether each has left for good."""
    lag_s: float = 0
    """By how much its server's queue, and its own steps, have lately delayed messages."""
    stumbled: list[str] = []
    """Workers that have had an evaluator killed or stopped."""
    caught_up: bool
    """Whether it has been given all that the log held when it started."""
    wants_progress: bool
    wants_handover: bool
    wants_cut: bool = False
    """Whether a segment ends with these results."""
    segment: tuple[bytes, bytes] | None = None
    """The breeder's part and the planner's of a predecessor's. All come before any results."""
    resumes: bool = False
    """Whether there are no more of those."""
    winds_down: bool = False
    """Whether to lease nothing, so that it can hand its campaign on and leave the budget exact."""
    earlier: EarlierPart | None = None
    proposals: list[Proposal] = []
    """Given before it ends, since their wirings may have been saved from another source."""
    advice: Advice | None = None
    """The planner's answer to the last brief."""

    def heard(self) -> Heard:
        """What the planner hears of it."""
        return Heard(self.segment[1] if self.segment else b"", self.results, self.wants_cut)


class Outcome(Struct, frozen=True, kw_only=True):
    """What to do about it."""

    answers: list[tuple[str, Tasks]] = []
    encoded: list[tuple[str, bytes]] = []
    """Answers with tasks in them may come as JSON instead, so that the server only passes it on."""
    brief: Brief | None = None
    """For the planner, which must have heard no later results than the breeder."""
    awaits_results: bool = True
    orders: list[tuple[str, Order]] = []
    revoked: dict[str, list[str]] = {}
    """By worker, the leases that were taken from it."""
    placed: dict[str, list[str]] = {}
    """By worker, the standbys that it may submit."""
    is_short: bool = False
    """Whether workers wait for tasks."""
    has_more: bool = False
    """Whether another step would give them some."""
    has_leases: bool = True
    stopped_because: str | None = None
    """Set if the campaign is done, provided that the log holds nothing newer."""
    wants_more: int = 0
    """The evaluations with which it should carry on instead, as it has not settled."""
    progress: Progress | None = None
    handover: bytes = b""
    cut: bytes = b""
    cut_digest: str = ""
    put_off_lines: list[bytes] = []
    put_off_reports: list[tuple[str, str]] = []
    """Workers and leases, to acknowledge once those lines are stored."""
    wants_earlier: bool = False
    searched: dict[str, Genome | None] = {}
    """The keys of all users' lists that it has had built from a genome, as in a `Proposal`."""
    rekeyed: dict[str, list[str]] = {}
    """The keys that users' wirings have here, by those that they had in the earlier campaign."""
    error: str | None = None
    """The search has raised an error, so the campaign has failed."""


class Stepper(Protocol):
    """A breeder and its planner. Both hear each step's results and segment."""

    async def __call__(self, step: Step) -> Outcome: ...

    def brief(self, brief: Brief) -> None:
        """The planner gets it before the next step's results."""

    async def advice(self) -> Advice:
        """The answer to that."""

    async def cut(self) -> bytes:
        """The planner's part of the next segment that a step has wanted."""


Breeders = Callable[[Start], contextlib.AbstractAsyncContextManager[Stepper]]
"""Makes a breeder, somewhere that its work cannot hold up the server."""
