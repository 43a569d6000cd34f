"""The switch models that have cages enough for each switch's own links.

In shares, the switches of a class lend each other cages. This count is of one switch at a time. It
lets a cage mix any media, so a model that fails it has no order.
"""

from collections.abc import Iterable
from itertools import combinations
from math import gcd
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, describe_ports
from fabricsearch.fabric.pricing.demand import (
    Demand,
    Models,
    fitting_models,
    gpus_per_host,
    kinds_of,
)
from fabricsearch.fabric.pricing.hosts import host_cages, host_ports
from fabricsearch.fabric.pricing.wanted import Wanted, sums
from fabricsearch.fabric.pricing.ways import Ways

_MOST_SHORT = 5
"""If more of a class's models are short of cages, each is capped alone and no set of them is."""


class _Twins(NamedTuple):
    """Sets of hosts that go to the same `leaves`. One that a cable may serve has a size of 0."""

    gbps: int
    leaves: Integers
    sizes: Integers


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


def within_cages(demand: Demand, wanted: Wanted, catalogue: Catalogue, fitting: Models) -> Demand:
    """With `caps` on its classes, which stay as they are. So an added line still only adds room.

    Raises Unbuildable if some switch has too few cages on every model.
    """
    if not (lacks := _lacks(wanted, catalogue, fitting)):
        return demand
    classes = []
    for at, own in enumerate(demand.switches):
        members = demand.class_of == at
        short = {m: lacks[m][members] for m in own.models if m in lacks}
        short = {model: lack for model, lack in short.items() if lack.max() > 0}
        if 0 < len(short) == len(own.models) and (most := _least(short.values()).max()) > 0:
            raise Unbuildable(
                "switch_ports",
                f"a switch with {describe_ports(own.ports)} has too few cages, by {most}: the "
                "parts that reach its long links put few in a cage, or its shuffles cannot be full",
            )
        sizes = range(1, 1 + (len(short) if len(short) <= _MOST_SHORT else 1))
        sets = (some for size in sizes for some in combinations(short, size))
        caps = ((some, int((_least(short[m] for m in some) <= 0).sum())) for some in sets)
        classes.append(own._replace(caps=tuple(caps)))
    return demand._replace(switches=classes)


def _least(lacks: Iterable[Integers]) -> Integers:
    return np.asarray(np.min([*lacks], axis=0))


def _lacks(wanted: Wanted, catalogue: Catalogue, fitting: Models) -> dict[Part, Integers]:
    """For each model that some switch is short on, the cages that each would lack there."""
    ways, found, twins = catalogue.derived(Ways), {}, _twins(wanted, catalogue)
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
        dark = _dark_lanes(wanted, twins, ways, model) if twins and twins.gbps in lanes else {}
        if most_links > cages and (dark or not is_dense):
            needed = sum(
                _cages(wanted, catalogue, gbps, own, dark.get(gbps, 0))
                for gbps, own in held.items()
                if own
            )
            if (lack := np.asarray(needed - cages)).max() > 0:
                found[model] = lack
    return found


def _twins(wanted: Wanted, catalogue: Catalogue) -> _Twins | None:
    """None unless only hosts with the same leaves can share a leaf's connector.

    That is so if each GPU has all its links in one connector, and they take every leg on one side
    of the widest shuffle, each to another leaf. No switch may then fill the other side.
    """
    ways, (ports, *others) = catalogue.derived(Ways), wanted.gpus.ports
    if others or len(ports) != 1 or not ways.has_shuffles or gpus_per_host(wanted, catalogue) > 1:
        return None
    [(gbps, links)], trunks, cable_reach = ports, wanted.plan.trunks, -1
    if any(min(fibre.ends) > 1 and max(fibre.ends) > links for _, fibre in catalogue.fibres):
        return None
    for cards in catalogue.every_nics_for(ports):
        cage, *more = host_cages(catalogue, ((ports, cards),))
        plugs = ways.in_host(cage.nic, gbps, links)
        if more or any(plug.module and plug.width < links for plug in plugs):
            return None
        cable_reach = max([cable_reach, *(plug.reach for plug in plugs if not plug.module)])
    if (catalogue.speeds.take(trunks.speed[wanted.first_between :]) == gbps).any():
        return None
    hosts = host_ports(wanted, catalogue)
    leaves = np.sort(trunks.high.take(hosts.trunk), axis=1)
    if (leaves[:, 1:] == leaves[:, :-1]).any():
        return None
    kind, example, _ = kinds_of_rows(leaves.ravel(), links)
    has_cables = wanted.plan.steps.take(hosts.trunk).max(axis=1) <= cable_reach
    sizes = sums((kind,), example.shape, hosts.copies)
    return _Twins(gbps, leaves[example], sizes * (sums((kind,), example.shape, has_cables) == 0))


def _dark_lanes(wanted: Wanted, twins: _Twins, ways: Ways, model: Part) -> dict[int, Integers]:
    """For their speed, each switch's lanes that the last of some twins leave unused, if any do."""
    width = gcd(*(plug.width for plug in ways.in_switch(model.name, twins.gbps) if plug.module))
    if not (width and (rest := -twins.sizes % width).any()):
        return {}
    weight = rest.repeat(twins.leaves.shape[1])
    return {twins.gbps: sums((twins.leaves.ravel(),), wanted.plan.places.row.shape, weight)}


def _cages(
    wanted: Wanted,
    catalogue: Catalogue,
    gbps: int,
    held: list[tuple[int, int]],
    dark: Integers | int,
) -> Integers:
    """Each switch's least for one speed. `held` has each plug's reach and links, in order.

    The longest links go first, and shorter ones fill the places that they leave.
    """
    (low, high, speed, links, _), steps = wanted.plan.trunks, wanted.plan.steps
    shape, own = wanted.plan.places.row.shape, links * (catalogue.speeds.take(speed) == gbps)
    cages, places, most = np.zeros(shape, np.int64), np.zeros(shape, np.int64), 0
    for (_, size), (shorter, _) in zip(held[::-1], [*held[-2::-1], (-1, 0)], strict=True):
        most, far = max(most, size), own * (steps > shorter)
        lanes = sums((low,), shape, far) + sums((high,), shape, far) + dark * (shorter < 0)
        new = np.maximum(0, -((places - lanes) // most))
        cages, places = cages + new, places + new * most
    return cages[wanted.racks :]
