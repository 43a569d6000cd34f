"""Tell what kind of file was given, and take its tables and notes out of it."""

import csv
import io
import lzma
import zipfile
import zlib
from itertools import islice

from msgspec import Struct

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric import cable_list
from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import DELIMITERS, refusal, shown
from fabricsearch.importing import dumps
from fabricsearch.importing.columns import headers_in
from fabricsearch.importing.containerlab import CONTAINERLAB, containerlab_contents
from fabricsearch.importing.graphml import GRAPHML, graphml_contents
from fabricsearch.importing.graphs import dot_contents, is_dot
from fabricsearch.importing.mapping import Mapping
from fabricsearch.importing.netbox import rewrite_netbox
from fabricsearch.importing.reading import Reading
from fabricsearch.importing.tables import (
    MOST_CELLS,
    ROWS_BEFORE_HEADER,
    Contents,
    Line,
    Remark,
    likely_columns,
    tables_in,
)

ZIP_MARK = b"PK\x03\x04"
MAX_UNPACKED_BYTES = 512 * 2**20

_OLD_OFFICE_MARK = b"\xd0\xcf\x11\xe0"
_EXPORTED = ("cables.csv", ".dot", ".graphml")
_BADLY_PACKED = zipfile.BadZipFile, zlib.error, lzma.LZMAError, OSError
"""The last is bzip2's."""
_START = 2**16


class Upload(
    Struct,
    frozen=True,
    tag_field="kind",
    tag="cables",
    omit_defaults=True,
    forbid_unknown_fields=True,
):
    """A cable list as a user sends it: any text as `csv`, or any file's bytes as `file`."""

    csv: str = ""
    sha256: str = ""
    file: bytes = b""
    mapping: str = ""
    offer: str = ""
    literal: bool = False
    """A saved design may have this field. It has no effect on one that is sent."""


def text_of(data: bytes, name: str) -> str:
    """A file that is no zip, as text."""
    if data.startswith(_OLD_OFFICE_MARK):
        raise InputError(f"{name}: it is an .xls file or has a password; save it as plain .xlsx")
    try:
        return data.decode("utf-8-sig")
    except UnicodeDecodeError:
        dumps.refuse_known_format(data[:8].decode("latin-1"))
        raise InputError(f"{name}: it is not UTF-8 text; save it as CSV UTF-8") from None


def contents_of(file: bytes | str, reading: Reading) -> Contents:
    """The tables and notes in a zip's bytes, or in any other file's text."""
    if isinstance(file, bytes):
        return _zip_contents(file, reading)
    text, mapping = file.removeprefix("\ufeff"), reading.mapping
    if is_dot(text):
        return dot_contents(text, mapping)
    if GRAPHML.search(start := text[:_START]):
        return graphml_contents(text, mapping)
    check_rows(max(text.count("\n"), text.count("\r")))
    if dumps.IBNETDISCOVER.search(start):
        return dumps.ibnetdiscover_contents(text, mapping)
    if CONTAINERLAB.search(start):
        return containerlab_contents(text, mapping)
    dumps.refuse_known_format(start)
    return _csv_contents(text, reading)


def check_rows(rows: int) -> None:
    if rows > cable_list.MAX_CABLE_LIST_LINKS:
        raise refusal(f"it has more than {cable_list.MAX_CABLE_LIST_LINKS:,} rows")


def _zip_contents(data: bytes, reading: Reading) -> Contents:
    """The tables and notes in a workbook, or in the files that `export` has zipped."""
    try:
        archive = zipfile.ZipFile(io.BytesIO(data))
        if sum(each.file_size for each in archive.infolist()) > MAX_UNPACKED_BYTES:
            raise refusal(f"unpacked, it is larger than {MAX_UNPACKED_BYTES // 2**20} MiB")
        if "xl/workbook.xml" in (names := archive.namelist()):
            return _workbook_contents(data, archive, reading)
        names = ["cables.csv"] if {"cables.csv", "devices.csv"} <= set(names) else names
        if len(names) != 1 or not names[0].endswith(_EXPORTED):
            raise refusal("it is a zip, but neither a workbook nor for NetBox; save it as .xlsx")
        if archive.getinfo(names[0]).file_size > (most := cable_list.MAX_CABLE_LIST_BYTES):
            raise refusal(f"unpacked, it is larger than {most // 2**20} MiB")
        return contents_of(text_of(archive.read(names[0]), shown(names[0])), reading)
    except (*_BADLY_PACKED, csv.Error, EOFError, RuntimeError, ValueError) as error:
        raise refusal(f"the file is damaged ({error}); save or send it again") from None


def _csv_contents(text: str, reading: Reading) -> Contents:
    """The separator is the first with which some row is a header, or else the commonest."""
    if sum(map(text.count, DELIMITERS)) > MOST_CELLS:
        raise refusal(f"it has more than {MOST_CELLS:,} cells")
    start = list(islice(io.StringIO(text[:_START], newline=""), ROWS_BEFORE_HEADER))

    def evidence(delimiter: str) -> tuple[bool, int]:
        rows = [
            next(csv.reader([each], delimiter=delimiter, skipinitialspace=True)) for each in start
        ]
        return any(headers_in(row, len(row), reading.mapping) for row in rows), sum(map(len, rows))

    whole, delimiter = io.StringIO(text, newline=""), max(DELIMITERS, key=evidence)
    reader = csv.reader(whole, delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        rows = list(reader)
    except csv.Error as error:
        raise refusal(
            f"at line {reader.line_num} it is not valid CSV ({error}); check its quotation marks"
        ) from None
    rewrite_netbox(rows, contents := Contents())
    contents.tables, loose = tables_in(rows, "", reading.mapping)
    if not contents.tables:
        contents.tables, loose = tables_in(rows, "", _with_likely_columns(loose, reading))
    contents.remarks += _remarks(loose)
    return contents


def _workbook_contents(data: bytes, archive: zipfile.ZipFile, reading: Reading) -> Contents:
    """Every visible sheet that has a header is read, unless the mapping chooses the sheets."""
    from fabricsearch.importing.workbook import sheets_of

    mapping, contents = reading.mapping, Contents()
    wanted, sheets = set(map(plain_name, mapping.sheets)), list(sheets_of(data, archive))
    check_rows(sum(sum(map(any, sheet.rows)) for sheet in sheets))
    if missing := wanted - {plain_name(sheet.name) for sheet in sheets}:
        raise refusal(f"the workbook has no sheet {shown(min(missing))}, which the mapping names")
    chosen = [s for s in sheets if (plain_name(s.name) in wanted if wanted else not s.hidden)]
    for sheet in chosen:
        rewrite_netbox(sheet.rows, contents)
    found = {sheet.name: tables_in(sheet.rows, sheet.name, mapping) for sheet in chosen}
    bare = [name for name, (tables, _) in found.items() if not tables]
    if len(bare) == len(found) or (wanted and bare):
        loose = max((found[name][1] for name in bare), key=len, default=[])
        mapping = _with_likely_columns(loose, reading)
        found = {sheet.name: tables_in(sheet.rows, sheet.name, mapping) for sheet in chosen}
    for sheet in sheets:
        tables, loose = found.get(sheet.name, ([], []))
        contents.tables += tables
        if tables:
            contents.remarks += _remarks(loose)
            contents.remarks += sheet.remarks({at for t in tables for at in t.header[1:3]})
        else:
            lines = [Line(str(at), row) for at, row in enumerate(sheet.rows, 1) if any(row)]
            contents.remarks += _remarks(lines, sheet.name)
    return contents


def _remarks(lines: list[Line], sheet: str = "") -> list[Remark]:
    texts = (line.joined(range(len(line.cells)), " ") for line in lines)
    return [Remark(f"line {ln.place}", text, sheet) for ln, text in zip(lines, texts, strict=True)]


def _with_likely_columns(lines: list[Line], reading: Reading) -> Mapping:
    """For rows under no known header. It is refused unless their cells suggest the columns."""
    first = next((",".join(line.cells) for line in lines), "")
    columns = likely_columns(lines)
    if columns and not reading.mapping.columns:
        reading.ask(
            f"No header is known. Which columns are the two devices, their ports and the speed? "
            f"Line {lines[0].place} is {shown(first)}.",
            "columns",
            columns,
        )
        return reading.proposed
    if not first:
        raise refusal("it needs a header row with the columns a, b and gbps, and rows below it")
    raise refusal(
        "it needs a header row with the columns a, b and gbps, or with two devices and their ports "
        f"as in `Host, Port, Switch, Port`, but line {lines[0].place} is {shown(first)}. List "
        "other titles under a mapping's `columns`, in that order"
    )
