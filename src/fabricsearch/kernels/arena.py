"""Memory that is handed out in order, and taken back all at once.

    top = arena.top
    counts = zeros(arena, np.int32, 100)
    ...
    release(arena, top)  # No use may be made of `counts` after this.

An arena keeps its first block for good, so a usual screen asks the system for nothing.
"""

from typing import Any, TypeVar, overload

import numpy as np
from numba import types
from numba.core import cgutils
from numba.np.arrayobj import populate_array
from numpy.typing import NDArray

from fabricsearch.kernels.calls import BYTES, WORD, call, helper, primitive
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.moments import MOMENTS, Moments
from fabricsearch.kernels.structs import (
    Struct,
    Vector,
    VectorType,
    item_bytes,
    span,
)

T = TypeVar("T")
S = TypeVar("S", bound=Struct)

_LINE_BYTES = 64
_BLOCK_BYTES = 1 << 24
_SHAPE = types.UniTuple(types.int64, 2)
_malloc = types.ExternalFunction("malloc", types.int64(types.int64))
_free = types.ExternalFunction("free", types.none(types.int64))


class Arena(Struct):
    """Its current block has the addresses from `start` to `end`, and is free from `top` on."""

    start: int
    top: int
    end: int
    used: int
    """The bytes in its earlier blocks."""


def new_arena() -> Arena:
    """Allocate an empty arena."""
    block = np.empty(_BLOCK_BYTES, np.uint8)
    arena = Arena(start=block.ctypes.data, end=block.ctypes.data + _BLOCK_BYTES)
    arena.top, vars(arena)["block"] = arena.start, block
    return arena


def _item_of(named: Any) -> Any:
    return MOMENTS if isinstance(named, types.Function) else named.instance_type


def _emit_at(_: Any, builder: Any, __: Any, values: Any) -> Any:
    return builder.inttoptr(values[1], BYTES)


@primitive(lambda named, address: named.instance_type(named, address), _emit_at)
def struct_at(declared: type[S], address: int) -> S:
    """The one that is there."""
    raise NotImplementedError


@primitive(types.int64, lambda _, builder, __, values: builder.ptrtoint(values[0], WORD))
def address_of(struct: Struct) -> int:
    """The inverse of `struct_at`. Python is handed a number much faster than a struct."""
    raise NotImplementedError


@helper
def _take(arena: Arena, size: int) -> int:
    """The address of so many bytes. A new block begins with the arena as it was."""
    if arena.top + size + _LINE_BYTES > arena.end:
        room = max(_BLOCK_BYTES, size + 3 * _LINE_BYTES)
        start = _malloc(room)
        if start == 0:
            raise MemoryError
        _copy_arena(arena, struct_at(Arena, start))
        arena.used += arena.top - arena.start
        arena.start, arena.top, arena.end = start, start + _LINE_BYTES, start + room
    alignment = 8 if size < 4 * _LINE_BYTES else _LINE_BYTES
    address = (arena.top + alignment - 1) & -alignment
    arena.top = address + size
    return address


@helper
def _copy_arena(old: Arena, into: Arena) -> None:
    into.start, into.top, into.end, into.used = old.start, old.top, old.end, old.used


def _emit_fence(context: Any, builder: Any, *_: Any) -> Any:
    builder.fence("acq_rel")
    return context.get_dummy_value()


@primitive(lambda: types.none(), _emit_fence)
def _fence() -> None:
    """Keeps the compiler from mixing the last use of some memory with its next, as another type."""


@helper
def release(arena: Arena, top: int) -> None:
    """Take back all that was handed out since the arena had this top."""
    _fence()
    while not arena.start <= top <= arena.end:
        start = arena.start
        _copy_arena(struct_at(Arena, start), arena)
        _free(start)
    arena.top = top


@kernel
def release_to(arena: Arena, top: int) -> None:
    """`release`, for Python."""
    release(arena, top)


class Released:
    """On leaving it, an arena takes back all that it has handed out meanwhile."""

    def __init__(self, arena: Arena) -> None:
        self._arena, self._top = arena, arena.top

    def __enter__(self) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        release_to(self._arena, self._top)


@helper
def bytes_in(arena: Arena) -> int:
    """How much is in use."""
    return arena.used + arena.top - arena.start


def _allocator(byte: int | None) -> Any:
    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        size = builder.mul(values[2], WORD(item_bytes(signature.return_type.item)))
        kinds = signature.args[0], types.int64
        address = builder.inttoptr(call(context, builder, _take, kinds, [values[0], size]), BYTES)
        if byte is not None:
            cgutils.memset(builder, address, size, byte)
        return span(builder, address, values[2])

    def typer(arena: Any, named: Any, _: Any) -> Any:
        return VectorType(_item_of(named))(arena, named, types.int64)

    return primitive(typer, emit)


class _Allocate:
    """`item` is a numpy type of number, a class of struct, or the function `moments`."""

    @overload
    def __call__(self, arena: Arena, item: type[np.integer[Any]], length: int) -> Vector[int]: ...
    @overload
    def __call__(self, arena: Arena, item: type[np.float64], length: int) -> Vector[float]: ...
    @overload
    def __call__(self, arena: Arena, item: type[S], length: int) -> Vector[S]: ...
    @overload
    def __call__(self, arena: Arena, item: Any, length: int) -> Vector[Moments]: ...
    def __call__(self, arena: Arena, item: Any, length: int) -> Any:
        raise NotImplementedError


empty: _Allocate = _allocator(None)(lambda arena, item, length: None)
zeros: _Allocate = _allocator(0)(lambda arena, item, length: None)
nones: _Allocate = _allocator(0xFF)(lambda arena, item, length: None)
"""Integers that are all NONE."""


def _emit_new(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    vector = call(context, builder, zeros, [*signature.args, types.int64], [*values, WORD(1)])
    return builder.extract_value(vector, 0)


@primitive(lambda arena, named: named.instance_type(arena, named), _emit_new)
def new(arena: Arena, declared: type[S]) -> S:
    """A struct of zeros."""
    raise NotImplementedError


def _bytes_of(builder: Any, kind: VectorType, vector: Any) -> tuple[Any, Any]:
    size = builder.mul(builder.extract_value(vector, 1), WORD(item_bytes(kind.item)))
    return builder.extract_value(vector, 0), size


def _emit_clear(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    cgutils.memset(builder, *_bytes_of(builder, signature.args[0], values[0]), 0)
    return context.get_dummy_value()


@primitive(lambda vector: types.none(vector), _emit_clear)
def clear(vector: Vector[T]) -> None:
    """Fill with zeros."""


def _emit_copy(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    address, size = _bytes_of(builder, signature.args[1], values[1])
    copy = builder.inttoptr(
        call(context, builder, _take, (signature.args[0], types.int64), [values[0], size]), BYTES
    )
    cgutils.raw_memcpy(builder, copy, address, size, 1)
    return span(builder, copy, builder.extract_value(values[1], 1))


@primitive(lambda arena, vector: vector(arena, vector), _emit_copy)
def copied(arena: Arena, vector: Vector[T]) -> Vector[T]:
    """A copy in an arena."""
    raise NotImplementedError


def _emit_vector(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    array = context.make_array(signature.args[0])(context, builder, values[0])
    return span(builder, builder.bitcast(array.data, BYTES), array.nitems)


@primitive(lambda array: VectorType(array.dtype)(array), _emit_vector)
def vector_of(array: NDArray[Any]) -> Vector[Any]:
    """All of a contiguous array that the kernel's caller holds."""
    raise NotImplementedError


def _emit_array(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    kind, size = signature.return_type, WORD(item_bytes(signature.args[0].item))
    array = context.make_array(kind)(context, builder)
    data = builder.bitcast(builder.extract_value(values[0], 0), array.data.type)
    shape = cgutils.unpack_tuple(builder, values[1])
    populate_array(array, data, shape, [builder.mul(shape[1], size), size], size, meminfo=None)
    return cgutils.make_anonymous_struct(builder, list(array), context.get_value_type(kind))


@primitive(lambda vector, _: types.Array(vector.item, 2, "C")(vector, _SHAPE), _emit_array)
def table_of(vector: Vector[Any], shape: tuple[int, int]) -> NDArray[Any]:
    """The same numbers as a numpy table, for the routing that both stages share."""
    raise NotImplementedError
