"""The training time that a wiring loses to failures of links, optics and switches."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Cable
from fabricsearch.campaign.workload import Workload
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.needs import Lifelines, unpacked
from fabricsearch.simulate.result import Result
from fabricsearch.simulate.survival import relays, survives_dead_port, survives_dead_switch

GPU_LINK_HARM, TRUNK_HARM = 0.4, 0.05
"""The slowdown from one link, over that from the worst switch: see `validation.one_link`."""
HPN_LINK_SLOWDOWN = 0.0625
"""Measured by Alibaba with one of a GPU's two links down."""
_MINUTES_A_YEAR = 365 * 24 * 60


class Downtime(NamedTuple):
    """A year's failures that stop a job, those that only slow it, and what they all lose."""

    stops: float
    slowdowns: float
    lost: float
    """The time lost for each unit of useful time."""


class _Links(NamedTuple):
    gpus: int
    """Those that have any, and so a share of the failures."""
    only: int
    """Those that are a GPU's only one. They stand in for `lifelines`, if none were saved."""
    to_gpus: int
    in_all: int
    copper: int
    lifelines: Lifelines | None = None


@dataclass(frozen=True)
class _Quote:
    """A campaign, compared by what decides its choice of cables."""

    cables: tuple[Cable, ...]
    price_per_watt: float
    campaign: Campaign = field(compare=False)


def downtime(result: Result, campaign: Campaign) -> Downtime:
    """A failure harms one job. One that would slow it for too long is mended by a restart."""
    rates, links, cut_off = campaign.failures, _links(result, campaign), result.gpus_cut_off or 0

    def failing(count: int, copper: int) -> float:
        return count * rates.link_per_year + 2 * max(0, count - copper) * rates.optic_per_year

    # Copper goes to the GPUs first, since theirs are the shortest links.
    gpu_links = failing(links.to_gpus, links.copper)
    trunks = failing(links.in_all, links.copper) - gpu_links
    switches = (result.switches or 0) * rates.switch_per_year
    to_gpus, between = links.lifelines or (0 if relays(campaign) else links.only, 0)
    if not survives_dead_port(1, campaign):
        to_gpus = links.to_gpus
    fatal_links = gpu_links * to_gpus / max(1, links.to_gpus)
    fatal_trunks = trunks * between / max(1, links.in_all - links.to_gpus)
    fatal_switches = 0 if survives_dead_switch(cut_off, campaign) else switches
    worst = (result.failure_slowdown or 1) - 1
    # Where a switch can cut GPUs off, the saved slowdown is not that of a leaf.
    one_link = max(GPU_LINK_HARM * worst, HPN_LINK_SLOWDOWN if cut_off else 0)
    slowing = [
        (gpu_links - fatal_links, one_link),
        (trunks - fatal_trunks, TRUNK_HARM * worst),
        (switches - fatal_switches, worst),
    ]
    stops = fatal_links + fatal_trunks + fatal_switches
    minutes = stops * rates.restart_minutes + sum(
        count * min(rates.restart_minutes, rates.repair_minutes * max(0, slower) / (1 + slower))
        for count, slower in slowing
    )
    in_use = _mean(campaign, lambda job: min(1, job.gpus / links.gpus))
    one_job = _mean(campaign, lambda job: min(1, job.gpus / links.gpus) / job.copies)
    slowdowns = sum(count for count, _ in slowing)
    return Downtime(stops * in_use, slowdowns * in_use, minutes / _MINUTES_A_YEAR * one_job)


def _mean(campaign: Campaign, share_of: Callable[[Workload], float]) -> float:
    shares = sum(each.weight * share_of(each) for each in campaign.workloads)
    return shares / sum(each.weight for each in campaign.workloads)


def _links(result: Result, campaign: Campaign) -> _Links:
    needs = unpacked(result.needs)
    if not needs:  # Then all are taken to be optical, and as few as could survive.
        gpus = campaign.cluster.gpus
        only, to_gpus = (gpus, gpus) if result.gpus_cut_off else (0, 2 * gpus)
        return _Links(gpus, only, to_gpus, max(to_gpus, result.links or 0), 0)
    gpus_by_ports = [(sum(count for _, count in ports), gpus) for ports, gpus in needs.gpus]
    quote = _Quote(campaign.hardware.cables, campaign.hardware.price_per_watt, campaign)
    copper = result.copper_links
    return _Links(
        gpus=max(1, sum(gpus for ports, gpus in gpus_by_ports if ports)),
        only=sum(gpus for ports, gpus in gpus_by_ports if ports == 1),
        to_gpus=sum(ports * gpus for ports, gpus in gpus_by_ports),
        in_all=sum(band.cables for band in needs.bands),
        copper=needs.copper(_catalogue(quote)) if copper is None else copper,
        lifelines=result.lifelines,
    )


@lru_cache(maxsize=64)
def _catalogue(quote: _Quote) -> Catalogue:
    return Catalogue(quote.campaign)
