"""Price each proposal of parts as it would be ordered, and take the cheapest within the limits.

Choosers only propose. Protocols, parts and moves of cables are all compared here.
"""

from collections.abc import Callable
from contextlib import suppress
from math import inf
from typing import NamedTuple

from fabricsearch.campaign.model import Campaign, Limits
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.growth.orders import Phasing, Rollout
from fabricsearch.fabric.pricing.bill import Bill, check_limit
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.deliveries import Wanted
from fabricsearch.fabric.pricing.effort import Effort
from fabricsearch.fabric.pricing.purchase import Purchase, propose, protocols_for

_MOST_PHASINGS = 4
"""Longer cables may take other cages, and so other twins, which may need longer cables again."""


class Rank(NamedTuple):
    """The least is the best. It starts with how far a deal is from keeping the limits."""

    is_faulty: bool
    watts_over: float
    cost_over: float
    present_cost: int
    milliwatts: int
    moves_none: bool
    """At the same cost, a switch is bought later."""


class Deal(NamedTuple):
    """A priced proposal. It has a `rollout` if the cluster has phases."""

    rank: Rank
    purchase: Purchase
    rollout: Rollout | None
    paid: int
    """In all phases, in money units."""

    @property
    def bill(self) -> Bill:
        return (self.rollout or self.purchase).bill

    def within(self, limits: Limits) -> "Deal":
        """Raises Unbuildable unless it keeps them."""
        check_limit(limits, "max_watts", self.bill.watts)
        check_limit(limits, "max_cost", (self.rollout or self.bill).cost)
        return self


def best_deal(
    wanted: Wanted,
    catalogue: Catalogue,
    campaign: Campaign,
    is_sound: Callable[[Rollout], bool],
    effort: Effort,
) -> Deal:
    """The least present cost within the limits, or else the nearest to them. Raises Unbuildable.

    A rollout `is_sound` if its earlier phases' wirings keep their limits. Others are a last resort.
    """
    fixed = Phasing.of(wanted, catalogue, campaign) if campaign.cluster.phases else None
    limits, deals, refusals = campaign.limits, [], []

    def award(protocol: Catalogue) -> Deal:
        """Bounds are on present cost, and say little of what phases pay. So that limit waits."""
        if fixed and limits.max_cost:
            free = limits.varied(max_cost=None)
            deal = _Tender(free, is_sound, effort).award(wanted, protocol, fixed)
            if (deal.rollout or deal.bill).cost <= limits.max_cost:
                return deal
            effort.write_off()
        return _Tender(limits, is_sound, effort).award(wanted, protocol, fixed)

    for protocol in protocols_for(wanted, catalogue):
        try:
            deals.append(award(protocol))
        except Unbuildable as refusal:
            refusals.append(refusal)
    if not deals:
        raise refusals[0]
    return min(deals, key=lambda each: each.rank)


class _Tender:
    """The judge of one protocol's proposals."""

    def __init__(self, limits: Limits, is_sound: Callable[[Rollout], bool], effort: Effort) -> None:
        self.limits, self._is_sound, self.effort = limits, is_sound, effort
        self._best: Deal | None = None
        self._phasing: Phasing | None = None
        self._with_moves: dict[bytes, tuple[float, Phasing]] = {}
        """The moves that pay for some proposal, with the least cost of such a one's parts."""

    def award(self, wanted: Wanted, protocol: Catalogue, fixed: Phasing | None) -> Deal:
        """Take the proposals with no cable moved, and then with the moves that pay."""
        self._phasing, tried = fixed, set[bytes]()
        self._invite(fixed.wanted if fixed else wanted, protocol)
        while len(tried) < _MOST_PHASINGS and (left := sorted(self._with_moves.keys() - tried)):
            if self.effort.is_over(has_deal=True):
                break
            tried.add(key := min(left, key=lambda each: self._with_moves[each][0]))
            self._phasing = self._with_moves[key][1]
            with suppress(Unbuildable):  # A moved cable may be too long.
                self._invite(self._phasing.wanted, protocol)
        assert self._best
        return self._best

    def _invite(self, wanted: Wanted, protocol: Catalogue) -> None:
        """Owned switches may take an order below a discount, so they may wait, or stay unused.

        By waiting they may also serve a whole phase, which then buys no spare.
        """
        before = self._best
        propose(wanted, protocol, self)
        for model in protocol.owned:
            may_pay = protocol.discounts or ("switch", model) in protocol.discounted
            later = range(1, len(wanted.timing.worth) if wanted.timing else 1)
            if (
                self._best
                and protocol.products["switch", model].spares
                and self._best is not before
            ):
                best = self._best.purchase
                for phase in later:
                    self.price(best._replace(catalogue=best.catalogue.holding(model, phase)))
            if may_pay and not self.effort.is_over(has_deal=True):
                with suppress(Unbuildable):
                    propose(wanted, protocol.without_stock(model), self)
                    for phase in later:
                        propose(wanted, protocol.holding(model, phase), self)

    def price(self, purchase: Purchase) -> float:
        """The present cost of its orders, each with its own spares and discounts."""
        rollout, (present, milliwatts), limits = None, purchase.amounts, self.limits
        paid = present
        if phasing := self._phasing:
            rollout = phasing.rollout(parts := phasing.parts(purchase))
            if moving := phasing.with_moves(parts):
                least, _ = self._with_moves.get(key := moving.schedule.home.tobytes(), (inf, None))
                self._with_moves[key] = min(least, paid), moving
            if not rollout:
                return inf
            present = sum(order.present_cost for order in rollout.orders)
            paid = sum(order.cost for order in rollout.orders)
        watts_over = max(0, purchase.bill.watts - (limits.max_watts or inf))
        cost_over = max(0, (rollout or purchase.bill).cost - (limits.max_cost or inf))
        moves_none = not (phasing and any(phasing.moves))
        rank = Rank(False, watts_over, cost_over, present, milliwatts, moves_none)
        if not self._best or rank < self._best.rank:
            rank = rank._replace(is_faulty=bool(rollout and not self._is_sound(rollout)))
        if not self._best or rank < self._best.rank:
            self._best = Deal(rank, purchase, rollout, paid)
        return present

    def costs_too_much(self) -> bool:
        """Whether the best so far keeps the limit on power, but not that on cost."""
        return bool(self._best and self._best.rank.cost_over and not self._best.rank.watts_over)

    def ceiling(self) -> float:
        """A proposal whose parts' present cost is more than this cannot win."""
        if not self._best or self._best.rank.watts_over:
            return inf
        best = self._best.paid if self._best.rank.cost_over else self._best.rank.present_cost
        return best - (self._phasing.cost_of_moves if self._phasing else 0)
