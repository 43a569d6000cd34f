"""Time as the service measures it, and the terms of leases and claims."""

import asyncio
import contextlib
import math
from collections import deque

TICK_S = 0.1
RENEW_S = 1.0
"""How often a worker renews its leases and claims, and asks after what has had no answer."""
TERM_S = 5.0
"""How long a lease or a claim lasts without renewal."""
SHORT_TERM_S = 3.0
"""That of a search's lease, and of a claim that keeps a search waiting."""
RECONNECT_S = 1.5
"""How long it lasts after its worker's connection has closed."""
_EXCHANGE_S = 0.005
_AGENTS_A_STEP, _MOST_STEPS = 25, 5
_QUANTUM_A_STEP_S = 0.12
_COMMITS_PER_S, _FOLLOWS_PER_S, _NOTES_PER_S = 240, 400, 80
"""By all partitions, or all breeders, together."""
_LEAST_COMMIT_S, _LEAST_FOLLOW_S, _LEAST_NOTES_S = 0.02, 0.025, 0.5
_BULK_COMMITS = 3
_EASY_LAG_S, _RESTS_A_LAG, _LONGEST_REST_S = 0.03, 24, 4.0


def exchange_s(agents: int) -> float:
    """How often each of so many may speak: 5,000 times a second in all, but each at least 40."""
    return _EXCHANGE_S * min(_MOST_STEPS, max(1, math.ceil(agents / _AGENTS_A_STEP)))


def quantum_s(exchange_s: float) -> float:
    """How long an agent may serve one campaign alone, which takes few servers and so few frames.

    It grows with the number of agents, as `exchange_s` does, since their turns then overlap.
    """
    return _QUANTUM_A_STEP_S * max(0, exchange_s / _EXCHANGE_S - 1)


class Pace:
    """How often the store may be called. A call costs far more than the results in it."""

    def __init__(self) -> None:
        self.busy_partitions = self.campaigns = 0

    @property
    def commit_s(self) -> float:
        return max(_LEAST_COMMIT_S, self.busy_partitions / _COMMITS_PER_S)

    @property
    def bulk_s(self) -> float:
        """Between commits, and between reads of a log, while no search awaits the results."""
        return _BULK_COMMITS * self.commit_s

    @property
    def follow_s(self) -> float:
        """The least between a breeder's reads of its log."""
        return max(_LEAST_FOLLOW_S, self.campaigns / _FOLLOWS_PER_S)

    @property
    def notes_s(self) -> float:
        """Between a breeder's notes of its progress."""
        return max(_LEAST_NOTES_S, self.campaigns / _NOTES_PER_S)


class Clock:
    """Seconds during which this process was running.

    A process that was paused or starved has heard from nobody, and must not blame them for it.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._ticked_at = self._loop.time()
        self._counted_s = 0.0
        self._lags_s = deque([0.0], maxlen=3)

    @property
    def give_way_s(self) -> float:
        """A rest for work that can wait, while every turn of the event loop is long.

        One long turn, or a pause, gives none.
        """
        return min(_LONGEST_REST_S, _RESTS_A_LAG * max(0, min(self._lags_s) - _EASY_LAG_S))

    def now(self) -> float:
        return self._counted_s + min(self._loop.time() - self._ticked_at, 3 * TICK_S)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            self._lags_s.append(self._loop.time() - self._ticked_at - TICK_S)
            self._counted_s, self._ticked_at = self.now(), self._loop.time()


class Terms:
    """Decides when what a worker holds has lapsed."""

    def __init__(self) -> None:
        self._left: dict[str, tuple[float, bool]] = {}
        self.lag_s = 0.0
        """A renewal may have waited so long in the server's queue. The worker is not to blame."""

    def left(self, worker: str, now: float, for_good: bool = False) -> None:
        """Note that the worker's connection has closed, or that it has said that it leaves."""
        self._left = {w: left for w, left in self._left.items() if now < left[0] + TERM_S}
        self._left[worker] = now, for_good

    def lapsed(self, worker: str, renewed_at: float, now: float, term_s: float = TERM_S) -> bool:
        left_at, for_good = self._left.get(worker, (-1.0, False))
        now -= self.lag_s
        return for_good or now > renewed_at + term_s or renewed_at <= left_at < now - RECONNECT_S


async def wait(event: asyncio.Event, timeout_s: float) -> None:
    """Wait until the event is set or the time is up, and clear it."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    event.clear()
