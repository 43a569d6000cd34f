"""The switch models that have cages enough for each switch's own links.

In shares, the switches of a class lend each other cages. This count is of one switch at a time. It
lets a cage mix any media, so a model that fails it has no order.
"""

import numpy as np

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, describe_ports
from fabricsearch.fabric.pricing.demand import Models, fitting_models, kinds_of
from fabricsearch.fabric.pricing.wanted import Wanted, sums
from fabricsearch.fabric.pricing.ways import Ways


def models_with_cages(wanted: Wanted, catalogue: Catalogue) -> Models:
    """Of the `fitting_models`. A switch for which none has cages enough keeps them all."""
    fitting = fitting_models(wanted, catalogue)
    if not (lacks := _lacks(wanted, catalogue, fitting)):
        return fitting
    kinds, table = kinds_of(fitting.of, *(own.clip(0, 1) for own in lacks.values()))
    choices = []
    for kind, *flags in table:
        short = {model for model, is_short in zip(lacks, flags, strict=True) if is_short}
        every = fitting.choices[kind]
        choices.append([model for model in every if model not in short] or every)
    return Models(kinds.of, choices)


def check_cages(wanted: Wanted, catalogue: Catalogue, fitting: Models) -> None:
    """Raise Unbuildable if some switch has too few cages on every model."""
    lacks = _lacks(wanted, catalogue, fitting)
    for kind, models in enumerate(fitting.choices):
        if models and lacks.keys() >= {*models}:
            least = np.min([lacks[model] for model in models], axis=0)[fitting.of == kind]
            if (most := least.max(initial=0)) > 0:
                raise Unbuildable(
                    "switch_ports",
                    f"a switch with {describe_ports(wanted.switches.ports[kind])} has too few "
                    f"cages, by {most}: the parts that reach its long links put few in a cage",
                )


def _lacks(wanted: Wanted, catalogue: Catalogue, fitting: Models) -> dict[Part, Integers]:
    """For each model that some switch is short on, the cages that each would lack there."""
    ways, found = catalogue.derived(Ways), {}
    for model in sorted({model for own in fitting.choices for model in own}):
        cages, lanes = catalogue.cages[model.name]
        held = {
            gbps: sorted(
                {(p.reach, p.connectors * p.width) for p in ways.in_switch(model.name, gbps)}
            )
            for gbps in lanes
        }
        pairs = zip(wanted.switches.ports, fitting.choices, strict=True)
        most_links = max(sum(n for _, n in ports) for ports, own in pairs if model in own)
        is_dense = all(own[-1][1] == lanes[gbps] for gbps, own in held.items() if own)
        if most_links > cages and not is_dense:
            needed = sum(_cages(wanted, catalogue, gbps, own) for gbps, own in held.items() if own)
            if (lack := np.asarray(needed - cages)).max() > 0:
                found[model] = lack
    return found


def _cages(
    wanted: Wanted, catalogue: Catalogue, gbps: int, held: list[tuple[int, int]]
) -> Integers:
    """Each switch's least for one speed. `held` has each plug's reach and links, in order.

    The longest links go first, and shorter ones fill the places that they leave.
    """
    (low, high, speed, links, _), steps = wanted.plan.trunks, wanted.plan.steps
    shape, own = wanted.plan.places.row.shape, links * (catalogue.speeds.take(speed) == gbps)
    cages, places, most = np.zeros(shape, np.int64), np.zeros(shape, np.int64), 0
    for (_, size), (shorter, _) in zip(held[::-1], [*held[-2::-1], (-1, 0)], strict=True):
        most, far = max(most, size), own * (steps > shorter)
        new = np.maximum(
            0, -((places - sums((low,), shape, far) - sums((high,), shape, far)) // most)
        )
        cages, places = cages + new, places + new * most
    return cages[wanted.racks :]
