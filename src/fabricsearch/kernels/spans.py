"""Compile the loops of `portable`, in which an array is a *span*: a `Vector` of integers.

numba's own arrays have seven fields, a reference count and negative indices. Doing without those
halves the time to compile. A span that a loop makes lasts until the call ends, and one that it
returns is copied.
"""

import ctypes
import gc
import threading
from collections.abc import Callable
from typing import Any, get_type_hints

import numpy as np
from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.extending import (
    NativeValue,
    box,
    intrinsic,
    lower_builtin,
    overload,
    register_model,
    type_callable,
    unbox,
)

from fabricsearch.kernels import portable
from fabricsearch.kernels.calls import BYTES, WORD
from fabricsearch.kernels.hashing import splitmix
from fabricsearch.kernels.jit import bare_kernel
from fabricsearch.kernels.structs import VectorType, item_bytes, span, vector_model

_ARRAY_WORDS = 5 + 2 * 64
"""Of numba's description of an array with as many dimensions as numpy allows."""
_HEADER_BYTES = 16

_newest_block = ctypes.c_void_p()
"""The blocks of a call's spans form a list, each of which begins with the next one's address."""
_one_call_at_a_time = threading.Lock()
_OBJECTS = {"empty": np.empty, "int32": np.dtype(np.int32), "uint64": np.dtype(np.uint64)}

binding.add_symbol("spans_newest_block", ctypes.addressof(_newest_block))
for _name, _object in _OBJECTS.items():
    binding.add_symbol(f"spans_{_name}", id(_object))


class Span(VectorType):
    """A `Vector` that Python gives and takes as an array."""


register_model(Span)(vector_model)

_TYPES = {
    int: types.int64,
    bool: types.boolean,
    portable.Int32s: Span(types.int32),
    portable.Int64s: Span(types.int64),
    portable.Hashes: Span(types.uint64),
}


def compiled(function: Callable[..., Any]) -> Callable[..., Any]:
    """A loop, compiled for the types that it is annotated with."""
    while portable.INNER:
        inner = portable.INNER.pop()
        options = {
            "error_model": "numpy",
            "forceinline": True,
            "_nrt": False,
            "no_cfunc_wrapper": True,
        }
        overload(inner, jit_options=options, strict=False)(lambda *_, same=inner: same)
    hints = get_type_hints(function)
    del hints["return"]
    collects = gc.isenabled()
    gc.disable()  # Collections took a seventh of the time.
    try:
        entry = bare_kernel(function).compile(tuple(map(_type_of, hints.values())))
    finally:
        if collects:
            gc.enable()
    release = _release.compile(())

    def call(*arguments: Any) -> Any:
        with _one_call_at_a_time:
            result = entry(*arguments)
            release()
        return result

    return call


def _type_of(hint: Any) -> Any:
    if hint in _TYPES:
        return _TYPES[hint]
    return types.BaseTuple.from_types(list(map(_type_of, get_type_hints(hint).values())), hint)


def _call(builder: Any, name: str, returns: Any, *arguments: Any) -> Any:
    kind = ir.FunctionType(returns, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), arguments)


@unbox(Span)  # type: ignore[untyped-decorator]
def _from_array(kind: Span, array: Any, c: Any) -> Any:
    """The caller's arguments keep the array alive. It must be flat and contiguous."""
    builder, itemsize = c.builder, WORD(item_bytes(kind.item))
    failed, at, size, *layout = _described(c, array)
    fits = builder.and_(*(builder.icmp_signed("==", each, itemsize) for each in layout))
    wrong = builder.or_(failed, builder.not_(fits))
    with builder.if_then(wrong, likely=False):
        c.pyapi.err_set_string("PyExc_TypeError", f"a loop needs a contiguous {kind.item} array")
    return NativeValue(span(builder, at, size), is_error=wrong)


@box(Span)  # type: ignore[untyped-decorator]
def _to_array(kind: Span, value: Any, c: Any) -> Any:
    builder, api, size = c.builder, c.pyapi, c.builder.extract_value(value, 1)
    maker, dtype = (api.get_c_object(f"spans_{name}") for name in ("empty", kind.item))
    array = api.call_function_objargs(maker, [length := api.long_from_ssize_t(size), dtype])
    api.decref(length)
    with builder.if_then(cgutils.is_not_null(builder, array)):
        at = _described(c, array)[1]
        cgutils.raw_memcpy(
            builder, at, builder.extract_value(value, 0), size, item_bytes(kind.item)
        )
    return array


def _described(c: Any, array: Any) -> tuple[Any, ...]:
    """Whether it is not a flat array; and its address, length, size of item and stride.

    The buffer protocol would take ten times as long.
    """
    builder, words = c.builder, cgutils.alloca_once(c.builder, WORD, _ARRAY_WORDS)
    error = c.pyapi.numba_array_adaptor(array, builder.bitcast(words, BYTES))
    size, itemsize, at, length, stride = (
        builder.load(builder.gep(words, [WORD(field)])) for field in range(2, 7)
    )
    stride = builder.select(builder.icmp_signed(">", size, WORD(1)), stride, itemsize)
    failed = builder.or_(
        cgutils.is_not_null(builder, error), builder.icmp_signed("!=", size, length)
    )
    return failed, builder.inttoptr(at, BYTES), size, itemsize, stride


def _define_maker(function: Callable[..., Any], kind: Span) -> None:
    type_callable(function)(lambda _: lambda size: kind)

    @lower_builtin(function, types.int64)  # type: ignore[untyped-decorator]
    def make(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        size = builder.mul(arguments[0], WORD(item_bytes(kind.item)))
        block = _call(builder, "calloc", BYTES, builder.add(size, WORD(_HEADER_BYTES)), WORD(1))
        newest = context.get_c_value(builder, BYTES, "spans_newest_block")
        builder.store(builder.load(newest), builder.bitcast(block, BYTES.as_pointer()))
        builder.store(block, newest)
        at = builder.gep(block, [WORD(_HEADER_BYTES)])
        return span(builder, at, arguments[0])


@intrinsic  # type: ignore[untyped-decorator]
def _free_newest(_: Any) -> Any:
    """False if there is none."""

    def generate(context: Any, builder: Any, *_: Any) -> Any:
        newest = context.get_c_value(builder, BYTES, "spans_newest_block")
        block = builder.load(newest)
        with builder.if_then(found := cgutils.is_not_null(builder, block)):
            builder.store(builder.load(builder.bitcast(block, BYTES.as_pointer())), newest)
            _call(builder, "free", ir.VoidType(), block)
        return found

    return types.boolean(), generate


@bare_kernel
def _release() -> None:
    while _free_newest():
        pass


def _define_conversion(function: Callable[..., Any], result: Any, scrambles: bool = False) -> None:
    type_callable(function)(lambda _: lambda value: result)

    @lower_builtin(function, types.Integer)  # type: ignore[untyped-decorator]
    def convert(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        value = context.cast(builder, arguments[0], signature.args[0], result)
        if scrambles:
            return context.compile_internal(builder, splitmix, result(result), [value])
        return value


_define_maker(portable.zeros, Span(types.int32))
_define_maker(portable.zero_hashes, Span(types.uint64))
_define_maker(portable.zero_sets, Span(types.uint64))
type_callable(portable.set_size)(lambda _: lambda wanted: types.int64)
lower_builtin(portable.set_size, types.Integer)(lambda *_: WORD(64))
_define_conversion(portable.signed, types.int64)
_define_conversion(portable.wrap, types.uint64)
_define_conversion(portable.scramble, types.uint64, scrambles=True)
