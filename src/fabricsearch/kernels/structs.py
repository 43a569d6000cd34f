"""Structs and vectors that kernels share by address, as C does.

A tuple of arrays is copied at every call, and each array's references are counted. That took more
time than the screen's arithmetic, and most of its compiling. See journal/screen-rebuilt.md.

A struct is declared by annotations. Its fields may be `int`, `Int32`, `Int16`, `Int8`, `float`,
`Moments`, a `Vector` of any of those or of structs, or another struct, which is false until it is
set. Kernels read every integer as 64 bits. Neither a struct nor a vector owns its memory: that
belongs to an arena, or to the Python object that was given the arrays. With NUMBA_BOUNDSCHECK=1
every index is checked. There are no negative ones.
"""

import ctypes
import operator
from collections.abc import Iterator
from functools import cache, cached_property
from typing import Annotated, Any, Generic, Protocol, Self, TypeVar
from typing import get_args as arguments_of
from typing import get_origin as origin_of
from typing import get_type_hints as hints_of
from typing import overload as variant

import numpy as np
from llvmlite import ir
from numba import from_dtype, types
from numba.core import cgutils
from numba.core.imputils import RefType, iternext_impl
from numba.core.typing.templates import AttributeTemplate
from numba.extending import (
    NativeValue,
    box,
    infer_getattr,
    lower_builtin,
    lower_getattr_generic,
    lower_setattr_generic,
    models,
    register_model,
    typeof_impl,
    unbox,
)
from numpy.typing import NDArray

from fabricsearch.kernels.calls import BYTES, WORD, owned, typed
from fabricsearch.kernels.moments import MOMENTS, Moments

T = TypeVar("T")
Int8 = Annotated[int, np.int8]
Int16 = Annotated[int, np.int16]
Int32 = Annotated[int, np.int32]

_SPAN = ir.LiteralStructType([BYTES, WORD])
_ADDRESSES = 2**57
_MEMORY: Any = (ctypes.c_char * _ADDRESSES).from_address(1)
_DATA_OFFSET = object.__basicsize__
"""Where numpy's binary interface has the address of an array's first element."""


class Vector(Protocol, Generic[T]):
    """An address and a length. Python sees a numpy array over the same memory."""

    @variant
    def __getitem__(self, index: int) -> T: ...
    @variant
    def __getitem__(self, index: slice) -> "Vector[T]": ...
    def __setitem__(self, index: int, value: T) -> None: ...
    def __len__(self) -> int: ...
    def __iter__(self) -> Iterator[T]: ...
    def __array__(self) -> NDArray[Any]: ...


class _StructClass(type):
    """Lets a kernel name a struct's class."""


class Struct(metaclass=_StructClass):
    """One that Python makes starts as zeros, and keeps alive whatever its fields are given."""

    address: int

    def __init_subclass__(cls) -> None:
        cls._numba_type_ = StructType(cls)  # type: ignore[attr-defined]
        for name in cls.__annotations__:
            setattr(cls, name, _Field(cls, name))

    def __init__(self, **fields: Any) -> None:
        self.memory = _memory_of(type(self))()
        self.address = ctypes.addressof(self.memory)
        for name, value in fields.items():
            setattr(self, name, value)

    def __bool__(self) -> bool:
        return self.address != 0

    def __getstate__(self) -> dict[str, Any]:
        """Only one that Python made can be copied, with all that its fields were given."""
        given = {each.kept_as: each.given(self) for each in _pointing(type(self))}
        return vars(self) | given | {"memory": self.memory.raw}

    def __setstate__(self, state: dict[str, Any]) -> None:
        own, memory = vars(self), _memory_of(type(self)).from_buffer_copy(state["memory"])
        own.update(state, memory=memory, address=ctypes.addressof(memory))
        for field in _pointing(type(self)):
            if (given := state[field.kept_as]) is not None:
                field.__set__(self, given)

    @classmethod
    def at(cls, address: int) -> Self:
        """The one that a kernel has made there."""
        struct = object.__new__(cls)
        struct.address = address
        return struct


class _Field:
    """Python's way to one field of a class of struct."""

    def __init__(self, declared: type, name: str) -> None:
        self._declared, self._name, self.kept_as = declared, name, f"given {name}"

    def __get__(self, struct: Struct | None, _: type) -> Any:
        if struct is None:
            return self
        cells, size, offset, count, item, declared = self._layout
        at = (struct.address + offset) // size
        if item is not None:
            return _view(cells[at], cells[at + 1], item)
        if declared:
            return declared.at(cells[at])
        return cells[at] if count == 1 else cells[at : at + count]

    def __set__(self, struct: Struct, value: Any) -> None:
        cells, size, offset, count, item, declared = self._layout
        at = (struct.address + offset) // size
        if item is not None:
            structs = value if item.names and isinstance(value, list) else None
            if structs is not None:
                value = np.frombuffer(b"".join([each.memory.raw for each in structs]), item)
            array = np.ascontiguousarray(value, item.base)
            cells[at], cells[at + 1] = cells[(id(array) + _DATA_OFFSET) // size], len(array)
            struct.__dict__[self.kept_as] = structs, array
        elif declared:
            cells[at], struct.__dict__[self.kept_as] = value.address, value
        elif count == 1:
            cells[at] = value
        else:
            cells[at : at + count] = value

    def given(self, struct: Struct) -> Any:
        """What it points to, or None. Raises TypeError if a copy of that would point back here."""
        cells, size, offset, _, item, _ = self._layout
        given, address = vars(struct).get(self.kept_as), cells[(struct.address + offset) // size]
        if given is None or item is None:
            is_own = address == (given.address if given else 0)
        else:
            (structs, array), kind = given, _fields(self._declared)[self._name].item
            has_pointers = isinstance(kind, StructType) and _pointing(kind.declared) and len(array)
            given = structs or array
            is_own = address == array.ctypes.data and (structs or not has_pointers)
        if not is_own:
            raise TypeError(f"{self._declared.__name__}.{self._name} holds addresses")
        return given

    @cached_property
    def _layout(self) -> tuple[Any, int, int, int, np.dtype[Any] | None, Any]:
        """`_cells` and their size, its offset and cells, a vector's items, and a struct's class."""
        kind = _fields(self._declared)[self._name]
        dtype, offset = dtype_of(self._declared).fields[self._name][:2]  # type: ignore[index]
        item, size = (
            _item_dtype(kind.item) if isinstance(kind, VectorType) else None,
            dtype.base.itemsize,
        )
        declared = getattr(kind, "declared", None)
        return _cells(dtype.base), size, offset, dtype.itemsize // size, item, declared


class StructType(types.Type):  # type: ignore[misc]
    """What numba calls a struct."""

    def __init__(self, declared: type) -> None:
        self.declared = declared
        super().__init__(f"{declared.__module__}:{declared.__name__}")


class VectorType(types.IterableType):  # type: ignore[misc]
    """What numba calls a vector. Structs stand in it side by side."""

    def __init__(self, item: Any) -> None:
        self.item = item
        super().__init__(f"{type(self).__name__}[{item}]")

    @property
    def iterator_type(self) -> Any:
        return _CursorType(self)


@register_model(VectorType)  # type: ignore[untyped-decorator]
def vector_model(manager: Any, kind: VectorType) -> Any:
    """An address and a length."""
    return models.PrimitiveModel(manager, kind, _SPAN)


class _CursorType(types.SimpleIteratorType):  # type: ignore[misc]
    def __init__(self, vector: VectorType) -> None:
        self.vector = vector
        self.fields = [("vector", vector), ("index", types.EphemeralPointer(types.int64))]
        super().__init__(f"Cursor[{vector}]", _as_read(vector.item))


@cache
def dtype_of(declared: type) -> np.dtype[Any]:
    """A struct's layout."""
    return np.dtype([(name, _dtype(kind)) for name, kind in _fields(declared).items()], align=True)


@cache
def _pointing(declared: type) -> list[_Field]:
    kinds = _fields(declared).items()
    return [getattr(declared, n) for n, kind in kinds if isinstance(kind, VectorType | StructType)]


@cache
def _memory_of(declared: type) -> Any:
    return ctypes.c_char * dtype_of(declared).itemsize


def item_bytes(item: Any) -> int:
    """The room that an item of a numba type takes in a vector."""
    return _item_dtype(item).itemsize


def span(builder: Any, address: Any, length: Any) -> Any:
    """Emit a vector."""
    return builder.insert_value(builder.insert_value(_SPAN(None), address, 0), length, 1)


@cache
def _fields(declared: type) -> dict[str, Any]:
    hints = hints_of(declared, include_extras=True)
    return {name: kind_of(hint) for name, hint in hints.items() if name != "address"}


def kind_of(hint: Any) -> Any:
    """What numba calls the type of an annotation."""
    if origin_of(hint) is Vector:
        return VectorType(kind_of(arguments_of(hint)[0]))
    if isinstance(hint, _StructClass):
        return StructType(hint)
    number = arguments_of(hint)[1] if origin_of(hint) is Annotated else hint
    return MOMENTS if hint is Moments else from_dtype(np.dtype(number))


def _dtype(kind: Any) -> np.dtype[Any]:
    if isinstance(kind, VectorType):
        return np.dtype((np.int64, 2))
    name = "int64" if isinstance(kind, StructType) else str(kind)
    return np.dtype((np.float64, 4)) if kind == MOMENTS else np.dtype(name)


@cache
def _item_dtype(item: Any) -> np.dtype[Any]:
    return dtype_of(item.declared) if isinstance(item, StructType) else _dtype(item)


@cache
def _cells(dtype: np.dtype[Any]) -> Any:
    """All of memory, as numbers of one type. Making a view of each field took twice as long."""
    return (np.ctypeslib.as_ctypes_type(dtype) * (_ADDRESSES // dtype.itemsize)).from_address(0)


def _view(address: int, length: int, dtype: np.dtype[Any]) -> NDArray[Any]:
    return np.frombuffer(_MEMORY, dtype, length, address - 1) if length else np.empty(0, dtype)


def _as_read(kind: Any) -> Any:
    return types.int64 if isinstance(kind, types.Integer) and kind != types.uint64 else kind


def _access(
    context: Any, builder: Any, address: Any, kind: Any, owner: str, value: Any = None
) -> Any:
    """Emit a load, or with a value a store."""
    pointer = builder.bitcast(address, context.get_value_type(kind).as_pointer())
    if value is None:
        access = builder.load(pointer, align=min(8, _dtype(kind).itemsize))
    else:
        value = context.cast(builder, value, _as_read(kind), kind)
        access = builder.store(value, pointer, align=min(8, _dtype(kind).itemsize))
    owned(access, owner)
    return context.cast(builder, access, kind, _as_read(kind)) if value is None else None


def _field(
    context: Any, builder: Any, kind: StructType, struct: Any, name: str, value: Any = None
) -> Any:
    offset = dtype_of(kind.declared).fields[name][1]  # type: ignore[index]
    address, field = builder.gep(struct, [WORD(offset)], True), _fields(kind.declared)[name]
    return _access(context, builder, address, field, f"{kind}.{name}", value)


def item_address(builder: Any, kind: VectorType, vector: Any, index: Any) -> Any:
    """Emit that of one item."""
    offset = builder.mul(index, WORD(item_bytes(kind.item)), flags=["nsw"])
    return builder.gep(builder.extract_value(vector, 0), [offset], True)


def _item(
    context: Any, builder: Any, kind: VectorType, vector: Any, index: Any, value: Any = None
) -> Any:
    if context.enable_boundscheck:
        cgutils.do_boundscheck(context, builder, index, builder.extract_value(vector, 1))
    address = item_address(builder, kind, vector, index)
    if isinstance(kind.item, StructType):
        return address
    return _access(context, builder, address, kind.item, str(kind), value)


def _get_type(vector: Any, index: Any) -> Any:
    if isinstance(vector, VectorType) and isinstance(index, types.Integer | types.Boolean):
        return _as_read(vector.item)(vector, types.int64)
    return vector if isinstance(vector, VectorType) and index == types.slice2_type else None


def _set_type(vector: Any, index: Any, value: Any) -> Any:
    if isinstance(vector, VectorType) and not isinstance(vector.item, StructType):
        return types.none(vector, types.int64, _as_read(vector.item))
    return None


def _get(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    (kind, index_kind), (vector, index) = signature.args, values
    if not isinstance(index_kind, types.SliceType):
        return _item(context, builder, kind, vector, index)
    start, stop = builder.extract_value(index, 0), builder.extract_value(index, 1)
    length = builder.extract_value(vector, 1)
    stop = builder.select(builder.icmp_signed("<", stop, length), stop, length)
    return span(builder, item_address(builder, kind, vector, start), builder.sub(stop, start))


def _set(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    _item(context, builder, signature.args[0], *values)
    return context.get_dummy_value()


def _start(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    cursor = context.get_value_type(signature.return_type)
    index = cgutils.alloca_once_value(builder, WORD(0))
    return cgutils.make_anonymous_struct(builder, [values[0], index], cursor)


def _advance(context: Any, builder: Any, signature: Any, values: Any, result: Any) -> None:
    cursor = context.make_helper(builder, signature.args[0], values[0])
    index = builder.load(cursor.index)
    inside = builder.icmp_signed("<", index, builder.extract_value(cursor.vector, 1))
    result.set_valid(inside)
    with builder.if_then(inside):
        result.yield_(_item(context, builder, signature.args[0].vector, cursor.vector, index))
        builder.store(builder.add(index, WORD(1), flags=["nsw"]), cursor.index)


def _call_python(function: Any, numbers: list[Any], last: Any, boxing: Any) -> Any:
    api = boxing.pyapi
    objects = [
        api.unserialize(api.serialize_object(function)),
        *map(api.long_from_ssize_t, numbers),
    ]
    objects += [api.unserialize(api.serialize_object(each)) for each in last]
    result = api.call_function_objargs(objects[0], objects[1:])
    for each in objects:
        api.decref(each)
    return result


def _box_struct(kind: StructType, value: Any, boxing: Any) -> Any:
    at = kind.declared.at  # type: ignore[attr-defined]
    return _call_python(at, [boxing.builder.ptrtoint(value, WORD)], [], boxing)


def _box_vector(kind: VectorType, value: Any, boxing: Any) -> Any:
    address, length = (boxing.builder.extract_value(value, index) for index in range(2))
    numbers = [boxing.builder.ptrtoint(address, WORD), length]
    return _call_python(_view, numbers, [_item_dtype(kind.item)], boxing)


def _unbox_struct(_: StructType, value: Any, boxing: Any) -> Any:
    number = boxing.pyapi.object_getattr_string(value, "address")
    address = boxing.pyapi.long_as_voidptr(number)
    boxing.pyapi.decref(number)
    return NativeValue(address)


class _Fields(AttributeTemplate):  # type: ignore[misc]
    key = StructType

    def generic_resolve(self, kind: StructType, name: str) -> Any:
        return _as_read(_fields(kind.declared).get(name))


def _teach_numba() -> None:
    register_model(StructType)(lambda manager, kind: models.PrimitiveModel(manager, kind, BYTES))
    register_model(_CursorType)(
        lambda manager, kind: models.StructModel(manager, kind, kind.fields)
    )
    typeof_impl.register(_StructClass)(lambda declared, _: types.TypeRef(StructType(declared)))
    box(StructType)(_box_struct)
    box(VectorType)(_box_vector)
    unbox(StructType)(_unbox_struct)
    infer_getattr(_Fields)
    lower_getattr_generic(StructType)(_field)
    lower_setattr_generic(StructType)(
        lambda context, builder, signature, values, name: _field(
            context, builder, signature.args[0], values[0], name, values[1]
        )
    )
    typed(operator.getitem, _get_type, _get, VectorType, types.Any)
    typed(operator.setitem, _set_type, _set, VectorType, types.Any, types.Any)
    typed(
        len,
        lambda vector: types.int64 if isinstance(vector, VectorType) else None,
        lambda _, builder, __, values: builder.extract_value(values[0], 1),
        VectorType,
    )
    for test, relation in ((bool, "!="), (operator.not_, "==")):
        typed(
            test,
            lambda struct: types.boolean if isinstance(struct, StructType) else None,
            lambda _, builder, __, values, relation=relation: builder.icmp_unsigned(
                relation, values[0], BYTES(None)
            ),
            StructType,
        )
    lower_builtin("getiter", VectorType)(_start)
    lower_builtin("iternext", _CursorType)(iternext_impl(RefType.UNTRACKED)(_advance))


_teach_numba()
