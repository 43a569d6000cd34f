"""What the terminal and the pages both show: sections of plain sentences and tables."""

from msgspec import Struct


class Table(Struct, frozen=True):
    """Cells of plain text. Columns named in `words` align left, and all others right."""

    columns: list[str]
    rows: list[list[str]]
    words: tuple[int, ...] = (0,)
    total: list[str] | None = None
    keys: list[str] | None = None
    """The wiring of each row, which a page offers to open."""


class Section(Struct, frozen=True):
    """A heading, some sentences, and perhaps a table."""

    title: str
    sentences: list[str]
    table: Table | None = None
    key: str | None = None
    """The one wiring that it is about."""
