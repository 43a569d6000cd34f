"""What a wiring spends on the parts that every offer shares, which no vendor's cut makes cheaper.

A saved order states it. A price that is no floor has the cheapest part for each of its needs, so
it is counted from those. For any other price, and for an order of 0.8.0, that count is an estimate.
"""

from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Product
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, Kind, Part
from fabricsearch.fabric.pricing.needs import Needs, unpacked
from fabricsearch.simulate.result import Result, Spent

_GROWS_WITH = {"switch": "switches", "nic": "gpus", "cable": "links"}
"""By the kind of a part, the figure of a phase that tells how many stand."""


class _Bought(NamedTuple):
    kind: Kind
    part: Part
    number: int
    steps: int = 0
    """The length of them all."""

    @property
    def paid(self) -> int:
        """With spares and the part's own discounts."""
        _, part, number, steps = self
        return (part.weight - part.cost + part.price) * number + part.cost_per_step * steps


class SharedParts:
    """The shared parts in the wirings of one offer."""

    def __init__(self, campaign: Campaign, offer: str) -> None:
        self.campaign = campaign
        [self.offer] = (o for o in campaign.offers if o.name == campaign.offer_named(offer))
        shared = campaign.hardware
        lists: dict[Kind, tuple[Product, ...]] = {"switch": shared.switches, "nic": shared.nics}
        lists |= {"cable": shared.cables, "module": shared.modules}
        lists |= {"fibre": shared.fibres, "extra": shared.extras}
        self._keys = {(kind, part.name) for kind, listed in lists.items() for part in listed}

    def spent(self, result: Result, totals: list[float]) -> list[tuple[float, float]]:
        """Return what each phase pays for them, and what replacing those costs.

        `totals` has each phase's order, before the discount on it.
        """
        if result.order and result.order.spent:
            phases = [[s for s in own if s[:2] in self._keys] for own in result.order.spent]
        else:
            phases = self._by_needs(result, totals) if self._keys else [[] for _ in totals]
        return [(sum(s.paid for s in own), sum(s.upkeep for s in own)) for own in phases]

    @cached_property
    def _catalogue(self) -> Catalogue:
        return Catalogue(self.campaign.for_offer(self.offer.name))

    def _by_needs(self, result: Result, totals: list[float]) -> list[list[Spent]]:
        choices: list[list[_Bought]] = []
        if needs := unpacked(result.needs):
            with suppress(Unbuildable):  # An earlier release may have allowed other parts.
                choices = [[*_cheapest(needs, each)] for each in needs.protocols(self._catalogue)]
        bought = min(choices, key=_cost, default=[])
        spent = [self._spent(each) for each in bought if (each.kind, each.part.name) in self._keys]
        own = self.offer.hardware
        has_links = any(each.kind == "cable" for each in bought)
        if bought and not (has_links or own.cables or own.modules or own.fibres):
            rest = sum(totals) - sum(each.paid for each in bought) / MONEY_UNITS
            spent.append(Spent("cable", "", max(0, rest), 0))
        phases: list[list[Spent]] = [[] for _ in totals]
        for kind, name, paid, upkeep in spent:
            sizes = [getattr(phase, _GROWS_WITH[kind]) for phase in result.phases] or [1]
            for added, (before, after) in zip(phases, pairwise([0, *sizes]), strict=True):
                share = (after - before) / sizes[-1]
                added.append(Spent(kind, name, paid * share, upkeep * share))
        return phases

    def _spent(self, bought: _Bought) -> Spent:
        upkeep = self._catalogue.upkeep(bought.part) * bought.number
        return Spent(bought.kind, bought.part.name, bought.paid / MONEY_UNITS, upkeep / MONEY_UNITS)


def _cheapest(needs: Needs, catalogue: Catalogue) -> Iterator[_Bought]:
    """Only a plain quote's needs tell its cables."""
    for ports, number in needs.switches:
        yield _Bought("switch", catalogue.switch_for(ports), number)
    for ports, number in needs.gpus:
        yield from (_Bought("nic", card, number) for card in catalogue.nics_for(ports))
    for band in needs.bands if catalogue.is_plain else ():
        cable = catalogue.cable_for(band.gbps, band.reach or band.longest)
        yield _Bought("cable", cable, band.cables, band.shortest * band.cables + band.extra_length)


def _cost(bought: list[_Bought]) -> int:
    return sum(each.paid + (each.part.cost - each.part.price) * each.number for each in bought)
