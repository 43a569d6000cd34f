"""Read a campaign's lanes as one log, in position order."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Sequence
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fabricsearch.service.common.errors import Conflict, Damaged, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import Rows, positioned
from fabricsearch.service.log.lane import Landed, Lane, rows_of, sizes_of
from fabricsearch.service.log.records import Control, Counts, decode
from fabricsearch.store.base import Entry, Guard, Span, Store, WentBack

PAGE_ROWS = 2048
"""About the most that a reader handles before it lets other work run."""
_REPACKED_SINCE_S = 10.0
"""One who polls more often reads all that is new in one call."""


class Archived(Conflict):
    """The results are no longer in the store."""

    def __init__(self, campaign: str) -> None:
        super().__init__(f"campaign {campaign} is archived: only its fronts are kept here")


class Source:
    """A batch whose lines are decompressed only if someone wants one."""

    __slots__ = ("_batch", "_lines", "_was_asked", "partition", "sequence")

    def __init__(self, landed: Landed) -> None:
        self.partition, self.sequence = landed.partition, landed.sequence
        self._batch = landed.batch
        self._lines: list[bytes] = []
        self._was_asked = False

    def line(self, number: int) -> bytes:
        """Whoever wants a second line will probably want more."""
        if self._batch.fields and not self._was_asked:
            self._was_asked = True
            return self._batch.lines(number, number + 1)[0]
        self._lines = self._lines or self._batch.lines()
        return self._lines[number]


class Page:
    """Results: their rows, and where each one's line is."""

    def __init__(self, rows: Rows, sources: NDArray[Any], numbers: NDArray[np.int64]) -> None:
        self.rows, self.sources, self._numbers = rows, sources, numbers

    @classmethod
    def of(cls, landed: Sequence[Landed]) -> "Page":
        sizes = np.array(sizes_of(landed), dtype=np.int64)
        sources = np.repeat(np.array([Source(each) for each in landed], dtype=object), sizes)
        numbers = np.arange(len(sources)) - np.repeat(np.cumsum(sizes) - sizes, sizes)
        return cls(rows_of(landed), sources, numbers)

    def __len__(self) -> int:
        return len(self.rows)

    def __getitem__(self, which: slice | NDArray[Any]) -> "Page":
        return Page(self.rows[which], self.sources[which], self._numbers[which])

    def merged(self, other: "Page") -> "Page":
        """Both, in position order."""
        both = Page(
            np.concatenate([self.rows, other.rows]),
            np.concatenate([self.sources, other.sources]),
            np.concatenate([self._numbers, other._numbers]),
        )
        return both[np.argsort(both.rows["position"], kind="stable")]

    def lines(self) -> list[bytes]:
        """Each result as JSON, position included."""
        places = zip(
            self.sources, self._numbers.tolist(), self.rows["position"].tolist(), strict=True
        )
        return [positioned(source.line(number), position) for source, number, position in places]


class LaneMark(Struct):
    """How far a lane has been read, and its totals there."""

    next_sequence: int = 1
    complete_to: int = 0
    """Every result of the lane up to this position has been read."""
    repeated: int = 0
    disagreements: int = 0


class _Noted(Struct):
    """The part of the breeder's notes that says how long the log is at least."""

    counts: Counts | None = None


class Cursor:
    """Hands out each of a campaign's results once, in position order.

    A read that fails changes nothing, so it may be tried again.
    """

    def __init__(
        self, store: Store, campaign: str, marks: list[LaneMark], passed: int | None = None
    ) -> None:
        self.passed = passed
        """How many results lie before its marks, if that is known."""
        self.notes: list[Entry] = []
        """The breeder's progress notes, if there were any when the last `catch_up` began."""
        self.campaign = campaign
        self.marks = marks
        self.revision = 0
        """The store's revision when the last `catch_up` began."""
        self.control: Control
        """As of that revision, unless the campaign has been archived since."""
        self.control_guard: Guard
        self.is_past_summary = False
        """Set this to read what an archived campaign has left, instead of raising `Archived`."""
        self._store = store
        self._caught_up_at = 0.0
        self._lanes = [Lane(campaign, p, mark.next_sequence) for p, mark in enumerate(marks)]
        self._held = Page.of([])

    @classmethod
    def at_start(cls, store: Store, campaign: str, partitions: int) -> "Cursor":
        return cls(store, campaign, [LaneMark() for _ in range(partitions)], passed=0)

    async def catch_up(self) -> AsyncGenerator[Page, None]:
        """All that was saved before this call and is new, in pages that end at whole positions."""
        now = asyncio.get_running_loop().time()
        if now > self._caught_up_at + _REPACKED_SINCE_S:
            for lane in self._lanes:
                lane.expect_chunks()
        self._caught_up_at = now
        self.revision = await self._read(self._lanes, is_first=True)
        while True:
            complete_to = min(self.revision, *(mark.complete_to for mark in self.marks))
            while page := self._release(complete_to):
                yield page
                await asyncio.sleep(0)
            if complete_to == self.revision:
                self._check_length()
                return
            await self._read(self._lagging(), is_first=False)

    @property
    def ahead(self) -> Rows:
        """What it has read and not yet handed out."""
        return self._held.rows

    def nothing_newer(self) -> list[Guard] | None:
        """Guards that hold while the log ends with what was handed out, or None if it does not."""
        if self._held:
            return None
        unread = (lane.span() for lane in self._lanes)
        return [self.control_guard, *(Guard(span.start, None, span.end) for span in unread)]

    def noted(self) -> int:
        """Return how many results the log has at least, by the breeder's notes."""
        counts = None
        with contextlib.suppress(Damaged):
            counts = decode(self.notes[0], _Noted).counts if self.notes else None
        return sum(counts.saved.values()) if counts else 0

    def _check_length(self) -> None:
        """No gap shows that a lane's last batches are missing."""
        if self.passed is not None and self.passed < (saved := self.noted()):
            raise Damaged(f"the log holds {self.passed:,} results, and {saved:,} were saved")

    def _lagging(self) -> list[Lane]:
        """The half of the lanes that is furthest behind, so that little waits here."""
        behind = [lane for lane in self._lanes if self._complete_to(lane) < self.revision]
        return sorted(behind, key=self._complete_to)[: (len(self._lanes) + 1) // 2]

    def _complete_to(self, lane: Lane) -> int:
        return self.marks[lane.partition].complete_to

    async def _read(self, lanes: Sequence[Lane], *, is_first: bool) -> int:
        control = Span(layout.named(layout.CONTROLS, self.campaign))
        notes = [Span(layout.named(layout.PROGRESS, self.campaign))] if is_first else []
        snapshot = await self._store.read(control, *(lane.span() for lane in lanes), *notes)
        if snapshot.revision < (seen := max(mark.complete_to for mark in self.marks)):
            raise WentBack(seen, snapshot.revision)  # A mark that fell would repeat results.
        self._take_control(snapshot.spans[0] or await self._read_stand_in(), is_first)
        news = [
            lane.checked(entries) for lane, entries in zip(lanes, snapshot.spans[1:], strict=False)
        ]
        if is_first:
            self.notes = snapshot.spans[-1]
        landed: list[Landed] = []
        seen_to: list[int] = []
        for lane, new in zip(lanes, news, strict=True):
            lane.move_past(new)
            mark = self.marks[lane.partition]
            landed += new
            seen_to += [mark.complete_to] * len(new)
            mark.next_sequence = lane.next_sequence
            mark.complete_to = new[-1].position if lane.has_more else snapshot.revision
            if new:
                mark.repeated = new[-1].batch.repeated
                mark.disagreements = new[-1].batch.disagreements
        if landed:
            page = Page.of(landed)
            unseen = page.rows["position"] > np.repeat(seen_to, sizes_of(landed))
            self._held = self._held.merged(page[unseen])
            if self.passed is not None:
                self.passed += int(unseen.sum())
        return snapshot.revision

    async def _read_stand_in(self) -> list[Entry]:
        return (await self._store.read(Span(layout.stand_in(self.campaign)))).spans[0]

    def _take_control(self, entries: Sequence[Entry], is_first: bool) -> None:
        if not entries:
            raise NotFound(f"there is no campaign {self.campaign}")
        [entry] = entries
        control = decode(entry, Control)
        if is_first or control.archived:
            self.control, self.control_guard = control, Guard(entry.key, entry.value)
        if control.archived and not self.is_past_summary:
            raise Archived(self.campaign)

    def _release(self, complete_to: int) -> Page:
        positions = self._held.rows["position"]
        if len(positions) > PAGE_ROWS:
            complete_to = min(complete_to, int(positions[PAGE_ROWS]))
        count = int(np.searchsorted(positions, complete_to, side="right"))
        page, self._held = self._held[:count], self._held[count:]
        if not self._held and page:
            self._held = Page.of([])  # An empty slice would keep every batch alive.
        return page
