"""A heap of numbered items, each in it at most once, whose keys can be lowered."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel


class Agenda(NamedTuple):
    """Places count from 1. `item[0]` is how many there are, and `item[1]` has the least key."""

    item: NDArray[np.uint32]
    key: NDArray[np.int64]
    """Of the item in each place, as bits: those of floats from 0 up sort alike, and sooner."""
    place: NDArray[np.uint32]
    """Of each item, or 0."""


def empty_agenda(items: int) -> Agenda:
    """Room for the items from 0 to `items` - 1."""
    key = np.full(items + 1, np.iinfo(np.int64).min)
    return Agenda(np.zeros(items + 1, np.uint32), key, np.zeros(items, np.uint32))


@inner_kernel
def put(agenda: Agenda, item: np.uint32, value: float) -> None:
    """Add the item, or lower its key. A lower key that it has already stays."""
    place, key = agenda.place[item], np.float64(value).view(np.int64)
    if not place:
        place = agenda.item[0] = np.uint32(agenda.item[0] + 1)
    elif key >= agenda.key[place]:
        return
    while key < agenda.key[place >> 1]:
        parent = np.uint32(place >> 1)
        _seat(agenda, place, agenda.item[parent], agenda.key[parent])
        place = parent
    _seat(agenda, place, item, key)


@inner_kernel
def least_key(agenda: Agenda) -> float:
    """The key of the item that is next to be taken."""
    return float(np.int64(agenda.key[1]).view(np.float64))


@inner_kernel
def take(agenda: Agenda) -> np.uint32:
    """Remove the item with the least key."""
    first, last = agenda.item[1], agenda.item[0]
    item, key, place = agenda.item[last], agenda.key[last], np.uint32(1)
    agenda.item[0] = last - 1
    while 2 * place < last:
        left, right = agenda.key[2 * place], agenda.key[2 * place + 1]
        child = np.uint32(2 * place + (right < left))
        lesser = min(left, right)
        if lesser >= key:
            break
        _seat(agenda, place, agenda.item[child], lesser)
        place = child
    _seat(agenda, place, item, key)
    agenda.place[first] = 0
    return np.uint32(first)


@inner_kernel
def clear(agenda: Agenda) -> None:
    """Remove every item."""
    for place in range(1, agenda.item[0] + 1):
        agenda.place[agenda.item[place]] = 0
    agenda.item[0] = 0


@inner_kernel
def _seat(agenda: Agenda, place: np.uint32, item: np.uint32, key: np.int64) -> None:
    agenda.item[place], agenda.key[place], agenda.place[item] = item, key, place
