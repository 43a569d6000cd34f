"""A whole campaign on this machine, kept in one folder."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import filelock
from msgspec.structs import replace
from pydantic import ValidationError

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import load_campaign
from fabricsearch.campaign.model import Campaign, Search
from fabricsearch.cli.client import Client, Remote
from fabricsearch.cli.local_service import LocalService, local_service
from fabricsearch.cli.manage import note_lost_scores
from fabricsearch.cli.output import note, pretty_json
from fabricsearch.cli.progress import LiveProgress
from fabricsearch.cli.saved import FRONTS, INPUT, MARKED, RESULTS, STATUS, Saved, write_records
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.report.records import Status
from fabricsearch.service.files import atomic_file, atomic_path, write_atomically
from fabricsearch.simulate.result import SIMULATOR, STAGES, Result, Stage

REPORT = "report.html"
FRONT_CSV = "front.csv"
STORE = "store.sqlite"
LOG = "service.log"
_WRITTEN = (INPUT, STATUS, RESULTS, MARKED, REPORT, FRONT_CSV, *FRONTS.values())
_LOCK = ".lock"
_PATIENCE_S = 2
_BUDGET = "search.evaluations"


def load_with_overrides(file: Path, **search: int | None) -> Campaign:
    """The checked campaign, with the command's options in place of its `search` fields."""
    campaign = load_campaign(file, feasibility_problems)
    given = {name: value for name, value in search.items() if value is not None}
    try:
        return campaign.model_copy(update={"search": Search(**dict(campaign.search) | given)})
    except ValidationError as error:
        raise InputError(*(f"--{e['loc'][0]}: {e['msg']}" for e in error.errors())) from None


def run_in(folder: Path, campaign: Campaign, workers: int, earlier: Path | None) -> Status:
    """Start, resume or extend the folder's campaign, and write its files once it ends."""
    with _locked(folder):
        _claim(folder, campaign, earlier)
        with (
            LiveProgress() as progress,
            local_service(folder / STORE, folder / LOG, workers) as service,
        ):
            running = _start(service.client, campaign, folder, earlier)
            _follow(running, service, folder, progress)
            progress.begin("writing the files and the report")
            return _write_files(running, folder, workers)


def score_in(folder: Path, design: Design, cores: int) -> dict[Stage, Result]:
    """Add a wiring to a finished run, at both stages, and write the run's files again."""
    saved = Saved(folder)
    assemble(design, saved.input())  # Refuse it before starting anything.
    with _locked(folder):
        status = saved.status()
        if status.state != "done" or not (folder / STORE).exists():
            raise InputError(f"{folder} holds no finished run. Run its campaign to the end first.")
        with local_service(folder / STORE, folder / LOG, workers=1) as service:
            finished = service.client.campaign(status.id)
            _check_simulators(finished)
            service.wait_for_worker()
            results = {stage: finished.score(design, stage) for stage in STAGES}
            _write_files(finished, folder, cores)
    return results


def _follow(running: Remote, service: LocalService, folder: Path, progress: LiveProgress) -> None:
    def watch(status: Status) -> None:
        service.check()
        if (status.message or "").startswith("waiting for a worker"):
            status = replace(status, message="preparing the kernels")
        progress.update(status)
        if status.state in ("queued", "running"):
            write_atomically(folder / STATUS, pretty_json(status))

    service.persist(lambda: running.wait(watch, _PATIENCE_S))


def _write_files(campaign: Remote, folder: Path, workers: int) -> Status:
    from fabricsearch.cli.report_file import write_report_file
    from fabricsearch.report.front_csv import front_csv

    overview = campaign.overview(campaign.front())
    write_records(campaign, lambda name: atomic_file(folder / name))
    write_atomically(folder / FRONT_CSV, front_csv(overview.front).encode())
    write_report_file(overview, folder / REPORT, workers)
    # The status comes last, because `done` vouches for the rest.
    write_atomically(folder / STATUS, pretty_json(overview.status))
    return overview.status


@contextlib.contextmanager
def _locked(folder: Path) -> Iterator[None]:
    if folder.exists() and not folder.is_dir():
        raise InputError(f"{folder} is a file. --out needs a folder.")
    folder.mkdir(parents=True, exist_ok=True)
    try:
        lock = filelock.FileLock(folder / _LOCK).acquire(timeout=1)
    except filelock.Timeout:
        raise InputError(f"Another run is using {folder}.") from None
    with lock:
        yield


def _claim(folder: Path, campaign: Campaign, earlier: Path | None) -> None:
    """Make the folder this campaign's, unless it is plainly another's or holds other files."""
    if not (folder / STORE).exists():
        if taken := [name for name in _WRITTEN if (folder / name).exists()]:
            raise InputError(
                f"{folder} has a {taken[0]} but no run to resume. Choose another --out."
            )
        _create_store(folder, earlier)
    if (folder / INPUT).exists():
        _check_same(Saved(folder).input(), campaign, folder)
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
        _locked(earlier),
        atomic_path(folder / STORE) as partial,
        contextlib.closing(sqlite3.connect(earlier / STORE)) as database,
    ):
        database.execute("VACUUM INTO ?", [str(partial)])


def _check_same(stored: Campaign, campaign: Campaign, folder: Path) -> None:
    if changed := [field for field in differences(stored, campaign) if field != _BUDGET]:
        raise InputError(
            f"{folder} holds a different campaign: {', '.join(changed[:5])} changed. Choose"
            f" another --out, and add --from {folder} to reuse the scores that still hold."
        )


def _start(client: Client, campaign: Campaign, folder: Path, earlier: Path | None) -> Remote:
    """The store's own campaign. The copy of an earlier run's is reused, and then deleted."""
    stored = {status.id: client.campaign(status.id) for status in client.campaigns()}
    copy = None
    if earlier and not (folder / STATUS).exists():
        copy = stored.pop(Saved(earlier).status().id, None)
    if copy:
        copy.cancel()
    if stored:
        ours = list(stored.values())[-1]
        _check_same(ours.input(), campaign, folder)
        _check_simulators(ours)
    else:
        ours = client.submit(campaign.model_dump(mode="json"), reuse=copy.id if copy else None)
    if copy:
        note_lost_scores(copy, ours)
        copy.delete()
    status, wanted = ours.status(), campaign.search.evaluations
    if wanted > status.budget or status.state == "failed":
        ours.extend(max(wanted, status.budget))
    if wanted < status.budget:
        note(f"This run keeps its earlier, larger budget of {status.budget:,} evaluations.")
    return ours


def _check_simulators(campaign: Remote) -> None:
    for stage in STAGES:
        if (pinned := campaign.front(stage).simulator) != SIMULATOR[stage]:
            raise InputError(
                f"This run was scored by {pinned}, and this fabricsearch has {SIMULATOR[stage]}."
                " Its files can still be read. To search, choose another --out."
            )
