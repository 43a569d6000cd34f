"""Let the evaluators of one machine share what one of them has made.

A thing is pickled into a sealed file in memory, which lasts as long as any of them holds it. They
find it among their siblings' open files, so none ever loads what another program has written. Its
arrays are mapped, and take room only once. See journal/sharing-the-set-up.md.
"""

import contextlib
import fcntl
import io
import logging
import mmap
import os
import pickle
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Any

_ALIGNMENT, _LENGTH_BYTES = 64, 8

_log = logging.getLogger(__name__)


class Shared:
    """Things by name. They may refer to `own`, for which each process has its own object."""

    def __init__(self, own: object) -> None:
        self._own = own

    def find(self, name: str) -> Any:
        """A copy of the thing that this process or a sibling holds, or else None."""
        title = Path(f"/memfd:{name} (deleted)")
        for path in _open_files(title):
            with contextlib.suppress(OSError), path.open("rb") as file:
                # Its holder may have reused the number, or may not have finished writing.
                is_same = Path(f"/proc/self/fd/{file.fileno()}").readlink() == title
                if is_same and fcntl.fcntl(file, fcntl.F_GET_SEALS):
                    return self._load(file)
        return None

    def offer(self, name: str, thing: object) -> Any:
        """A copy to use in its place, which siblings can find. None if that cannot be done."""
        if not hasattr(os, "memfd_create"):
            return None
        with (
            contextlib.suppress(OSError),
            os.fdopen(os.memfd_create(name, os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING), "r+b") as file,
        ):
            try:
                self._write(thing, file)
            except (pickle.PicklingError, AttributeError, TypeError, RecursionError) as error:
                _log.warning("each evaluator must make its own %s: %s", type(thing).__name__, error)
                return None
            fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE | fcntl.F_SEAL_SHRINK)
            return self._load(file)
        return None

    def _write(self, thing: object, file: io.BufferedIOBase) -> None:
        """First come the arrays, then the pickle with their places, and last where that begins."""
        places: list[slice] = []

        def write_array(array: pickle.PickleBuffer) -> None:
            start = file.seek(-file.tell() % _ALIGNMENT, os.SEEK_CUR)
            places.append(slice(start, start + file.write(array.raw())))

        _Pickler(objects := io.BytesIO(), self._own, write_array).dump(thing)
        start = file.tell()
        file.write(pickle.dumps((places, objects.getvalue())) + start.to_bytes(_LENGTH_BYTES))
        file.flush()

    def _load(self, file: io.BufferedIOBase) -> object:
        """The map keeps the file open. Whatever a process writes to it stays its own."""
        memory = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY))
        places, objects = pickle.loads(memory[int.from_bytes(memory[-_LENGTH_BYTES:]) :])
        unpickler = _Unpickler(io.BytesIO(objects), buffers=map(memory.__getitem__, places))
        unpickler.own = self._own
        return unpickler.load()


def _own() -> None:
    """It stands for each process's own object."""


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, own: object, write_array: Any) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL, buffer_callback=write_array)
        self._own = own

    def reducer_override(self, thing: Any) -> Any:
        if isinstance(thing, weakref.WeakKeyDictionary):
            return type(thing), (dict(thing),)
        return (_own, ()) if thing is self._own else NotImplemented


class _Unpickler(pickle.Unpickler):
    own: object

    def find_class(self, module: str, name: str) -> Any:
        found, own = super().find_class(module, name), self.own
        return (lambda: own) if found is _own else found


def _open_files(title: Path) -> Iterator[Path]:
    parent, siblings = os.getppid(), []
    with contextlib.suppress(OSError):
        siblings = Path(f"/proc/{parent}/task/{parent}/children").read_text().split()
    for sibling in siblings:
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{sibling}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if path.readlink() == title:
                        yield path
