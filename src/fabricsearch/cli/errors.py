"""Failures that are not mistakes in the input."""

import contextlib
from collections.abc import Iterator

from fabricsearch.store.base import Unavailable


class Failure(Exception):
    """A command could not do its job, and the message says why: exit status 1."""


class Unreachable(Failure):
    """No server gave an answer in time. The last request may or may not have taken effect."""


class ServiceError(Failure):
    """The service refused, with this HTTP status."""

    def __init__(self, message: str, status: int) -> None:
        super().__init__(message)
        self.status = status

    def __reduce__(self) -> tuple[type["ServiceError"], tuple[str, int]]:
        return type(self), (str(self), self.status)


@contextlib.contextmanager
def failing_if_unavailable() -> Iterator[None]:
    """A store that does not answer ends the command with status 1."""
    try:
        yield
    except Unavailable as error:
        raise Failure(str(error)) from error
