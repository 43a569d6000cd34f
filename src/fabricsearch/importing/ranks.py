"""The order of hosts: as the file states it, or as names, cables and rows agree."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from itertools import groupby, product

from fabricsearch.fabric.cable_list import NOTHING
from fabricsearch.importing.mapping import question

_NUMBER = re.compile(r"([0-9]{1,18})")

Plugs = dict[str, dict[str, tuple[str, float]]]
"""For each device in the file's order, and each of its ports, the peer and the speed."""


def in_order(hosts: list[str], plugs: Plugs, in_server: int) -> list[str]:
    """`hosts` are in the file's order, and `in_server` of them share a scale-up domain."""
    named = sorted(hosts, key=natural)
    links = {host: frozenset(plugs[host].items()) for host in hosts}
    kinds = len(set(links.values()))

    def keeps_together(order: list[str]) -> bool:
        return kinds < len(hosts) and sum(1 for _ in groupby(order, links.get)) == kinds

    places = varying(hosts) or []
    numbers = [natural(host)[places[0]] for host in named] if len(places) == 1 else []
    if kinds == 1:
        return named
    if in_server > 1 and len(places) > 1:
        racks = [at for at in places if _parts_evenly(hosts, at, in_server)]
        if racks and places[0] not in racks:
            raise _ask(sorted(named, key=lambda host: natural(host)[racks[0]]))
    if keeps_together(named) or (kinds == len(hosts) and hosts in (named, named[::-1])):
        return named
    is_counted = numbers and int(numbers[-1]) - int(numbers[0]) == len(hosts) - 1
    if is_counted and not keeps_together(hosts):
        return named
    if keeps_together(hosts) or kinds == len(hosts):
        raise _ask(hosts)
    raise _ask([host for kind in groups(named, links.get) for host in kind])


def _parts_evenly(hosts: list[str], place: int, size: int) -> bool:
    return set(Counter(natural(host)[place] for host in hosts).values()) == {size}


def _ask(likely: list[str]) -> Exception:
    return question(
        "the hosts' names may not be in rank order, which decides the scores. List them in that "
        "order; the names that one * matches keep their own. Going by the cables and the rows, it "
        "is as below",
        "hosts",
        briefly(likely),
    )


def briefly(names: list[str]) -> list[str]:
    """Entries for a mapping's `hosts` that give these names in this order."""
    real = [name for name in names if name != NOTHING]
    if names == sorted(real, key=natural) and varying(real) is not None:
        return [shape(names[0])]
    best = names
    for place in varying(real) or []:

        def pattern(name: str, place: int = place) -> str:
            parts = _NUMBER.split(name)
            return "".join([*parts[:place], "*", *parts[place + 1 :]]) if name != NOTHING else name

        sizes, entries = Counter(map(pattern, real)), []
        for entry, each in groupby(names, pattern):
            run = list(each)
            is_whole = len(run) == sizes[entry] and run == sorted(run, key=natural)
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


def groups(names: Iterable[str], key: Callable[[str], Hashable]) -> list[list[str]]:
    found = defaultdict(list)
    for name in names:
        found[key(name)].append(name)
    return list(found.values())


def shape(name: str) -> str:
    return _NUMBER.sub("*", name)


def natural(name: str) -> list[int | str]:
    """The key by which `n2` comes before `n10`."""
    return [int(part) if at % 2 else part for at, part in enumerate(_NUMBER.split(name))]


def varying(names: list[str]) -> list[int] | None:
    """Where names differ that differ only in their numbers; None for any others."""
    if len(set(map(shape, names))) > 1:
        return None
    columns = zip(*map(natural, names), strict=False)
    return [at for at, column in enumerate(columns) if len(set(column)) > 1]
