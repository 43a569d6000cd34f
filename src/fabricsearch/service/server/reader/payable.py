"""Work out the fronts and contenders of a log whose orders overrule its prices.

A tally keeps those by price, which is right until an order differs from its price or fails. From
then on a beaten result can come back, so they are taken from all of the stage's results.
"""

import asyncio
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import compress, islice
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import contender_table
from fabricsearch.search.front import Points, non_dominated
from fabricsearch.search.match import reached
from fabricsearch.service.log.batch import ROW, Rows
from fabricsearch.service.log.cursor import Cursor, Page
from fabricsearch.service.server.reader.edition import Runs
from fabricsearch.simulate.result import ALL_STAGES, Result, Stage
from fabricsearch.store.base import Store

_LINES_A_BLOCK = 64
"""They are compressed together. One that comes back to the front takes its whole block."""
_FIRST_LINES = 512
"""If none of so many has a price that is only a floor, no order is expected to overrule any."""
_RESULT, _ENCODE = msgspec.json.Decoder(Result), msgspec.json.encode
_Places = NDArray[np.intp]


@dataclass
class _Lines:
    """It holds results as JSON, mostly compressed. Whoever goes through them unpacks them."""

    blocks: list[bytes] = field(default_factory=list)
    loose: list[bytes] = field(default_factory=list)

    def __iter__(self) -> Iterator[bytes]:
        for block in range(len(self.blocks) + 1):
            yield from self._unpacked(block)

    def extend(self, lines: list[bytes]) -> None:
        each = iter(lines := self.loose + lines)
        for _ in range(len(lines) // _LINES_A_BLOCK):
            self.blocks.append(zstandard.compress(b"\n".join(islice(each, _LINES_A_BLOCK)), 1))
        self.loose = list(each)

    def first(self, count: int) -> "_Lines":
        block, rest = divmod(count, _LINES_A_BLOCK)
        return _Lines(self.blocks[:block], self._unpacked(block)[:rest])

    def at(self, places: Iterable[int]) -> dict[int, bytes]:
        found, unpacked, lines = {}, -1, list[bytes]()
        for place in sorted(places):
            if (block := place // _LINES_A_BLOCK) != unpacked:
                unpacked, lines = block, self._unpacked(block)
            found[place] = lines[place % _LINES_A_BLOCK]
        return found

    def _unpacked(self, block: int) -> list[bytes]:
        if block == len(self.blocks):
            return self.loose
        return zstandard.decompress(self.blocks[block]).split(b"\n")


class _PaidFront:
    """It keeps up the front of a growing list of rows, under a growing set of orders."""

    def __init__(self) -> None:
        self.lines: dict[int, bytes] = {}
        """It has the members' lines by place, in the order of their costs and then their steps."""
        self._members: _Places = np.zeros(0, np.intp)
        self._points: Points = np.zeros((0, 3))
        """Every row has one. A row whose order has failed costs NaN."""
        self._ordered: list[str] = []
        """It lists the orders' keys as they were saved."""

    def can_advance_to(self, rows: Rows, orders: Orders) -> bool:
        first_orders = list(islice(orders.by_key, len(self._ordered)))
        return len(rows) >= len(self._points) and first_orders == self._ordered

    def advance_to(self, rows: Rows, orders: Orders, lines: _Lines) -> None:
        """An old row can join only if its cost has changed, or that of a member that beat it."""
        before, new = self._points, rows[len(self._points) :]
        added = np.column_stack([new["cost"], new["step_time_s"], -new["resilience"]])
        _pay(added, new, orders.by_key)
        now = np.concatenate([before, added])
        later = dict(islice(orders.by_key.items(), len(self._ordered), None))
        _pay(now, rows[: len(before)], later)
        may_join = np.ones(len(now), np.bool_)
        may_join[: len(before)] = now[: len(before), 0] != before[:, 0]
        may_join |= reached(before[self._members[may_join[self._members]]], now)
        may_join[self._members] = True
        places = np.flatnonzero(may_join & ~np.isnan(now[:, 0]))
        places = places[non_dominated(now[places])]
        places = places[np.lexsort((now[places, 1], now[places, 0]))]
        known = self.lines | lines.at(np.setdiff1d(places, self._members, True).tolist())
        self.lines = {place: known[place] for place in places.tolist()}
        self._members, self._points = places, now
        self._ordered += later


def _pay(scores: Points, rows: Rows, orders: Mapping[str, Result]) -> None:
    """Give the first of the scores, which are those rows', the costs of their orders."""
    if not (len(rows) and orders):
        return
    keys = rows["key"].tobytes()
    ours, theirs = (
        np.frombuffer(x, np.uint64)[1::2] for x in (keys, bytes.fromhex("".join(orders)))
    )
    for place in np.flatnonzero(np.isin(ours, theirs)).tolist():
        order = orders.get(keys[16 * place : 16 * place + 16].hex())
        if order and not order.is_as_priced:
            scores[place, 0] = np.nan if order.cost is None else order.cost


class Scored:
    """Every scored result of one stage.

    It takes them from its view's pages while it is level with those, and expects to be needed.
    Otherwise it reads the log itself, when they are wanted.
    """

    def __init__(self, store: Store, campaign: str, partitions: int, stage: Stage) -> None:
        self._cursor = Cursor.at_start(store, campaign, partitions)
        self._stage, self._turn = ALL_STAGES.index(stage), asyncio.Lock()
        self._complete_to = 0
        """It has every result up to this position."""
        self._is_needed = False
        self._rows, self._lines, self._front = bytearray(), _Lines(), _PaidFront()

    def follow(self, page: Page, after: int) -> None:
        """Take in the page that comes next after that position, unless there would be a gap."""
        is_expected = self._is_needed or len(self._rows) < _FIRST_LINES * ROW.itemsize
        if is_expected and after <= self._complete_to:
            self._add(page)

    async def front(self, orders: Orders, upto: int) -> list[bytes]:
        """The saved lines of that prefix's front. Raises Archived if the log has gone."""
        rows = await self._rows_to(upto)
        front = self._front if self._front.can_advance_to(rows, orders) else _PaidFront()
        front.advance_to(rows, orders, self._lines)
        if upto == self._complete_to:
            self._front = front
        return list(front.lines.values())

    async def lines(self, upto: int) -> Iterable[bytes]:
        """Those of the whole prefix. Raises Archived if the log has gone."""
        return self._lines.first(len(await self._rows_to(upto)))

    async def _rows_to(self, position: int) -> Rows:
        self._is_needed = True
        async with self._turn:
            if self._complete_to < position:
                async for page in self._cursor.catch_up():
                    self._add(page)
        rows = np.frombuffer(bytes(self._rows), ROW)
        return rows[: np.searchsorted(rows["position"], position, side="right")]

    def _add(self, page: Page) -> None:
        rows = page.rows
        is_own = (rows["stage"] == self._stage) & ~np.isnan(rows["cost"])
        if own := page[is_own & (rows["position"] > self._complete_to)]:
            self._lines.extend(lines := own.lines())
            self._rows += own.rows.tobytes()
            self._is_needed = self._is_needed or any(b'"may_cost_more":true' in x for x in lines)
        self._complete_to = int(rows["position"].max(initial=self._complete_to))


def front_among(lines: Iterable[bytes], orders: Orders) -> list[bytes]:
    """The lines of the front of some results, of which any may be listed twice."""
    by_key = {(result := _RESULT.decode(line)).key: (result, line) for line in lines}
    return [by_key[member.key][1] for member in orders.front(each for each, _ in by_key.values())]


def contenders_among(lines: Iterable[bytes], orders: Orders, campaign: Campaign) -> list[bytes]:
    """The same for their contenders."""
    by_key = {(result := _RESULT.decode(line)).key: (result, line) for line in lines}
    wirings = points(orders.payable(each for each, _ in by_key.values()))
    kept = compress(wirings, non_dominated(contender_table(wirings, campaign)))
    return [by_key[point.key][1] for point in kept]


class _Member(NamedTuple):
    cost: float | None
    step_time_s: float | None
    key: str
    position: int
    line: bytes
    first_byte: int
    """Its key begins with this."""
    is_ordered: bool


class Shown:
    """Turns saved lines into `priced` ones. It keeps the last, since a front changes little."""

    def __init__(self) -> None:
        self._members: dict[bytes, _Member] = {}
        """They are found by their saved lines."""
        self._runs = Runs()
        self._last: tuple[list[bytes], Orders, list[_Member]] = [], Orders(), []
        """It holds the last arguments, neither of which ever changes, and what they came to."""
        self._parts: list[bytes] | None = None

    def lines(self, saved: list[bytes], orders: Orders) -> list[bytes]:
        """Return them by cost, then step time, then key."""
        return [member.line for member in self._sorted(saved, orders)]

    def parts(self, saved: list[bytes], orders: Orders, after: int) -> list[bytes]:
        """Return those that were saved after a position, with commas between, in parts."""
        members = self._sorted(saved, orders)
        if after:
            return [b",".join(member.line for member in members if member.position > after)]
        if self._parts is None:
            first_bytes = bytes([member.first_byte for member in members])
            self._parts = self._runs.of([member.line for member in members], first_bytes)
        return self._parts

    def _sorted(self, saved: list[bytes], orders: Orders) -> list[_Member]:
        if saved is self._last[0] and orders is self._last[1]:
            return self._last[2]
        known, self._members = self._members, {}
        for line in saved:
            member = known.get(line)
            if not member or member.is_ordered != (member.key in orders.by_key):
                member = _priced(line, orders)
            self._members[line] = member
        self._last, self._parts = (saved, orders, sorted(self._members.values())), None
        return self._last[2]


def _priced(line: bytes, orders: Orders) -> _Member:
    own = orders.priced(_RESULT.decode(line))
    marks = int(own.key[:2], 16), own.key in orders.by_key
    return _Member(own.cost, own.step_time_s, own.key, own.position, _ENCODE(own), *marks)
