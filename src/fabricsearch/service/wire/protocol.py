"""What workers and servers say to each other. docs/service.md describes it in full.

Any message may be lost, late or repeated: whoever needs an answer asks again, though never
before the first has been read.
"""

from itertools import zip_longest
from typing import Literal

from msgspec import Raw, Struct
from msgspec.structs import force_setattr

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import BestCase, Result, Rivals, Stage

PATH = "/internal/worker"
VERSION = 3
MAX_FRAME_BYTES = 256 * 1024 * 1024
MOST_TASKS_AN_ASK = 256
PING_S = 10.0
TIMES_SLOWER = 3
"""A worker whose pace is so far below an idle one's is relieved of its tasks."""
EVALUATORS_A_COPY = 4
"""A search may have one copy of its proposer for so many."""
COPY_IDLE_S = 15.0
"""A worker ends a copy that has had no order for so long."""
USER_LEASE = "user-"
"""How the lease of a user's own evaluation begins."""
CLOSED = "closed"
"""The `limit` in the report of a user's task whose campaign takes no more results."""
DROPPED = "dropped"
"""The `limit` in the report of a search's task that was revoked, or that stood by in vain."""
_MOST_PROBLEM, _MOST_LIMIT = 16_000, 40
"""In characters."""

Simulators = dict[Stage, str]
Setback = Literal["crash", "memory", "overrun", "interrupted", "cut off"]


class _Message(Struct, frozen=True, tag=str.lower, gc=False):
    pass


class Hello(Struct, frozen=True):
    """The first frame on a connection."""

    version: int
    worker: str
    """Unique to this run of the agent."""
    evaluators: int
    release: str = "0.5.0 or earlier"
    """A server refuses any but its own."""
    takes_changes: bool = False
    """Whether it reads `Rerouted`. Otherwise all routes come whole."""


class Ask(_Message, frozen=True):
    """To the breeder: up to `count` tasks, of which up to `fine` may be re-checks.

    It is held until there are some, and replaces the worker's last ask of the campaign.
    """

    campaign: str
    ask: int
    count: int
    fine: int
    edition: str = ""
    """Of the rivals that the worker has."""
    idle: int = 0
    """How many of its evaluators have nothing to do."""
    is_patient: bool = False
    """Otherwise it counts on these tasks, and an empty answer tells it that it must wait."""
    is_renewal: bool = False
    """Whether it only says that the last one still stands."""
    evaluators: int = 0
    """How many it has. With 0 it is sent no Order."""
    pace: float = 1
    """The share of a core that each of its busy evaluators has lately had."""


class Renew(_Message, frozen=True):
    """To the server that granted them: these leases are still held."""

    campaign: str
    leases: list[str]
    pace: float = 1
    """As in an Ask."""
    are_ready: bool = False
    """Whether they stand by, and are scored. Their results are submitted once they are Placed."""


class Report(_Message, frozen=True, omit_defaults=True):
    """To the server that granted it: the task is saved, breaks a limit, or has had a setback."""

    campaign: str
    lease: str
    key: str = ""
    limit: str = ""
    problem: str = ""
    cpu_s: float = 0
    yours: bool = False
    """Whether that processor time led to the saved result."""
    setback: Setback | None = None
    """This worker could not score it, for that `problem`. Another may."""
    best_case: BestCase | None = None
    """Of a wiring that was put off."""
    genome: Genome | None = None
    """Set if that was a search's proposal. The report is then repeated until it is Recorded."""
    excess: float = 0
    """The share by which it is over that `limit`, if that is on a total."""

    def __post_init__(self) -> None:
        """A breeder keeps these in its notes, which must fit in a commit and be valid JSON."""
        if not 0 <= self.cpu_s < 2**32:
            raise ValueError("`cpu_s` is out of range")
        if len(self.problem) > _MOST_PROBLEM or len(self.limit) > _MOST_LIMIT:
            force_setattr(self, "problem", self.problem[:_MOST_PROBLEM])
            force_setattr(self, "limit", self.limit[:_MOST_LIMIT])


class Proposed(_Message, frozen=True):
    """To the breeder: a copy's answer to that Order. It is empty if the copy has ended."""

    campaign: str
    copy: str
    order: int
    body: bytes


class Need(_Message, frozen=True):
    """To any server: the campaign's input, or a part of the cable list with this hash."""

    campaign: str
    sha256: str = ""
    part: int = 0


class Relay(_Message, frozen=True):
    """To any server: pass a note about pieces on to these workers, and to so many others."""

    to: list[str]
    others: int
    note: Raw


class Leave(_Message, frozen=True):
    """To every server, last of all: give whatever I still hold to others."""


class Echo(_Message, frozen=True):
    """To any server, which sends it back once it has read all that came before."""

    sent_at: float


class _AboutKey(_Message, frozen=True):
    campaign: str
    stage: Stage
    key: str
    attempt: int
    """Names one computation, among all those of all workers."""


class Claim(_AboutKey, frozen=True):
    """To the partition: may I score this key? The answer is Go, Busy, Stored or Closed.

    A key's bound and screen share one claim. A claim of a `bound` is content with either.
    """

    user: bool = False
    is_awaited: bool = False
    """Whether its search has too few other tasks. A silent holder then loses the key sooner."""


class Hold(_AboutKey, frozen=True):
    """To the partition: I am still scoring this key."""


class Release(_AboutKey, frozen=True):
    """To the partition: I will submit nothing for this key."""


class Submit(_AboutKey, frozen=True):
    """To the partition: save this result. The answer is Stored, Busy, Invalid or Closed."""

    result: Raw
    leased_at: int | None = None
    can_wait: bool = False
    """Both are as its campaign's Tasks said."""
    waited_s: float | None = None
    """For the answer to its claim."""


class Owner(Struct, frozen=True):
    """Where a partition or a breeder is. The URL is empty while it has no server."""

    url: str
    epoch: int


class Active(Struct, frozen=True):
    """A campaign that may have work."""

    team: str
    simulators: Simulators
    breeder: Owner


class Routes(_Message, frozen=True):
    """Who owns what, as of a revision of the store."""

    revision: int
    servers: list[str]
    partitions: list[Owner]
    campaigns: dict[str, Active]
    exchange_s: float = 0
    """A worker gathers what it has to say, and speaks at most this often."""


class Rerouted(_Message, frozen=True, omit_defaults=True):
    """How the routes differ from the last that this connection carried."""

    revision: int
    exchange_s: float
    campaigns: dict[str, Active] = {}
    gone: list[str] = []
    servers: list[str] | None = None
    partitions: list[Owner] | None = None


class Tasks(_Message, frozen=True):
    """Tasks by lease, in answer to an Ask, or unasked if a user wants one scored."""

    campaign: str
    team: str
    ask: int | None
    leases: dict[str, Task]
    screens: dict[str, Genome] = {}
    """Further leases, in short: the search's own screens, with the campaign's rivals."""
    allowances_s: list[float] = []
    """One for each of those."""
    standbys: list[str] = []
    """Those of them that have no place in the budget."""
    rivals: Rivals | None = None
    """Left out if the worker said that it has this `edition`."""
    edition: str = ""
    reused: dict[str, Result] = {}
    """Further leases: results to price again, and to submit with these sources and no claim."""
    earlier: str = ""
    """The campaign that scored them, as JSON."""
    leased_at: int | None = None
    """The version of the campaign's control record."""
    can_wait: bool = False
    """Whether the search can go on without its results, so that they may be sent in bulk."""
    are_last: bool = False
    """Whether its budget is all but spent, so that its end waits for these `screens`."""
    overruns: dict[str, int] = {}
    """By lease, how many earlier tries have used up their time, if any. This one gets more."""

    @property
    def count(self) -> int:
        """Of all the leases."""
        return len(self.leases) + len(self.screens) + len(self.reused)

    def tasks(self, rivals: Rivals | None = None) -> dict[str, Task]:
        """Of all the leases. Rivals are saved results, so any edition of them will do."""
        rivals, extra = self.rivals or rivals, self.standbys
        screens = {
            name: Task("screen", genome, rivals=rivals, allowance_s=most_s, stands_by=name in extra)
            for (name, genome), most_s in zip_longest(self.screens.items(), self.allowances_s)
        }
        reused = {n: Task(r.stage, r.design, r.source, key=r.key) for n, r in self.reused.items()}
        return self.leases | screens | reused


class Text(_Message, frozen=True):
    """The answer to a Need: the campaign's input, or None for anything that has been deleted."""

    campaign: str
    sha256: str
    text: str | None


class CablePart(_Message, frozen=True):
    """The answer to a Need for a cable list. In parts, a long one costs a server little memory."""

    campaign: str
    sha256: str
    part: int
    zstd: bytes
    is_last: bool


class Relayed(_Message, frozen=True):
    """A note from another worker."""

    worker: str
    note: Raw


class Revoke(_Message, frozen=True):
    """No user waits for these evaluations any more, or other tasks have overtaken these."""

    leases: list[str]
    campaign: str = ""
    """It is set for a search's leases, whose names other campaigns use too."""


class Placed(_Message, frozen=True):
    """These standbys now have places in their campaign's budget."""

    campaign: str
    leases: list[str]


class Order(_Message, frozen=True):
    """For a copy of a busy search's proposer. They count from 1, which starts the copy."""

    campaign: str
    copy: str
    order: int
    body: bytes


class Recorded(_Message, frozen=True):
    """The wirings that were put off under these leases are on a majority's disks."""

    campaign: str
    leases: list[str]


class _Answer(_Message, frozen=True):
    attempt: int


class Go(_Answer, frozen=True):
    """The claim is yours."""


class Busy(_Answer, frozen=True):
    """Send it again later: another attempt has the key, or this server cannot take it now."""


class Stored(_Answer, frozen=True):
    """A result for the key is on a majority's disks. The scores are None if it failed."""

    position: int
    yours: bool
    """Whether that result came from this attempt."""
    step_time_s: float | None
    resilience: float | None
    cost: float | None


class Closed(_Answer, frozen=True):
    """The campaign takes no such result any more."""


class Invalid(_Answer, frozen=True):
    """The result was not saved, because of what it holds."""

    problem: str


ToPartition = Claim | Hold | Release | Submit
ToBreeder = Ask | Renew | Report | Proposed
ToServer = ToPartition | ToBreeder | Need | Relay | Leave | Echo
Answer = Go | Busy | Stored | Closed | Invalid
ToScorer = Answer | Routes | Tasks | Text | CablePart | Relayed | Revoke | Placed | Recorded | Echo
ToWorker = ToScorer | Order


class ServerFrame(Struct, frozen=True, omit_defaults=True):
    """A frame from a worker. A server ignores one that is meant for another cluster."""

    cluster: str
    messages: list[ToServer]
    kills: int = 0
    """How many of its evaluators have been killed or stopped. A rise is told at once."""


class WorkerFrame(Struct, frozen=True):
    """A frame from a server. A worker drops all that it holds when the cluster changes."""

    cluster: str
    messages: list[ToWorker]


class SentFrame(Struct, frozen=True):
    """A `WorkerFrame` as it crosses a connection."""

    cluster: str
    messages: list[ToWorker | Rerouted]
