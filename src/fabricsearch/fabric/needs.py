"""What a wiring needs from a catalogue, summed up in a few dozen numbers."""

from functools import lru_cache
from typing import NamedTuple

import msgspec

from fabricsearch.fabric.catalogue import Catalogue, Ports

Devices = tuple[tuple[Ports, int], ...]
"""Each distinct set of ports, and how many devices have it."""
Lifelines = tuple[int, int]
"""The links to GPUs, and those between switches, of which the loss of any one cuts GPUs off."""

_LIFELINES, _COPPER, _FAILURE_ERROR = 0, -1, -2
"""The speeds of bands that have no cables, and hold counts in place of lengths.

The servers and clients of 0.4.0 pass those on, where they would drop a new field of a result and
refuse a new one here.
"""
_MILLION = 1_000_000


class Band(NamedTuple):
    """The cables of one speed within a range of lengths, which are in half metres."""

    gbps: int
    shortest: int
    longest: int
    cables: int
    extra_length: int
    """Their total length beyond the shortest, which packs smaller than the whole."""
    reach: int = 0
    """If they are upgraded to fill a cage, the length whose cheapest cable they take."""


class Needs(NamedTuple):
    """All that the cost and the limits depend on, but for a switch's failure."""

    tiers: int
    gpus: Devices
    switches: Devices
    bands: tuple[Band, ...]

    @property
    def lifelines(self) -> Lifelines | None:
        """Only those of a result have them, and not if 0.4.0 or an earlier release scored it."""
        return self._counts(_LIFELINES)

    @property
    def failure_error(self) -> float:
        """The standard error of a fine result's step with its worst switch down, as a share."""
        millionths, _ = self._counts(_FAILURE_ERROR) or (0, 0)
        return millionths / _MILLION

    def copper(self, catalogue: Catalogue) -> int:
        """The links with no optics. Unless they were counted, each has the catalogue's choice."""
        if counts := self._counts(_COPPER):
            return counts[0]
        return sum(
            band.cables
            for band in self.bands
            if band.cables
            and catalogue.cable_for(band.gbps, band.reach or band.longest).name in catalogue.copper
        )

    def with_copper(self, links: int) -> "Needs":
        """For a bill whose cables are not the cheapest."""
        return self._replace(bands=(*self.bands, Band(_COPPER, links, 0, 0, 0)))

    def without_counts(self) -> "Needs":
        """Only these can be priced."""
        return self._replace(bands=tuple(band for band in self.bands if band.cables))

    def _counts(self, kind: int) -> tuple[int, int] | None:
        return next(((b.shortest, b.longest) for b in self.bands if b.gbps == kind), None)


_NEEDS = msgspec.msgpack.Decoder(Needs)


def with_lifelines(needs: bytes, lifelines: Lifelines | None) -> bytes:
    """Packed needs with these in place of their own."""
    return _with_counts(needs, _LIFELINES, lifelines)


def lifelines_in(needs: bytes) -> Lifelines | None:
    return _NEEDS.decode(needs).lifelines if needs else None


def with_failure_error(needs: bytes, error: float) -> bytes:
    """Packed needs with this in place of their own."""
    millionths = round(error * _MILLION)
    return _with_counts(needs, _FAILURE_ERROR, (millionths, 0) if millionths else None)


@lru_cache(maxsize=1 << 13)
def failure_error_in(needs: bytes) -> float:
    """0 if none was saved."""
    return _NEEDS.decode(needs).failure_error if needs else 0.0


def _with_counts(needs: bytes, kind: int, counts: tuple[int, int] | None) -> bytes:
    if not needs:
        return needs
    summary = _NEEDS.decode(needs)
    bands = [band for band in summary.bands if band.gbps != kind]
    bands += [Band(kind, *counts, 0, 0)] if counts else []
    return msgspec.msgpack.encode(summary._replace(bands=tuple(bands)))


def gpus_without_cable(needs: bytes) -> int:
    """How many GPUs have no link, by a result's packed `needs`. Only a cable list can have any."""
    return dict(_NEEDS.decode(needs).gpus).get((), 0) if needs else 0
