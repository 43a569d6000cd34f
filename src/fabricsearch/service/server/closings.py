"""Keep an ended campaign's log as it is for a while, so that a download of it stays whole.

Each server times a closing on its own monotonic clock, from when it first knew of it, and the first
whose time is up reopens the campaign. So a fault can lengthen a closing, but never shorten it.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable
from functools import partial

from fabricsearch.service.common.errors import Conflict, Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Control, changed, decode, encode, stand_in, unchanged
from fabricsearch.service.log.summaries import has_stand_in
from fabricsearch.service.log.writes import landed, until_answered
from fabricsearch.store.base import Span, Store, Transaction, Unavailable, prefix

_RETRY_S = 1.0


class Closings:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._lapse_at: dict[tuple[str, int, float], float] = {}
        """By campaign, `closed` and `closed_for_s`."""
        self._has_news = asyncio.Event()

    async def close(self, campaign: str, for_s: float) -> None:
        """Unless it is running. 0 opens it again."""
        await self._set(campaign, for_s, lambda control: bool(for_s or control.closed))

    async def reopen(self, campaign: str, control: Control) -> bool:
        """Whether it may take evaluations now. Raises Conflict until a closing has lapsed."""
        if control.archived or not control.closed:
            return not control.archived
        if (left_s := self._left_s(campaign, control)) > 0:
            raise Conflict(
                f"campaign {campaign} is being archived, so it takes no new evaluations."
                f" If that is given up, it takes them again within {math.ceil(left_s):,} s"
            )
        await self._end(campaign, control.closed, control.closed_for_s)
        return True

    async def run(self) -> None:
        """End closings as they lapse, with those that were made before this server started."""
        [controls] = (
            await until_answered(partial(self._store.read, prefix(layout.CONTROLS)))
        ).spans
        for entry in controls:
            with contextlib.suppress(Damaged):
                self._left_s(layout.name_in(entry.key), decode(entry, Control))
        while True:
            self._has_news.clear()
            for closing, at in list(self._lapse_at.items()):
                if at <= _now():
                    try:
                        with contextlib.suppress(Damaged):
                            await self._end(*closing)
                        del self._lapse_at[closing]
                    except Unavailable:
                        await asyncio.sleep(_RETRY_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(min(self._lapse_at.values(), default=None)):
                    await self._has_news.wait()

    def _left_s(self, campaign: str, control: Control) -> float:
        """Starts to time a closing that is new here."""
        if control.archived or not control.closed:
            return 0
        closing = campaign, control.closed, control.closed_for_s
        if closing in self._lapse_at:
            return self._lapse_at[closing] - _now()
        self._lapse_at[closing] = _now() + control.closed_for_s
        self._has_news.set()
        return control.closed_for_s

    async def _end(self, campaign: str, closed: int, for_s: float) -> None:
        """Unless another closing has replaced that one."""
        await self._set(campaign, 0, lambda now: (now.closed, now.closed_for_s) == (closed, for_s))

    async def _set(self, campaign: str, for_s: float, is_due: Callable[[Control], bool]) -> None:
        key = layout.named(layout.CONTROLS, campaign)
        while controls := (read := await self._store.read(Span(key))).spans[0]:
            control = decode(controls[0], Control)
            if control.state == "running" or control.archived or not is_due(control):
                return
            new = changed(control, closed=read.revision if for_s else 0, closed_for_s=for_s)
            puts = [(key, encode(new))]
            if new.repacked or await has_stand_in(self._store, campaign, control):
                puts.append(stand_in(campaign, new))
            try:
                if await landed(self._store, Transaction([unchanged(key, controls)], puts)):
                    return
            finally:  # It may have landed unheard.
                self._left_s(campaign, new)


def _now() -> float:
    return asyncio.get_running_loop().time()
