"""Wirings whose pods follow the halls, with thin links between them."""

from collections.abc import Iterator
from itertools import product

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.shape import ceil_div, pod_count
from fabricsearch.fabric.space.regular import Networks
from fabricsearch.fabric.space.structures import Leaf, Structures, flat, links_of, mesh_of
from fabricsearch.fabric.space.values import divisors
from fabricsearch.fabric.textbook import Level, pods_by_hall

_TAPERS = (7, 3, 15, 1, 31)
"""Of the bandwidth within a hall to that which leaves it."""


class Halls(Structures):
    """A Clos or a mesh in each hall, under a core or in a mesh with the other halls'."""

    def _by_hall(self, networks: Networks, leaf: Leaf) -> Iterator[Genome]:
        floor, [(gbps, copies)] = self._legal.floor, networks
        for taper, rails in product(_TAPERS, divisors(self._server)):
            group = max(each for each in divisors(floor.hall_gpus // rails) if each <= leaf.group)
            tier = Attached(gbps, group, copies, rails)
            fullest = floor.in_halls(self._attached(leaf, copies, rails, 1))
            for planes in sorted({copies, copies * rails}):
                yield self._meshed_halls(leaf, tier, planes, taper)
                for each in dict.fromkeys((fullest, tier)):
                    yield from self._joined_halls(leaf, each, planes, taper)

    def _meshed_halls(self, leaf: Leaf, tier: Attached, planes: int, taper: int) -> Genome:
        in_hall = self._legal.floor.hall_gpus * tier.copies // (tier.group * planes)
        links, halls = links_of(leaf, tier), ceil_div(self._members(tier, planes), in_hall)
        far = ceil_div(links, taper + 1)
        within = mesh_of(leaf, in_hall, planes, links - far)
        return flat(tier, within, mesh_of(leaf, halls, in_hall * planes, far))

    def _joined_halls(
        self, leaf: Leaf, tier: Attached, planes: int, taper: int
    ) -> Iterator[Genome]:
        leaves = Level(self._members(tier, planes), links_of(leaf, tier), planes)
        starts = self._legal.floor.first_leaves(tier)
        if above := pods_by_hall(leaves, leaf.link_gbps, leaf.model[leaf.link_gbps], starts, taper):
            spines = above[0]
            pods = pod_count(spines.pod_size, leaves.switches * planes, spines.restarts)
            across = mesh_of(leaf, pods, spines.switches * planes, spines.uplinks)
            yield Genome((tier, *above))
            yield Genome((tier, replace(spines, dimensions=(across,))))
