"""A topology file for SimAI's ns-3 back end."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal
from functools import cache
from math import ceil
from typing import get_args

from fabricsearch.fabric.floor import floor_of
from fabricsearch.fabric.graph import gpu_rows
from fabricsearch.fabric.reach import Reach, connectivity
from fabricsearch.prose.text import count, listed
from fabricsearch.report.exports.options import GpuType
from fabricsearch.report.exports.plan import ExportPlan

MOST_LINKS = 64_770
"""It gives link i the subnet 10.(i / 254 + 1).(i % 254 + 1).0."""
STOCK_GBPS = {25, 50, 100, 200, 400, 1600}
"""The rates for which its stock configuration has ECN thresholds."""
STOCK_BUFFER_MIB = 32
_HEADROOM_DELAYS, _RESERVE_BYTES = 3, 4096
"""What it sets aside for each port: the bytes of so many link delays, and a reserve."""
_SCALE_UP_DELAY = "0.000025ms"


def simai(plan: ExportPlan) -> dict[str, str]:
    """GPUs, then one NVSwitch a server, then the switches. Each GPU's NVLink comes first."""
    cluster, graph = plan.campaign.cluster, plan.candidate.wiring.graph
    gpus, size = cluster.gpus, cluster.gpus_per_server
    servers = gpus // size
    rates: Counter[tuple[int, int]] = Counter()
    hop_us, delays_us = Decimal(str(cluster.hop_latency_us)), dict[tuple[int, int], Decimal]()
    ns_per_m = cluster.cable_ns_per_m if floor_of(plan.campaign).delay_s_per_mm else 0
    delay_us = cache(lambda metres: hop_us + Decimal(round(metres * ns_per_m)) / 1000)
    for link in plan.installation.cables:  # It would use only one of several parallel links.
        rates[ends := (link.a + servers * (link.a >= gpus), link.b + servers)] += link.gbps
        delays_us[ends] = delay_us(link.length_m)
    links = [
        f"{gpu} {gpus + gpu // size} {cluster.scale_up_gbps}Gbps {_SCALE_UP_DELAY} 0"
        for gpu in range(gpus)
    ]
    links += [
        f"{a} {b} {gbps}Gbps {delays_us[a, b] / 1000:f}ms 0" for (a, b), gbps in rates.items()
    ]
    nodes = gpus + servers + graph.switches
    header = f"{nodes} {size} {servers} {graph.switches} {len(links)} {_gpu_type(plan)}"
    plan.notes[:0] = [*_notes(plan, len(links), set(rates.values())), *_buffer(rates, delays_us)]
    return {"simai.txt": "\n".join([header, " ".join(map(str, range(gpus, nodes))), *links, ""])}


def _gpu_type(plan: ExportPlan) -> str:
    """SimAI chooses its collectives' algorithms by it."""
    gpu = (plan.campaign.cluster.gpu or "").upper()
    if plan.options.gpu_type or gpu in get_args(GpuType):
        return plan.options.gpu_type or gpu
    why = f"SimAI has no {gpu}" if gpu else "The campaign names no GPU"
    plan.notes.append(f"{why}, so the file says H100. Choose another with --gpu-type.")
    return "H100"


def _notes(plan: ExportPlan, links: int, rates: set[int]) -> list[str]:
    notes = []
    if links > MOST_LINKS:
        notes.append(f"Stock SimAI can address {MOST_LINKS:,} links, and this has {links:,}.")
    if missing := [f"{gbps}Gbps" for gbps in sorted(rates - STOCK_GBPS)]:
        notes.append(f"Add {listed(missing)} to KMIN_MAP, KMAX_MAP and PMAX_MAP in SimAI.conf.")
    return [*notes, *_port_choice(plan), *_merged_links(plan), *_relays(plan), *_settings(plan)]


def _buffer(
    rates: Counter[tuple[int, int]], delays_us: dict[tuple[int, int], Decimal]
) -> Iterator[str]:
    """If the ports need more than a switch's buffer, SimAI's unsigned rest wraps round."""
    needs: dict[int, float] = defaultdict(float)
    for ends, gbps in rates.items():
        bytes_a_gbps = _HEADROOM_DELAYS * float(delays_us[ends]) * 1000 / 8
        for node in ends:
            needs[node] += gbps * bytes_a_gbps + _RESERVE_BYTES
    if (most := ceil(max(needs.values()) / 2**20)) >= STOCK_BUFFER_MIB:
        yield (
            f"Raise SimAI.conf's BUFFER_SIZE from {STOCK_BUFFER_MIB} to {most + STOCK_BUFFER_MIB}. "
            f"A switch here sets {most} MiB aside for its ports' headroom, and with less buffer "
            "than that SimAI's pause thresholds are wrong."
        )


def _settings(plan: ExportPlan) -> Iterator[str]:
    cluster = plan.campaign.cluster
    gpus = plan.installation.devices[: cluster.gpus]
    most = max(sum(gbps * number for gbps, number in gpu.ports) for gpu in gpus)
    if most > cluster.host_gbps:
        yield (
            f"SimAI has no host link. It gives a GPU all {most} Gbps of its ports, where the "
            f"scores cap it at cluster.host_gbps, {cluster.host_gbps}."
        )
    if cluster.link_efficiency < 1:
        yield (
            "The links here have their full speed, where the scores have "
            f"`link_efficiency: {cluster.link_efficiency:g}`."
        )
    if plan.campaign.routing != "ecmp":
        yield (
            "SimAI hashes each flow to one path, where the scores have `routing: "
            f"{plan.campaign.routing}`. Flows collide more in SimAI."
        )


def _port_choice(plan: ExportPlan) -> Iterator[str]:
    graph = plan.candidate.wiring.graph
    rows = slice(gpu_rows(graph))
    ports: dict[int, Counter[int]] = defaultdict(Counter)
    for gpu, leaf, gbps, links in zip(*(each[rows].tolist() for each in graph[2:]), strict=True):
        ports[gpu][leaf] += gbps * links
    if several := [each for each in ports.values() if len(each) > 1]:
        yield (
            f"SimAI hashes each connection to one port, and {count(len(several), 'GPU')} here "
            f"reach {max(map(len, several))} switches. A connection then gets at most "
            f"{max(several[0].values())} of its GPU's {several[0].total()} Gbps, where the scores "
            "use every port. So SimAI may rank this lower against wirings with one fast port. At "
            "32 GPUs it reversed our order of fat tree and HPN."
        )


def _merged_links(plan: ExportPlan) -> Iterator[str]:
    links = Counter((link.a, link.b) for link in plan.installation.cables)
    if merged := [number for number in links.values() if number > 1]:
        yield (
            f"The file merges {sum(merged):,} parallel links, up to {max(merged)} at a time, into "
            f"{len(merged):,} at their summed rates. In SimAI no flows then collide on one of them "
            "while the others idle, so it can flatter this wiring."
        )


def _relays(plan: ExportPlan) -> Iterator[str]:
    compact, graph = plan.candidate.wiring.compact, plan.candidate.wiring.graph
    _, islands = Reach(compact, forwarding=False).gpu_islands()
    kinds = {frozenset(each) - {-1} for each in islands.reshape(-1, islands.shape[-1]).tolist()}
    leaves: dict[int, set[int]] = defaultdict(set)
    for gpu, leaf in zip(*(each[: gpu_rows(graph)].tolist() for each in graph[2:4]), strict=True):
        leaves[gpu].add(leaf)
    if not all(one & other for one in kinds for other in kinds):
        yield (
            "Some GPUs here have no path between their own ports, so any message between them "
            "goes through other GPUs. Set AS_PXN_ENABLE=1, or SimAI aborts for want of a route. "
            "That relays a ring within its servers, but not an all-to-all."
        )
    elif connectivity(compact, plan.campaign).forwarding:
        yield "SimAI's GPUs never forward between their ports, and the scores here assume they do."
    elif any(leaves[gpu] != leaves[gpu - gpu % compact.server_gpus] for gpu in range(graph.gpus)):
        yield (
            "A server's GPUs are on different switches here, and the scores let a message take a "
            "shorter path through another GPU of its server, as NCCL's PXN does. Set "
            "AS_PXN_ENABLE=1 for SimAI to relay rings so. Its all-to-alls still leave by the GPU's "
            "own port, and load the links between switches more."
        )
