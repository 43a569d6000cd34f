"""Carry saved scores over to a campaign with a new quote."""

from functools import cached_property
from typing import TYPE_CHECKING

from msgspec.structs import replace

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.fields import Effect
from fabricsearch.campaign.layouts import count_choices
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.workload import Workload
from fabricsearch.decision.capping import Caps
from fabricsearch.fabric.assemble import Candidate, assemble
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.floor import floor_of
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.known_wirings import KnownWirings
from fabricsearch.fabric.networks import check_any_to_any
from fabricsearch.fabric.oversubscription import check_oversubscription
from fabricsearch.fabric.pricing.needs import unpacked
from fabricsearch.fabric.pricing.reprice import Repricer
from fabricsearch.fabric.propagation import same_delays
from fabricsearch.simulate.phases import with_phases
from fabricsearch.simulate.result import RECHECKS, SIMULATOR, Result, Scored
from fabricsearch.simulate.second_class import needs_second_class
from fabricsearch.simulate.workload.costs import attention_slowdown
from fabricsearch.simulate.workload.memory import left_out

if TYPE_CHECKING:
    from fabricsearch.simulate.screen.placed import Placed


def changes_to_scores(old: Campaign, new: Campaign) -> list[str]:
    """The changed fields that a workload's step times depend on. None if some offer's hold."""
    return min(_changes_by_offer(old, new).values(), key=len, default=["offers"])


def _changes_by_offer(old: Campaign, new: Campaign) -> dict[str, list[str]]:
    olds = old.by_offer()
    return {
        offer: _changes(olds[offer], own) for offer, own in new.by_offer().items() if offer in olds
    }


def _reweighed(scored: Scored, placed: "Placed") -> Scored:
    """Each of a bound's times is optimistic, so their mean is too, under any weights."""
    scores = [scored.workloads[workload.name] for workload in placed.campaign.workloads]
    step_s, resilience = placed.objectives(scores, scored.gpus_cut_off or 0)
    slowdown = placed.slowdown(scores)
    return replace(scored, step_time_s=step_s, resilience=resilience, failure_slowdown=slowdown)


def _changes(old: Campaign, new: Campaign) -> list[str]:
    fields = [field for field, effect in differences(old, new).items() if effect is None]
    if not fields and any(
        attention_slowdown(job, old.cluster) != attention_slowdown(job, new.cluster)
        for job in new.workloads
        if isinstance(job, Workload)
    ):
        return ["cluster.gpu"]
    if not fields and left_out(old) != left_out(new):
        return ["cluster.gpu_memory_gb"]
    return fields or ["the distances between racks"] * (
        not same_delays(floor_of(old), floor_of(new))
    )


def _check_detours(old: Candidate, new: Candidate) -> None:
    if (old.detours.longest_s != new.detours.longest_s).any():
        raise Unbuildable("stale", "its switches now stand in other halls")


class Requote:
    """An earlier campaign, and a new one in which its workloads' step times still hold."""

    def __init__(self, old: Campaign, new: Campaign, offer: str = "") -> None:
        """For one offer's results. Raises Unbuildable if none of them holds."""
        if _changes_by_offer(old, new).get(offer) != []:
            raise Unbuildable("stale", "its offer is withdrawn, or has other routing")
        old, new = old.for_offer(offer), new.for_offer(offer)
        self._old, self._new = old, new
        self._repricer, self._known = Repricer(old, new), KnownWirings(new)
        self._same_textbook = self._known.builds == KnownWirings(old).builds
        self._may_detour = any(len(floor_of(each).halls) > 1 for each in (old, new))
        self._reweighs = Effect.WEIGHT in differences(old, new).values()
        self.cap = any(Caps.between(old, new))
        """Whether it has a new limit on the order or on the power."""

    def reprice(self, result: Result, design: Design) -> Result:
        """A scored result as the new campaign would give it. `design` is its own, in full.

        Raises Unbuildable if the new campaign would refuse it, or might score it differently.
        """
        if result.simulator != SIMULATOR[result.stage] or not self._host_is_no_matter(result):
            raise Unbuildable("stale", "it might score differently now")
        if self._reweighs and result.stage in RECHECKS:
            raise Unbuildable("stale", "a re-check's draws follow the workloads' weights")
        if self._reweighs and count_choices(self._new.workloads) > 1:
            raise Unbuildable("stale", "its resilience is measured against another layout's step")
        if result.stage == "bound" and result.phases and count_choices(self._new.workloads) > 1:
            raise Unbuildable("stale", "its phases' bounds are of only one layout")
        result = self._classed(result, design)
        if result.phases:
            return self._in_phases(result, design)
        if self._reweighs:
            result = _reweighed(result, self._placed[0])
        if result.gpus_cut_off and self._new.limits.survive_any_switch:
            raise Unbuildable("survive_any_switch", "one switch's failure cuts GPUs off")
        check_oversubscription(result.oversubscription, self._new.limits)
        check_any_to_any(result.networks or 1, self._new.limits)
        bill = self._repricer.price(result.needs, result.may_cost_more)
        if bill and self._same_textbook:
            known_as = result.known_as
        elif bill and isinstance(design, Genome):
            known_as = self._known.family_of_genome(design, result.key, bill.switches)
        else:
            candidate = assemble(design, self._new)
            if self._may_detour:
                _check_detours(assemble(design, self._old), candidate)
            bill, known_as = candidate.bill, self._known.family_of(candidate.wiring)
        return replace(result, known_as=known_as, **bill._asdict())

    def _classed(self, result: Result, design: Design) -> Result:
        """With the `needs_second_class` that the new campaign would give it."""
        old, new = self._old.limits, self._new.limits
        if new.lossless_classes is not None:
            return replace(result, needs_second_class=False)
        if old.searched_classes == 1:
            return result
        is_needy = needs_second_class(assemble(design, self._new), new, result.source != "user")
        return replace(result, needs_second_class=is_needy)

    def _in_phases(self, result: Result, design: Design) -> Result:
        """Prices decide which cables move, and so how the earlier phases are wired."""
        old, new = (assemble(design, campaign) for campaign in (self._old, self._new))
        _check_detours(old, new)
        assert old.rollout and new.rollout
        if (old.rollout.schedule.home != new.rollout.schedule.home).any():
            raise Unbuildable("stale", "other cables would now be moved between its phases")
        phases = (
            [*map(_reweighed, result.phases, self._placed)] if self._reweighs else result.phases
        )
        phases = [
            replace(
                saved,
                watts=own.bill.watts,
                copper_links=own.bill.copper_links,
                optics=own.bill.optics,
            )
            for saved, own in zip(phases, new.phases, strict=True)
        ]
        result = replace(result, known_as=self._known.family_of(new.wiring), **new.bill._asdict())
        return with_phases(result, self._new, phases, new.rollout.orders)

    @cached_property
    def _placed(self) -> "list[Placed]":
        from fabricsearch.simulate.screen.placed import Placed  # Servers load no kernel.

        return [*map(Placed, phase_campaigns(self._new) or [self._new])]

    def _host_is_no_matter(self, result: Result) -> bool:
        """A faster NIC may come with a faster host link, which matters only if it was full."""
        old_gbps, new_gbps = self._old.cluster.host_gbps, self._new.cluster.host_gbps
        if old_gbps == new_gbps or not (needs := unpacked(result.needs)):
            return old_gbps == new_gbps
        return all(
            sum(gbps * count for gbps, count in ports) <= min(old_gbps, new_gbps)
            for ports, _ in needs.gpus
        )
