"""Choose the protocol and the parts that build a wiring most cheaply within the limits."""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from functools import partial
from itertools import product
from typing import NamedTuple

from fabricsearch.campaign.model import Limits
from fabricsearch.fabric.bands import Banding, bands_of
from fabricsearch.fabric.bill import Bill, cheapest_bill, price
from fabricsearch.fabric.cages import Upgrades, upgrades_for
from fabricsearch.fabric.catalogue import Catalogue, Premiums
from fabricsearch.fabric.devices import Tally
from fabricsearch.fabric.needs import Needs
from fabricsearch.fabric.placing import Plan

_PREMIUMS = [*(round(2 ** (step / 16)) for step in range(16 * 10, 16 * 42)), 2**100]
"""From a thousandth to four million for a watt, and then one that outweighs any price."""


class Purchase(NamedTuple):
    """One protocol's catalogue, and the upgrades and the bill that it gives a wiring."""

    catalogue: Catalogue
    upgrades: Upgrades | None
    bill: Bill


def purchase(
    plan: Plan, tiers: int, gpus: Tally, switches: Tally, catalogue: Catalogue, limits: Limits
) -> Purchase:
    """The cheapest within the limits. Raises Unbuildable."""
    needs = Needs(tiers, gpus.devices(), switches.devices(), ())

    def offer(protocol: Catalogue, cables: Banding | None = None) -> Purchase:
        cables = cables or bands_of(plan, protocol)
        upgrades = upgrades_for(plan, cables, switches, protocol)
        bands = upgrades.bands(plan, protocol) if upgrades else cables.bands
        bill = price(needs._replace(bands=bands), protocol)
        assert bill is not None, "bands end wherever this catalogue's cheapest cable changes"
        return Purchase(protocol, upgrades, bill)

    cheapest_cables = bands_of(plan, catalogue)
    protocols = catalogue.protocols_for(ports for ports, _ in needs.switches)
    offers = [offer(protocol, cheapest_cables) for protocol in protocols]
    if (most := limits.max_watts) is not None and all(each.bill.watts > most for each in offers):
        offers += [each for protocol in protocols for each in _cooler(protocol, offer, most)]
    cheapest = cheapest_bill((each.bill for each in offers), limits)
    return next(each for each in offers if each.bill is cheapest)


def _cooler(
    protocol: Catalogue, offer: Callable[[Catalogue], Purchase], most_watts: float
) -> Iterator[Purchase]:
    """The coolest parts. If those keep the limit, also the least premiums that do so.

    Each set of kinds of part is tried, as a small change to one may do in place of a large one.
    """

    def under(kinds: tuple[int, ...], premium: int) -> Purchase:
        return offer(protocol.under(Premiums(*(premium * kind for kind in kinds))))

    def keeps_limit(kinds: tuple[int, ...], premium: int) -> bool:
        return under(kinds, premium).bill.watts <= most_watts

    every_set = list(product((1, 0), repeat=len(Premiums._fields)))[:-1]
    yield (coolest := under(every_set[0], _PREMIUMS[-1]))
    for kinds in every_set if coolest.bill.watts <= most_watts else ():
        if keeps_limit(kinds, _PREMIUMS[-1]):
            least = bisect_left(_PREMIUMS, True, key=partial(keeps_limit, kinds))
            yield under(kinds, _PREMIUMS[least])
