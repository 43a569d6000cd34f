"""Eight numbers as one vector of the processor.

Each is rounded just as a lone float would be, and they are added up in a fixed order. So the bits
do not depend on the processor. Some of the eight are named by *places*, a mask of eight bits.
"""

import operator
from typing import Any, Protocol, Self

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import models, register_model

from fabricsearch.kernels.calls import WORD, primitive, typed
from fabricsearch.kernels.moments import MOMENTS, Moments
from fabricsearch.kernels.structs import Vector, item_address, owned

EIGHT = 8


class Eight(Protocol):
    """They are worked on place by place. A float on the right stands for all eight."""

    def __add__(self, other: Self | float) -> Self: ...
    def __sub__(self, other: Self) -> Self: ...
    def __mul__(self, other: Self | float) -> Self: ...
    def __truediv__(self, other: Self) -> Self: ...
    def __or__(self, other: Self) -> Self: ...


class _EightType(types.Type):  # type: ignore[misc]
    def __init__(self, item: Any) -> None:
        self.item = item
        super().__init__(f"Eight[{item}]")


_FLOATS = _EightType(types.float64)


def _shuffled(builder: Any, one: Any, other: Any, order: Any) -> Any:
    return builder.shuffle_vector(one, other, ir.VectorType(ir.IntType(32), len(order))([*order]))


def _repeated(builder: Any, value: Any) -> Any:
    first = builder.insert_element(ir.VectorType(value.type, EIGHT)(None), value, WORD(0))
    return _shuffled(builder, first, first, [0] * EIGHT)


@primitive(lambda _: _FLOATS(types.float64), lambda _, builder, __, at: _repeated(builder, at[0]))
def repeated(value: float) -> Eight:
    """In every place."""
    raise NotImplementedError


def _emit_access(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    kind, (vector, index, *given) = signature.args[0], values
    if context.enable_boundscheck:
        for each in (index, builder.add(index, WORD(EIGHT - 1))):
            cgutils.do_boundscheck(context, builder, each, builder.extract_value(vector, 1))
    pointer = builder.bitcast(
        item_address(builder, kind, vector, index),
        context.get_value_type(_EightType(kind.item)).as_pointer(),
    )
    access = builder.store(*given, pointer, align=2) if given else builder.load(pointer, align=2)
    owned(access, str(kind))
    return context.get_dummy_value() if given else access


@primitive(lambda vector, _: _EightType(vector.item)(vector, types.int64), _emit_access)
def eight_at(vector: Vector[Any], index: int) -> Eight:
    """The items from `index` on."""
    raise NotImplementedError


@primitive(lambda vector, _, eight: types.none(vector, types.int64, eight), _emit_access)
def put(vector: Vector[Any], index: int, eight: Eight) -> None:
    """Write the items from `index` on."""


def _emit_only(_: Any, builder: Any, __: Any, values: Any) -> Any:
    eight, places = values[0], builder.trunc(values[1], ir.IntType(EIGHT))
    flags = builder.bitcast(places, ir.VectorType(ir.IntType(1), EIGHT))
    return builder.select(flags, eight, eight.type(None))


@primitive(lambda eight, _: eight(eight, types.int64), _emit_only)
def only(eight: Eight, places: int) -> Eight:
    """With 0 in the other places."""
    raise NotImplementedError


def _emit_meeting(_: Any, builder: Any, __: Any, values: Any) -> Any:
    common = builder.and_(values[0], _repeated(builder, values[1]))
    flags = builder.icmp_unsigned("!=", common, common.type(None))
    return builder.zext(builder.bitcast(flags, ir.IntType(EIGHT)), WORD)


@primitive(lambda words, _: types.int64(words, types.int64), _emit_meeting)
def places_meeting(words: Eight, bits: int) -> int:
    """Those whose words have any of some bits."""
    raise NotImplementedError


def _emit_union(_: Any, builder: Any, __: Any, values: Any) -> Any:
    masks = values[0]
    while half := masks.type.count // 2:
        halves = (_shuffled(builder, masks, masks, range(at, at + half)) for at in (0, half))
        masks = builder.or_(*halves)
    return builder.zext(builder.extract_element(masks, WORD(0)), WORD)


@primitive(lambda masks: types.int64(masks), _emit_union)
def union(masks: Eight) -> int:
    """The bits that any has."""
    raise NotImplementedError


def _emit_summed(_: Any, builder: Any, __: Any, values: Any) -> Any:
    def halved(one: Any, other: Any, lower: list[int], apart: int) -> Any:
        upper = [place + apart for place in lower]
        return builder.fadd(*(_shuffled(builder, one, other, half) for half in (lower, upper)))

    even = [0, 8, 2, 10, 4, 12, 6, 14]
    one, other = (halved(values[at], values[at + 1], even, 1) for at in (0, 2))
    fours = halved(one, other, [0, 1, 8, 9, 4, 5, 12, 13], 2)
    return halved(fours, fours, [0, 1, 2, 3], 4)


@primitive(lambda *_: MOMENTS(*[_FLOATS] * 4), _emit_summed)
def summed(certain: Eight, mean: Eight, square: Eight, squared_mean: Eight) -> Moments:
    """Each over its places."""
    raise NotImplementedError


def _teach_arithmetic(operation: str, instruction: str) -> None:
    def typer(left: Any, right: Any) -> Any:
        other = left if right == left else types.float64
        return left(left, other) if isinstance(left, _EightType) else None

    def emit(_: Any, builder: Any, signature: Any, values: Any) -> Any:
        other = _repeated(builder, values[1]) if signature.args[1] == types.float64 else values[1]
        return getattr(builder, instruction)(values[0], other)

    for name in (f"__{operation}__", f"__i{operation}__"):
        typed(getattr(operator, name), typer, emit, _EightType, types.Any)


register_model(_EightType)(
    lambda manager, kind: models.PrimitiveModel(
        manager, kind, ir.VectorType(manager.lookup(kind.item).get_value_type(), EIGHT)
    )
)
for _names in {"add": "fadd", "sub": "fsub", "mul": "fmul", "truediv": "fdiv", "or": "or_"}.items():
    _teach_arithmetic(*_names)
