"""The rows that keep switches within their racks' height and power."""

from collections.abc import Iterator, Sequence
from operator import le, sub

import numpy as np

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.floor import NO_LIMIT, Size
from fabricsearch.fabric.pricing.catalogue import POWER_UNITS, Catalogue, Part
from fabricsearch.fabric.pricing.demand import Demand, Models, kinds_of
from fabricsearch.fabric.pricing.fitting import Fitted
from fabricsearch.fabric.pricing.programme import Programme, Terms, times
from fabricsearch.fabric.pricing.vertex import exact
from fabricsearch.fabric.pricing.wanted import Wanted, sums


class RackKinds:
    """Racks are of one kind if they have the same room, and switches with the same ports.

    The pooled programme gives each kind the room of all its racks together, so it stays a floor.
    No line of a quote changes the kinds.
    """

    def __init__(self, wanted: Wanted, catalogue: Catalogue) -> None:
        self._catalogue, floor, switches = catalogue, catalogue.floor, wanted.switches
        row, column = (each[wanted.racks :] for each in wanted.plan.places)
        racks, _ = kinds_of(row, column - column.min())
        is_for_servers = ((column >= 0) & (column < floor.racks_per_row))[racks.example]
        held = sums((switches.kind, racks.of), (len(switches.ports), len(racks.size)))
        kinds, table = kinds_of(is_for_servers.astype(int), *held)
        self._of_switch, self._racks = kinds.of[racks.of], kinds.size.tolist()
        self._room = [floor.server_rack if own[0] else floor.network_rack for own in table]
        self._held = [own[1:] for own in table]
        """By kind of rack and kind of switch, how many one rack has."""

    def models(self, fitting: Models) -> Models:
        """Keep those that fit beside the lowest and coolest others, and part the kinds of rack.

        Raises Unbuildable if a switch is left with none.
        """
        sizes = {model: _bare(model, self._catalogue) for own in fitting.choices for model in own}
        least = np.array([np.min([sizes[m] for m in own], axis=0) for own in fitting.choices])
        room = np.array(self._room, np.int64) * (1, POWER_UNITS)
        spare = (room - np.array(self._held) @ least).tolist()
        kinds, table = kinds_of(fitting.of, self._of_switch)
        choices = [
            [
                model
                for model in fitting.choices[own]
                if all(map(le, map(sub, sizes[model], least[own].tolist()), spare[rack]))
            ]
            for own, rack in table
        ]
        if not all(choices):
            raise Unbuildable("switch_ports", "a rack has no room for its switches")
        return Models(kinds.of, choices)

    def limit(self, programme: Programme, demand: Demand, fitted: Sequence[Fitted]) -> None:
        """Add each kind's rows. The classes of switches must be those of its `models`."""
        kind_of = np.empty(len(fitted), np.int64)
        kind_of[demand.class_of] = self._of_switch
        for kind, (racks, room) in enumerate(zip(self._racks, self._room, strict=True)):
            own = [fitted[each] for each in np.flatnonzero(kind_of == kind).tolist()]
            limit_rack(programme, self._catalogue, own, room, racks)


def limit_rack(
    programme: Programme, catalogue: Catalogue, held: Sequence[Fitted], room: Size, racks: int = 1
) -> None:
    """Keep these switches within the room of so many racks."""
    for taken, most in zip((_heights, _watts), room, strict=True):
        if most < NO_LIMIT:
            programme.require([t for each in held for t in taken(each, catalogue)], 0, most * racks)


def _bare(model: Part, catalogue: Catalogue) -> tuple[int, int]:
    """Return its height, and its milliwatts without optics."""
    height = next(switch.height_u for part, switch in catalogue.switches if part == model)
    return height or catalogue.floor.switch_u, model.milliwatts


def _heights(fitted: Fitted, catalogue: Catalogue) -> Terms:
    return [t for m, terms in fitted.models.items() for t in times(terms, _bare(m, catalogue)[0])]


def _watts(fitted: Fitted, catalogue: Catalogue) -> Terms:
    drawn = ((terms, halves) for terms, halves in _half_milliwatts(fitted, catalogue) if halves)
    return [t for terms, halves in drawn for t in times(terms, exact(halves, 2 * POWER_UNITS))]


def _half_milliwatts(fitted: Fitted, catalogue: Catalogue) -> Iterator[tuple[Terms, int]]:
    """Switches draw power, and so do their optics. A cable is given half its own at each plug."""
    cables = {part.name: part for own in catalogue.cables.values() for part, _ in own}
    cables |= {part.name: part for part, _ in catalogue.splitters}
    yield from ((terms, 2 * model.milliwatts) for model, terms in fitted.models.items())
    for (_, plug), phases in fitted.cages.items():
        if plug.module and not plug.is_built_in:
            yield from ((terms, 2 * plug.module.part.milliwatts) for terms in phases.values())
    for (_, plug), terms in (each for seats in fitted.seats for each in seats.taken.items()):
        if plug.medium.is_cable or plug.medium.is_splitter_cable:
            yield terms, cables[plug.medium.name].milliwatts
