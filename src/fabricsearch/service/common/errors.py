"""Why the service refuses a request, apart from bad input and an unavailable store."""

import contextlib
from collections.abc import Iterator

from fabricsearch.store.base import Unavailable

TRANSIENT = OSError, EOFError, MemoryError, Unavailable
"""Errors of a machine or of the store, which another try may not meet."""
OWNER_FAILS = "its owner fails at it again and again"
"""A campaign's notes have this in the place of damage, though its data may be sound."""
SIGNALLED = "killed its evaluator with"
"""The signal's name follows."""
_LONGEST_MESSAGE = 10_000
"""In characters. As JSON that is a small answer, whichever they are."""
_GAP = " [...] "


class NotFound(Exception):
    """There is no such thing, or it belongs to another team."""


class Conflict(Exception):
    """The campaign's state does not allow the request."""


class Revoked(Exception):
    """The caller's token was revoked while its request was under way."""


class InUse(Unavailable):
    """The request will succeed once another campaign has done with this one."""


class NoWorker(Unavailable):
    """The store answers, but this server has no worker that could score a design."""


class OtherRelease(Exception):
    """A server may not use its store, since another release has it."""


class Damaged(Exception):
    """A stored record is missing, fails its checksum or has a format that we cannot read."""


def shortened(message: str) -> str:
    """It may quote any amount of a request. Its start says where, and its end how to mend that."""
    if len(message) <= _LONGEST_MESSAGE:
        return message
    kept = (_LONGEST_MESSAGE - len(_GAP)) // 2
    return message[:kept] + _GAP + message[-kept:]


@contextlib.contextmanager
def sole_error() -> Iterator[None]:
    """Raise a task group's first error itself, so that callers can catch it by its type."""
    try:
        yield
    except BaseExceptionGroup as group:
        first = group.exceptions[0]
        while isinstance(first, BaseExceptionGroup):
            first = first.exceptions[0]
        raise first from None
