"""List a catalogue's plain wirings in full, so that none of them is left to chance."""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain, product

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.space.aligned import Aligned
from fabricsearch.fabric.space.halls import Halls
from fabricsearch.fabric.space.regular import MOST_FOLD, Networks
from fabricsearch.fabric.space.structures import RATIOS, Leaf, Listing, links_of
from fabricsearch.fabric.space.values import MOST, divisors


class Plain(Halls, Aligned):
    """Every switch, ports, rails, oversubscription and fold, under each of the usual structures."""

    def wishes(self) -> list[Genome]:
        """Many snap to the same genome, or to none."""
        listings: list[tuple[Listing, int]] = [
            *[(self._by_hall, 1)] * bool(self._legal.floor.hall_gpus),
            (self._one_network, 1),
            (self._two_networks, 2),
            (self._racks_across_rails, 2),
        ]
        lists = (self._listed(listing, networks, self._leaves) for listing, networks in listings)
        return list(dict.fromkeys(chain.from_iterable(lists)))

    def _folds(self, leaf: Leaf, rails: int) -> list[int]:
        """The folds to try, other than 1."""
        folds = self._legal.folds(leaf.gbps, rails)[1:] * (leaf.ratio in RATIOS[:2])
        return [fold for fold in folds if fold <= min(MOST_FOLD, leaf.group // 2)]

    def _one_network(self, networks: Networks, leaf: Leaf) -> Iterator[Genome]:
        [(gbps, copies)] = networks
        stacks: list[Callable[[Leaf, Attached, int], Genome]] = [
            partial(self._clos, depth) for depth in (2, 3) if depth <= self._max_tiers
        ]
        tops = [*stacks, self._mesh, self._grid, self._dragonfly]
        if stacks:
            tops += (self._meshed_pods, self._ringed_halves)
        is_fullest = copies == self._legal.copies((), gbps)[-1]
        for rails in divisors(self._server):
            if leaf.ratio == 1:
                yield Genome((Attached(gbps, MOST, copies, rails),))
            tier, cuts = self._attached(leaf, copies, rails, 1), sorted({copies, copies * rails})
            for top, planes in product(tops, cuts):
                yield top(leaf, tier, planes)
            for top, planes in product(stacks, cuts):
                yield top(leaf, replace(tier, group=leaf.group), planes)
            if stacks and copies > 1 and rails > 1:
                yield self._joined_ports(leaf, tier)
            for fold in self._folds(leaf, rails) * is_fullest:
                folded = self._attached(leaf, copies, rails, fold)
                if self._is_fastest(leaf):
                    yield from (tops[0](leaf, folded, planes) for planes in cuts)
                    if self._members(folded, cuts[-1]) <= links_of(leaf, folded):
                        yield self._mesh(leaf, folded, cuts[-1])
