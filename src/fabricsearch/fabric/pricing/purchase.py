"""Choose the protocol and the parts that build a wiring most cheaply within the limits."""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from functools import partial
from itertools import product
from operator import add, sub
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.bands import bands_of
from fabricsearch.fabric.pricing.bill import (
    Bill,
    amounts_of,
    bill_of,
    cheapest_bill,
    needs_cooler_parts,
)
from fabricsearch.fabric.pricing.cages import Upgrades, upgrades_for
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    POWER_UNITS,
    Catalogue,
    Part,
    PartKey,
    Premiums,
    to_units,
)
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.host_cages import rack_trunks
from fabricsearch.fabric.pricing.knapsack import Amounts
from fabricsearch.fabric.pricing.mixing import Mix, mix_within
from fabricsearch.fabric.pricing.needs import Needs
from fabricsearch.fabric.pricing.outfit import Outfit, outfit
from fabricsearch.fabric.pricing.terms import Item, amounts_of_order, missed_discounts, order_of
from fabricsearch.kernels.portable import Int32s

_PREMIUMS = [*(round(2 ** (step / 16)) for step in range(16 * 10, 16 * 42)), 2**100]
"""From a thousandth to four million for a watt, and then one that outweighs any price."""


class Purchase(NamedTuple):
    """One protocol's catalogue, and the upgrades and the bill that it gives a wiring."""

    catalogue: Catalogue
    upgrades: Upgrades | None
    bill: Bill
    needs: Needs
    amounts: Amounts
    mix: Mix | None = None
    """What overrules the catalogue's choices."""
    outfit: Outfit | None = None
    """All of its choices, if the catalogue is not plain."""


def purchase(
    compact: Compact, plan: Plan, gpus: Tally, switches: Tally, catalogue: Catalogue, limits: Limits
) -> Purchase:
    """The cheapest within the limits. Raises Unbuildable."""
    needs = Needs(int(compact.tier[-1]), gpus.devices(), switches.devices(), ())

    def buy(protocol: Catalogue) -> Purchase:
        if not protocol.is_plain:
            return _on_best_terms(partial(outfit, compact, plan, gpus, switches), needs, protocol)
        cables = bands_of(rack_trunks(plan), protocol)
        upgrades = upgrades_for(compact, plan, cables, gpus, switches, protocol)
        bands = upgrades.bands(plan, protocol) if upgrades else cables.bands
        own = needs._replace(bands=bands)
        amounts = amounts_of(own, protocol)
        assert amounts is not None, "bands end wherever this catalogue's cheapest cable changes"
        bill = bill_of(own, amounts, own.copper(protocol))
        return Purchase(protocol, upgrades, bill, own, amounts)

    if len(catalogue.protocols) == 1:
        ways = [buy(catalogue)]
    else:
        bands = bands_of(rack_trunks(plan), catalogue).bands if catalogue.is_plain else ()
        ways = _buildable(buy, needs._replace(bands=bands).protocols(catalogue))
    if (most := limits.max_watts) and needs_cooler_parts([each.bill for each in ways], limits):
        for hot in [each for each in ways if each.bill.watts > most]:
            ways += (cooler := [*_cooler(hot.catalogue, buy, most)])
            cost = min((each.bill.cost for each in cooler if each.bill.watts <= most), default=0)
            if catalogue.is_plain and limits.max_cost and hot.bill.cost <= limits.max_cost < cost:
                both = Amounts(to_units(limits.max_cost, MONEY_UNITS), to_units(most, POWER_UNITS))
                ways += _mixed(plan, [hot, *cooler], both)
    cheapest = cheapest_bill((each.bill for each in ways), limits)
    return next(each for each in ways if each.bill is cheapest)


def switch_models(parts: Purchase, switches: Tally) -> tuple[list[Part], Int32s]:
    """Some models, and for each switch the index of its own."""
    if parts.outfit:
        return list(parts.outfit.models), parts.outfit.model_of
    if parts.mix:
        each = parts.mix.devices("switch", (switches.ports[k] for k in switches.kind.tolist()))
        return [model for [model] in each], np.arange(len(each), dtype=np.int32)
    return [*map(parts.catalogue.switch_for, switches.ports)], switches.kind


def _on_best_terms(fit: Callable[[Catalogue], Outfit], needs: Needs, quote: Catalogue) -> Purchase:
    """Parts are chosen as if each got its largest discount, and again while any falls short."""
    ways, catalogue, shortfalls = list[Purchase](), quote, dict[PartKey, float]()
    try:
        while True:
            order = order_of((parts := fit(catalogue)).items, catalogue)
            ways.append(_outfitted(parts, order, needs, catalogue))
            if not (missed := missed_discounts(order, catalogue)):
                break
            shortfalls |= missed
            catalogue = quote.short_of(frozenset(shortfalls.items()))
    except Unbuildable:
        if not ways:
            raise
    return min(ways, key=lambda way: way.amounts)


def _outfitted(parts: Outfit, order: list[Item], needs: Needs, catalogue: Catalogue) -> Purchase:
    needs = needs._replace(bands=parts.bands)
    amounts = amounts_of_order(order, catalogue)
    cables = (item for item in parts.items if item.kind == "cable")
    copper = sum(item.quantity for item in cables if item.part.name in catalogue.copper)
    return Purchase(catalogue, None, bill_of(needs, amounts, copper), needs, amounts, outfit=parts)


def _buildable(buy: Callable[[Catalogue], Purchase], protocols: list[Catalogue]) -> list[Purchase]:
    """Raises the first refusal if there is none."""
    found, refusals = [], []
    for each in protocols:
        try:
            found.append(buy(each))
        except Unbuildable as refusal:
            refusals.append(refusal)
    if not found:
        raise refusals[0]
    return found


def _mixed(plan: Plan, ways: list[Purchase], most: Amounts) -> Iterator[Purchase]:
    """Each purchase is a start of its own, since links that are in no bundle keep its cables."""
    for each in {each.bill: each for each in ways}.values():
        room = Amounts(*map(sub, most, each.amounts))
        if found := mix_within(plan, each.needs, each.upgrades, each.catalogue, room):
            mix, amounts = found[0], Amounts(*map(add, each.amounts, found[1]))
            copper = each.bill.copper_links + mix.more_copper(each.catalogue)
            yield each._replace(bill=bill_of(each.needs, amounts, copper), amounts=amounts, mix=mix)


def _cooler(
    protocol: Catalogue, buy: Callable[[Catalogue], Purchase], most_watts: float
) -> Iterator[Purchase]:
    """The coolest parts. If those keep the limit, also the least premiums that do so.

    Each set of kinds of part is tried, as a small change to one may do in place of a large one.
    """

    def under(kinds: tuple[int, ...], premium: int) -> Purchase:
        return buy(protocol.under(Premiums(*(premium * kind for kind in kinds))))

    def keeps_limit(kinds: tuple[int, ...], premium: int) -> bool:
        return under(kinds, premium).bill.watts <= most_watts

    every_set = list(product((1, 0), repeat=len(Premiums._fields)))[:-1]
    yield (coolest := under(every_set[0], _PREMIUMS[-1]))
    for kinds in every_set if coolest.bill.watts <= most_watts else ():
        if keeps_limit(kinds, _PREMIUMS[-1]):
            least = bisect_left(_PREMIUMS, True, key=partial(keeps_limit, kinds))
            yield under(kinds, _PREMIUMS[least])
