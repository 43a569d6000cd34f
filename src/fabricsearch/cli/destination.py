"""Where a command may write: never over its input, an archive, a backup or a run's own files."""

import contextlib
import shutil
import zipfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.inputs import inputs
from fabricsearch.cli.file_names import REPORT, belongs_to_run
from fabricsearch.service.system.files import atomic_path, nameless

if TYPE_CHECKING:
    from fabricsearch.report.exports.formats import Export

_WORKBOOKS = (".xlsx", ".xlsm", ".xls", ".ods")


def check_destination(path: Path, is_workbook: bool = False) -> None:
    """Refuse a file that the command has read or that is a run's, by whatever link it is named."""
    if str(path) == "-":
        raise InputError("- would be a file. Name another, or /dev/stdout for the standard output.")
    if is_workbook and path.suffix.lower() not in ("", ".xlsx", ".zip"):
        raise InputError(f"{path} would hold a workbook. Name a file that ends in .xlsx.")
    if not is_workbook and path.suffix.lower() in _WORKBOOKS:
        raise InputError(f"{path} would be no workbook. Name another file, such as a .csv.")
    if path.is_file() and any(map(path.samefile, inputs())):
        raise InputError(f"{path} is this command's input. Name another file.")
    if belongs_to_run(path):
        raise InputError(f"{path} belongs to the run in its folder. Name another file.")


def check_report_destination(path: Path, source: str, is_whole: bool) -> None:
    """Like `check_destination`, but a run's whole report may be written again from that run."""
    if not is_whole or path.resolve() != Path(source).resolve() / REPORT:
        check_destination(path)


@contextlib.contextmanager
def output_path(path: Path, private: bool = False) -> Iterator[Path]:
    """Where to write a file that may replace an earlier one of its kind.

    The kind is judged at the last moment, as another command may have taken the name meanwhile.
    """
    if (descriptor := _redirection_behind(path)) is None:
        with atomic_path(path, private, partial(_check_same_kind, path)) as unfinished:
            yield unfinished
        return
    with nameless() as (file, unfinished), open(descriptor, "wb", closefd=False) as stream:
        yield unfinished
        file.seek(0)
        shutil.copyfileobj(file, stream)


def _redirection_behind(path: Path) -> int | None:
    """For a name such as /dev/stdout, if the shell has sent that to a file.

    Opening the name would empty that file, and replacing it would leave the shell with the old one.
    """
    if not path.is_file():
        return None
    while path.parent.resolve() != Path("/dev/fd").resolve():
        if not path.is_symlink():
            return None
        path = path.parent / path.readlink()
    return int(path.name)


def _check_same_kind(path: Path, new: Path) -> None:
    """Archives and backups are zips. A zip replaces, and is replaced by, only its like."""
    if path.stat().st_size and _members(path) != _members(new):
        raise InputError(
            f"{path} exists already, and is not an earlier output of this kind. Name another file."
        )


def _members(path: Path) -> list[str] | None:
    """The names in a zip, which are none if it is damaged. None for any other file."""
    with path.open("rb") as file:
        if file.read(4) != b"PK\x03\x04":
            return None
        try:
            return sorted(zipfile.ZipFile(file).namelist())
        except zipfile.BadZipFile:
            return []


def write_export(exported: "Export", out: Path) -> list[Path]:
    """The files that were written. None is unless all may be."""
    files = exported.at(out)
    for path in files:
        check_destination(path, is_workbook=exported.format == "order")
    for path, data in files.items():
        with output_path(path) as unfinished:
            unfinished.write_bytes(data)
    return [*files]
