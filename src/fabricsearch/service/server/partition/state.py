"""What a partition knows of one campaign."""

import logging
import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct

from fabricsearch.service.log.batch import ROW, ROW_FIELDS, SOURCES, Batch, compressed
from fabricsearch.service.log.lane import Landed, rows_of
from fabricsearch.service.log.records import Control
from fabricsearch.service.wire.protocol import Answer, Stored, Submit, ToPartition
from fabricsearch.simulate.result import ALL_STAGES, SCREENS, Scores, Stage, is_sound
from fabricsearch.store.base import Entry, Guard

log = logging.getLogger(__name__)

_IDENTITY = slice(0, 17)
_POSITION = slice(17, 25)
_ATTEMPT = slice(25, 33)
_SCORES = slice(33, 57)
_SOURCE = 65
_REUSED = SOURCES.index("reused")
_SCREEN, _BOUND = (bytes((ALL_STAGES.index(stage),)) for stage in SCREENS)
_ORDER = bytes((ALL_STAGES.index("order"),))


class ControlGuard(NamedTuple):
    """A campaign's control record, and the guard that holds while it is unchanged."""

    record: Control
    guard: Guard

    def admits(self, user: bool, leased_at: int | None = None) -> bool:
        """A resumed search has kept no room in its budget for leases from before it stopped."""
        is_current = leased_at is None or leased_at >= self.record.resumed
        is_open = not (self.record.archived or self.record.closed)
        return (self.record.state == "running" and is_current) or (user and is_open)


class Holder(Struct, frozen=True, gc=False):
    """Who has claimed a key."""

    worker: str
    attempt: int
    renewed_at: float


class Unchecked(NamedTuple):
    """A result that is saved only if what the store has at `key` `admits` it.

    That is the cable list that it names, or a user's request once the campaign has stopped.
    """

    key: bytes
    worker: str
    submit: Submit
    refusal: Answer
    token: Guard | None
    admits: Callable[[Sequence[Entry]], bool] = bool


class Pending(Struct, frozen=True, gc=False):
    """A result that is not yet saved, and the attempts that will be told when it is."""

    row: bytes
    line: bytes
    user: Unchecked | None
    waiters: dict[int, str]
    leased_at: int | None
    token: Guard | None
    """Holds until the token of the worker that sent it is revoked."""


@dataclass
class CampaignState:
    """Saved rows, claims and pending results, each by stage and key.

    Until it is saved, a bound goes by its screen's, so the two are never under way at once.
    """

    used_at: float
    control: ControlGuard | None = None
    is_running: bool = False
    """By its control record."""
    stale: bool = True
    """While the control record must be read again, messages wait."""
    has_lane: bool = False
    """Whether `saved` holds the whole lane."""
    offers: Collection[str] = ()
    """If there are any, a result must name one of these."""
    waiting: dict[tuple[type, int], tuple[str, ToPartition, Guard | None]] = field(
        default_factory=dict
    )
    saved: dict[bytes, bytes] = field(default_factory=dict)
    claims: dict[bytes, Holder] = field(default_factory=dict)
    pending: dict[bytes, Pending] = field(default_factory=dict)
    asked: set[bytes] = field(default_factory=set)
    """The keys that the store has shown, of users' lists and of requests that are unanswered."""
    next_sequence: int = 1
    repeated: int = 0
    disagreements: int = 0
    totals_saved: tuple[int, int] = (0, 0)
    counted: set[int] = field(default_factory=set)
    """Attempts that `repeated` already allows for."""
    compared: set[int] = field(default_factory=set)

    def load(self, landed: list[Landed]) -> None:
        """Take in batches that earlier owners wrote."""
        rows = rows_of(landed).view(f"V{ROW.itemsize}").tolist()
        self.saved.update({row[_IDENTITY]: row for row in rows})
        if landed:
            last = landed[-1]
            self.next_sequence = last.sequence + 1
            self.repeated, self.disagreements = last.batch.repeated, last.batch.disagreements
            self.totals_saved = self.totals()

    def totals(self) -> tuple[int, int]:
        return self.repeated, self.disagreements

    def answering(self, identity: bytes, stage: Stage) -> bytes | None:
        """The saved row that makes a result of the stage needless. A screen does for a bound."""
        row = self.saved.get(identity)
        return self.saved.get(_BOUND + identity[1:]) if stage == "bound" and not row else row

    def must_check(self, result: Unchecked) -> bool:
        return not self.is_running and result.key not in self.asked

    def has_news(self) -> bool:
        return bool(self.pending) or self.totals() != self.totals_saved

    def next_batch(
        self, room_bytes: int, tokens: set[Guard], most_tokens: int
    ) -> tuple[list[Pending], Batch]:
        """The oldest pending results that fit once they are compressed, and at least one.

        Their tokens, with those that the commit has already, come to no more than `most_tokens`.
        """
        results, tokens = [], tokens.copy()
        for result in self.pending.values():
            if result.token:
                tokens.add(result.token)
            if len(tokens) > most_tokens:
                break
            results.append(result)
        while True:
            rows, bodies = b"".join(r.row for r in results), compressed([r.line for r in results])
            batch = Batch.of(self.next_sequence, rows, bodies, self.totals())
            if batch.size_bytes() <= room_bytes or len(results) <= 1:
                return results, batch
            del results[max(1, int(0.95 * len(results) * room_bytes / batch.size_bytes())) :]

    def save(self, result: Pending, position: int) -> bytes:
        """Move a committed result to the saved ones, and return its row."""
        identity = result.row[_IDENTITY]
        row = identity + position.to_bytes(8, "little") + result.row[_POSITION.stop :]
        self.saved[identity] = row
        if is_bound(row):
            identity = _SCREEN + identity[1:]
        del self.pending[identity]
        self.claims.pop(identity, None)
        return row

    def count_repeat(self, attempt: int, other: int) -> None:
        """Count a second computation of one key, once however often we hear of it."""
        if not self.counted >= {attempt, other}:
            self.counted |= {attempt, other}
            self.repeated += 1

    def compare(self, first: bytes, again: bytes) -> None:
        """Note a submission for a key whose result, `first`, stands."""
        attempt, standing = (int.from_bytes(row[_ATTEMPT], "little") for row in (again, first))
        if attempt == standing or attempt in self.compared:
            return
        self.compared.add(attempt)
        if _REUSED not in (first[_SOURCE], again[_SOURCE]):  # It had no claim, and cost no score.
            self.count_repeat(attempt, standing)
        self.check_agreement(first, again)

    def check_agreement(self, first: bytes, again: bytes) -> None:
        """Count a disagreement, unless both rows of one key can be right."""
        if not _agree(first, again):
            self.disagreements += 1
            log.error(
                "two computations of key %s disagree: %s stands, against %s",
                first[1:17].hex(),
                _scores(first),
                _scores(again),
            )


def is_bound(row: bytes) -> bool:
    return row.startswith(_BOUND)


def _agree(one: bytes, other: bytes) -> bool:
    """Two bounds may stop at different step times, and two solvers at different orders."""
    if one.startswith(_ORDER):
        return True
    if is_bound(one) and is_bound(other):
        return _scores(one)[0] == _scores(other)[0]
    if is_bound(one) or is_bound(other):
        screen, bound = sorted((one, other), key=is_bound)
        return is_sound(_scores(bound), _scores(screen))
    return one[_SCORES] == other[_SCORES]


def _scores(row: bytes) -> Scores:
    step_time_s, resilience, cost = ROW_FIELDS.unpack(row)[4:7]
    return cost, step_time_s, resilience


def stored(row: bytes, attempt: int) -> Stored:
    """The answer that a saved row gives to an attempt."""
    _, _, position, its_attempt, *scores = ROW_FIELDS.unpack(row)[:7]
    step_time_s, resilience, cost = (None if math.isnan(each) else each for each in scores)
    return Stored(attempt, position, its_attempt == attempt, step_time_s, resilience, cost)
