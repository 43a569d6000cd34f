"""Place a breeder's copies on workers, and notice when one is lost. It has no clock."""

import math
from collections import Counter
from dataclasses import dataclass
from zlib import crc32

from fabricsearch.service.common.timing import RENEW_S
from fabricsearch.service.wire.protocol import EVALUATORS_A_COPY, Ask, Order, Proposed

_PRESENT_S = 10.0
"""A worker counts as there for this long after it last asked for tasks."""
_IDLE_S = 1.2 * RENEW_S
"""A worker that waits for tasks says so again within this long."""
_FIRST_ANSWER_S, _ANSWER_S = 20.0, 6.0
_SILENT_S = 4.0
"""A worker that last asked so long before another may have vanished along with a lost copy's."""
_SHUNNED_S = 60.0
"""For so long after it has lost a copy, a worker comes after the others."""


@dataclass(eq=False)
class Channel:
    """To one copy on one worker, with one order at a time. A lost message loses the copy."""

    name: str
    worker: str
    is_light: bool = False
    """A learner takes a small part of the time that its copies do, so it needs no room."""
    orders: int = 0
    sent_at: float = 0
    is_awaited: bool = False
    is_lost: bool = False
    reply: bytes = b""


class Hosts:
    """The workers that have asked for tasks lately, and the channels to them."""

    def __init__(self, campaign: str, run: str) -> None:
        self.now = 0.0
        self._campaign, self._run = campaign, run
        self._workers: dict[str, tuple[int, float]] = {}
        """Each one's evaluators, and when it last asked."""
        self._idle: dict[str, tuple[int, float]] = {}
        self._lost_at: dict[str, float] = {}
        self._channels: dict[str, Channel] = {}
        self._opened = 0
        self._orders: list[tuple[str, Order]] = []

    def heard(self, worker: str, ask: Ask) -> None:
        if ask.evaluators > 0:
            self._workers[worker] = ask.evaluators, self.now
            self._idle[worker] = min(ask.idle, ask.evaluators), self.now

    def gone(self, worker: str) -> None:
        self._workers.pop(worker, None)
        self._idle.pop(worker, None)
        for channel in [each for each in self._channels.values() if each.worker == worker]:
            self.close(channel)

    def receive(self, worker: str, proposed: Proposed) -> None:
        channel = self._channels.get(proposed.copy)
        if not (channel and channel.is_awaited and channel.worker == worker):
            return
        if not proposed.body:
            self._lose(channel)
        elif proposed.order == channel.orders:
            channel.is_awaited, channel.reply = False, proposed.body

    def expire(self, lag_s: float = 0) -> None:
        """Give up the copies whose answers are overdue by more than our own lag."""
        for channel in list(self._channels.values()):
            most_s = _ANSWER_S if channel.orders > 1 else _FIRST_ANSWER_S
            if channel.is_awaited and self.now > channel.sent_at + most_s + lag_s:
                self._workers.pop(channel.worker, None)
                self._lose(channel)

    def capacity(self) -> int:
        """For how many copies the workers have evaluators."""
        self._workers = {w: x for w, x in self._workers.items() if self.now < x[1] + _PRESENT_S}
        return sum(count for count, _ in self._workers.values()) // EVALUATORS_A_COPY

    def idle(self) -> int:
        """The evaluators that have just had nothing to do."""
        self._idle = {w: x for w, x in self._idle.items() if self.now < x[1] + _IDLE_S}
        return sum(count for count, _ in self._idle.values())

    def room(self) -> int:
        """For how many more copies."""
        return self.capacity() - sum(not channel.is_light for channel in self._channels.values())

    def open(self, is_light: bool = False) -> Channel | None:
        """On the live worker with the fewest for its size. Ties differ between campaigns."""
        if (self.room() <= 0 and not is_light) or not self._workers:
            return None
        self._opened += 1
        name = f"{self._run}-{self._opened}"
        held = Counter(channel.worker for channel in self._channels.values())
        latest = max(asked_at for _, asked_at in self._workers.values())
        self._lost_at = {w: at for w, at in self._lost_at.items() if self.now < at + _SHUNNED_S}

        def load(worker: str) -> tuple[bool, float, float, int]:
            evaluators, asked_at = self._workers[worker]
            lot = crc32(f"{self._campaign} {name} {worker}".encode()) * 2654435761 % 2**32
            lost_at = self._lost_at.get(worker, -math.inf)
            return asked_at < latest - _SILENT_S, lost_at, (held[worker] + 1) / evaluators, lot

        channel = self._channels[name] = Channel(name, min(self._workers, key=load), is_light)
        return channel

    def close(self, channel: Channel) -> None:
        """Its worker ends the copy once that has had no order for a while."""
        channel.is_lost = True
        self._channels.pop(channel.name, None)

    def send(self, channel: Channel, body: bytes) -> None:
        channel.orders += 1
        channel.sent_at, channel.is_awaited = self.now, True
        order = Order(self._campaign, channel.name, channel.orders, body)
        self._orders.append((channel.worker, order))

    def take_orders(self) -> list[tuple[str, Order]]:
        """The orders sent since the last call, with their workers."""
        orders, self._orders = self._orders, []
        return orders

    def _lose(self, channel: Channel) -> None:
        self._lost_at[channel.worker] = self.now
        self.close(channel)
