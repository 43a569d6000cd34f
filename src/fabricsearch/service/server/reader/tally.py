"""The counts and fronts of a prefix of a campaign's log."""

from bisect import bisect
from collections.abc import Iterable

import msgspec
import numpy as np
from msgspec import Struct

from fabricsearch.decision.orders import Orders
from fabricsearch.search.front import non_dominated
from fabricsearch.service.log.batch import (
    AFTER_BOUND,
    MARKED,
    ROW,
    ROW_FIELDS,
    SOURCES,
    Rows,
    flagged,
    migrated,
    spent_by,
)
from fabricsearch.service.log.cursor import PAGE_ROWS, LaneMark, Page
from fabricsearch.service.log.records import Counts
from fabricsearch.service.server.reader.edition import Runs
from fabricsearch.service.server.reader.prefix import Prefix
from fabricsearch.simulate.result import ALL_STAGES, SCORED_STAGES, SIMULATOR, Result, Stage

Stamp = tuple[int, int]
"""How many results a stage has in a prefix, and the position of the last order that overrules."""
_RESULT = msgspec.json.Decoder(Result)


class StageTally(Struct, dict=True):
    """One stage's share. Pages wait until the front is wanted, or until they are many."""

    saved: int = 0
    failed: int = 0
    front_rows: bytearray = bytearray()
    front_lines: list[bytes] = []
    """The front by price. It is the true one unless an order overrules a price."""
    marked: list[bytes] = []
    """Textbook designs, verdicts, orders, and all that users asked for."""
    contenders: list[bytes] = []
    """Those that could be the pick, of the results up to position `weighed_to`."""
    weighed_to: int = 0
    found_first: list[bytes] = []
    """Once it is archived, the search's results of wirings that users have had scored too."""
    contender_rows: bytes = b""
    """Their `contender_table` as doubles. It holds only for the release that `weighed_by` names."""
    weighed_by: str = ""
    payable_lines: list[bytes] = []
    """If orders overrule prices, the true front, as of `payable_of`."""
    payable_of: Stamp | None = None
    contenders_of: Stamp | None = None
    """The same for `contenders`, once orders have had a say in those."""

    def __post_init__(self) -> None:
        for lines in (self.front_lines, self.marked, self.contenders, self.found_first):
            lines[:] = migrated(lines)
        self._waiting: list[Page] = []
        self._waiting_rows = 0
        self._runs = Runs()
        self._members: list[bytes] | None = None

    def add(self, page: Page, has_front: bool) -> None:
        self.saved += len(page)
        self.marked += page[flagged(page.rows, MARKED)].lines()
        self.failed += int((has_failed := np.isnan(page.rows["cost"])).sum())
        if not has_front:
            return
        scored = page[~has_failed]
        self._waiting.append(scored)
        self._waiting_rows += len(scored)
        if self._waiting_rows > PAGE_ROWS:
            self.settle()

    def kept(self) -> list[bytes]:
        """All the results that outlive the log. Some are listed twice."""
        self.settle()
        lists = self.front_lines, self.payable_lines, self.marked, self.contenders, self.found_first
        return [line for lines in lists for line in lines]

    def members(self) -> list[bytes]:
        """The front as JSON with commas between, in parts: by cost, then step time, then key."""
        self.settle()
        if self._members is None:
            first_bytes = self._rows()["key"].tobytes()[::16]
            self._members = self._runs.of(self.front_lines, first_bytes)
        return self._members

    def members_after(self, position: int) -> list[bytes]:
        """The same, of those members that were saved after a position."""
        self.settle()
        newer = np.flatnonzero(self._rows()["position"] > position).tolist()
        return [b",".join(self.front_lines[index] for index in newer)]

    def settle(self) -> None:
        """Bring the front up to date. Only a result that joins it is decompressed."""
        if not self._waiting:
            return
        pages, self._waiting, self._waiting_rows = self._waiting, [], 0
        parts = [bytes(self.front_rows), *(page.rows.tobytes() for page in pages)]
        rows = np.frombuffer(b"".join(parts), ROW)
        kept = non_dominated(np.stack([rows["cost"], rows["step_time_s"], -rows["resilience"]], 1))
        start = len(self.front_lines)
        for index in np.flatnonzero(~kept[:start])[::-1].tolist():
            del self.front_lines[index], self.front_rows[_bytes_of(index)]
        for page in pages:
            if (joins := kept[start : start + len(page)]).any():
                joining = page[joins]
                for row, line in zip(joining.rows, joining.lines(), strict=True):
                    self._insert(row.tobytes(), line)
            start += len(page)

    def _rows(self) -> Rows:
        return np.frombuffer(bytes(self.front_rows), ROW)

    def _insert(self, row: bytes, line: bytes) -> None:
        places = range(len(self.front_lines))
        index = bisect(places, _rank(row), key=lambda n: _rank(self.front_rows[_bytes_of(n)]))
        self.front_lines.insert(index, line)
        self.front_rows[index * ROW.itemsize : index * ROW.itemsize] = row
        self._members = None


def _bytes_of(index: int) -> slice:
    return slice(index * ROW.itemsize, (index + 1) * ROW.itemsize)


def _rank(row: bytes | bytearray) -> tuple[float, float, bytes]:
    _, key, _, _, step_time_s, _, cost, *_ = ROW_FIELDS.unpack(row)
    return cost, step_time_s, key


class Tally(Struct, dict=True):
    """Stored as a campaign's summary, so that nobody need read a finished campaign again."""

    marks: list[LaneMark]
    stages: dict[Stage, StageTally]
    position: int = 0
    """That of the newest result."""
    searched_to: int = 0
    """That of the newest result that is not a user's own."""
    spent: int = 0
    prefix: Prefix | None = None
    """None in a summary from before 0.6.0."""
    confirmed: int = 0

    def __post_init__(self) -> None:
        for stage in ALL_STAGES:  # The summaries of earlier releases lack the newer ones.
            self.stages.setdefault(stage, StageTally())
        self._overruling = Orders()
        self._orders_read = 0

    @classmethod
    def empty(cls, partitions: int) -> "Tally":
        return cls([LaneMark() for _ in range(partitions)], {}, prefix=Prefix())

    def add(self, page: Page) -> list[Prefix]:
        """Returns the prefix at each of the page's positions."""
        if steps := self.prefix.steps(page.rows) if self.prefix else []:
            self.prefix = steps[-1]
        positions = page.rows["position"]
        self.position = int(positions.max(initial=self.position))
        searched = page.rows["source"] != SOURCES.index("user")
        self.searched_to = int(positions[searched].max(initial=self.searched_to))
        self.spent += spent_by(page.rows)
        self.confirmed += int(flagged(page.rows, AFTER_BOUND).sum())
        for number, stage in enumerate(ALL_STAGES):
            if part := page[page.rows["stage"] == number]:
                self.stages[stage].add(part, has_front=stage in SCORED_STAGES)
        return steps

    def overruling(self, upto: int) -> Orders:
        """The orders up to a position that fail, or that may differ from their prices.

        What it returns never changes, so that a reader may hold it while the tally grows.
        """
        lines = self.stages["order"].marked
        new = [*map(_RESULT.decode, lines[self._orders_read :])]
        if doubtful := [order for order in new if not order.is_as_priced]:
            finals = self._finals_if_old(doubtful[0])
            due = (o for o in doubtful if o.key not in finals or o.overrules(finals[o.key]))
            known, self._overruling = self._overruling, Orders(due)
            self._overruling.by_key = known.by_key | self._overruling.by_key
            self._overruling.position = max(known.position, self._overruling.position)
        self._orders_read = len(lines)
        if self._overruling.position <= upto:
            return self._overruling
        return Orders(each for each in self._overruling.by_key.values() if each.position <= upto)

    def _finals_if_old(self, order: Result) -> dict[str, Result]:
        """Release 0.8.0's orders do not say whether they are as priced, but final scores do."""
        lines = self.stages["final"].marked if order.simulator != SIMULATOR["order"] else []
        return {each.key: each for each in map(_RESULT.decode, lines) if each.outcome == "scored"}

    def own_found_earlier(self) -> set[str]:
        """The keys of users' own wirings that the search may have screened before them."""
        lines = (line for part in self.stages.values() for line in part.marked)
        marked = (msgspec.json.decode(line, type=Result) for line in lines)
        own = [result for result in marked if result.is_own]
        first = {r.key for r in own if r.stage == "screen" and not r.after_bound}
        return {result.key for result in own} - first

    def first_finds(self, stages: Iterable[Stage]) -> set[str]:
        """The keys of those whose result of one of these stages it keeps."""
        lines = (line for stage in stages for line in self.stages[stage].found_first)
        return {msgspec.json.decode(line, type=Result).key for line in lines}

    def saved(self) -> int:
        return sum(stage.saved for stage in self.stages.values())

    def counts(self) -> Counts:
        return Counts(
            saved={stage: tally.saved for stage, tally in self.stages.items()},
            failed={stage: tally.failed for stage, tally in self.stages.items()},
            spent=self.spent,
            confirmed=self.confirmed,
            repeated=sum(mark.repeated for mark in self.marks),
            disagreements=sum(mark.disagreements for mark in self.marks),
            cursor=self.prefix.cursor if self.prefix else None,
        )
