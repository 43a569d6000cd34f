"""Fill the connectors of long splitters and shuffles with links that could have had short ones.

All the links of a connector lie in one fibre. So a link that joins a longer one becomes as long at
its other end too, where it needs a module of that reach, and may open another connector.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.numbering import Groups, groups_of
from fabricsearch.fabric.pricing.assemblies import Assemblies, Assembly, Plug
from fabricsearch.fabric.pricing.host_cages import CageTrunks
from fabricsearch.fabric.pricing.packing import Cabling, Nodes
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros


class _Lengths(NamedTuple):
    """The shared fibres are numbered from the longest, and assembly a has `fibre[a]`, or -1.

    With fibre f it would be `longer[a * fibres + f]`, or -1. Its ends may share connectors with
    those of `family[2 * a]` and `family[2 * a + 1]`, each of which holds `width` links.
    """

    fibres: int
    fibre: Int32s
    longer: Int32s
    family: Int32s
    width: Int32s


class _Links(NamedTuple):
    """Trunk t has the links from `first[t]`. Ends 2t and 2t + 1 are on `node`, and `at` has each
    node's ends. Each of the first nodes stands for so many `copies`."""

    assembly: Int32s
    first: Int32s
    node: Int32s
    at: Groups
    copies: Int32s


def lengthened(
    trunks: CageTrunks, nodes: Nodes, cabling: Cabling, assemblies: Assemblies
) -> Cabling | None:
    """None if no link is lengthened."""
    every = list(cabling.assemblies)
    if not (lengths := _lengths(every, assemblies)):
        return None
    first = np.append(0, trunks.links.cumsum()).astype(np.int32)
    usual = np.repeat(cabling.of_trunk, trunks.links)
    assembly, node = usual.copy(), np.column_stack((trunks.low, trunks.high)).ravel()
    assembly[first[cabling.trunk] + cabling.link] = cabling.upgrade
    copies = np.ones_like(nodes.end)
    copies[: len(nodes.copies)] = nodes.copies
    if not _lengthen(_Links(assembly, first, node, groups_of(node, len(copies)), copies), lengths):
        return None
    link = np.flatnonzero(assembly != usual).astype(np.int32)
    trunk = (first.searchsorted(link, "right") - 1).astype(np.int32)
    return Cabling(every, cabling.of_trunk, trunk, link - first[trunk], assembly[link])


def _lengths(every: list[Assembly], assemblies: Assemblies) -> _Lengths | None:
    """Adds the longer assemblies to `every`. None if there are none."""
    shared = [each for each in every if each.low.width * each.high.width > 1]
    fibres = sorted({(each.steps, each.part, _sort(each)) for each in shared}, reverse=True)
    if len(fibres) == len({sort for *_, sort in fibres}):
        return None
    fibre, longer, index = [], [], {each: at for at, each in enumerate(every)}
    for each in every:
        own, row = (each.steps, each.part, _sort(each)), [-1] * len(fibres)
        fibre.append(fibres.index(own) if own in fibres else -1)
        for at, (steps, part, sort) in enumerate(fibres[: max(0, fibre[-1])]):
            if sort == own[2] and steps <= min(each.low.reach, each.high.reach):
                new = assemblies.interned(each.low, each.high, part, steps)
                row[at] = index.setdefault(new, len(every))
                every += [new] * (row[at] == len(every))
        longer += row
    families: dict[tuple[Plug, int], int] = {}
    ends = (pair for each in every for pair in ((each.low, each.high), (each.high, each.low)))
    family = [families.setdefault((plug, peer.width), len(families)) for plug, peer in ends]
    columns = fibre, longer, family, [plug.width for plug, _ in families]
    return _Lengths(len(fibres), *(np.array(column, np.int32) for column in columns))


def _sort(assembly: Assembly) -> tuple[object, ...]:
    return assembly.low.medium, *sorted((assembly.low.width, assembly.high.width))


@loop
def _lengthen(links: _Links, lengths: _Lengths) -> int:
    """From the longest fibre down, fill each connector that has it. Returns the changes made."""
    assembly, first, node_of, _, copies = links
    nodes, families, changes = len(copies), len(lengths.width), 0
    stack = zeros(nodes + 2 * len(assembly))
    for fibre in range(lengths.fibres - 1):
        held = zeros(nodes * families)
        for end in range(len(node_of)):
            for link in range(first[end >> 1], first[(end >> 1) + 1]):
                if lengths.fibre[assembly[link]] == fibre:
                    family = lengths.family[2 * assembly[link] + (end & 1)]
                    held[node_of[end] * families + family] += 1
        for node in range(nodes):
            stack[node] = nodes - 1 - node
        top = nodes
        while top:
            top -= 1
            trunk, link = _filler(links, lengths, held, stack[top], fibre)
            if trunk >= 0:
                own, low, high = assembly[link], node_of[2 * trunk], node_of[2 * trunk + 1]
                for each in range(link, link + copies[low]):  # Like servers stay alike.
                    assembly[each] = lengths.longer[own * lengths.fibres + fibre]
                held[low * families + lengths.family[2 * own]] += copies[low]
                held[high * families + lengths.family[2 * own + 1]] += copies[low]
                stack[top], stack[top + 1] = high, low
                top, changes = top + 2, changes + 1
    return changes


@inner
def _filler(
    links: _Links, lengths: _Lengths, held: Int32s, node: int, fibre: int
) -> tuple[int, int]:
    """The trunk and the link that best fill one of the node's connectors, or -1.

    The best opens no connector at its other end, and is the longest of such.
    """
    families, loose, trunk, best, least = len(lengths.width), 0, -1, -1, 2 * lengths.fibres
    for family in range(families):
        loose += _loose(links, lengths, held, node, family)
    for at in range(links.at.first[node], links.at.first[node + 1] if loose else 0):
        end = links.at.members[at]
        start, stop = links.first[end >> 1], links.first[(end >> 1) + 1]
        for link in range(start, stop + 1 - links.copies[links.node[end & -2]]):
            own = links.assembly[link]
            near, far = lengths.family[2 * own + (end & 1)], lengths.family[2 * own + 1 - (end & 1)]
            may_join = lengths.longer[own * lengths.fibres + fibre] >= 0
            if may_join and _loose(links, lengths, held, node, near):
                has_room = _loose(links, lengths, held, links.node[end ^ 1], far) > 0
                opens = lengths.width[far] > 1 and not has_room
                rank = lengths.fibre[own] + lengths.fibres * opens
                if rank < least:
                    trunk, best, least = end >> 1, link, rank
    return trunk, best


@inner
def _loose(links: _Links, lengths: _Lengths, held: Int32s, node: int, family: int) -> int:
    """The links in the node's partly used connector."""
    count: int = held[node * len(lengths.width) + family]
    return count % (lengths.width[family] * links.copies[node]) if count else 0
