"""Price saved results again under a new quote, without building their graphs."""

from math import inf

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.floor import floor_of
from fabricsearch.fabric.pricing.bill import (
    Bill,
    cheapest_bill,
    check_limit,
    needs_other_parts,
    price,
)
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.needs import Needs, unpacked
from fabricsearch.fabric.pricing.plain import is_evident, is_seated_alike, upgrades_hold


class Repricer:
    """Carries results from the campaign that scored them to one with other parts or limits.

    Whether their scores still hold is the caller's question. So is `limits.survive_any_switch`,
    which a result's `gpus_cut_off` answers.
    """

    def __init__(self, old: Campaign, new: Campaign) -> None:
        had, has = (campaign.limits.scored_classes or inf for campaign in (old, new))
        self._needs_tell = (floor := floor_of(old)) == floor_of(new) and floor.is_uniform
        self._needs_tell &= has >= had
        self._needs_tell &= old.hardware.is_plain and new.hardware.is_plain
        self._old_catalogue, self._catalogue = Catalogue(old), Catalogue(new)
        self._needs_tell &= not self._catalogue.has_own_rates
        self._old_limits, self._limits = old.limits, new.limits

    def price(self, needs: bytes, may_cost_more: bool) -> Bill | None:
        """The totals that `assemble` would give, or None if only the graph can tell.

        Both arguments are the old bill's. Raises Unbuildable where `assemble` would.
        """
        if not (self._needs_tell and (summary := unpacked(needs))):
            return None
        if not all(band.shortest for band in summary.bands):  # These only count its links.
            return None
        # The summary does not say which of the old protocols it was made for.
        olds, bills = summary.protocols(self._old_catalogue), []
        for new in summary.protocols(self._catalogue):
            if not upgrades_hold(summary, olds, new) or (bill := price(summary, new)) is None:
                return None
            if not is_evident(summary, new):
                return None
            if bill.may_cost_more:  # The summary lacks each switch's own cables.
                if not all(self._is_alike(summary, old, new) for old in olds):
                    return None
                bill = bill._replace(may_cost_more=may_cost_more)
            bills.append(bill)
        check_limit(self._limits, "max_tiers", summary.tiers)
        if needs_other_parts(bills, self._limits):
            return None
        return cheapest_bill(bills, self._limits)

    def _is_alike(self, summary: Needs, old: Catalogue, new: Catalogue) -> bool:
        """Return whether the old price counted the same cages as the new one would."""
        limits = self._old_limits
        is_capped = limits.max_watts or limits.max_order
        if is_capped and (not (bill := price(summary, old)) or needs_other_parts([bill], limits)):
            return False
        return is_seated_alike(summary, old, new)
