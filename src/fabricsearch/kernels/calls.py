"""Functions that only kernels call.

numba optimises a function and makes its machine code, with all that it calls, and then does so
again for each caller. That was half of the screen's compiling. A helper is only translated, and is
optimised once in each kernel that needs it.
"""

import inspect
from collections.abc import Callable
from functools import cache, cached_property
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from llvmlite import binding, ir
from numba import types
from numba.core.codegen import CodeLibrary
from numba.core.compiler import Flags, compile_extra
from numba.core.registry import cpu_target
from numba.extending import lower_builtin, type_callable

F = TypeVar("F", bound=Callable[..., Any])

WORD = ir.IntType(64)
BYTES = ir.IntType(8).as_pointer()


def helper(function: F) -> F:
    """Compile a function into the kernels that call it, once for all constant arguments.

    Its loops are not vectorised. Most make two or three turns, which that only slows down.
    """
    return _compiled(function, "noimplicitfloat")


def inlined(function: F) -> F:
    """A `helper` that is always pasted into its callers."""
    return _compiled(function, "noimplicitfloat", "alwaysinline")


def vectorised(function: F) -> F:
    """A `helper` whose loops are long and plain. It may call no other."""
    return _compiled(function, "noinline")


def primitive(typer: Callable[..., Any], emit: Callable[..., Any]) -> Callable[[F], F]:
    """Make a stub callable in kernels. `typer` gives its signature, and `emit` its instructions."""

    def define(stub: F) -> F:
        def resolve(*kinds: Any) -> Any:
            return typer(*map(types.unliteral, kinds))

        resolve.pysig = inspect.signature(stub)  # type: ignore[attr-defined]
        typed(stub, resolve, emit, types.VarArg(types.Any))
        return stub

    return define


def typed(function: Any, typer: Callable[..., Any], emit: Callable[..., Any], *kinds: Any) -> None:
    """Teach numba a function or an operator for some kinds of arguments."""
    type_callable(function)(lambda _: typer)
    lower_builtin(function, *kinds)(emit)


def call(context: Any, builder: Any, function: Any, kinds: Any, values: Any) -> Any:
    """Emit a call of a helper."""
    callee = context.typing_context.resolve_value_type(function)
    signature = callee.get_call_type(context.typing_context, tuple(kinds), {})
    return context.get_function(callee, signature)(builder, values)


def owned(access: Any, owner: str) -> None:
    """Promise that what a load or a store touches is never read as another owner's."""
    module = access.module
    alias = module.add_metadata([owner, module.add_metadata(["kernels"]), WORD(0)])
    access.set_metadata("tbaa", module.add_metadata([alias, alias, WORD(0)]))


class _Unoptimised(CodeLibrary):  # type: ignore[misc]
    """A helper's instructions, and what they call."""

    def __init__(self, name: str) -> None:
        super().__init__(cpu_target.target_context.codegen(), name)
        self.modules: list[Any] = []
        self.libraries: list[Any] = []
        self.helpers: list[_Unoptimised] = []
        self.symbol = ""

    def add_ir_module(self, module: Any) -> None:
        self.modules.append(module)

    def add_linking_library(self, library: Any) -> None:
        self.libraries.append(library)

    def paste_into(self, library: Any) -> None:
        """Link this function and its helpers into a library, each only once."""
        if isinstance(library, _Unoptimised):
            library.helpers.append(self)
        elif self not in (pasted := _pasted.setdefault(library, set())):
            pasted.add(self)
            for module in self._parsed:
                library.add_llvm_module(module.clone())
            library.get_function(
                self.symbol
            ).linkage = "linkonce_odr"  # It may go once it is inlined.
            for linked in self.libraries:
                library.add_linking_library(linked)
            for each in self.helpers:
                each.paste_into(library)

    @cached_property
    def _parsed(self) -> list[Any]:
        return [binding.parse_assembly(str(module)) for module in self.modules]

    def _refuse(self, *_: Any) -> None:
        raise NotImplementedError

    finalize = get_function = get_llvm_str = get_asm_str = _refuse


_pasted: WeakKeyDictionary[Any, set[_Unoptimised]] = WeakKeyDictionary()


def _compiled(function: F, *attributes: str) -> F:
    @cache
    def compiled(kinds: tuple[Any, ...]) -> Any:
        flags, library = Flags(), _Unoptimised(function.__name__)
        flags.no_compile = flags.no_cpython_wrapper = flags.no_cfunc_wrapper = flags.nrt = True
        flags.error_model, contexts = (
            "numpy",
            (cpu_target.typing_context, cpu_target.target_context),
        )
        result = compile_extra(*contexts, function, kinds, None, flags, {}, library)
        library.symbol = result.fndesc.mangled_name
        for attribute in attributes:
            library.modules[-1].get_global(library.symbol).attributes.add(attribute)
        return result

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        result = compiled(signature.args)
        result.library.paste_into(context.active_code_library)
        return context.call_internal(builder, result.fndesc, signature, values)

    return primitive(lambda *kinds: compiled(kinds).signature, emit)(function)
