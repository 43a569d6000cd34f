"""A node that keeps workers waiting far longer than the others do stands aside for a while."""

import math
from collections.abc import Sequence
from statistics import median

from fabricsearch.service.log.records import Presence
from fabricsearch.service.server.ownership.plan import Probation, node_of

_SLOW_S, _TIMES_THE_OTHERS = 0.25, 5
_STOLEN, _TIMES_AS_STOLEN, _UNTIL = 0.5, 2, 0.7
_LASTING_S = 4.0
"""Longer than a wait is remembered, so one pause is not enough."""
PROVEN_S = 12.0
"""A respite that only moves the queue elsewhere has ended by then."""


class Respite:
    """A server decides this for itself and says so in its heartbeat, so that all plan alike.

    Once relieved it looks well, so it comes back on trial, and stays away twice as long next time.
    In a cluster that is merely full, another then lags half as much, and it comes back at once.
    """

    def __init__(self) -> None:
        self.stands_aside = False
        self._term = Probation()
        self._lagged_s = 0.0
        self._wrong_since = math.inf

    def observe(
        self, lag_s: float | None, others: Sequence[Presence], now: float, stands_in: bool = False
    ) -> None:
        """`others` are those that are not relieved. If it `stands_in`, it has another's partition.

        A lag that began only then is not its own fault, and is not passed on.
        """
        if stands_in and not self.stands_aside:
            lag_s = self._lagged_s if self._wrong_since < now else None
        lags_s = [each.lag_s for each in others if each.lag_s is not None]
        if self.stands_aside:
            is_wrong = max(lags_s, default=0) >= self._lagged_s / 2
        else:
            most_s = max(_SLOW_S, _TIMES_THE_OTHERS * median(lags_s or [math.inf]))
            self._lagged_s = lag_s or 0
            is_wrong = self._lagged_s > most_s and not self._term.holds(now)
        self._wrong_since = min(self._wrong_since, now) if is_wrong else math.inf
        if now >= self._wrong_since + _LASTING_S:
            self.stands_aside, self._wrong_since = not self.stands_aside, math.inf
            if self.stands_aside:
                self._term.begin(now)
        self.stands_aside &= self._term.holds(now)


def is_starved(stolen_share: float, others: Sequence[Presence], was_starved: bool) -> bool:
    """Whether its host takes far more of its time than those of the other nodes do.

    That shows with no load too, so such a node is given nothing before it has kept anyone waiting.
    """
    usual = median([each.stolen_share for each in others] or [math.inf])
    return stolen_share > max(_STOLEN, _TIMES_AS_STOLEN * usual) * (_UNTIL if was_starved else 1)


def relieved(servers: Sequence[Presence]) -> set[str]:
    """The servers of the nodes on which one stands aside, up to half of the nodes if two remain.

    So two of five stay aside when a third dies. On a lone node, each server counts for itself.
    """
    place_of = node_of if len({node_of(each.owner) for each in servers}) > 1 else str
    places = {place_of(each.owner) for each in servers}
    slow = sorted({place_of(each.owner) for each in servers if each.stands_aside})
    spared = slow[: len(places) // 2 if len(places) > 2 else 0]
    return {each.owner for each in servers if place_of(each.owner) in spared}
