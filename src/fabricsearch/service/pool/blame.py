"""Tell a task that killed its evaluator from one that was merely there."""

import signal

from fabricsearch.service.common.errors import SIGNALLED
from fabricsearch.service.pool.events import OUT_OF_MEMORY, OUT_OF_TIME
from fabricsearch.service.system.template import Ending

_OWN_SIGNALS = {signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGABRT}


def own_fault(ending: Ending, memory_limit_bytes: int) -> str | None:
    """What the task did to its evaluator, or None if something else ended it.

    The kernel's out-of-memory killer and an operator send the same signal. A task is blamed for it
    only if its evaluator had grown to half the limit, and not because the machine was crowded.
    """
    number = -ending.exit_code
    if number <= 0:
        return f"ended its evaluator with status {ending.exit_code}"
    if number == signal.SIGPROF:
        return OUT_OF_TIME
    if number in _OWN_SIGNALS:
        return f"{SIGNALLED} {signal.Signals(number).name}"
    if number == signal.SIGKILL and ending.peak_bytes > memory_limit_bytes / 2:
        return OUT_OF_MEMORY
    return None
