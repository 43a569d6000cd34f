"""Write a backup, and let it replace an earlier one only if it is whole and no older."""

import contextlib
import fcntl
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.destination import check_destination, output_path
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.output import note
from fabricsearch.service.deploy import backup
from fabricsearch.service.deploy.admin import Admin
from fabricsearch.service.deploy.backup import Manifest
from fabricsearch.service.system.files import unfinished_of

_DOUBTS_SHOWN = 10
_SETTLED_S = 600
"""A file is unlocked just after it is made, and while it is synced."""


def write_backup(admin: Admin, out: Path, disk: Path | None) -> None:
    """One with damaged records is written only under a new name, and still counts as a failure."""
    check_destination(out)
    _discard_abandoned(out)
    with _unwinding_on_signals(), output_path(out, private=True) as new, new.open("wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        made = backup.salvage(admin, disk, file) if disk else backup.back_up(admin, file)
        file.flush()
        if new.is_file():
            backup.check(new)
        if out.is_file() and out.stat().st_size:
            _check_no_worse(made.manifest, out, is_of_a_disk=bool(disk))
    if made.manifest.doubts:
        raise Failure(f"{out} was written, but {doubts_in(made.manifest)}")
    for node in made.outvoted:
        note(
            f"The store of {node} is damaged, so the other nodes' was taken. If {node} does not"
            " catch up by itself, stop it, empty its data folder and start it again."
        )
    if disk:
        note(
            f"{out} holds all that this node had received, up to {_reach(made.manifest)}. The"
            " other nodes may have saved more without it: back up each disk that is left, and"
            " restore the one with the highest term, and of those the highest position."
        )


def doubts_in(manifest: Manifest) -> str:
    """The end of a sentence."""
    shown, hidden = manifest.doubts[:_DOUBTS_SHOWN], len(manifest.doubts) - _DOUBTS_SHOWN
    lines = [*shown, f"and {hidden:,} more"] if hidden > 0 else shown
    return "\n  ".join(["it cannot be vouched for:", *lines])


@contextlib.contextmanager
def _unwinding_on_signals() -> Iterator[None]:
    """A backup that is told to end takes its unfinished file with it."""
    numbers = [n for n in (signal.SIGTERM, signal.SIGHUP) if signal.getsignal(n) == signal.SIG_DFL]
    for number in numbers:
        signal.signal(number, lambda number, _: sys.exit(128 + number))
    try:
        yield
    finally:
        for number in numbers:
            signal.signal(number, signal.SIG_DFL)


def _discard_abandoned(out: Path) -> None:
    """Those of backups that were killed outright. One at work has locked its own."""
    for path in unfinished_of(out.resolve()):
        with contextlib.suppress(OSError), path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if time.time() - path.stat().st_mtime > _SETTLED_S:
                path.unlink()


def _check_no_worse(new: Manifest, out: Path, *, is_of_a_disk: bool) -> None:
    """A disk may be older than a backup of the cluster that its own was restored from, or into."""
    if new.doubts:
        raise Failure(
            f"{out} was kept. To keep the new backup too, name a new file, since {doubts_in(new)}"
        )
    earlier = None
    with contextlib.suppress(InputError):
        earlier = backup.read_manifest(out)
    if not earlier or not (is_of_a_disk or earlier.cluster == new.cluster):
        return
    if not earlier.position and is_of_a_disk:
        raise InputError(f"{out} may hold more than this disk does. Name another file.")
    is_same = earlier.cluster == new.cluster
    is_ahead = (earlier.term * is_same, earlier.position) > (new.term * is_same, new.position)
    if is_same and earlier.revision > new.revision and not (is_ahead or is_of_a_disk):
        raise InputError(
            f"{out} holds more commits than the cluster does, which must have gone on from old"
            " disks. Keep that file, and name another."
        )
    if is_ahead:
        raise InputError(
            f"{out} reaches {_reach(earlier)}, and the new backup only {_reach(new)}."
            " Name another file."
        )


def _reach(manifest: Manifest) -> str:
    return f"position {manifest.position} in term {manifest.term}"
