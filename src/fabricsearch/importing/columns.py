"""Tell a table's header from its rows, and give each of its columns a role."""

from collections.abc import Sequence
from itertools import groupby
from typing import NamedTuple

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.importing import hints
from fabricsearch.importing.mapping import Columns, Mapping, Revised

EXPORTED_RANK = "fabricsearch_gpu"
"""The rank of the GPU at a cable's host."""
EXPORTED_IF_ANY = ("a_module", "b_module", "route", "phase", "assembly", "a_leg", "b_leg")
"""An exported list's last columns, each for the campaigns that have such things."""

_OURS = {name: name for name in ("a_label", "b_label", EXPORTED_RANK)}
_OURS |= dict.fromkeys(("length_m", "a_rack", "b_rack", "known_switch"), "exported")
"""The roles of the titles that `export` writes, or once wrote."""
_OPTIONAL = ("gbps", "gpu", "rank")
_NAMED = ("a_port", "b_port", *_OPTIONAL)


class Bookkeeping(str):
    """The title of a column that, in its format, never says whether a row is a cable."""


class Header(NamedTuple):
    """`roles` has every column of the table but the two devices'.

    Those that are read are named as in `Columns`, or are `quantity` or one of our exports' titles.
    The others are `unread`, or `label` if the title suggests that, or `bookkeeping` by the format,
    or `skipped` by the mapping.
    """

    cells: Sequence[str]
    a: int
    b: int
    roles: dict[int, str]

    def name(self, column: int) -> str:
        """What a message and a mapping call a column."""
        title = self.cells[column].strip() if column < len(self.cells) else ""
        return title or f"column {column + 1}"

    def having(self, *roles: str) -> list[int]:
        return [column for column, role in self.roles.items() if role in roles]

    def as_columns(self) -> Columns:
        """What a mapping must say to give these roles."""
        titles = {role: tuple(map(self.name, self.having(role))) for role in _NAMED}
        named = {role: each[0] if len(each) == 1 else each for role, each in titles.items() if each}
        return Columns(self.name(self.a), self.name(self.b), **named)


def headers_in(cells: Sequence[str], width: int, mapping: Mapping) -> list[Header]:
    """The header that a row is, or one for each table if blank columns part several."""
    runs = groupby(range(len(cells)), lambda column: bool(cells[column].strip()))
    blocks = [[*run] for is_filled, run in runs if is_filled]
    found = [(block[0], roles) for block in blocks if (roles := _roles(cells, block, mapping))]
    if len(found) < 2:
        roles = _roles(cells, [column for block in blocks for column in block], mapping)
        found = [(0, roles)] if roles else []
    bounds = [0, *(start for start, _ in found[1:]), width]
    return [
        _header(cells, roles, range(bounds[at], bounds[at + 1]), mapping)
        for at, (_, roles) in enumerate(found)
    ]


def header_of_format(titles: Sequence[str], mapping: Mapping) -> Header:
    """For a format whose first columns are a device, its port, the other device and its port."""
    columns = list(range(len(titles)))
    roles = _named(titles, columns, mapping) or _hinted(titles, columns, columns[:4])
    return _header(titles, roles, range(len(titles)), mapping)


def _header(cells: Sequence[str], known: dict[int, str], span: range, mapping: Mapping) -> Header:
    a, b = (next(at for at, role in known.items() if role == end) for end in "ab")
    header, counts = Header(cells, a, b, {}), set(map(plain_name, mapping.quantity))
    for column in (column for column in span if column not in (a, b)):
        title, role = plain_name(header.name(column)), known.get(column, "unread")
        if title in counts:
            role = "quantity"
        elif mapping.skips(title) and not (role in _NAMED and mapping.is_complete):
            role = "skipped"
        elif column < len(cells) and isinstance(cells[column], Bookkeeping) and role not in _NAMED:
            role = "bookkeeping"
        elif title in ("cable", *EXPORTED_IF_ANY) and "length_m" in cells:
            role = "exported"  # It may name another quote's parts, or another site's halls.
        elif role == "unread" and title in map(plain_name, mapping.labels):
            role = "label"
        header.roles[column] = _OURS.get(title, role)
    return header


def _roles(cells: Sequence[str], columns: list[int], mapping: Mapping) -> dict[int, str]:
    """The role of each known column, if these cells are a header."""
    if mapping.is_complete:
        return _named(cells, columns, mapping)
    titles = [title for title in mapping.columns if isinstance(title, str)]
    ends = _find(cells, columns, titles) or hints.ends_in(
        cells, [column for column in columns if not mapping.skips(cells[column])]
    )
    return _hinted(cells, columns, ends) if ends else {}


def _named(cells: Sequence[str], columns: list[int], mapping: Mapping) -> dict[int, str]:
    """The columns' roles, by the mapping's header that accounts for the most of them.

    A revision may have lost optional columns. Its others have the roles that they suggest, unless
    the mapping skips them, or takes its speeds from another.
    """
    found: list[dict[int, str]] = [{}]
    is_revised = isinstance(mapping, Revised)
    for each in (each for each in mapping.columns if isinstance(each, Columns)):
        wanted = [
            (role, title)
            for role in ("a", "b", *_NAMED)
            for title in each.titles(role)
            if not (is_revised and role in _OPTIONAL) or _find(cells, columns, [title])
        ]
        places = _find(cells, columns, [title for _, title in wanted])
        found.append({at: role for at, (role, _) in zip(places, wanted, strict=False)})
    if not ((named := max(found, key=len)) and is_revised):
        return named
    hinted = {at: hints.role_of(cells[at][:100]) for at in columns if not mapping.skips(cells[at])}
    unwanted = {"slot"} | {"gbps"}.intersection(named.values())
    return {column: role for column, role in hinted.items() if role not in unwanted} | named


def _hinted(cells: Sequence[str], columns: list[int], ends: list[int]) -> dict[int, str]:
    """A fifth of `ends` is the only column of speeds."""
    roles = {column: hints.role_of(cells[column][:100]) for column in columns}
    for column, role in roles.items():
        if role == "slot":
            beside = (port for port, at in (("a_port", 1), ("b_port", 3)) if _by(column, ends[at]))
            roles[column] = next(beside, "unread")
        elif role == "gbps" and ends[4:]:
            roles[column] = "unread"
    return roles | dict(zip(ends, ("a", "a_port", "b", "b_port", "gbps"), strict=False))


def _by(column: int, port: int) -> bool:
    return port >= 0 and abs(column - port) == 1


def _find(cells: Sequence[str], columns: list[int], titles: Sequence[str]) -> list[int]:
    names, found = {column: plain_name(cells[column]) for column in columns}, []
    for title in map(plain_name, titles):
        if (column := next((at for at in names if names[at] == title), None)) is None:
            return []
        found.append(column)
        del names[column]
    return found
