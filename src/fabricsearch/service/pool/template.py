"""What the evaluators' template does: it loads the kernels once, and passes the proof.

Forked evaluators start in a millisecond and share the compiled code's memory. The agent itself
never loads numba.
"""

import contextlib
import gc
import os
import pkgutil
import resource
import sys
from pathlib import Path
from typing import BinaryIO

from fabricsearch.service.pool.evaluator import EvaluatorLoop
from fabricsearch.service.pool.heap import tune_for_scoring
from fabricsearch.service.pool.job import Engine
from fabricsearch.service.pool.turns import Turns
from fabricsearch.service.system.frames import frame
from fabricsearch.service.system.template import Serve

_NICENESS = 5


def prepare(engine_name: str, memory_limit_bytes: int) -> Serve:
    """What each child does. It first says why the proof failed, or None."""
    for unused in ("matplotlib", "scipy"):  # igraph and numba load them, if they are installed.
        sys.modules[unused] = None  # type: ignore[assignment]
    turns, failure = Turns(), None
    gc.disable()  # Loading makes a million objects that last, and little garbage.
    try:
        engine: Engine = pkgutil.resolve_name(engine_name)(turns)
        engine.prove()
    except Exception as error:
        failure = f"{type(error).__name__}: {error}"
    gc.freeze()
    gc.enable()

    def evaluate(inward: BinaryIO, outward: BinaryIO) -> None:
        outward.write(frame(failure))
        outward.flush()
        if not failure:
            _limit_process(memory_limit_bytes)
            tune_for_scoring()
            EvaluatorLoop(inward, outward, engine, turns).run()

    return evaluate


def _limit_process(memory_limit_bytes: int) -> None:
    """Heartbeats and the store come first, for processor time and when memory runs out."""
    os.nice(_NICENESS)
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    with contextlib.suppress(ValueError):  # A lower limit is already in force.
        resource.setrlimit(resource.RLIMIT_DATA, (memory_limit_bytes, memory_limit_bytes))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
