"""Copy a finished campaign into a zip file, and check the copy before anything is dropped."""

import io
import zipfile
from decimal import Decimal
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from fabricsearch.campaign.compare import changed_values
from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.audit import audit
from fabricsearch.cli.client.files import Files, basis_in, write_zip
from fabricsearch.cli.client.source import Source
from fabricsearch.cli.destination import check_destination
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.file_names import CAPPED, COPY_OF, FUTURE
from fabricsearch.decision.capping import Caps, as_shown, is_copy_of
from fabricsearch.decision.filters import Question
from fabricsearch.service.common.versions import is_older
from fabricsearch.service.server.reader.prefix import Prefix
from fabricsearch.service.system.files import atomic_path
from fabricsearch.simulate.result import ALL_STAGES, SIMULATOR


def write_archive(source: Source, path: Path) -> dict[str, tuple[str, int]]:
    """Put a checked copy of a campaign and its futures in a new file.

    For each that has results to drop, it returns the cursor and number of those that were read
    back. The campaign comes first.
    """

    def refuse(_: Path) -> NoReturn:
        raise InputError(f"{path} exists already. Name another file.")

    status, futures = source.status(), source.futures()
    if status.active:
        raise InputError(f"Campaign {status.id} is {status.state}. Wait for it, or cancel it.")
    if status.archived:
        raise InputError(f"Campaign {status.id} is archived already.")
    if any(each.status().active for each in futures):
        raise InputError(f"A future of {status.id} is running. Wait for it, or cancel {status.id}.")
    if path.exists():
        refuse(path)
    check_destination(path)
    with atomic_path(path, before_replacing=refuse) as unfinished:
        written = write_zip(source, status, unfinished)
        fronts = [Files(unfinished).front(stage) for stage in ALL_STAGES]
        if any(
            each.upto != written or each.saved != status.all_saved[each.stage] for each in fronts
        ):
            raise Failure(f"Campaign {status.id} gained a result meanwhile. Archive it again.")
        if is_older(SIMULATOR, {each.stage: each.simulator for each in fronts if each.simulator}):
            raise Failure(
                f"Campaign {status.id} is of a later release, whose results may have fields that"
                " this one would leave out. Upgrade it first."
            )
        if lost := [
            field for field, *_ in changed_values(Files(unfinished).input(), source.input())
        ]:
            raise Failure(f"Nothing was dropped, as the archive would change {', '.join(lost)}.")
        with zipfile.ZipFile(unfinished, "a") as archive:
            for future in futures:
                _add_future(archive, source, future)
    saved = Files(path)
    whole = [each for each in saved.futures() if not each.status().archived]
    checked = {status.id: saved} | {each.status().id: each for each in whole}
    return {campaign: _read_back(each, path, campaign) for campaign, each in checked.items()}


def _add_future(archive: zipfile.ZipFile, source: Source, future: Source) -> None:
    """A capped copy that answers now gets the name and the digest that it has in a run's folder."""
    status, caps, more = future.status(), Caps.between(source.input(), future.input()), {}
    name = FUTURE.format(status.id)
    is_a_copy = is_copy_of(source.input(), future.input())
    exactly = Question.read(**{k: f"{Decimal(repr(v)):e}" for k, v in caps.limits().items()})
    if is_a_copy and any(caps) and source.standing(exactly).campaign == status.id:
        digests = basis_in(source).of_copies(exactly.filters, caps)
        is_of_0_8_0 = future.front().simulator == "fine-7"
        more[COPY_OF] = digests[-1 if is_of_0_8_0 else 0].encode()
        usual = CAPPED.format(as_shown(caps.max_order))
        name = name if caps.max_watts or usual in archive.namelist() else usual
    write_zip(future, status, data := io.BytesIO(), **more)
    archive.writestr(name, data.getbuffer())


def check_proposals(source: Source, path: Path) -> None:
    """The service checks only that a copy has all results. Scoring one again loses nothing."""
    kept, now = (
        {replace(proposal, scored_at=0) for proposal in each.proposals()}
        for each in (Files(path), source)
    )
    if kept != now:
        raise Failure(
            f"Nothing was dropped, as {path} lacks a proposal that was made meanwhile."
            " Archive it again, to another file."
        )


def _read_back(saved: Files, path: Path, campaign: str) -> tuple[str, int]:
    found = audit(saved)
    problems = found.problems if found.campaign == campaign else ["It holds another campaign."]
    if problems:
        refusal = f"Nothing was dropped, as {path} fails its audit, in campaign {campaign}:"
        raise Failure("\n".join([refusal, *problems]))
    results = list(saved.results("all"))
    return Prefix().plus_results(results).cursor, len(results)
