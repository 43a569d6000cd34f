"""Lost rows may leave a regular wiring, but the rest of the file may still speak of them."""

import re
from functools import cache

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import shown
from fabricsearch.fabric.sheets.known import KnownDevices, key_of
from fabricsearch.fabric.sheets.mapping import Mapping, pattern_of, question
from fabricsearch.fabric.sheets.tables import Cable, Contents, Line

_AND_SO_ON = re.compile(r"[.…⋮ ]*(\.\.\.|…|⋮|etc|usw|and so on)[.… ]*", re.I)
_MANY = "([0-9]{1,7}|[0-9]{1,3},[0-9]{3})"
_TOTAL = re.compile(
    rf"\W*total\W*(?:(?:number of )?(?:cables|links)\W*{_MANY}|{_MANY} (?:cables|links))", re.I
)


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
