"""Propose switches, NICs and assemblies for a wiring, by branch and bound.

A *choice* names the devices, and gives each link its cheapest assembly that is not barred. Its
bound counts shares of parts, at the best discounts that are not barred. Whole parts, full cages and
missed discounts make its real cost higher, so it is also tried without each rate that it uses, and
with other devices. Barring never lowers a bound, so a choice ends where that passes the best cost.
That finds a good outfit early, which leaves `blends` few to count.
"""

from bisect import insort
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial, reduce
from heapq import heappop, heappush
from math import inf
from operator import itemgetter, or_
from typing import NamedTuple

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.assemblies import Assemblies, Weighed
from fabricsearch.fabric.pricing.blends import Blend, Blender, Goal
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.deliveries import Deliveries, Wanted, sums
from fabricsearch.fabric.pricing.effort import Effort
from fabricsearch.fabric.pricing.fitting import Fitting, Outfit
from fabricsearch.fabric.pricing.models import Models, SwitchGroups, choices_of_cards
from fabricsearch.fabric.pricing.rates import Rate
from fabricsearch.fabric.pricing.thinning import Thinner

_MOST_STRAYS = 256
"""The choices that are counted with other switches than a start's. Uneven wirings have no end."""
_PATIENCE = 1_200_000
"""The effort after which barring stops if nothing was gained."""
_MOST_BOUNDED_CELLS = 2**16
"""Other devices are tried until the choices that were bounded have so many cells in all."""
_MOST_THINNED, _COUNTS_TO_THIN = 256, 3


class _Choice(NamedTuple):
    bound: float
    fitting: Fitting
    models: Models
    barred: int
    usual: list[Weighed]
    """For each cell."""
    kept: int = 0
    """The rates that it is not tried without, since other branches do that."""


class Outfitter:
    """The search for one wiring, in one protocol's catalogue."""

    def __init__(self, wanted: Wanted, catalogue: Catalogue, effort: Effort) -> None:
        self._assemblies = catalogue.derived(Assemblies)
        self._rates, deliveries = self._assemblies.rates, Deliveries(wanted, catalogue)
        self._groups = groups = SwitchGroups(wanted, catalogue, deliveries)
        self._fittings = [
            Fitting(wanted, catalogue, deliveries, groups, cards)
            for cards in choices_of_cards(wanted.gpus.ports, catalogue)
        ]
        self._catalogue, self._effort = catalogue, effort
        effort.count(len(self._fittings))
        self._phases, self._beyond = deliveries.phases, 0
        self._has_threshold = any(each.least for each in catalogue.discounts)
        if self._rates.discounted:
            laid = sums((deliveries.timing.of_trunk,), (self._phases,), wanted.plan.trunks.links)
            self._beyond = self._rates.beyond(int(laid.max()))
        self._thinner = Thinner(catalogue, deliveries, self._beyond)
        self._saved = cache(partial(self._thinner.most_saved, groups))
        self._choices: dict[tuple[Fitting, Models, int], _Choice | None] = {}
        self._queue: list[tuple[float, int, float, int, _Choice]] = []
        self._by_depth = self._queue.copy()
        self._pushed, self._tried, self._has_deal = 0, dict[object, int](), False

    def propose(self, goal: Goal) -> None:
        """Have each outfit priced that might not pass the ceiling. Raises if there is none.

        The bounds do not see that sparse modules may leave a switch short of cages. So those come
        second, when there is a cost to beat, and with work of their own.
        """
        beyond, sparse, whole = self._beyond, self._rates.sparse, self._effort
        cheapest, met = list[tuple[float, Outfit]](), dict[tuple[Fitting, Models], None]()

        def price(outfit: Outfit) -> float:
            cost = goal.price(outfit)
            if self._catalogue.modules and self._saved(outfit.models):
                insort(cheapest, (cost, outfit), key=itemgetter(0))
                del cheapest[_MOST_THINNED:]
            return cost

        def search(barred: int) -> None:
            self._search(goal._replace(price=price), barred)
            met.update({key[:2]: None for key in self._choices})

        try:
            search(beyond | sparse)
        except Unbuildable:
            if not any(each.has_slack for each in self._fittings):
                raise
        self._effort, has_dense = whole.for_sparse_cages, self._has_deal
        is_done = self._has_deal and (self._effort.is_over(has_deal=True) or goal.ceiling() < 0)
        if not is_done and any(each.has_slack for each in self._fittings):
            search(beyond)
        if goal.ceiling() == inf:
            self._effort = whole.for_a_refusal
            self._cool(goal)
        if self._catalogue.modules and goal.ceiling() > 0:
            self._effort = whole.for_free_cages
            self._thin(goal, cheapest, met, beyond | sparse * has_dense)

    def _cool(self, goal: Goal) -> None:
        """Blends that draw too much were passed over, but a refusal names the least power."""
        before = inf
        while goal.most_milliwatts < goal.coolest() < before and self._effort.left > 0:
            before = goal.coolest()
            cooler = Goal(goal.price, lambda: inf, before - 1)
            blender = Blender(self._catalogue, self._effort, cooler, self._beyond)
            blender.propose(self._devices(cooler.ceiling), self._best)

    def _thin(
        self,
        goal: Goal,
        best: list[tuple[float, Outfit]],
        met: Iterable[tuple[Fitting, Models]],
        barred: int,
    ) -> None:
        """Those of the `best`, and then all that are too dear by no more than that may save."""

        def thin(outfit: Outfit) -> float:
            self._effort.count(_COUNTS_TO_THIN)
            return goal.price(found) if (found := self._thinner.thinned(outfit)) else inf

        saved, for_search = self._saved, max(0, self._effort.left // 2)
        for at, (cost, outfit) in enumerate(best):
            may_win = cost - saved(outfit.models) < goal.ceiling()
            if not at or (may_win and self._effort.left > for_search):
                thin(outfit)
        margin = 0
        for fitting, models in met:
            if saved(models) > margin and not self._effort.is_over(has_deal=True):
                choice = self._choice(fitting, models, barred)
                if choice and choice.bound - saved(models) < goal.ceiling():
                    margin = saved(models)
        if margin and goal.ceiling() < inf:
            self._search(
                Goal(
                    lambda outfit: min(goal.price(outfit), thin(outfit)),
                    lambda: goal.ceiling() + margin,
                    goal.most_milliwatts,
                ),
                barred,
            )

    def _search(self, goal: Goal, beyond: int) -> None:
        """All its choices do without the rates that are `beyond` it."""
        (price, ceiling, *_), self._beyond = goal, beyond
        self._queue, self._by_depth, self._choices = [], [], {}
        every, least, strays = dict.fromkeys(self._groups.starts()), inf, 0
        for fitting in self._fittings:
            if self._queue and self._effort.is_over(has_deal=True):
                break
            starts = [*filter(None, (self._choice(fitting, each, self._beyond) for each in every))]
            for each in starts and [self._lightest(starts), *starts]:
                self._push(each, 0)
        if not self._queue:
            raise self._fittings[0].refusal(self._groups.cheapest)
        best, has_won = self._queue[0][-1], False
        for_others, by_cards = self._effort.left // 2, dict.fromkeys(self._fittings, inf)
        at_gain = self._effort.left
        while self._queue and not self._effort.is_over(least < inf or self._has_deal):
            if least < inf and self._effort.left < max(for_others, at_gain - _PATIENCE):
                break
            # In turn, those next to the cheapest and the nearest to a start, lest either starve.
            choice = heappop((len(self._tried) % 2 and self._by_depth) or self._queue)[-1]
            kept = self._tried.get(choice[1:4])
            if choice.bound > ceiling() or (kept is not None and not kept & ~choice.kept):
                continue
            if choice.models not in every and (strays := strays + 1) > _MOST_STRAYS:
                continue
            self._tried[choice[1:4]] = choice.kept
            before, (cost, used, missed) = ceiling(), self._counted(choice, price)
            if ceiling() < before or (cost < least and not has_won):
                best, has_won = choice, ceiling() < before
            if choice.bound <= ceiling():
                if missed and (humbler := self._without(choice, missed)):
                    self._push(humbler._replace(kept=-1), 0)
                for rate in self._rates.among(missed & used):
                    if (more := self._with_more_of(choice, rate)) and more.bound <= ceiling():
                        self._counted(more, price)
                for other in self._with_other_links(choice, used, cost < inf, ceiling()):
                    self._push(other, cost)
                is_base = cost < by_cards[choice.fitting] or choice.barred == self._beyond
                for other in self._with_other_devices(choice) if is_base else ():
                    self._push(other, cost)
            at_gain = self._effort.left if cost < least else at_gain
            least, by_cards[choice.fitting] = min(least, cost), min(by_cards[choice.fitting], cost)
        blender = Blender(self._catalogue, self._effort, goal, self._beyond)
        self._best = Blend.of(*best[1:5])
        blender.propose(self._devices(ceiling), self._best)
        if least == ceiling() == inf and not self._has_deal:
            raise best.fitting.refusal(best.models)
        self._has_deal = True

    def _devices(self, ceiling: Callable[[], float]) -> Iterator[tuple[float, Blend]]:
        """Those that were met, and their neighbours for as long as they might win."""
        seen, heap = set[object](), list[tuple[float, int, _Choice]]()
        met = [*{key[:2]: None for key in self._choices}]
        others: Iterator[_Choice | None] = (self._choice(*each, self._beyond) for each in met)
        while True:
            for other in filter(None, others):
                if other[1:3] not in seen and other.bound < ceiling():
                    seen.add(other[1:3])
                    heappush(heap, (other.bound, len(seen), other))
            if not heap:
                return
            choice = heappop(heap)[-1]
            yield choice.bound, Blend.of(*choice[1:5])
            others = self._with_other_devices(choice)

    def _push(self, choice: _Choice | None, cost: float) -> None:
        """`cost` is that of the choice from which it was made."""
        if choice:
            self._pushed += 1
            rank = max(cost, choice.bound), choice.barred.bit_count(), choice.bound, self._pushed
            heappush(self._queue, (*rank, choice))
            heappush(self._by_depth, (0, *rank[1:], choice))

    def _choice(
        self, fitting: Fitting, models: Models, barred: int, before: list[Weighed] | None = None
    ) -> _Choice | None:
        """None if some link has no assembly. `before` has those of fewer barred rates."""
        if (key := (fitting, models, barred)) not in self._choices:
            self._choices[key], usual = None, []
            self._effort.bound(len(fitting.links(models)))
            for at, link in enumerate(fitting.links(models)):
                is_kept = before and not before[at].rates & barred
                own = before[at] if before and is_kept else self._assemblies.cheapest(*link, barred)
                if not own:
                    return None
                usual.append(own)
            self._choices[key] = _Choice(fitting.bound(models, usual), *key, usual)
        return self._choices[key]

    def _without(self, choice: _Choice, rates: int) -> _Choice | None:
        return self._choice(choice.fitting, choice.models, choice.barred | rates, choice.usual)

    def _lightest(self, starts: list[_Choice]) -> _Choice:
        """From the best of these, each group in turn takes the model with the least bound."""
        choice = min(starts, key=lambda each: each.bound)
        for group in range(len(choice.models)):
            for models in self._changes(choice, group):
                other = self._choice(choice.fitting, models, choice.barred)
                choice = other if other and other.bound < choice.bound else choice
        return choice

    def _changes(self, choice: _Choice, group: int) -> Iterator[Models]:
        if len(self._choices) * len(choice.usual) < _MOST_BOUNDED_CELLS:
            yield from self._groups.changes(choice.models, group)

    def _counted(self, choice: _Choice, price: Callable[[Outfit], float]) -> tuple[float, int, int]:
        """Its cost, the rates that it uses, and those of its parts that it buys too few for."""
        barred, missed = [choice.barred] * len(choice.usual), 0
        outfits, used = choice.fitting.outfits(choice.models, choice.usual, barred)
        self._effort.count()
        for kind, part, quantity, *_ in (item for each in outfits for item in each.links):
            if self._rates.discounted and not part.cost_per_step:
                missed |= self._rates.missed((kind, part.name), quantity)
        return min(map(price, outfits), default=inf), used, missed & ~choice.barred

    def _with_more_of(self, choice: _Choice, rate: Rate) -> _Choice | None:
        """Every link that can takes this part, to reach its discount. None if none changes."""
        links, usual = choice.fitting.links(choice.models), []
        for link, own in zip(links, choice.usual, strict=True):
            other = self._assemblies.cheapest(*link, choice.barred | self._rates.rivals(rate))
            usual.append(other if other and other.rates & rate.bit else own)
        bound = choice.fitting.bound(choice.models, usual)
        return choice._replace(bound=bound, usual=usual) if usual != choice.usual else None

    def _with_other_devices(self, choice: _Choice) -> Iterator[_Choice | None]:
        for group in range(len(choice.models)):
            for models in self._changes(choice, group):
                yield self._choice(choice.fitting, models, choice.barred)
        for fitting in self._fittings:
            yield self._choice(fitting, choice.models, choice.barred)

    def _with_other_links(
        self, choice: _Choice, used: int, fits: bool, ceiling: float
    ) -> Iterator[_Choice | None]:
        """Without each rate, and then without its stand-ins for as long as those only cost more."""
        for rate in self._rates.among(used & ~choice.kept):
            before, dropped, kept = choice, rate.bit, choice.kept | used & (rate.bit - 1)
            if rate.least and choice.bound < ceiling and (after := self._without(choice, dropped)):
                # The links that keep the part may still get the discount, and so beat that bound.
                yield after._replace(bound=min(after.bound, ceiling), kept=kept)
                continue
            while (after := self._without(before, dropped)) and after.bound <= ceiling:
                pairs = [p for p in zip(before.usual, after.usual, strict=True) if p[0] is not p[1]]
                taken = reduce(or_, (new.rates & ~old.rates for old, new in pairs), 0)
                if (
                    not taken
                    or taken & kept
                    or any(old.assembly.shape != new.assembly.shape for old, new in pairs)
                    or (fits and self._may_pay(after.bound - choice.bound, dropped | taken))
                ):
                    yield after._replace(kept=kept)
                    break
                before, dropped = after, taken

    def _may_pay(self, rise: float, swapped: int) -> bool:
        """Whether discounts, or fewer spares and shuffles, might make up for a higher bound."""
        rounding = 2 * self._phases * sum(rate.weight for rate in self._rates.among(swapped))
        return self._has_threshold or bool(swapped & self._rates.discounted) or rise < rounding
