"""The training time that a wiring loses to failures of links, optics and switches.

docs/report.md has the rules. These are the lesser assumptions:

- `GPU_LINK_HARM` and `TRUNK_HARM` are means over the finalists of `examples/16k.yaml`, by `python
  -m validation.one_link FOLDER`. Single wirings give 0.1 to 0.6, and 0 to 0.11. Where a switch can
  cut GPUs off, a GPU's link slows the job by at least the 6.25% that *Alibaba HPN* measured.
- No failure loses more than a restart would, and each harms one job of a workload's `copies`. If
  GPUs with cables are spare, only the jobs' share of the failures counts.
- Results of 0.4.0 and earlier do not list their fatal links. For those, only a GPU's only link is
  taken to be one.
- A cable that reaches at most 7 m is copper, and any other has two optics. The bill says how many
  there are of each. Copper is taken to go to the GPUs first.
- Each port of a twin-port module fails by itself, at `optic_per_year`. If whole modules failed at
  that rate, 16,384 GPUs with both ports in one would lose about 0.3% more.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache
from operator import attrgetter
from typing import NamedTuple

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Cable
from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.needs import Devices, Lifelines, unpacked
from fabricsearch.simulate.result import Result
from fabricsearch.simulate.survival import relays, survives_dead_port, survives_dead_switch

GPU_LINK_HARM, TRUNK_HARM = 0.4, 0.05
"""The slowdown from one link, over that from the worst switch: see `validation.one_link`."""
HPN_LINK_SLOWDOWN = 0.0625
"""Measured by Alibaba with one of a GPU's two links down."""
_MINUTES_A_YEAR = 365 * 24 * 60
_CABLES = attrgetter("cables")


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


def downtime(result: Result, campaign: Campaign) -> Downtime:
    """A year's failures in one result's wiring, and the training time that they lose."""
    return Downtimes(campaign).of(result)


class Downtimes:
    """Works out the downtime of many results of one campaign."""

    def __init__(self, campaign: Campaign) -> None:
        self._campaign, self._rates = campaign, campaign.failures
        self._relays, self._survives_port = relays(campaign), survives_dead_port(1, campaign)
        self._survives_switch = survives_dead_switch(0, campaign)
        self._shares: dict[int, tuple[float, float]] = {}
        self._gpu_links: dict[Devices, tuple[int, int, int]] = {}

    def of(self, result: Result) -> Downtime:
        """A failure harms one job. One that would slow it for too long is mended by a restart."""
        rates, links, cut_off = self._rates, self._links(result), result.gpus_cut_off
        # Copper goes to the GPUs first, since theirs are the shortest links.
        gpu_links = self._failing(links.to_gpus, links.copper)
        trunks = self._failing(links.in_all, links.copper) - gpu_links
        switches = (result.switches or 0) * rates.switch_per_year
        to_gpus, between = links.lifelines or (0 if self._relays else links.only, 0)
        if not self._survives_port:
            to_gpus = links.to_gpus
        fatal_links = gpu_links * to_gpus / (links.to_gpus or 1)
        fatal_trunks = trunks * between / max(1, links.in_all - links.to_gpus)
        fatal_switches = 0 if self._survives_switch and not cut_off else switches
        worst = (result.failure_slowdown or 1) - 1
        # Where a switch can cut GPUs off, the saved slowdown is not that of a leaf.
        one_link = max(GPU_LINK_HARM * worst, HPN_LINK_SLOWDOWN if cut_off else 0)
        stops = fatal_links + fatal_trunks + fatal_switches
        restart, slowdowns = rates.restart_minutes, 0.0
        minutes = stops * restart
        for count, slower in (
            (gpu_links - fatal_links, one_link),
            (trunks - fatal_trunks, TRUNK_HARM * worst),
            (switches - fatal_switches, worst),
        ):
            slowdowns += count
            if count and slower > 0:
                minutes += count * min(restart, rates.repair_minutes * slower / (1 + slower))
        in_use, one_job = self._shares.get(links.gpus) or self._shares_of(links.gpus)
        return Downtime(stops * in_use, slowdowns * in_use, minutes / _MINUTES_A_YEAR * one_job)

    def _failing(self, count: int, copper: int) -> float:
        rates = self._rates
        return count * rates.link_per_year + 2 * max(0, count - copper) * rates.optic_per_year

    def _shares_of(self, gpus: int) -> tuple[float, float]:
        """Of so many GPUs, the share that is in use, and that one job uses."""
        in_use = _mean(self._campaign, lambda job: min(1, job.gpus / gpus))
        one_job = _mean(self._campaign, lambda job: min(1, job.gpus / gpus) / job.copies)
        return self._shares.setdefault(gpus, (in_use, one_job))

    def _links(self, result: Result) -> _Links:
        needs = unpacked(result.needs)
        if not needs:  # Then all are taken to be optical, and as few as could survive.
            gpus = self._campaign.cluster.gpus
            only, to_gpus = (gpus, gpus) if result.gpus_cut_off else (0, 2 * gpus)
            return _Links(gpus, only, to_gpus, max(to_gpus, result.links or 0), 0)
        if not (of_gpus := self._gpu_links.get(needs.gpus)):
            of_gpus = self._gpu_links[needs.gpus] = _gpu_links(needs.gpus)
        copper = result.copper_links
        copper = needs.copper(_catalogue(self._quote())) if copper is None else copper
        return _Links(*of_gpus, sum(map(_CABLES, needs.bands)), copper, result.lifelines)

    def _quote(self) -> "_Quote":
        hardware = self._campaign.hardware
        return _Quote(hardware.cables, hardware.price_per_watt, self._campaign)


def _mean(campaign: Campaign, share_of: Callable[[AnyWorkload], float]) -> float:
    shares = sum(each.weight * share_of(each) for each in campaign.workloads)
    return shares / sum(each.weight for each in campaign.workloads)


def _gpu_links(devices: Devices) -> tuple[int, int, int]:
    """Count the cabled GPUs, those with only one link, and all links to GPUs."""
    by_ports = [(sum(count for _, count in ports), gpus) for ports, gpus in devices]
    return (
        max(1, sum(gpus for ports, gpus in by_ports if ports)),
        sum(gpus for ports, gpus in by_ports if ports == 1),
        sum(ports * gpus for ports, gpus in by_ports),
    )


@dataclass(frozen=True)
class _Quote:
    """A campaign, compared by what decides its choice of cables."""

    cables: tuple[Cable, ...]
    price_per_watt: float
    campaign: Campaign = field(compare=False)


@lru_cache(maxsize=64)
def _catalogue(quote: _Quote) -> Catalogue:
    return Catalogue(quote.campaign)
