"""What clients and workers sent and were told, as files of JSON lines. Times are Unix seconds."""

import hashlib
import io
import json
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import zstandard

Json = dict[str, Any]
Scores = tuple[float, float, float] | None
"""Step time, resilience and cost, or None for a failed result."""
_FIGURES = (
    "cost", "order_cost", "watts", "failure_rates", "copper_links", "optics", "order",
    "may_cost_more",
)  # fmt: skip


def scores_of(result: Json) -> Scores:
    """An order has only a cost."""
    if result.get("cost") is None:
        return None
    return result.get("step_time_s") or 0, result.get("resilience") or 0, result["cost"]


def digest_of(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:32]


def frame_content(data: bytes | str) -> Json:
    """Of a frame of the worker protocol, which may be compressed."""
    if isinstance(data, bytes) and data.startswith(zstandard.FRAME_HEADER):
        data = zstandard.decompress(data)
    content: Json = json.loads(data)
    return content


def partitions_of(campaign: str, partitions: int) -> list[int]:
    """Those that write the campaign's lanes."""
    first = zlib.crc32(campaign.encode())
    return [(first + lane) % partitions for lane in range(min(3, partitions))]


def partition_of(campaign: str, key: str, partitions: int) -> int:
    lanes = partitions_of(campaign, partitions)
    return lanes[zlib.crc32(key.encode()) % len(lanes)]


class Row(msgspec.Struct, frozen=True, array_like=True):
    """A result as the API showed it. The digest covers all of its fields but a stream's cursor.

    Its second half covers those that an order overrules. Scores that are shown with their order
    have that order's `totals` there.
    """

    stage: str
    key: str
    position: int
    scores: Scores
    source: str
    digest: str
    known_as: str | None = None
    challenger: bool = False
    may_cost_more: bool = False
    totals: str = ""
    """Of an order that overrules its wiring's price and has not failed, a digest of its figures."""

    @classmethod
    def of(cls, result: Json) -> "Row":
        name = result["stage"], result["key"], result["position"]
        fields = {field: value for field, value in result.items() if field != "cursor"}
        figures, totals = {field: fields.pop(field, None) for field in _FIGURES}, ""
        if (order := figures["order"]) and not order.get("is_as_priced"):
            parts = (order["installed"] or [{}])[-1] if result["stage"] == "order" else result
            stated = [*map(result.get, _FIGURES[:4]), *map(parts.get, _FIGURES[4:6])]
            totals = _checksum([*stated, order | {"layout": ""}, figures["may_cost_more"]])
        is_priced = totals and result["stage"] != "order"
        digest = _checksum(fields) + (totals if is_priced else _checksum(figures))
        marks = result.get("known_as"), result.get("challenger", False)
        of_cost = bool(figures["may_cost_more"]), "" if is_priced else totals
        return cls(*name, scores_of(result), result["source"], digest, *marks, *of_cost)

    def priced_by(self, order: "Row | None") -> "Row":
        """As a front shows it, once its wiring has that order."""
        if not (self.scores and order and order.scores and order.totals):
            return self
        scores, digest = (*self.scores[:2], order.scores[2]), self.digest[:8] + order.totals
        return msgspec.structs.replace(self, scores=scores, digest=digest, may_cost_more=False)


def _checksum(value: object) -> str:
    return f"{zlib.crc32(msgspec.json.encode(value, order='sorted')):08x}"


class Entry(msgspec.Struct, tag=True):
    """Something that began at `sent` and was over, or answered, at `answered`."""

    sent: float
    answered: float


class Exchange(Entry):
    server: str
    campaign: str


class Attempt(Exchange):
    """A step of one computation. `sent` is the time of the attempt's first message."""

    stage: str
    key: str
    attempt: int


class Granted(Attempt):
    pass


class Submitted(Attempt):
    """Written before the result is first sent."""

    scores: Scores


class Acknowledged(Attempt):
    scores: Scores
    position: int
    yours: bool
    partition: int = 0
    source: str = ""
    """It is that of the result which this worker submitted, if it submitted one."""


class Created(Exchange):
    """A submission's answer. The name is also its idempotency key."""

    name: str
    earlier: str = ""
    """The campaign whose results it reuses, at the same prices."""
    start_from_known: bool = False


class Unscored(Entry):
    """A worker handed a dear wiring back, or gave it up as beaten. These would be its scores.

    It is no exchange, since the worker decides alone and no server answers.
    """

    campaign: str
    key: str
    scores: tuple[float, float, float]


class PutOff(Entry):
    """A breeder has acknowledged that this proposal was put off. No front matches its best case."""

    campaign: str
    key: str


class Note(Entry):
    """A real agent sent others a note on the pieces of a task. `port` is its end of the link."""

    kind: str
    task: int
    port: int


class Search(msgspec.Struct):
    beaten: list[Json] = []
    too_slow: int = 0
    verdict: str = ""


class Status(Exchange):
    state: str
    stopped_because: str | None
    budget: int
    saved: dict[str, int]
    repeated: int
    disagreements: int
    final_position: int | None
    spent: int
    failed: int
    search: Search | None = None
    archived: bool = False
    cursor: str | None = None
    also_saved: dict[str, int] = {}

    @property
    def counts(self) -> dict[str, int]:
        return {"final": 0, "bound": 0, "order": 0} | self.saved | self.also_saved


class Extended(Exchange):
    budget: int


class Front(Exchange):
    stage: str
    asked_upto: int | None
    upto: int
    saved: int
    failed: int
    members: list[Row]


class Page(Exchange):
    """The answer to a poll of a campaign's page: the keys that it marks as on the front."""

    stage: str
    keys: list[str]


class Marked(Exchange):
    stage: str
    rows: list[Row]


class Stream(Exchange):
    """Results after a position. It is whole unless the client saw it break."""

    after: int
    rows: list[Row]
    whole: bool
    every_stage: bool = True


class Named(Exchange):
    """A front or a line of a stream gave this cursor for the prefix that ends at `upto`."""

    cursor: str
    upto: int


class Offered(Exchange):
    """A request's `after` was this cursor. A front is sent whole if it refuses one, or if an
    order has overruled a price since.
    """

    cursor: str
    accepted: bool
    to_restored: bool = False
    rest: list[Row] | None = None
    """What the restored cluster then gave."""
    front_upto: int = 0
    """Where a front was asked for, its position."""


class FinalLog(Exchange):
    """All of a campaign's results, read at the end or to archive it. The last one counts."""

    rows: list[Row]


class Lookup(Exchange):
    stage: str
    key: str
    row: Row | None


class Evaluation(Exchange):
    """The key is that of the result from which the design was taken."""

    design: str
    stage: str
    key: str
    row: Row


class Settled(Exchange):
    """A question with a GPU price and a budget was said to be settled by the results to `upto`."""

    gpus_cost: float
    max_cost: float
    upto: int


class Input(Exchange):
    """A campaign's input as it was read back: the digest of it all, and the parts that vary."""

    digest: str
    name: str
    start_from_known: bool


class Refusal(Exchange):
    """Any answer but success. Status 0 is a worker's `invalid`."""

    request: str
    status: int
    reason: str


class Outsider(Entry):
    """A read of a campaign with another team's token, or with one that has been revoked."""

    revoked: bool
    status: int


class Removal(Entry):
    """Written before a campaign is archived or deleted, and again once that is confirmed."""

    campaign: str
    deleting: bool
    confirmed: bool


class Backup(Entry):
    """What a cluster that was restored from it holds: results by campaign, or None if archived."""

    logs: dict[str, list[Row] | None]


class Resumed(Entry):
    """A campaign of the restored cluster, once it has worked on.

    `rest` is what a client got that came back with `after`, a position of the first cluster.
    It is None if that was refused.
    """

    campaign: str
    rows: list[Row]
    after: int
    rest: list[Row] | None


class Listing(Entry):
    """The name of every campaign by its id, at the end."""

    names: dict[str, str]


class Fault(Entry):
    """A fault in force. `without_majority` lists the hosts that cannot reach one meanwhile."""

    name: str
    without_majority: list[str] = []
    stops_saving: bool = False


class Stall(Entry):
    awaited: str


Event = (
    Granted | Submitted | Acknowledged | Created | Status | Extended | Front | Stream | FinalLog
    | Marked | Lookup | Evaluation | Refusal | Outsider | Removal | Listing | Fault | Stall
    | Backup | Resumed | Input | Unscored | Note | Page | Named | Offered | Settled | PutOff
)  # fmt: skip
DECODER = msgspec.json.Decoder(Event)
_WINDOW_BITS = 30
_UNPACKER = zstandard.ZstdDecompressor(max_window_size=2**_WINDOW_BITS)


class Recorder:
    """Appends each event with one write, so that a killed process leaves a whole record."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("ab", buffering=0)

    def __call__(self, event: Event) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")


def read_record(folder: Path) -> Iterator[Event]:
    """The events of every `.jsonl` and `.jsonl.zst` file under a folder."""
    for path in sorted(folder.rglob("*.jsonl*")):
        with path.open("rb") as file:
            unpacked = _UNPACKER.stream_reader(file) if path.suffix == ".zst" else file
            lines = io.BufferedReader(unpacked)
            yield from (DECODER.decode(line) for line in lines if line.endswith(b"\n"))


def pack(path: Path) -> None:
    """Replaces a record by a compressed one. The long window finds results that were read twice."""
    settings = zstandard.ZstdCompressionParameters.from_level(
        6, window_log=_WINDOW_BITS, enable_ldm=True
    )
    with path.open("rb") as plain, path.with_suffix(".jsonl.zst").open("xb") as packed:
        zstandard.ZstdCompressor(compression_params=settings).copy_stream(plain, packed)
    path.unlink()
