"""Every list of words in the importer. They propose a mapping, and a complete one needs none."""

import re
from collections.abc import Sequence
from functools import lru_cache

from fabricsearch.fabric.cable_rows import COUNT_FILLERS, COUNT_WORDS
from fabricsearch.fabric.cable_speeds import unit_in

MANAGEMENT = re.compile(r"(?<![a-z])(mgmt|management|oob|bmc|ipmi|idrac|ilo)(?![a-z])")
SWITCH_NAME = re.compile(r"spine|leaf|switch|core|(?<![a-z])(lf|sp|tor|sw)(?![a-z])")
LANES = {"lane", "lanes", "width"}

_ENDS = {"a", "b", "z", "from", "to", "src", "source", "dst", "dest", "destination", "target"}
_ENDS |= {"local", "remote", "peer", "neighbor", "neighbour", "near", "far", "start", "origin"}
_DEVICES = {"device", "node", "host", "hostname", "server", "system", "name", "nodename"}
_DEVICES |= {"switch", "sw", "leaf", "spine", "core", "tor", "equipment", "endpoint"}
_PORTS = {"port", "ports", "interface", "intf", "iface", "if", "ifname", "nic", "hca"}
_PORTS |= {"termination", "cage", "adapter"}
_WAYS = {"uplink", "downlink"}
_FILLERS = {"side", "end", "gpu", "compute", "ib", "connected", "fields"} | _WAYS
_NUMBERS = {"number", "no", "num", "id", "index", "idx"}
_OF_DEVICE = _ENDS | _DEVICES | _FILLERS
_OF_END = _OF_DEVICE | _PORTS
_OF_PORT = {"slot", "module", "card", "lane", "subport"}
_SPEEDS = {"speed", "rate", "bandwidth", "bw"}
_OF_SPEED = _SPEEDS | _OF_END | {"link", "cable", "line", "data", "in", "active"}
_LABELS = {"length", "rack", "row", "u", "ru", "cabinet", "label", "serial", "sn", "part", "pn"}
_LABELS |= {"sku", "date"}
_NO_SPEEDS = {"vlan", "position"}
_SHORT, _LONG = 100, 2000


@lru_cache(maxsize=2**12)
def role_of(title: str) -> str:
    """What a column's title suggests that it holds, or `unread`."""
    unit, rest = unit_in(title)
    words = _words(title)
    rules = {
        "gbps": (unit or words & _SPEEDS) and _words(rest) <= _OF_SPEED,
        "quantity": words & COUNT_WORDS and words <= COUNT_WORDS | COUNT_FILLERS,
        "gpu": words == {"local", "rank"}
        or ("gpu" in words and words <= {"gpu", "local", "host"} | _NUMBERS),
        "rank": "rank" in words,
        "slot": words & _OF_PORT and words <= _OF_END | _OF_PORT | _NUMBERS,
        "label": words & _LABELS,
    }
    return next((role for role, applies in rules.items() if applies), "unread")


def names_lanes(text: str) -> bool:
    return any(word in text.lower() for word in LANES) and bool(LANES & _words(text, _LONG))


def names_speed(title: str) -> bool:
    return bool(_SPEEDS & _words(title))


def names_no_speed(title: str) -> bool:
    return bool(_NO_SPEEDS & _words(title))


def ends_in(cells: Sequence[str], columns: list[int]) -> list[int]:
    """The columns of a device, its port, the other device and its port, if there is no doubt."""
    # `Port 2` is a title, and `leaf07` is a device.
    words = {
        at: _words(cells[at])
        for at in columns
        if not re.search(r"[03-9]|[12]{2}", cells[at][:_SHORT])
    }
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


@lru_cache(maxsize=2**12)
def _words(title: str, length: int = _SHORT) -> frozenset[str]:
    spaced = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", title[:length]).lower()
    return frozenset(re.findall(r"[^\W\d_]+", spaced.replace("band width", "bandwidth")))
