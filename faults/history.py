"""A record, indexed for the checker."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from itertools import accumulate
from typing import Any, TypeVar

from faults.record import (
    Acknowledged,
    Entry,
    Evaluation,
    FinalLog,
    Front,
    Listing,
    Lookup,
    Marked,
    Removal,
    Row,
    Stream,
)

Kind = TypeVar("Kind", bound=Entry)
BUDGETED = ("search", "textbook")


class Log:
    """One campaign's final results: the truth that everything said earlier must agree with."""

    def __init__(self, rows: Iterable[Row]) -> None:
        self.rows = sorted(rows, key=lambda row: row.position)
        self.by_key = {(row.stage, row.key): row for row in self.rows}
        self._positions = [row.position for row in self.rows]
        self.by_stage: dict[str, list[Row]] = defaultdict(list)
        for row in self.rows:
            self.by_stage[row.stage].append(row)
        self._failed = [row for row in self.rows if row.scores is None]
        self.firsts: dict[str, Row] = {}
        """Each key's first bound or screen."""
        for row in self.rows:
            if row.stage in ("bound", "screen"):
                self.firsts.setdefault(row.key, row)
        self._spent = [row.position for row in self.firsts.values() if row.source in BUDGETED]

    def between(self, after: int, upto: int) -> list[Row]:
        return self.rows[bisect_right(self._positions, after) : bisect_right(self._positions, upto)]

    def count(self, stage: str, upto: int) -> int:
        return bisect_right(self.by_stage[stage], upto, key=lambda row: row.position)

    def failed(self, upto: int, stages: Container[str]) -> int:
        return sum(row.position <= upto and row.stage in stages for row in self._failed)

    def spent(self, upto: int) -> int:
        return bisect_right(self._spent, upto)

    def wirings(self, upto: int) -> int:
        return sum(row.position <= upto for row in self.firsts.values())

    def position_of(self, stage: str, count: int) -> int:
        """The position at which a stage had so many results, or that of its last."""
        count = min(count, len(self.by_stage[stage]))
        return self.by_stage[stage][count - 1].position if count else 0


class History:
    """`skew_s` is the most by which the clocks of two recording machines may differ."""

    def __init__(self, events: Iterable[Entry], skew_s: float = 0.0) -> None:
        self.skew_s = skew_s
        self.events = sorted(events, key=lambda event: event.answered)
        self._by_kind: dict[type, list[Any]] = {}
        self.logs: dict[str, Log] = defaultdict(lambda: Log([]))
        self.logs.update({final.campaign: Log(final.rows) for final in self.all(FinalLog)})
        self._removals = {(r.campaign, r.deleting, r.confirmed): r.sent for r in self.all(Removal)}
        told: dict[tuple[str, str], list[tuple[float, int]]] = defaultdict(list)
        for ack in self.all(Acknowledged):
            screen = self.logs[ack.campaign].by_key.get(("screen", ack.key))
            if ack.stage == "bound" and screen and screen.position == ack.position:
                ack.stage = "screen"  # That answers whoever would be content with a bound.
            told[ack.campaign, ack.stage].append((ack.answered, ack.position))
        for event, row in self.shown():
            told[event.campaign, row.stage].append((event.answered, row.position))
        self._times, self._highest = {}, {}
        for name, pairs in told.items():
            times, positions = zip(*sorted(pairs), strict=True)
            self._times[name], self._highest[name] = times, list(accumulate(positions, max))

    def without_unread_campaigns(self) -> "History":
        """Leave out the campaigns whose final logs a stalled run never came to read.

        All of their results would look lost. Such a record breaks `resumes` all the same.
        """
        if self.all(Listing):
            return self
        read = {None, *(final.campaign for final in self.all(FinalLog))}
        events = (each for each in self.events if getattr(each, "campaign", None) in read)
        return History(events, self.skew_s)

    def all(self, kind: type[Kind]) -> list[Kind]:
        """The events of a kind, in the order of their answers."""
        if kind not in self._by_kind:
            self._by_kind[kind] = [event for event in self.events if isinstance(event, kind)]
        return self._by_kind[kind]

    def shown(self) -> Iterator[tuple[Front | Marked | Stream | Lookup | Evaluation, Row]]:
        """Every result that a client was shown."""
        for event in self.events:
            match event:
                case Front(members=rows) | Marked(rows=rows) | Stream(rows=rows):
                    yield from ((event, row) for row in rows)
                case Lookup(row=Row() as row) | Evaluation(row=row):
                    yield event, row

    def removed_at(self, campaign: str, *, deleting: bool, confirmed: bool = False) -> float:
        """When its archiving or deletion was begun, or confirmed. Infinity for never."""
        return self._removals.get((campaign, deleting, confirmed), math.inf)

    def told_before(self, campaign: str, stage: str, time: float) -> int:
        """The highest position of which anybody had been told before a time, or 0."""
        earlier = bisect_left(self._times.get((campaign, stage), ()), time - self.skew_s)
        return self._highest[campaign, stage][earlier - 1] if earlier else 0
