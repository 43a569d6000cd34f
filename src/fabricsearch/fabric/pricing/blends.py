"""Give the links of each pair of ends their own parts, by branch and bound.

A *blend* has one variant for every pair, so a smaller quote's blends are among a larger one's. They
are counted in the order of their bounds, over all choices of devices, until the next cannot win.
"""

from collections.abc import Callable, Container, Iterable, Iterator
from functools import partial, reduce
from heapq import heappop, heappush
from itertools import chain, combinations, count, tee
from operator import gt, or_
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.pricing.assemblies import Assemblies, Weighed
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.effort import Effort
from fabricsearch.fabric.pricing.estimates import Estimate, of_devices, of_links
from fabricsearch.fabric.pricing.fitting import Fitting, Outfit
from fabricsearch.fabric.pricing.models import Models
from fabricsearch.fabric.pricing.relaxation import Bounds, Case, Floats, Problem
from fabricsearch.fabric.pricing.terms import CENT
from fabricsearch.fabric.pricing.variants import Variant, Variants

_MOST_PAIRS = 16
"""A wiring with more has too many blends for more work to pay."""


class Goal(NamedTuple):
    """Outfits are given to `price`. One wins only below the `ceiling`, and within the power."""

    price: Callable[[Outfit], float]
    ceiling: Callable[[], float]
    most_milliwatts: float
    coolest: Callable[[], float] = lambda: 0
    """The least power of any proposal so far."""


class Blend(NamedTuple):
    fitting: Fitting
    models: Models
    variants: list[Variant]
    """For each of the fitting's pairs."""

    @classmethod
    def of(cls, fitting: Fitting, models: Models, barred: int, usual: list[Weighed]) -> "Blend":
        """All its pairs do without the same rates."""
        variants = [Variant(barred, tuple(usual[at] for at in cells)) for cells in fitting.pairs]
        return cls(fitting, models, variants)


class _Tree(NamedTuple):
    """The blends with the devices of its `root`, of the `variants` of each pair in turn."""

    root: Blend
    variants: list[Variant]
    counted: set[tuple[int, ...]]


class _Node(NamedTuple):
    bound: float
    height: int
    visit: Callable[[], Iterator["_Node"]]
    """Gives its children, in the order of their bounds."""


class Blender:
    """The search for one wiring, in one protocol's catalogue."""

    def __init__(self, catalogue: Catalogue, effort: Effort, goal: Goal, beyond: int) -> None:
        self._catalogue, self._assemblies = catalogue, catalogue.derived(Assemblies)
        self._effort, self._goal, self._beyond = effort, goal, beyond
        self._known: dict[object, tuple[list[float], list[tuple[Variant, Estimate]]]] = {}
        self._estimates: dict[object, Estimate] = {}
        self._unlikely: list[Iterator[_Node]] = []
        """Blends that seem to miss the order's discount. They are many, so they come last."""

    def propose(self, roots: Iterable[tuple[float, Blend]], best: Blend) -> None:
        """The `roots` have each choice of devices, in the order of their bounds.

        If there are too many blends, it tries those of the lightest variants of each shape. Then
        all but one or two pairs are held to the variants of the `best`.
        """
        self._best, (roots, again) = best, tee(roots)
        has_terms = bool(self._catalogue.discounted or self._catalogue.discounts)
        may_borrow = len(best.variants) <= _MOST_PAIRS and (
            has_terms or bool(self._catalogue.modules)
        )
        with self._effort.for_blends(may_borrow) as self._until:
            if self._search(roots):
                return
        with self._effort.for_blends(may_borrow) as self._until:
            self._search(again, by_shape=True)
        with self._effort.for_blends(may_borrow) as self._until:
            while self._improves():
                pass

    def _improves(self) -> bool:
        before, pairs = self._best, range(len(self._best.variants))
        for free in chain(combinations(pairs, 1), combinations(pairs, 2)):
            if not self._search([(0, before)], {*pairs} - {*free}) or self._best is not before:
                break
        return self._best is not before

    def _search(
        self,
        roots: Iterable[tuple[float, Blend]],
        held: Container[int] = (),
        by_shape: bool = False,
    ) -> bool:
        """Returns whether every blend was counted that might win."""
        heap, turn = list[tuple[float, int, int, int, _Node, Iterator[_Node]]](), count()

        def push(siblings: Iterator[_Node], detours: int = 0) -> None:
            """Ties go to the fewest `detours` from first choices, lest one branch take all work."""
            if (node := next(siblings, None)) and node.bound < self._goal.ceiling():
                heappush(
                    heap, (round(node.bound, -7), detours, node.height, next(turn), node, siblings)
                )

        push(_Node(bound, 0, partial(self._tree, root, held, by_shape)) for bound, root in roots)
        self._unlikely.clear()
        while True:
            if not heap or heap[0][0] >= self._goal.ceiling() - CENT:
                if not self._unlikely:
                    return True
                push(self._unlikely.pop())
                continue
            if self._effort.left <= self._until:
                return False
            _, detours, *_, node, siblings = heappop(heap)
            push(node.visit(), detours)
            push(siblings, detours + 1)

    def _tree(self, root: Blend, held: Container[int], by_shape: bool) -> Iterator[_Node]:
        (fitting, models, _), tree = root, _Tree(root, [], set())
        cheapest = (
            self._assemblies.cheapest(*link, self._beyond) for link in fitting.links(models)
        )
        usual = [*filter(None, cheapest)]
        first = Blend.of(fitting, models, self._beyond, usual)
        room = fitting.room(models, usual, self._goal.ceiling())
        if min(room) < 0:
            return iter(())
        estimates = [[of_devices(fitting, models, self._catalogue)]]
        for pair, own in enumerate(root.variants):
            options = (
                [(own, self._estimate(root, pair, own))]
                if pair in held
                else self._variants(first, pair, room)
            )
            if by_shape:
                options = [*{each[0].shape: each for each in reversed(options)}.values()]
            tree.variants.extend(variant for variant, _ in options)
            estimates.append([estimate for _, estimate in options])
        self._effort.bound(2 * len(usual) + sum(map(len, chain(*estimates))) // 2)
        problem = Problem(estimates, fitting.worth, self._catalogue, self._goal.most_milliwatts)
        return self._cases(tree, [problem.first_case()])

    def _variants(
        self, first: Blend, pair: int, room: list[float]
    ) -> list[tuple[Variant, Estimate]]:
        """They serve all devices that give the pair these ends, and no more room."""
        fitting, cells = first.fitting, first.fitting.pairs[pair]
        links = [fitting.links(first.models)[at] for at in cells]
        key = fitting, pair, *links
        if key not in self._known or any(map(gt, room, self._known[key][0])):
            laid = [[own[at] for at in cells] for own in fitting.laid]
            found = Variants(
                links, laid, first.variants[pair], room, self._assemblies, self._effort
            )
            self._known[key] = (
                room,
                [(each, self._estimate(first, pair, each)) for each in found.every],
            )
        return self._known[key][1]

    def _estimate(self, root: Blend, pair: int, variant: Variant) -> Estimate:
        fitting, cells = root.fitting, root.fitting.pairs[pair]
        own = tuple(zip(cells, (each.assembly for each in variant.usual), strict=True))
        if (fitting, own) not in self._estimates:
            self._effort.bound(8 * len(own))
            low = fitting.links(root.models)[cells[0]][0]
            self._estimates[fitting, own] = of_links(fitting, low, own, self._catalogue)
        return self._estimates[fitting, own]

    def _cases(self, tree: _Tree, cases: list[Case]) -> Iterator[_Node]:
        """Discounts are settled first, and then each pair's variant."""
        nodes = list[_Node]()
        for case in filter(None, (each.within(self._goal.ceiling()) for each in cases)):
            if len(parts := case.split()) == 1:
                nodes += self._cases(tree, parts)
                continue
            devices = (bounds := Bounds(case)).table[:, :1]
            self._effort.bound(80 + 15 * bounds.knapsacks)
            visit = partial(self._branches, tree, bounds, (), devices)
            visit = partial(self._cases, tree, parts) if parts else visit
            nodes.append(_Node(float(bounds.of(0, devices * 0)[0]), len(bounds.pairs), visit))
        return iter(sorted(nodes, key=lambda each: each.bound))

    def _branches(
        self, tree: _Tree, bounds: Bounds, chosen: tuple[int, ...], start: Floats
    ) -> Iterator[_Node]:
        if (pair := len(chosen) + 1) == len(bounds.pairs):
            if (own := tuple(bounds.variants[[*chosen]].tolist())) not in tree.counted:
                tree.counted.add(own)
                self._count(tree.root._replace(variants=[tree.variants[at - 1] for at in own]))
            return iter(())
        costs = np.maximum(least := bounds.of(pair, start), bounds.floor)
        self._effort.bound(12 + len(costs) * len(start) // 512)

        def node(at: int) -> _Node:
            column = bounds.pairs[pair].start + at
            more = (*chosen, column), start + bounds.table[:, column, None]
            visit = partial(self._branches, tree, bounds, *more)
            return _Node(float(costs[at]), len(bounds.pairs) - pair, visit)

        order = np.lexsort((-least, costs))
        if pair == len(bounds.pairs) - 1 and (is_short := bounds.fall_short(chosen)[order]).any():
            self._effort.bound(8)
            self._unlikely.append(map(node, order[is_short]))
            order = order[~is_short]
        return map(node, order)

    def _count(self, blend: Blend) -> None:
        """Also without each part that only its upgrades and its lengthened links take."""
        (fitting, models, variants), before = blend, self._goal.ceiling()
        taken = (
            (own, each.barred & self._assemblies.of_plugs)
            for each in variants
            for own in each.usual
        )
        cells = [own for _, own in sorted(zip(chain(*fitting.pairs), taken, strict=True))]
        usual, used = [own for own, _ in cells], reduce(or_, (each.used for each in variants))
        branches = [(reduce(or_, (each.barred for each in variants)) & ~used, used)]
        for for_all, kept in branches:
            self._effort.count()
            outfits, tried = fitting.outfits(models, usual, [own | for_all for _, own in cells])
            for outfit in outfits:
                self._effort.change(len(outfit.cabling.trunk))
                self._goal.price(outfit)
            if self._effort.left > self._until:
                rates = self._assemblies.rates.among(tried & ~kept)
                branches += ((for_all | rate.bit, kept | tried & (rate.bit - 1)) for rate in rates)
        self._best = blend if self._goal.ceiling() < before else self._best
