"""Propose the parts that might build a wiring most cheaply within the limits."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import product
from math import inf
from operator import add, attrgetter, sub
from typing import NamedTuple, Protocol

import numpy as np

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.bands import bands_of
from fabricsearch.fabric.pricing.bill import Bill, amounts_of, bill_of
from fabricsearch.fabric.pricing.blends import Goal
from fabricsearch.fabric.pricing.cages import Upgrades, upgrades_for
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    POWER_UNITS,
    Cards,
    Catalogue,
    Part,
    Premiums,
    to_units,
)
from fabricsearch.fabric.pricing.deliveries import Deliveries, Wanted
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.effort import Effort
from fabricsearch.fabric.pricing.fitting import Outfit
from fabricsearch.fabric.pricing.host_cages import rack_trunks
from fabricsearch.fabric.pricing.knapsack import Amounts, Sharer, cheapest_shares, shares_within
from fabricsearch.fabric.pricing.mixing import Mix, mix_within
from fabricsearch.fabric.pricing.needs import Band, Needs
from fabricsearch.fabric.pricing.outfit import Outfitter
from fabricsearch.fabric.pricing.rivals import may_be_beaten
from fabricsearch.fabric.pricing.substitutes import Substitutes
from fabricsearch.fabric.pricing.terms import Item, amounts_of_order, order_of
from fabricsearch.kernels.portable import Int32s

_PREMIUMS = [*(round(2 ** (step / 16)) for step in range(16 * 10, 16 * 42)), 2**100]
"""From a thousandth to four million for a watt, and then one that outweighs any price."""
_MOST_MIXES = 4
_ANY_COST = 2**100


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
    """All of its choices, unless they are the catalogue's own."""

    @property
    def is_plain_mix(self) -> bool:
        """Beside an outfit, a mix has only NICs."""
        return bool(self.mix and not self.outfit)


class Judge(Protocol):
    """Prices proposals as they would be ordered, and keeps the cheapest within its `limits`."""

    limits: Limits
    effort: Effort

    def price(self, purchase: Purchase) -> float:
        """Its present cost, in money units."""

    def ceiling(self) -> float:
        """A proposal that costs more than this cannot win."""

    def costs_too_much(self) -> bool:
        """Whether the best so far keeps the limit on power, but not that on cost."""


def propose(wanted: Wanted, catalogue: Catalogue, judge: Judge) -> None:
    """One protocol's proposals. Raises Unbuildable if it cannot build the wiring at any price."""
    limits = judge.limits
    if not (catalogue.is_plain or limits.max_watts):
        _search(wanted, catalogue, judge.effort, judge.price, judge.ceiling)
        return
    usual = (buy := partial(_usual, wanted, judge.effort))(catalogue)
    judge.price(usual)
    most, is_cooled = to_units(limits.max_watts, POWER_UNITS) if limits.max_watts else inf, False
    priced = [usual]

    def price(each: Purchase) -> float:
        """A cooler bill keeps the usual summary, to price a quote without the limit from."""
        priced[:] = _starts([*priced, each], most)
        if catalogue.is_plain and is_cooled and each.outfit:
            each = each._replace(bill=each.bill._replace(needs=usual.bill.needs))
        return judge.price(each)

    def coolest() -> int:
        return min(each.amounts.milliwatts for each in priced)

    with suppress(Unbuildable):  # A search whose effort runs out leaves the deals so far.
        for each in cooler_ways(wanted.plan, usual, buy, limits):
            price(each)
            is_cooled |= each.amounts.milliwatts <= most
            if judge.effort.is_over(has_deal=True):
                break
        else:
            if not catalogue.is_plain or is_cooled or may_be_beaten(usual.needs, catalogue):
                _search(wanted, catalogue, judge.effort, price, judge.ceiling, most, coolest)
    if min(each.amounts for each in priced).milliwatts > most:
        for start in [each for each in priced if not most < coolest() < each.amounts.milliwatts]:
            if start.outfit:
                _substitute(start, wanted, judge, price)
            elif is_cooled:
                both = Amounts(_ANY_COST, int(most))
                for each in _mixed(wanted.plan, [start], both, cheapest_shares):
                    judge.price(each)


def _starts(priced: list[Purchase], most_milliwatts: float) -> list[Purchase]:
    """The cheapest, and the cheapest of those that are nearest to the limit on power.

    Outfits are mixed in other ways than the rest, so each has its own.
    """
    found = []
    for has_outfit in False, True:
        if own := [e for e in priced if bool(e.outfit) == has_outfit and not e.mix]:
            cheapest = (own := sorted(own, key=attrgetter("amounts")))[0]
            coolest = min(own, key=lambda each: max(each.amounts.milliwatts, most_milliwatts))
            found += [cheapest] + [coolest] * (coolest is not cheapest)
    return found


def _substitute(
    start: Purchase, wanted: Wanted, judge: Judge, price: Callable[[Purchase], float]
) -> None:
    """Propose its cheapest mix with like parts that keeps the power, or else the coolest.

    Rounded spares and discounts make a mix's cost inexact, so while the wiring would be refused for
    that, each try asks for a cheaper one.
    """
    assert start.outfit
    limits, catalogue = judge.limits, start.catalogue
    left = to_units(limits.max_watts or 0, POWER_UNITS) - start.amounts.milliwatts
    for is_hopeful in False, True:
        substitutes = Substitutes(start.outfit, wanted, catalogue, is_hopeful)
        room = Amounts(_ANY_COST, max(left, substitutes.least_power))
        for _ in range(_MOST_MIXES * substitutes.has_choice):
            if not (found := substitutes.within(room)):
                break
            price(mixed := purchase_of(found[0], wanted, catalogue, found[1]))
            if not (limits.max_cost and judge.costs_too_much()):
                break
            over = mixed.amounts.cost - to_units(limits.max_cost, MONEY_UNITS)
            room = room._replace(cost=found[2].cost - max(1, over))
        if not (catalogue.discounted or substitutes.has_bundles):
            return


def protocols_for(wanted: Wanted, catalogue: Catalogue) -> list[Catalogue]:
    """Those that have parts for the wiring's devices. Raises Unbuildable if none has."""
    if len(catalogue.protocols) == 1:
        return catalogue.protocols
    bands = bands_of(rack_trunks(wanted.plan), catalogue).bands if catalogue.is_plain else ()
    return _needs(wanted, bands).protocols(catalogue)


def nic_models(parts: Purchase, gpus: Tally) -> list[Cards]:
    """For each kind of GPU, unless they are mixed."""
    return [*(parts.outfit.cards if parts.outfit else map(parts.catalogue.nics_for, gpus.ports))]


def switch_models(parts: Purchase, switches: Tally) -> tuple[list[Part], Int32s]:
    """Some models, and for each switch the index of its own."""
    if parts.outfit:
        return list(parts.outfit.models), parts.outfit.model_of
    if parts.mix:
        each = parts.mix.devices("switch", (switches.ports[k] for k in switches.kind.tolist()))
        return [model for [model] in each], np.arange(len(each), dtype=np.int32)
    return [*map(parts.catalogue.switch_for, switches.ports)], switches.kind


def items_of(
    outfit: Outfit, wanted: Wanted, catalogue: Catalogue, mix: Mix | None = None
) -> list[Item]:
    """All that it installs, in any phase. A `mix` overrules its NICs."""
    at_once = Deliveries(wanted._replace(timing=None), catalogue)
    [added] = at_once.switches(outfit.model_of, len(outfit.models))
    nics = at_once.nics(0, outfit.cards)
    if mix:
        cards = Counter(card for own in mix.choices.values() for each in own for card in each)
        nics = [Item("nic", *each) for each in sorted(cards.items())]
    return at_once.with_switches(0, outfit.models, added, nics + outfit.links)


def _needs(wanted: Wanted, bands: tuple[Band, ...]) -> Needs:
    tiers = int(wanted.compact.tier[-1])
    return Needs(tiers, wanted.gpus.devices(), wanted.switches.devices(), bands)


def _usual(wanted: Wanted, effort: Effort, catalogue: Catalogue) -> Purchase:
    """The first proposal that builds the wiring."""
    if not catalogue.is_plain:
        found: list[Purchase] = []

        def keep(purchase: Purchase) -> int:
            found.append(purchase)
            return 0

        _search(wanted, catalogue, effort, keep, lambda: -inf if found else inf)
        return min(found, key=lambda each: each.amounts.milliwatts)
    effort.count()
    return plain_purchase(wanted, catalogue)


def plain_purchase(wanted: Wanted, catalogue: Catalogue) -> Purchase:
    """The cheapest of each part, for a quote of plain cables."""
    compact, plan, gpus, switches, _ = wanted
    cables = bands_of(rack_trunks(plan), catalogue)
    upgrades = upgrades_for(compact, plan, cables, gpus, switches, catalogue)
    needs = _needs(wanted, upgrades.bands(plan, catalogue) if upgrades else cables.bands)
    amounts = amounts_of(needs, catalogue)
    assert amounts is not None, "bands end wherever this catalogue's cheapest cable changes"
    bill = bill_of(needs, amounts, needs.copper(catalogue))
    return Purchase(catalogue, upgrades, bill, needs, amounts)


def _search(
    wanted: Wanted,
    catalogue: Catalogue,
    effort: Effort,
    price: Callable[[Purchase], float],
    ceiling: Callable[[], float],
    most_milliwatts: float = inf,
    coolest: Callable[[], float] = lambda: 0,
) -> None:
    def of_outfit(outfit: Outfit) -> float:
        return price(purchase_of(outfit, wanted, catalogue))

    Outfitter(wanted, catalogue, effort).propose(Goal(of_outfit, ceiling, most_milliwatts, coolest))


def purchase_of(
    outfit: Outfit, wanted: Wanted, catalogue: Catalogue, mix: Mix | None = None
) -> Purchase:
    """With the bill that it has as one order."""
    order = order_of(items_of(outfit, wanted, catalogue, mix), catalogue)
    needs, amounts = _needs(wanted, outfit.bands), amounts_of_order(order, catalogue)
    cables = (item for item in outfit.links if item.kind == "cable")
    copper = sum(item.quantity for item in cables if item.part.name in catalogue.copper)
    return Purchase(catalogue, None, bill_of(needs, amounts, copper), needs, amounts, mix, outfit)


def cooler_ways(
    plan: Plan, usual: Purchase, buy: Callable[[Catalogue], Purchase], limits: Limits
) -> Iterator[Purchase]:
    """Other proposals, if the usual one draws too much."""
    if not (most := limits.max_watts) or usual.bill.watts <= most:
        return
    ways = []
    for each in _cooler(usual.catalogue, buy, most):
        ways.append(each)
        yield each
    cost = min((each.bill.cost for each in ways if each.bill.watts <= most), default=0)
    if usual.catalogue.is_plain and limits.max_cost and usual.bill.cost <= limits.max_cost < cost:
        both = Amounts(to_units(limits.max_cost, MONEY_UNITS), to_units(most, POWER_UNITS))
        yield from _mixed(plan, [usual, *ways], both, shares_within)


def _mixed(plan: Plan, ways: list[Purchase], most: Amounts, share: Sharer) -> Iterator[Purchase]:
    """Each purchase is a start of its own, since links that are in no bundle keep its cables."""
    for each in {each.bill: each for each in ways}.values():
        room = Amounts(*map(sub, most, each.amounts))
        if found := mix_within(plan, each.needs, each.upgrades, each.catalogue, room, share):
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
