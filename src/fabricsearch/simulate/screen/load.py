"""Turn traffic that runs at once into a `Pattern`, which any wiring of the cluster can route."""

import hashlib
from collections.abc import Sequence
from functools import cached_property
from itertools import product
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.kernels.structs import dtype_of
from fabricsearch.kernels.tables import Groups
from fabricsearch.simulate.routing.keys import Keys, keys_of, numbered, scrambled
from fabricsearch.simulate.routing.network import NONE, Indices, group_by
from fabricsearch.simulate.screen.pattern import (
    MOST_LANES,
    Exchange,
    Motif,
    Pattern,
    Seat,
    lane_of_stage,
    server_pattern,
    streaks_of,
)
from fabricsearch.simulate.screen.rotations import (
    cycles,
    rotations_in,
    shifts_keeping,
    turns_keeping,
)
from fabricsearch.simulate.screen.seating import Role, Seating, masks_of, seating_of, traffic_key
from fabricsearch.simulate.workload.job import Transport
from fabricsearch.simulate.workload.traffic import Traffic

_SMALL_GROUP = 16

Parts = Sequence[tuple[Traffic, float]]
"""Traffic that runs at once, each with the size of all its messages."""


def key_of(parts: Parts, stages: int, transport: Transport, shuffled: bool) -> bytes:
    """A digest that is equal for equal loads, on every machine."""
    each = [(one.senders.shape, traffic_key(one), size) for one, size in parts]
    sent = tuple(transport) if _has_all_to_all(parts) else transport.flows
    return hashlib.sha256(repr((sent, stages, shuffled, each)).encode()).digest()


def _has_all_to_all(parts: Parts) -> bool:
    return any(traffic.senders.shape[1] > 1 for traffic, _ in parts)


class Summand(NamedTuple):
    """A part of a load that is a sum. See `peaks.mixing.Part`."""

    load: "Load"
    size: float
    square: float
    background: bool = False
    foreign: bool = False


class Load:
    """Traffic to be routed, on any wiring of one cluster."""

    parts: Sequence[Summand] = ()
    """If it has any, it is their sum, and costs little once they are routed."""
    has_small_groups = weighs = False

    def __init__(
        self,
        parts: Parts,
        stages: int,
        cluster: Cluster,
        transport: Transport,
        shuffled: bool,
        key: bytes = b"",
        known: dict[object, Seating] | None = None,
        weighs: bool = False,
    ) -> None:
        """A caller that has its `key_of` may give it, and the seatings that it knows."""
        self.key = key or key_of(parts, stages, transport, shuffled)
        self.lanes, self.flows, self.weighs = min(stages, MOST_LANES), transport.flows, weighs
        self._transport, self.relays = transport, _has_all_to_all(parts)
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
        """The motif from a server of one role to another server of a role, or within itself."""
        local, between = self.pattern.local_motif, self.pattern.motif_to
        number = local[source] if target is None else between[target * len(local) + source]
        return None if number == NONE else list(self._motifs.values())[number][1]

    @property
    def senders_key(self) -> tuple[object, ...]:
        """Equal for loads whose servers send the same motifs, to whichever servers."""
        return self.masks[0].tobytes(), *sorted(self._motifs)

    @property
    def bases(self) -> list["Load"]:
        """The loads that are routed for it: itself, unless it follows from others."""
        return [base for part in self.parts for base in part.load.bases] or [self]

    @property
    def may_turn_in_parts(self) -> bool:
        """Whether its routes follow a turn of only parts of servers, where rails are joined.

        A message with no route of its own takes that of the next GPU, which only a turn of the
        whole server keeps. None needs to if it may leave by the GPU that has its receiver's place.
        """
        sent = (batches for _, motif, batches in self._motifs.values() if not motif.local)
        on_rails = all(one == other for batches in sent for one, other in batches)
        return on_rails and (self._transport.relays or not self.relays)

    @cached_property
    def turns(self) -> tuple[int, ...]:
        """The places in `rotations_in` of the turns that leave the traffic as it is."""
        unlike = {tuple(batches) for _, _, batches in self._motifs.values()}
        kept = (turns_keeping(self.gpus_per_server, *each) for each in unlike)
        size, in_parts = self.gpus_per_server, self.may_turn_in_parts
        allowed = {at for at, (width, _) in enumerate(cycles(size)) if in_parts or width == size}
        return tuple(sorted(allowed.intersection(*kept)))

    @cached_property
    def rotations(self) -> Indices:
        """The places of all rotations that leave the traffic as it is, even with a switch down."""
        every = rotations_in(len(self.masks[0]), self.gpus_per_server)
        kept = shifts_keeping(self.pattern, every)
        kept[list(self.turns)] = True
        kept &= (every["turn"] == 0) | (every["width"] >= self._least_width)
        return np.flatnonzero(kept).astype(np.int32)

    @cached_property
    def by_server(self) -> Pattern:
        """With a seat for each server and no groups. Small groups are listed as exchanges."""
        pattern = server_pattern(self.lanes, self.flows, self.masks)
        motifs: Any = [motif for _, motif, _ in self._motifs.values()]
        pattern.motifs, pattern.weighs = motifs, self.weighs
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
            is_wide, earlier = traffic.senders.shape[1] > 1, len(local)
            local += [self._motif(each, each, size, is_wide, True) for each in listed]
            for one, other in (role[seats].tolist() for seats in _meetings(group, role)):
                motif = self._motif(listed[one], listed[other], size, is_wide, False)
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
        first_seat = np.append(0, np.concatenate(groups).cumsum())
        return Pattern(
            lanes=self.lanes,
            flows=self.flows,
            weighs=self.weighs,
            first_seat=first_seat,
            seats=seats,
            streaks=streaks_of(first_seat, seats),
            seats_of=Groups(first=first, members=by_server),
            busy=np.flatnonzero(first[1:] > first[:-1]),
            sends=masks[0],
            receives=masks[1],
            motifs=[motif for _, motif, _ in self._motifs.values()],
            local_motif=local,
            is_receiver=np.maximum(local, motif_to.max(axis=1)) != NONE,
            motif_to=motif_to.ravel(),
        )

    def _motif(self, source: Role, target: Role, size: float, is_wide: bool, local: bool) -> int:
        """Its number, or NONE if it has no message. That of an all-to-all `is_wide`."""
        flows, wide_flows, relays = self._transport
        flow_size, relays = (
            size * (flows / wide_flows if is_wide and flows else 1),
            relays & is_wide,
        )
        sides = (map(np.ndarray.tobytes, side) for side in (source[:, 0], target[:, 1]))
        batches = sorted(pair for pair in zip(*sides, strict=True) if 1 in pair[0] and 1 in pair[1])
        if not batches:
            return NONE
        unit_key = _number_for((relays, local, batches))
        if (key := _number_for((size, flow_size, unit_key))) not in self._motifs:
            flags = np.frombuffer(b"".join(map(b"".join, batches)), np.bool_)
            side, gpus = np.nonzero(flags.reshape(-1, self.gpus_per_server))
            first = np.searchsorted(side, np.arange(2 * len(batches) + 1))
            motif = Motif(size=size, local=local, relays=relays, first=first, gpus=gpus)
            motif.on_rails = not local and all(a == b and a.count(1) == 1 for a, b in batches)
            motif.key, motif.unit_key, motif.flow_size = key, unit_key, flow_size
            self._motifs[key] = len(self._motifs), motif, batches
        return self._motifs[key][0]


def _number_for(value: object) -> int:
    return int.from_bytes(hashlib.sha256(repr(value).encode()).digest()[:8], "little", signed=True)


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
