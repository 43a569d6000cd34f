"""Limits on the memory and the processor time of one piece of work in a child process."""

import contextlib
import resource
import signal
from collections.abc import Iterator
from typing import NamedTuple

import psutil

OUT_OF_TIME = -signal.SIGPROF
OUT_OF_MEMORY = -signal.SIGABRT
"""Exit codes. Compiled code that cannot raise MemoryError aborts."""


class Limits(NamedTuple):
    memory_bytes: int
    """On top of what the process has."""
    cpu_s: float
    copies: int = 0
    """It gets so many times its input's size as well."""

    def for_input(self, size_bytes: int) -> "Limits":
        return Limits(self.memory_bytes + self.copies * size_bytes, self.cpu_s)

    @contextlib.contextmanager
    def applied(self) -> Iterator[None]:
        """Past the first, allocations fail. Past the second, the kernel ends the process."""
        before = resource.getrlimit(resource.RLIMIT_DATA)
        most_bytes = getattr(psutil.Process().memory_info(), "data", 0) + self.memory_bytes
        if before[0] == resource.RLIM_INFINITY or most_bytes < before[0]:
            resource.setrlimit(resource.RLIMIT_DATA, (most_bytes, before[1]))
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.setitimer(signal.ITIMER_PROF, self.cpu_s)
        try:
            yield
        finally:
            signal.setitimer(signal.ITIMER_PROF, 0)
            resource.setrlimit(resource.RLIMIT_DATA, before)

    def refusal(self, exit_code: int) -> str | None:
        """What to tell the sender, if a limit ended its work."""
        needs = {
            OUT_OF_TIME: f"{self.cpu_s:g} s of processor time",
            OUT_OF_MEMORY: f"{self.memory_bytes // 2**20:,} MiB of memory",
        }
        limit = needs.get(exit_code)
        return limit and f"This input needs more than the {limit} that a server gives it."
