"""How far a wiring's leaves are oversubscribed."""

import math

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.compact import Compact, ServerClasses, SwitchLinks
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.bill import check_limit
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import wrap, zero_hashes, zeros


def oversubscription(compact: Compact) -> float | None:
    """The most that any leaf has: its bandwidth to GPUs over its bandwidth to switches.

    A leaf with no link to a switch counts as 1 if it joins every server, and so needs none.
    Otherwise the ratio has no bound, and is None.
    """
    most = _largest_ratio(compact.servers, compact.switches, compact.server_gpus)
    return round(most, 6) if most < math.inf else None


@loop
def _largest_ratio(servers: ServerClasses, switches: SwitchLinks, size: int) -> float:
    count, most = len(switches.first) - 1, 0.0
    down, joined = zero_hashes(count), zeros(count)
    for each in range(len(servers.size)):
        for row in range(servers.first_row[each * size], servers.first_row[(each + 1) * size]):
            gbps = servers.size[each] * servers.gbps[row] * servers.links[row]
            down[servers.leaf[row]] += wrap(gbps)
        for place in range(servers.first_place[each], servers.first_place[each + 1]):
            joined[servers.place_leaf[place]] += servers.size[each]
    for leaf in range(count):
        if joined[leaf]:
            up, unlinked = 0, 1.0 if joined[leaf] == len(servers.class_of) else math.inf
            for edge in range(switches.first[leaf], switches.first[leaf + 1]):
                up += switches.gbps[edge] * switches.links[edge]
            most = max(most, down[leaf] / up if up else unlinked)
    return most


def check_oversubscription(ratio: float | None, limits: Limits) -> None:
    """Raise Unbuildable if an `oversubscription` is over the limit."""
    if ratio is not None:
        check_limit(limits, "max_oversubscription", ratio)
    elif limits.max_oversubscription:
        raise Unbuildable(
            "max_oversubscription",
            "the wiring has a leaf that joins only some servers and no switch, so it is over "
            f"limits.max_oversubscription ({limits.max_oversubscription:g})",
        )
