"""One name in two planes, pods or racks may be two switches.

Where it has ports, two would use the same ones, and that is refused already.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from functools import cache

from fabricsearch.fabric.cable_list import plain_name, plain_port
from fabricsearch.fabric.cable_rows import shown
from fabricsearch.importing.columns import Header, words_of
from fabricsearch.importing.mapping import Mapping, pattern_of, question
from fabricsearch.importing.tables import Cable

_PLANES = {"plane", "fabric"}
PLACES = _PLANES | {"pod", "su", "rack", "cabinet", "row", "hall", "room", "site", "location"}
PLACES |= {"zone", "block", "building", "floor", "group", "cell", "island", "rail"}
_NAMED = re.compile(
    rf"(?<![a-z])({'|'.join(sorted(PLACES))})[\s_#-]*([0-9]+|(?<![a-z])[a-z])(?![a-z0-9])", re.I
)

_Row = tuple[Cable, str, tuple[int, ...]]
"""A cable, its place, and which of its ends are surely there."""


def check_places(cables: list[Cable], hosts: set[str], upper: set[str], mapping: Mapping) -> None:
    """One pair of names has one place, and an `upper` switch, which has no GPU, has one plane."""
    name, port = cache(plain_name), cache(plain_port)
    is_meant = cache(pattern_of(mapping.switches).match)
    bare = [cable for cable in cables if not (port(cable.a_port) and port(cable.b_port))]
    for (word, _), rows in _by_place(bare).items():
        places: dict[tuple[str, str], dict[str, Cable]] = defaultdict(dict)
        for cable, place, sure in rows:
            for end, (device, at) in enumerate(cable.ends):
                own, peer = name(device), name(cable.ends[1 - end][0])
                if not (port(at) or own in hosts or is_meant(own) or (sure and end not in sure)):
                    has_one = sure or (word in _PLANES and own in upper)
                    places[own, "" if has_one else peer].setdefault(place, cable)
        doubts = {own: each for (own, _), each in places.items() if len(each) > 1}
        for device in sorted(doubts, key=lambda each: each not in upper)[:1]:
            (one, first), (other, second), *_ = doubts[device].items()
            raise question(
                f"{shown(device)} is in {word} {shown(one)} on line {first.line}, and in "
                f"{shown(other)} on line {second.line}. If those are two switches, give each a "
                "name of its own. If not, a name means one switch",
                "switches",
                [*mapping.switches, *sorted(doubts)] if len(doubts) <= 100 else ["*"],
            )


def _by_place(cables: list[Cable]) -> dict[tuple[str, object], list[_Row]]:
    """For each word for a place and where it stands, the rows that have such a place."""
    found: dict[tuple[str, object], list[_Row]] = defaultdict(list)
    columns, named = cache(lambda table: [*_columns(table.header)]), cache(_named_in)
    for cable in cables:
        texts = [cable.table.sheet, cable.row.heading]
        for column, word, sure in columns(cable.table):
            if not word:
                texts.append(cable.row.cell(column))
            elif place := plain_port(cell := cable.row.cell(column)):
                where = "end" if sure else cable.table.header.name(column)
                found[word, where].append(
                    (cable, place if cell[:1].isdigit() else cell.upper(), sure)
                )
        for word, place in {each for text in texts for each in named(text)}:
            found[word, None].append((cable, place, ()))
    return found


def _columns(header: Header) -> Iterator[tuple[int, str, tuple[int, ...]]]:
    """Each that may give a place, the word for that in its title, and the end that it names."""
    a, b = (words_of(header.name(at)) for at in header.ends[::2])
    for column in header.having("harmless", "network", "note", "unknown"):
        words = words_of(header.name(column))
        sure = tuple(end for end, own in enumerate((a - b, b - a)) if own & words)
        is_place = len(words & PLACES) == 1 and not words & {"u", "ru", "unit", "position"}
        yield column, min(words & PLACES) if is_place else "", sure


def _named_in(text: str) -> list[tuple[str, str]]:
    """As in `Uplinks, plane B`. Words that name two, as `rack 1 to rack 9` does, give no place."""
    found = [(each[1].lower(), each[2].upper()) for each in _NAMED.finditer(text[:200])]
    return found if len(dict(found)) == len(found) else []
