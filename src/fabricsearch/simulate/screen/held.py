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
    """For kernels: the value, with arrays whose references are not counted.

    That makes them cheap to pass on. None of them, nor a view of one, may be returned or held.
    """
    return held.value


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
        return _uncounted(held)

    return compiled


@intrinsic  # type: ignore[untyped-decorator]
def _uncounted(_: Any, held: Any) -> Any:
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

        fields = structref._Utils(context, builder, held).get_data_struct(arguments[0])
        return stripped(signature.return_type, fields.value)

    return held.field_dict["value"](held), generate
