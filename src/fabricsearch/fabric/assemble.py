"""From a design to a wiring that can be built, or the reason why it cannot."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.model import Campaign, Limits
from fabricsearch.fabric.build import build_compact
from fabricsearch.fabric.cable_list import read_cable_list, spare_gpus
from fabricsearch.fabric.canonical import Wiring, canonical_order, canonical_wiring, in_order
from fabricsearch.fabric.compact import Compact, compact_of
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.growth.orders import Rollout
from fabricsearch.fabric.lossless import classes_suffice, most_valleys
from fabricsearch.fabric.networks import check_any_to_any, networks
from fabricsearch.fabric.oversubscription import check_oversubscription, oversubscription
from fabricsearch.fabric.pairing import first_crossing
from fabricsearch.fabric.placing import most_steps
from fabricsearch.fabric.pricing.bill import Bill, check_limit
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.devices import Tally, tally_ports
from fabricsearch.fabric.propagation import NO_DETOURS, Detours, detours_of
from fabricsearch.fabric.reach import connectivity, reach_of
from fabricsearch.fabric.siting import Sited, place_and_buy


class Candidate(NamedTuple):
    """A design that can be built within its campaign's limits."""

    design: Design
    wiring: Wiring
    bill: Bill
    rollout: Rollout | None = None
    """How it is built, if its cluster has phases. Its bill then has their present cost."""
    phases: tuple["Candidate", ...] = ()
    """It as it stands in each phase. All have the cost of the whole."""
    detours: Detours = NO_DETOURS
    sited: Sited | None = None
    """The placing that was priced, for which its order is solved."""


def assemble(design: Design, campaign: Campaign, catalogue: Catalogue | None = None) -> Candidate:
    """Build, check, key and price a design. For many, pass one offer's campaign and `catalogue`.

    Raises Unbuildable unless its ports fit, its cables reach, every limit holds, its routes cannot
    deadlock, and any GPU can reach any other with at most one scale-up hop at each end.
    """
    if not catalogue:
        catalogue = Catalogue(campaign := campaign.for_offer(design.offer))
    compact, gpus, switches = _fitted(design, campaign, catalogue)
    order = canonical_order(compact)
    compact, switches = in_order(compact, order), switches._replace(kind=switches.kind[order])
    _check_ordered(compact, campaign)
    earlier = _EarlierPhases(compact, campaign)
    sited = place_and_buy(compact, gpus, switches, catalogue, campaign, earlier.are_sound)
    _, wanted, _, rollout, bill = sited.deal
    detours, offer = detours_of(compact, wanted.plan, catalogue.floor), campaign.offer_named()
    final = Candidate(design, Wiring(compact, offer), bill, detours=detours, sited=sited)
    if not rollout:
        return final
    phases = [
        final._replace(wiring=Wiring(own, offer), bill=rollout.bill_in(index, own))
        for index, own in enumerate(earlier.wirings(rollout))
    ]
    return final._replace(rollout=rollout, phases=(*phases, final))


class _EarlierPhases:
    """A wiring as it stands before its last phase, which depends on the cables that are moved."""

    def __init__(self, final: Compact, campaign: Campaign) -> None:
        self._final, self._campaign = final, campaign
        self._checked: dict[bytes, list[Compact] | Unbuildable] = {}

    def are_sound(self, rollout: Rollout) -> bool:
        """Whether each keeps the limits."""
        return not isinstance(self._check(rollout), Unbuildable)

    def wirings(self, rollout: Rollout) -> list[Compact]:
        """Raises Unbuildable unless they are sound."""
        if isinstance(found := self._check(rollout), Unbuildable):
            raise found
        return found

    def _check(self, rollout: Rollout) -> list[Compact] | Unbuildable:
        if (key := rollout.schedule.home.tobytes()) not in self._checked:
            self._checked[key] = wirings = [*rollout.earlier(self._final, self._campaign)]
            try:
                for index, compact in enumerate(wirings):
                    with in_phase(index):
                        _check_leaves(compact, self._campaign.limits)
                        _check_ordered(compact, self._campaign)
            except Unbuildable as refusal:
                self._checked[key] = refusal.with_traceback(None)
        return self._checked[key]


@contextmanager
def in_phase(index: int) -> Iterator[None]:
    """Name the phase in any refusal."""
    try:
        yield
    except Unbuildable as error:
        raise Unbuildable(error.limit, f"in phase {index + 1}, {error}", error.excess) from None


def check_fit(design: Design, campaign: Campaign, catalogue: Catalogue) -> None:
    """Raise if `assemble` would. The switches are ordered and placed only if that could matter."""
    limits = campaign.limits
    is_unlimited = not any(
        (limits.survive_any_switch, limits.max_cost, limits.max_order, limits.max_watts)
    )
    if (
        is_unlimited
        and not campaign.cluster.phases
        and catalogue.is_plain
        and catalogue.floor.is_uniform
    ):
        compact, gpus, switches = _fitted(design, campaign, catalogue)
        _check_joined(compact, limits)
        _check_pairing(compact, campaign)
        longest = most_steps(compact.tier, catalogue.floor)
        speeds = {gbps for ports in switches.ports for gbps, _ in ports}
        if any(
            all(any(reach >= longest for _, reach in each.cables[gbps]) for gbps in speeds)
            for each in catalogue.protocols_for(switches.ports, gpus.ports)
        ):
            if 0 < limits.scored_classes <= most_valleys(compact):
                _check_deadlock(canonical_wiring(compact).compact, limits.scored_classes)
            return
    assemble(design, campaign, catalogue)


def _fitted(
    design: Design, campaign: Campaign, catalogue: Catalogue
) -> tuple[Compact, Tally, Tally]:
    """The checks that need no order. Returns the wiring, and its GPUs' and switches' ports."""
    compact, limits = compact_of_design(design, campaign), campaign.limits
    check_limit(limits, "max_switches", compact.switch_count)
    gpus, switches = _fitted_devices(compact, catalogue)
    check_limit(limits, "max_tiers", int(compact.tier.max()))
    _check_leaves(compact, limits)
    return compact, gpus, switches


def _check_leaves(compact: Compact, limits: Limits) -> None:
    if limits.max_oversubscription:
        check_oversubscription(oversubscription(compact), limits)
    if stranded := np.count_nonzero(compact.tier < 0):
        raise Unbuildable("connectivity", f"{stranded:,} switches have no path to any GPU")


def _check_joined(compact: Compact, limits: Limits) -> None:
    _check_reach(compact, limits.gpu_forwarding)
    if limits.any_to_any:
        check_any_to_any(networks(compact, limits.gpu_forwarding), limits)


def _check_ordered(compact: Compact, campaign: Campaign) -> None:
    """The checks that need the switches in the order of their tiers, or share work with those."""
    _check_joined(compact, campaign.limits)
    _check_pairing(compact, campaign)
    _check_survival(compact, campaign)
    _check_deadlock(compact, campaign.limits.scored_classes)


def compact_of_design(design: Design, campaign: Campaign) -> Compact:
    """A design's wiring, not yet checked against the catalogue nor put in canonical order."""
    gpus, server_gpus = campaign.cluster.gpus, campaign.cluster.gpus_per_server
    if isinstance(design, Genome):
        return build_compact(design, gpus, server_gpus)
    if design.sha256 and not design.csv:
        raise Unbuildable(
            "cable_list", "the design names a cable list only by its hash; give the list itself"
        )
    graph = read_cable_list(design.csv, gpus, design.literal, spare_gpus(campaign))
    return compact_of(graph, server_gpus)


def _fitted_devices(compact: Compact, catalogue: Catalogue) -> tuple[Tally, Tally]:
    gpus, switches = tally_ports(compact, catalogue)
    catalogue.protocols_for(dict(switches.devices()), dict(gpus.devices()))
    return gpus, switches


def _check_reach(compact: Compact, may_forward: bool) -> None:
    pair = reach_of(compact, False).unreachable_gpus()
    if pair and may_forward:
        pair = reach_of(compact, True).unreachable_gpus()
    if pair:
        size, servers = compact.server_gpus, compact.servers
        rows = np.diff(servers.first_row[::size])[servers.class_of]
        if len(bare := np.flatnonzero(rows == 0) * size):
            raise Unbuildable(
                "connectivity",
                f"the server of gpu{bare[0]} to gpu{bare[0] + size - 1} has no cable, and a "
                "scattered job may run on any server; cable it, or leave it out of cluster.gpus",
            )
        raise Unbuildable(
            "connectivity",
            f"gpu{pair[0]} cannot reach gpu{pair[1]} with at most one scale-up hop at each end"
            + ("" if may_forward else " (limits.gpu_forwarding is false)"),
        )


def _check_pairing(compact: Compact, campaign: Campaign) -> None:
    if campaign.cluster.port_pairing == "best" or campaign.limits.gpu_forwarding:
        return
    if crossing := first_crossing(compact):
        gpu, peer, position = crossing
        raise Unbuildable(
            "connectivity",
            f"gpu{gpu} and gpu{peer} can reach each other, but no switches join their ports "
            f"numbered {position + 1}, and NCCL connects each port to the same port of its peer. "
            "Join them, or set cluster.port_pairing: best if your library pairs ports freely",
        )


def _check_survival(compact: Compact, campaign: Campaign) -> None:
    if campaign.limits.survive_any_switch and (
        lost := connectivity(compact, campaign).gpus_cut_off.max()
    ):
        raise Unbuildable(
            "survive_any_switch",
            f"one switch's failure cuts {lost:,} GPUs off, and limits.survive_any_switch is true",
        )


def _check_deadlock(compact: Compact, classes: int) -> None:
    if classes and not classes_suffice(compact, classes):
        raise Unbuildable(
            "lossless_classes",
            f"the wiring's routes need more than limits.lossless_classes ({classes}) to be safe "
            "from deadlock; raise it if your switches have more PFC priorities or virtual lanes, "
            "or set it to 0 if the fabric may drop packets",
        )
