"""Records that print briefly: as text at a prompt, and as tables in a notebook."""

from collections.abc import Iterator
from html import escape

from msgspec import Struct

from fabricsearch.prose.document import Section, Table
from fabricsearch.prose.text import printable

_MOST_ROWS = 20


class Shown(Struct, frozen=True):
    """Its fields have all that it leaves out."""

    def sections(self) -> list[Section]:
        """What it prints as."""
        raise NotImplementedError

    def __repr__(self) -> str:
        return "\n\n".join("\n".join(map(printable, _lines(each))) for each in self.sections())

    def _repr_html_(self) -> str:
        return "".join(part for each in self.sections() for part in _html(each))


def _rows(table: Table | None) -> list[list[str]]:
    """With the titles first, and without the middle of a long table."""
    if not (table and table.rows):
        return []
    rows, half = table.rows, _MOST_ROWS // 2
    if len(rows) > _MOST_ROWS:
        gap = [f"({len(rows) - _MOST_ROWS:,} more)", *[""] * (len(table.columns) - 1)]
        rows = [*rows[:half], gap, *rows[-half:]]
    return [table.columns, *rows, *filter(None, [table.total])]


def _lines(section: Section) -> Iterator[str]:
    yield from (section.title, *section.sentences)
    rows, words = _rows(section.table), section.table.words if section.table else ()
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        cells = enumerate(zip(row, widths, strict=True))
        yield "  ".join(c.ljust(w) if n in words else c.rjust(w) for n, (c, w) in cells).rstrip()


def _html(section: Section) -> Iterator[str]:
    def tagged(tag: str, words: str) -> str:
        return f"<{tag}>{escape(printable(words))}</{tag}>"

    yield tagged("h4", section.title)
    yield from (tagged("p", sentence) for sentence in section.sentences)
    if rows := _rows(section.table):
        cells = ("".join(tagged("td" if n else "th", c) for c in row) for n, row in enumerate(rows))
        yield f"<table><tr>{'</tr><tr>'.join(cells)}</tr></table>"
