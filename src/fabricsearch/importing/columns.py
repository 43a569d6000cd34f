"""Tell a table's header from its rows, and what each of its columns is for."""

import re
from collections.abc import Sequence
from functools import lru_cache
from itertools import groupby
from typing import Literal, NamedTuple

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import COUNT_FILLERS, COUNT_WORDS
from fabricsearch.fabric.cable_speeds import unit_in
from fabricsearch.importing.mapping import Mapping

Role = Literal[
    "speed",
    "odd speed",
    "lanes",
    "quantity",
    "odd quantity",
    "gpu",
    "rank",
    "status",
    "network",
    "part",
    "of a port",
    "device",
    "a_label",
    "b_label",
    "known_switch",
    "exported rank",
    "harmless",
    "note",
    "unknown",
    "skipped",
]
"""A column that is `harmless`, a `note` or `unknown` is still judged by what it holds."""

EXPORTED_RANK = "fabricsearch_gpu"
"""The rank of the GPU at a cable's first end."""

_ENDS = {"a", "b", "z", "from", "to", "src", "source", "dst", "dest", "destination", "target"}
_ENDS |= {"local", "remote", "peer", "neighbor", "neighbour", "near", "far", "start", "origin"}
_DEVICES = {"device", "node", "host", "hostname", "server", "system", "name", "nodename"}
_DEVICES |= {"switch", "sw", "leaf", "spine", "core", "tor", "equipment", "endpoint"}
_PORTS = {"port", "ports", "interface", "intf", "iface", "if", "ifname", "nic", "hca"}
_PORTS |= {"termination", "cage", "adapter"}
_WAYS = {"uplink", "downlink"}
_FILLERS = {"side", "end", "gpu", "compute", "ib", "connected"} | _WAYS
_NUMBERS = {"number", "no", "num", "id", "index", "idx"}
_OF_DEVICE = _ENDS | _DEVICES | _FILLERS
_OF_END = _OF_DEVICE | _PORTS
_OF_PORT = {"slot", "module", "card", "lane", "sub", "subport", "breakout", "split", "leg"}
_SPEEDS = {"speed", "rate", "bandwidth", "bw", "capacity"}
_OF_SPEED = _SPEEDS | _OF_END | {"link", "cable", "line", "data", "per", "in", "each", "active"}
_OF_SPEED |= {"negotiated", "oper", "operational", "actual", "current", "configured"}
_STATES = {"status", "state", "action", "change", "lifecycle", "installed", "enabled", "used"}
_NETWORKS = {"protocol", "network", "fabric", "net", "purpose", "function", "usage", "traffic"}
_PARTS = {"cable", "part", "description", "medium", "media", "link"}
_HARMLESS = {"length", "len", "m", "ft", "metres", "meters", "distance", "unit", "u", "ru", "rack"}
_HARMLESS |= {"row", "hall", "room", "site", "location", "position", "elevation", "cabinet", "pod"}
_HARMLESS |= {"su", "plane", "tier", "label", "tag", "id", "serial", "sn", "asset", "price", "cost"}
_HARMLESS |= {"vlan", "mtu", "ip", "address", "mac", "guid", "lid", "asn", "colour"}
_HARMLESS |= {"color", "model", "vendor", "manufacturer", "sku", "pn", "connector", "transceiver"}
_HARMLESS |= {"optic", "optics", "ber", "power", "watts", "firmware", "fec"}
_HARMLESS |= {"installer", "technician", "engineer", "owner", "team", "crew", "contractor"}
_HARMLESS |= {"supplier", "po", "ticket", "latency", "loss", "attenuation", "db", "dbm"}
_HARMLESS |= {"checked", "tested", "labelled", "labeled"}
_NOTES = {"note", "notes", "comment", "comments", "remark", "remarks", "date", "revision", "rev"}
_NETBOX = ("side_a_device", "side_a_name", "side_b_device", "side_b_name")
_SHORT = 100


class Header(NamedTuple):
    """`ends` are the columns of a device, its port, the other and its port; -1 if it has none."""

    cells: Sequence[str]
    ends: Sequence[int]
    roles: dict[int, Role]
    """Of the table's other columns."""

    def name(self, column: int) -> str:
        """What a message and a mapping call a column."""
        return column_title(self.cells, column)

    def having(self, *roles: Role) -> list[int]:
        return [column for column, role in self.roles.items() if role in roles]

    @property
    def has_ports(self) -> bool:
        return max(self.ends[1], self.ends[3]) >= 0


def column_title(cells: Sequence[str], column: int) -> str:
    title = cells[column].strip() if column < len(cells) else ""
    return title or f"column {column + 1}"


def headers_in(cells: Sequence[str], width: int, mapping: Mapping) -> list[Header]:
    """The header that a row is, or one for each table if blank columns part several."""
    runs = groupby(range(len(cells)), lambda column: bool(cells[column].strip()))
    blocks = [[*run] for is_filled, run in runs if is_filled]
    found = [(block[0], ends) for block in blocks if (ends := _ends(cells, block, mapping))]
    if len(found) < 2:
        ends = _ends(cells, [column for block in blocks for column in block], mapping)
        found = [(0, ends)] if ends else []
    bounds = [0, *(start for start, _ in found[1:]), width]
    return [
        header_of(cells, ends, range(bounds[at], bounds[at + 1]), mapping)
        for at, (_, ends) in enumerate(found)
    ]


def header_of(cells: Sequence[str], ends: list[int], columns: range, mapping: Mapping) -> Header:
    """A fifth of `ends` is the column of speeds."""
    said: dict[str, Role] = dict.fromkeys(map(plain_name, mapping.quantity), "quantity")
    said |= dict.fromkeys(map(plain_name, mapping.skip_columns), "skipped")
    roles: dict[int, Role] = {}
    for column in (column for column in columns if column not in ends[:4]):
        role = role_of(cells[column][:_SHORT]) if column < len(cells) else "unknown"
        if ends[4:] and (role in ("speed", "odd speed") or column == ends[4]):
            role = "speed" if column == ends[4] else "harmless"
        roles[column] = said.get(plain_name(column_title(cells, column)), role)
    return Header(cells, ends[:4], roles)


@lru_cache(maxsize=2**12)
def role_of(title: str) -> Role:
    """What a column's name says that it holds."""
    unit, rest = unit_in(title)
    words = words_of(title)
    of_speed = words_of(rest) if unit else words
    rules: list[tuple[object, Role]] = [
        (words == {"a", "label"}, "a_label"),
        (words == {"b", "label"}, "b_label"),
        (words == {"known", "switch"}, "known_switch"),
        (title == EXPORTED_RANK, "exported rank"),
        (words & {"error", "errors"}, "harmless"),
        ((unit or words & _SPEEDS) and of_speed <= _OF_SPEED, "speed"),
        (unit or words & _SPEEDS, "odd speed"),
        (words & {"lanes", "width"} or words == {"lane", "count"}, "lanes"),
        (words & COUNT_WORDS and words <= COUNT_WORDS | COUNT_FILLERS, "quantity"),
        (words & COUNT_WORDS and words & {"fibre", "fiber", "strand"}, "unknown"),
        (words & COUNT_WORDS, "odd quantity"),
        ("gpu" in words and words <= {"gpu", "local", "host"} | _NUMBERS, "gpu"),
        (words == {"local", "rank"}, "gpu"),
        ("rank" in words, "rank"),
        (title.lower().endswith(" by") and words & {"installed", "laid", "cabled"}, "harmless"),
        ("part" in words and words & _NUMBERS, "harmless"),
        (words & _STATES, "status"),
        (words & _NETWORKS and not words & _HARMLESS, "network"),
        (words & _PARTS and words <= _PARTS | {"type", "name", "model"}, "part"),
        (words & _NOTES, "note"),
        (words & _HARMLESS, "harmless"),
        (words & (_OF_PORT | _PORTS) and words <= _OF_END | _OF_PORT | _NUMBERS, "of a port"),
        (words & (_DEVICES - {"name"}) and words <= _OF_DEVICE, "device"),
    ]
    return next((role for applies, role in rules if applies), "unknown")


def is_inventory(cells: Sequence[str]) -> bool:
    """Whether a row heads a list of devices and their places or models, with no cables."""
    titles = [cell[:_SHORT] for cell in cells if cell.strip()]
    others = [
        title for title in titles if role_of(title) not in ("harmless", "note", "part", "status")
    ]
    kinds = [words_of(title) for title in others if not words_of(title) & {"role", "type"}]
    is_header = len(titles) > 1 and not any(title.strip()[-1].isdigit() for title in titles)
    return is_header and len(kinds) == 1 and kinds[0] <= _OF_DEVICE


def gives_ranks(cells: Sequence[str]) -> bool:
    """Whether a row heads a list of hosts' ranks or of ports' GPUs."""
    roles = {role_of(cell[:_SHORT]) for cell in cells if not cell[-1:].isdigit()}
    return bool(roles & {"rank", "gpu"} and roles & {"device", "of a port"})


@lru_cache(maxsize=2**12)
def words_of(title: str) -> frozenset[str]:
    spaced = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", title[:_SHORT]).lower()
    return frozenset(re.findall(r"[^\W\d_]+", spaced.replace("band width", "bandwidth")))


def _ends(cells: Sequence[str], columns: list[int], mapping: Mapping) -> list[int]:
    named = _named(cells, columns, mapping.columns) or _named(cells, columns, _NETBOX)
    skipped = set(map(plain_name, mapping.skip_columns))
    # `Port 2` is a title, and `leaf07` is a device.
    words = {
        column: words_of(cells[column])
        for column in columns
        if not re.search(r"[03-9]|[12]{2}", cells[column][:_SHORT])
        and plain_name(cells[column]) not in skipped
    }
    return named or _by_words(words)


def _named(cells: Sequence[str], columns: list[int], wanted: Sequence[str]) -> list[int]:
    """A name that is wanted twice means two columns."""
    names, found = {column: plain_name(cells[column]) for column in columns}, []
    for name in map(plain_name, wanted):
        if (column := next((at for at in names if names[at] == name), None)) is None:
            return []
        found.append(column)
        del names[column]
    return found


def _by_words(words: dict[int, frozenset[str]]) -> list[int]:
    """The columns of a device, its port, the other device and its port, if there is no doubt."""
    devices = [at for at, each in words.items() if each - _FILLERS and each <= _OF_DEVICE]
    ports = [at for at, each in words.items() if each & _PORTS and each <= _OF_END | _NUMBERS]
    if not ports and len(ways := [at for at, each in words.items() if each and each <= _WAYS]) == 2:
        ports = ways
    if len(devices) < 2:
        devices = [
            at for at, each in words.items() if each & _DEVICES and each <= _OF_DEVICE | _NUMBERS
        ]
    if len(devices) > 2:
        plain = [at for at in devices if words[at] in ({"a"}, {"b"})]
        devices = plain if len(plain) == 2 else [at for at in devices if at + 1 in ports]
    if len(devices) != 2:
        return []
    a, b = devices
    if len(ports) == 2:
        one, other = ports
        straight = len(words[a] & words[one]) + len(words[b] & words[other])
        crossed = len(words[a] & words[other]) + len(words[b] & words[one])
        if crossed > straight:
            return [a, other, b, one]
        if straight or not a < one < other < b:
            return [a, one, b, other]
    sides = [at for at in ports if at < b], [at for at in ports if at > b]
    if any(len({words[at] for at in side}) < len(side) for side in sides):
        return []
    if not sides[0]:  # As in `Host, GPU, Switch, Port`.
        sides[0].extend(at for at, each in words.items() if each == {"gpu"} and a < at < b)
    return [a, next(iter(sides[0]), -1), b, next(iter(sides[1]), -1)]
