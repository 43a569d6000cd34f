"""A campaign's records as files: the folder of a run, or an archive, which is the same, zipped."""

import contextlib
import csv
import hashlib
import heapq
import io
import re
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager
from http import HTTPStatus
from itertools import chain, groupby
from operator import attrgetter
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any, TypeVar, cast

import msgspec

from fabricsearch.campaign.dump import campaign_json
from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.source import OWN_QUESTION, Source, Tell
from fabricsearch.cli.errors import ServiceError
from fabricsearch.cli.file_names import (
    COPY_OF,
    EXTRA_RESULTS,
    FORMAT,
    FRONT_CSV,
    FRONTS,
    INPUT,
    LOGS,
    MARKED,
    OF_A_FUTURE,
    PROPOSALS,
    RESULTS,
    STATUS,
    STORE,
    WHAT_IF,
)
from fabricsearch.decision.capping import caps_of
from fabricsearch.decision.filters import Question
from fabricsearch.decision.futures.basis import Basis, basis_of
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.decision.orders import Orders, without_layout
from fabricsearch.decision.own import marked_finals
from fabricsearch.decision.records import FUTURE_MARK, Front, Proposal, Standing, Status
from fabricsearch.fabric.design import is_list_reference
from fabricsearch.service.server.reader.prefix import Prefix, prefix_named
from fabricsearch.service.system.files import pretty_json
from fabricsearch.simulate.result import (
    ALL_STAGES,
    EXTRA_STAGES,
    SCORED_STAGES,
    SIMULATOR,
    STAGES,
    Result,
    Scores,
    Selection,
    Stage,
    selected,
)

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign
    from fabricsearch.report.overview import Overview

T = TypeVar("T")
Create = Callable[[str], AbstractContextManager[IO[bytes]]]

_OWN_FORMAT = 5
"""Releases up to 0.5.0 wrote none. Raise it for anything that this release would drop."""
_OF_JOBS_SINCE_0_8_0: dict[str, Any] = {"first_layout": {"schedule"}, "other_layouts": True}
_OF_JOBS_SINCE_0_8_0 |= dict.fromkeys(("dp_schedule", "deepep_flows", "expert_imbalance"), True)
_OF_PARTS_SINCE_0_8_0 = {
    kind: {"__all__": {"failures_per_year"}} for kind in ("switches", "nics", "cables", "modules")
}
_CLAIMS = dict.fromkeys(("link_efficiency", "port_pairing", "hop_latency_us", "failures"), True)
_SINCE_0_8_0: dict[str, Any] = {
    "cluster": {"nccl_latency", "pxn", "site_starts", "gpu_memory_gb"},
    "failures": {"deepep_failover", "flaps"},
    "hardware": _OF_PARTS_SINCE_0_8_0,
    "limits": {"any_to_any", "max_order"},
    "offers": {"__all__": _CLAIMS | {"hardware": _OF_PARTS_SINCE_0_8_0}},
    "ownership": True,
    "search": {"until", "max_evaluations"},
    "workloads": {"__all__": _OF_JOBS_SINCE_0_8_0},
}
_SINCE_0_7_0 = _SINCE_0_8_0 | {
    "workloads": {"__all__": _OF_JOBS_SINCE_0_8_0 | {"attention_tflops": True}}
}
_EARLIER = {f"screen-{number}": (2, _SINCE_0_7_0) for number in range(1, 6)}
_EARLIER |= {"screen-6": (3, _SINCE_0_8_0), "screen-7": (4, {})}
"""Only the release that scored a campaign can rescore it, so its files have that one's format.

They lack the fields that it would refuse, which this release states again as it reads. Any
other campaign keeps every field.
"""
REWRITING = "writing the files again"
"""The message of a finished run's status, while a question's scores are added to its files."""
_ZIP_ERRORS = zipfile.BadZipFile, zlib.error, EOFError, RuntimeError, UnicodeDecodeError


_NEVER_STORED = ".missing"
"""Ends the name of an empty file that stands for a cable list which the campaign lacked."""


class _NeverStored(InputError):
    pass


class _Rewritten(InputError):
    """The folder was written again while it was read."""


class Files(Source):
    """Reads the folder that `run` wrote, or the file that `archive` wrote, and never changes it.

    A folder's status is active for as long as its other files are outdated or being replaced. So
    a file goes with the status that is the same before and after it is opened.

    Each call reads the folder as it is then. With `as_one`, a call is refused if the folder has
    been written again since an earlier one, so that their answers go together.
    """

    def __init__(self, path: str | Path, *, as_one: bool = False) -> None:
        self._path = Path(path)
        self._as_one = as_one
        self._status: bytes | None = None
        self._has_given_records = False
        try:
            self._root = _root_of(self._path)
        except _ZIP_ERRORS:
            raise InputError(f"{path} is neither the folder of a run nor an archive.") from None
        except (FileNotFoundError, NotADirectoryError) as error:
            raise InputError(
                f"{path}: {error.strerror or 'the archive has no such future'}"
            ) from None
        if (self._root / FORMAT).is_file() and self._decode(
            FORMAT, self._read(FORMAT), int
        ) > _OWN_FORMAT:
            raise InputError(f"{path} was written by a later release. Upgrade to read it.")

    def input(self) -> "Campaign":
        from pydantic import ValidationError

        from fabricsearch.campaign.model import Campaign

        try:  # As a record: the limits and checks of a new campaign file don't apply to it.
            return Campaign.model_validate_json(self._read(INPUT))
        except ValidationError as error:
            first = error.errors()[0]
            raise self._damaged(INPUT, " ".join([*map(str, first["loc"]), first["msg"]])) from None

    def status(self) -> Status:
        data = self._lasting_status()
        self._keep_to(data, strictly=self._as_one and self._has_given_records)
        return self._decode(STATUS, data, Status)

    def written_status(self) -> Status:
        """The status as its file has it now, for whoever holds the folder's lock."""
        return self._decode(STATUS, self._read(STATUS), Status)

    def front(self, stage: Stage = "fine", upto: int | str | None = None) -> Front:
        _check_stage(stage)
        if self._predates(stage):
            fine = self.front("fine", upto)
            return msgspec.structs.replace(
                fine, stage=stage, simulator="", saved=0, failed=0, members=[]
            )
        last = self._decode(FRONTS[stage], self._read(FRONTS[stage]), Front)
        if upto is None:
            return last if last.simulator == SIMULATOR[stage] else self._at_orders(last)
        position = (named := prefix_named(upto)).position
        covered = [result for result in self._every_result() if result.position <= position]
        self._check_same(named, prefix := Prefix().plus_results(covered))
        own = [result for result in covered if result.stage == stage]
        counts = {"saved": len(own), "failed": sum(result.outcome == "failed" for result in own)}
        members = Orders(covered).front(own) if stage in SCORED_STAGES else []
        return msgspec.structs.replace(
            last, upto=position, cursor=prefix.cursor, members=members, **counts
        )

    def stream(
        self, stage: Selection = None, after: int | str = 0
    ) -> Iterator[tuple[list[Result], str]]:
        for each in (stages := selected(stage)):
            _check_stage(each)
        position, prefix = (named := prefix_named(after)).position, Prefix()
        for at, results in groupby(self._every_result(), attrgetter("position")):
            if prefix.position <= position < at:
                self._check_same(named, prefix)
            prefix = prefix.plus_results(together := list(results))
            if at > position and (wanted := [r for r in together if r.stage in stages]):
                yield wanted, prefix.cursor
        if prefix.position <= position:
            self._check_same(named, prefix)

    def results(self, stage: Selection = None, after: int | str = 0) -> Iterator[Result]:
        """The saved results, in position order.

        From the start, no cursor is needed, so only the files of those stages are read.
        """
        stages = selected(stage)
        if after or not set(stages) <= set(ALL_STAGES):
            return super().results(stage, after)
        return (result for result in self._every_result(stages) if result.stage in stages)

    def verdicts(self) -> list[Result]:
        failed = self.results("fine") if self.front().failed else ()
        results = chain(failed, self._extra("final"), self._extra("order"))
        return [result for result in results if result.is_verdict]

    def orders(self) -> list[Result]:
        return list(map(without_layout, self._extra("order")))

    def saved_order(self, key: str) -> Result | None:
        return next((order for order in self._extra("order") if order.key == key), None)

    def marked(self, stage: Stage = "fine") -> list[Result]:
        _check_stage(stage)
        if stage == "final":
            return marked_finals(self._extra(stage), self.proposals())
        if stage not in STAGES:
            return [result for result in self._extra(stage) if result.known_as or result.is_own]
        both = self._decode(MARKED, self._read(MARKED), list[Result])
        return [result for result in both if result.stage == stage]

    def proposals(self) -> list[Proposal]:
        if not (self._root / PROPOSALS).is_file():  # Before 0.4.0, they had no names.
            return []
        return self._decode(PROPOSALS, self._read(PROPOSALS), list[Proposal])

    def last_whatif(self) -> WhatIf | None:
        if not (self._root / WHAT_IF).is_file():
            return None
        answer = self._decode(WHAT_IF, self._read(WHAT_IF), WhatIf)
        asked_of = answer.today.campaign if answer.today else ""
        is_own = (asked_of + FUTURE_MARK).startswith(self.written_status().id + FUTURE_MARK)
        return answer if is_own else None  # It may be another run's, or a user's own file.

    def futures(self) -> "list[Files]":
        """Open the archives of its futures. A folder has those of its capped copies alone."""
        names = sorted(each.name for each in self._root.iterdir())
        own, found = self.status().id + FUTURE_MARK, []
        for name in filter(OF_A_FUTURE.fullmatch, names):
            try:
                if (future := Files(self._path / name)).status().id.startswith(own):
                    found.append(future)
            except InputError:
                if not self._path.is_dir():  # A folder's store can write it again.
                    raise
        return found

    def standing(self, question: Question = OWN_QUESTION) -> Standing:
        from fabricsearch.decision.question import Evidence

        for copy in self._copies_for(question):
            with contextlib.suppress(InputError):  # A damaged one is written again.
                standing = copy.standing(question)
                if standing.settled or copy.front().simulator != SIMULATOR["fine"]:
                    return msgspec.structs.replace(standing, campaign=str(copy._path))
        evidence = Evidence(self.input(), self._every_result())
        return evidence.plan(question, self.proposals()).standing()

    def settle(self, question: Question = OWN_QUESTION, tell: Tell = lambda _: None) -> Standing:
        """Files alone can score nothing."""
        if (standing := self.standing(question)).settled:
            return standing
        return msgspec.structs.replace(standing, problem=f"{self._path} is open only for reading.")

    def answer(
        self, question: Question, stage: Stage = "fine", tell: Tell = lambda _: None
    ) -> "Overview":
        """Another's question may write the folder meanwhile, and then this is asked again."""
        while True:
            with contextlib.suppress(_Rewritten):
                return super().answer(question, stage, tell)

    def _copies_for(self, question: Question) -> "list[Files]":
        """The archives of its capped copy, if that has every wiring that is here now."""
        filters = question.filters
        if not (filters.max_order or filters.max_watts) or not (futures := self.futures()):
            return []
        digests = basis_in(self).of_copies(filters, caps_of(self.input(), filters))
        return [each for each in futures if each.copy_of() in digests]

    def copy_of(self) -> str | None:
        """Return the digest of what it was made from, if it is a capped copy that can answer."""
        with contextlib.suppress(InputError):
            return self._read(COPY_OF).decode()
        return None

    def _capped_copy(self, name: str) -> "Files":
        return Files(name)

    def has_results(self) -> bool:
        return all((self._root / name).is_file() for name in map(FRONTS.__getitem__, STAGES))

    def cable_list(self, sha256: str) -> str:
        if self._never_had(sha256):
            raise _NeverStored(f"The campaign of {self._path} had no cable list {sha256}.")
        return self._read(_cable_file(sha256)).decode()

    def check_the_rest(self, results: Iterable[Result]) -> None:
        """Raise InputError unless all beside the status, fronts and results can be read."""
        if not self._path.is_dir():
            try:
                if name := cast(zipfile.Path, self._root).root.testzip():
                    raise self._damaged(name, "it fails its checksum")
            except (*_ZIP_ERRORS, OSError, ValueError) as error:
                raise self._damaged("", error) from None
        self.input()
        self.proposals()
        self.last_whatif()
        for sha256 in filter(None, {_long_list_of(result) for result in results}):
            if self._never_had(sha256):
                continue
            if hashlib.sha256(self._read(_cable_file(sha256))).hexdigest() != sha256:
                raise self._damaged(_cable_file(sha256), "it does not have that hash")

    def front_table(self) -> list[tuple[str, Scores]] | None:
        """The keys and scores in a run's spreadsheet of its fine front, if it has one."""
        if not (self._root / FRONT_CSV).is_file():
            return None
        try:
            rows = csv.DictReader(io.StringIO(self._read(FRONT_CSV).decode("utf-8-sig"), ""))
            return [
                (r["key"], (float(r["cost"]), float(r["step_time_s"]), float(r["resilience"])))
                for r in rows
            ]
        except (csv.Error, KeyError, TypeError, ValueError) as error:
            raise self._damaged(FRONT_CSV, f"it is not as `run` wrote it ({error})") from None

    def _at_orders(self, front: Front) -> Front:
        """Release 0.8.0 wrote its fronts by prices, whatever their orders came to."""
        if front.stage not in SCORED_STAGES or not (orders := Orders(self.orders())).by_key:
            return front
        covered = [result for result in self.results(front.stage) if result.position <= front.upto]
        if orders.payable(covered) == covered:
            return front
        return msgspec.structs.replace(front, members=orders.front(covered))

    def _never_had(self, sha256: str) -> bool:
        return (self._root / (_cable_file(sha256) + _NEVER_STORED)).is_file()

    def _predates(self, stage: Stage) -> bool:
        """Whether a release that lacked the stage wrote it."""
        if stage in STAGES or (self._root / FRONTS[stage]).is_file():
            return False
        return not (self._root / STATUS).is_file() or stage not in self.status().also_saved

    def _log(self, name: str) -> Iterator[Result]:
        count = 0
        with self._open(name) as lines:
            status = self._status and self._decode(STATUS, self._status, Status)
            for line in lines:
                count += 1
                yield self._decode(name, line, Result)
        if not status or status.archived:  # Then it has only what the service had kept.
            return
        if count < (saved := sum(status.all_saved[stage] for stage in LOGS[name])):
            raise self._damaged(name, f"it has {count:,} of the {saved:,} results of {STATUS}")

    def _argument(self) -> str:
        return str(self._path)

    def _has_store(self) -> bool:
        return (self._path / STORE).is_file()

    def _every_result(self, stages: Iterable[Stage] = ALL_STAGES) -> Iterator[Result]:
        """The screen and fine results, and those of any other of `stages`, by position."""
        extras = (self._extra(stage) for stage in stages if stage in EXTRA_STAGES)
        yield from heapq.merge(self._log(RESULTS), *extras, key=attrgetter("position"))

    def _extra(self, stage: Stage) -> Iterable[Result]:
        return () if self._predates(stage) else self._log(EXTRA_RESULTS.format(stage))

    def _check_same(self, named: Prefix, own: Prefix) -> None:
        if named != own:
            raise InputError(
                f"The cursor {named.cursor} names other results than {self._path} has."
            )

    @contextlib.contextmanager
    def _open(self, name: str) -> Iterator[IO[bytes]]:
        file, is_record = self._root / name, name not in (FORMAT, INPUT, STATUS)
        if is_record:
            self._check_whole(strictly=self._as_one)
        if not file.is_file():
            raise InputError(f"{self._path} has no {name}. `run` writes it when it finishes.")
        try:
            with file.open("rb") as opened:
                if is_record:
                    self._check_whole(strictly=True)
                yield opened
        except _ZIP_ERRORS as error:
            raise self._damaged(name, error) from None

    def _lasting_status(self) -> bytes:
        return self._read(STATUS)

    def _check_whole(self, *, strictly: bool) -> None:
        if not (self._path / STATUS).is_file():  # An archive is written in one step.
            return
        data = self._lasting_status()
        if self._decode(STATUS, data, Status).active:
            raise InputError(
                f"The run in {self._path} is unfinished, so its files lack what it has saved."
                " `run` writes them when it finishes: wait for it, or run it again."
            )
        self._keep_to(data, strictly=strictly)
        self._has_given_records = True

    def _keep_to(self, status: bytes, *, strictly: bool) -> None:
        before, self._status = self._status, status
        if strictly and before not in (None, status):
            self._has_given_records = False
            raise _Rewritten(f"{self._path} was written again while it was read. Try again.")

    def _read(self, name: str) -> bytes:
        with self._open(name) as file:
            return file.read()

    def _decode(self, name: str, data: bytes, kind: type[T]) -> T:
        try:
            return msgspec.json.decode(data, type=kind)
        except msgspec.DecodeError as error:
            raise self._damaged(name, error) from None

    def _damaged(self, name: str, how: object) -> InputError:
        return InputError(f"{self._path / name} is damaged: {how}")


def _is_in_an_archive(path: Path) -> bool:
    return path.parent.is_file() and bool(OF_A_FUTURE.fullmatch(path.name))


def _root_of(path: Path) -> Path | zipfile.Path:
    if not _is_in_an_archive(path):
        return path if path.is_dir() else zipfile.Path(path)
    return zipfile.Path(io.BytesIO((zipfile.Path(path.parent) / path.name).read_bytes()))


def basis_in(source: Source) -> Basis:
    """Return the state from which the source's futures would be made now."""
    marked = (result for stage in SCORED_STAGES for result in source.marked(stage))
    return basis_of(source.status(), source.proposals(), marked)


def write_records(source: Source, create: Create, with_bounds: bool = True) -> int:
    """Write all but the status, and return the last position that was written."""
    fronts = {stage: source.front(stage) for stage in FRONTS}
    simulator = fronts["screen"].simulator
    is_earlier = simulator != SIMULATOR["screen"] and simulator in _EARLIER
    own_format, unknown = _EARLIER[simulator] if is_earlier else (_OWN_FORMAT, {})
    with create(FORMAT) as file:
        file.write(pretty_json(own_format))
    with create(INPUT) as file:
        file.write(campaign_json(source.input().model_dump(mode="json", exclude=unknown)))
    for stage, name in FRONTS.items():
        with create(name) as file:
            file.write(pretty_json(fronts[stage]))
    with create(MARKED) as file:
        file.write(pretty_json([result for stage in STAGES for result in source.marked(stage)]))
    with create(PROPOSALS) as file:
        file.write(pretty_json(source.proposals()))
    if what_if := source.last_whatif():
        with create(WHAT_IF) as file:
            file.write(pretty_json(what_if))
    last_position, cable_lists = 0, set()
    kept = _kept_by(source) if source.status().archived else None
    for name, stages in LOGS.items():
        if "bound" in stages and not with_bounds:
            continue
        with create(name) as file:
            if kept is None:
                results = source.results(None if stages == STAGES else stages[0])
            else:
                results = (result for result in kept if result.stage in stages)
            for result in results:
                file.write(msgspec.json.encode(result) + b"\n")
                last_position = max(last_position, result.position)
                cable_lists.add(_long_list_of(result))
    for sha256 in sorted(filter(None, cable_lists)):
        text = cable_list_if_stored(source, sha256)
        with create(_cable_file(sha256) + _NEVER_STORED * (text is None)) as file:
            file.write((text or "").encode())
    return last_position


def _kept_by(archived: Source) -> list[Result]:
    """List all the results that the service still has of an archived campaign, by position."""
    lists = [archived.verdicts()]
    for stage in SCORED_STAGES:
        lists += archived.marked(stage), archived.front(stage).members, archived.contenders(stage)
    lists.append([archived.saved_order(each.key) or each for each in archived.orders()])
    kept = {(result.stage, result.key): result for result in chain.from_iterable(lists)}
    return sorted(kept.values(), key=attrgetter("position"))


def write_zip(source: Source, status: Status, path: Path | IO[bytes], **more: bytes) -> int:
    """Write all its records and `more` files, and return the last position that was written."""
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        written = write_records(source, lambda name: archive.open(name, "w", force_zip64=True))
        for name, data in (more | {STATUS: pretty_json(status)}).items():
            archive.writestr(name, data)
    return written


def cable_list_if_stored(source: Source, sha256: str) -> str | None:
    """Up to release 0.6.0, a faulty worker's result could name a list that was not."""
    try:
        return source.cable_list(sha256)
    except _NeverStored:
        return None
    except ServiceError as error:
        if error.status != HTTPStatus.NOT_FOUND:
            raise
        source.status()  # It raises if the whole campaign has gone.
        return None


def _check_stage(stage: str) -> None:
    if stage not in ALL_STAGES:
        raise InputError(f"{stage!r} is not a stage. Give {' or '.join(ALL_STAGES)}.")


def _long_list_of(result: Result) -> str | None:
    """The hash of its cable list, if that is a file of its own."""
    design = result.design
    return design.sha256 if is_list_reference(design) else None


def _cable_file(sha256: str) -> str:
    if not re.fullmatch("[0-9a-f]{64}", sha256):
        raise InputError(f"{sha256!r} is not the hash of a cable list.")
    return f"cables-{sha256}.csv"
