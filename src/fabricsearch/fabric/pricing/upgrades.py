"""The links that take a dearer cable than they need, to share a NIC's cage with a longer one."""

from collections import Counter
from collections.abc import Iterable
from functools import lru_cache

import numpy as np

from fabricsearch.fabric.numbering import rows_at
from fabricsearch.fabric.pricing.bands import Banding
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, Ports
from fabricsearch.fabric.pricing.hosts import HostPorts, any_gpu_is_mixed, host_ports, shared_cages
from fabricsearch.fabric.pricing.needs import Band
from fabricsearch.fabric.pricing.wanted import Wanted
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Hashes, Int32s, inner, wrap, zero_hashes, zeros

_NOTHING = np.zeros(0, np.int32)
_NO_PORTS = HostPorts(_NOTHING, _NOTHING, _NOTHING, _NOTHING)


class Upgrades:
    """Those of a wiring whose GPUs have their usual cards. `cables` has each band's cheapest."""

    def __init__(
        self, wanted: Wanted, catalogue: Catalogue, cheapest: Banding, cables: list[Part]
    ) -> None:
        self._wanted, self._cheapest = wanted, cheapest
        longest = dict(zip(cables, cheapest.bands, strict=True))
        self._reaches = sorted({band.longest for band in longest.values()})
        self._rank = np.array([self._reaches.index(longest[c].longest) for c in cables], np.int32)
        """For each band, the place of its cable's reach among those."""
        self._ports, self._cage_end = _NO_PORTS, _NOTHING
        if hosts_always_fit(wanted.gpus.ports, [band.gbps for band in longest.values()], catalogue):
            return
        by_rack = wanted.plan.trunks, catalogue.floor.gpus_per_rack, self._rank, cheapest.of_trunk
        if any_gpu_is_mixed(wanted.compact, *by_rack):
            ports = host_ports(wanted, catalogue)
            self._ports = ports._replace(trunk=ports.trunk.ravel())
            self._cage_end = _cage_ends(catalogue, tuple(wanted.gpus.ports), ports.trunk.shape[1])

    @property
    def may_be_any(self) -> bool:
        """Whether some GPU has two links of one speed whose cheapest cables differ."""
        return self._ports is not _NO_PORTS

    def bands(self, phase: int | None = None) -> tuple[Band, ...]:
        """The cables that one phase lays, or else all. The upgraded ones are last, by `reach`."""
        plan, (bands, of_trunk) = self._wanted.plan, self._cheapest
        if phase is None and not self.may_be_any:
            return bands
        links = plan.trunks.links
        if phase is not None:
            links = links * (self._wanted.timed().of_trunk == phase)
        totals = _sum_up(of_trunk, plan.steps, links, self._rank, self._ports, self._cage_end)
        found = []
        for at, (shortest, longest, cables, steps) in enumerate(totals.reshape(-1, 4).tolist()):
            if cables:
                rank, band = divmod(at, len(bands))
                extra, reach = steps - shortest * cables, rank and self._reaches[rank]
                found.append(Band(bands[band].gbps, shortest, longest, cables, extra, reach))
        return tuple(found)


def hosts_always_fit(gpus: Iterable[Ports], speeds: list[int], catalogue: Catalogue) -> bool:
    """Whether no cage could hold two models of cable. `speeds` has that of each model in use."""
    models = Counter(speeds)
    return all(models[gbps] == 1 for ports in gpus for gbps, _ in shared_cages(catalogue, ports))


@lru_cache(maxsize=2**10)
def _cage_ends(catalogue: Catalogue, gpus: tuple[Ports, ...], width: int) -> Int32s:
    """By kind of GPU and port, the end of the shared cage that begins there, or else 0."""
    ends = np.zeros((len(gpus), width), np.int32)
    for kind, ports in enumerate(gpus):
        for _, cage in shared_cages(catalogue, ports):
            ends[kind, cage[0]] = cage[-1] + 1
    return ends.ravel()


@loop
def _sum_up(
    band: Int32s, steps: Int32s, links: Int32s, rank: Int32s, ports: HostPorts, cage_end: Int32s
) -> Hashes:
    """By the rank that they are upgraded to, or 0, and by band: the totals of `_add`.

    A trunk with no `links` is left out.
    """
    ranks, width = 1, len(ports.trunk) // max(1, len(ports.kind))
    for each in range(len(rank)):
        ranks = max(ranks, rank[each] + 1)
    totals: Hashes = zero_hashes(4 * ranks * len(rank))
    upgraded, rank_of = zeros(len(links)), rows_at(rank, 1, band)
    for row in range(len(ports.kind)):
        start, first, cages = 0, row * width, ports.kind[row] * width
        while start < width:
            end, least, most = cage_end[cages + start], ranks, 0
            for port in range(first + start, first + end):
                own = rank_of[ports.trunk[port]]
                least, most = min(least, own), max(most, own)
            for port in range(first + start, first + end * (least < most)):
                trunk = ports.trunk[port]
                if rank_of[trunk] < most and links[trunk]:
                    upgraded[trunk] += ports.copies[row]
                    _add(totals, most * len(rank) + band[trunk], steps[trunk], ports.copies[row])
            start = max(start + 1, end)
    trunk = 0
    while trunk < len(links):
        own, length, cables = band[trunk], steps[trunk], 0
        while trunk < len(links) and steps[trunk] == length and band[trunk] == own:
            cables, trunk = cables + links[trunk] - upgraded[trunk], trunk + 1
        if cables:
            _add(totals, own, length, cables)
    return totals


@inner
def _add(totals: Hashes, row: int, steps: int, cables: int) -> None:
    """A row has the shortest of some cables, the longest, their number and their total length."""
    at, length = 4 * row, wrap(steps)
    totals[at] = min(totals[at], length) if totals[at + 2] else length
    totals[at + 1] = max(totals[at + 1], length)
    totals[at + 2] += wrap(cables)
    totals[at + 3] += wrap(cables * steps)
