"""Whether other parts might cost less than the cheapest of each, in a quote of plain cables.

They can only by saving upgrades. Most wirings have none, or too few to pay for any other part.
"""

from collections import Counter

from fabricsearch.fabric.pricing.cages import always_fits
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part
from fabricsearch.fabric.pricing.host_cages import shared_cages
from fabricsearch.fabric.pricing.needs import Band, Needs


def may_be_beaten(needs: Needs, catalogue: Catalogue) -> bool:
    """Whether doing without some part adds less to the bill than its upgrades do."""
    upgrades = {
        band: _weight(catalogue.cable_for(band.gbps, band.reach), band)
        - _weight(catalogue.cable_for(band.gbps, band.longest), band)
        for band in needs.bands
        if band.reach
    }
    if not (waste := sum(upgrades.values())):
        return False
    dearest = max(weight // band.cables for band, weight in upgrades.items())
    return (
        _has_rival_cable(needs, catalogue, waste)
        or _has_rival_nics(needs, catalogue, waste)
        or _has_rival_switch(needs, catalogue, waste, dearest)
    )


def _has_rival_cable(needs: Needs, catalogue: Catalogue, waste: int) -> bool:
    added, speeds = Counter[Part](), {band.gbps for band in needs.bands if band.reach}
    for band in (each for each in needs.bands if each.gbps in speeds):
        own = catalogue.cable_for(band.gbps, band.longest)
        others = [p for p, at in catalogue.cables[band.gbps] if p != own and at >= band.shortest]
        added[own] += min((_weight(p, band) - _weight(own, band) for p in others), default=waste)
    return min(added.values()) < waste


def _has_rival_nics(needs: Needs, catalogue: Catalogue, waste: int) -> bool:
    for ports, number in needs.gpus:
        own, *others = catalogue.every_nics_for(ports)
        for cards in others:
            more = sum(card.weight for card in cards) - sum(card.weight for card in own)
            is_unlike = shared_cages(catalogue, ports, cards) != shared_cages(catalogue, ports)
            if is_unlike and more * number < waste:
                return True
    return False


def _has_rival_switch(needs: Needs, catalogue: Catalogue, waste: int, dearest: int) -> bool:
    """Some of a kind may change alone. Each upgrades less than a cage of each model of cable."""
    kinds = Counter({gbps: len(each) for gbps, each in catalogue.cables.items()})
    for ports, number in needs.switches:
        own, cages = catalogue.switch_for(ports), catalogue.cages_for(ports)
        loose = sum((cages.lanes[gbps] - 1) * kinds[gbps] for gbps, _ in ports)
        for part in () if always_fits(ports, kinds, cages) else catalogue.switches_with(ports):
            more = part.weight - own.weight
            may_pay = more * number < waste or more < min(waste, loose * dearest)
            if may_pay and catalogue.cages[part.name] != cages:
                return True
    return False


def _weight(cable: Part, band: Band) -> int:
    steps = band.shortest * band.cables + band.extra_length
    return cable.weight * band.cables + cable.cost_per_step * steps
