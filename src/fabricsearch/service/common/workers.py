"""The worker agents that are connected to this server. Every agent connects to every server."""

from collections import Counter
from random import Random
from typing import NamedTuple

from fabricsearch.service.wire.outbox import Outbox
from fabricsearch.service.wire.protocol import Hello, Relay, Relayed, Simulators, ToWorker


class Connection(NamedTuple):
    hello: Hello
    outbox: Outbox[ToWorker]


class Workers:
    """Each agent's newest connection, by its name."""

    def __init__(self, seed: str = "") -> None:
        self.connections: dict[str, Connection] = {}
        self.versions: Counter[frozenset[tuple[str, str]]] = Counter()
        """How many open connections there are with each set of simulators."""
        self.evaluating: Counter[str] = Counter()
        """How many of users' evaluations this server has under way in each campaign."""
        self._random = Random(seed)

    def send(self, worker: str, message: ToWorker) -> None:
        """The message is lost if the worker has gone."""
        if connection := self.connections.get(worker):
            connection.outbox.put(message)

    def relay(self, sender: str, relay: Relay) -> None:
        """The others are drawn from those that run the sender's simulators."""
        others = []
        if relay.others > 0:
            alike = self.running(self.connections[sender].hello.simulators)
            others = [hello.worker for hello in alike if hello.worker != sender]
            others = self._random.sample(others, min(relay.others, len(others)))
        for worker in (*relay.to, *others):
            self.send(worker, Relayed(sender, relay.note))

    def running(self, simulators: Simulators) -> list[Hello]:
        return [c.hello for c in self.connections.values() if c.hello.simulators == simulators]

    def problem(self, simulators: Simulators) -> str | None:
        """Why a campaign that is pinned to these simulators gets less than all the workers."""
        total = self.versions.total()
        if others := total - self.versions[frozenset(simulators.items())]:
            return (
                f"{others} of {total} workers get none of this campaign's work, as"
                f" they do not run its simulator versions ({', '.join(simulators.values())})"
            )
        return None if self.connections else "waiting for a worker to connect"
