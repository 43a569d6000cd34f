"""What pairing ports by position does to which GPUs can reach which.

NCCL connects each port of a GPU to the same port of its peer, and needs all those connections when
it starts. A wiring is *crossed* if two GPUs that share an island lack one. If it is not, sharing an
island means having a route, as it does where ports pair freely. Only a few failures then differ.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.graph import Integers, components
from fabricsearch.fabric.islands import Islands, gpu_members, islands_of
from fabricsearch.fabric.losses import Losses
from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.positions import EMPTY, most_ports, of_ports, port_rows
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, scramble, wrap, zero_hashes, zeros

_MOST_KINDS = 64
"""A switch that loses servers anyway, and parts the GPUs in more ways, keeps its count. Trying all
their pairs could take minutes."""


class Crossing(NamedTuple):
    """Two GPUs that share an island, and a position, from 0, whose ports no switches join."""

    gpu: int
    peer: int
    position: int


def first_crossing(compact: Compact) -> Crossing | None:
    """None if the wiring is not crossed."""
    servers, size = compact.servers, compact.server_gpus
    if _has_no_choice(compact) or not (island := islands_of(compact, False).of).any():
        return None
    rows = port_rows(compact, True)
    *members, position = _crossed_members(rows.ravel(), rows.shape[1], servers.leaf, island)
    if position == EMPTY:
        return None
    one, other = (int((servers.class_of == m // size).argmax()) * size + m % size for m in members)
    return Crossing(one, other, position)


def lost_by_position(compact: Compact, islands: Islands, lost: Integers) -> Integers:
    """The servers `lost` to each switch, with those that only ports of unlike positions would save.

    A GPU that has fewer ports than others pairs them freely, since NCCL wraps round.
    """
    if _has_no_choice(compact):
        return lost
    rows = port_rows(compact, True)
    if not len(suspects := _suspects(rows.ravel(), rows.shape[1], compact.servers.leaf, islands)):
        return lost
    leaf, lost = of_ports(compact.servers.leaf, rows), lost.copy()
    for switch in suspects.tolist():
        lost[switch] = _lost_to(compact, islands, leaf, switch, lost[switch])
    return lost


def _has_no_choice(compact: Compact) -> bool:
    """Whether there is only one server, or no GPU has two leaves."""
    class_of, _, first_row, *_ = compact.servers
    if len(class_of) == 1 or most_ports(compact) == 1:
        return True
    return len(compact.servers.leaf) < len(first_row) and bool(np.diff(first_row).max() == 1)


def _lost_to(compact: Compact, islands: Islands, leaf: Int32s, down: int, lost: int) -> int:
    after = islands.of.copy()
    if islands.splits[down] > 0:
        first, peer, *_ = compact.switches
        own = np.repeat(np.arange(len(after)), np.diff(first))
        live = (own != down) & (peer != down)
        after = components(len(after), own[live], peer[live])
    after[down] = EMPTY
    before = of_ports(islands.of, leaf)
    members = np.flatnonzero((before == islands.of[down]).any(axis=1))
    table = np.hstack((before[members], of_ports(after, leaf[members])))
    kind, example, _ = kinds_of_rows(table.ravel(), table.shape[1])
    if lost and len(example) > _MOST_KINDS:
        return lost
    was, now = np.hsplit(table[example], 2)
    is_whole, rifts = (was != EMPTY).all(axis=1), []
    for k, own in enumerate(now):
        in_position = ((now == own) & (own != EMPTY)).any(axis=1)
        in_any = np.isin(now, own[own != EMPTY]).any(axis=1)
        if (parted := ~np.where(is_whole & is_whole[k], in_position, in_any)).any():
            rifts.append((members[kind == k], members[parted[kind]]))
    return Losses(gpu_members(compact), islands.of).least_of(rifts) if rifts else 0


@inner
def _at_ports(column: Int32s, rows: Int32s) -> Int32s:
    values: Int32s = zeros(len(rows))
    for port in range(len(rows)):
        values[port] = EMPTY if rows[port] == EMPTY else column[rows[port]]
    return values


@loop
def _crossed_members(rows: Int32s, width: int, leaf: Int32s, of: Int32s) -> tuple[int, int, int]:
    """Each island remembers, for each position, the first port there of a GPU that touches it."""
    island, seen = _at_ports(of, _at_ports(leaf, rows)), zeros(len(of) * width)
    for first in range(0, len(island), width):
        is_new = first == 0
        for port in range(first, first + width * (first > 0)):
            is_new |= island[port] != island[port - width]
        for port in range(first, first + width * is_new):
            for position in range(width if island[port] != EMPTY else 0):
                own, cell = island[first + position], island[port] * width + position
                if own != EMPTY and not seen[cell]:
                    seen[cell] = first + position + 1
                elif own != EMPTY and island[seen[cell] - 1] != own:
                    return (seen[cell] - 1) // width, first // width, position
    return 0, 0, EMPTY


@loop
def _suspects(rows: Int32s, width: int, of_row: Int32s, islands: Islands) -> Int32s:
    """The switches that may part two GPUs that have all their ports in one island.

    Such a switch splits that island. Or it is a leaf that has unlike positions on two GPUs, and
    half of the ports of one.
    """
    leaf, switches, count = _at_ports(of_row, rows), len(islands.of), 0
    suspect: Int32s = zeros(switches)
    whole, has_half, positions = zeros(switches), zeros(switches), zero_hashes(switches)
    for first in range(0, len(leaf), width):
        within = 0
        for port in range(first, first + width):
            if leaf[first] != EMPTY and leaf[port] != EMPTY:
                within += islands.of[leaf[port]] == islands.of[leaf[first]]
        for port in range(first, first + width * (within == width)):
            own, ports = wrap(0), 0
            for position in range(width):
                if leaf[first + position] == leaf[port]:
                    own, ports = wrap(own + scramble(position)), ports + 1
            whole[islands.of[leaf[port]]] = 1
            has_half[leaf[port]] |= 2 * ports >= width
            suspect[leaf[port]] |= positions[leaf[port]] != 0 and positions[leaf[port]] != own
            positions[leaf[port]] = own
    for switch in range(switches):
        splits = islands.splits[switch] > 0 and whole[islands.of[switch]] > 0
        if splits or (suspect[switch] > 0 and has_half[switch] > 0):
            suspect[count], count = switch, count + 1
    return suspect[:count]
