"""Count the parts of a checked order that draw power or can fail, as they stand in each phase."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.order.columns import tallied
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.order.seats import Seated
from fabricsearch.fabric.pricing.bill import Optics
from fabricsearch.fabric.pricing.catalogue import PartKey


class Fitted(NamedTuple):
    """What stands once a phase is installed. Parts go by their kinds and their names."""

    milliwatts: int
    parts: Counter[PartKey]
    host_ends: Counter[PartKey]
    """The modules in hosts, and the ends of optical cables there."""
    copper_links: int
    optics: Optics

    @property
    def has_modules(self) -> bool:
        return any(kind == "module" for kind, _ in self.parts)


def fitted(
    order: Order,
    seated: Seated,
    phase: int,
    parts: Counter[PartKey],
    milliwatts: int,
    copper: set[str],
) -> Fitted:
    """`parts` and `milliwatts` are those of the phases up to this one, and `copper` has cables."""
    node, cages, links = seated.node, seated.cages, order.links
    laid, module = np.tile(links.phase, 2), order.ends.module.ravel()[cages.first]
    in_host = (node < len(order.nics)) & (laid <= phase)
    host_ends = Counter[PartKey]()
    for cable, number in tallied(np.tile(links.part, 2)[in_host & np.tile(links.assembly < 0, 2)]):
        if order.names[cable] not in copper:
            host_ends["cable", order.names[cable]] = number
    has_module = in_host[cages.first] & (module >= 0)
    for own, number in tallied(module[has_module]):
        host_ends["module", order.names[own]] = number
    held, of_its_gpu = cages.size()[has_module], np.bincount(node)[node[cages.first][has_module]]
    coppers = sum(parts["cable", name] for name in copper)
    each = {"module": 1, "cable": 2}
    optics = sum(each.get(kind, 0) * number for (kind, _), number in parts.items()) - 2 * coppers
    sole = int(np.sum((held > 1) & (held == of_its_gpu)))
    in_hosts = host_ends.total()
    return Fitted(milliwatts, parts, host_ends, coppers, (in_hosts, optics - in_hosts, sole))
