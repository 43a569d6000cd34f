"""Compile the loops of `portable`, in which an array is a *span*: an address and a length.

numba's own arrays have seven fields, a reference count and negative indices. Doing without those
halves the time to compile. A span that a loop makes lasts until the call ends, and one that it
returns is copied.
"""

import ctypes
import gc
import operator
import threading
from collections.abc import Callable
from typing import Any, get_type_hints

import numpy as np
from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import (
    NativeValue,
    box,
    intrinsic,
    lower_builtin,
    models,
    overload,
    register_model,
    type_callable,
    unbox,
)

from fabricsearch.kernels import portable
from fabricsearch.kernels.hashing import splitmix
from fabricsearch.kernels.jit import bare_kernel

_WORD, _ADDRESS = ir.IntType(64), ir.IntType(8).as_pointer()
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


class Span(types.Type):  # type: ignore[misc]
    """Its 32-bit elements are read as 64-bit ones, so that loops have only one kind of integer."""

    def __init__(self, stored: Any) -> None:
        self.stored, self.read = stored, types.int64 if stored.signed else stored
        self.itemsize = stored.bitwidth // 8
        super().__init__(f"Span({stored})")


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


@register_model(Span)
class _Model(models.StructModel):  # type: ignore[misc]
    def __init__(self, manager: Any, span: Span) -> None:
        super().__init__(
            manager, span, [("at", types.CPointer(span.stored)), ("size", types.int64)]
        )


def _span(context: Any, builder: Any, kind: Span, at: Any, size: Any) -> Any:
    return cgutils.make_anonymous_struct(
        builder, (builder.bitcast(at, context.get_value_type(kind.stored).as_pointer()), size)
    )


def _call(builder: Any, name: str, returns: Any, *arguments: Any) -> Any:
    kind = ir.FunctionType(returns, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), arguments)


def _element(builder: Any, span: Any, index: Any) -> Any:
    return builder.gep(builder.extract_value(span, 0), [index], inbounds=True)


@unbox(Span)  # type: ignore[untyped-decorator]
def _from_array(kind: Span, array: Any, c: Any) -> Any:
    """The caller's arguments keep the array alive. It must be flat and contiguous."""
    builder, itemsize = c.builder, _WORD(kind.itemsize)
    failed, at, size, *layout = _described(c, array)
    fits = builder.and_(*(builder.icmp_signed("==", each, itemsize) for each in layout))
    wrong = builder.or_(failed, builder.not_(fits))
    with builder.if_then(wrong, likely=False):
        c.pyapi.err_set_string("PyExc_TypeError", f"a loop needs a contiguous {kind.stored} array")
    return NativeValue(_span(c.context, builder, kind, at, size), is_error=wrong)


@box(Span)  # type: ignore[untyped-decorator]
def _to_array(kind: Span, span: Any, c: Any) -> Any:
    builder, api, size = c.builder, c.pyapi, c.builder.extract_value(span, 1)
    maker, dtype = (api.get_c_object(f"spans_{name}") for name in ("empty", kind.stored))
    array = api.call_function_objargs(maker, [length := api.long_from_ssize_t(size), dtype])
    api.decref(length)
    with builder.if_then(cgutils.is_not_null(builder, array)):
        at = _described(c, array)[1]
        cgutils.raw_memcpy(builder, at, builder.extract_value(span, 0), size, kind.itemsize)
    return array


def _described(c: Any, array: Any) -> tuple[Any, ...]:
    """Whether it is not a flat array; and its address, length, size of item and stride.

    The buffer protocol would take ten times as long.
    """
    builder, words = c.builder, cgutils.alloca_once(c.builder, _WORD, _ARRAY_WORDS)
    error = c.pyapi.numba_array_adaptor(array, builder.bitcast(words, _ADDRESS))
    size, itemsize, at, length, stride = (
        builder.load(builder.gep(words, [_WORD(field)])) for field in range(2, 7)
    )
    stride = builder.select(builder.icmp_signed(">", size, _WORD(1)), stride, itemsize)
    failed = builder.or_(
        cgutils.is_not_null(builder, error), builder.icmp_signed("!=", size, length)
    )
    return failed, builder.inttoptr(at, _ADDRESS), size, itemsize, stride


def _define_maker(function: Callable[..., Any], kind: Span) -> None:
    type_callable(function)(lambda _: lambda size: kind)

    @lower_builtin(function, types.int64)  # type: ignore[untyped-decorator]
    def make(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        size = builder.add(builder.mul(arguments[0], _WORD(kind.itemsize)), _WORD(_HEADER_BYTES))
        block = _call(builder, "calloc", _ADDRESS, size, _WORD(1))
        newest = context.get_c_value(builder, _ADDRESS, "spans_newest_block")
        builder.store(builder.load(newest), builder.bitcast(block, _ADDRESS.as_pointer()))
        builder.store(block, newest)
        at = builder.gep(block, [_WORD(_HEADER_BYTES)])
        return _span(context, builder, kind, at, arguments[0])


@intrinsic  # type: ignore[untyped-decorator]
def _free_newest(_: Any) -> Any:
    """False if there is none."""

    def generate(context: Any, builder: Any, *_: Any) -> Any:
        newest = context.get_c_value(builder, _ADDRESS, "spans_newest_block")
        block = builder.load(newest)
        with builder.if_then(found := cgutils.is_not_null(builder, block)):
            builder.store(builder.load(builder.bitcast(block, _ADDRESS.as_pointer())), newest)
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
lower_builtin(portable.set_size, types.Integer)(lambda *_: _WORD(64))
_define_conversion(portable.signed, types.int64)
_define_conversion(portable.wrap, types.uint64)
_define_conversion(portable.scramble, types.uint64, scrambles=True)


def _typed(operation: Callable[..., Any]) -> Callable[[Callable[..., Any]], None]:
    """Give the signature of an operation on a span."""

    def register(signature: Callable[..., Any]) -> None:
        class Template(AbstractTemplate):  # type: ignore[misc]
            def generic(self, arguments: Any, _: Any) -> Any:
                return signature(*arguments) if isinstance(arguments[0], Span) else None

        infer_global(operation)(Template)

    return register


_typed(len)(lambda span: types.int64(span))
_typed(operator.setitem)(lambda span, *_: types.none(span, types.int64, span.read))
_typed(operator.getitem)(
    lambda span, at: span(span, at) if at == types.slice2_type else span.read(span, types.int64)
)


@lower_builtin(len, Span)  # type: ignore[untyped-decorator]
def _length(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
    return builder.extract_value(arguments[0], 1)


@lower_builtin(operator.getitem, Span, types.Integer)  # type: ignore[untyped-decorator]
def _read(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    span = signature.args[0]
    return context.cast(
        builder, builder.load(_element(builder, *arguments)), span.stored, span.read
    )


@lower_builtin(operator.getitem, Span, types.SliceType)  # type: ignore[untyped-decorator]
def _part(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    """The slice must have an end, within the span."""
    span, (start, stop) = arguments[0], cgutils.unpack_tuple(builder, arguments[1], 2)
    at = _element(builder, span, start)
    return _span(context, builder, signature.return_type, at, builder.sub(stop, start))


@lower_builtin(operator.setitem, Span, types.Integer, types.Integer)  # type: ignore[untyped-decorator]
def _write(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    span, value = signature.args[0], arguments[2]
    builder.store(
        context.cast(builder, value, span.read, span.stored), _element(builder, *arguments[:2])
    )
    return context.get_dummy_value()
