"""A few numbers as one vector of the processor: eight, or sixteen single floats.

The compiler vectorises only long, plain loops, and no minimum or maximum of floats. These serve the
rest. Each lane is rounded just as a lone float would be, and lanes are combined in a fixed order,
so the bits do not depend on the processor. Arithmetic goes lane by lane, and a number on the right
stands for all lanes. A comparison gives a *mask*: an integer whose bit i is about lane i.
"""

import operator
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import models, register_model

from fabricsearch.kernels.calls import WORD, owned, primitive, typed

DOUBLES, SINGLES = 8, 16
"""The lanes in a vector of float64 or of integers, and in one of float32."""

Lanes = Any
_Combine = Callable[[Any, Any, Any], Any]


class LanesType(types.Type):  # type: ignore[misc]
    """What numba calls a vector of the processor."""

    def __init__(self, item: Any, count: int = 0) -> None:
        self.item, self.count = item, count or (SINGLES if item == types.float32 else DOUBLES)
        super().__init__(f"{type(self).__name__}[{item}]")


@register_model(LanesType)  # type: ignore[untyped-decorator]
def lanes_model(manager: Any, kind: LanesType) -> Any:
    """Tell numba to hold `Lanes` in a vector register."""
    lane = manager.lookup(kind.item).get_value_type()
    return models.PrimitiveModel(manager, kind, ir.VectorType(lane, kind.count))


def shuffled(builder: Any, one: Any, other: Any, order: Iterable[int]) -> Any:
    """Emit some lanes of two vectors, which are numbered through both."""
    places = list(order)
    return builder.shuffle_vector(one, other, ir.VectorType(ir.IntType(32), len(places))(places))


def _repeated(builder: Any, value: Any, count: int) -> Any:
    first = builder.insert_element(ir.VectorType(value.type, count)(None), value, WORD(0))
    return shuffled(builder, first, first, [0] * count)


@primitive(
    lambda value: LanesType(value)(value),
    lambda _, builder, kinds, values: _repeated(builder, values[0], kinds.return_type.count),
)
def repeated(value: Any) -> Lanes:
    """The same number in every lane."""


def _lanes_of(array: Any) -> LanesType:
    return LanesType(array.dtype if isinstance(array, types.Array) else array.item)


def _emit_access(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    kind, (array, index, *given) = signature.args[0], values
    if isinstance(kind, types.Array):
        assert (kind.ndim, kind.layout) == (1, "C")
        parts = context.make_array(kind)(context, builder, array)
        start, length = parts.data, parts.nitems
    else:
        start, length = cgutils.unpack_tuple(builder, array, 2)
    vector = context.get_value_type(_lanes_of(kind))
    if context.enable_boundscheck:
        for each in (index, builder.add(index, WORD(vector.count - 1))):
            cgutils.do_boundscheck(context, builder, each, length)
    first = builder.gep(builder.bitcast(start, vector.element.as_pointer()), [index], True)
    pointer = builder.bitcast(first, vector.as_pointer())
    access = builder.store(*given, pointer, align=1) if given else builder.load(pointer, align=1)
    if not isinstance(kind, types.Array):
        owned(access, str(kind))
    return context.get_dummy_value() if given else access


@primitive(lambda array, _: _lanes_of(array)(array, types.int64), _emit_access)
def lanes_at(array: Any, index: Any) -> Lanes:
    """The items of a flat array or a `Vector` from `index` on. It must have room for all lanes."""


@primitive(lambda array, *_: types.none(array, types.int64, _lanes_of(array)), _emit_access)
def put(array: Any, index: Any, lanes: Lanes) -> None:
    """Write the items from `index` on."""


def _emit_select(_: Any, builder: Any, __: Any, values: Any) -> Any:
    mask, chosen, *other = values
    bits = builder.trunc(mask, ir.IntType(chosen.type.count))
    flags = builder.bitcast(bits, ir.VectorType(ir.IntType(1), chosen.type.count))
    return builder.select(flags, chosen, *other or [chosen.type(None)])


@primitive(lambda _, chosen, __: chosen(types.int64, chosen, chosen), _emit_select)
def where(mask: Any, chosen: Lanes, other: Lanes) -> Lanes:
    """The lanes of `chosen` whose bits are set, and the rest of `other`."""


@primitive(
    lambda lanes, _: lanes(lanes, types.int64),
    lambda context, builder, kinds, values: _emit_select(context, builder, kinds, values[::-1]),
)
def only(lanes: Lanes, mask: int) -> Lanes:
    """Keep the lanes that the mask selects, and set the others to 0."""


def _mask(builder: Any, flags: Any) -> Any:
    return builder.zext(builder.bitcast(flags, ir.IntType(flags.type.count)), WORD)


def _emit_meeting(_: Any, builder: Any, __: Any, values: Any) -> Any:
    common = builder.and_(values[0], _repeated(builder, values[1], DOUBLES))
    return _mask(builder, builder.icmp_unsigned("!=", common, common.type(None)))


@primitive(lambda words, _: types.int64(words, types.int64), _emit_meeting)
def lanes_meeting(words: Lanes, bits: int) -> int:
    """The mask of those whose words have any of some bits."""
    raise NotImplementedError


def _pairwise(combine: _Combine) -> Callable[[Lanes, Lanes], Lanes]:
    define = primitive(lambda one, _: one(one, one), lambda _, on, __, both: combine(on, *both))
    return define(lambda one, other: None)


def _folded(combine: _Combine) -> Callable[[Lanes], Any]:
    """Halves are combined until one lane is left. An integer is read as unsigned."""

    def emit(_: Any, builder: Any, signature: Any, values: Any) -> Any:
        [lanes] = values
        while half := lanes.type.count // 2:
            halves = (shuffled(builder, lanes, lanes, range(at, at + half)) for at in (0, half))
            lanes = combine(builder, *halves)
        last = builder.extract_element(lanes, WORD(0))
        return builder.zext(last, WORD) if signature.return_type == types.int64 else last

    def typer(lanes: LanesType) -> Any:
        return (types.int64 if isinstance(lanes.item, types.Integer) else lanes.item)(lanes)

    return primitive(typer, emit)(lambda lanes: None)


def _picked(sign: str, builder: Any, one: Any, other: Any) -> Any:
    return builder.select(builder.fcmp_ordered(sign, one, other), one, other)


def _compared(sign: str, builder: Any, one: Any, other: Any) -> Any:
    return _mask(builder, builder.fcmp_ordered(sign, one, other))


def _teach(operation: Any, combine: _Combine, result: Any = None) -> None:
    def typer(left: Any, right: Any) -> Any:
        if isinstance(left, LanesType):
            return (result or left)(left, left if right == left else left.item)
        return None

    def emit(_: Any, builder: Any, signature: Any, values: Any) -> Any:
        (kind, other_kind), (one, other) = signature.args, values
        return combine(
            builder, one, other if other_kind == kind else _repeated(builder, other, kind.count)
        )

    typed(operation, typer, emit, LanesType, types.Any)


lower, least = _pairwise(partial(_picked, "<")), _folded(partial(_picked, "<"))
"""The lower of two vectors in each lane, and the least lane of one."""
higher, greatest = _pairwise(partial(_picked, ">")), _folded(partial(_picked, ">"))
union = _folded(ir.IRBuilder.or_)
"""The bits that any lane has."""
for _name in ("add", "sub", "mul", "truediv", "or"):
    _instruction = {"truediv": "fdiv", "or": "or_"}.get(_name, f"f{_name}")
    for _operation in (f"__{_name}__", f"__i{_name}__"):
        _teach(getattr(operator, _operation), getattr(ir.IRBuilder, _instruction))
_teach(operator.gt, partial(_compared, ">"), types.int64)
_teach(operator.eq, partial(_compared, "=="), types.int64)
