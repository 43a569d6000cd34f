"""The four sums that describe a link's load, as one vector of the processor.

A flow of size w crosses a link with some chance p. All four sums are linear in the traffic, so an
outage takes some flows away and adds others.
"""

from typing import Any, Protocol, Self

from llvmlite import ir
from numba import types
from numba.core.typing.templates import AttributeTemplate
from numba.extending import infer_getattr, lower_getattr_generic, register_model

from fabricsearch.kernels.calls import inlined, primitive
from fabricsearch.kernels.lanes import Lanes, LanesType, lanes_model, shuffled

_LANES = ir.VectorType(ir.DoubleType(), 4)


class Moments(Protocol):
    """They add, subtract and multiply sum by sum. A float on the right stands for all four."""

    certain: float
    """Σ w over the flows that have had no choice so far. The other sums are over the rest."""
    mean: float
    """Σ w p"""
    square: float
    """Σ w² p"""
    squared_mean: float
    """Σ w² p²"""

    def __add__(self, other: Self) -> Self: ...
    def __sub__(self, other: Self) -> Self: ...
    def __mul__(self, other: Self | float) -> Self: ...


class _MomentsType(LanesType):
    pass


MOMENTS = _MomentsType(types.float64, 4)
_NAMES = list(Moments.__annotations__)


def _joined(builder: Any, sums: Any) -> Any:
    lanes = _LANES(None)
    for index, value in enumerate(sums):
        lanes = builder.insert_element(lanes, value, ir.IntType(32)(index))
    return lanes


@primitive(
    lambda *_: MOMENTS(*[types.float64] * 4), lambda _, builder, __, sums: _joined(builder, sums)
)
def moments(certain: float, mean: float, square: float, squared_mean: float) -> Moments:
    """Make a `Moments` in a kernel."""
    raise NotImplementedError


class _Sums(AttributeTemplate):  # type: ignore[misc]
    key = _MomentsType

    def generic_resolve(self, _: Any, name: str) -> Any:
        return types.float64 if name in _NAMES else None


@inlined
def same(one: Moments, other: Moments) -> bool:
    """Whether all four sums are equal."""
    return (one == other) == 0b1111


def _emit_summed(_: Any, builder: Any, __: Any, values: Any) -> Any:
    def halved(one: Any, other: Any, lower: list[int], apart: int) -> Any:
        upper = [place + apart for place in lower]
        return builder.fadd(*(shuffled(builder, one, other, half) for half in (lower, upper)))

    even = [0, 8, 2, 10, 4, 12, 6, 14]
    one, other = (halved(values[at], values[at + 1], even, 1) for at in (0, 2))
    fours = halved(one, other, [0, 1, 8, 9, 4, 5, 12, 13], 2)
    return halved(fours, fours, [0, 1, 2, 3], 4)


@primitive(lambda *lanes: MOMENTS(*lanes), _emit_summed)
def summed(certain: Lanes, mean: Lanes, square: Lanes, squared_mean: Lanes) -> Moments:
    """Each over its eight lanes."""
    raise NotImplementedError


register_model(_MomentsType)(lanes_model)
infer_getattr(_Sums)
lower_getattr_generic(_MomentsType)(
    lambda _, builder, __, lanes, name: builder.extract_element(
        lanes, ir.IntType(32)(_NAMES.index(name))
    )
)
