"""Several copies of a proposer divide its work by the hashes of genomes."""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice
from typing import TypeVar
from zlib import crc32

from msgspec import msgpack

T = TypeVar("T")


@dataclass(frozen=True)
class Share:
    """One copy's part of the work."""

    index: int = 0
    count: int = 1

    def owns(self, genes: object) -> bool:
        """Exactly one copy owns a genome or a niche, in every process alike."""
        return not self.turn(genes)

    def turn(self, genes: object) -> int:
        """This copy's place among them all, counted from the owner."""
        return 0 if self.count == 1 else (self.index - crc32(msgpack.encode(genes))) % self.count

    def of(self, items: Iterable[T]) -> list[T]:
        """This copy's slice of items that all copies have in one order."""
        return list(islice(items, self.index, None, self.count))
