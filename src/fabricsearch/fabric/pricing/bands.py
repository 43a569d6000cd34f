"""Sum up a wiring's cables in bands of length, within each of which one model is the cheapest."""

from typing import NamedTuple

from fabricsearch.fabric.pricing.catalogue import ANY_LENGTH, Catalogue
from fabricsearch.fabric.pricing.needs import Band
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Hashes, Int32s, wrap, zero_hashes, zeros


class Banding(NamedTuple):
    """The bands that have cables, by speed and then length, and each trunk's index among them."""

    bands: tuple[Band, ...]
    of_trunk: Int32s


def bands_of(speed: Int32s, steps: Int32s, links: Int32s, catalogue: Catalogue) -> Banding:
    """From the trunks' columns. Raises Unbuildable if some link has no cable that reaches."""
    speeds = catalogue.speeds.tolist()
    of_trunk, totals = _sum_up(speed, steps, links, len(speeds), catalogue.band_ends)
    bands = tuple([Band(speeds[at], *rest) for at, *rest in totals.reshape(-1, 5).tolist()])
    for gbps, longest in {band.gbps: band.longest for band in bands}.items():
        catalogue.cable_for(gbps, longest)
    return Banding(bands, of_trunk)


@loop
def _sum_up(
    speed: Int32s, steps: Int32s, links: Int32s, speeds: int, ends: Int32s
) -> tuple[Int32s, Hashes]:
    """Each trunk's band, and each band's speed, shortest, longest, cables and extra length."""
    of_trunk, totals, width = zeros(len(steps)), zero_hashes(5 * len(ends)), 0
    for trunk in range(len(steps)):
        width = max(width, steps[trunk] + 1)
    cables, band_of, bands, end = zeros(speeds * width), zeros(speeds * width), 0, 0
    for trunk in range(len(steps)):
        cables[speed[trunk] * width + steps[trunk]] += links[trunk]
    for each in range(speeds):
        limit, shortest = -1, 0
        for length in range(width):
            count = cables[each * width + length]
            if count:
                if length > limit:
                    while ends[end] < length:
                        end += 1
                    totals[5 * bands], totals[5 * bands + 1] = each, length
                    bands, limit, shortest = bands + 1, ends[end], length
                at, band_of[each * width + length] = 5 * (bands - 1), bands - 1
                totals[at + 2], totals[at + 3] = length, totals[at + 3] + wrap(count)
                totals[at + 4] += wrap(count * (length - shortest))
        while ends[end] < ANY_LENGTH:
            end += 1
        end += 1
    for trunk in range(len(steps)):
        of_trunk[trunk] = band_of[speed[trunk] * width + steps[trunk]]
    return of_trunk, totals[: 5 * bands]
