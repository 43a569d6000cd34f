"""Write a backup, and let it replace an earlier one only if it is whole and holds no less."""

import contextlib
import fcntl
import filecmp
import os
import shutil
import signal
from collections.abc import Callable, Iterator
from itertools import count
from pathlib import Path
from typing import IO

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.destination import check_destination, output_path
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.output import note
from fabricsearch.service.node.deploy import backup
from fabricsearch.service.node.deploy.backup import Made, Manifest
from fabricsearch.service.system.files import nameless, unfinished_of
from fabricsearch.store.jumps import was_jumped_over

_DOUBTS_SHOWN = 10
_SETTLED_S = 600
"""A file is unlocked just after it is made, and while it is synced."""


Make = Callable[[IO[bytes]], Made]


def write_backup(make: Make, out: Path, scratch: Path, is_of_a_disk: bool = False) -> None:
    """One with damaged records is written only under a new name, and still counts as a failure."""
    check_destination(out)
    with _unfinished(out) as new, new.open("wb") as file:
        with contextlib.suppress(OSError):  # Where there are no locks, nothing is discarded.
            fcntl.flock(file, fcntl.LOCK_EX)
        if new.is_file():
            _discard_abandoned(out, new.stat().st_mtime)
            made = _write_checked(make, file, new)
        else:  # A pipe or a device cannot be read back.
            with nameless(scratch) as (draft, path):
                made = _write_checked(make, draft, path)
                draft.seek(0)
                shutil.copyfileobj(draft, file)
        if out.is_file() and out.stat().st_size:
            _check_no_worse(made, out, scratch, is_of_a_disk=is_of_a_disk)
            _keep_the_way_back(out, made.manifest)
    if made.manifest.doubts:
        raise Failure(f"{out} was written, but {doubts_in(made.manifest)}")
    for node in made.outvoted:
        note(
            f"The store of {node} is damaged, so the other nodes' was taken. If {node} does not"
            " catch up by itself, stop it, empty its data folder and start it again."
        )
    if is_of_a_disk:
        note(
            f"{out} holds all that this node had received, up to {_reach(made.manifest)}. The"
            " other nodes may have saved more without it: back up each disk that is left, and"
            " restore the one with the highest term, and of those the highest position."
        )


def _write_checked(make: Make, file: IO[bytes], path: Path) -> Made:
    made = make(file)
    file.flush()
    backup.check(path)
    return made


def doubts_in(manifest: Manifest) -> str:
    """The end of a sentence."""
    shown, hidden = manifest.doubts[:_DOUBTS_SHOWN], len(manifest.doubts) - _DOUBTS_SHOWN
    lines = [*shown, f"and {hidden:,} more"] if hidden > 0 else shown
    return "\n  ".join(["it cannot be vouched for:", *lines])


@contextlib.contextmanager
def _unfinished(out: Path) -> Iterator[Path]:
    """Where to write. A backup that is told to end takes that file with it.

    It ends at once, as an exception would come up in whichever task or finalizer was running.
    """
    new: Path | None = None
    told: list[int] = []

    def end(number: int, _: object = None) -> None:
        told.append(number)
        if new:
            with contextlib.suppress(OSError):
                if new in unfinished_of(out.resolve()):
                    new.unlink()
            os._exit(128 + number)

    numbers = [n for n in (signal.SIGTERM, signal.SIGHUP) if signal.getsignal(n) == signal.SIG_DFL]
    for number in numbers:
        signal.signal(number, end)
    try:
        with output_path(out, private=True) as new:
            if told:
                end(told[0])
            yield new
    finally:
        for number in numbers:
            signal.signal(number, signal.SIG_DFL)


def _discard_abandoned(out: Path, now: float) -> None:
    """Delete the partial files of killed backups. A running backup has locked its own.

    `now` is by the file system's clock, which may be another machine's.
    """
    own = unfinished_of(out.resolve())
    for path in filter(Path.is_file, out.resolve().parent.glob(".*.partial")):
        with contextlib.suppress(OSError), path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_settled = now - path.stat().st_mtime > _SETTLED_S
            if is_settled and (path in own or backup.begins_like_one(file)):
                path.unlink()


def _check_no_worse(made: Made, out: Path, scratch: Path, *, is_of_a_disk: bool) -> None:
    """The file may be the last copy of what this cluster has lost, or never had."""
    new = made.manifest
    if new.doubts:
        raise Failure(
            f"{out} was kept. To keep the new backup too, name a new file, since {doubts_in(new)}"
        )
    try:
        earlier = backup.read_manifest(out)
    except InputError:
        raise InputError(
            f"{out} exists already, and is no backup that this release can read. Name another file."
        ) from None
    if earlier.cluster != new.cluster:
        raise InputError(
            f"{out} is a backup of cluster {earlier.cluster}, and this is {new.cluster}."
            " Move that file away, or name another."
        )
    if not earlier.position and is_of_a_disk:
        raise InputError(f"{out} may hold more than this disk does. Name another file.")
    if earlier.era and earlier.position > made.eras.get(earlier.era, 0):
        raise InputError(
            f"{out} holds commits that the database has lost, as after a restore or the promotion"
            " of a standby that lagged. Keep that file, and name another."
        )
    if (earlier.term, earlier.position) > (new.term, new.position):
        raise InputError(
            f"{out} reaches {_reach(earlier)}, and the new backup only {_reach(new)}."
            " Name another file."
        )
    reached = backup.read_position(out, scratch)
    if was_jumped_over(made.jumps, reached) or (reached > new.position and not is_of_a_disk):
        raise InputError(
            f"{out} holds commits that the cluster lacks, so that must have gone on from old"
            " disks. Keep that file, and name another."
        )


def _keep_the_way_back(out: Path, new: Manifest) -> None:
    """Copy an earlier release's backup aside, as that release cannot restore the new one.

    A database's backup that names no era may also hold commits which the new one lacks.
    """
    earlier = backup.read_manifest(out)
    if earlier.format == new.format and (earlier.era or not new.era):
        return
    for number in count(1):
        kept = out.resolve().with_stem(f"{out.resolve().stem}.format{earlier.format}-{number}")
        if kept.is_symlink():  # It may lead nowhere, or to the file that is about to be replaced.
            continue
        if not kept.exists():
            with output_path(kept, private=True) as copy:
                shutil.copyfile(out, copy)
            break
        if os.access(kept, os.R_OK) and filecmp.cmp(out, kept, shallow=False):
            break
    note(f"{out} was an earlier release's backup, and the only way back. It is kept as {kept}.")


def _reach(manifest: Manifest) -> str:
    return f"position {manifest.position} in term {manifest.term}"
