"""The lines above a converted list's header, which say how its file was read."""

import csv
import re
from itertools import takewhile

from fabricsearch.campaign.harmless import printable
from fabricsearch.fabric.cable_rows import LINES_BEFORE_HEADER
from fabricsearch.fabric.design import CableList, Design

NOTE_MARK = "# Inferred: "
NOT_CHECKED = (
    "Counts not checked. A list that has lost rows looks like a cheaper one, so give the quote's "
    "numbers of switches and links: to `fabricsearch import`, on the page, or as a mapping's "
    "`expect`."
)

_CHECKED = re.compile(
    r"Counts checked: ([0-9]{1,9}) switches and ([0-9]{1,9}) links, as expected\."
)


def inferred(design: Design) -> list[str]:
    """How a cable list was read, ending with whether its counts were checked."""
    if not isinstance(design, CableList) or not design.csv:
        return []
    notes = stored_notes(design)
    return notes if checked_counts(notes) else [*notes, NOT_CHECKED]


def counts_checked(design: Design) -> bool:
    """Whether a cable list says that it has the counts which its user expected."""
    return bool(checked_counts(stored_notes(design)))


def stored_notes(design: Design) -> list[str]:
    """How a cable list was read when it was first sent."""
    if not isinstance(design, CableList) or not design.csv.startswith(f'"{NOTE_MARK}'):
        return []
    rows = csv.reader(design.csv[: 2**16].splitlines()[:LINES_BEFORE_HEADER])
    notes = takewhile(lambda row: len(row) == 1 and row[0].startswith(NOTE_MARK), rows)
    return [printable(row[0].removeprefix(NOTE_MARK)) for row in notes]


def checked_note(switches: int, links: int) -> str:
    return f"Counts checked: {switches} switches and {links} links, as expected."


def checked_counts(notes: list[str]) -> tuple[int, int] | None:
    """The switches and links of a `checked_note`."""
    found = next(filter(None, map(_CHECKED.fullmatch, notes)), None)
    return (int(found[1]), int(found[2])) if found else None
