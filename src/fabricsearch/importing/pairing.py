"""Point out the cables to swap where stock NCCL would pair a file's ports otherwise than scored."""

from collections import defaultdict

from fabricsearch.fabric.cable_list import Link, some
from fabricsearch.fabric.cable_rows import Row
from fabricsearch.fabric.canonical import canonical_order, in_order
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.swaps import misplaced_ports
from fabricsearch.importing.names import natural
from fabricsearch.importing.reading import Reading

_MOST_LISTED = 24


def note_swaps(kept: list[tuple[Row, Link]], graph: Graph, reading: Reading) -> None:
    """A GPU's ports are in the order of the mapping's `nics`, or else of their names."""
    if not reading.campaign or reading.campaign.cluster.port_pairing != "position":
        return
    listed = {port: at for own in reading.proposed.gpu_ports() for at, port in enumerate(own)}
    ports = defaultdict(list)
    for row, link in kept:
        for gpu, port, label, switch in (
            (link.a, link.a_port, row.a_label, link.b),
            (link.b, link.b_port, row.b_label, link.a),
        ):
            if gpu < graph.gpus and port:
                place = listed.get(port, 0), natural(port)
                ports[gpu].append((place, label or f"gpu{gpu}:{port}", switch, link.gbps))
    if not (several := {gpu: sorted(own) for gpu, own in ports.items() if own[1:]}):
        return
    compact = compact_of(graph, reading.campaign.cluster.gpus_per_server)
    order = canonical_order(compact)
    canonical = dict(enumerate(order.argsort().tolist(), graph.gpus))
    cabled = {gpu: [(canonical[each[2]], each[3]) for each in own] for gpu, own in several.items()}
    if moves := misplaced_ports(in_order(compact, order), cabled):
        swaps = [
            " and ".join(several[gpu][at][1] for at, to in enumerate(own) if at != to)
            for gpu, own in sorted(moves.items())
        ]
        reading.notes.append(
            f"Stock NCCL would pair the ports of {len(moves):,} GPUs otherwise than they are "
            f"scored. Swap the cables of {some(swaps, '; ', _MOST_LISTED)}."
        )
