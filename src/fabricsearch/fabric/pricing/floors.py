"""A plain catalogue that is no dearer than a whole quote, for lower bounds."""

from collections.abc import Iterator
from math import prod
from typing import TypeVar

from fabricsearch.campaign.hardware import Hardware
from fabricsearch.campaign.parts import Cable, Discounts, Product
from fabricsearch.fabric.pricing.catalogue import share_off

P = TypeVar("P", bound=Product)


def price_floor(hardware: Hardware) -> Hardware:
    """Every discount is taken, owned models are free, and modules and splitters go by the link."""

    def cheapest(part: P) -> P:
        share = _paid(hardware.discounts) * _paid(part.discounts) * (not getattr(part, "owned", 0))
        prices = {n: getattr(part, n) * share for n in ("price", "price_per_m") if hasattr(part, n)}
        return part.model_copy(update=prices | {"discounts": (), "spares": 0})

    parts = {
        kind: tuple(map(cheapest, getattr(hardware, kind)))
        for kind in ("switches", "nics", "cables", "modules", "fibres")
    }
    links = *map(_one_link_of, parts["cables"]), *_optical_links(hardware.model_copy(update=parts))
    none = dict.fromkeys(("modules", "fibres", "extras"), ())
    return hardware.model_copy(update={**parts, **none, "cables": links})


def _one_link_of(cable: Cable) -> Cable:
    """A splitter's links share its price and its power."""
    if not cable.ends:
        return cable
    shares = {"price": cable.price / cable.links, "watts": cable.watts * 1000 // cable.links / 1000}
    return cable.with_derived(**shares, ends=None)


def _optical_links(hardware: Hardware) -> Iterator[Cable]:
    for gbps, medium in sorted({(gbps, m.medium) for m in hardware.modules for gbps in m.ports}):
        modules = [m for m in hardware.modules if m.medium == medium and gbps in m.ports]
        fibres = [fibre for fibre in hardware.fibres if fibre.medium == medium]
        yield Cable.model_construct(
            name=f"{gbps}G {medium}",
            gbps=gbps,
            max_m=max(module.max_m for module in modules),
            price=2 * min(module.price / module.ports[gbps] for module in modules)
            + min(fibre.price / prod(fibre.ends) for fibre in fibres),
            watts=2 * min(module.watts * 1000 // module.ports[gbps] for module in modules) / 1000,
        )


def _paid(discounts: Discounts) -> float:
    return 1 - share_off(discounts)
