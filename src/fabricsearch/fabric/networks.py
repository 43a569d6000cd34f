"""Whether the fabric by itself joins every GPU to every other, which no job needs of it."""

from functools import reduce
from operator import or_

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import roots_of
from fabricsearch.fabric.islands import Contacts
from fabricsearch.fabric.reach import reach_of
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import zeros


def networks(compact: Compact, forwarding: bool) -> int:
    """1 if every two cabled GPUs have a route, and otherwise the number of unconnected networks.

    Planes that share their GPUs count as one network, unless that would make the whole one.
    """
    contacts = reach_of(compact, forwarding).of_gpus
    if contacts.spanning or compact.gpus == compact.server_gpus:
        return 1
    if (apart := _unconnected(contacts)) > 1:
        return apart
    rows = contacts.islands.reshape(-1, contacts.width).tolist()
    kinds = [own for row in rows if (own := [island for island in row if island >= 0])]
    touching: dict[int, int] = {}
    for kind, own in enumerate(kinds):
        for island in own:
            touching[island] = touching.get(island, 0) | 1 << kind
    reached = {reduce(or_, map(touching.__getitem__, own)) for own in kinds}
    return 1 if reached == {2 ** len(kinds) - 1} else len(touching)


@loop
def _unconnected(contacts: Contacts) -> int:
    """The number of sets of islands, if those that share a GPU are of one set."""
    islands, count = contacts.islands, 0
    a, b = zeros(len(islands)), zeros(len(islands))
    for first in range(0, len(islands), contacts.width):
        for at in range(first, first + contacts.width):
            if islands[at] >= 0:
                a[at], b[at] = islands[first], islands[at]
    root = roots_of(len(contacts.size), a, b)
    for home in range(len(root)):
        count += root[home] == home and contacts.size[home] > 0
    return count


def check_any_to_any(count: int, limits: Limits) -> None:
    """Raise Unbuildable if so many `networks` break the limit."""
    if limits.any_to_any and count > 1:
        raise Unbuildable(
            "any_to_any",
            f"the wiring is {count:,} unconnected networks, and limits.any_to_any is true",
        )
