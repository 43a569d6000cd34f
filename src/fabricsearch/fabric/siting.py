"""Place a wiring and buy its parts, where each depends on the other.

Lengths decide the parts, and the parts decide how many switches a rack holds. So a switch is given
the power that it would draw with the hottest optics on offer, and the wiring is placed again if it
is bought with other switches than were assumed. It is also placed for lower or cooler models, and
without optics that it need not buy. The cheapest choice that fits is bought. If it does without
cheaper parts, its price still counts on those where a rack has room to spare, as an order would.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import lru_cache
from itertools import islice
from math import ceil
from operator import lt
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Switch
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.floor import NO_LIMIT, Size
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.growth.orders import Rollout
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.placing import PlacedWiring, Switches, place
from fabricsearch.fabric.positions import leaf_planes
from fabricsearch.fabric.pricing.catalogue import POWER_UNITS, Catalogue, Kind, Part, PartKey, Ports
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.price import Price
from fabricsearch.fabric.pricing.wanted import Wanted
from fabricsearch.fabric.tender import Deal, best_deal, with_spare_room
from fabricsearch.fabric.trunks import trunks_of
from fabricsearch.kernels.portable import Int32s

_KEPT_SIZES = 2**14
_MOST_TRIES = 48


class Sited(NamedTuple):
    """A deal for a placing whose racks hold any of the `catalogue`'s parts that keep the `room`."""

    deal: Deal
    catalogue: Catalogue
    room: Int32s | None
    """A row of each switch's height, and one of its power. None if any switch fits anywhere."""
    solved: list[Order]
    """Its order, once that has been asked for."""


def place_and_buy(
    compact: Compact,
    gpus: Tally,
    switches: Tally,
    catalogue: Catalogue,
    campaign: Campaign,
    is_sound: Callable[[Rollout], bool],
) -> Sited:
    """Place the switches of a wiring in canonical order, and price it. Raises Unbuildable."""

    def buy(plan: PlacedWiring, own: Catalogue) -> Deal:
        """A larger quote's deal for the same placing stands, if this one has its parts."""
        known = deals[own.avoided, *(each.tobytes() for each in plan.places)]
        for other, deal in known:
            if _parts_of(deal.price) <= own.products.keys() <= other.products.keys():
                return deal
        deal = best_deal(Wanted(compact, plan, gpus, switches), own, campaign, is_sound)
        known.append((own, deal))
        return deal

    floor = catalogue.floor
    trunks = trunks_of(compact, floor.gpus_per_rack, catalogue.speeds)
    deals = defaultdict[object, list[tuple[Catalogue, Deal]]](list)
    if floor.is_uniform:
        plan = place(trunks, compact.tier, floor)
        return Sited(buy(plan, catalogue).within(campaign.limits), catalogue, None, [])
    are_apart = floor.site and floor.site.planes_in_separate_racks
    plane = leaf_planes(compact) if are_apart else np.zeros_like(compact.tier)
    tries, found, refusals = [catalogue], list[Sited](), list[Unbuildable]()
    ideals = list[Deal]()  # What the whole quote would buy for each placing, room or none.
    plans = dict[int, PlacedWiring]()  # By deal, its placing before any cable was moved.
    searched = set[bytes]()  # Lengths for which the whole quote has given a deal.

    def sited(own: Catalogue, uses: set[tuple[str, Ports]]) -> Iterator[Sited]:
        """Each deal whose switches have room. Adds those for which it is placed to `uses`."""
        sizes, is_guess = own.derived(Sizes), True
        models = [*map(own.switch_for, switches.ports)]
        model_of: Integers = switches.kind
        room = sizes.of_all(models, model_of, switches)
        while True:
            uses |= {
                (model.name, ports) for _, model, ports in _uses_of(models, model_of, switches)
            }
            plan = place(trunks, compact.tier, floor, Switches(room[0], room[1], plane))
            if own is not catalogue and plan.steps.tobytes() in searched:
                return
            ideals.append(buy(plan, catalogue))
            plans[id(deal := buy(plan, own))] = plan
            models, model_of = deal.price.models, deal.price.model_of
            needed = sizes.of_all(models, model_of, switches)
            if (needed <= room).all():
                searched.update([plan.steps.tobytes()] * (own is catalogue))
                yield Sited(deal, own, room, [])
                if not is_guess or (needed == room).all():
                    return
            elif not (is_guess or deal.rollout) and _fits_if_swapped(needed, room, switches.kind):
                yield Sited(deal, own, room, [])
            room, is_guess = needed if is_guess else np.maximum(room, needed), False

    for own in islice(tries, _MOST_TRIES):
        uses, before = set[tuple[str, Ports]](), len(found)
        try:
            if own is not catalogue:
                own.protocols_for(switches.ports, gpus.ports)
            for each in sited(own, uses):
                found.insert(before, each)  # A tie goes to the placing for the switches bought.
        except Unbuildable as refusal:
            refusals.append(refusal)
        others = _alternatives(own, uses, [each.deal.price for each in found[before:]])
        if floor.site and len(deals) > 1:  # The placing depends on the parts.
            for ideal in ideals:
                if all(ideal.rank <= each.deal.rank for each in found):
                    others += _leaner(ideal.price)
            ideals.clear()
        for other in others:
            tries += [other] * all(_offered(other) != _offered(each) for each in tries)
    if not found:
        raise refusals[0]
    best = min(found, key=lambda each: each.deal.rank)
    if buy(plans[id(best.deal)], catalogue).rank < best.deal.rank:
        best = best._replace(deal=with_spare_room(best.deal, catalogue, campaign))
    best.deal.within(campaign.limits)
    return best


def _fits_if_swapped(needed: Int32s, room: Int32s, kind: Integers) -> bool:
    """Whether it would if like switches swapped models. The programme mostly sees those as ties."""
    needed, room = (each[:, np.lexsort((*each, kind))] for each in (needed, room))
    return bool((needed <= room).all())


def _uses_of(
    models: list[Part], model_of: Integers, switches: Tally
) -> Iterator[tuple[int, Part, Ports]]:
    """Each model with the ports that it is used for, and the number of that pair."""
    kinds = len(switches.ports)
    for pair in np.flatnonzero(np.bincount(model_of * kinds + switches.kind)).tolist():
        yield pair, models[pair // kinds], switches.ports[pair % kinds]


def _alternatives(
    tried: Catalogue, uses: set[tuple[str, Ports]], bought: list[Price]
) -> list[Catalogue]:
    """Each protocol alone. Then avoid the models that have a lower or cooler rival: all, or one.

    Also do without the optics that were not bought and without the hottest.
    """
    if len(tried.protocols) > 1:
        return tried.protocols
    bulky = _bulky_models(tried, uses)
    choices = bulky, *({name} for name in sorted(bulky))
    others = [tried.avoiding(tried.avoided | names) for names in choices if names]
    if not tried.floor.site:
        return others
    by_speed = [_optics(tried, gbps) for gbps in sorted({g for _, p in uses for g, _ in p})]
    optics = frozenset(part for own in by_speed for part in own)
    dropped = [optics - each.link_parts for each in bought]
    dropped += [frozenset(own[-1:]) for own in by_speed if own[1:] or not bought]
    return others + [tried.without(each) for each in dropped if each]


def _leaner(ideal: Price) -> list[Catalogue]:
    """Its quote with only the optics that it has, and with each of those left out too."""
    whole = ideal.catalogue
    optics = frozenset(part for gbps in whole.speeds.tolist() for part in _optics(whole, gbps))
    unused = optics - ideal.link_parts
    dropped = unused, *(unused | {part} for part in sorted(optics - unused))
    return [*map(whole.without, filter(None, dropped))]


def _bulky_models(tried: Catalogue, uses: set[tuple[str, Ports]]) -> set[str]:
    """Those that have a lower or cooler rival for some use, and are not yet avoided."""
    size = tried.derived(Sizes).of
    return {
        name
        for name, ports in uses
        for rival in tried.switches_with(ports)
        if any(map(lt, size(rival.name, ports), size(name, ports)))
    } - tried.avoided


def _optics(catalogue: Catalogue, gbps: int) -> list[PartKey]:
    """The cables and modules of one speed that draw power, coolest first."""
    own: list[tuple[Part, Kind]] = [(p, "module") for p, m in catalogue.modules if gbps in m.ports]
    own += [(part, "cable") for part, _ in catalogue.cables.get(gbps, ())]
    own += [(part, "cable") for part, cable in catalogue.splitters if cable.gbps == gbps]
    ranked = sorted((part.milliwatts, kind, part.name) for part, kind in own if part.milliwatts)
    return [(kind, name) for _, kind, name in ranked]


def _parts_of(price: Price) -> set[PartKey]:
    return price.link_parts | {("switch", each.name) for each in price.models}


def _offered(catalogue: Catalogue) -> object:
    return catalogue.products.keys(), catalogue.avoided


class Sizes:
    """The room that each of a catalogue's switches is given."""

    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue = catalogue
        self._models = {model.name: model for _, model in catalogue.switches}
        self.of = lru_cache(_KEPT_SIZES)(self._of)

    def of_all(self, models: list[Part], model_of: Integers, switches: Tally) -> Int32s:
        """A row of each switch's height, and one of its power."""
        kinds = len(switches.ports)
        pair, table = model_of * kinds + switches.kind, np.zeros((2, len(models) * kinds), np.int32)
        for each, model, ports in _uses_of(models, model_of, switches):
            table[:, each] = self.of(model.name, ports)
        return table.take(pair, axis=1)

    def least_watts(self, model: Switch, gbps: int) -> int:
        """With the coolest optics in all its ports of one speed."""
        modules = [m for _, m in self._catalogue.modules if m.goes_in(model) and gbps in m.ports]
        cables = self._catalogue.cables.get(gbps, ())
        ends = [module.watts / module.ports[gbps] for module in modules]
        ends += [
            p.milliwatts / POWER_UNITS / 2
            for p, _ in cables
            if p.name not in self._catalogue.copper
        ]
        ends += [c.watts / 2 / c.links for _, c in self._catalogue.splitters if c.gbps == gbps]
        return ceil(round(model.watts + model.ports[gbps] * min(ends, default=0), 6))

    def _of(self, name: str, ports: Ports) -> Size:
        model, floor = self._models[name], self._catalogue.floor
        watts = model.watts + self._most_optics_watts(model, ports) if floor.site else 0
        return Size(model.height_u or floor.switch_u, min(ceil(round(watts, 6)), NO_LIMIT))

    def _most_optics_watts(self, model: Switch, ports: Ports) -> float:
        """By its links, where one module of each sort may be partly used, or else by its cages."""
        (cages, lanes), by_links, hottest_cage = self._catalogue.cages[model.name], 0.0, 0.0
        own = next(each for each in self._catalogue.protocols if model.name in each.cages)
        for gbps, links in ports:
            modules = [m for _, m in own.modules if m.goes_in(model) and gbps in m.ports]
            if any(module.built_in for module in modules):
                continue
            ends = [cable.milliwatts / POWER_UNITS / 2 for cable, _ in own.cables.get(gbps, ())]
            plugs = [cable.watts / 2 for _, cable in own.splitters if cable.gbps == gbps]
            in_cage = [*(end * lanes[gbps] for end in ends), *plugs, *(m.watts for m in modules)]
            ends += plugs
            ends += [
                m.watts / min(m.connectors or lanes[gbps], m.ports[gbps], lanes[gbps])
                for m in modules
            ]
            by_links += links * max(ends, default=0) + sum(module.watts for module in modules)
            hottest_cage = max([hottest_cage, *in_cage])
        return min(by_links, cages * hottest_cage)
