"""How far a wiring's leaves are oversubscribed."""

import math

import numpy as np

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.bill import check_limit


def oversubscription(compact: Compact) -> float | None:
    """The most that any leaf has: its bandwidth to GPUs over its bandwidth to switches.

    A leaf with no link to a switch counts as 1 if it joins every server, and so needs none.
    Otherwise the ratio has no bound, and is None.
    """
    servers, switches, count = compact.servers, compact.switches, compact.switch_count
    row_servers = np.repeat(servers.size, np.diff(servers.first_row[:: compact.server_gpus]))
    down = np.bincount(servers.leaf, row_servers * (1.0 * servers.gbps * servers.links), count)
    source = np.repeat(np.arange(count), np.diff(switches.first))
    up = np.bincount(source, 1.0 * switches.gbps * switches.links, count)
    place_servers = np.repeat(servers.size, np.diff(servers.first_place))
    joins_all = np.bincount(servers.place_leaf, place_servers, count) == len(servers.class_of)
    unlinked = np.where(joins_all, 1.0, math.inf)
    most = float(np.divide(down, up, out=unlinked, where=up > 0)[down > 0].max(initial=0))
    return round(most, 6) if most < math.inf else None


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
