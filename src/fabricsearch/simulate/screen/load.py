"""Traffic as the screen routes it: groups of servers, each server in one of a few roles.

Two servers of a group exchange the messages of the *motif* that their roles have. A send is a group
of two. An all-to-all is one group however many servers it has, so its pairs are never listed.

A stage waits only for the resources that it uses. A set of stages is a bit mask, and in a long
pipeline neighbouring stages share a bit, or *lane*.
"""

import hashlib
from collections.abc import Sequence
from copy import copy
from functools import cache, cached_property, lru_cache
from itertools import product
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.space.values import divisors
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.structs import Int32, Struct, Vector, dtype_of
from fabricsearch.kernels.tables import Groups, mix, plus
from fabricsearch.simulate.routing.keys import Keys, keys_of, numbered, scrambled
from fabricsearch.simulate.routing.network import NONE, Indices, group_by
from fabricsearch.simulate.screen.seating import Role, Seating, masks_of, seating_of, traffic_key
from fabricsearch.simulate.screen.wiring.symmetry import Rotation
from fabricsearch.simulate.workload.traffic import Traffic

MOST_LANES = 16
_SMALL_GROUP = 16

Parts = Sequence[tuple[Traffic, float]]
"""Traffic that runs at once, each with the size of all its messages."""


class Motif(Struct):
    """The messages from one server to another, or within one. GPUs count from 0 in each."""

    key: int
    """Equal for equal motifs, also of other patterns."""
    unit_key: int
    """The same, whatever their size."""
    size: float
    local: int
    relays: int
    """Whether its batches are all-to-alls, whose members relay for each other."""
    first: Vector[Int32]
    """Batch b has its senders from `first[2b]`, its receivers from `first[2b + 1]`."""
    gpus: Vector[Int32]


class Seat(Struct):
    """One server's part in one group."""

    server: Int32
    role: Int32
    token: int
    """A key for its role and the server's stages."""


class Exchange(Struct):
    """The messages of one motif from one server to another, or within one."""

    source: Int32
    target: Int32
    motif: Int32
    stages: Int32


class Pattern(Struct):
    """An exchange belongs to the stages that its source sends for and its target receives for."""

    lanes: int
    flows: int
    """Each message is so many hashed flows, or sprayed if that is 0."""
    first_seat: Vector[Int32]
    """By group."""
    seats: Vector[Seat]
    seats_of: Groups
    """By server."""
    busy: Vector[Int32]
    """The servers that have seats."""
    sends: Vector[Int32]
    """By server: a mask of stages, like the next. A message is of its sender's stage."""
    receives: Vector[Int32]
    motifs: Vector[Motif]
    local_motif: Vector[Int32]
    """By role, or NONE."""
    is_receiver: Vector[Int32]
    """By role: whether any message goes to it."""
    motif_to: Vector[Int32]
    """By the receiving and the sending server's role, or NONE."""
    exchanges: Vector[Exchange]
    """Only `Load.by_server` lists them. They are sorted by target."""
    first_exchange: Vector[Int32]
    """By server."""


def lane_of_stage(stages: int) -> Indices:
    """For each of a pipeline's stages, its lane."""
    return (np.arange(stages) * min(stages, MOST_LANES) // stages).astype(np.int32)


@cache
def rotations_in(servers: int, gpus_per_server: int) -> NDArray[Any]:
    """The candidates for symmetries of a cluster, as `Rotation`s. The turns come first."""
    turns = [(1, 0, *turn) for turn in _cycles(gpus_per_server)]
    steps = [(block, step, 1, 0) for block, step in sorted(_cycles(servers))]
    return np.array(turns + steps, dtype_of(Rotation))


@cache
def _cycles(count: int) -> list[tuple[int, int]]:
    """Each size of block that divides so many things, largest first, with each step within it."""
    return [(block, step) for block in divisors(count)[::-1] for step in divisors(block)[:-1]]


def key_of(parts: Parts, stages: int, flows: int, shuffled: bool) -> bytes:
    """Equal for equal loads, on every machine."""
    each = [(one.senders.shape, traffic_key(one), size) for one, size in parts]
    return hashlib.sha256(repr((flows, stages, shuffled, each)).encode()).digest()


class Summand(NamedTuple):
    """A part of a load that is a sum. See `peaks.mixing.Part`."""

    load: "Load"
    size: float
    square: float
    background: bool = False


class Load:
    """Traffic to be routed, on any wiring of one cluster."""

    of_stages: "Load | None" = None
    """If it is another load with all the stages in lane 0, that load."""
    parts: Sequence[Summand] = ()
    """If it has any, it is their sum, and costs little once they are routed."""
    has_small_groups = False

    def __init__(
        self,
        parts: Parts,
        stages: int,
        cluster: Cluster,
        flows: int,
        shuffled: bool,
        key: bytes = b"",
        known: dict[object, Seating] | None = None,
    ) -> None:
        """A caller that has its `key_of` may give it, and the seatings that it knows."""
        self.key = key or key_of(parts, stages, flows, shuffled)
        self.lanes, self.flows = min(stages, MOST_LANES), flows
        self.relays = any(traffic.senders.shape[1] > 1 for traffic, _ in parts)
        """Whether it has an all-to-all."""
        self.shuffled = shuffled
        """Whether it is of a scattered job, under which no switch is failed."""
        self.gpus_per_server = size = cluster.gpus_per_server
        self._least_width = size if cluster.nic_failover == "server" else 1
        """Of a turn that keeps failures alike. A GPU that loses its ports uses the next one's."""
        servers, known = cluster.gpus // size, {} if known is None else known
        seatings = [seating_of(traffic, size, servers, known) for traffic, _ in parts]
        masks = masks_of((traffic for traffic, _ in parts), size, servers, lane_of_stage(stages))
        self._motifs: dict[int, tuple[int, Motif, list[tuple[bytes, bytes]]]] = {}
        self.pattern, self.masks = self._pattern_of(parts, seatings, masks), masks
        self.has_small_groups = np.diff(self.pattern.first_seat).max() <= _SMALL_GROUP

    def motif(self, source: int, target: int | None = None) -> Motif | None:
        """That from a server of one role to another server of a role, or else within itself."""
        local, between = self.pattern.local_motif, self.pattern.motif_to
        number = local[source] if target is None else between[target * len(local) + source]
        return None if number == NONE else list(self._motifs.values())[number][1]

    @property
    def bases(self) -> list["Load"]:
        """The loads that are routed for it: itself, unless it follows from others."""
        others = [self.of_stages] if self.of_stages else [part.load for part in self.parts]
        return [base for load in others for base in load.bases] or [self]

    def pooled(self) -> "Load":
        """The same, with all its stages in lane 0."""
        load = copy(self)
        load.lanes, load.of_stages = 1, self
        return load

    @cached_property
    def turns(self) -> tuple[int, ...]:
        """The places in `rotations_in` of the turns that leave the traffic as it is.

        A message with no route of its own takes that of the next GPU, which only a turn of the
        whole server keeps. None needs to if it may leave by the GPU that has its receiver's place.
        """
        unlike = {(motif.local, *batches) for _, motif, batches in self._motifs.values()}
        kept = (_turns_keeping(self.gpus_per_server, *each) for each in unlike)
        return tuple(sorted(set(range(len(_cycles(self.gpus_per_server)))).intersection(*kept)))

    @cached_property
    def rotations(self) -> Indices:
        """Those of all the rotations that do, also with a switch down."""
        every = rotations_in(len(self.masks[0]), self.gpus_per_server)
        kept = np.zeros(len(every), np.bool_)
        _keep_shifts(self.pattern, _Rotations(listed=every, filter=np.zeros(1024, np.int64)), kept)
        kept[list(self.turns)] = True
        kept &= (every["turn"] == 0) | (every["width"] >= self._least_width)
        return np.flatnonzero(kept).astype(np.int32)

    @cached_property
    def by_server(self) -> Pattern:
        """With a seat for each server and no groups. Small groups are listed as exchanges."""
        pattern = server_pattern(self.lanes, self.flows, self.masks)
        pattern.motifs = self.pattern.motifs
        if self.has_small_groups and not self.parts:
            exchanges = pattern.exchanges = self._exchanges()
            servers = np.arange(self.masks.shape[1] + 1)
            pattern.first_exchange = np.searchsorted(exchanges["target"], servers)
        return pattern

    def _exchanges(self) -> NDArray[Any]:
        seats, first, local = map(
            np.asarray, (self.pattern.seats, self.pattern.first_seat, self.pattern.local_motif)
        )
        partners, start = (
            np.repeat(np.diff(first), np.diff(first)),
            np.repeat(first[:-1], np.diff(first)),
        )
        other = np.repeat(np.arange(len(seats)), partners)
        one = np.arange(len(other)) + (start + partners - partners.cumsum())[other]
        between = np.asarray(self.pattern.motif_to)[
            seats["role"][other] * len(local) + seats["role"][one]
        ]
        motif = np.where(one == other, local[seats["role"][one]], between)
        source, target = seats["server"][one], seats["server"][other]
        rows = np.column_stack(
            [source, target, motif, self.masks[0][source] & self.masks[1][target]]
        )
        rows = rows[motif != NONE].astype(np.int32)
        return np.ravel(rows[np.lexsort(rows.T[[2, 1]])].view(dtype_of(Exchange)))

    def _pattern_of(self, parts: Parts, seatings: list[Seating], masks: Indices) -> Pattern:
        groups, servers, roles, between = [], [], [], {}
        local: list[int] = []
        for (traffic, size), (group, server, role, listed) in zip(parts, seatings, strict=True):
            relays, earlier = traffic.senders.shape[1] > 1, len(local)
            local += [self._motif(each, each, size, relays, True) for each in listed]
            for one, other in (role[seats].tolist() for seats in _meetings(group, role)):
                motif = self._motif(listed[one], listed[other], size, relays, False)
                between[earlier + other, earlier + one] = motif
            groups.append(np.bincount(group))
            servers.append(server)
            roles.append(earlier + role)
        server, role = np.concatenate(servers), np.concatenate(roles)
        seats = np.zeros(len(server), dtype_of(Seat))
        seats["server"], seats["role"] = server, role
        seats["token"] = scrambled(keys_of(role, *masks.take(server, axis=1))).view(np.int64)
        motif_to = np.full((len(local), len(local)), NONE)
        for roles_met, motif in between.items():
            motif_to[roles_met] = motif
        first, by_server = group_by(server, masks.shape[1])
        return Pattern(
            lanes=self.lanes,
            flows=self.flows,
            first_seat=np.append(0, np.concatenate(groups).cumsum()),
            seats=seats,
            seats_of=Groups(first=first, members=by_server),
            busy=np.flatnonzero(first[1:] > first[:-1]),
            sends=masks[0],
            receives=masks[1],
            motifs=[motif for _, motif, _ in self._motifs.values()],
            local_motif=local,
            is_receiver=np.maximum(local, motif_to.max(axis=1)) != NONE,
            motif_to=motif_to.ravel(),
        )

    def _motif(self, source: Role, target: Role, size: float, relays: bool, local: bool) -> int:
        """Its number, or NONE if it has no message."""
        sides = (map(np.ndarray.tobytes, side) for side in (source[:, 0], target[:, 1]))
        batches = sorted(pair for pair in zip(*sides, strict=True) if 1 in pair[0] and 1 in pair[1])
        if not batches:
            return NONE
        unit_key = _number_for((relays, local, batches))
        if (key := _number_for((size, unit_key))) not in self._motifs:
            flags = np.frombuffer(b"".join(map(b"".join, batches)), np.bool_)
            side, gpus = np.nonzero(flags.reshape(-1, self.gpus_per_server))
            first = np.searchsorted(side, np.arange(2 * len(batches) + 1))
            motif = Motif(size=size, local=local, relays=relays, first=first, gpus=gpus)
            motif.key, motif.unit_key = key, unit_key
            self._motifs[key] = len(self._motifs), motif, batches
        return self._motifs[key][0]


def server_pattern(lanes: int, flows: int, masks: Indices) -> Pattern:
    """One with a seat for each server, and no messages. `masks` is from `masks_of`."""
    (seats, seats_of), (sends, receives) = _one_seat_each(masks.shape[1]), masks
    return Pattern(
        lanes=lanes,
        flows=flows,
        seats=seats,
        seats_of=seats_of,
        busy=np.flatnonzero(sends | receives),
        sends=sends,
        receives=receives,
    )


def _number_for(value: object) -> int:
    return int.from_bytes(hashlib.sha256(repr(value).encode()).digest()[:8], "little", signed=True)


@cache
def _one_seat_each(servers: int) -> tuple[NDArray[Any], Groups]:
    every, seats = np.arange(servers + 1, dtype=np.int32), np.zeros(servers, dtype_of(Seat))
    seats["server"] = every[:-1]
    return seats, Groups(first=every, members=every[:-1])


def _added(group: Indices, values: NDArray[Any]) -> Keys:
    """For each group, a key for its values in any order."""
    keys = np.zeros(group.max() + 1, np.uint64)
    np.add.at(keys, group, scrambled(values))
    return keys


def _meetings(group: Indices, kind: Indices) -> list[list[int]]:
    """Two seats of one group for each two kinds of seat that meet, given each seat's."""
    met: dict[tuple[int, int], list[int]] = {}
    for example in numbered(_added(group, kind))[1]:
        seats: dict[int, list[int]] = {}
        for seat in range(*np.searchsorted(group, [example, example + 1])):
            seats.setdefault(int(kind[seat]), []).append(seat)
        for (one, own), (other, others) in product(seats.items(), repeat=2):
            if own[0] != others[-1]:
                met.setdefault((one, other), [own[0], others[-1]])
    return list(met.values())


def batches_of(motif: Motif) -> list[tuple[Indices, Indices]]:
    """The senders and the receivers of each, the lowest senders first."""
    sides = np.split(np.asarray(motif.gpus), np.asarray(motif.first)[1:-1])
    return list(zip(sides[::2], sides[1::2], strict=True))[::-1]


@lru_cache(1024)
def _turns_keeping(gpus: int, local: int, *batches: tuple[bytes, bytes]) -> list[int]:
    """Their places in `rotations_in`, for one motif."""
    on_rails, kept = local or all(one == other for one, other in batches), []
    flags = np.frombuffer(b"".join(map(b"".join, batches)), np.bool_)
    rows = np.sort(flags.view(f"V{2 * gpus}"))
    for place, (width, turn) in enumerate(_cycles(gpus)):
        turned = flags.reshape(-1, width).take(np.arange(width) - turn, axis=1).ravel()
        if (on_rails or width == gpus) and (np.sort(turned.view(rows.dtype)) == rows).all():
            kept.append(place)
    return kept


class _Rotations(Struct):
    listed: Vector[Rotation]
    filter: Vector[int]
    """A Bloom filter of the pattern's groups."""


@kernel
def _keep_shifts(pattern: Pattern, rotations: _Rotations, kept: NDArray[np.bool_]) -> None:
    """A multiple of a step that is kept is kept too."""
    original, block, least = _key_after(pattern, 1, 0, rotations.filter), 0, 0
    for place, rotation in enumerate(rotations.listed):
        if rotation.block == block and rotation.step % least == 0:
            kept[place] = True
        elif rotation.step and original == _key_after(
            pattern, rotation.block, rotation.step, rotations.filter
        ):
            kept[place], block, least = True, rotation.block, rotation.step


@helper
def _key_after(pattern: Pattern, block: int, step: int, filter: Vector[int]) -> int:
    """For the groups, in any order. A step of 0 fills the `filter`.

    It is 0 if a server is moved to one of other stages, or a group to one that is not there.
    """
    key = 0
    for group in range(len(pattern.first_seat) - 1):
        seats = 0
        for seat in pattern.seats[pattern.first_seat[group] : pattern.first_seat[group + 1]]:
            moved = seat.server + step - block * (seat.server % block + step >= block)
            if pattern.sends[moved] != pattern.sends[seat.server]:
                return 0
            seats = plus(seats, mix(seat.token, moved), 1)
        word, bit = (seats >> 6) & (len(filter) - 1), 1 << (seats & 63)
        if step and not filter[word] & bit:
            return 0
        filter[word] |= bit
        key = plus(key, mix(seats, 0), 1)
    return key
