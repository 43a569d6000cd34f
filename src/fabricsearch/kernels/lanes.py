"""Vectors for kernels: 64 bytes of floats, worked on at once.

The compiler vectorises only long, plain loops, and no minimum or maximum of floats. These serve the
rest. Each lane is rounded just as a lone float would be, so the bits do not depend on the
processor's vectors. A comparison gives a mask: an integer whose bit i is set if it holds in lane i.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model

_BITS = 512
DOUBLES, SINGLES = _BITS // 64, _BITS // 32
"""The lanes in a vector of float64, and in one of float32."""

Lanes = Any
_Typed = tuple[Any, Callable[..., Any]]
_intrinsic: Callable[[Callable[..., _Typed]], Callable[..., Any]] = intrinsic


class _Vector(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any) -> None:
        self.dtype, self.count = dtype, _BITS // dtype.bitwidth
        super().__init__(f"Lanes({dtype})")


@register_model(_Vector)
class _Model(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, kind: _Vector) -> None:
        lane = manager.lookup(kind.dtype).get_value_type()
        super().__init__(manager, kind, ir.VectorType(lane, kind.count))


@_intrinsic
def load(_: Any, array: Any, place: Any) -> _Typed:
    """The lanes from `place` on. The array must have room for all of them."""
    return _Vector(array.dtype)(
        array, types.intp
    ), lambda context, builder, signature, values: builder.load(
        _address(context, builder, array, *values), align=1
    )


@_intrinsic
def store(_: Any, array: Any, place: Any, lanes: Any) -> _Typed:
    """Write the lanes from `place` on."""

    def build(context: Any, builder: Any, _: Any, values: Any) -> None:
        builder.store(values[2], _address(context, builder, array, *values[:2]), align=1)

    return types.none(array, types.intp, _Vector(array.dtype)), build


@_intrinsic
def spread(_: Any, value: Any) -> _Typed:
    """The same float in every lane."""

    def build(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        unset = context.get_value_type(signature.return_type)(ir.Undefined)
        first = builder.insert_element(unset, values[0], ir.IntType(32)(0))
        return _shuffled(builder, first, [0] * first.type.count)

    return _Vector(value)(value), build


@_intrinsic
def where(_: Any, mask: Any, chosen: Any, other: Any) -> _Typed:
    """The lanes of `chosen` whose bits are set, and the rest of `other`."""

    def build(_: Any, builder: Any, __: Any, values: Any) -> Any:
        bits = builder.trunc(values[0], ir.IntType(chosen.count))
        flags = builder.bitcast(bits, ir.VectorType(ir.IntType(1), chosen.count))
        return builder.select(flags, *values[1:])

    return chosen(types.int64, chosen, chosen), build


@_intrinsic
def lowest_bit(_: Any, mask: Any) -> _Typed:
    """The first lane of a mask that is not 0."""
    return types.int64(types.int64), lambda context, builder, signature, values: builder.cttz(
        values[0], cgutils.true_bit
    )


def _address(context: Any, builder: Any, kind: Any, array: Any, place: Any) -> Any:
    assert (kind.ndim, kind.layout) == (1, "C")
    parts, vector = context.make_array(kind)(context, builder, array), _Vector(kind.dtype)
    if context.enable_boundscheck:
        for index in (place, builder.add(place, place.type(vector.count - 1))):
            cgutils.do_boundscheck(context, builder, index, parts.nitems)
    first = builder.gep(parts.data, [place])
    return builder.bitcast(first, context.get_value_type(vector).as_pointer())


def _shuffled(builder: Any, lanes: Any, order: list[int]) -> Any:
    return builder.shuffle_vector(lanes, lanes, ir.VectorType(ir.IntType(32), len(order))(order))


def _lane_by_lane(build: Callable[[Any, Any, Any], Any], result: Any = None) -> Callable[..., Any]:
    def pairwise(_: Any, a: Any, b: Any) -> _Typed:
        return (result or a)(a, a), lambda context, builder, signature, values: build(
            builder, *values
        )

    return _intrinsic(pairwise)


def _extremes(sign: str) -> tuple[Callable[..., Any], Callable[..., Any]]:
    def pick(builder: Any, a: Any, b: Any) -> Any:
        return builder.select(builder.fcmp_ordered(sign, a, b), a, b)

    def fold(_: Any, builder: Any, __: Any, values: Any) -> Any:
        [lanes] = values
        while half := lanes.type.count // 2:
            halves = (_shuffled(builder, lanes, [*range(at, at + half)]) for at in (0, half))
            lanes = pick(builder, *halves)
        return builder.extract_element(lanes, ir.IntType(32)(0))

    return _lane_by_lane(pick), _intrinsic(lambda _, lanes: (lanes.dtype(lanes), fold))


def _comparison(sign: str) -> Callable[..., Any]:
    def mask(builder: Any, a: Any, b: Any) -> Any:
        bits = builder.bitcast(builder.fcmp_ordered(sign, a, b), ir.IntType(a.type.count))
        return builder.zext(bits, ir.IntType(64))

    return _lane_by_lane(mask, types.int64)


def _define(symbol: Callable[[Any, Any], Any], meaning: Callable[..., Any]) -> None:
    def choose(a: Any, b: Any) -> Any:
        return (lambda a, b: meaning(a, b)) if isinstance(a, _Vector) and a == b else None

    overload(symbol, strict=False, jit_options={"forceinline": True})(choose)


lower, least = _extremes("<")
"""The lower of two vectors in each lane, and the least lane of one."""
higher, greatest = _extremes(">")
_define(operator.add, _lane_by_lane(ir.IRBuilder.fadd))
_define(operator.sub, _lane_by_lane(ir.IRBuilder.fsub))
_define(operator.mul, _lane_by_lane(ir.IRBuilder.fmul))
_define(operator.truediv, _lane_by_lane(ir.IRBuilder.fdiv))
_define(operator.gt, _comparison(">"))
_define(operator.eq, _comparison("=="))
