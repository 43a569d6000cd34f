"""An outfit's modules, cage by cage.

Another module in one cage changes no fibre and no other cage, if its connectors are as wide.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.pricing.assemblies import Assemblies, End, Plug
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.fitting import Outfit
from fabricsearch.fabric.pricing.packing import Cabling, Nodes, seats_of, whole_parts
from fabricsearch.fabric.pricing.seating import assembly_of_links, seating


class Cage(NamedTuple):
    """It has `connectors` in use, and a longest fibre of `steps`. It stands for `copies`."""

    end: End
    plug: Plug
    steps: int
    connectors: int
    copies: int


class FilledCages:
    """Cage c is on `node[c]` from `phase[c]`. The `alike` have modules, and go by phase."""

    def __init__(self, outfit: Outfit, phase: Integers, catalogue: Catalogue) -> None:
        """Each of the outfit's trunks is laid in some `phase`."""
        self._outfit, self._assemblies = outfit, catalogue.derived(Assemblies)
        hosts, every = outfit.hosts, outfit.cabling.assemblies
        self._trunk = trunk = np.repeat(np.arange(len(phase)), hosts.trunks.links)
        assembly = assembly_of_links(outfit)
        node = np.append(hosts.trunks.low[trunk], hosts.trunks.high[trunk])
        seats = [seat for each in every for seat in seats_of(each)]
        seat, laid = np.append(2 * assembly, 2 * assembly + 1), np.tile(phase[trunk], 2)
        steps = np.take([each.steps for each in every], seat // 2)
        cage, lane, _ = seating(node, -steps, seats, seat, laid)
        end = np.append(hosts.end, outfit.model_of + len(hosts.ends))
        is_shared = np.array([e.links > 1 for e in hosts.ends] + [False] * len(outfit.models))[end]
        cage[is_shared[node]] = 0  # Like servers stay alike.
        _, first, self._cage_of = np.unique(
            node * (cage.max() + 1) + cage, return_index=True, return_inverse=True
        )
        self.node = node[first]

        def most(values: Integers) -> Integers:
            found = values[first]
            np.maximum.at(found, self._cage_of, values)
            return found

        width, copies = np.take([s.plug.width for s in seats], seat), np.ones_like(end)
        copies[: len(hosts.end)] = hosts.alike()
        columns = end[self.node], seat[first], most(steps), most(lane // width) + 1
        rows = np.stack((*columns, copies[self.node]), axis=1, dtype=np.int32)
        kind, example, size = kinds_of_rows(rows.ravel(), rows.shape[1])
        self.phase = -most(-laid)
        in_turn = np.split(np.lexsort((self.phase, kind)), size.cumsum()[:-1])
        self.alike = list[tuple[Cage, Integers]]()
        for (at, own, *rest), cages in zip(rows[example].tolist(), in_turn, strict=True):
            if (plug := seats[own].plug).modules:
                if at < len(hosts.ends):
                    device = hosts.ends[at]
                else:
                    device = End(outfit.models[at - len(hosts.ends)].name, plug.medium.gbps, 1)
                self.alike.append((Cage(device, plug, *rest), cages))

    def cabling(self, changes: Iterable[tuple[Plug, Integers]], before: Cabling) -> Cabling:
        """With a new plug in some cages. `before` is the outfit's, but may have other cables."""
        plugs, new = dict[Plug, int](), np.zeros(len(self.node), np.int32)
        for plug, cages in changes:
            new[cages] = plugs.setdefault(plug, len(plugs) + 1)
        assembly = assembly_of_links(self._outfit._replace(cabling=before))
        rows = np.stack((assembly, *np.split(new[self._cage_of], 2)), axis=1, dtype=np.int32)
        kind, example, _ = kinds_of_rows(rows.ravel(), 3)
        every, index, given = [*before.assemblies], [], [None, *plugs]
        for at, low, high in rows[example].tolist():
            own = every[at]
            index.append(len(every) if low or high else at)
            if low or high:
                ends = given[low] or own.low, given[high] or own.high
                every.append(self._assemblies.interned(*ends, own.part, own.steps))
        assembly, links = np.array(index, np.int32)[kind], self._outfit.hosts.trunks.links
        link = np.flatnonzero(assembly != before.of_trunk[self._trunk])
        trunk = self._trunk[link].astype(np.int32)
        place = (link - (links.cumsum() - links)[trunk]).astype(np.int32)
        return Cabling(every, before.of_trunk, trunk, place, assembly[link])


def recounted(outfit: Outfit, catalogue: Catalogue) -> Outfit | None:
    """With the parts of its cabling. None if some device has too few cages."""
    hosts = outfit.hosts
    cages = hosts.cages() + [catalogue.cages[each.name].number for each in outfit.models]
    end = np.concatenate((hosts.end, outfit.model_of + np.int32(len(hosts.ends))))
    nodes = Nodes(end, np.array(cages, np.int32), hosts.alike())
    links = whole_parts(hosts.trunks, nodes, outfit.cabling)
    return outfit._replace(links=links) if links else None
