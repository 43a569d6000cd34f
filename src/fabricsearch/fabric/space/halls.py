"""Wirings whose pods follow the halls, with thin links between them."""

from collections.abc import Iterator
from itertools import product

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.structures import Leaf, Structures, flat, links_of, mesh_of
from fabricsearch.fabric.space.values import divisors
from fabricsearch.fabric.textbook import Level, pods_by_hall

_TAPERS = (7, 3, 15, 1, 31)
"""Of the bandwidth within a hall to that which leaves it."""


class Halls(Structures):
    """A Clos or a mesh in each hall, under a core or in a mesh with the other halls'."""

    def _by_hall(self) -> Iterator[Genome]:
        hall_gpus = self._legal.floor.hall_gpus
        for taper, [(gbps, copies)] in product(_TAPERS * bool(hall_gpus), self._regular.ways(1)):
            for leaf, rails in product(self._leaves(gbps), divisors(self._server)):
                group = max(each for each in divisors(hall_gpus // rails) if each <= leaf.group)
                tier = Attached(gbps, group, copies, rails)
                for planes in sorted({copies, copies * rails}):
                    yield from self._joined_halls(leaf, tier, planes, taper)

    def _joined_halls(
        self, leaf: Leaf, tier: Attached, planes: int, taper: int
    ) -> Iterator[Genome]:
        in_hall = self._legal.floor.hall_gpus * tier.copies // (tier.group * planes)
        leaves = Level(self._members(tier, planes), links := links_of(leaf, tier), planes)
        far, halls = ceil_div(links, taper + 1), ceil_div(leaves.switches, in_hall)
        within = mesh_of(leaf, in_hall, planes, links - far)
        yield flat(tier, within, mesh_of(leaf, halls, in_hall * planes, far))
        if above := pods_by_hall(
            leaves, leaf.link_gbps, leaf.model[leaf.link_gbps], in_hall, taper
        ):
            spines, pods = above[0], ceil_div(leaves.switches * planes, above[0].pod_size)
            across = mesh_of(leaf, pods, spines.switches * planes, spines.uplinks)
            yield Genome((tier, *above))
            yield Genome((tier, replace(spines, dimensions=(across,))))
