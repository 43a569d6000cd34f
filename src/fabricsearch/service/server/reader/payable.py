"""Work out the fronts and contenders of a log whose orders overrule its prices.

A tally keeps those by price, which is right until an order differs from its price or fails. From
then on a beaten result can come back, so they are taken from all of the stage's results.
"""

import asyncio
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import chain, compress, islice
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import contender_table
from fabricsearch.search.front import non_dominated
from fabricsearch.service.log.batch import ROW, Rows
from fabricsearch.service.log.cursor import Cursor
from fabricsearch.service.server.reader.edition import Runs
from fabricsearch.simulate.result import ALL_STAGES, Result, Stage
from fabricsearch.store.base import Store

_RESULT, _ENCODE = msgspec.json.Decoder(Result), msgspec.json.encode


@dataclass(frozen=True)
class _Packed:
    """The first lines of some blocks. Whoever goes through them unpacks them, as a child can."""

    blocks: list[bytes]
    count: int

    def __iter__(self) -> Iterator[bytes]:
        unpacked = (zstandard.decompress(block).split(b"\n") for block in self.blocks)
        return islice(chain.from_iterable(unpacked), self.count)


class Scored:
    """Every scored result of one stage. The log is read only when they are wanted."""

    def __init__(self, store: Store, campaign: str, partitions: int, stage: Stage) -> None:
        self._cursor = Cursor.at_start(store, campaign, partitions)
        self._stage, self._turn, self._read_to = ALL_STAGES.index(stage), asyncio.Lock(), 0
        self._rows = bytearray()
        self._starts: list[int] = []
        self._blocks: list[bytes] = []
        """The lines from each of those places on, compressed."""
        self._members: dict[int, bytes] = {}
        """The lines of the last front, by place."""

    async def front(self, orders: Orders, upto: int) -> list[bytes]:
        """The saved lines of that prefix's front. Raises Archived if the log has gone."""
        rows = await self._rows_to(upto)
        costs = _costs_to_pay(rows, orders)
        places = np.flatnonzero(~np.isnan(costs))
        scores = np.column_stack([costs, rows["step_time_s"], -rows["resilience"]])
        members = places[non_dominated(scores[places])].tolist()
        known = self._members | self._lines([n for n in members if n not in self._members])
        self._members = {place: known[place] for place in members}
        return list(self._members.values())

    async def lines(self, upto: int) -> Iterable[bytes]:
        """Those of the whole prefix. Raises Archived if the log has gone."""
        count = len(await self._rows_to(upto))
        return _Packed(self._blocks.copy(), count)

    async def _rows_to(self, position: int) -> Rows:
        async with self._turn:
            if self._read_to < position:
                async for page in self._cursor.catch_up():
                    rows = page.rows
                    if own := page[(rows["stage"] == self._stage) & ~np.isnan(rows["cost"])]:
                        self._blocks.append(zstandard.compress(b"\n".join(own.lines()), 1))
                        self._starts.append(len(self._rows) // ROW.itemsize)
                        self._rows += own.rows.tobytes()
                self._read_to = position
        rows = np.frombuffer(bytes(self._rows), ROW)
        return rows[: np.searchsorted(rows["position"], position, side="right")]

    def _lines(self, places: Iterable[int]) -> dict[int, bytes]:
        """The places must be in order, so that each block is unpacked once."""
        found, unpacked, lines = {}, -1, list[bytes]()
        for place in places:
            if (block := bisect_right(self._starts, place) - 1) != unpacked:
                unpacked, lines = block, zstandard.decompress(self._blocks[block]).split(b"\n")
            found[place] = lines[place - self._starts[block]]
        return found


def _costs_to_pay(rows: Rows, orders: Orders) -> NDArray[np.float64]:
    """Return each row's price, or its order's cost. That of a failed order is NaN."""
    costs: NDArray[np.float64] = rows["cost"].copy()
    due = {key: order.cost for key, order in orders.by_key.items() if not order.is_as_priced}
    keys, ordered = rows["key"].tobytes(), bytes.fromhex("".join(due))
    beginnings = (np.frombuffer(each, np.uint64)[::2] for each in (keys, ordered))
    for place in np.flatnonzero(np.isin(*beginnings)).tolist():
        cost = due.get(keys[16 * place : 16 * place + 16].hex(), costs[place])
        costs[place] = np.nan if cost is None else cost
    return costs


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


class Shown:
    """Turns saved lines into `priced` ones. It keeps the last, since a front changes little."""

    def __init__(self) -> None:
        self._saved: dict[bytes, Result] = {}
        self._members: dict[tuple[bytes, bool], _Member] = {}
        self._runs = Runs()
        self._last: tuple[list[bytes], Orders, list[_Member]] = [], Orders(), []
        """The last arguments, neither of which ever changes, and what they came to."""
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
            first_bytes = bytes.fromhex("".join(member.key[:2] for member in members))
            self._parts = self._runs.of([member.line for member in members], first_bytes)
        return self._parts

    def _sorted(self, saved: list[bytes], orders: Orders) -> list[_Member]:
        if saved is self._last[0] and orders is self._last[1]:
            return self._last[2]
        self._saved = {line: self._saved.get(line) or _RESULT.decode(line) for line in saved}
        known, self._members = self._members, {}
        for line, result in self._saved.items():
            if not (member := known.get(name := (line, result.key in orders.by_key))):
                own = orders.priced(result)
                member = _Member(own.cost, own.step_time_s, own.key, own.position, _ENCODE(own))
            self._members[name] = member
        self._last, self._parts = (saved, orders, sorted(self._members.values())), None
        return self._last[2]
