"""How much of the processor time that this virtual machine wants is taken by its host."""

import asyncio
from collections import deque
from collections.abc import Callable

import psutil

_LOOK_S, _LOOKS = 0.5, 10
_LEAST_WANTED_S = 0.5
"""Less than this shows nothing, since the kernel counts in hundredths."""


def _stolen_and_wanted_s() -> tuple[float, float]:
    times = psutil.cpu_times()
    stolen_s = getattr(times, "steal", 0.0)
    return stolen_s, stolen_s + times.user + times.nice + times.system


async def watch_stolen_time(tell: Callable[[float], None]) -> None:
    """Tell the share over the last five seconds, twice a second."""
    looks = deque([_stolen_and_wanted_s()], maxlen=_LOOKS + 1)
    while True:
        await asyncio.sleep(_LOOK_S)
        looks.append(_stolen_and_wanted_s())
        stolen_s, wanted_s = (last - first for first, last in zip(looks[0], looks[-1], strict=True))
        if len(looks) > _LOOKS and wanted_s >= _LEAST_WANTED_S:
            tell(round(stolen_s / wanted_s, 2))
