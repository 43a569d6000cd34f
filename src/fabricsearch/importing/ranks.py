"""The order of hosts: as the file states it, or as names, cables and rows agree."""

import re
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator, Mapping
from functools import cache
from itertools import groupby, product
from typing import NamedTuple

from fabricsearch.fabric.cable_list import NOTHING
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing.names import groups, in_order, natural, shape, split, varying
from fabricsearch.importing.reading import Reading
from fabricsearch.importing.tables import Cable

_NUMBERED = re.compile(r"[^\W\d]{0,8}[ #-]?([0-9]{1,9})(\.0)?|\D*\bgpu[ #_-]?([0-9]{1,9})\D*", re.I)

CONTRADICTED = (
    "The column {} contradicts the mapping's `{}`. Does the column hold? If not, keep the earlier "
    "answer, and name the column under `skip_columns` and not under `columns`."
)

Port = tuple[str, str]
"""A host and one of its ports, in their plain spelling."""
Plugs = dict[str, dict[str, tuple[str, int]]]
"""For each device in the file's order, and each of its ports, the peer and the speed or 0."""


class Numbering(NamedTuple):
    """A column that has a number for each port of each host."""

    title: str
    is_stated: bool
    """Whether its role is to give ranks or GPUs."""
    numbers: dict[Port, int]

    def of_hosts(self) -> dict[str, list[int]]:
        found = defaultdict(set)
        for (host, _), number in self.numbers.items():
            found[host].add(number)
        return {host: sorted(each) for host, each in found.items()}

    def host_order(self) -> list[str] | None:
        """The hosts by these numbers, if no two share one."""
        hosts = self.of_hosts()
        if sum(map(len, hosts.values())) > len(set(self.numbers.values())):
            return None
        return sorted(hosts, key=hosts.__getitem__)

    def placed(self, names: list[str], count: int, size: int) -> list[str] | None:
        """`names` in this order, with `none` where the numbers skip one of `count` places.

        The gaps stay where they are if the numbers agree with them, or count no such places.
        """
        if not (order := self.host_order()):
            return None
        hosts, rest = self.of_hosts(), iter(order)
        kept = [name if name == NOTHING else next(rest) for name in names]
        step = size if any(each[1:] for each in hosts.values()) else 1
        lowest = hosts[order[0]][0]
        first = min(lowest % step if step > 1 else lowest, 1)
        at = {(each[0] - first) // step: host for host, each in hosts.items()}
        places = {name: place for place, name in enumerate(kept)}
        shifts = {place - places[host] for place, host in at.items()}
        agrees = shifts == {0} or (first and len(shifts) == 1)
        if agrees or len(at) < len(hosts) or max(at) >= count:
            return kept
        return [at.get(place, NOTHING) for place in range(count)]

    def gpus(self, size: int) -> dict[Port, int] | None:
        """Each port's GPU in its host, if the numbers count GPUs: from 0 or 1, or as ranks."""
        first, hosts = min(self.numbers.values()), self.of_hosts().values()
        blocks = ({(number - first) // size for number in each} for each in hosts)
        if first > 1 or max(map(len, hosts)) < size or any(len(each) > 1 for each in blocks):
            return None
        return {port: (number - first) % size for port, number in self.numbers.items()}


def numberings(cables: list[Cable], hosts: set[str], reading: Reading) -> Iterator[Numbering]:
    """The columns of ranks or GPUs, and the unread ones that count from 0 or 1 with no gap."""
    number_in = cache(lambda cell: _NUMBERED.fullmatch(cell[:200]))
    wanted = cache(lambda table: table.header.having("gpu", "rank", "unread"))
    found: dict[tuple[str, bool], dict[Port, int]] = defaultdict(dict)
    rows: dict[Port, Cable] = {}
    for cable in (cable for cable in cables if wanted(cable.table)):
        header = cable.table.header
        for device, port in (end for end in cable.ends if reading.name(end[0]) in hosts):
            rows[end := (reading.name(device), reading.port(port))] = cable
            for column in wanted(cable.table):
                if number := number_in(cable.row.cell(column)):
                    key = header.name(column), header.roles[column] != "unread"
                    found[key][end] = int(number[1] or number[3])
    for (title, is_stated), numbers in found.items():
        column, values = Numbering(title, is_stated, numbers), set(numbers.values())
        own = column.of_hosts()
        if is_stated and len(values) == 1 and min(values) > 1:  # A model or a count, as H100 is.
            reading.unread.append(f"the column {shown(title)}")
        elif own.keys() == hosts and len(numbers) == len(rows):
            if is_stated or (min(values) <= 1 and max(values) - min(values) < len(values)):
                yield column
        elif is_stated and own.keys() == hosts and all(len(each) == 1 for each in own.values()):
            yield Numbering(title, True, {end: own[end[0]][0] for end in rows})  # It is shown once.
        elif is_stated:
            bare = next(
                (f"line {c.line}" for end, c in rows.items() if end not in numbers), "a host"
            )
            raise refusal(
                f"{bare} has no number in the column {shown(title)}, as other hosts' rows have. "
                "Fill it in, or leave the port out with a mapping's `nics` or `ignore`"
            )


def likely_order(hosts: list[str], plugs: Plugs, in_server: int) -> tuple[list[str], bool]:
    """The hosts by rank, and whether that is the only reading.

    `hosts` are in the file's order, and `in_server` of them share a scale-up domain.
    """
    named = in_order(hosts)
    links = {host: frozenset(plugs[host].items()) for host in hosts}
    kinds, pods = len(set(links.values())), _pods(hosts, plugs)

    def keeps_together(order: list[str]) -> bool:
        return kinds < len(hosts) and _are_runs(order, links) and _are_runs(order, pods)

    places = varying(hosts) or []
    numbers = [natural(host)[places[0]] for host in named] if len(places) == 1 else []
    if kinds == 1:
        return named, True
    if in_server > 1 and len(places) > 1:
        racks = [at for at in places if _parts_evenly(hosts, at, in_server)]
        if racks and places[0] not in racks:
            return sorted(named, key=lambda host: natural(host)[racks[0]]), False
    if keeps_together(named) or (kinds == len(hosts) and hosts in (named, named[::-1])):
        return named, True
    is_counted = numbers and int(numbers[-1]) - int(numbers[0]) == len(hosts) - 1
    if is_counted and not keeps_together(hosts):
        return named, True
    if keeps_together(hosts) or kinds == len(hosts):
        return hosts, False
    by_leaves = [host for kind in groups(named, links.get) for host in kind]
    return [host for pod in groups(by_leaves, pods.get) for host in pod], False


def _pods(hosts: list[str], plugs: Plugs) -> dict[str, frozenset[str]]:
    """Each host's spines, if those part the hosts into pods that share none."""
    own = set(hosts)
    spines_of = cache(lambda leaf: frozenset(peer for peer, _ in plugs[leaf].values()) - own)
    above = cache(lambda leaves: frozenset[str]().union(*map(spines_of, leaves)))
    pods = {host: above(frozenset(leaf for leaf, _ in plugs[host].values())) for host in hosts}
    each = set(pods.values())
    are_apart = sum(map(len, each)) == len(frozenset[str]().union(*each))
    return pods if are_apart else dict.fromkeys(hosts, frozenset())


def _are_runs(order: list[str], kinds: Mapping[str, Hashable]) -> bool:
    return sum(1 for _ in groupby(order, kinds.get)) == len(set(kinds.values()))


def _parts_evenly(hosts: list[str], place: int, size: int) -> bool:
    return set(Counter(natural(host)[place] for host in hosts).values()) == {size}


def briefly(names: list[str]) -> list[str]:
    """Entries for a mapping's `hosts` that give these names in this order."""
    real = [name for name in names if name != NOTHING]
    if names == in_order(real) and varying(real) is not None:
        return [shape(names[0])]
    best = names
    for place in varying(real) or []:

        def pattern(name: str, place: int = place) -> str:
            parts = split(name)
            return "".join([*parts[:place], "*", *parts[place + 1 :]]) if name != NOTHING else name

        sizes, entries = Counter(map(pattern, real)), []
        for entry, each in groupby(names, pattern):
            run = list(each)
            is_whole = len(run) == sizes[entry] and run == in_order(run)
            entries += [entry] if is_whole else run
        best = min(best, entries, key=len)
    return best


def with_gaps(names: list[str], count: int) -> list[str] | None:
    """The names in order with `none` for those that their numbers skip, if that makes `count`."""
    places = varying(names) or []
    found = {tuple(int(natural(name)[at]) for at in places): name for name in names}
    spans = [range(min(each), max(each) + 1) for each in zip(*found, strict=True)]
    size = 1
    for span in spans:
        size *= len(span)
    return [found.get(each, NOTHING) for each in product(*spans)] if size == count else None
