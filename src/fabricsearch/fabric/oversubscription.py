"""How far a wiring's leaves are oversubscribed."""

import math

import numpy as np

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.compact import Compact, ServerClasses, SwitchLinks
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.bill import check_limit
from fabricsearch.kernels.portable import Hashes, Int32s, loop, wrap, zero_hashes, zeros


def oversubscription(compact: Compact) -> float | None:
    """The most that any leaf has: its bandwidth to GPUs over its bandwidth to switches.

    A leaf with no link to a switch counts as 1 if it joins every server, and so needs none.
    Otherwise the ratio has no bound, and is None.
    """
    down, up, joined = _totals(compact.servers, compact.switches, compact.server_gpus)
    joins_all = joined == len(compact.servers.class_of)
    unlinked = np.where(joins_all, 1.0, math.inf)
    most = float(np.divide(down, up, out=unlinked, where=up > 0)[down > 0].max(initial=0))
    return round(most, 6) if most < math.inf else None


@loop
def _totals(
    servers: ServerClasses, switches: SwitchLinks, size: int
) -> tuple[Hashes, Hashes, Int32s]:
    """For each switch: its Gbps to GPUs, if it has any its Gbps to switches, and its servers."""
    count = len(switches.first) - 1
    down, up, joined = zero_hashes(count), zero_hashes(count), zeros(count)
    for each in range(len(servers.size)):
        for row in range(servers.first_row[each * size], servers.first_row[(each + 1) * size]):
            gbps = servers.size[each] * servers.gbps[row] * servers.links[row]
            down[servers.leaf[row]] += wrap(gbps)
        for place in range(servers.first_place[each], servers.first_place[each + 1]):
            joined[servers.place_leaf[place]] += servers.size[each]
    for leaf in range(count):
        for edge in range(switches.first[leaf], switches.first[leaf + 1] if joined[leaf] else 0):
            up[leaf] += wrap(switches.gbps[edge] * switches.links[edge])
    return down, up, joined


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
