"""Find out, before any work starts, that no wiring which joins every GPU can exist.

Each test is a bound that every such wiring obeys, so a feasible campaign is never refused.
A job whose traffic no worker could hold is refused too.
"""

from collections.abc import Callable, Iterator
from itertools import product
from math import prod
from operator import attrgetter

from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.layout import gpus_used_per_server
from fabricsearch.campaign.layouts import in_each_layout
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.quote_checks import in_offer
from fabricsearch.fabric.capacity import rack_problems, route_problems
from fabricsearch.fabric.floor import STEPS_PER_M, Floor, stock_steps
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, POWER_UNITS, Catalogue, Part
from fabricsearch.fabric.pricing.floors import price_floor
from fabricsearch.fabric.pricing.lacks import End, lack
from fabricsearch.fabric.shape import ceil_div

MOST_SERVER_PAIRS = 2**24
"""In one stage's all-to-all. A re-check takes up to 120 bytes for each."""


def feasibility_problems(campaign: Campaign) -> Iterator[Problem]:
    """Why nothing can be built from the catalogue, or which limits no wiring can meet."""
    yield from wide_expert_groups(campaign)
    if not campaign.offers:
        yield from catalogue_problems(campaign)
    each = [[*catalogue_problems(campaign.for_offer(offer.name))] for offer in campaign.offers]
    for index, (offer, own) in enumerate(zip(campaign.offers, each, strict=True)):
        # One that only misses a limit loses to a rival that may keep it.
        fatal = (problem for problem in own if all(each) or problem.path[0] == "hardware")
        yield from (in_offer(problem, index, offer) for problem in fatal)


def catalogue_problems(campaign: Campaign) -> Iterator[Problem]:
    """Those of a campaign with one offer, or none."""
    quotes = campaign.hardware.by_protocol()
    each = [list(_quote_problems(campaign.with_derived(hardware=q))) for q in quotes]
    for quote, problems in zip(quotes, each, strict=True) if all(each) else ():
        whose = f"for {quote.switches[0].protocol}, " if len(quotes) > 1 else ""
        yield from (Problem(path, whose + text) for path, text in problems)


def _quote_problems(campaign: Campaign) -> Iterator[Problem]:
    """For a campaign whose parts all work together."""
    hardware = campaign.hardware
    nic_speeds = {nic.gbps for nic in hardware.nics}
    switch_speeds = {gbps for switch in hardware.switches for gbps in switch.ports}
    if not nic_speeds:
        yield Problem(("hardware", "nics"), "no NIC works with the switches; add one")
    elif not (speeds := nic_speeds & switch_speeds):
        yield Problem(
            ("hardware", "switches"),
            f"no switch has ports at a NIC's speed ({_listed(nic_speeds)}), so nothing can be "
            "built; add that speed to a switch's ports",
        )
    elif not speeds & hardware.link_speeds:
        yield Problem(
            ("hardware", "cables"),
            f"no cable runs at a speed that both a NIC and a switch have ({_listed(speeds)}), so "
            "nothing can be built; add one",
        )
    elif hardware.modules and (missing := _missing_part(campaign)):
        yield Problem(("hardware", "modules"), f"{missing}, so nothing can be built")
    else:
        cheapest = campaign.with_derived(hardware=price_floor(hardware))
        yield from _Bounds(cheapest, speeds, switch_speeds).problems()
        yield from rack_problems(Catalogue(campaign), speeds)


def _missing_part(campaign: Campaign) -> str | None:
    """Why the GPU that is farthest from a switch cannot have even one link, if that is so."""
    catalogue, hardware = Catalogue(campaign), campaign.hardware
    steps = _steps(catalogue.floor, _farthest_from_a_slot_mm(catalogue))
    missing = None
    for nic, switch in product(hardware.nics, hardware.switches):
        if nic.gbps in switch.ports and nic.gbps in hardware.link_speeds:
            for links in range(1, prod(catalogue.cage_of(nic)) + 1):
                ends = End(nic.name, links, True), End(switch.name)
                if not (own := lack(catalogue, nic.gbps, *ends, steps, links)):
                    return None
                missing = missing or own
    return missing


def wide_expert_groups(campaign: Campaign) -> Iterator[Problem]:
    """This is no check of the file, so that a stored campaign opens whatever its groups."""
    jobs = enumerate(campaign.workloads)
    for index, workload in ((index, own) for index, job in jobs for own in in_each_layout(job)):
        parallel, used = workload.parallel, gpus_used_per_server(workload, campaign.cluster)
        ranks = parallel.ep * parallel.etp
        if parallel.stages_side_by_side:
            ranks *= parallel.pp
        servers = min(parallel.ep, ceil_div(ranks, used))
        pairs = workload.gpus // parallel.pp // parallel.ep * servers * (servers - 1)
        if pairs > MOST_SERVER_PAIRS:
            yield Problem(
                ("workloads", index, "parallel", "ep"),
                f"a stage's expert groups join {pairs:,} pairs of servers, and the limit is "
                f"{MOST_SERVER_PAIRS:,}; lower it, or raise pp",
            )


class _Bounds:
    """What every wiring needs, given the speeds at which a GPU can be joined to a switch."""

    def __init__(self, campaign: Campaign, gpu_speeds: set[int], switch_speeds: set[int]) -> None:
        self._campaign = campaign
        self._catalogue = catalogue = Catalogue(campaign)
        self._floor = floor = catalogue.floor
        self._gpu_steps = _steps(floor, _farthest_from_a_slot_mm(catalogue))
        self._reach = {gbps: max(at for _, at in each) for gbps, each in catalogue.cables.items()}
        self._gpu_speeds = gpu_speeds & set(self._reach)
        self._speeds = switch_speeds & set(self._reach)
        self._servers = campaign.cluster.gpus // campaign.cluster.gpus_per_server

    def problems(self) -> Iterator[Problem]:
        yield from self._reach_problems()
        yield from route_problems(self._floor, max(self._reach.values()))
        yield from self._port_problems()
        limits = self._campaign.limits
        for limit, most, least in (
            ("max_switches", limits.max_switches, self._fewest_switches()),
            ("max_cost", limits.max_cost, self._least(attrgetter("cost")) // MONEY_UNITS),
            ("max_order", limits.max_order, self._least(attrgetter("price")) // MONEY_UNITS),
            ("max_watts", limits.max_watts, self._least(attrgetter("milliwatts")) // POWER_UNITS),
        ):
            if most is not None and most < least:
                yield Problem(
                    ("limits", limit),
                    f"no wiring can meet {most:,.15g}: joining {self._floor.gpus:,} GPUs takes at "
                    f"least {least:,} with this catalogue; raise the limit or remove it",
                )

    def _reach_problems(self) -> Iterator[Problem]:
        floor = self._floor
        spans = [(self._gpu_speeds, self._gpu_steps, "every GPU to a switch")]
        if max(hall.racks for hall in floor.halls) > floor.racks_per_row:
            spans.append((self._speeds, _steps(floor, floor.row_pitch_mm), "two rows of racks"))
        if floor.racks_per_row > 1:
            spans.append((self._speeds, _steps(floor, floor.rack_pitch_mm), "two racks of a row"))
        for speeds, steps, what in spans:
            if max(self._reach[gbps] for gbps in speeds) < steps:
                yield Problem(
                    ("hardware", "cables"),
                    f"joining {what} takes {steps / STEPS_PER_M:g} m with slack, and no cable of "
                    f"{_listed(speeds)} reaches that far, so nothing can be built; add one",
                )
                return

    def _port_problems(self) -> Iterator[Problem]:
        limits, radix = self._campaign.limits, self._radix(self._speeds)
        nic_ports = max(nic.ports for _, nic in self._catalogue.nics if nic.gbps in self._speeds)
        cluster, gpu_ports = self._campaign.cluster, nic_ports * limits.max_nics_per_gpu
        server_ports, by_port = cluster.gpus_per_server * gpu_ports, cluster.nic_failover == "port"
        chained = radix > 2 or (radix == 2 and limits.gpu_forwarding)
        if not chained and self._servers - 1 > server_ports * (radix - 1):
            yield Problem(
                ("hardware", "switches"),
                f"switches of {radix} port(s) cannot join {self._servers:,} servers, so nothing "
                "can be built; ports gives the number of ports for each speed, as in {400: 32}",
            )
        if limits.survive_any_switch and self._servers > 1 and server_ports == 1:
            yield Problem(
                ("limits", "survive_any_switch"),
                "no wiring can meet it, because each server has one GPU with one port; add a NIC "
                "with two ports, or raise max_nics_per_gpu",
            )
        elif limits.survive_any_switch and self._servers > 1 and by_port and gpu_ports == 1:
            yield Problem(
                ("limits", "survive_any_switch"),
                "no wiring can meet it, because a GPU with one port does not outlive its leaf; add "
                "a NIC with two ports, raise max_nics_per_gpu, or set cluster.nic_failover: server "
                "if your library can relay around a dead NIC",
            )

    def _radix(self, speeds: set[int]) -> int:
        switches = self._campaign.hardware.switches
        return max(switch.ports.get(gbps, 0) for switch in switches for gbps in speeds)

    def _fewest_switches(self) -> int:
        spare = self._campaign.limits.survive_any_switch and self._servers > 1
        return max(1 + spare, ceil_div(self._floor.gpus, self._radix(self._gpu_speeds)))

    def _least(self, amount: Callable[[Part], int]) -> int:
        """Each GPU needs a NIC, a cable and a port's share of a switch; switches come whole."""
        catalogue, gpus = self._catalogue, self._floor.gpus
        links, with_ports = [], []
        for gbps in self._gpu_speeds:
            link = min(amount(part) for part, nic in catalogue.nics if nic.gbps == gbps)
            link += min(amount(part) for part, _ in catalogue.cables[gbps])
            links.append(gpus * link)
            with_ports += [
                gpus * link + gpus * amount(part) // switch.ports[gbps]
                for part, switch in catalogue.switches
                if gbps in switch.ports
            ]
        switches = self._fewest_switches() * min(amount(part) for part, _ in catalogue.switches)
        return max(min(with_ports), min(links) + switches)


def _farthest_from_a_slot_mm(catalogue: Catalogue) -> int:
    """With no room in server racks, the middle of a row is this far from a network rack."""
    floor = catalogue.floor
    if any(
        (model.height_u or floor.switch_u) <= floor.server_rack.u for _, model in catalogue.switches
    ):
        return 0
    return ceil_div(floor.racks_per_row, 2) * floor.rack_pitch_mm


def _steps(floor: Floor, distance_mm: int) -> int:
    return stock_steps(distance_mm + floor.slack_mm)


def _listed(speeds: set[int]) -> str:
    return ", ".join(f"{gbps}G" for gbps in sorted(speeds))
