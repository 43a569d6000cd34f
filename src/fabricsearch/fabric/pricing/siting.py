"""Place a wiring and buy its parts, where each depends on the other.

Lengths decide the parts, and the parts decide how many switches a rack holds. So a switch is given
the power that it would draw with the hottest optics on offer, and the wiring is placed again if it
is bought with other switches than were assumed.
"""

from functools import lru_cache
from math import ceil

import numpy as np

from fabricsearch.campaign.model import Limits
from fabricsearch.campaign.parts import Switch
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.floor import NO_LIMIT, Size
from fabricsearch.fabric.placing import Plan, Switches, place
from fabricsearch.fabric.positions import leaf_planes
from fabricsearch.fabric.pricing.catalogue import POWER_UNITS, Catalogue, Part, Ports
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.purchase import Purchase, purchase, switch_models
from fabricsearch.fabric.trunks import trunks_of
from fabricsearch.kernels.portable import Int32s

_KEPT_SIZES = 2**14


def place_and_buy(
    compact: Compact, gpus: Tally, switches: Tally, catalogue: Catalogue, limits: Limits
) -> tuple[Plan, Purchase]:
    """For a wiring in canonical order. Raises Unbuildable."""
    floor = catalogue.floor
    trunks = trunks_of(compact, floor.gpus_per_rack, catalogue.speeds)

    def bought(sizes: Switches | None) -> tuple[Plan, Purchase]:
        plan = place(trunks, compact.tier, floor, sizes)
        return plan, purchase(compact, plan, gpus, switches, catalogue, limits)

    if floor.is_uniform:
        return bought(None)
    are_apart = floor.site and floor.site.planes_in_separate_racks
    plane = leaf_planes(compact) if are_apart else np.zeros_like(compact.tier)
    sizes, is_guess = catalogue.derived(Sizes), True
    cheapest = [*map(catalogue.switch_for, switches.ports)]
    room = sizes.of_all(cheapest, switches.kind, switches)
    while True:
        plan, parts = bought(Switches(room[0], room[1], plane))
        models, model_of = switch_models(parts, switches)
        if is_guess and model_of is switches.kind and models == cheapest:
            return plan, parts
        needed = sizes.of_all(models, model_of, switches)
        if ((needed == room) if is_guess else (needed <= room)).all():
            return plan, parts
        room, is_guess = needed if is_guess else np.maximum(room, needed), False


class Sizes:
    """The room that each of a catalogue's switches is given."""

    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue = catalogue
        self._models = {model.name: model for _, model in catalogue.switches}
        self.of = lru_cache(_KEPT_SIZES)(self._of)

    def of_all(self, models: list[Part], model_of: Int32s, switches: Tally) -> Int32s:
        """A row of each switch's height, and one of its power."""
        kinds = len(switches.ports)
        pair, table = model_of * kinds + switches.kind, np.zeros((2, len(models) * kinds), np.int32)
        for each in np.flatnonzero(np.bincount(pair)).tolist():
            table[:, each] = self.of(models[each // kinds].name, switches.ports[each % kinds])
        return table.take(pair, axis=1)

    def _of(self, name: str, ports: Ports) -> Size:
        model, floor = self._models[name], self._catalogue.floor
        watts = model.watts + self._most_optics_watts(model, ports) if floor.site else 0
        return Size(model.height_u or floor.switch_u, min(ceil(round(watts, 6)), NO_LIMIT))

    def _most_optics_watts(self, model: Switch, ports: Ports) -> float:
        """By its links, where one module of each sort may be partly used, or else by its cages."""
        (cages, lanes), by_links, hottest_cage = self._catalogue.cages[model.name], 0.0, 0.0
        own = next(each for each in self._catalogue.protocols if model.name in each.cages)
        for gbps, links in ports:
            modules = [m for _, m in own.modules if m.goes_in(model) and gbps in m.ports]
            if any(module.built_in for module in modules):
                continue
            ends = [cable.milliwatts / POWER_UNITS / 2 for cable, _ in own.cables.get(gbps, ())]
            in_cage = [*(end * lanes[gbps] for end in ends), *(module.watts for module in modules)]
            ends += [
                m.watts / min(m.connectors or lanes[gbps], m.ports[gbps], lanes[gbps])
                for m in modules
            ]
            by_links += links * max(ends, default=0) + sum(module.watts for module in modules)
            hottest_cage = max([hottest_cage, *in_cage])
        return min(by_links, cages * hottest_cage)
