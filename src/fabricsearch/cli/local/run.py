"""A whole campaign on this machine, kept in one folder."""

import contextlib
import dataclasses
import importlib
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from secrets import token_hex
from typing import IO

import msgspec
from msgspec.structs import replace
from pydantic import ValidationError

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.inputs import inputs
from fabricsearch.campaign.model import Campaign
from fabricsearch.cli.client.files import REWRITING, Files, basis_in, write_records, write_zip
from fabricsearch.cli.client.remote import Remote
from fabricsearch.cli.client.source import Asked, Tell
from fabricsearch.cli.file_names import (
    COPY_OF,
    FRONT_CSV,
    INPUT,
    LOG,
    REPORT,
    STATUS,
    STORE,
    WHAT_IF,
)
from fabricsearch.cli.local.folder import (
    check_inputs,
    check_nothing_lost,
    check_same,
    claim,
    locked,
    place_for_copy,
    prepare_to_write,
)
from fabricsearch.cli.local.service import LocalService, local_service
from fabricsearch.cli.outcome import note_reuse
from fabricsearch.cli.output import note
from fabricsearch.cli.progress import LiveProgress
from fabricsearch.decision.capping import caps_of
from fabricsearch.decision.filters import Question
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.decision.records import Standing, Status
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.importing.convert import with_its_counts
from fabricsearch.service.common.versions import is_older
from fabricsearch.service.common.workers import ALL_BUSY, NO_WORKER, TASKS_ARE_OUT
from fabricsearch.service.server.calibrating import load_calibrated
from fabricsearch.service.system.files import (
    atomic_path,
    discard_unfinished,
    pretty_json,
    write_atomically,
)
from fabricsearch.service.system.resources import usable_cores
from fabricsearch.service.wire.protocol import Simulators
from fabricsearch.simulate.result import SCORED_STAGES, SIMULATOR, STAGES, Result, Stage

_WRITING = "writing the files"
_POLL_S = 0.25
_PATIENCE_S = 2
_TURN_S = 600
"""A question waits so long for another that is being settled in the same folder."""
_MOVE_IT = "Move that file out of the run's folder."
_ON_THIS_MACHINE = {NO_WORKER: "preparing the kernels"} | dict.fromkeys(
    (TASKS_ARE_OUT, ALL_BUSY), "scoring wirings that take long"
)
"""What a service's waits mean where one campaign has the only worker."""


def load_with_overrides(file: Path, **search: float | str | None) -> Campaign:
    """The checked campaign, with the command's options in place of its `search` fields."""
    campaign = load_calibrated(file, feasibility_problems)
    given = {name: value for name, value in search.items() if value is not None}
    try:
        return campaign.varied(search=given)
    except ValidationError as error:
        raise InputError(*(f"--{e['loc'][0]}: {e['msg']}" for e in error.errors())) from None


def run_in(folder: Path, campaign: Campaign, workers: int, earlier: Path | None) -> Status:
    """Start, resume or extend the folder's campaign, and write its files once it ends."""
    with locked(folder):
        stored = check_nothing_lost(folder) if (folder / STORE).exists() else None
        if stored and (folder / STATUS).exists() and is_older(stored.header.simulators, SIMULATOR):
            _close_outdated(folder, stored.header.simulators, workers)
        claim(folder, campaign, earlier)
        with (
            LiveProgress() as progress,
            local_service(folder / STORE, folder / LOG, workers) as service,
        ):
            running = _start(service, campaign, folder, earlier)
            _finish_reusing(running, service, progress)
            _follow(running, service, folder, progress)
            progress.begin("writing the files and the report")
            return _write_files(running, folder, workers)


def score_in(folder: Path, design: Design, name: str | None, cores: int) -> dict[Stage, Result]:
    """Add a wiring to a finished run, at every stage, and write the run's files again."""
    _check_takes_results(folder, " Use `evaluate`.")
    assemble(design, Files(folder).input())  # Refuse it before starting anything.
    sent = with_its_counts(design)
    with locked(folder), _reopened(folder, cores) as finished:
        results = {stage: finished.score(sent, stage, name=name) for stage in SCORED_STAGES}
        finished.settle()
        _write_files(finished, folder, cores, REWRITING)
    return results


def settle_in(folder: Path, question: Question, tell: Tell) -> Standing:
    """Score what a question's pick lacks in a finished run, and write the run's files again.

    The report answers the campaign's own question, so any other leaves it, unless that pick moves.
    """
    _check_takes_results(folder)
    with locked(folder, _TURN_S), _reopened(folder, cores := usable_cores(), question) as finished:
        written, before = Files(folder).written_status(), _own_pick(finished)
        is_behind = written.active or finished.status().all_saved != written.all_saved
        standing = finished.settle(question, tell)
        if is_behind or finished.status().all_saved != written.all_saved:
            with_report = is_behind or question == Question() or _own_pick(finished) != before
            _write_files(finished, folder, cores, REWRITING, with_report, with_bounds=is_behind)
        return _with_its_copy(finished, standing, question, folder)


def _with_its_copy(run: Remote, standing: Standing, question: Question, folder: Path) -> Standing:
    """Write the archive of the capped copy that a standing names, and name that instead."""
    if not standing.campaign:
        return standing
    copy, caps = run._capped_copy(standing.campaign), caps_of(run.input(), question.filters)
    digest, path = basis_in(run).of_copy(caps), place_for_copy(folder, caps, copy.id)
    discard_unfinished(path)
    with atomic_path(path) as unfinished:
        write_zip(copy, copy.status(), unfinished, **{COPY_OF: digest.encode()})
    return replace(standing, campaign=str(path))


def what_if_in(folder: Path, asked: Asked) -> WhatIf:
    """Put a what-if to a finished run, and write the run's files again if it has changed them."""
    _check_takes_results(folder)
    with locked(folder, _TURN_S), _reopened(folder, cores := usable_cores()) as finished:
        if (folder / WHAT_IF).exists() and not _is_an_answer(folder / WHAT_IF):
            raise InputError(f"{folder / WHAT_IF} is no answer to a what-if. {_MOVE_IT}")
        written = Files(folder).written_status()
        is_behind = written.active or finished.status().all_saved != written.all_saved
        answer = finished.try_futures(*asked)
        has_grown = finished.status().all_saved != written.all_saved
        if is_behind or has_grown or finished.last_whatif() != Files(folder).last_whatif():
            _write_files(finished, folder, cores, REWRITING, with_bounds=is_behind)
        if any(caps_of(finished.input(), (question := asked.question).filters)):
            _with_its_copy(finished, finished.standing(question), question, folder)
    return answer


def _is_an_answer(file: Path) -> bool:
    with contextlib.suppress(msgspec.DecodeError):
        return msgspec.json.decode(file.read_bytes(), type=WhatIf).today is not None
    return False


def order_in(folder: Path, key: str) -> Result | None:
    """Save a wiring's order in a finished run, and write the run's records again."""
    _check_takes_results(folder)
    with locked(folder, _TURN_S), _reopened(folder, cores=1) as finished:
        written = Files(folder).written_status()
        is_behind = written.active or finished.status().all_saved != written.all_saved
        order = finished.save_order(key)
        _write_files(finished, folder, usable_cores(), REWRITING, is_behind, is_behind)
    return order


def finish_rewriting(folder: Path) -> None:
    """Wait until a finished run's files are written again, or write them if nobody is at it."""
    with locked(folder, _TURN_S):
        if Files(folder).written_status().message == REWRITING:
            note(f"Writing the files of {folder} again, since that was interrupted.")
            stored, cores = check_nothing_lost(folder), usable_cores()
            if stored and is_older(stored.header.simulators, SIMULATOR):
                _write_outdated(folder, cores, REWRITING)
                return
            with _reopened(folder, cores) as finished:
                _write_files(finished, folder, cores, REWRITING)


def _own_pick(campaign: Remote) -> list[str]:
    return [point.key for point in campaign.overview().ranking_for().order[:1]]


def _check_takes_results(folder: Path, advice: str = "") -> None:
    if folder.is_file():
        raise InputError(f"{folder} is an archive, which takes no more results.{advice}")
    if (folder / INPUT).exists() and not (folder / STORE).exists():
        raise InputError(f"{folder} has no {STORE}, so it takes no more results.{advice}")


@contextlib.contextmanager
def _reopened(folder: Path, cores: int, question: Question | None = None) -> Iterator[Remote]:
    """A finished run's campaign, on a service whose worker is ready. Hold the lock first."""
    stored = check_nothing_lost(folder)
    if stored:
        _check_simulators(stored.header.simulators, folder)
    if not stored or stored.control.state != "done" or not (folder / STATUS).exists():
        raise InputError(f"{folder} holds no finished run. Run its campaign to the end first.")
    check_inputs(folder, _MOVE_IT)
    prepare_to_write(folder)
    with local_service(folder / STORE, folder / LOG, cores) as service:
        finished = service.client.campaign(stored.campaign)
        service.persist(finished.cancel)  # An interrupted command may have left futures running.
        is_read = (folder / INPUT).resolve() in map(Path.resolve, inputs())
        if is_read and Files(folder).input() != finished.input():
            raise InputError(f"The run would write over your changes to {INPUT}. Edit a copy.")
        if question:  # The server reads the log for it while the worker loads its kernels.
            service.persist(lambda: finished.standing(question))
        service.wait_for_worker()
        yield finished


def _finish_reusing(running: Remote, service: LocalService, progress: LiveProgress) -> None:
    """The copy of an earlier run's campaign is deleted once its results are priced again."""
    client = service.client
    if copies := [status.id for status in client.campaigns() if status.id != running.id]:
        while (status := service.persist(running.status)).reusing and status.active:
            _show(status, service, progress)
            time.sleep(_POLL_S)
        note_reuse(status)
        for copy in () if status.reusing else reversed(copies):
            client.campaign(copy).delete()


def _show(status: Status, service: LocalService, progress: LiveProgress) -> Status:
    service.check()
    if status.message:
        parts = (_ON_THIS_MACHINE.get(part, part) for part in status.message.split("; "))
        status = replace(status, message="; ".join(parts))
    progress.update(status)
    return status


def _follow(running: Remote, service: LocalService, folder: Path, progress: LiveProgress) -> None:
    loading = threading.Thread(target=_load_for_the_report, daemon=True)

    def watch(status: Status) -> None:
        status = _show(status, service, progress)
        if status.active:
            write_atomically(folder / STATUS, pretty_json(status))
        if status.screens_per_s and not loading.ident:  # The agent has compiled the kernels.
            loading.start()

    service.persist(lambda: running.wait(watch, _PATIENCE_S))
    if loading.ident:
        loading.join()


def _load_for_the_report() -> None:
    """Load the report's modules and the kernels ahead of time.

    It takes seconds, which each of the report's processes would otherwise spend at the end.
    """
    importlib.import_module("fabricsearch.cli.local.report")
    importlib.import_module("fabricsearch.simulate.proof").proof_digest()


def _write_files(
    campaign: Remote,
    folder: Path,
    workers: int,
    message: str = _WRITING,
    with_report: bool = True,
    with_bounds: bool = True,
) -> Status:
    """Replace no file until all are written, so that a full disk leaves the old ones readable.

    A question adds no bounds, so their long file can be left as it is.
    """
    from fabricsearch.cli.local.report import write_report_file
    from fabricsearch.report.front_csv import front_csv

    def create(name: str) -> IO[bytes]:
        return replacing.enter_context(atomic_path(folder / name)).open("wb")

    def write_the_rest() -> None:
        write_records(campaign, create, with_bounds)
        with create(FRONT_CSV) as file:
            file.write(front_csv(overview.front, overview.proposals).encode())

    overview = dataclasses.replace(campaign.whole_overview(), argument=str(folder))
    unfinished = replace(overview.status, state="running", message=message)
    before = (folder / STATUS).read_bytes() if (folder / STATUS).exists() else b""
    write_atomically(folder / STATUS, pretty_json(unfinished))
    try:
        with contextlib.ExitStack() as replacing:
            if with_report:
                write_report_file(overview, folder / REPORT, workers, campaign, write_the_rest)
            else:
                write_the_rest()
            before = b""
    except OSError:
        if before:
            write_atomically(folder / STATUS, before)
        raise
    # The status comes last, because `done` vouches for the rest.
    write_atomically(folder / STATUS, pretty_json(overview.status))
    return overview.status


def _start(service: LocalService, campaign: Campaign, folder: Path, earlier: Path | None) -> Remote:
    """The store's own campaign, which is newer than any copy of an earlier run's."""
    client = service.client
    stored = {status.id: client.campaign(status.id) for status in client.campaigns()}
    copy = None
    if earlier and not (folder / STATUS).exists():
        copy = stored.get(Files(earlier).written_status().id)
    if copy:  # Any before it is one that it had yet to reuse.
        stored = dict(list(stored.items())[list(stored).index(copy.id) + 1 :])
        copy.cancel()
    elif earlier:
        note(f"{folder} has already begun, so --from is ignored: it counts only at the start.")
    if stored:
        ours = list(stored.values())[-1]
        _check_is_no_copy(ours, campaign, folder)
        _check_simulators(_simulators_of(ours), folder)
    else:
        text, reuse, once = campaign.model_dump(mode="json"), copy.id if copy else None, token_hex()
        ours = service.persist(lambda: client.submit(text, reuse=reuse, idempotency_key=once))
    for future in ours.futures():  # An interrupted command may have left some running.
        future.cancel()
    status, wanted = ours.status(), campaign.search.evaluations
    if wanted > status.budget or status.state == "failed":
        ours.extend(max(wanted, status.budget))
    if wanted < status.budget:
        note(f"This run keeps its earlier, larger budget of {status.budget:,} evaluations.")
    return ours


def _check_is_no_copy(stored: Remote, campaign: Campaign, folder: Path) -> None:
    """A new quote that was interrupted before it began holds only the earlier run's campaign."""
    try:
        check_same(stored.input(), campaign, folder)
    except InputError:
        if (folder / STATUS).exists():
            raise
        raise InputError(
            f"{folder} holds a different campaign, and no {STATUS}. If it was begun with --from,"
            " give the same --from again. If not, choose another --out."
        ) from None


def _close_outdated(folder: Path, simulators: Simulators, cores: int) -> None:
    """Refuse to search on, but first write the files of a run that was interrupted."""
    if Files(folder).written_status().active:  # Otherwise its own release can still extend it.
        _write_outdated(folder, cores)
    _check_simulators(simulators, folder)


def _write_outdated(folder: Path, cores: int, message: str = _WRITING) -> None:
    """Write the files of an earlier release's run, for which nothing is scored."""
    prepare_to_write(folder)
    with local_service(folder / STORE, folder / LOG, workers=0) as service:
        old = service.client.campaign(Files(folder).written_status().id)
        service.persist(lambda: old.wait(patience_s=_PATIENCE_S))
        _write_files(old, folder, cores, message)


def _simulators_of(campaign: Remote) -> Simulators:
    return {stage: campaign.front(stage).simulator for stage in STAGES}


def _check_simulators(simulators: Simulators, folder: Path) -> None:
    for stage in STAGES:
        if (pinned := simulators[stage]) != SIMULATOR[stage]:
            raise InputError(
                f"This run was scored by {pinned}, and this fabricsearch has {SIMULATOR[stage]}."
                " Its files can still be read. To search on from its front, choose another --out"
                f" and add --from {folder}."
            )
