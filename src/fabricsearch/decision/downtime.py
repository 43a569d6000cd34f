"""The training time that a wiring loses to failures of links, optics and switches.

docs/report.md has the rules. These are the lesser assumptions:

- A final result has its own `link_slowdowns`. For any other, `GPU_LINK_HARM` and `TRUNK_HARM` stand
  in, though finalists give 0 to 0.9, and 0 to 0.24. Where a switch can cut GPUs off, a GPU's link
  is then taken to slow the job by at least the 6.25% that *Alibaba HPN* measured.
- No failure loses more than a restart would, and each harms one job of a workload's `copies`. If
  GPUs with cables are spare, only the jobs' share of the failures counts.
- Results of 0.4.0 and earlier do not list their fatal links. For those, only a GPU's only link is
  taken to be one. Those of 0.8.0 and earlier do not count their `bridges`.
- A cable that reaches at most 7 m is copper, and any other has two optics. The bill says how many
  there are of each. Copper is taken to go to the GPUs first.
- A module with several ports fails as a whole. That stops a job if it holds all of a GPU's links in
  the host, or else as often as one of its links would. Otherwise its links' slowdowns add up, to no
  more than a switch's. Results of 0.6.0 and earlier have no count of modules, so each port is one.
- Where parts state their own rates, each place has the mean of the parts that are priced for it. A
  NIC's failure takes all of its GPU's links.
- Each phase has its own failures, and weighs as it does in the step time. Its GPUs have their share
  of the links to GPUs. Results of 0.6.0 have only the final wiring's counts.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import lru_cache
from math import fsum
from operator import add, attrgetter, mul
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Cable
from fabricsearch.campaign.phases import phase_campaigns, weights_of
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.decision.flaps import Flapping, flap_losses
from fabricsearch.fabric.pricing.bill import Optics
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.needs import Devices, Lifelines, unpacked
from fabricsearch.simulate.result import SCREENS, PhaseScore, Result
from fabricsearch.simulate.survival import job_fails_over, relays

GPU_LINK_HARM, TRUNK_HARM = 0.4, 0.05
"""The slowdown from one link, over that from the worst switch: see journal/flaps.md."""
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


class _Shares(NamedTuple):
    """Of the cabled GPUs, for the jobs of one kind. Each is a weighted mean over the workloads."""

    in_use: float
    """What they use. The tenants of a mix run at once, so theirs add up."""
    a_job: float
    """What a job uses with all its copies. A mix has the mean of its tenants."""
    a_copy: float


class _Rates(NamedTuple):
    """The places of `Result.failure_rates`."""

    switch: float
    copper_link: float
    optical_link: float
    host_optic: float
    switch_optic: float
    nic: float = 0


def downtime(result: Result, campaign: Campaign) -> Downtime:
    """A year's failures in one result's wiring, and the training time that they lose."""
    return Downtimes(campaign).of(result)


class Downtimes:
    """Works out the downtime of many results of one campaign."""

    def __init__(self, campaign: Campaign) -> None:
        self._campaign, self._rates = campaign, campaign.failures
        link, optic = self._rates.link_per_year, self._rates.optic_per_year
        self._usual = _Rates(self._rates.switch_per_year, link, link, optic, optic)
        self._relays = relays(campaign)
        self._fails_over = [job_fails_over(job, campaign) for job in jobs_of(campaign)]
        self._shares: dict[tuple[int, int, bool], _Shares] = {}
        self._gpu_links: dict[Devices, tuple[int, int, int]] = {}
        self._of_offers: dict[str, Downtimes | None] = {}

    def of(self, result: Result) -> Downtime:
        """The mean over its phases, if it has any."""
        if (offer := result.design.offer) not in self._of_offers:
            claimed = self._campaign.failing_as(offer)
            self._of_offers[offer] = None if claimed is self._campaign else Downtimes(claimed)
        if as_claimed := self._of_offers[offer]:
            return as_claimed.of(result)
        whole, found = self._links(result), []
        parts = self._usual._replace(**own) if (own := result.failure_rates) else self._usual
        if not result.phases or result.phases[0].copper_links is None:
            return self._standing(result, whole, parts, -1)
        for index, phase in enumerate(result.phases):
            gpus, only, to_gpus = (n * phase.gpus // self._campaign.cluster.gpus for n in whole[:3])
            counts = phase.links, phase.copper_links or 0, phase.lifelines
            links = _Links(max(1, gpus), only, min(to_gpus, phase.links), *counts)
            found.append(self._standing(phase, links, parts, index))
        weights = weights_of(self._campaign).of_time
        return Downtime(*(fsum(map(mul, weights, each)) for each in zip(*found, strict=True)))

    def least_lost(self, result: Result) -> float:
        """What it would lose if no dead link slowed it, which only a final score can rule out."""
        phases = tuple(replace(phase, link_slowdowns=(0, 0)) for phase in result.phases)
        return Downtimes.of(self, replace(result, link_slowdowns=(0, 0), phases=phases)).lost

    def _standing(
        self, wiring: Result | PhaseScore, links: _Links, parts: _Rates, phase: int
    ) -> Downtime:
        """The sum of what the jobs that fail over lose, and what the others do."""
        each = [self._of_jobs(wiring, links, parts, phase, kind) for kind in set(self._fails_over)]
        return each[0] if len(each) == 1 else Downtime(*map(add, *each))

    def _of_jobs(
        self,
        wiring: Result | PhaseScore,
        links: _Links,
        parts: _Rates,
        phase: int,
        fails_over: bool,
    ) -> Downtime:
        """A failure harms one job. One that would slow it for too long is mended by a restart."""
        rates, cut_off = self._rates, wiring.gpus_cut_off
        # Copper goes to the GPUs first, since theirs are the shortest links.
        optic = 0 if wiring.optics else parts.switch_optic
        gpu_links = _failing(links.to_gpus, links.copper, parts, optic)
        trunks = _failing(links.in_all, links.copper, parts, optic) - gpu_links
        switches = (wiring.switches or 0) * parts.switch
        to_gpus, between = links.lifelines or (0 if self._relays else links.only, 0)
        if not fails_over:
            to_gpus, between = links.to_gpus, max(between, wiring.bridges or 0)
        fatal_links = gpu_links * to_gpus / (links.to_gpus or 1)
        fatal_trunks = trunks * between / max(1, links.in_all - links.to_gpus)
        fatal_switches = 0 if fails_over and not cut_off else switches
        worst = (wiring.failure_slowdown or 1) - 1
        # Where a switch can cut GPUs off, the saved slowdown is not that of a leaf.
        one_link = max(GPU_LINK_HARM * worst, HPN_LINK_SLOWDOWN if cut_off else 0)
        one_trunk = TRUNK_HARM * worst
        if simulated := wiring.link_slowdowns:  # Those are means over links that no job uses too.
            busy = sum(self._shares_of(phase, links.gpus, kind).a_job for kind in (True, False))
            one_link, one_trunk = (each / busy for each in simulated)
        kinds = [
            (gpu_links, fatal_links, one_link),
            (trunks, fatal_trunks, one_trunk),
            (switches, fatal_switches, worst),
        ]
        if nics := links.gpus * parts.nic:
            kinds.append((nics, nics * (not self._relays), one_link))
        if wiring.optics:
            fatal = to_gpus / (links.to_gpus or 1), between / max(1, links.in_all - links.to_gpus)
            kinds += self._of_optics(wiring.optics, links, parts, fatal, one_link, one_trunk, worst)
        stops = sum([fatal for _, fatal, _ in kinds])
        restart, slowdowns = rates.restart_minutes, 0.0
        minutes = stops * restart
        for failing, stopping, slower in kinds:
            slowdowns += (count := failing - stopping)
            if count and slower > 0:
                minutes += count * min(restart, rates.repair_minutes * slower / (1 + slower))
        if rates.flaps.per_year:
            flapping = (
                Flapping(links.to_gpus, to_gpus, one_link, is_rerouted=False),
                Flapping(links.in_all - links.to_gpus, between, one_trunk, is_rerouted=True),
            )
            added = (flap_losses(rates, kind) for kind in flapping)
            stops, slowdowns, minutes = map(
                sum, zip((stops, slowdowns, minutes), *added, strict=True)
            )
        in_use, _, a_copy = self._shares_of(phase, links.gpus, fails_over)
        return Downtime(stops * in_use, slowdowns * in_use, minutes / _MINUTES_A_YEAR * a_copy)

    def _of_optics(
        self,
        optics: Optics,
        links: _Links,
        parts: _Rates,
        fatal: tuple[float, float],
        one_link: float,
        one_trunk: float,
        worst: float,
    ) -> Iterator[tuple[float, float, float]]:
        """A year's failures, the fatal ones and the others' slowdown, for each place of an optic.

        `fatal` has the share of such links: to GPUs, and between switches.
        """
        in_hosts, in_switches, sole = optics
        to_gpus, optical = max(0, links.to_gpus - links.copper), max(1, links.in_all - links.copper)
        facing_gpus = in_switches * to_gpus / optical
        between, in_switch = in_switches - facing_gpus, parts.switch_optic
        for count, rate, held, share, least, slower in (
            (in_hosts, parts.host_optic, to_gpus, fatal[0], 0 if self._relays else sole, one_link),
            (facing_gpus, in_switch, to_gpus, fatal[0], 0, one_link),
            (between, in_switch, optical - to_gpus, fatal[1], 0, one_trunk),
        ):
            together = max(slower, min(worst, slower * held / (count or 1)))
            yield count * rate, max(least, count * share) * rate, together

    def _shares_of(self, phase: int, gpus: int, fails_over: bool) -> _Shares:
        if known := self._shares.get((phase, gpus, fails_over)):
            return known
        earlier = phase_campaigns(self._campaign)[phase:-1] if phase >= 0 else ()
        campaign = earlier[0] if earlier else self._campaign
        jobs = zip(jobs_of(campaign), self._fails_over, strict=True)
        used = [(job, min(1, job.gpus / gpus)) for job, own in jobs if own == fails_over]
        weight_of = {job.name: job.weight for job in campaign.workloads}
        sums = (
            sum(weight_of[job.tenancy.mix if job.tenancy else job.name] * own for job, own in used),
            sum(job.weight * own for job, own in used),
            sum(job.weight * own / job.copies for job, own in used),
        )
        shares = _Shares(*(each / sum(weight_of.values()) for each in sums))
        return self._shares.setdefault((phase, gpus, fails_over), shares)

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


class KeptDowntimes(Downtimes):
    """Works out each re-check's only once."""

    def __init__(self, campaign: Campaign) -> None:
        super().__init__(campaign)
        self._kept: dict[tuple[object, ...], Downtime] = {}

    def of(self, result: Result) -> Downtime:
        if result.stage in SCREENS:
            return super().of(result)
        # An order may have other optics, and a finalist that is only supposed has no dead links.
        name = result.key, result.stage, bool(result.order), result.link_slowdowns
        return self._kept.get(name) or self._kept.setdefault(name, super().of(result))


def _failing(count: int, copper: int, parts: _Rates, optic: float) -> float:
    """A year's failures of so many links, of which the first are copper."""
    optical = max(0, count - copper)
    unlike = (count - optical) * (parts.copper_link - parts.optical_link)
    return count * parts.optical_link + unlike + 2 * optical * optic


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
