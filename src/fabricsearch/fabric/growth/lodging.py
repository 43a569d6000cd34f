"""Put off buying a switch by plugging its links into the unused ports of a twin.

Twins are switches of a top tier that have the same model, hall and links in the final wiring.
Routing through one or the other takes the same hops, and neither passes its final load.
"""

from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise

import numpy as np

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.growth.schedule import Schedule
from fabricsearch.fabric.placing import PlacedWiring
from fabricsearch.fabric.pricing.catalogue import Part
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.price import Price
from fabricsearch.fabric.pricing.wanted import sums
from fabricsearch.kernels.portable import Int32s

_FEWEST_TOPS = 2
"""So many are kept, lest one switch's failure part a phase that would have survived it."""


class Lodging:
    """One wiring's twins."""

    def __init__(
        self,
        compact: Compact,
        plan: PlacedWiring,
        switches: Tally,
        hall: Integers,
        schedule: Schedule,
    ) -> None:
        self._plan, self._schedule = plan, schedule
        (first, peer, _, links, _), tier = compact.switches, compact.tier
        phases, count = schedule.home.shape
        cells = schedule.of_trunk * count + (plan.trunks.high - len(schedule.of_rack))
        laid = np.bincount(cells, plan.trunks.links, phases * count).astype(np.int64)
        self._load = laid.reshape(phases, count).cumsum(axis=0)
        """By phase, each switch's links to those before it."""
        has_one_speed = np.take([len(ports) == 1 for ports in switches.ports], switches.kind)
        uppers = np.flatnonzero((tier > 1) & has_one_speed)
        self._tops = tops = uppers[tier[peer[first[uppers + 1] - 1]] < tier[uppers]]
        has_room = 2 * self._load[schedule.of_switch[tops], tops] <= self._load[-1, tops]
        edges, starts = np.column_stack((peer, links)).tobytes(), (8 * first).tolist()
        twins, kinds, halls = defaultdict(list), switches.kind.tolist(), hall.tolist()
        for top in tops[has_room].tolist():
            twins[kinds[top], halls[top], edges[starts[top] : starts[top + 1]]].append(top)
        self.twins = [each for each in twins.values() if len(each) > 1]

    def homes(self, price: Price, worth: Callable[[Part, int], float], most_moves: float) -> Int32s:
        """Going back from the last phase, each twin joins the one before it, if that pays.

        It pays if it takes no more moves than the switch is `worth` for that phase.
        """
        home, final = self._schedule.home.copy(), self._load[-1].tolist()
        (cages, most_cages), model_of = self._cages(price), self._models(price).tolist()
        for phase in reversed(range(len(home) - 1)):
            later, host_of = home[phase + 1], home[-1].tolist()
            links, used = (np.bincount(later, own[phase]).tolist() for own in (self._load, cages))
            standing = set(later[self._tops[self._load[phase, self._tops] > 0]].tolist())
            most_links = [worth(model, phase) for model in price.models]
            for twins in self.twins:
                for before, guest in pairwise([each for each in twins if each in standing]):
                    host, model = host_of[before], model_of[guest]
                    if (
                        links[host] + links[guest] <= final[host]
                        and used[host] + used[guest] <= most_cages[model]
                        and links[guest] <= min(most_moves, most_links[model])
                        and len(standing) > _FEWEST_TOPS
                    ):
                        host_of[guest], most_moves = host, most_moves - links[guest]
                        links[host] += links[guest]
                        used[host] += used[guest]
                        standing.remove(guest)
            home[phase] = np.take(host_of, later)
        return home

    def has_room(self, price: Price, home: Int32s) -> bool:
        """Whether each twin has cages enough for its guests' links."""
        cages, most_cages = self._cages(price)
        most = np.take(most_cages, self._models(price))
        return all(
            (np.bincount(host, used, len(most)) <= most).all()
            for host, used in zip(home, cages, strict=True)
        )

    def _models(self, price: Price) -> Integers:
        """Twins have one model. A price may mix them by chance, and the commonest then counts."""
        model_of = price.model_of.copy()
        for twins in self.twins:
            model_of[twins] = np.bincount(model_of[twins]).argmax()
        return model_of

    def _cages(self, price: Price) -> tuple[Int32s, list[int]]:
        """By phase, those that each top switch's links take. Then those of each model."""
        (family, per_cage), (_, high, _, links, _) = price.filling(), self._plan.trunks
        between, racks = slice(len(high) - len(family), None), len(self._schedule.of_rack)
        kinds = np.flatnonzero(np.bincount(family))
        (phases, switches), kind = self._schedule.home.shape, kinds.searchsorted(family)
        index = self._schedule.of_trunk[between], kind, high[between] - racks
        laid = sums(index, (phases, len(kinds), switches), links[between])[..., self._tops]
        size = np.array(per_cage)[self._models(price)[self._tops]][:, kinds].T
        used = np.zeros_like(self._schedule.home)
        used[:, self._tops] = -(-laid.cumsum(axis=0) // size).sum(axis=1)
        return used, [price.catalogue.cages[each.name].number for each in price.models]

    def moves(self, home: Int32s) -> list[int]:
        """The cables that each phase moves."""
        return [0, *(self._load[:-1] * (home[:-1] != home[1:])).sum(axis=1).tolist()]

    def lengths(self, home: Int32s) -> Int32s:
        """Each trunk's, if a cable is long enough for every switch that it is plugged into."""
        (first, members), steps = self._plan.by_high_end, self._plan.steps.copy()
        first = first[len(self._schedule.of_rack) :]
        for phase, host in enumerate(home[:-1]):
            guests = np.flatnonzero(host != home[-1])
            sizes = first[guests + 1] - first[guests]
            place = np.arange(sizes.sum()) - np.repeat(sizes.cumsum() - sizes, sizes)
            own, twin = (
                members[np.repeat(first[v], sizes) + place] for v in (guests, host[guests])
            )
            is_laid = self._schedule.of_trunk[own] <= phase
            steps[own] = np.maximum(steps[own], self._plan.steps[twin] * is_laid)
        return steps
