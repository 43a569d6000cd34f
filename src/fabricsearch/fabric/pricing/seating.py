"""Prove that a plain quote's price is its order, by counting the cages that its cables take.

A cage holds one model of cable. If every switch has cages enough for the price's own cables, those
are an order as they stand, and the wiring need not be ordered to know its cost.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.pricing.bands import Banding
from fabricsearch.fabric.pricing.cards import Cabled
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.wanted import Wanted
from fabricsearch.fabric.trunks import Trunks
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s


class _Room(NamedTuple):
    """Switch v is of `kind[v]`, which has so many `cages`, and `lanes` in each by cable."""

    kind: Int32s
    cages: Int32s
    lanes: Int32s


class _Cables:
    """Numbers a catalogue's models of cable."""

    def __init__(self, catalogue: Catalogue) -> None:
        every = [(part, gbps) for gbps, own in catalogue.cables.items() for part, _ in own]
        self.number = {part: at for at, (part, _) in enumerate(every)}
        self.lanes = {
            model: [lanes.get(gbps, 1) for _, gbps in every]
            for model, (_, lanes) in catalogue.cages.items()
        }


def lacks_cages(wanted: Wanted, catalogue: Catalogue, bands: Banding, hosts: list[Cabled]) -> bool:
    """Return whether the cheapest model of some switch has too few cages for its cables.

    Each link has its band's cheapest cable, except that `hosts`, if given, have all of the GPUs'.
    """
    cables, trunks, racks = catalogue.derived(_Cables), wanted.plan.trunks, wanted.racks
    models = [catalogue.switch_for(ports).name for ports in wanted.switches.ports]
    room = _Room(
        wanted.switches.kind,
        np.array([catalogue.cages[model].number for model in models], np.int32),
        np.array([cables.lanes[model] for model in models], np.int32).ravel(),
    )
    laid = np.zeros((len(wanted.plan.places.row), len(cables.number)), np.int32)
    for trunk, parts, cable, links in hosts:
        numbers = np.array([cables.number[part] for part in parts], np.int32)
        np.add.at(
            laid.ravel(), trunks.high.take(trunk) * laid.shape[1] + numbers.take(cable), links
        )
    of_band = [cables.number[catalogue.cable_for(b.gbps, b.longest)] for b in bands.bands]
    first = wanted.first_between if hosts else 0
    columns = trunks, first, bands.of_trunk, np.array(of_band, np.int32)
    return _lacks(laid.ravel(), *columns, racks, room)


@loop
def _lacks(
    laid: Int32s, trunks: Trunks, first: int, band: Int32s, of_band: Int32s, racks: int, room: _Room
) -> bool:
    """`laid` has links by node and cable. Those of the trunks from `first` on are added to it."""
    cables = len(room.lanes) // len(room.cages)
    for trunk in range(first, len(band)):
        cable = of_band[band[trunk]]
        laid[trunks.low[trunk] * cables + cable] += trunks.links[trunk]
        laid[trunks.high[trunk] * cables + cable] += trunks.links[trunk]
    lack = 0
    for switch in range(len(room.kind)):
        kind, taken = room.kind[switch], 0
        for cable in range(cables):
            links, lanes = (
                laid[(racks + switch) * cables + cable],
                room.lanes[kind * cables + cable],
            )
            taken += (links + lanes - 1) // lanes if links else 0
        lack = max(lack, taken - room.cages[kind])
    return lack > 0
