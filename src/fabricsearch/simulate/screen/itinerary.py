"""Loads in the form in which one call of a kernel routes them all, on any wiring."""

from collections.abc import Iterable
from functools import cached_property
from itertools import accumulate, count, filterfalse
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from fabricsearch.kernels.portable import Int64s
from fabricsearch.kernels.structs import dtype_of
from fabricsearch.simulate.screen.healthy import Order
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.peaks.mixing import Part
from fabricsearch.simulate.screen.sums import Aspect, Deviation, Sum

_ORDERS: WeakKeyDictionary[Load, "Orders"] = WeakKeyDictionary()
_NUMBERS = count(1)


class Orders:
    """Those of one load: to route it, or to add it up from its parts."""

    def __init__(self, load: Load) -> None:
        self.number, self.lasts = next(_NUMBERS), not isinstance(load, Sum)
        """An engine's book has the load under this number, which no other in the process has."""
        by_exchanges = load.shuffled and load.has_small_groups and not load.parts
        self.pattern = load.by_server if by_exchanges else load.pattern
        self.routed = Order(pattern=self.pattern, lasts=self.lasts, number=self.number)
        self.summed = Order(
            pattern=load.by_server if load.shuffled else load.pattern,
            lasts=self.lasts,
            number=self.number,
            parts=np.array([(0, *part[1:]) for part in load.parts], dtype_of(Part)),
            summands=[orders_of(part.load).number for part in load.parts],
            is_aspect=isinstance(load, Aspect),
            deviates=isinstance(load, Deviation),
        )


def orders_of(load: Load) -> Orders:
    """They are made once."""
    if (orders := _ORDERS.get(load)) is None:
        orders = _ORDERS[load] = Orders(load)
    return orders


class Stops(NamedTuple):
    """All that some loads need: so many `bases` to route, and then sums, each after its parts."""

    loads: list[Load]
    bases: int
    errands: Int64s
    """By load: the address of its order, and the place in `unlike` of one that has its turns."""
    unlike: list[Load]
    named: dict[bytes, Load]
    weighs: bool
    """Whether any is sprayed."""


class Itinerary(tuple[Load, ...]):
    """Loads that are asked for together. One that is kept spares every wiring the planning."""

    @classmethod
    def of(cls, loads: Iterable[Load]) -> "Itinerary":
        """The same one, if they are one."""
        return loads if isinstance(loads, cls) else cls(loads)

    def __getstate__(self) -> None:
        """Numbers and addresses hold in one process only, so a copy works out its own."""

    @cached_property
    def numbers(self) -> Int64s:
        """Each one's in an engine's book."""
        return np.array([orders_of(load).number for load in self], np.int64)

    @cached_property
    def columns(self) -> Int64s:
        """Where each one's pace begins if they stand side by side, and where the last ends."""
        return np.array([0, *accumulate(load.lanes + 1 for load in self)], np.int64)

    @cached_property
    def width(self) -> int:
        """That of the longest pace."""
        return 1 + max((load.lanes for load in self), default=0)

    @cached_property
    def stops(self) -> Stops:
        """Every load that has parts is their sum."""
        return _stops(self, is_plain=False)

    @cached_property
    def plain_stops(self) -> Stops:
        """All is routed that can be."""
        return _stops(self, is_plain=True)


def _stops(wanted: Iterable[Load], is_plain: bool) -> Stops:
    is_sum: dict[Load, bool] = {}
    _list(wanted, is_plain, is_sum)
    loads = [*filterfalse(is_sum.get, is_sum), *filter(is_sum.get, is_sum)]
    unlike = {load.turns: load for load in loads}
    orders = (orders_of(load).summed if is_sum[load] else orders_of(load).routed for load in loads)
    errands = [(o.address, [*unlike].index(k.turns)) for o, k in zip(orders, loads, strict=True)]
    return Stops(
        loads,
        len(loads) - sum(is_sum.values()),
        np.array(errands, np.int64).reshape(-1, 2),
        [*unlike.values()],
        {load.key: load for load in loads},
        any(load.weighs for load in loads),
    )


def _list(loads: Iterable[Load], is_plain: bool, is_sum: dict[Load, bool]) -> None:
    for load in loads:
        if load not in is_sum:
            if summed := bool(load.parts) and (not is_plain or isinstance(load, Sum)):
                _list([part.load for part in load.parts], is_plain, is_sum)
            is_sum[load] = summed
