"""The small records in the store, and the envelope that every stored value has."""

import zlib
from collections.abc import Sequence
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct

from fabricsearch.search.evidence import Trust
from fabricsearch.search.tried import Tried
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.simulate.result import Stage
from fabricsearch.store.base import Entry, Guard

FORMAT = b"\x01"
Record = TypeVar("Record")


def encode(record: object) -> bytes:
    """The format version, a CRC-32 and the record as MessagePack."""
    body = msgspec.msgpack.encode(record)
    return FORMAT + zlib.crc32(body).to_bytes(4) + body


def decode(entry: Entry, kind: type[Record]) -> Record:
    try:
        return msgspec.msgpack.decode(body_of(entry), type=kind)
    except msgspec.DecodeError as error:
        raise Damaged(f"{entry.key!r} holds another kind of record: {error}") from error


def body_of(entry: Entry) -> memoryview:
    """What the envelope holds, if that is whole."""
    value = entry.value
    if value[:1] != FORMAT:
        raise Damaged(f"{entry.key!r} has format {value[:1].hex()}, and this version reads 01")
    body = memoryview(value)[5:]
    if zlib.crc32(body) != int.from_bytes(value[1:5]):
        raise Damaged(f"{entry.key!r} fails its checksum")
    return body


def unchanged(key: bytes, found: Sequence[Entry]) -> Guard:
    """Holds while a read of the key would find the same."""
    return Guard(key, found[0].value if found else None)


class Presence(Struct, frozen=True):
    """A server's heartbeat: it writes this again and again."""

    owner: str
    url: str
    workers: int
    beat: int = 0
    """Counts its heartbeats, so that no two are alike."""
    unfit_for: list[str] = []
    """The campaigns whose breeders keep failing on this server."""
    sampled_workers: list[int] = []
    """The lowest hashes of its workers' names."""
    release: str = "0.5.0 or earlier"
    sampled_for: dict[str, list[int]] = {}
    """Like `sampled_workers`, of those that serve each team with work, where that differs."""
    users_backlog: dict[str, int] = {}
    """By team, the scores that its users wait for there."""
    to_archive: list[str] = []
    """The campaigns whose repacking its users wait for."""
    lag_s: float | None = None
    """How long workers have lately waited for its answers to their claims."""
    stands_aside: bool = False
    """Whether that was so long that others should take what its node owns."""
    turn: int | None = None
    """The latest that it is ready for, should teams have to take turns with the servers."""
    stolen_share: float = 0
    """Of the processor time that its machine wanted, what the host has lately taken."""


class Assignment(Struct, frozen=True, omit_defaults=True):
    """Who owns a partition, or a campaign that is running or has yet to be repacked."""

    owner: str
    epoch: int
    """The revision that the owner had seen when it took over, so epochs only rise."""
    team: str = ""
    simulators: dict[Stage, str] = {}


class Head(Struct, frozen=True, array_like=True):
    """A partition's fence. Each commit swaps it for the next."""

    epoch: int
    sequence: int


class Header(Struct, frozen=True, kw_only=True):
    """What never changes about a campaign."""

    name: str
    team: str
    simulators: dict[Stage, str]
    partitions: int
    """How many write its log, each a lane of it."""
    submitted_at: float
    request: bytes | None = None
    """The key of its idempotency record."""

    def exists(self, campaign: str) -> Guard:
        """Holds from the campaign's creation until it is deleted."""
        return Guard(layout.named(layout.HEADERS, campaign), encode(self))


class Control(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A campaign's state. Every commit of its results is guarded on this value."""

    version: int
    """Rises with each change, so that a guard that has failed once never holds again."""
    state: Literal["running", "done", "cancelled", "failed"]
    budget: int
    self_extended: int = 0
    """The part of the budget that the search has added itself since a user last set it."""
    granted: float = 0
    """See `limits_budget`. This is 0 until a user extends the campaign under 0.9.0 or later."""
    earlier_budget: int = 0
    """This is the largest budget that it had before a user's last extension."""
    is_capped: bool = False
    """The user has asked it to finish on this budget, so the search adds nothing."""
    stopped_because: str | None = None
    final_position: int | None = None
    finished_at: float | None = None
    summary: str | None = None
    """The hash of a blob that holds its counts and fronts, as of when it was put away."""
    repacked: bool = False
    """Whether the summary and the stored index cover all but users' own results."""
    archived: bool = False
    resumed: int = 0
    """The version at which it last began to run again."""
    idle_s: float = 0
    """How long it lay ended before extensions, by timestamps. It is only shown."""
    closed: int = 0
    """The revision just before it was closed. While this is set, it takes no evaluations."""
    closed_for_s: float = 0

    @property
    def limits_budget(self) -> float:
        """The minutes and core-hours are as stated, times this over the stated evaluations."""
        return self.granted or self.budget - self.self_extended


def changed(control: Control, **changes: object) -> Control:
    return msgspec.structs.replace(control, version=control.version + 1, **changes)


def stand_in(campaign: str, control: Control) -> tuple[bytes, bytes]:
    """Written ahead, so that an ended campaign can be archived by deleting its control record."""
    return layout.stand_in(campaign), encode(changed(control, archived=True))


class Counts(Struct, frozen=True, kw_only=True):
    """What a prefix of a campaign's log adds up to."""

    saved: dict[Stage, int]
    failed: dict[Stage, int]
    spent: int = 0
    confirmed: int = 0
    """Screens that follow a bound."""
    repeated: int = 0
    disagreements: int = 0
    cursor: str | None = None
    """Releases before 0.6.0 wrote none."""


class Inheritance(Struct, frozen=True, kw_only=True):
    """What a campaign takes from an earlier one in its first phase."""

    earlier: str
    upto: int = 0
    """The results up to this position."""
    saved: int = 0
    """How many those are."""
    cable_lists: list[str] = []
    """The hashes of the long cable lists among users' own wirings."""
    with_textbook: bool = True
    with_bounds: bool = True
    before: "list[Inheritance]" = []
    """What the earlier campaign had itself yet to take over, the nearest first."""

    @property
    def links(self) -> "list[Inheritance]":
        """One for each campaign that it takes from."""
        return [msgspec.structs.replace(self, before=[]), *self.before]

    @property
    def saved_in_all(self) -> int:
        """A result that is in two of them counts twice."""
        return sum(link.saved for link in self.links)


class Progress(Struct, frozen=True, kw_only=True):
    """What the breeder last wrote down. A status shows it, and a successor starts from it."""

    counts: Counts | None = None
    started_at: float | None = None
    ran_s: float = 0
    """The sum of its owners' times, each by its own monotonic clock. 0 up to release 0.6.0."""
    limits_used: dict[str, float] = {}
    """Of `minutes` and `core_hours`, in multiples of the stated limit."""
    duplicates: int = 0
    rechecks_pending: int = 0
    core_seconds: dict[str, float] = {}
    screens_per_s: float | None = None
    rechecks_per_s: float | None = None
    limit_share: float = 0
    limit_left_s: float | None = None
    left_s: float | None = None
    message: str | None = None
    meanwhile: str | None = None
    """A further message, which is true only while the campaign runs."""
    waiting: str | None = None
    """Why it has saved nothing lately. A status gives this if it knows no better reason."""
    trust: Trust | None = None
    tried: dict[str, Tried] = {}
    """By offer. It goes with the `trust`, which names the wirings that were left out."""
    searched_to: int | None = None
    """Set by repacking. The counts are then exact until the campaign is added to."""
    reuse: str | None = None
    reuse_in_full: str | None = None
    """What `reuse` becomes once the results that no worker could price have been scored."""
    seeds: str | None = None
    """The hash of a blob of tasks to screen first. It is set at the creation."""
    inheritance: Inheritance | None = None
    """From the creation until the first phase is over."""
    damage: str | None = None
    """What is wrong with its stored data. Unless it has been resumed, it counts as failed."""
    as_of: int = 0
    """The revision at which the notes before these were read, so that no two are alike."""
