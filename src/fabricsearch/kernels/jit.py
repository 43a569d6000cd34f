"""Compile kernels with numba, once a machine."""

import contextlib
import hashlib
import os
import pickle
import re
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from numba.core import serialize
from numba.core.caching import FunctionCache, IndexDataCacheFile, UserProvidedCacheLocator
from platformdirs import user_cache_path

from fabricsearch.kernels.targets import runnable_targets

F = TypeVar("F", bound=Callable[..., Any])

_SAVE_WAIT_S = 30
_DIGEST_BYTES = 32
_LOCATORS = f"{__name__}._Anywhere,{__name__}._ReadOnly"
SHIPPED = Path(__file__).with_name("compiled")
"""The kernels that came in the wheel, laid out as a cache. It is only read."""
NEEDED: dict[str, Callable[[], None]] = {}
"""By the name of a variable, what must be done before any code that has it may run."""
_SOURCE_ROOT = Path(__file__).parents[2]
_IMPORT = re.compile(r"^ *from (fabricsearch[\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)
_MODULE = re.compile(rb"fabricsearch[\w.]*")

if numba.config.CPU_NAME is None:
    numba.config.CPU_NAME, numba.config.CPU_FEATURES = runnable_targets()[0], ""


def cache_root() -> Path:
    """Where compiled kernels are kept."""
    return Path(os.environ.get("FABRICSEARCH_CACHE") or user_cache_path("fabricsearch"))


def cache_is_writable() -> bool:
    with contextlib.suppress(OSError):
        cache_root().mkdir(parents=True, exist_ok=True)
        return os.access(cache_root(), os.W_OK)
    return False


def kernel(function: F) -> F:
    """Compile a function without fast-math, so that it gives the same bits everywhere."""
    return _compile(function, inline="never", nogil=True, no_cfunc_wrapper=True)


def bare_kernel(function: Callable[..., Any], **options: bool) -> Any:
    """A kernel that uses none of numba's arrays."""
    return _compile(function, _nrt=False, no_cfunc_wrapper=True, **options)


def inner_kernel(function: F) -> F:
    """A kernel that only kernels may call, and that neither makes an array nor returns a new one.

    It counts no array references, which can cost more than a small function's own work.
    """
    options = {"_nrt": False, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    return cast(F, numba.njit(error_model="numpy", forceinline=True, **options)(function))


class _Anywhere(UserProvidedCacheLocator):  # type: ignore[misc]
    """Leaves the source's path out of the cache's, so that every install of it shares kernels."""

    @classmethod
    def get_suitable_cache_subpath(cls, py_file: str) -> str:
        return "kernels"


class _ReadOnly(_Anywhere):
    """The last resort. Kernels are read if they are there, and otherwise compiled each time."""

    def ensure_cache_path(self) -> None:
        pass


class _CheckedFiles(IndexDataCacheFile):  # type: ignore[misc]
    """Each file ends in a digest. One that is damaged, stale or unreadable counts as missing."""

    def load(self, key: Any) -> Any:
        """An index that was made afresh may name a file that still holds other code."""
        its_key, code = super().load(key) or (None, None)
        return code if its_key == key else None

    def save(self, key: Any, code: Any) -> None:
        super().save(key, (key, code))

    def _load_index(self) -> Any:
        return self._load_data(self._index_name) or {}

    def _save_index(self, overloads: Any) -> None:
        self._save_data(self._index_name, overloads)

    def _load_data(self, name: str) -> Any:
        try:
            data = Path(self._data_path(name)).read_bytes()
        except OSError:
            return None
        body, digest = data[:-_DIGEST_BYTES], data[-_DIGEST_BYTES:]
        return pickle.loads(body) if digest == self._digest(name, body) else None

    def _save_data(self, name: str, value: Any) -> None:
        body = self._dump(value)
        with self._open_for_write(self._data_path(name)) as file:
            file.write(body + self._digest(name, body))

    def _digest(self, name: str, body: bytes) -> bytes:
        context = f"{name} {self._version} {self._source_stamp}"
        return hashlib.sha256(context.encode() + body).digest()


class _Cache(FunctionCache):  # type: ignore[misc]
    """One kernel's compiled code, apart for each version of the source of its arguments' types.

    A kernel may be given a type from a module that it does not import. Another release's index
    could then name a class that has gone, or hold code for fields that have changed places.
    """

    def load_overload(self, signature: Any, context: Any) -> Any:
        for root in SHIPPED, Path(self.cache_path).parents[1]:
            self._choose_index(signature, root)
            if (code := super().load_overload(signature, context)) is not None:
                _provide_for(code.library._get_module_for_linking())
                return code
        return None

    def save_overload(self, signature: Any, code: Any) -> None:
        # numba numbers a kernel's files without a lock, so two processes that save it for different
        # argument types could leave one's entry pointing at the other's code.
        from filelock import FileLock

        self._choose_index(signature, Path(self.cache_path).parents[1])
        with contextlib.suppress(OSError), FileLock(cache_root() / "saving.lock", _SAVE_WAIT_S):
            super().save_overload(signature, code)

    def _choose_index(self, signature: Any, root: Path) -> None:
        modules = {name.decode() for name in _MODULE.findall(serialize.dumps(signature))}
        name = f"{self._impl.filename_base}-{_fingerprint(*sorted(modules))}"
        stamp = self._impl.locator.get_source_stamp()
        folder = root.joinpath(*Path(self.cache_path).parts[-2:])
        self._cache_file = _CheckedFiles(str(folder), name, stamp)


def _provide_for(module: Any) -> None:
    for name, provide in NEEDED.items():
        try:
            module.get_global_variable(name)
        except NameError:
            continue
        provide()


def _compile(function: F, **options: Any) -> F:
    # numba checks only a kernel's own file, so it would keep a stale copy of a callee from another
    # file. Each module therefore caches under a digest of all the source that it can reach.
    compiled = numba.njit(error_model="numpy", **options)(function)
    config = numba.config
    previous = config.CACHE_DIR, config.CACHE_LOCATOR_CLASSES
    config.CACHE_DIR = str(cache_root() / _fingerprint(function.__module__))
    config.CACHE_LOCATOR_CLASSES = _LOCATORS
    try:
        if not config.DISABLE_JIT:
            compiled._cache = _Cache(function)
    finally:
        config.CACHE_DIR, config.CACHE_LOCATOR_CLASSES = previous
    return cast(F, compiled)


@cache
def _fingerprint(*modules: str) -> str:
    reached: set[str] = set()
    pending = list(modules)
    while pending:
        if (name := pending.pop()) not in reached:
            reached.add(name)
            pending += _imports(name)
    sources = "".join(name + _source(name) for name in sorted(reached))
    return hashlib.sha256(sources.encode()).hexdigest()[:16]


@cache
def _imports(module: str) -> list[str]:
    found = []
    for parent, names in _IMPORT.findall(_source(module)):
        found += [parent, *(f"{parent}.{child}" for child in re.findall(r"\w+", names))]
    return list(filter(_source, found))


@cache
def _source(module: str) -> str:
    path = _SOURCE_ROOT.joinpath(*module.split(".")).with_suffix(".py")
    return path.read_text(encoding="utf-8") if path.is_file() else ""
