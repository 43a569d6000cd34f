"""What the kernels have worked out on one wiring, by key. Unlike a memo, it forgets nothing."""

import numpy as np

from fabricsearch.kernels.arena import Arena, address_of, new, struct_at, zeros
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.structs import Struct, Vector
from fabricsearch.kernels.tables import mix

_CHAINS = 128


class _Entry(Struct):
    key: int
    value: int
    earlier: "_Entry"


class Book(Struct):
    """A hash table with chains. A key's latest value stands."""

    arena: Arena
    latest: Vector[int]
    """By chain: the address of an entry, or 0."""


@helper
def new_book(arena: Arena) -> Book:
    """An empty one, whose entries will be in the same arena."""
    book = new(arena, Book)
    book.arena, book.latest = arena, zeros(arena, np.int64, _CHAINS)
    return book


@helper
def look_up(book: Book, key: int) -> int:
    """A key's value, or 0 if it has none."""
    entry = struct_at(_Entry, book.latest[mix(key, 0) & _CHAINS - 1])
    while entry and entry.key != key:
        entry = entry.earlier
    return entry.value if entry else 0


@helper
def write_down(book: Book, key: int, value: int) -> None:
    """Give a key a value."""
    entry, chain = new(book.arena, _Entry), mix(key, 0) & _CHAINS - 1
    entry.key, entry.value, entry.earlier = key, value, struct_at(_Entry, book.latest[chain])
    book.latest[chain] = address_of(entry)
