"""Count the parts of a checked order that draw power or can fail, as they stand in each phase."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.parts import Cable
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
    cables: tuple[Cable, ...],
) -> Fitted:
    """`parts` and `milliwatts` are those of the phases up to this one, and `cables` the quote's."""
    node, cages, links = seated.node, seated.cages, order.links
    laid, module = np.tile(links.phase, 2), order.ends.module.ravel()[cages.first]
    in_host = (node < len(order.nics)) & (laid <= phase)
    host_ends = Counter[PartKey]()
    split, copper = {c.name for c in cables if c.ends}, {c.name for c in cables if c.is_copper}
    is_cable = (links.assembly < 0) | np.isin(order.names, [*split])[links.part]
    for cable, number in tallied(np.tile(links.part, 2)[in_host & np.tile(is_cable, 2)]):
        if order.names[cable] not in copper:
            host_ends["cable", order.names[cable]] = number
    has_module = in_host[cages.first] & (module >= 0)
    for own, number in tallied(module[has_module]):
        host_ends["module", order.names[own]] = number
    held, of_its_gpu = cages.size()[has_module], np.bincount(node)[node[cages.first][has_module]]
    is_cable &= links.phase <= phase
    coppers = int(np.sum(is_cable & np.isin(order.names, [*copper])[links.part]))
    optics = sum(number for (kind, _), number in parts.items() if kind == "module")
    optics += 2 * (int(is_cable.sum()) - coppers)
    sole = int(np.sum((held > 1) & (held == of_its_gpu)))
    in_hosts = host_ends.total()
    return Fitted(milliwatts, parts, host_ends, coppers, (in_hosts, optics - in_hosts, sole))
