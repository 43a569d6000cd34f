"""The worker agents that are connected to this server. Every agent connects to every server."""

import contextlib
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.service.wire.outbox import Outbox
from fabricsearch.service.wire.protocol import Hello, Relay, Relayed, Routes, ToWorker
from fabricsearch.store.base import Guard

_REFUSAL_SHOWN_S = 10
"""A worker that was refused tries again well within this time."""
NO_WORKER = "waiting for a worker to connect"
TASKS_ARE_OUT = "waiting for the tasks that workers already have to be scored and saved"
ALL_BUSY = "waiting for workers, which are all busy: teams take turns, as do a team's campaigns"
_UNSERVED_S = 120
"""Work that found no worker counts as waiting for so long, since a pool's scaler looks seldom."""
_WAITS_KEPT, _WAITS_KEPT_S = 256, 3.0


class Connection(NamedTuple):
    hello: Hello
    outbox: Outbox[ToWorker]
    only_teams: frozenset[str] = frozenset()
    """If its token names any, it reaches only their campaigns."""
    token: Callable[[], Guard] | None = None
    """Gives the guard that holds until its token is revoked."""

    def serves(self, team: str) -> bool:
        return not self.only_teams or team in self.only_teams

    def send_routes(self, routes: Routes) -> None:
        if self.only_teams:
            own = {name: each for name, each in routes.campaigns.items() if self.serves(each.team)}
            routes = replace(routes, campaigns=own)
        self.outbox.put(routes)


class Workers:
    """Each agent's newest connection, by its name."""

    def __init__(self, seed: str = "") -> None:
        self.connections: dict[str, Connection] = {}
        self.evaluating: Counter[str] = Counter()
        """How many of users' evaluations this server has under way in each campaign."""
        self.scores_wanted: Counter[str] = Counter()
        """By team, how many scores its users wait for at this server."""
        self._unserved_at: dict[str, float] = {}
        self.lag_s = 0.0
        """How long their frames now wait for their turn here."""
        self._waits: deque[tuple[float, float]] = deque(maxlen=_WAITS_KEPT)
        self._random = Random(seed)
        self._refusal, self._refused_at = "", -math.inf

    def send(self, worker: str, message: ToWorker) -> None:
        """The message is lost if the worker has gone."""
        if connection := self.connections.get(worker):
            connection.outbox.put(message)

    def relay(self, sender: str, relay: Relay) -> None:
        """Notes hold a campaign's wirings, so they pass only between workers of the same teams."""
        teams, others = self.connections[sender].only_teams, []
        if relay.others > 0:
            alike = (name for name, each in self.connections.items() if each.only_teams == teams)
            others = [worker for worker in alike if worker != sender]
            others = self._random.sample(others, min(relay.others, len(others)))
        for worker in (*relay.to, *others):
            if (connection := self.connections.get(worker)) and connection.only_teams == teams:
                connection.outbox.put(Relayed(sender, relay.note))

    def serving(self, team: str) -> list[Hello]:
        return [each.hello for each in self.connections.values() if each.serves(team)]

    def by_rights(self) -> dict[frozenset[str], list[str]]:
        """The workers' names, by the teams to which they are limited."""
        names = defaultdict[frozenset[str], list[str]](list)
        for name, connection in self.connections.items():
            names[connection.only_teams].append(name)
        return names

    @contextlib.contextmanager
    def wanting(self, team: str) -> Iterator[None]:
        self.scores_wanted[team] += 1
        try:
            yield
        finally:
            self.scores_wanted -= Counter([team])

    def note_wait(self, waited_s: float, now: float) -> None:
        self._waits.append((now, waited_s))

    def usual_wait_s(self, now: float) -> float | None:
        """The upper quartile of workers' latest waits for this server's answer to a claim.

        One that runs in bursts answers over half of them at once, since its answers bring more.
        """
        recent_s = sorted(waited_s for at, waited_s in self._waits if now < at + _WAITS_KEPT_S)
        return recent_s[3 * len(recent_s) // 4] if recent_s else None

    def found_none(self, team: str, now: float) -> None:
        self._unserved_at[team] = now

    def users_backlog(self, now: float) -> dict[str, int]:
        """`scores_wanted`, and one for each team that was lately refused and has no worker yet."""
        for team, at in list(self._unserved_at.items()):
            if now > at + _UNSERVED_S or self.serving(team):
                del self._unserved_at[team]
        return dict(self.scores_wanted | Counter(self._unserved_at.keys()))

    def refused(self, why: str, now: float) -> None:
        self._refusal, self._refused_at = why, now

    def problem(self, team: str, now: float) -> str | None:
        """Why a team's campaigns get less than all the workers."""
        if now < self._refused_at + _REFUSAL_SHOWN_S:
            return f"a worker is refused: {self._refusal}"
        if any(each.serves(team) for each in self.connections.values()):
            return None
        return NO_WORKER + " that serves this team" * bool(self.connections)
