"""Carry saved scores over to a campaign with a new quote."""

from fnmatch import fnmatchcase

from msgspec.structs import replace

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import KnownWirings
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.oversubscription import check_oversubscription
from fabricsearch.fabric.pricing.needs import unpacked
from fabricsearch.fabric.pricing.reprice import Repricer
from fabricsearch.simulate.result import SIMULATOR, Result

# A field that is not listed here, such as one added later, is taken to change the scores.
_NOT_IN_SCORES = (
    "name",
    "hardware.*",
    "search.*",
    "failures.*",
    "cluster.gpu_price",
    "limits.max_*",
    "limits.survive_any_switch",
    "limits.lossless_classes",
    "cluster.gpu",  # What a preset supplies is compared in the fields that it fills.
    "workloads*.model.preset",
    "cluster.host_gbps",  # Only where it cannot bind: see `_host_is_no_matter`.
    "cluster.servers_per_rack",
    "cluster.racks_per_row",
    "cluster.rack_pitch_m",
    "cluster.row_pitch_m",
    "cluster.cable_slack_m",
    "cluster.switch_height_u",
    "cluster.switch_space_u",
    "cluster.network_rack_u",
)


def changes_to_scores(old: Campaign, new: Campaign) -> list[str]:
    """The fields that differ and that step time or resilience depends on."""
    changed = differences(old, new)
    return [field for field in changed if not any(fnmatchcase(field, p) for p in _NOT_IN_SCORES)]


class Requote:
    """An earlier campaign, and a new one in which its step times and resilience still hold."""

    def __init__(self, old: Campaign, new: Campaign) -> None:
        self._old, self._new = old, new
        self._repricer, self._known = Repricer(old, new), KnownWirings(new)
        self._same_textbook = self._known.builds == KnownWirings(old).builds

    def reprice(self, result: Result, design: Design) -> Result:
        """A scored result as the new campaign would give it. `design` is its own, in full.

        Raises Unbuildable if the new campaign would refuse it, or might score it differently.
        """
        if result.simulator != SIMULATOR[result.stage] or not self._host_is_no_matter(result):
            raise Unbuildable("stale", "it might score differently now")
        if result.gpus_cut_off and self._new.limits.survive_any_switch:
            raise Unbuildable("survive_any_switch", "one switch's failure cuts GPUs off")
        check_oversubscription(result.oversubscription, self._new.limits)
        bill = self._repricer.price(result.needs)
        if bill and self._same_textbook:
            known_as = result.known_as
        elif bill and isinstance(design, Genome):
            known_as = self._known.family_of_genome(design, result.key, bill.switches)
        else:
            candidate = assemble(design, self._new)
            bill, known_as = candidate.bill, self._known.family_of(candidate.wiring)
        return replace(result, known_as=known_as, **bill._asdict())

    def _host_is_no_matter(self, result: Result) -> bool:
        """A faster NIC may come with a faster host link, which matters only if it was full."""
        old_gbps, new_gbps = self._old.cluster.host_gbps, self._new.cluster.host_gbps
        if old_gbps == new_gbps or not (needs := unpacked(result.needs)):
            return old_gbps == new_gbps
        return all(
            sum(gbps * count for gbps, count in ports) <= min(old_gbps, new_gbps)
            for ports, _ in needs.gpus
        )
