"""Speeds as people write them. A unit is part of its number."""

import re
from collections.abc import Iterator
from contextlib import suppress
from fractions import Fraction

from pydantic import TypeAdapter

from fabricsearch.campaign.fields import Gbps, speed_in_gbps
from fabricsearch.fabric.cable_rows import shown

MOST_GBPS = 1_000_000
USUAL_GBPS = frozenset(map(Fraction, (25, 40, 50, 100, 200, 400, 800, 1600, 3200)))

_INFINIBAND_GBPS = {"edr": 100, "hdr": 200, "ndr": 400, "xdr": 800}
"""Of a port of four lanes. One of two lanes is written as in NDR200."""
_MODULE_GBPS = {"28": 100, "56": 200, "112": 400}
_MODULE = re.compile(r"qsfp-?(28|56|112)(?![0-9]|-?dd)", re.I)
_GENERATION = r"(?:4\s*x[\s_-]*)?(?P<name>[ehnx]dr)(?:[\s_-]*(?P<rate>[0-9]{3})(?![0-9]) ?g?)?"
_NAMED = re.compile(rf"(?<![a-z0-9]){_GENERATION}(?: ?4x)?(?![a-z0-9])", re.I)
_UNIT = (
    r"(?P<prefix>[kmgt])(?:iga|ega|era|ig)?[ -]?"
    r"(?P<rest>(?:bytes?|bits?|b|o)(?:ps|/s(?:ec)?)?|b?e|base[-\w]*|)(?![a-z])"
)
_NUMBER = r"(?P<number>[0-9]{1,12}(?:\.[0-9]{1,6})?)"
_AMOUNT = re.compile(
    rf"(?<![\w.,])(?:(?P<times>[0-9]{{1,2}}) ?[x\xd7] ?)?{_NUMBER}[\s_-]?{_UNIT}(?![0-9])", re.I
)
_LANES_SPEED = r"(?<![\w.])(?:[0-9] ?[x\xd7] ?)?[0-9]{2,3} ?g(?:b(?:ps|it/s|/s)?)?"
_OF_A_LANE = re.compile(
    rf"{_LANES_SPEED}[ /-]*(?:(?:per|a|each|electrical|optical)[ -])?(?:lanes?|pam-?4|nrz|serdes)\b"
    rf"|\b(?:lanes?|serdes)(?: (?:speed|rate))?(?::| of| at)? {_LANES_SPEED}\b",
    re.I,
)
_TIMES_LAST = re.compile(r"\b([0-9]{2,4} ?g(?:be?)?) ?[x\xd7] ?([248])\b", re.I)
_A_PART = re.compile(r"sfp|[sdflv]r[48]", re.I)
_A_SPLIT = re.compile(r"break.?out|fan.?out|split|(?:\bto|>|\u2192)[ (-]*[48] ?[x\xd7]", re.I)
_PLUGS = re.compile(r"(?<![\w.])([248])(?: ?[x\xd7] ?|(?<!\b[sdflv]r-.) )([qo]?sfp[\w-]*)", re.I)
_BETWEEN_PLUGS = re.compile(r"sfp.*[48] ?[x\xd7] ?[0-9]+ ?g\w* [qo]?sfp", re.I)
_TOWARDS = re.compile(r"(?:\bto|>|\u2192) *$", re.I)
_RATIO = re.compile(r"(?<![\w.:/-])1[ -]?(?:[:x\xd7]|to)[ -]?([248])(?![\w.:/])", re.I)
_GROUPED = re.compile(r"[1-9][0-9]{0,2}([\s.,'][0-9]{3})+")
_HEADERS_UNIT = re.compile(rf"(?<![a-z]){_UNIT}", re.I)
_BARE = re.compile(r"[0-9]{1,12}(\.[0-9]{0,6})?(e\+?[0-9]{1,2})?", re.I)
_BESIDE = re.compile(
    r"ib|infiniband|eth(ernet)?|roce(v2)?|full|duplex|[sdflv]r[48]|4x|[\s()/,_-]", re.I
)
_PREFIXES = {"k": Fraction(1, 10**6), "m": Fraction(1, 1000), "g": Fraction(1), "t": Fraction(1000)}
_STORED_NAME = re.compile(
    r"(?:ib[\s-]*)?(?:4\s*x[\s_-]*)?([ehnx]dr)(?:[\s_-]*([0-9]{3}) ?g?)?(?: 4x)?"
)
_STORED_NUMBER = TypeAdapter[int](Gbps)
_LEAST_IN_MEGABITS = 10_000
_MOST_IN_GIGABYTES = 100


def gbps_of(cell: str, unit: Fraction | None = None) -> int:
    """A link's speed. `unit` is that of its column, in Gbps. Raises ValueError."""
    speed = amount_of(cell, unit)
    if speed is None or speed.denominator > 1 or not 1 <= speed <= MOST_GBPS:
        raise ValueError(f"gbps is {shown(cell)}; give a speed such as 400, 400G or NDR")
    return int(speed)


def stored_gbps(cell: str) -> int:
    """The speed that a stored list was scored with, in which `B` is a bit and no number is in Mb/s.

    A new list that means something else is rewritten before it is stored. Raises ValueError.
    """
    text = cell.strip().casefold()
    if named := _STORED_NAME.fullmatch(text):
        return int(named[2] or _INFINIBAND_GBPS[named[1]])
    with suppress(ValueError):
        speed = speed_in_gbps(text)
        return _STORED_NUMBER.validate_python(float(speed) if isinstance(speed, str) else speed)
    return gbps_of(cell)


def amount_of(cell: str, unit: Fraction | None = None) -> Fraction | None:
    """The Gbps of a cell that holds one speed and nothing else."""
    text = re.sub(r",(?=[0-9]{1,2}(?![0-9]))", ".", cell.strip()[:200])
    if _BARE.fullmatch(text):
        number = Fraction(text)
        return number * (unit or _PREFIXES["m" if number >= _LEAST_IN_MEGABITS else "g"])
    amounts = [*_AMOUNT.finditer(text)]
    named = [*_NAMED.finditer(text)]
    if _BESIDE.sub("", _NAMED.sub("", _AMOUNT.sub("", text))) or any(
        m["times"] not in (None, "1") for m in amounts
    ):
        return None
    speeds = {_amount(each) for each in amounts} | {Fraction(m["rate"]) for m in named if m["rate"]}
    whole = {Fraction(_INFINIBAND_GBPS[each["name"].lower()]) for each in named}
    speed, *others = speeds or whole or {None}
    is_split = speed and all(each % speed == 0 for each in whole)
    return speed if is_split and not others else None


def possible_amount(cell: str, unit: Fraction | None) -> Fraction | None:
    """As `amount_of`, but its digits may be grouped, or count bits. It can only raise a doubt."""
    if _GROUPED.fullmatch(cell) and not (unit and unit >= 1):
        cell = re.sub(r"\D", "", cell)
    amount = amount_of(cell, unit)
    return amount / 10**6 if amount and not unit and amount >= MOST_GBPS else amount


def speeds_in(text: str) -> frozenset[Fraction]:
    """Each speed that some words may mean, such as 400 and 800 for `2x400G OSFP`.

    That of a lane does not count beside that of its link, as in `400G, 100G per lane`.
    """
    every, links = _speeds_in(text := text[:200]), _speeds_in(_OF_A_LANE.sub(" ", text))
    are_lanes = all(any(link / lane in (2, 4, 8) for link in links) for lane in every - links)
    return links if are_lanes else every


def links_speeds_in(text: str) -> frozenset[Fraction]:
    """The usual speed of each link that some words name. `2x400G` is the most that it may mean."""
    said, amounts = speeds_in(text), [each[0] for each in _AMOUNT.finditer(text[:200])]
    readings = [said & USUAL_GBPS & _speeds_in(amount) for amount in amounts]
    speeds = {max(each) for each in readings if each} or said & USUAL_GBPS
    named = (speed for each in _NAMED.finditer(text[:200]) for speed in _speeds_in(each[0]))
    slower = {speed for speed in named if speed < min(speeds, default=0)}
    return USUAL_GBPS & (speeds | slower)


def branches_speeds_in(text: str, title: str = "") -> frozenset[Fraction]:
    """The usual speed of each branch, where some words may split a port, as `2x200G` does."""
    text = _TIMES_LAST.sub(r"\2x\1", _OF_A_LANE.sub(" ", text[:200]))
    splits = (
        each for each in _AMOUNT.finditer(text) if each["times"] and not _are_lanes(each, title)
    )
    branches = [*map(_amount, splits), *_plugs_speeds(text)]
    if (count := branches_in(text, title)) and (speeds := USUAL_GBPS & _speeds_in(text)):
        branches.append(max(speeds) / count)
    return USUAL_GBPS.intersection(branches)


def branches_in(text: str, title: str) -> int:
    """How many a ratio gives where a split is spoken of, as in `1:4 breakout`, or 0."""
    ratio = _RATIO.search(text := text[:200])
    return int(ratio[1]) if ratio and (names_split(text) or names_split(title)) else 0


def names_split(text: str) -> bool:
    return bool(_A_SPLIT.search(text[:200]))


def _plugs_speeds(text: str) -> Iterator[Fraction]:
    """Of each branch of `400G QSFP-DD to 2xQSFP56`, by its module or its share of the whole."""
    for plugs in _PLUGS.finditer(text):
        yield from _speeds_in(plugs[2])
        whole = text[: plugs.start()]
        if ("sfp" in whole.lower() or _TOWARDS.search(whole)) and (speeds := _speeds_in(whole)):
            yield max(speeds) / int(plugs[1])


def _are_lanes(multiple: re.Match[str], title: str) -> bool:
    """More than two are, as in `DR4, 4x100G` or `400G (4x100G)`, if nothing speaks of a split."""
    text, times, speed = multiple.string, int(multiple["times"]), _amount(multiple) or 0
    has_own_module = any(_MODULE_GBPS[each] == speed for each in _MODULE.findall(text))
    is_split = _A_SPLIT.search(text) or names_split(title) or _BETWEEN_PLUGS.search(text)
    if times == 2 or has_own_module or is_split:
        return False
    rest = text.replace(f"({multiple[0]})", " ")
    return bool(_A_PART.search(text)) or (rest != text and times * speed in _speeds_in(rest))


def _speeds_in(text: str) -> frozenset[Fraction]:
    speeds = set()
    for each in _AMOUNT.finditer(text):
        is_length = each["prefix"] in "mMkK" and not each["rest"]
        if not is_length and (speed := _amount(each)):
            speeds |= {speed, speed * int(each["times"] or 1)}
    named = (
        each["rate"] or _INFINIBAND_GBPS[each["name"].lower()] for each in _NAMED.finditer(text)
    )
    modules = (_MODULE_GBPS[each] for each in _MODULE.findall(text))
    return frozenset(speeds or [*map(Fraction, named)] or map(Fraction, modules))


def unit_in(header: str) -> tuple[Fraction | None, str]:
    """The Gbps of the unit in a column's name, as in `Speed (Mb/s)`, and the rest of the name."""
    for each in _HEADERS_UNIT.finditer(header := header[:200]):
        if (each["rest"] or each["prefix"] in "GT") and each["rest"].lower() not in ("o", "e"):
            return _unit(each), header[: each.start()] + header[each.end() :]
    return None, header


def _amount(found: re.Match[str]) -> Fraction | None:
    number = Fraction(found["number"])
    if found["rest"] in ("B", "B/S"):  # In capitals these may be bits, and are if bytes are absurd.
        gigas = number * _PREFIXES[found["prefix"].lower()]
        return gigas if gigas > _MOST_IN_GIGABYTES else None
    return number * _unit(found)


def _unit(found: re.Match[str]) -> Fraction:
    is_bytes = re.fullmatch(r"B(ps|/s|/sec)?|(?i:byte.*|o.*)", found["rest"])
    return _PREFIXES[found["prefix"].lower()] * (8 if is_bytes else 1)
