"""The worker agents that are connected to this server. Every agent connects to every server."""

import math
from collections import Counter
from random import Random
from typing import NamedTuple

from fabricsearch.service.wire.outbox import Outbox
from fabricsearch.service.wire.protocol import Hello, Relay, Relayed, ToWorker

_REFUSAL_SHOWN_S = 10
"""A worker that was refused tries again well within this time."""


class Connection(NamedTuple):
    hello: Hello
    outbox: Outbox[ToWorker]


class Workers:
    """Each agent's newest connection, by its name."""

    def __init__(self, seed: str = "") -> None:
        self.connections: dict[str, Connection] = {}
        self.evaluating: Counter[str] = Counter()
        """How many of users' evaluations this server has under way in each campaign."""
        self._random = Random(seed)
        self._refusal, self._refused_at = "", -math.inf

    def send(self, worker: str, message: ToWorker) -> None:
        """The message is lost if the worker has gone."""
        if connection := self.connections.get(worker):
            connection.outbox.put(message)

    def relay(self, sender: str, relay: Relay) -> None:
        others = []
        if relay.others > 0:
            others = [worker for worker in self.connections if worker != sender]
            others = self._random.sample(others, min(relay.others, len(others)))
        for worker in (*relay.to, *others):
            self.send(worker, Relayed(sender, relay.note))

    def refused(self, why: str, now: float) -> None:
        self._refusal, self._refused_at = why, now

    def problem(self, now: float) -> str | None:
        """Why campaigns get less than all the workers."""
        if now < self._refused_at + _REFUSAL_SHOWN_S:
            return f"a worker is refused: {self._refusal}"
        return None if self.connections else "waiting for a worker to connect"
