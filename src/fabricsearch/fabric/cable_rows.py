"""Split a cable list's text into rows, and find what each column holds."""

import csv
import io
import re
from collections.abc import Iterator
from typing import NamedTuple

from fabricsearch.fabric.errors import Unbuildable

_COLUMNS = ("a", "b", "gbps")
DELIMITERS = ",;\t|"
LINES_BEFORE_HEADER = 20
COUNT_WORDS = frozenset(
    ("quantity", "quantities", "qty", "count", "cnt", "amount", "pcs", "pieces", "multiplicity")
) | {"links", "cables", "connections", "uplinks", "nlinks", "numlinks", "linkcount", "cablecount"}
COUNT_FILLERS = frozenset(("of", "number", "num", "no", "n", "link", "cable", "parallel"))


class Row(NamedTuple):
    """A row's cells, as written. One whose column is missing is empty."""

    line: int | str
    """Or another way to find it, such as `7 of 'Links'`."""
    a: str
    b: str
    gbps: str
    a_port: str = ""
    b_port: str = ""
    quantity: str = ""
    a_label: str = ""
    b_label: str = ""


def cable_rows(text: str, literal: bool) -> Iterator[Row]:
    """Each row that is not blank. If `literal`, only the columns a, b and gbps are read."""
    lines = io.StringIO(text.removeprefix("\ufeff"), newline="")
    line = 0
    try:
        skipped, delimiter, header = _find_header(lines)
        columns = _columns(header, skipped, literal)
        padding = [""] * len(header)
        reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
        line = skipped
        for row in reader:
            line = skipped + reader.line_num
            if not literal and len(row) > len(header):
                check_surplus(row[len(header) :], line)
            if "".join(row).strip():
                row += padding
                yield Row(line, *[row[column] for column in columns])
    except csv.Error as error:
        raise refusal(
            f"after line {line} it is not valid CSV ({error}); check its quotation marks"
        ) from None


def _find_header(lines: io.StringIO) -> tuple[int, str, list[str]]:
    start = ""
    for number in range(1, LINES_BEFORE_HEADER + 1):
        line = lines.readline()
        start += line[:200]
        for delimiter in DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
            header = [cell.strip().casefold() for cell in cells]
            if all(name in header for name in _COLUMNS):
                return number, delimiter, header
    first = next((line for line in start.splitlines() if line.strip()), "")
    found = f"it begins {shown(first)}" if first else "it is empty"
    raise refusal(
        f"it needs a header row with the columns a, b and gbps, but {found}. Give one row a link, "
        "such as gpu0,leaf-1,400, with each GPU named by its rank and not by its host and NIC"
    )


def _columns(header: list[str], line: int, literal: bool) -> list[int]:
    """Where each of a `Row`'s cells is; -1, which is padding, if it has no column."""
    names = header if literal else [column_name(cell, line) for cell in header]
    wanted = _COLUMNS if literal else Row._fields[1:]
    for name in wanted:
        if not name.endswith("_label") and names.count(name) > 1:
            raise refusal(f"line {line}: there are two columns named {name}, or meaning that")
    return [names.index(name) if name in names else -1 for name in wanted]


def column_name(cell: str, line: int | str) -> str:
    """The field of `Row` that a header's cell, in lower case, stands for; or else the cell."""
    words = set(re.findall(r"[a-z]+", cell))
    if words & COUNT_WORDS:
        if words - COUNT_WORDS - COUNT_FILLERS:
            raise refusal(
                f"line {line}: the column {shown(cell)} may be each row's number of links; "
                "name it quantity if it is, and remove it if not"
            )
        return "quantity"
    spelled = (name for name in Row._fields if "_" in name and words == set(name.split("_")))
    return next(spelled, cell)


def check_surplus(cells: list[str], line: int | str) -> None:
    """Refuse a number among the cells beyond the header's last."""
    if number := next((cell for cell in cells if cell.strip().isdecimal()), None):
        raise refusal(
            f"line {line}: {shown(number)} stands in a column that the header does not name; "
            "name it quantity if it is the row's number of links"
        )


def shown(cell: str) -> str:
    """A user's text, short and safe to print."""
    return repr(cell.strip()[:60])


def refusal(problem: str) -> Unbuildable:
    """The error for a cable list that is not read."""
    return Unbuildable("cable_list", f"cable list: {problem}")
