"""Copy a finished campaign into a zip file, and check the copy before anything is dropped."""

from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.audit import audit
from fabricsearch.cli.client.files import Files, write_zip
from fabricsearch.cli.client.source import Source
from fabricsearch.cli.destination import check_destination
from fabricsearch.cli.errors import Failure
from fabricsearch.service.common.versions import is_older
from fabricsearch.service.server.reader.prefix import Prefix
from fabricsearch.service.system.files import atomic_path
from fabricsearch.simulate.result import ALL_STAGES, SIMULATOR


def write_archive(source: Source, path: Path) -> tuple[str, int]:
    """Put a checked copy in a new file. Returns the cursor and number of the results read back."""

    def refuse(_: Path) -> NoReturn:
        raise InputError(f"{path} exists already. Name another file.")

    status = source.status()
    if status.active:
        raise InputError(f"Campaign {status.id} is {status.state}. Wait for it, or cancel it.")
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
    return _read_back(path, status.id)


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


def _read_back(path: Path, campaign: str) -> tuple[str, int]:
    saved = Files(path)
    found = audit(saved)
    problems = found.problems if found.campaign == campaign else ["It holds another campaign."]
    if problems:
        raise Failure("\n".join([f"Nothing was dropped, as {path} fails its audit:", *problems]))
    results = list(saved.results("all"))
    return Prefix().plus_results(results).cursor, len(results)
