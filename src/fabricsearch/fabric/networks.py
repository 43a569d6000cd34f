"""Whether the fabric by itself joins every GPU to every other, which no job needs of it."""

from functools import reduce
from operator import or_

import numpy as np

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.reach import reach_of


def networks(compact: Compact, forwarding: bool) -> int:
    """1 if every two cabled GPUs have a route, and otherwise the number of unconnected networks.

    Planes that share their GPUs count as one network, unless that would make the whole one.
    """
    contacts = reach_of(compact, forwarding).of_gpus
    if contacts.size.max() == compact.gpus or compact.gpus == compact.server_gpus:
        return 1
    rows = contacts.islands.reshape(-1, contacts.width).tolist()
    kinds = [own for row in rows if (own := [island for island in row if island >= 0])]
    touching: dict[int, int] = {}
    for kind, own in enumerate(kinds):
        for island in own:
            touching[island] = touching.get(island, 0) | 1 << kind
    reached = {reduce(or_, map(touching.__getitem__, own)) for own in kinds}
    if reached == {2 ** len(kinds) - 1}:
        return 1
    apart = len(np.unique(reach_of(compact, True).islands.of))
    return apart if apart > 1 else len(touching)


def check_any_to_any(count: int, limits: Limits) -> None:
    """Raise Unbuildable if so many `networks` break the limit."""
    if limits.any_to_any and count > 1:
        raise Unbuildable(
            "any_to_any",
            f"the wiring is {count:,} unconnected networks, and limits.any_to_any is true",
        )
