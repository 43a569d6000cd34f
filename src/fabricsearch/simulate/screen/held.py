"""Tuples of many arrays that stay in the kernels' own form between calls.

Passing an array in or out of a kernel takes about a microsecond, and a phase has a hundred.
"""

from typing import Any, Generic, TypeVar

from numba import types
from numba.experimental import structref
from numba.extending import intrinsic, overload

from fabricsearch.fabric.jit import kernel

T = TypeVar("T")


@structref.register
class HeldType(types.StructRef):  # type: ignore[misc]
    """Its one field is `value`."""


class Held(structref.StructRefProxy, Generic[T]):  # type: ignore[misc]
    """A reference to a value, which only kernels can read."""

    value: T


structref.define_boxing(HeldType, Held)


def hold(value: T) -> Held[T]:
    """For kernels: a reference that keeps the value's arrays alive."""
    held: Held[T] = object.__new__(Held)
    held.value = value
    return held


def lent(held: Held[T]) -> T:
    """For kernels: the value of one of their arguments, `uncounted`."""
    return held.value


def uncounted(arguments: T) -> T:
    """For kernels: some of their arguments, with arrays whose references are not counted.

    That makes them cheap to pass on. None of them, nor a view of one, may be returned or held.
    """
    return arguments


@kernel
def opened(held: Held[T]) -> T:
    """The value, for Python."""
    return held.value


@overload(hold)  # type: ignore[untyped-decorator]
def _hold(value: Any) -> Any:
    kind = HeldType([("value", value)])

    def compiled(value: Any) -> Any:
        held = structref.new(kind)
        held.value = value
        return held

    return compiled


@overload(lent, jit_options={"forceinline": True})  # type: ignore[untyped-decorator]
def _lent(held: Any) -> Any:
    def compiled(held: Any) -> Any:
        return _stripped(held)

    return compiled


@overload(uncounted, jit_options={"forceinline": True})  # type: ignore[untyped-decorator]
def _uncounted(arguments: Any) -> Any:
    def compiled(arguments: Any) -> Any:
        return _stripped(arguments)

    return compiled


@intrinsic  # type: ignore[untyped-decorator]
def _stripped(_: Any, given: Any) -> Any:
    is_held = isinstance(given, HeldType)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        def stripped(kind: Any, value: Any) -> Any:
            if isinstance(kind, types.Array):
                array = context.make_array(kind)(context, builder, value)
                array.meminfo, array.parent = array.meminfo.type(None), array.parent.type(None)
                return array._getvalue()
            for index, part in enumerate(kind if isinstance(kind, types.BaseTuple) else ()):
                field = stripped(part, builder.extract_value(value, index))
                value = builder.insert_value(value, field, index)
            return value

        [value] = arguments
        if is_held:
            value = structref._Utils(context, builder, given).get_data_struct(value).value
        return stripped(signature.return_type, value)

    return (given.field_dict["value"] if is_held else given)(given), generate
