"""A placed wiring's price: a floor on what any order for it costs."""

from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.pricing.bill import Amounts, Bill, Optics, bill_of
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, PartKey
from fabricsearch.fabric.pricing.needs import Needs
from fabricsearch.fabric.pricing.wear import Counts, failure_rates


class Instalment(NamedTuple):
    """What one phase adds. A wiring without phases has one."""

    amounts: Amounts
    copper_links: int
    optics: Optics | None = None
    parts: Counts = {}
    host_ends: Counts = {}
    """These two are as `failure_rates` takes them, and only if the catalogue `has_own_rates`."""


class Filling(NamedTuple):
    """Links between switches share cages if their trunks are of one `family`."""

    family: Integers
    links: list[list[int]]
    """By model and family, those that one cage takes."""


class Price(NamedTuple):
    """The optimum of the pooled programme in shares, for one protocol's catalogue."""

    catalogue: Catalogue
    needs: Needs
    instalments: list[Instalment]
    link_parts: set[PartKey]
    """The cables, modules and fibres that it uses."""
    models: list[Part]
    model_of: Integers
    """Each switch's model, with the shares rounded."""
    filling: Callable[[], Filling]
    may_cost_more: bool = True
    """If not, the parts that it counts are an order as they stand."""

    def amounts(self, phases: int | None = None) -> Amounts:
        """Those of its first so many phases, or else of all."""
        return Amounts(*map(sum, zip(*(i.amounts for i in self.instalments[:phases]), strict=True)))

    def bill(self, phases: int | None = None) -> Bill:
        """The same, with the final wiring's numbers of switches and links."""
        own = self.instalments[:phases]
        bill = bill_of(
            self.needs, self.amounts(phases), sum(i.copper_links for i in own), self.may_cost_more
        )
        if self.catalogue.has_own_rates:
            parts, host_ends = (
                sum(map(Counter, column), Counter[PartKey]())
                for column in ([each.parts for each in own], [each.host_ends for each in own])
            )
            bill = bill._replace(failure_rates=failure_rates(parts, host_ends, self.catalogue))
        if not (optics := [each.optics for each in own if each.optics]):
            return bill
        in_hosts, in_switches, shared = map(sum, zip(*optics, strict=True))
        return bill._replace(optics=(in_hosts, in_switches, shared))
