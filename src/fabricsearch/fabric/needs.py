"""What a wiring needs from a catalogue, summed up in a few dozen numbers."""

from typing import NamedTuple

import msgspec

from fabricsearch.fabric.catalogue import Ports

Devices = tuple[tuple[Ports, int], ...]
"""Each distinct set of ports, and how many devices have it."""
Lifelines = tuple[int, int]
"""The links to GPUs, and those between switches, of which the loss of any one cuts GPUs off."""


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
        return next(((band.shortest, band.longest) for band in self.bands if not band.gbps), None)


_NEEDS = msgspec.msgpack.Decoder(Needs)


def with_lifelines(needs: bytes, lifelines: Lifelines | None) -> bytes:
    """Packed needs with these in place of their own. Only those with none can be priced.

    They are a band with no speed and no cables. The servers and clients of 0.4.0 pass that on,
    where they would drop a new field of a result and refuse a new one here.
    """
    if not needs:
        return needs
    summary = _NEEDS.decode(needs)
    bands = [band for band in summary.bands if band.gbps]
    bands += [Band(0, *lifelines, 0, 0)] if lifelines else []
    return msgspec.msgpack.encode(summary._replace(bands=tuple(bands)))


def lifelines_in(needs: bytes) -> Lifelines | None:
    return _NEEDS.decode(needs).lifelines if needs else None


def gpus_without_cable(needs: bytes) -> int:
    """How many GPUs have no link, by a result's packed `needs`. Only a cable list can have any."""
    return dict(_NEEDS.decode(needs).gpus).get((), 0) if needs else 0
