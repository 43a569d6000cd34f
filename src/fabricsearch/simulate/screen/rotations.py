"""Find the cyclic symmetries of a traffic pattern.

A rotation either *turns* the GPUs within every server, or *shifts* the servers within blocks.
"""

from functools import cache, lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.space.values import divisors
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.structs import Struct, Vector, dtype_of
from fabricsearch.kernels.tables import mix, plus
from fabricsearch.simulate.screen.pattern import Pattern
from fabricsearch.simulate.screen.wiring.symmetry import Rotation


@cache
def rotations_in(servers: int, gpus_per_server: int) -> NDArray[Any]:
    """The candidates for symmetries of a cluster, as `Rotation`s. The turns come first."""
    turns = [(1, 0, *turn) for turn in cycles(gpus_per_server)]
    steps = [(block, step, 1, 0) for block, step in sorted(cycles(servers))]
    return np.array(turns + steps, dtype_of(Rotation))


@cache
def cycles(count: int) -> list[tuple[int, int]]:
    """Each size of block that divides so many things, largest first, with each step within it."""
    return [(block, step) for block in divisors(count)[::-1] for step in divisors(block)[:-1]]


@lru_cache(1024)
def turns_keeping(gpus: int, *batches: tuple[bytes, bytes]) -> list[int]:
    """The places in `rotations_in` of the turns that leave one motif as it is."""
    kept = []
    flags = np.frombuffer(b"".join(map(b"".join, batches)), np.bool_)
    rows = np.sort(flags.view(f"V{2 * gpus}"))
    for place, (width, turn) in enumerate(cycles(gpus)):
        turned = flags.reshape(-1, width).take(np.arange(width) - turn, axis=1).ravel()
        if (np.sort(turned.view(rows.dtype)) == rows).all():
            kept.append(place)
    return kept


def shifts_keeping(pattern: Pattern, rotations: NDArray[Any]) -> NDArray[np.bool_]:
    """For each rotation, whether it is a shift of servers that leaves the pattern as it is."""
    kept = np.zeros(len(rotations), np.bool_)
    _keep_shifts(pattern, _Rotations(listed=rotations, filter=np.zeros(1024, np.int64)), kept)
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
    """An unordered hash of the groups after a shift. A step of 0 fills the `filter`.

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
