"""What this machine, or the container in it, lets the service use."""

import contextlib
import math
import os
import resource
from collections.abc import Iterator
from pathlib import Path

import psutil

_LEAST_MEMORY_BYTES = 8 * 2**30
_CGROUP = Path("/sys/fs/cgroup")
_OWN_GROUPS = Path("/proc/self/cgroup")


def usable_cores() -> int:
    """The cores that this process may run on, within its container's or job's quota."""
    cores = (
        len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    )
    quotas = *_limits("", "cpu.max"), *_limits("cpu", "cpu.cfs_quota_us", "cpu.cfs_period_us")
    return min([cores, *(math.ceil(quota / period) for quota, period in quotas)])


def allow_more_open_files() -> None:
    """Up to the hard limit. The usual soft one, 1,024, is too few for many callers or cores."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):  # macOS may name a limit that it does not grant.
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def default_memory_limit_bytes() -> int:
    """What one evaluator may use: half of the machine's, or up to 8 GiB if that is more."""
    limits = *_limits("", "memory.max"), *_limits("memory", "memory.limit_in_bytes")
    total: int = min([psutil.virtual_memory().total, *(limit for (limit,) in limits)])
    return max(total // 2, min(total, _LEAST_MEMORY_BYTES))


def _limits(controller: str, *files: str) -> Iterator[list[int]]:
    """The files' numbers, for each cgroup around this process that sets them.

    Version 2 has one hierarchy, whose controller has no name.
    """
    own = Path()
    with contextlib.suppress(OSError):
        for line in _OWN_GROUPS.read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if controller in controllers.split(","):
                own = Path(path.lstrip("/"))
    for group in (own, *own.parents):
        with contextlib.suppress(OSError):
            words = " ".join((_CGROUP / controller / group / x).read_text() for x in files).split()
            if words and all(map(str.isdecimal, words)):  # No limit is `max` or -1.
                yield list(map(int, words))
