"""Lost rows may leave a regular wiring, but the rest of the file may still speak of them."""

import re
from collections import Counter
from functools import cache

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import shown
from fabricsearch.importing.cells import links_of
from fabricsearch.importing.known import KnownDevices, has_number, key_of
from fabricsearch.importing.mapping import Mapping, pattern_of, question
from fabricsearch.importing.tables import Cable, Contents, Line, Table

_AND_SO_ON = re.compile(r"[.…⋮ ]*(\.\.\.|…|⋮|etc|usw|and so on)[.… ]*", re.I)
_MANY = "([0-9]{1,7}|[0-9]{1,3},[0-9]{3})"
_TOTAL = re.compile(
    rf"\W*total\W*(?:(?:number of )?(?:cables|links)\W*{_MANY}|{_MANY} (?:cables|links))", re.I
)
_ONE_NUMBER = re.compile(
    r"(?:[^\W\d]+[ :=]+){0,3}([0-9]{2,7}|[0-9]{1,3}[,. ][0-9]{3})(?: (?!m$|ft$|k?w$)[^\W\d]+){0,2}",
    re.I,
)
"""A few words in any language, and a number with no unit."""
_OTHER_COUNT = re.compile(
    r"\b(length|ports|optics|transceivers|modules|gpus|nics|price|cost|power|watts|weight)\b|"
    r"^(?!.*(cables|links)).*\b(drawing|order|quote|project|ticket|ref|reference|invoice)\b",
    re.I,
)
_SERIAL = re.compile(r"(\D{0,20})([0-9]{1,9})")
_YEARS, _SPEEDS = range(2000, 2100), (200, 400, 800, 1600)


def check_no_ellipsis(cables: list[Cable], mapping: Mapping) -> None:
    is_ellipsis = cache(lambda cell: _AND_SO_ON.fullmatch(cell[:100]))
    for cable in cables:
        if is_ellipsis(cable.a) or is_ellipsis(cable.b):
            raise _ask(cable.row, "may stand for rows that are not written out", mapping)


def check_totals(contents: Contents, found: list[Cable], links: int, mapping: Mapping) -> None:
    """`found` are the rows that the mapping keeps, of which `links` are the fabric's."""
    own = [cable.row for cable in found if cable.a[:5].lower() == "total"]
    is_whole = not (mapping.ignore or mapping.skip_rows or mapping.sheets or mapping.skip_remarks)
    loose = [line for lines in contents.loose.values() for line in lines] if is_whole else []
    for line in (*own, *loose):
        if total := _TOTAL.fullmatch(" ".join(line.cells).strip()[:200]):
            said = int((total[1] or total[2]).replace(",", ""))
            if said > max(links, len(found) - bool(own)):
                raise _ask(line, f"counts {said:,} cables, but there are {links:,}", mapping)


def check_numbering(
    contents: Contents, found: list[Cable], kept: list[Cable], upper: set[str], mapping: Mapping
) -> None:
    """No count of the rows may exceed them by just the cables of some `upper` switches.

    A count is a number that stands almost alone on its line, or a column that numbers the rows.
    """
    name, links = cache(plain_name), Counter[str]()
    for cable in kept:
        links.update(dict.fromkeys(upper & {name(cable.a), name(cable.b)}, links_of(cable)))
    if not links:
        return
    [(each, _)] = Counter(links.values()).most_common(1)
    losses = range(each, links.total() + 1, each)
    has_bundles = sum(map(links_of, kept)) > len({id(cable.row) for cable in kept})
    for table in () if has_bundles else contents.tables:  # A bundle may have its first's number.
        for column in table.header.having("unknown", "harmless"):
            gaps = _gaps(table, column, losses[-1])
            if gaps and _starts_the_uplinks(kept, table, column, gaps, upper):
                continue
            # Scattered rows leave no gap for the last of them.
            are_scattered = gaps and gaps[-1] - gaps[0] >= len(gaps) >= each / 2
            if are_scattered or len(gaps) in losses:
                raise question(
                    f"the column {shown(title := table.header.name(column))} numbers the rows, and "
                    f"skips {len(gaps):,} numbers from {gaps[0]} on, so rows may be lost. "
                    "Add them. If none is lost, leave the column out",
                    "skip_columns",
                    [*mapping.skip_columns, title],
                )
    if mapping.ignore or mapping.skip_rows or mapping.sheets or mapping.skip_remarks:
        return
    rows = sum(bool(cable.a and cable.b) for cable in found)
    totals = {rows, sum(map(links_of, kept))}
    lines = [cable.row for cable in found if not (cable.a and cable.b)]
    for line in (*lines, *(line for own in contents.loose.values() for line in own)):
        said = _lone_number(line)
        if said not in totals and any(said - total in losses for total in totals):
            problem = f"may count {said:,} cables, but there are {max(totals):,}"
            raise question(
                f"line {line.place} {problem}, so some may be lost. Add them. If that number is "
                "about something else, pass over it",
                "skip_remarks",
                True,
            )


def _gaps(table: Table, column: int, most: int) -> list[int]:
    """The numbers that a column skips, if it counts up from 0 or 1 and skips at `most` so many."""
    cells = [cell for line in table.lines if (cell := line.cell(column)) and cell != line.heading]
    if len(set(cells)) < max(len(cells), len(table.lines) // 2, 1):
        return []
    serials = [each for each in map(_SERIAL.fullmatch, cells) if each]
    if len(serials) < len(cells) or len({each[1] for each in serials}) > 1:
        return []
    numbers = {int(each[2]) for each in serials}
    is_count = min(numbers) <= 1 and max(numbers) <= len(numbers) + most
    return sorted(set(range(1, max(numbers))) - numbers) if is_count else []


def _starts_the_uplinks(
    kept: list[Cable], table: Table, column: int, gaps: list[int], upper: set[str]
) -> bool:
    """Uplinks may have a range of numbers of their own. A lost first spine shows in the names."""
    if gaps[-1] - gaps[0] >= len(gaps) or not all(map(has_number, upper)):
        return False
    name = cache(plain_name)
    rows = ((c, _SERIAL.fullmatch(c.row.cell(column))) for c in kept if c.table is table)
    return all(
        upper.isdisjoint((name(cable.a), name(cable.b))) == (int(serial[2]) < gaps[0])
        for cable, serial in rows
        if serial
    )


def _lone_number(line: Line) -> int:
    """0 if it has none, or one that is more likely a year, a speed or that of something else."""
    found = _ONE_NUMBER.fullmatch(text := " ".join(" ".join(line.cells).split())[:200])
    number = int(re.sub(r"\D", "", found[1])) if found and not _OTHER_COUNT.search(text) else 0
    return 0 if (number in _YEARS or number in _SPEEDS) and "total" not in text.lower() else number


def check_listed_switches(
    contents: Contents, found: list[Cable], upper: set[str], mapping: Mapping
) -> None:
    """A device that is named like the `upper` switches, which have no GPU, must be in some row."""
    listed = {cell for lines in contents.loose.values() for line in lines for cell in line.cells}
    known, is_ignored = KnownDevices(upper), pattern_of(mapping.ignore).match
    like = [each for each in sorted(listed | {*contents.nodes}) if known.has_like(each)]
    like = [each for each in like if not (known.has(each) or is_ignored(plain_name(each)))]
    ends = {end for cable in found for end in (cable.a, cable.b)} if like else ()
    in_rows = set(map(key_of, ends))
    if lost := [each.strip() for each in like if key_of(each) not in in_rows]:
        raise question(
            f"it lists {shown(lost[0])}, which has no cable, so its rows may be lost. Add them. If "
            "it is no part of this fabric, leave it out",
            "ignore",
            [*mapping.ignore, *lost[:100]],
        )


def _ask(line: Line, problem: str, mapping: Mapping) -> Exception:
    return question(
        f"line {line.place} {problem}. Give every cable a row. If none is lost, leave it out",
        "skip_rows",
        [*mapping.skip_rows, f"line={line.place}"],
    )
