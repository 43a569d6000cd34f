"""The instruction sets that kernels are compiled for.

numba would compile for the very model of processor, so that one machine's cache would be useless
on the next. These levels of the x86-64 psABI each cover many models.
"""

import platform
from collections.abc import Container

from llvmlite import binding

_V3 = ("avx", "avx2", "bmi", "bmi2", "f16c", "fma", "lzcnt", "movbe", "xsave")
_LEVELS = {
    "x86-64-v4": (*_V3, "avx512f", "avx512bw", "avx512cd", "avx512dq", "avx512vl"),
    "x86-64-v3": _V3,
}
_GENERIC = "generic"


def runnable_targets(features: Container[str] | None = None) -> list[str]:
    """Those that a processor can run, this one by default. The best is first."""
    if features is None:
        features = [name for name, has in binding.get_host_cpu_features().items() if has]
    levels = [name for name, needs in _LEVELS.items() if all(x in features for x in needs)]
    return [*levels, _GENERIC]


def pool_targets() -> list[str]:
    """This processor's, and those of any current one of its architecture."""
    levels = _LEVELS if platform.machine() == "x86_64" else ()
    return list(dict.fromkeys([runnable_targets()[0], *levels]))
