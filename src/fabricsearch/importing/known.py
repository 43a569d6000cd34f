"""Recognise the wiring's devices wherever else a file names them."""

import re
from collections.abc import Iterable
from functools import cache, lru_cache

from fabricsearch.fabric.cable_doubts import parts_of
from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.importing.cable_evidence import without_domain

_TOKEN = re.compile(r"[^\s,;:|\"'()<>=]+")
_FIRST_OF_SEVERAL = re.compile(r"([^\d\[{]+)[\[{]?(\d+)[-/.]")


class KnownDevices:
    """The devices of the cables that are kept, in any spelling."""

    def __init__(self, devices: Iterable[str]) -> None:
        self._key = cache(key_of)
        self._keys = {key_of(name) for name in devices if any(map(str.isalpha, name))}
        self._shapes = {_shape(key) for key in self._keys} - self._keys
        self.named_in = cache(self._named_in)

    def has(self, cell: str) -> bool:
        return self._key(cell) in self._keys

    def has_like(self, cell: str) -> bool:
        """Whether a device's name differs from the cell only in its numbers."""
        return _shape(self._key(cell)) in self._shapes

    def lacks_one_in(self, cell: str) -> bool:
        """Whether some word is like a device's name, and is none."""
        words = (word.rstrip(".") for word in _TOKEN.findall(cell[:2000]))
        return any(len(word) > 3 and self.has_like(word) and not self.has(word) for word in words)

    def without(self, cell: str) -> str:
        """The words of a cell that are no device's name."""
        return " ".join(word for word in _TOKEN.findall(cell[:2000]) if not self.has(word))

    def _named_in(self, cell: str) -> frozenset[str]:
        words = [cell, *_TOKEN.findall(cell[:2000])]
        words += [found[1] + found[2] for found in map(_FIRST_OF_SEVERAL.match, words) if found]
        return frozenset(self._keys.intersection(map(self._key, words)))


def key_of(cell: str) -> str:
    """What the spellings of a name share: `leaf 1` for Leaf-01.example.net."""
    return " ".join(parts_of(without_domain(plain_name(cell[:200]))))


def has_number(cell: str) -> bool:
    return any(map(str.isdigit, cell))


@lru_cache(maxsize=2**12)
def _shape(key: str) -> str:
    return re.sub(r"\d+", "*", key)
