"""What a wiring needs from a catalogue, summed up in a few dozen numbers."""

from collections import Counter
from typing import NamedTuple

import msgspec

from fabricsearch.fabric.pricing.catalogue import Catalogue, Ports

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
    cents_off: tuple[int, ...] = ()
    """The discount on each order's total, if any order has one."""

    def packed(self) -> bytes:
        return msgspec.msgpack.encode(self if self.cents_off else self[:-1])

    def protocols(self, catalogue: Catalogue) -> list[Catalogue]:
        """The protocols' catalogues that have all the parts. Raises Unbuildable if none has."""
        cables = ((band.gbps, band.longest) for band in self.bands)
        return catalogue.protocols_for(dict(self.switches), dict(self.gpus), cables)

    def may_lack_cages(self, catalogue: Catalogue) -> bool:
        """Whether the cheapest cables could take more cages than one of the cheapest switches has.

        A cage holds one model of cable, so each model may leave one partly used.
        """
        cables = {(b.gbps, catalogue.cable_for(b.gbps, b.longest).name) for b in self.bands}
        models = Counter(gbps for gbps, _ in cables)
        for ports, _ in self.switches:
            cages, lanes = catalogue.cages[catalogue.switch_for(ports).name]
            most = (min(n, (n + models[g] * (lanes[g] - 1)) // lanes[g]) for g, n in ports)
            if sum(most) > cages:
                return True
        return False

    def copper(self, catalogue: Catalogue) -> int:
        """The links with no optics, if each has the catalogue's choice of cable."""
        return sum(
            band.cables
            for band in self.bands
            if band.cables
            and catalogue.cable_for(band.gbps, band.reach or band.longest).name in catalogue.copper
        )


_NEEDS = msgspec.msgpack.Decoder(Needs)


def unpacked(needs: bytes) -> Needs | None:
    """None if a result has none, or if they cannot be read: up to 0.5.0 they were not checked."""
    try:
        return _NEEDS.decode(needs)
    except msgspec.DecodeError:
        return None


def gpus_without_cable(needs: bytes) -> int:
    """How many GPUs have no link, by a result's packed `needs`. Only a cable list can have any."""
    return dict(summary.gpus).get((), 0) if (summary := unpacked(needs)) else 0
