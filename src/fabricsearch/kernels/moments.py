"""The four sums that describe a link's load, as one vector of the processor.

A flow of size w crosses a link with some chance p. All four sums are linear in the traffic, so an
outage takes some flows away and adds others. Each is rounded just as a lone float would be, so the
bits do not depend on the processor.
"""

import operator
from typing import Any, Protocol, Self

from llvmlite import ir
from numba import types
from numba.core.typing.templates import AttributeTemplate
from numba.extending import infer_getattr, lower_getattr_generic, models, register_model

from fabricsearch.kernels.calls import primitive, typed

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


class _MomentsType(types.Type):  # type: ignore[misc]
    pass


MOMENTS = _MomentsType("Moments")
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
    """For kernels."""
    raise NotImplementedError


class _Sums(AttributeTemplate):  # type: ignore[misc]
    key = _MomentsType

    def generic_resolve(self, _: Any, name: str) -> Any:
        return types.float64 if name in _NAMES else None


def _teach_arithmetic(operation: Any, instruction: str) -> None:
    def typer(left: Any, right: Any) -> Any:
        other = MOMENTS if right == MOMENTS else types.float64
        return MOMENTS(MOMENTS, other) if left == MOMENTS else None

    def emit(_: Any, builder: Any, signature: Any, values: Any) -> Any:
        other = values[1] if signature.args[1] == MOMENTS else _joined(builder, [values[1]] * 4)
        return getattr(builder, instruction)(values[0], other)

    for name in (operation, f"i{operation}"):
        typed(getattr(operator, name), typer, emit, _MomentsType, types.Any)


def _emit_equal(_: Any, builder: Any, __: Any, values: Any) -> Any:
    equal = builder.bitcast(builder.fcmp_ordered("==", *values), ir.IntType(4))
    return builder.icmp_unsigned("==", equal, ir.IntType(4)(15))


@primitive(lambda *_: types.boolean(MOMENTS, MOMENTS), _emit_equal)
def same(one: Moments, other: Moments) -> bool:
    """Whether all four sums are equal."""
    raise NotImplementedError


register_model(_MomentsType)(lambda manager, kind: models.PrimitiveModel(manager, kind, _LANES))
infer_getattr(_Sums)
lower_getattr_generic(_MomentsType)(
    lambda _, builder, __, lanes, name: builder.extract_element(
        lanes, ir.IntType(32)(_NAMES.index(name))
    )
)
for _name in ("add", "sub", "mul"):
    _teach_arithmetic(_name, f"f{_name}")
