"""Log what a worker's evaluators compute, and what the idle ones wait for."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Protocol

log = logging.getLogger(__name__)

_SAMPLE_S, _LINE_S = 0.023, 0.5


class MeteredPool(Protocol):
    """A pool that counts its evaluators' time."""

    steps_s: defaultdict[str, float]

    @property
    def idle(self) -> int: ...


async def log_time_use(pool: MeteredPool, waits: Callable[[int], Mapping[str, int]]) -> None:
    """At the level `debug`, each line has the core-seconds since the last. Waits are sampled."""
    sampled_at = logged_at = time.monotonic()
    waited_s = defaultdict[str, float](float)
    while log.isEnabledFor(logging.DEBUG):
        await asyncio.sleep(_SAMPLE_S)
        now = time.monotonic()
        for cause, evaluators in waits(pool.idle).items():
            waited_s[cause] += evaluators * (now - sampled_at)
        sampled_at = now
        if now >= logged_at + _LINE_S:
            shown = {"used_s": _rounded(pool.steps_s), "waited_s": _rounded(waited_s)}
            log.debug("time use", extra=shown)
            logged_at = now
            pool.steps_s.clear()
            waited_s.clear()


def _rounded(seconds: Mapping[str, float]) -> dict[str, float]:
    return {name: round(each, 3) for name, each in seconds.items() if each}
