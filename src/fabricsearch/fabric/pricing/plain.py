"""The price of a quote of plain cables, which needs no solver unless cooler parts must be mixed in.

Each device and link takes its cheapest part. Only the links in a NIC's shared cage must have one
model of cable, so the shorter ones there are *upgraded* to the cable of the longest. Where other
cards or cables might save an upgrade, each GPU's are chosen in `cards`.
"""

from collections import Counter
from functools import partial

import numpy as np

from fabricsearch.fabric.pricing.bands import Banding, bands_of
from fabricsearch.fabric.pricing.bill import amounts_of, usual_parts
from fabricsearch.fabric.pricing.cards import Bought, Cabled, cheapest_hosts
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, PartKey
from fabricsearch.fabric.pricing.hosts import shared_cages
from fabricsearch.fabric.pricing.needs import Needs
from fabricsearch.fabric.pricing.price import Filling, Instalment, Price
from fabricsearch.fabric.pricing.seating import lacks_cages
from fabricsearch.fabric.pricing.upgrades import Upgrades, hosts_always_fit
from fabricsearch.fabric.pricing.wanted import Wanted, sums


def plain_price(wanted: Wanted, catalogue: Catalogue) -> Price:
    """The optimum, whatever its power. Its `needs` have the usual cards and their upgrades.

    Raises Unbuildable, or OverflowError as `cheapest_hosts` does.
    """
    (trunks, *_, steps), switches = wanted.plan, wanted.switches
    cheapest = bands_of(trunks.speed, steps, trunks.links, catalogue)
    cables = [catalogue.cable_for(band.gbps, band.longest) for band in cheapest.bands]
    upgrades = Upgrades(wanted, catalogue, cheapest, cables)
    by_phase = [needs := wanted.needs(upgrades.bands())]
    if timing := wanted.timing:
        phases = range(len(timing.worth))
        new_switches = sums((timing.of_switch, switches.kind), (len(phases), len(switches.ports)))
        by_phase = [
            needs._replace(
                gpus=tuple(zip(wanted.gpus.ports, gpus, strict=True)),
                switches=tuple(zip(switches.ports, added, strict=True)),
                bands=upgrades.bands(phase),
            )
            for phase, gpus, added in zip(
                phases, wanted.new_gpus(catalogue.floor), new_switches.tolist(), strict=True
            )
        ]
    models = [*map(catalogue.switch_for, switches.ports)]
    filling = partial(_filling, wanted, catalogue, models, cheapest, cables)
    hosts, cabled = [Bought(Counter(), Counter(), Counter())] * len(by_phase), list[Cabled]()
    if is_evident(needs, catalogue):
        may_cost_more = needs.may_lack_cages(catalogue)
    else:
        (hosts, cabled), may_cost_more = cheapest_hosts(wanted, catalogue), True
        between = slice(wanted.first_between, None)
        columns, laid_in = (trunks.speed[between], steps[between]), wanted.timed().of_trunk[between]
        for phase, own in enumerate(by_phase):
            links = trunks.links[between] * (laid_in == phase)
            by_phase[phase] = own._replace(gpus=(), bands=bands_of(*columns, links, catalogue)[0])
        cables = [catalogue.cable_for(b.gbps, b.longest) for own in by_phase for b in own.bands]
        cables += [cable for own in hosts for cable in +own.cables]
    if may_cost_more and not timing:
        if upgrades.may_be_any and not cabled:
            cabled = cheapest_hosts(wanted, catalogue)[1]
        may_cost_more = lacks_cages(wanted, catalogue, cheapest, cabled)
    instalments = [*map(partial(_instalment, catalogue), by_phase, hosts)]
    parts: set[PartKey] = {("cable", cable.name) for cable in cables}
    return Price(
        catalogue, needs, instalments, parts, models, switches.kind, filling, may_cost_more
    )


def coolest_price(wanted: Wanted, cheapest: Price) -> Price:
    """The parts that draw the least. It keeps the `cheapest` cost, which is still a floor."""
    coolest = plain_price(wanted, cheapest.catalogue.by_power)
    return as_priced_in(cheapest.catalogue, coolest)._replace(
        needs=cheapest.needs,
        instalments=[
            cool._replace(amounts=cheap.amounts._replace(milliwatts=cool.amounts.milliwatts))
            for cool, cheap in zip(coolest.instalments, cheapest.instalments, strict=True)
        ],
    )


def as_priced_in(catalogue: Catalogue, price: Price) -> Price:
    """A price by the same quote with other costs, with this catalogue's own models."""
    named = {part.name: part for part, _ in catalogue.switches}
    return price._replace(catalogue=catalogue, models=[named[each.name] for each in price.models])


def _instalment(catalogue: Catalogue, needs: Needs, hosts: Bought) -> Instalment:
    """The cheapest parts for the needs, and those that were chosen for hosts."""
    usual, copper = usual_parts(needs, catalogue), needs.copper(catalogue)
    assert usual is not None, "bands end wherever this catalogue's cheapest cable changes"
    parts, for_metres = usual
    parts += [("nic", card, number) for card, number in hosts.cards.items()]
    for cable, number in hosts.cables.items():
        parts.append(("cable", cable, number))
        for_metres += cable.cost_per_step * hosts.steps[cable]
        copper += number * (cable.name in catalogue.copper)
    counts = Counter[PartKey]()
    for kind, part, number in parts if catalogue.has_own_rates else ():
        counts[kind, part.name] += number
    return Instalment(amounts_of(parts, for_metres), copper, parts=counts)


def _filling(
    wanted: Wanted, catalogue: Catalogue, models: list[Part], cheapest: Banding, cables: list[Part]
) -> Filling:
    family = np.take([*map(cables.index, cables)], cheapest.of_trunk[wanted.first_between :])
    lanes = [catalogue.cages[model.name].lanes for model in models]
    return Filling(family, [[own.get(band.gbps, 1) for band in cheapest.bands] for own in lanes])


def is_evident(needs: Needs, catalogue: Catalogue) -> bool:
    """Whether no other cable or NIC could save an upgrade for less than that costs."""
    shortest, waste = dict[Part, int](), 0
    for band in needs.bands:
        cable = catalogue.cable_for(band.gbps, band.reach or band.longest)
        if not band.reach:
            shortest.setdefault(cable, band.shortest)
            continue
        for steps in band.shortest, band.longest:
            own = _cost(cable, steps)
            waste = max(waste, own - _cost(catalogue.cable_for(band.gbps, steps), steps))
            rivals = (p for p, reach in catalogue.cables[band.gbps] if reach >= shortest[cable])
            if any(_cost(rival, steps) < own for rival in rivals):
                return False
    for ports, _ in needs.gpus if waste else ():
        usual, *others = catalogue.every_nics_for(ports)
        cages = shared_cages(catalogue, ports)
        most = sum(card.cost for card in usual) + waste * sum(len(own) - 1 for _, own in cages)
        for cards in others:
            if sum(c.cost for c in cards) < most and shared_cages(catalogue, ports, cards) != cages:
                return False
    return True


def upgrades_hold(needs: Needs, olds: list[Catalogue], new: Catalogue) -> bool:
    """Whether `new` is sure to upgrade the same links as whichever of `olds` gave the needs."""
    cables = {(band.gbps, new.cable_for(band.gbps, band.longest)) for band in needs.bands}
    if not any(band.reach for band in needs.bands) and hosts_always_fit(
        dict(needs.gpus), [gbps for gbps, _ in cables], new
    ):
        return True
    return all(_layout(needs, old) == _layout(needs, new) for old in olds)


def is_seated_alike(needs: Needs, old: Catalogue, new: Catalogue) -> bool:
    """Return whether the cheapest parts of both quotes fill the same cages with the same links."""
    olds, news = (
        [each.cages[each.switch_for(ports).name] for ports, _ in needs.switches]
        for each in (old, new)
    )
    return olds == news and _layout(needs, old) == _layout(needs, new) and is_evident(needs, old)


def _layout(needs: Needs, catalogue: Catalogue) -> object:
    """Which bands share a cable, and which ports a cage. Upgrades depend on no more than this."""
    cables = [catalogue.cable_for(band.gbps, band.longest) for band in needs.bands]
    return [*map(cables.index, cables)], [shared_cages(catalogue, ports) for ports, _ in needs.gpus]


def _cost(cable: Part, steps: int) -> int:
    return cable.cost + cable.cost_per_step * steps
