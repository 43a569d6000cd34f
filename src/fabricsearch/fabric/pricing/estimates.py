"""Bound the cost of blends, without counting them link by link.

An *estimate* has the least and the most of some amounts, such as a price or a switch's share of
modules. Those of disjoint sets of links add up. Upgrades and lengthened links are left out.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from math import ceil
from typing import Literal, NamedTuple

from fabricsearch.fabric.pricing.assemblies import Assemblies, Assembly, End, rung
from fabricsearch.fabric.pricing.catalogue import Catalogue, Kind, Part
from fabricsearch.fabric.pricing.fitting import Fitting
from fabricsearch.fabric.pricing.models import Models
from fabricsearch.fabric.pricing.rates import Rate
from fabricsearch.fabric.pricing.units import Units

NOISE = 1e-7


class Amount(NamedTuple):
    """One phase's `price` at the best discounts, its `power`, the `volume` that counts towards a
    discount and the `surcharge` for missing that, or `units` and `spares`, which are rounded up."""

    name: Literal["price", "power", "volume", "surcharge", "units", "spares"]
    phase: int
    of: object = None
    value: float = 0
    """The volume that gets the discount, or the price of a unit."""


Estimate = dict[Amount, tuple[float, float]]


class _Use(NamedTuple):
    """A part that holds so many links of the devices at their low and high ends."""

    kind: Kind
    part: Part
    steps: int
    holds: tuple[int, int]
    cheapest: Part
    """Of the modules that may take each other's links, or else the part itself."""
    shape: object = None
    """Links that differ in this never share a module."""
    fibre: Part | None = None
    """Those that differ in this never share a module's connector."""


def _uses(assembly: Assembly, end: End) -> Iterator[_Use]:
    """`end` is its low one."""
    low, high, part = assembly.low, assembly.high, assembly.part
    steps, widths = assembly.steps * bool(part.cost_per_step), (low.width, high.width)
    yield _Use("cable" if low.medium.is_cable else "fibre", part, steps, widths, part)
    at_low, at_high = (plug.connectors * plug.width for plug in (low, high))
    for plug, holds in (low, (end.links if end.is_host else at_low, 1)), (high, (1, at_high)):
        if plug.modules:
            module = rung(plug.modules, assembly.steps)[0]
            shape, fibre = (plug.medium, plug[2:4]), part if max(widths) > 1 else None
            yield _Use("module", module, 0, holds, plug.modules[0][0], shape, fibre)


def of_devices(fitting: Fitting, models: Models, catalogue: Catalogue) -> Estimate:
    """The switches, NICs and extras, which are known exactly."""
    estimate = Estimate()
    for phase, (cost, milliwatts) in enumerate(fitting.devices(models)):
        price = cost - milliwatts * catalogue.cost_per_milliwatt
        estimate[Amount("price", phase)] = price, price
        estimate[Amount("power", phase)] = milliwatts, milliwatts
    return estimate


def of_links(
    fitting: Fitting, low: End, assemblies: Iterable[tuple[int, Assembly]], catalogue: Catalogue
) -> Estimate:
    """Some cells with the same ends, each with its assembly."""
    cells, estimate = defaultdict[_Use, list[int]](list), Estimate()
    for at, assembly in assemblies:
        for use in _uses(assembly, low):
            cells[use].append(at)
    for use, own in cells.items():
        for amount, least, most in _amounts(
            use, fitting.device_kinds.units(tuple(own), use.holds), catalogue
        ):
            before = estimate.get(amount, (0, 0))
            estimate[amount] = before[0] + least, before[1] + most
    return estimate


def _amounts(
    use: _Use, units: Units, catalogue: Catalogue
) -> Iterator[tuple[Amount, float, float]]:
    def prices(part: Part) -> dict[Rate, int]:
        """Of one that is installed, with its share of the spares."""
        power, rates = (
            part.milliwatts * catalogue.cost_per_milliwatt,
            catalogue.derived(Assemblies).rates,
        )
        return {
            r: r.weight + r.weight_per_step * use.steps - power for r in rates.own(use.kind, part)
        }

    part, by_rate = use.part, prices(use.part)
    spares, best = catalogue.products[use.kind, part.name].spares, min(by_rate.values())
    for phase, (fewest, most) in enumerate(units.by_phase):
        sure = 0 if phase and units.by_device else fewest  # An earlier phase's may have room.
        yield Amount("price", phase), fewest * best, most * best
        yield Amount("power", phase), fewest * part.milliwatts, most * part.milliwatts
        if spares:
            yield (
                Amount("spares", phase, use[:3], best / (1 + spares)),
                sure * spares,
                most * spares,
            )
        volume = most * (1 + spares)
        for (rate, price), (_, worse) in pairwise(by_rate.items()):
            # Spares are rounded up, and for each length of a cable that is priced by the metre.
            tier, rise = (phase, rate.bit, ceil(rate.least) - 1 + NOISE), worse - price
            yield (
                Amount("volume", *tier),
                sure * (1 + spares),
                ceil(volume) if use.steps else volume,
            )
            yield Amount("surcharge", *tier), fewest * rise, most * rise
    cheapest = min(prices(use.cheapest).values())
    for device, number, share in units.by_device:
        yield Amount("units", 0, (use.cheapest, use.shape, device), cheapest * number), share, share
