"""Leave out what is not the GPUs' fabric, and count it."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable
from functools import cache
from itertools import groupby

import numpy as np

from fabricsearch.fabric.cable_list import NOTHING, plain_name, plain_port
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import components
from fabricsearch.importing.cable_evidence import HOST_WORD, without_domain
from fabricsearch.importing.cells import NIC_STEMS, stem_of
from fabricsearch.importing.looks import FORMAT, traits_of
from fabricsearch.importing.mapping import Mapping, mapping_line, pattern_of, question
from fabricsearch.importing.marks import MANAGEMENT, is_gone, is_other_network
from fabricsearch.importing.stated_speeds import StatedSpeeds
from fabricsearch.importing.tables import Cable

_NO_DEVICE = re.compile(
    r"[^\w#?]*(none|null|n/?[ac]|unused|spare|empty|reserved|free|open|not (used|connected|in use)|"
    r"(un|dis)connected|(sub|grand )?total( (number of )?(cables|links))?)?[^\w#?]*"
)
_OWN_PORTS = re.compile(r"eth0|em[01]|eno1|ma1(/1)?|me0|fxp0|vme")
"""For management, on a device that has no other port of the kind."""
_SLOW_PORT = re.compile(r"(gi|gigabitethernet|fa|fastethernet|ge-|psu|outlet) ?[0-9][0-9/]*")
_NOT_DATA = re.compile(r"dcim\.(power|console)")
_MANAGEMENT_GBPS = 10
_DITTO = ("", '"', "''", "〃", "↑", "^")
_DIGIT = re.compile(r"[0-9]")
_MOST_OWN_CABLES = 2
_FEW_RUNS = 4
_MANAGING, _OTHER = "management links", "links of another network"
_ONE_END, _SLOW = "they have one end", "they are slower than the catalogue's cables"


class LeftOut:
    """The cables that are left out so far, by reason."""

    def __init__(self, mapping: Mapping, speeds: StatedSpeeds) -> None:
        self._mapping, self._speeds = mapping, speeds
        self._cables: dict[str, list[Cable]] = defaultdict(list)
        self._name, self._port = cache(plain_name), cache(plain_port)
        self.repeats: list[tuple[Cable, Cable]] = []
        """Each cable that has a second row, and that row."""

    def notes(self) -> list[str]:
        return [
            f"Left out, as {why}: {len(cables):,} row{'s' * (len(cables) > 1)}, the first on line "
            f"{cables[0].line}."
            for why, cables in self._cables.items()
        ]

    def without(self, cables: Iterable[Cable], why: Callable[[Cable], str]) -> list[Cable]:
        """The cables for which there is no reason to leave them out."""
        kept: list[Cable] = []
        for cable in cables:
            (self._cables[reason] if (reason := why(cable)) else kept).append(cable)
        return kept

    def not_ignored(self, cables: list[Cable]) -> list[Cable]:
        """Without those that the mapping leaves out."""
        name, ignore = self._name, self._mapping.ignore
        device_is = cache(pattern_of(ignore).match)
        port_is = pattern_of(entry for entry in ignore if ":" in entry).match
        rows = {tuple(map(name, each.split("=", 1))) for each in self._mapping.skip_rows}

        def why(cable: Cable) -> str:
            is_ignored = any(
                device_is(name(device)) or port_is(f"{name(device)}:{name(at)}")
                for device, at in cable.ends
            )
            if rows and not is_ignored:
                row, header = cable.row, cable.table.header
                cells = [(header.name(at), row.cell(at)) for at in header.roles]
                cells += [("line", row.place), ("heading", row.heading)]
                cells += [(FORMAT, trait) for trait in traits_of(cable) if trait]
                is_ignored = any((name(title), name(cell)) in rows for title, cell in cells)
            return "the mapping ignores them" * is_ignored

        return self.without(cables, why) if ignore or rows else cables

    def only_fabric(self, cables: list[Cable]) -> list[Cable]:
        """Without headings, unused ports, management, and what the file says is something else."""
        cables = self.without(cables, self._said_otherwise)
        return self._two_ended(self._not_managing(self._without_own_ports(cables)))

    def _said_otherwise(self, cable: Cable) -> str:
        header, cell = cable.table.header, cable.row.cell
        for column, role in header.roles.items():
            if role == "skipped" or not (text := cell(column)):
                continue
            if role == "status" and is_gone(text, alone=True):
                return "their status says that they are gone"
            if (role == "network" and is_other_network(text)) or _NOT_DATA.match(text):
                return _OTHER
            if text == "invis" and not (cable.a_port or cable.b_port):
                return "they are invisible edges"
        return "they have a quantity of 0" * (cable.quantity == "0")

    def _without_own_ports(self, cables: list[Cable]) -> list[Cable]:
        name, port, speeds = self._name, self._port, self._speeds
        ends = {(name(device), port(at)) for cable in cables for device, at in cable.ends}
        kinds = Counter((device, stem_of(at)) for device, at in ends)
        nics = {at for ports in self._mapping.gpu_ports() for at in ports}
        says_so, is_usual = cache(MANAGEMENT.search), cache(_OWN_PORTS.fullmatch)
        is_slow = cache(_SLOW_PORT.fullmatch)

        def why(cable: Cable) -> str:
            for device, text in cable.ends:
                if (at := port(text)) in nics:
                    continue
                is_own = is_usual(at) and kinds[name(device), stem_of(at)] == 1
                if says_so(at) or ((is_own or is_slow(at)) and not speeds.is_offered(cable)):
                    return _MANAGING
            gbps = speeds.roughly(cable)
            return _SLOW * bool(gbps and gbps <= _MANAGEMENT_GBPS and not speeds.is_offered(cable))

        return self.without(cables, why)

    def _not_managing(self, cables: list[Cable]) -> list[Cable]:
        """A name alone is not enough to drop cables that look like the fabric's."""
        name, mapping = self._name, self._mapping
        is_meant = pattern_of((*mapping.switches, *mapping.hosts)).match
        devices = {name(device) for cable in cables for device in (cable.a, cable.b)}
        named = {d for d in devices if MANAGEMENT.search(without_domain(d)) and not is_meant(d)}
        if not named:
            return cables
        pairs = ((name(cable.a), name(cable.b)) for cable in cables)
        uses = Counter(b if a in named else a for a, b in pairs if (a in named) != (b in named))

        def why(cable: Cable) -> str:
            if not (device := next((d for d in map(name, (cable.a, cable.b)) if d in named), "")):
                return ""
            is_usual = max(uses[name(cable.a)], uses[name(cable.b)]) < 2
            is_usual &= not re.search("spine|core", device) or not uses
            if self._speeds.is_offered(cable) or not (is_usual or self._speeds.roughly(cable)):
                raise question(
                    f"line {cable.line}: {shown(device)} is named for management, but is cabled "
                    "like a part of the fabric. If it is one, list it under `hosts`, or give "
                    f"`{mapping_line('switches', [device])}`. If not, leave it out",
                    "ignore",
                    [*mapping.ignore, *sorted(named)[:100]],
                )
            return _MANAGING

        return self.without(cables, why)

    def _two_ended(self, cables: list[Cable]) -> list[Cable]:
        """A row with one end must be a heading, a sum or a free port, and not half of a cable."""
        name, port = self._name, self._port
        is_meant = pattern_of(self._mapping.switches).match
        is_none = cache(lambda cell: _NO_DEVICE.fullmatch(name(cell)) and not is_meant(name(cell)))
        whole = [cable for cable in cables if not (is_none(cable.a) or is_none(cable.b))]
        known = {name(device) for cable in whole for device in (cable.a, cable.b)}
        with_ports = {cable.table for cable in whole if port(cable.a_port) and port(cable.b_port)}

        def is_half(cable: Cable, blank: str, other: str) -> bool:
            if blank not in _DITTO or not (name(other) in known or _DIGIT.search(other)):
                return False
            if cable.quantity or cable.table in with_ports:
                return bool(cable.quantity)
            is_title = name(other) not in known and " " in other
            is_title |= other == cable.a and bool(cable.table.header.having("quantity"))
            return not (is_title and cable.row.heading == other)

        def why(cable: Cable) -> str:
            if not (is_none(cable.a) or is_none(cable.b)):
                return ""
            for (device, at), (other, _) in cable.ends, cable.ends[::-1]:
                if is_none(device) and name(device) != NOTHING:
                    is_port = bool(_DIGIT.search(at)) and "total" not in name(device)
                    problem = f"the port {shown(at)} has no device" * is_port
                    if is_half(cable, device, other):
                        problem = f"{shown(other)} has no device at its other end"
                    if problem:
                        raise refusal(
                            f"line {cable.line}: {problem}. Fill in the name on every row, or "
                            f"write {NOTHING} if there is no cable; a merged cell keeps it only "
                            "in .xlsx"
                        )
            return _ONE_END

        kept = self.without(cables, why)
        _check_blanks(cables)
        return kept

    def only_joined(self, cables: list[Cable], hosts: set[str]) -> list[Cable]:
        """Without switches that only cables which are left out joined to the hosts."""
        name, numbers = self._name, dict.fromkeys(hosts, 0)
        touched = {
            name(end)
            for why, left in self._cables.items()
            if why != _ONE_END
            for cable in left
            for end in (cable.a, cable.b)
        }
        if not touched or not hosts:
            return cables
        a = [numbers.setdefault(name(cable.a), len(numbers)) for cable in cables]
        b = [numbers.setdefault(name(cable.b), len(numbers)) for cable in cables]
        root = components(len(numbers), np.array(a), np.array(b)).tolist()
        apart = {root[numbers[device]] for device in touched if device in numbers} - {0}
        return self.without(
            cables, lambda cable: "no GPU reaches them" * (root[numbers[name(cable.a)]] in apart)
        )

    def check(self, devices: set[str], bare_leaves: set[str]) -> None:
        """What was left out by a guess must not look like the fabric's cables after all.

        `bare_leaves` are those of a fabric that is left with no uplinks.
        """
        name = self._name
        for cable in self._cables.get(_SLOW, ()):
            if {name(cable.a), name(cable.b)} <= devices:
                gbps = float(self._speeds.roughly(cable) or 0)
                raise self._ask(cable, f"it joins two devices of the fabric at {gbps:g}G")
        for why in (_SLOW, _MANAGING, _OTHER, _ONE_END) if bare_leaves else ():
            rows: dict[str, list[Cable]] = defaultdict(list)
            for cable in self._cables.get(why, ()):
                for device, other in (cable.a, cable.b), (cable.b, cable.a):
                    is_free = why == _ONE_END and (
                        len(other) > 3 or not self._speeds.is_offered(cable)
                    )
                    if name(device) in bare_leaves and name(other) not in devices and not is_free:
                        rows[name(device)].append(cable)
            if len(rows) == len(bare_leaves) and min(map(len, rows.values())) > _MOST_OWN_CABLES:
                cables = [cable for each in rows.values() for cable in each]
                problem = f"it is left out as {why}, and with its like every leaf's only uplinks"
                raise self._ask(cables[0], problem, cables, devices)

    def _ask(
        self, cable: Cable, problem: str, like: Iterable[Cable] = (), kept: Container[str] = ()
    ) -> Unbuildable:
        ends = {end for each in like for end in (each.a, each.b) if self._name(end) not in kept}
        return question(
            f"line {cable.line}, from {shown(cable.a)} to {shown(cable.b)}: {problem}. Mend the "
            "row if it is a cable of the fabric. If not, leave it out",
            "ignore",
            [*self._mapping.ignore, *(sorted(ends)[:100] or [f"{cable.a}:{cable.a_port}"])],
        )


def _is_of_a_host(row: Cable) -> bool:
    """Every other port of a host may well be free."""
    is_nic = stem_of(row.a_port or row.b_port) in (*NIC_STEMS, "ib", "nic", "gpu")
    return is_nic or bool(HOST_WORD.search(plain_name(row.a or row.b)))


def _check_blanks(cables: list[Cable]) -> None:
    """Free ports come in long runs. Blanks after each single whole row stand for merged cells."""
    rows = (cable for cable in cables if cable.a_port or cable.b_port)
    runs = [[*run] for _, run in groupby(rows, lambda cable: bool(cable.a and cable.b))]
    blanks = [at for at, run in enumerate(runs) if at and not (run[0].a and run[0].b)]
    after_one = [at for at in blanks if len(runs[at - 1]) == 1 and not _is_of_a_host(runs[at][0])]
    if len(after_one) > max(_FEW_RUNS, len(blanks) // 2):
        raise refusal(
            f"line {runs[after_one[0]][0].line} has no device at one end, as rows have all through "
            f"the table. Fill in the name on every row, or write {NOTHING} if there is no cable"
        )
