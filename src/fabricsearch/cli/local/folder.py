"""The folder of a run: what it holds, and whose it is."""

import asyncio
import contextlib
import errno
import fcntl
import os
import zipfile
from collections.abc import Iterator
from pathlib import Path

import filelock

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.dump import campaign_json
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.inputs import inputs
from fabricsearch.campaign.model import Campaign
from fabricsearch.cli.client.files import Files
from fabricsearch.cli.file_names import (
    CAPPED,
    FUTURE,
    INPUT,
    LOCK,
    OF_A_FUTURE,
    RESULTS,
    STATUS,
    STORE,
    WRITTEN,
    is_run_file,
)
from fabricsearch.decision.capping import Caps, as_shown
from fabricsearch.decision.records import FUTURE_MARK, Status
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.server.reader.view import View, read_header
from fabricsearch.service.system.files import (
    atomic_path,
    can_be_locked,
    discard_unfinished,
    locking_in,
    write_atomically,
)
from fabricsearch.store.base import prefix
from fabricsearch.store.sqlite import SqliteStore

_BUDGET = "search.evaluations"


def check_inputs(folder: Path, advice: str = "Choose another --out.") -> None:
    """Refuse an input that a run in this folder would write to, other than its own campaign."""
    for file in map(Path.resolve, inputs()):
        is_spared = file.name == INPUT or OF_A_FUTURE.fullmatch(file.name)
        if file.parent == folder.resolve() and is_run_file(file.name) and not is_spared:
            raise InputError(f"The run would write over {file}. {advice}")


def place_for_copy(folder: Path, caps: Caps, copy: str) -> Path:
    """Choose the name of a capped copy's archive, so that it replaces nothing but itself.

    An outdated copy of the same campaign makes way, and is kept, since its orders may be bought.
    """
    by_id = folder / FUTURE.format(copy)
    usual = by_id if caps.max_watts else folder / CAPPED.format(as_shown(caps.max_order))
    for path in (each for each in (usual, by_id) if not each.is_symlink()):
        if not path.exists():
            return path
        if any(map(path.samefile, inputs())) or (holder := _holder_of(path)) == "":
            continue
        if holder in (copy, None):
            return path
        if holder.startswith(copy.partition(FUTURE_MARK)[0] + FUTURE_MARK):
            path.replace(folder / FUTURE.format(holder))
            return path
    raise InputError(f"The run would write over {by_id}. Move that file out of {folder}.")


def _holder_of(path: Path) -> str | None:
    """Return the ID in an archive, None for a damaged zip, and nothing for any other file."""
    with contextlib.suppress(InputError):
        return Files(path).written_status().id
    with path.open("rb") as file:
        is_a_zip = file.read(4) == b"PK\x03\x04"
    return None if is_a_zip and not zipfile.is_zipfile(path) else ""


@contextlib.contextmanager
def locked(folder: Path, wait_s: float = 1) -> Iterator[None]:
    """Keep every other run out of the folder, which is made if need be."""
    if folder.exists() and not folder.is_dir():
        raise InputError(f"{folder} is a file. --out needs a folder.")
    folder.mkdir(parents=True, exist_ok=True)
    try:
        with locking_in(folder):
            lock = filelock.FileLock(folder / LOCK).acquire(timeout=wait_s)
    except filelock.Timeout:
        raise InputError(f"Another run is using {folder}.") from None
    with lock:
        yield


@contextlib.contextmanager
def _locked_to_read(folder: Path) -> Iterator[None]:
    """Keep runs out of a folder that may be read-only."""
    with contextlib.ExitStack() as stack:
        try:
            if can_be_locked(folder / STORE):
                lock = os.open(folder / LOCK, os.O_RDONLY | os.O_CREAT, 0o666)
                stack.callback(os.close, lock)
                with locking_in(folder):
                    fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
            else:  # A run's lock is then the file's existence.
                stack.enter_context(locked(folder))
        except BlockingIOError:
            raise InputError(f"Another run is using {folder}.") from None
        except OSError as error:  # With no lock's file, no run is at work.
            if error.errno not in (errno.EACCES, errno.EPERM, errno.EROFS):
                raise
        yield


def prepare_to_write(folder: Path) -> None:
    """Refuse to write through a link, and clear what a killed run left. Hold the lock first."""
    _check_no_links(folder)
    for name in (*WRITTEN, STORE):
        discard_unfinished(folder / name)


def _check_no_links(folder: Path) -> None:
    for path in (folder / name for name in WRITTEN):
        if path.is_symlink():
            raise InputError(f"{path} is a link, and the run would write over its target.")


def check_store(store: Path) -> None:
    """Raise if the store is damaged or cannot be written. No server may have it open."""
    for read_only in True, False:  # A writer would drop a damaged log.
        asyncio.run(SqliteStore(store, read_only=read_only).close())


def check_nothing_lost(folder: Path) -> View | None:
    """Refuse a store that is damaged, emptied or swapped for an older copy: the files hold more.

    Returns the folder's campaign, if it has one yet. Nothing in the folder changes.
    """
    status, counts = _status_in(folder), {}
    if status:
        counts[STATUS] = status.all_saved.total()
    if (folder / RESULTS).exists():
        with (folder / RESULTS).open("rb") as lines:
            counts[RESULTS] = sum(1 for _ in lines)
    view = asyncio.run(_stored_campaign(folder / STORE, status.id if status else None))
    stored = sum(view.tally.counts().saved.values()) if view else 0
    for name, written in counts.items():
        if written > stored:
            raise InputError(
                f"{folder / STORE} lacks results: it has {stored:,}, and {name} has {written:,}."
                " The files of a finished run can still be read. To search on, restore a copy of"
                " the whole folder, or start afresh in another."
            )
    return view


def _status_in(folder: Path) -> Status | None:
    with contextlib.suppress(InputError):  # A run writes its status afresh.
        return Files(folder).written_status()
    return None


async def _stored_campaign(path: Path, name: str | None) -> View | None:
    """Read a campaign from a run's store.

    With no name it is the newest, since any other is the copy of an earlier run's.
    """
    store = SqliteStore(path, read_only=True)
    try:
        [entries] = (await store.read(prefix(layout.HEADERS))).spans
        for entry in sorted(entries, key=lambda entry: -entry.revision):
            if (found := layout.name_in(entry.key)) == name or not (name or FUTURE_MARK in found):
                view = View(store, found, await read_header(store, found))
                await view.refresh()
                return view
        return None
    except Damaged as error:
        raise InputError(f"{path} is damaged: {error}") from error
    finally:
        await store.close()


def claim(folder: Path, campaign: Campaign, earlier: Path | None) -> None:
    """Make the folder this campaign's, unless it is plainly another's or holds other files."""
    _check_no_links(folder)
    has_store, has_input = (folder / STORE).exists(), (folder / INPUT).exists()
    left = (*WRITTEN, f"{STORE}-wal")  # SQLite would delete the log of a store that is gone.
    if not has_store and (taken := [name for name in left if (folder / name).exists()]):
        raise InputError(f"{folder} has a {taken[0]} but no run to resume. Choose another --out.")
    if has_input:
        check_same(Files(folder).input(), campaign, folder)
    prepare_to_write(folder)
    if not has_store:
        _create_store(folder, earlier)
    if not has_input:
        write_atomically(folder / INPUT, campaign_json(campaign.model_dump(mode="json")))


def _create_store(folder: Path, earlier: Path | None) -> None:
    """The service reuses scores only from its own store, so a new quote starts on a copy."""
    if earlier is None:
        (folder / STORE).touch()
        return
    if not all((earlier / name).is_file() for name in (STORE, STATUS)):
        raise InputError(
            f"{earlier} is not the folder of a run, with its {STORE}. For an archive, leave out"
            f" --from: `score` and `export` take its wirings as {earlier}/KEY."
            if earlier.exists()
            else f"{earlier} is not the folder of a run."
        )
    with _locked_to_read(earlier):
        if not check_nothing_lost(earlier):
            raise InputError(f"{earlier / STORE} does not hold the campaign of its {STATUS}.")
        with atomic_path(folder / STORE) as partial:
            asyncio.run(_copy_store(earlier / STORE, partial))


async def _copy_store(path: Path, to: Path) -> None:
    store = SqliteStore(path, read_only=True)
    try:
        await store.copy_to(to)
    finally:
        await store.close()


def check_same(stored: Campaign, campaign: Campaign, folder: Path) -> None:
    """Refuse a campaign that differs from the folder's in more than its budget."""
    if changed := [field for field in differences(stored, campaign) if field != _BUDGET]:
        raise InputError(
            f"{folder} holds a different campaign: {', '.join(changed[:5])} changed. Choose"
            f" another --out, and add --from {folder} to reuse the scores that still hold."
        )
