"""The folder of a run: what it holds, and whose it is."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import filelock

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.cli.client.saved import FRONTS, INPUT, MARKED, RESULTS, STATUS, Saved
from fabricsearch.service.system.files import atomic_path, write_atomically

REPORT = "report.html"
FRONT_CSV = "front.csv"
STORE = "store.sqlite"
LOG = "service.log"
_WRITTEN = (INPUT, STATUS, RESULTS, MARKED, REPORT, FRONT_CSV, *FRONTS.values())
_LOCK = ".lock"
_BUDGET = "search.evaluations"


@contextlib.contextmanager
def locked(folder: Path) -> Iterator[None]:
    """Keep every other run out of the folder, which is made if need be."""
    if folder.exists() and not folder.is_dir():
        raise InputError(f"{folder} is a file. --out needs a folder.")
    folder.mkdir(parents=True, exist_ok=True)
    try:
        lock = filelock.FileLock(folder / _LOCK).acquire(timeout=1)
    except filelock.Timeout:
        raise InputError(f"Another run is using {folder}.") from None
    with lock:
        yield


def claim(folder: Path, campaign: Campaign, earlier: Path | None) -> None:
    """Make the folder this campaign's, unless it is plainly another's or holds other files."""
    if not (folder / STORE).exists():
        if taken := [name for name in _WRITTEN if (folder / name).exists()]:
            raise InputError(
                f"{folder} has a {taken[0]} but no run to resume. Choose another --out."
            )
        _create_store(folder, earlier)
    if (folder / INPUT).exists():
        check_same(Saved(folder).input(), campaign, folder)
    else:
        write_atomically(folder / INPUT, campaign.model_dump_json(indent=2).encode() + b"\n")


def _create_store(folder: Path, earlier: Path | None) -> None:
    """The service reuses scores only from its own store, so a new quote starts on a copy."""
    if earlier is None:
        (folder / STORE).touch()
        return
    if not all((earlier / name).is_file() for name in (STORE, STATUS)):
        raise InputError(f"{earlier} is not the folder of a run.")
    with (
        locked(earlier),
        atomic_path(folder / STORE) as partial,
        contextlib.closing(sqlite3.connect(earlier / STORE)) as database,
    ):
        database.execute("VACUUM INTO ?", [str(partial)])


def check_same(stored: Campaign, campaign: Campaign, folder: Path) -> None:
    """Refuse a campaign that differs from the folder's in more than its budget."""
    if changed := [field for field in differences(stored, campaign) if field != _BUDGET]:
        raise InputError(
            f"{folder} holds a different campaign: {', '.join(changed[:5])} changed. Choose"
            f" another --out, and add --from {folder} to reuse the scores that still hold."
        )
