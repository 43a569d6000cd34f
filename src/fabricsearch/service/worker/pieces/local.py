"""Spread one wiring's pieces over this machine's cores, for a command that needs no service."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.service.pool.events import Awaited, Event, Interrupted, Round, Worked
from fabricsearch.service.pool.pool import EvaluatorPool
from fabricsearch.service.pool.turns import DoPiece, Turns
from fabricsearch.service.worker.pieces.ledger import Ledger
from fabricsearch.simulate.pieces import Spread, in_turn

START_S = 4.0
"""Evaluators take seconds to start, so the caller does this much divided work alone."""
_ENGINE = "fabricsearch.service.pool.engine:UnprovedEngine"


@contextlib.contextmanager
def on_cores(
    cores: int, campaign: Campaign, design: Design, engine: str = _ENGINE
) -> Iterator[Spread]:
    """A `Spread` for that design alone. The caller's process holds the score."""
    if cores == 1:
        yield in_turn
        return
    with contextlib.closing(_Cores(cores, campaign, design, engine)) as helpers:
        turns = Turns()
        turns.begin(helpers.pause, lambda _: None)
        yield turns


class _Cores:
    """Its event loop runs only while the score has paused."""

    def __init__(self, cores: int, campaign: Campaign, design: Design, engine: str) -> None:
        self._campaign, self._design, self._cores, self._engine = campaign, design, cores, engine
        self._runner, self._events = asyncio.Runner(), asyncio.Queue[Event]()
        self._pool: EvaluatorPool | None = None
        self._ledger = Ledger(Round("", [], [], 0))
        self._places: dict[int, int] = {}
        self._numbers = itertools.count()
        self._divided_s = 0.0

    def pause(self, awaited: Awaited, do: DoPiece | None) -> list[bytes]:
        if isinstance(awaited, Round):
            self._ledger = Ledger(awaited)
            self._divided_s += len(awaited.parts) * awaited.each_s
        ledger = self._ledger
        while do and not ledger.has_outcomes:
            if ledger.at_home or self._divided_s < START_S:
                place = ledger.at_home.pop(0) if ledger.at_home else ledger.lend()
                ledger.done(place, do(ledger.round.parts[place]))
            else:
                self._runner.run(self._help(ledger, is_new=awaited is ledger.round))
                awaited = "outcomes"
        return ledger.take_outcomes() if do else []

    def close(self) -> None:
        if self._pool:
            self._runner.run(self._pool.close())
        self._runner.close()

    async def _help(self, ledger: Ledger, is_new: bool) -> None:
        if not (pool := self._pool):
            pool = self._pool = EvaluatorPool(
                self._cores, self._events.put_nowait, engine=self._engine
            )
            await pool.start()
        while is_new and self._places:
            pool.drop(self._places.popitem()[0])
        text = self._campaign.model_dump_json().encode()
        while not (ledger.has_outcomes or ledger.at_home):
            while ledger.waiting and len(self._places) < 2 * self._cores:
                number, place = next(self._numbers), ledger.lend()
                self._places[number] = place
                pool.piece(number, text, self._design, ledger.piece(place))
            event = await self._events.get()
            if event.task not in self._places:
                continue
            if isinstance(event, Worked):
                ledger.done(self._places.pop(event.task), event.outcome)
            else:
                ledger.lost(self._places.pop(event.task), not isinstance(event, Interrupted))
