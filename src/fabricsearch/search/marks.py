"""Eight bytes that stand for a design, in every process alike."""

from hashlib import blake2b

import msgspec

from fabricsearch.fabric.design import Design

MARK_BYTES = 8
encoded = msgspec.msgpack.Encoder().encode


def mark_of(design: Design) -> bytes:
    return mark_of_encoded(encoded(design))


def mark_of_encoded(design: bytes) -> bytes:
    return blake2b(design, digest_size=MARK_BYTES).digest()


class Marks:
    """A set of designs that takes a tenth of their memory, and cannot list them."""

    def __init__(self) -> None:
        self.marks: set[bytes] = set()

    def __len__(self) -> int:
        return len(self.marks)

    def __contains__(self, design: Design) -> bool:
        return mark_of(design) in self.marks

    def add(self, design: Design) -> bytes | None:
        """Returns its mark if that is new."""
        if (mark := mark_of(design)) in self.marks:
            return None
        self.marks.add(mark)
        return mark
