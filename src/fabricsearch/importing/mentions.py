"""Speeds in text that is not read as one. They never set a link's, and may raise a question."""

import re
import textwrap
from collections import defaultdict
from collections.abc import Collection, Iterator
from fractions import Fraction
from itertools import pairwise

from fabricsearch.fabric.cable_list import some
from fabricsearch.fabric.cable_rows import shown
from fabricsearch.fabric.cable_speeds import (
    USUAL_GBPS,
    amount_of,
    branches_in,
    branches_speeds_in,
    links_speeds_in,
    names_split,
    possible_amount,
    speeds_in,
    unit_in,
)
from fabricsearch.importing import hints
from fabricsearch.importing.columns import Header
from fabricsearch.importing.mapping import LONGEST_QUOTE, Revised
from fabricsearch.importing.names import groups
from fabricsearch.importing.reading import Reading
from fabricsearch.importing.remarks import ask_about_notes
from fabricsearch.importing.speeds import cable_speeds
from fabricsearch.importing.tables import Cable, Contents, Remark

_IN_A_PORT = re.compile(r"(?<![0-9])([0-9]{2,4})g", re.I)
_SPELT_IN_A_PORT = re.compile(r"[a-z]gig", re.I)
_WIDTH = re.compile(r"([1248]) ?x", re.I)
_FULL_WIDTH = re.compile(r"4 ?x", re.I)
_NO_SPLIT = re.compile(
    r"n|no|none|n/?a|false|straight|direct|0|1 ?x|1 ?[:x] ?1|[-\u2013\u2014]+", re.I
)
_PER_SECOND = re.compile(r"bps|/s", re.I)
_ANOTHER_UNIT = re.compile(r"[(\[](?:[cm]?m|ft)[)\]]|[%$\xa3\u20ac]")
_SPELT = Fraction(0)
"""Stands for a speed whose number is in words, which could be any."""


def ask_about_lanes(contents: Contents, reading: Reading) -> None:
    """This needs no row to be sound, so it is asked even of a file that must be mended first."""
    for table in contents.tables:
        hinted = _unlabelled(table.header, reading) if reading.mapping.needs_hints_of_speeds else []
        for column in _unread(table.header, reading):
            title = table.header.name(column)
            firsts = {line.cell(column): line.place for line in table.lines[::-1]}
            filled = firsts.keys() - {""}
            is_whole = not reading.mapping.needs_hints and all(map(_FULL_WIDTH.fullmatch, filled))
            cells = sorted(_of_lanes(title, filled, column in hinted and not is_whole))
            if listed := [f"line {firsts[cell]} has {shown(cell)}" for cell in cells]:
                reading.ask(
                    f"Lanes are not read, and {some(listed)} in the column {shown(title)}. "
                    "Does each link run at its full speed? If not, mend its speed.",
                    "skip_columns",
                    [title],
                )


def _of_lanes(title: str, cells: set[str], may_hint: bool) -> set[str]:
    """A port's half width, `2x`, shows by its form alone. A split with no speed may halve any."""
    widths = {cell: width[1] for cell in cells if (width := _WIDTH.fullmatch(cell))}
    if may_hint and hints.names_lanes(title):
        return cells
    if "2" in widths.values():
        return set(widths)
    return {
        cell
        for cell in (cells if may_hint else ())
        if not _NO_SPLIT.fullmatch(cell)
        if hints.names_lanes(cell)
        or ((names_split(title) or branches_in(cell, title)) and not links_speeds_in(cell))
    }


def ask_about_other_speeds(cables: list[Cable], speeds: list[int], reading: Reading) -> None:
    """A stated speed may be a cage's or a port's highest, if an unread column has a lower one."""
    parts, is_revised = cable_speeds(reading), isinstance(reading.mapping, Revised)
    for rows in groups(zip(cables, speeds, strict=True), lambda each: each[0].table):
        header = rows[0][0].table.header
        unlabelled = _unlabelled(header, reading)
        for column in _unread(header, reading):
            title = header.name(column)
            cells = {(cable.row.cell(column), gbps): cable for cable, gbps in rows[::-1] if gbps}
            may_be_bare = column in unlabelled or unit_in(title)[0]
            amounts = _amounts(title, cells, reading) if may_be_bare else {}
            doubts = []
            for cell, gbps in cells:
                said = {parts[n]} if (n := reading.name(cell)) in parts else links_speeds_in(cell)
                least = min(USUAL_GBPS & {*said, *branches_speeds_in(cell, title)}, default=gbps)
                amount = amounts.get(cell, gbps)
                if min(least, amount) < gbps or (is_revised and amount != gbps):
                    doubts.append((min(least, amount) / gbps, cell, gbps))
            if doubts:
                _, cell, gbps = min(doubts)
                reading.ask(
                    f"Line {cells[cell, gbps].line} has {shown(cell)} in the column "
                    f"{shown(title)}, which is not read. Does its link run at {gbps}G? If not, "
                    "mend its speed.",
                    "skip_columns",
                    [title],
                )


def _amounts(
    title: str, cells: Collection[tuple[str, int]], reading: Reading
) -> dict[str, Fraction]:
    """Each cell's speed, if its column may be one of speeds by its unit, numbers or title.

    A cell comes with its row's speed. Numbers far below that, as a VLAN's 100 is, are too little
    to refuse a confirmed mapping.
    """
    unit, may_hint = unit_in(title)[0], reading.mapping.needs_hints_of_speeds
    amounts = {cell: amount for cell, _ in cells if (amount := possible_amount(cell, unit))}
    usual = [amount in USUAL_GBPS for amount in amounts.values()]
    if unit and (any(usual) or _PER_SECOND.search(title)):
        return amounts
    if hints.names_speed(title):
        return amounts if may_hint or all(usual) else {}
    if not all(usual) or _ANOTHER_UNIT.search(title) or hints.names_no_speed(title):
        return {}
    is_near = any(2 * amounts.get(cell, 0) >= gbps for cell, gbps in cells)
    return amounts if may_hint or is_near else {}


def ask_about_lower_speeds(
    contents: Contents, cables: list[Cable], speeds: list[int], reading: Reading
) -> None:
    """A note may overrule the stated `speeds` with a lower one.

    A heading or a sheet's name speaks of its own rows. An attribute of speeds may have just those.
    """
    of_rows, stated = defaultdict[str, set[int]](set), set(filter(None, speeds))
    for cable, gbps in zip(cables, speeds, strict=True):
        of_rows[cable.table.sheet].add(gbps)
        of_rows[cable.row.heading].add(gbps)
    notes = {
        remark: (links_speeds_in(remark.text) or said) | branches_speeds_in(remark.text)
        for remark, said in (_outside_rows(contents) if stated else ())
    }
    agreeing = {
        _place(*attribute)
        for attribute, values in contents.attributes.items()
        if len(values) == len(stated) and set(map(amount_of, values)) == stated
    }
    lower = [
        remark
        for remark, said in notes.items()
        if min(said) < max(of_rows.get(remark.text, stated)) and remark.place not in agreeing
    ]
    question = (
        "A note has a lower speed than some rows: {}. Do the rows' speeds hold? If not, mend them."
    )
    ask_about_notes(question, lower, reading)


def mentions(contents: Contents, cables: list[Cable], reading: Reading) -> dict[Fraction, str]:
    """Each usual speed that stands anywhere that is not read as one, with the text that has it."""
    found: dict[Fraction, str] = {}
    for port in sorted({port for cable in cables for port in (cable.a_port, cable.b_port)}):
        found |= dict.fromkeys(USUAL_GBPS & {*map(Fraction, _IN_A_PORT.findall(port))}, port)
        if _SPELT_IN_A_PORT.search(port):
            found[_SPELT] = port
    for table in contents.tables:
        for column in _unread(table.header, reading):
            cells, title = {line.cell(column) for line in table.lines}, table.header.name(column)
            for text, said in _under(title, cells, table.header.roles[column] == "unread"):
                found |= dict.fromkeys(said, text)
    for remark, said in _outside_rows(contents):
        found |= dict.fromkeys(said, remark.text)
    return found


def _unread(header: Header, reading: Reading) -> list[int]:
    """That a column said nothing in an earlier revision does not show what it says now."""
    skipped = ["skipped"] * isinstance(reading.mapping, Revised)
    return header.having("unread", "label", "bookkeeping", *skipped)


def _unlabelled(header: Header, reading: Reading) -> list[int]:
    """Those of the `_unread` whose numbers may be lanes or speeds, as a length's are not."""
    return [
        at
        for at in _unread(header, reading)
        if header.roles[at] == "unread"
        or (header.roles[at] == "skipped" and hints.role_of(header.name(at)[:100]) != "label")
    ]


def _outside_rows(contents: Contents) -> Iterator[tuple[Remark, frozenset[Fraction]]]:
    sheets = dict.fromkeys(Remark("a sheet's name", table.sheet) for table in contents.tables)
    for remark in (*sheets, *contents.remarks):
        place = f"{remark.place} of {shown(remark.sheet)}" if remark.sheet else remark.place
        yield from ((Remark(place, text), said) for text, said in _in(remark.text))
    for (owner, name), values in contents.attributes.items():
        place = _place(owner, name)
        may_be_bare = hints.names_speed(name) or bool(unit_in(name)[0])
        yield from ((Remark(place, t), said) for t, said in _under(name, values, may_be_bare))


def _place(owner: str, attribute: str) -> str:
    return f"{shown(attribute)} of the {owner}"


def _under(
    title: str, values: Collection[str], may_be_bare: bool
) -> Iterator[tuple[str, frozenset[Fraction]]]:
    """Numbers with no unit may be speeds if they are few."""
    for value in sorted(values) if may_be_bare and len(values) <= len(USUAL_GBPS) else ():
        if (amount := possible_amount(value, unit_in(title)[0])) and amount in USUAL_GBPS:
            yield f"{title}: {value}", frozenset([amount])
    for text in (title, *sorted(values)):
        yield from _in(text)


def _in(text: str) -> Iterator[tuple[str, frozenset[Fraction]]]:
    """A long text is read in overlapping passages, which are short enough to be quoted."""
    lines = textwrap.wrap(text, LONGEST_QUOTE // 4) if len(text) > LONGEST_QUOTE else [text]
    for passage in map(" ".join, pairwise(lines)) if lines[1:] else lines:
        if said := USUAL_GBPS & speeds_in(passage):
            yield passage, said
