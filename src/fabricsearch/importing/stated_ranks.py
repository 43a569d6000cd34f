"""Columns that give a host's rank or a port's GPU, and those that may."""

import re
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from fabricsearch.fabric.cable_list import plain_name, plain_port
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing.columns import Role
from fabricsearch.importing.mapping import Mapping, question
from fabricsearch.importing.tables import Cable

_NUMBER = re.compile(r"[^\W\d]{0,8}[ #-]?([0-9]{1,9})(\.0)?")
_A_GPU = re.compile(r"(?<![a-z])gpu[ #_-]?([0-9]{1,9})(?!.*gpu[ #_-]?[0-9])", re.I)
_NUMBERED: tuple[Role, ...] = ("gpu", "rank", "unknown")
_WORDED: tuple[Role, ...] = ("note", "part", "harmless", "network", "of a port")
"""These count only where they name a GPU, as in `rail 3, GPU 3`, or count up from 0 or 1."""

Port = tuple[str, str]
"""A host and one of its ports, in their plain spelling."""


class Column(NamedTuple):
    """A number for each port of each host."""

    title: str
    is_stated: bool
    """Whether the title says that these are ranks or GPUs."""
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

    def gpus(self, size: int) -> dict[Port, int] | None:
        """Each port's GPU in its host, if the numbers count GPUs: from 0 or 1, or as ranks."""
        values = set(self.numbers.values())
        first, hosts = min(values), self.of_hosts().values()
        blocks = ({(number - first) // size for number in each} for each in hosts)
        if first > 1 or max(map(len, hosts)) < size or any(len(each) > 1 for each in blocks):
            return None
        return {port: (number - first) % size for port, number in self.numbers.items()}


def columns_of(cables: list[Cable], hosts: set[str]) -> Iterator[Column]:
    """Those that have a number on every row of a host. One that says rank or GPU must."""
    name, port, number_in = cache(plain_name), cache(plain_port), cache(_NUMBER.fullmatch)
    wanted = cache(lambda table: table.header.having(*_NUMBERED, *_WORDED))
    gpu_in = cache(lambda cell: _A_GPU.search(cell[:200]))
    found: dict[tuple[str, bool], dict[Port, int]] = defaultdict(dict)
    bare: dict[str, dict[Port, int]] = defaultdict(dict)
    rows: dict[Port, Cable] = {}
    for cable in cables:
        for device, at in cable.ends:
            if name(device) in hosts:
                rows[name(device), port(at)] = cable
                for column in wanted(cable.table):
                    header, cell = cable.table.header, cable.row.cell(column)
                    role = header.roles[column]
                    number = number_in(cell) if role in _NUMBERED else None
                    if number := number or gpu_in(cell.replace(device, " ")):
                        key = header.name(column), role in ("gpu", "rank")
                        found[key][name(device), port(at)] = int(number[1])
                    elif cell.isdecimal() and len(cell) < 10:
                        bare[header.name(column)][name(device), port(at)] = int(cell)
    for title, numbers in bare.items():
        values = set(numbers.values())
        if min(values) <= 1 and max(values) - min(values) < len(values):
            found.setdefault((title, False), numbers)
    for (title, is_stated), numbers in found.items():
        column = Column(title, is_stated, numbers)
        own = column.of_hosts()
        if len(numbers) == len(rows):
            yield column
        elif is_stated and own.keys() == hosts and all(len(each) == 1 for each in own.values()):
            yield Column(title, True, {end: own[end[0]][0] for end in rows})  # It is shown once.
        elif is_stated:
            cable = next(cable for end, cable in rows.items() if end not in numbers)
            raise refusal(
                f"line {cable.line} has no number in the column {shown(title)}, as other hosts' "
                "rows have. Fill it in, or leave the port out with a mapping's `nics` or `ignore`"
            )


def unusable(column: Column, mapping: Mapping) -> Exception:
    """For numbers that give another order than the one that would be scored."""
    return question(
        f"the column {shown(column.title)} may give the hosts' ranks or the ports' GPUs, but not "
        "in the order that would be scored. If it does, name it `Host rank` or `GPU`, and count "
        "without gaps. If not, leave it out",
        "skip_columns",
        [*mapping.skip_columns, column.title],
    )
