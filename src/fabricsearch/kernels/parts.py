"""Large helpers that are compiled and cached by themselves, and called through a pointer.

A `helper` is compiled again into each kernel that needs it, by one core. Parts and their callers
can all be compiled at once, and each only once. See journal/compiling-in-parts.md.
"""

import ctypes
from collections.abc import Callable
from functools import cached_property
from typing import Any, get_type_hints

from llvmlite import binding
from numba import types
from numba.core import cgutils

from fabricsearch.kernels.calls import BYTES, F, primitive
from fabricsearch.kernels.jit import NEEDED, bare_kernel
from fabricsearch.kernels.structs import kind_of

PARTS: list["Part"] = []


class Part:
    """Its pointer is set whenever a caller is compiled or loaded, unless that will never run."""

    are_linked = True

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function, self._pointer = function, ctypes.c_void_p()
        self._symbol = f"{function.__module__}.{function.__name__}.pointer"
        binding.add_symbol(self._symbol, ctypes.addressof(self._pointer))
        NEEDED[self._symbol] = self._link
        PARTS.append(self)

    @cached_property
    def signature(self) -> Any:
        """It is as annotated, so a caller need not wait for it."""
        *arguments, result = get_type_hints(self._function, include_extras=True).values()
        return (types.none if result is type(None) else kind_of(result))(*map(kind_of, arguments))

    def compile(self) -> None:
        """Compile it into the cache, or load it from there."""
        if not self._pointer:
            compiled = self._compiled = bare_kernel(self._function, no_cpython_wrapper=True)
            compiled.compile(self.signature)
            code = compiled.overloads[self.signature.args]
            self._pointer.value = code.library.get_pointer_to_function(code.fndesc.llvm_func_name)

    def emit_call(self, context: Any, builder: Any, signature: Any, values: Any) -> Any:
        """Its exceptions become the caller's."""
        self._link()
        convention, kinds = context.call_conv, (signature.return_type, signature.args)
        pointer = builder.load(context.get_c_value(builder, BYTES, self._symbol))
        callee = builder.bitcast(pointer, convention.get_function_type(*kinds).as_pointer())
        status, result = convention.call_function(builder, callee, *kinds, values)
        with cgutils.if_unlikely(builder, status.is_error):
            convention.return_status_propagate(builder, status)
        return result

    def _link(self) -> None:
        if Part.are_linked:
            self.compile()


def separate(function: F) -> F:
    """A `helper` that takes seconds to compile. It may take numbers, structs and vectors."""
    own = Part(function)
    return primitive(lambda *_: own.signature, own.emit_call)(function)
