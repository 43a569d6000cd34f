"""What this machine, or the container in it, lets the service use."""

import contextlib
import math
import os
import resource
from pathlib import Path

import psutil

_LEAST_MEMORY_BYTES = 8 * 2**30
_CGROUP = Path("/sys/fs/cgroup")


def usable_cores() -> int:
    """The cores that this process may run on, within its container's quota."""
    cores = (
        len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    )
    with contextlib.suppress(OSError, ValueError):
        quota, period = map(int, (_CGROUP / "cpu.max").read_text().split())
        return min(cores, math.ceil(quota / period))
    return cores


def allow_more_open_files() -> None:
    """Up to the hard limit. The usual soft one, 1,024, is too few for many callers or cores."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):  # macOS may name a limit that it does not grant.
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def default_memory_limit_bytes() -> int:
    """What one evaluator may use: half of the machine's, or up to 8 GiB if that is more."""
    total: int = psutil.virtual_memory().total
    with contextlib.suppress(OSError, ValueError):
        total = min(total, int((_CGROUP / "memory.max").read_text()))
    return max(total // 2, min(total, _LEAST_MEMORY_BYTES))
