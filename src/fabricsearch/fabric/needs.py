"""What a wiring needs from a catalogue, summed up in a few dozen numbers."""

from bisect import bisect_left
from itertools import groupby
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.catalogue import Catalogue, Ports
from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.graph import Graph, Integers, count_distinct

_USUAL_REACH_STEPS = [metres * STEPS_PER_M for metres in (2, 3, 5, 7, 30, 50, 100)]

Devices = tuple[tuple[Ports, int], ...]
"""Each distinct set of ports, and how many devices have it."""


class Band(NamedTuple):
    """The cables of one speed within a range of lengths, which are in half metres."""

    gbps: int
    shortest: int
    longest: int
    cables: int
    total_length: int


class Needs(NamedTuple):
    """All that the cost and the limits depend on, but for a switch's failure."""

    tiers: int
    gpus: Devices
    switches: Devices
    bands: tuple[Band, ...]


class PortCounts(NamedTuple):
    """`counts[s, node]` is the number of the node's ports that run at `speeds[s]`."""

    speeds: list[int]
    counts: Integers

    def of(self, node: int) -> Ports:
        """One node's ports."""
        counts = self.counts[:, node].tolist()
        return tuple(pair for pair in zip(self.speeds, counts, strict=True) if pair[1])


def count_ports(graph: Graph, catalogue: Catalogue) -> PortCounts:
    """The ports in use on every node. Raises Unbuildable for a speed that no cable has."""
    speeds = np.flatnonzero(np.bincount(graph.gbps)).tolist()
    for gbps in speeds:
        catalogue.cable_for(gbps, 0)
    counts = np.zeros((len(speeds), graph.gpus + graph.switches), np.int32)
    for gbps, count in zip(speeds, counts, strict=True):
        links = graph.links * (graph.gbps == gbps)
        np.add.at(count, graph.a, links)
        np.add.at(count, graph.b, links)
    return PortCounts(speeds, counts)


def tally_devices(ports: PortCounts, start: int, stop: int) -> Devices:
    """The nodes from `start` up to `stop`, grouped by their ports."""
    counts = ports.counts[:, start:stop]
    counts = counts[:, np.lexsort(counts)]
    firsts = np.flatnonzero(np.append(True, (counts[:, 1:] != counts[:, :-1]).any(axis=0)))
    distinct = PortCounts(ports.speeds, counts[:, firsts])
    sizes = np.diff(firsts, append=stop - start).tolist()
    return tuple((distinct.of(index), size) for index, size in enumerate(sizes))


def tally_lengths(graph: Graph, steps: Integers) -> list[tuple[int, int, int]]:
    """(gbps, half metres, cables) for each speed and length, in order."""
    packed, cables = count_distinct(
        np.repeat(graph.gbps.astype(np.int64) << 40 | steps, graph.links)
    )
    return list(
        zip((packed >> 40).tolist(), (packed % 2**40).tolist(), cables.tolist(), strict=True)
    )


def cable_bands(graph: Graph, steps: Integers, catalogue: Catalogue) -> tuple[Band, ...]:
    """Bands end where the cheapest cable changes, and at each reach of this or a likely quote."""
    reaches = {
        gbps: sorted(_USUAL_REACH_STEPS + [reach for _, reach in cables])
        for gbps, cables in catalogue.cables.items()
    }

    def band_of(length: tuple[int, int, int]) -> object:
        gbps, steps, _ = length
        return gbps, catalogue.cable_for(gbps, steps), bisect_left(reaches[gbps], steps)

    bands = []
    for _, group in groupby(tally_lengths(graph, steps), band_of):
        speeds, lengths, cables = zip(*group, strict=True)
        total = sum(length * count for length, count in zip(lengths, cables, strict=True))
        bands.append(Band(speeds[0], lengths[0], lengths[-1], sum(cables), total))
    return tuple(bands)
