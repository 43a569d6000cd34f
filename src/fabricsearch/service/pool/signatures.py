"""The argument types with which Python calls each kernel, so that all can be compiled at once.

The list is only a hint: a kernel that it lacks or has wrong is compiled when it is first called.
After changing kernels' arguments, write it again: `python -m fabricsearch.service.pool.signatures`.
"""

import json
import pkgutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any, get_type_hints

import numba
import numpy as np
from numba import types
from numba.extending import is_jitted

from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.paths import path_lengths
from fabricsearch.kernels.portable import Int32s, Int64s
from fabricsearch.kernels.structs import StructType
from fabricsearch.simulate.fine.plan import COMPUTE, TaskGraph
from fabricsearch.simulate.fine.replay.queues import replay_queues
from fabricsearch.simulate.fine.routes.bundles import no_bundles
from fabricsearch.simulate.fine.routes.stand_ins import stand_in
from fabricsearch.simulate.proof import proof_digest, small_evaluator
from fabricsearch.simulate.result import Rivals
from fabricsearch.simulate.routing.ports import turns_of
from fabricsearch.simulate.screen.echoes import write_leaves_before
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.failures.growth import mark_reached
from fabricsearch.simulate.screen.healthy import find_circles, forget_routing
from fabricsearch.simulate.screen.worst.alike import write_remainder_keys
from fabricsearch.simulate.workload.costs import Floats

LIST = Path(__file__).with_name("signatures.jsonl")
_STRUCT, _RECORDS = "struct", "records"
_TYPES = {
    int: types.int64,
    float: types.float64,
    Int32s: types.int32[::1],
    Int64s: types.int64[::1],
    Floats: types.float64[::1],
}


def compile_listed(line: str) -> None:
    """Compile the kernel of one line of the list, into the cache."""
    name, arguments = json.loads(line)
    pkgutil.resolve_name(name).compile(tuple(map(from_json, arguments)))


def to_json(kind: Any) -> Any:
    """A type as `int64`, `int32 2 C` for an array, a list, {class: list} or {struct: class}.

    An array of aligned records is {records: [dimensions, fields]}.
    """
    if isinstance(kind, types.Array) and isinstance(kind.dtype, types.Record):
        return {_RECORDS: [kind.ndim, [field for field in kind.dtype.dtype.descr if field[0]]]}
    if isinstance(kind, types.Array):
        return f"{kind.dtype} {kind.ndim} {kind.layout}" + ("" if kind.mutable else " readonly")
    if isinstance(kind, StructType):
        return {_STRUCT: _name(kind.declared)}
    if isinstance(kind, types.BaseNamedTuple):
        return {_name(kind.instance_class): list(map(to_json, kind))}
    return list(map(to_json, kind)) if isinstance(kind, types.BaseTuple) else str(kind)


def from_json(value: Any) -> Any:
    """The inverse of `to_json`."""
    if isinstance(value, dict):
        [(name, fields)] = value.items()
        if name == _RECORDS:
            record = numba.from_dtype(np.dtype(list(map(tuple, fields[1])), align=True))
            return types.Array(record, fields[0], "C")
        if name == _STRUCT:
            return StructType(pkgutil.resolve_name(fields))
        return types.BaseTuple.from_types(list(map(from_json, fields)), pkgutil.resolve_name(name))
    if isinstance(value, list):
        return types.BaseTuple.from_types(list(map(from_json, value)))
    dtype, *array = value.split()
    scalar = types.none if dtype == "none" else numba.from_dtype(np.dtype(dtype))
    return types.Array(scalar, int(array[0]), array[1], "readonly" in array) if array else scalar


def _name(definition: Any) -> str:
    return f"{definition.__module__}:{definition.__name__}"


def _loaded() -> Iterator[str]:
    modules = [module for name, module in sys.modules.items() if name.startswith("fabricsearch")]
    for kernel in {
        value for module in modules for value in vars(module).values() if is_jitted(value)
    }:
        for signature in kernel.signatures:
            yield json.dumps([_name(kernel), list(map(to_json, signature))]) + "\n"


def call_every_kernel() -> None:
    """Those of the proof, those that only some wirings need, and those of path lengths."""
    proof_digest()
    load_seldom_kernels()
    path_lengths(build_graph(Genome((Attached(gbps=400, group=4),)), 4), 2)


def load_seldom_kernels() -> None:
    """Load the kernels that only some wirings need, and the proof does not."""
    small_evaluator("spray").prepare(Genome((Attached(200, 12, stride=4),)))  # Unjoined rails.
    evaluator = small_evaluator("spray")
    candidate = evaluator.prepare(
        Genome((Attached(200, 6, copies=2, stride=2), Upper(0, 200, 2, 2)))
    )
    evaluator.score(candidate, "screen", Rivals.of([(0, 0, 1e-9)]))  # It guesses at failures.
    job = evaluator.placed.packed[0]
    job.times_s(paces := np.ones((1, job.width)))
    job.floor_s(paces)
    seldom: list[Any] = [
        mark_reached,
        write_remainder_keys,
        write_leaves_before,
        find_circles,
        forget_routing,
        turns_of,
    ]
    for kernel in seldom:
        *hints, _ = get_type_hints(kernel.py_func).values()
        kernel.compile(tuple(_TYPES.get(hint) or StructType(hint) for hint in hints))
    bundles = no_bundles(0)
    stand_in(bundles, 1, np.ones(0, np.int64), bundles)
    one, time_s = np.ones(1, np.int32), np.ones(1)
    idle = TaskGraph(one * COMPUTE, time_s, one, np.zeros(2, np.int32), one)
    replay_queues(idle, np.ones((1, 1)), time_s, time_s, 0.0)


def current_list() -> str:
    """What the list should hold. Call it in a process that has loaded no kernel."""
    # Compiling would also load the kernels that only other kernels call, so a child does that.
    script = (
        "from fabricsearch.service.pool import kernels, signatures;"
        "kernels.with_kernels(signatures.call_every_kernel, 'fine')"
    )
    subprocess.run([sys.executable, "-c", script], check=True)
    call_every_kernel()
    # Those of the screen's engine, and those with the most arguments, take longest and start first.
    return "".join(sorted(_loaded(), key=lambda x: (_name(Engine) not in x, -len(x), x)))


if __name__ == "__main__":
    LIST.write_text(current_list())
