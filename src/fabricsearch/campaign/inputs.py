"""Users' files are opened here, so that a command knows every file that it must not replace."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from pathlib import Path

from fabricsearch.campaign.errors import InputError

_INPUTS = ContextVar[list[Path]]("inputs")


@contextlib.contextmanager
def noting_inputs() -> Iterator[None]:
    """For the length of one command."""
    before = _INPUTS.set([])
    try:
        yield
    finally:
        _INPUTS.reset(before)


def inputs() -> list[Path]:
    """The files that the command has read so far."""
    return [path for path in _INPUTS.get([]) if path.is_file()]


def note_input(path: Path) -> None:
    """For a file that is opened by other means, such as an archive."""
    _INPUTS.get([]).append(path.absolute())


def read_input(path: Path, most_bytes: int, otherwise: str = "") -> bytes:
    """The file, or enough of it to show that it is too long.

    `otherwise` ends the message for a file that is missing.
    """
    try:
        with path.open("rb") as file:
            note_input(path)
            return file.read(most_bytes + 1)
    except OSError as error:
        ending = otherwise * isinstance(error, FileNotFoundError)
        raise InputError(f"{path}: cannot be read: {error.strerror}{ending}") from None
    except ValueError as error:
        raise InputError(f"{str(path)!r} cannot be read: {error}") from None
