"""Swap the cables where stock NCCL would pair a file's ports otherwise than scored."""

from collections import defaultdict
from typing import NamedTuple

from fabricsearch.fabric.cable_list import Link, plain_name, some
from fabricsearch.fabric.cable_rows import Row
from fabricsearch.fabric.canonical import canonical_order, in_order
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.swaps import misplaced_ports
from fabricsearch.importing.hosts import Hosts
from fabricsearch.importing.mapping import Mapping
from fabricsearch.importing.names import natural
from fabricsearch.importing.reading import Reading

SWAPS = "Stock NCCL would pair the ports of"
"""The note about swaps begins with these words."""
_MOST_LISTED = 24


class _End(NamedTuple):
    """A cable enters a GPU's port here. `port` and `label` are the cells of its row."""

    place: tuple[int, list[int | str]]
    name: str
    switch: int
    gbps: int
    row: int
    side: str
    port: str
    label: str


def swapped_rows(
    kept: list[tuple[Row, Link]], graph: Graph, hosts: Hosts | None, reading: Reading
) -> list[Row]:
    """Give the rows with each GPU's cables in the ports where they are scored, and note any swap.

    A GPU's ports are in the order of its host's `other_nics` or `nics`, or else of their names.
    """
    rows = [row for row, _ in kept]
    if not reading.campaign or reading.campaign.cluster.port_pairing != "position":
        return rows
    usual, others = _places(reading.proposed), dict[str, dict[str, int]]()
    for entry in reading.proposed.other_nics:
        others |= dict.fromkeys(map(plain_name, entry.hosts), _places(Mapping(nics=entry.nics)))
    ends = defaultdict(list)
    for at, (row, link) in enumerate(kept):
        for gpu, port, switch, side, cells in (
            (link.a, link.a_port, link.b, "a", (row.a_port, row.a_label)),
            (link.b, link.b_port, link.a, "b", (row.b_port, row.b_label)),
        ):
            if gpu < graph.gpus and port:
                listed = others.get(hosts.names[gpu // hosts.gpus], usual) if hosts else usual
                place, name = (listed.get(port, 0), natural(port)), cells[1] or f"gpu{gpu}:{port}"
                ends[gpu].append(_End(place, name, switch, link.gbps, at, side, *cells))
    if not (several := {gpu: sorted(own) for gpu, own in ends.items() if own[1:]}):
        return rows
    compact = compact_of(graph, reading.campaign.cluster.gpus_per_server)
    order = canonical_order(compact)
    canonical = dict(enumerate(order.argsort().tolist(), graph.gpus))
    cabled = {gpu: [(canonical[x.switch], x.gbps) for x in own] for gpu, own in several.items()}
    swaps = []
    for gpu, sources in sorted(misplaced_ports(in_order(compact, order), cabled).items()):
        own = several[gpu]
        moved = [(end, own[to]) for end, to in zip(own, sources, strict=True) if own[to] is not end]
        swaps.append(" and ".join(end.name for end, _ in moved))
        for end, cable in moved:
            rows[cable.row] = _in_port(rows[cable.row], cable.side, end)
    if swaps:
        reading.notes.append(
            f"{SWAPS} {len(swaps):,} GPUs otherwise than they are scored. Swap the cables of "
            f"{some(swaps, '; ', _MOST_LISTED)}. Exports list them as swapped."
        )
    return rows


def _places(mapping: Mapping) -> dict[str, int]:
    return {port: at for own in mapping.gpu_ports() for at, port in enumerate(own)}


def _in_port(row: Row, side: str, end: _End) -> Row:
    if side == "a":
        return row._replace(a_port=end.port, a_label=end.label)
    return row._replace(b_port=end.port, b_label=end.label)
