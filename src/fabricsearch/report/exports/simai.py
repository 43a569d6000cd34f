"""A topology file for SimAI's ns-3 back end."""

from collections import Counter
from decimal import Decimal

from fabricsearch.report.exports.plan import Plan
from fabricsearch.report.text import listed

MOST_LINKS = 64_770
"""It gives link i the subnet 10.(i / 254 + 1).(i % 254 + 1).0."""
STOCK_GBPS = {25, 50, 100, 200, 400, 1600}
"""The rates for which its stock configuration has ECN thresholds."""
_SCALE_UP_DELAY = "0.000025ms"


def simai(plan: Plan) -> dict[str, str]:
    """GPUs, then one NVSwitch a server, then the switches. Each GPU's NVLink comes first."""
    cluster, graph = plan.campaign.cluster, plan.candidate.wiring.graph
    gpus, size = cluster.gpus, cluster.gpus_per_server
    servers = gpus // size
    rates: Counter[tuple[int, int]] = Counter()
    for link in plan.installation.cables:  # It would use only one of several parallel links.
        rates[link.a + servers * (link.a >= gpus), link.b + servers] += link.gbps
    delay = f"{Decimal(str(cluster.hop_latency_us)) / 1000:f}ms"
    links = [
        f"{gpu} {gpus + gpu // size} {cluster.scale_up_gbps}Gbps {_SCALE_UP_DELAY} 0"
        for gpu in range(gpus)
    ]
    links += [f"{a} {b} {gbps}Gbps {delay} 0" for (a, b), gbps in rates.items()]
    nodes = gpus + servers + graph.switches
    header = f"{nodes} {size} {servers} {graph.switches} {len(links)} {plan.options.gpu_type}"
    plan.notes += _notes(plan, len(links), set(rates.values()))
    return {"simai.txt": "\n".join([header, " ".join(map(str, range(gpus, nodes))), *links, ""])}


def _notes(plan: Plan, links: int, rates: set[int]) -> list[str]:
    notes = []
    if links > MOST_LINKS:
        notes.append(f"Stock SimAI can address {MOST_LINKS:,} links, and this has {links:,}.")
    if missing := [f"{gbps}Gbps" for gbps in sorted(rates - STOCK_GBPS)]:
        notes.append(f"Add {listed(missing)} to KMIN_MAP, KMAX_MAP and PMAX_MAP in SimAI.conf.")
    if plan.campaign.limits.gpu_forwarding:
        notes.append("GPUs never forward in SimAI, so it can't run a wiring that relies on that.")
    return notes
