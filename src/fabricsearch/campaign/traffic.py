"""The kinds of workload that have no model: plain traffic between sets of GPUs, and mixes."""

import re
from collections.abc import Iterator
from typing import Annotated, ClassVar, Literal

from pydantic import AfterValidator, BeforeValidator, ConfigDict, Discriminator, Field, Tag
from pydantic_core import PydanticCustomError

from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.fields import AnyCase, Name, Section
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.workload import BaseWorkload, Flows, Parallel, Workload

MAX_ENTRIES = 64
MAX_MESSAGES = 2**19
_MOST_BETWEEN_SERVERS = 2**15
"""The fine stage numbers the messages from one server to another in 16 bits."""
_RANGE = re.compile(r"\s*([0-9]{1,9})\s*(?:-\s*([0-9]{1,9})\s*)?")
MAX_MEMBERS = 16
WORKLOAD_KINDS = "a training job", "plain traffic", "a mix"


def ranks_in(text: str) -> range:
    """Parse a range of ranks, such as `0-2047` or `5`."""
    if (match := _RANGE.fullmatch(text)) and int(match[1]) <= (last := int(match[2] or match[1])):
        return range(int(match[1]), last + 1)
    wanted = {"expected": "a GPU's rank, or the first and the last of some, as in 0-2047"}
    raise PydanticCustomError("ranks", "must be {expected}", wanted)


def _as_text(ranks: range) -> str:
    return f"{ranks[0]}-{ranks[-1]}"


Ranks = Annotated[
    str, Field(coerce_numbers_to_str=True), AfterValidator(lambda text: _as_text(ranks_in(text)))
]


class Messages(Section):
    """Equal messages from one set of GPUs to another."""

    model_config = ConfigDict(serialize_by_alias=True)

    senders: Annotated[Ranks, Field(alias="from")]
    receivers: Annotated[Ranks, Field(alias="to")]
    bytes: Annotated[float, Field(ge=1, le=1e15)]
    """Of each message."""
    pattern: Annotated[Literal["pairs", "random-pairs", "random-gpus", "broadcast"], AnyCase] = (
        "pairs"
    )
    """pairs go in rank order, and a broadcast along a chain. random-pairs shuffles hosts, so that
    messages keep to their rails, and random-gpus shuffles single GPUs."""

    def shuffled_gpus(self, host_gpus: int) -> int:
        """How many neighbouring receivers its shuffle moves together, or 0 if it has none."""
        return {"random-pairs": host_gpus, "random-gpus": 1}.get(self.pattern, 0)

    def scaled(self, cluster: Cluster, of: int) -> "Messages":
        """The sets lose whole servers, or else hosts, so that messages keep to their rails."""
        sides = ranks_in(self.senders), ranks_in(self.receivers)
        earlier, later = sorted(sides, key=lambda ranks: (ranks.start, ranks.stop))
        for unit in cluster.gpus_per_server, cluster.gpus_per_host, 1:
            smaller = _shrunk(earlier, later, unit, cluster, of)
            if all(ranks.stop <= cluster.gpus for ranks in smaller):
                break
        moved = dict(zip((earlier, later), map(_as_text, smaller), strict=True))
        return self.varied(senders=moved[sides[0]], receivers=moved[sides[1]])


def _shrunk(
    earlier: range, later: range, unit: int, cluster: Cluster, of: int
) -> tuple[range, range]:
    """Two sets at the cluster's share `of` the GPUs, as nearly as losing whole units allows.

    Their sizes keep their ratio while there is room, since it decides each GPU's messages.
    Sets that start apart stay so, or each GPU would be paired with itself. One that reaches the
    other's end still does, or a broadcast's senders would also have to pass it on.
    """

    def share(length: int, least: int = 1) -> int:
        units, rest = divmod(length, unit)
        return max(min(units, least), units * cluster.gpus // of) * unit + rest

    few, many = sorted((len(earlier), len(later)))
    size, shift = share(few), later.start - earlier.start
    if earlier == later:  # A shuffle takes two hosts, and two servers to cross the fabric.
        size = max(share(few, 2), min(cluster.gpus, 2 * cluster.gpus_per_host))
    excess = (many // few - 1) * size + min(size, share(many % few))
    lengths = [share(earlier.start, 0), share(max(0, later.start - earlier.stop)), excess]

    def placed() -> tuple[range, range]:
        start, between, excess = lengths
        first = range(start, start + size + excess * (len(earlier) > few))
        second = first.stop + between if shift >= len(earlier) else start + share(shift)
        length = size + excess * (len(later) > few)
        if shift and later.stop >= earlier.stop:
            second = max(second, first.stop - length)
        return first, range(second, second + length)

    for index, least in enumerate((0, 0, not shift)):
        beyond = max(ranks.stop for ranks in placed()) - cluster.gpus
        lengths[index] -= unit * max(0, min(-(-beyond // unit), (lengths[index] - least) // unit))
    return placed()


_Entries = Annotated[tuple[Messages, ...], Field(min_length=1, max_length=MAX_ENTRIES)]


def _listed(given: object) -> object:
    return [given] if isinstance(given, dict) else given


class PlainTraffic(BaseWorkload):
    """A step that computes for a time, and sends all its messages at once."""

    traffic: Annotated[
        _Entries, BeforeValidator(_listed, json_schema_input_type=_Entries | Messages)
    ]
    """One entry, or a list of them, which is a matrix."""
    compute_s: Annotated[float, Field(ge=1e-6, le=1e6)] = 1
    """A step's time without its traffic."""
    overlap: bool = False
    """True sends the messages during the computation, and not after it."""
    flows_per_pair: Flows = 2
    """Flows between two GPUs on each pair of ports, hashed apart."""

    # The simulators run it as a job of one stage and one micro-batch.
    parallel: ClassVar[Parallel] = Parallel(dp=1)
    copies: ClassVar[int] = 1
    micro_batches: ClassVar[int] = 1
    align_groups: ClassVar[bool] = False
    dp_overlap: ClassVar[float] = 0
    pp_overlap: ClassVar[bool] = False

    @property
    def gpus(self) -> int:
        """Up to its highest rank."""
        return max(ranks_in(side).stop for e in self.traffic for side in (e.senders, e.receivers))

    def scaled(self, cluster: Cluster, of: int) -> "PlainTraffic":
        """For a cluster that has only some `of` the GPUs."""
        return self.varied(traffic=[one.scaled(cluster, of) for one in self.traffic])


class Mix(BaseWorkload):
    """Other workloads at once, each on servers of its own."""

    together: Annotated[tuple[Name, ...], Field(min_length=2, max_length=MAX_MEMBERS)]
    """Their names, in the order of their servers. One may be named several times."""

    # It is never simulated itself. Its tenants have the GPUs.
    gpus: ClassVar[int] = 0
    parallel: ClassVar[Parallel] = Parallel(dp=1)
    copies: ClassVar[int] = 1
    micro_batches: ClassVar[int] = 1
    align_groups: ClassVar[bool] = False
    pp_overlap: ClassVar[bool] = False


AnyWorkload = Workload | PlainTraffic | Mix
WORKLOAD_SECTIONS: tuple[type[AnyWorkload], ...] = Workload, PlainTraffic, Mix


def layouts_of(workload: AnyWorkload) -> tuple[Parallel, ...]:
    """Only a training job can have several."""
    return workload.layouts if isinstance(workload, Workload) else (workload.parallel,)


def kind_of(given: object) -> int:
    """A workload's place in `WORKLOAD_SECTIONS`, whether it is read or not."""
    if isinstance(given, dict):
        return 2 if "together" in given else int("traffic" in given)
    return 2 if isinstance(given, Mix) else int(isinstance(given, PlainTraffic))


StatedWorkload = Annotated[
    Annotated[Workload, Tag(WORKLOAD_KINDS[0])]
    | Annotated[PlainTraffic, Tag(WORKLOAD_KINDS[1])]
    | Annotated[Mix, Tag(WORKLOAD_KINDS[2])],
    Discriminator(lambda given: WORKLOAD_KINDS[kind_of(given)]),
]


def check_traffic(workload: PlainTraffic, cluster: Cluster) -> Iterator[Problem]:
    """Its GPUs are in the cluster, and its messages are not too many."""
    count = 0
    for index, entry in enumerate(workload.traffic):
        sides = {"from": ranks_in(entry.senders), "to": ranks_in(entry.receivers)}
        count += max(map(len, sides.values()))
        for name, ranks in sides.items():
            if ranks.stop > cluster.gpus:
                text = f"there is no GPU {ranks[-1]}; the cluster's are 0-{cluster.gpus - 1}"
                yield Problem(("traffic", index, name), text)
        unit = entry.shuffled_gpus(cluster.gpus_per_host)
        is_shuffled = 0 < 2 * unit <= len(sides["to"])
        if entry.senders == entry.receivers and not is_shuffled:
            yield Problem(("traffic", index, "to"), "each GPU would send to itself; name others")
    if count > MAX_MESSAGES:
        yield Problem(("traffic",), f"has {count:,} messages, and the limit is {MAX_MESSAGES:,}")
    if len(workload.traffic) > (most := _MOST_BETWEEN_SERVERS // cluster.gpus_per_server):
        yield Problem(("traffic",), f"may have {most} entries with servers of this size")
