"""A server keeps the evidence of an ended campaign's log, to weigh users' questions by."""

import asyncio
from collections import OrderedDict, deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.question import Evidence
from fabricsearch.service.log.segments import read_segments
from fabricsearch.service.server.breeder.planner import evidence_in
from fabricsearch.service.server.campaigns import Campaigns
from fabricsearch.simulate.result import Result
from fabricsearch.store.base import Store
from fabricsearch.store.tasks import drop

Compute = Callable[..., Coroutine[None, None, Any]]
"""Takes a team, a function and its arguments, and calls that where it cannot hold up the server."""

_CAMPAIGNS_KEPT, _RESULTS_KEPT, _LEAST_SIZE = 8, 500_000, 5000
"""The evidence of so many is kept, or of more if they are small, as futures are."""
_PAGES_AT_ONCE = 3
_RESULT = msgspec.json.Decoder(Result)


@dataclass
class Gathered:
    """It holds a log's evidence. What the segments cover stays packed until a child needs it."""

    later: Evidence
    segments: list[bytes] = field(default_factory=list)
    """It has the planner's part of each."""
    in_segments: int = 0
    """Those cover so many results."""

    def whole(self) -> Evidence:
        """Unpack it, which takes a fortieth of the time that reading those results would."""
        if not self.segments:
            return self.later
        evidence = evidence_in(self.later.campaign, self.segments)
        evidence.extend(self.later)
        return evidence


class Gatherer:
    """It keeps the evidence of the campaigns that were asked about last."""

    def __init__(self, campaigns: Campaigns, store: Store, compute: Compute) -> None:
        self._campaigns, self._store, self._compute = campaigns, store, compute
        self._known: OrderedDict[str, tuple[Gathered, asyncio.Lock]] = OrderedDict()

    async def gathered(self, team: str, campaign: str) -> Gathered:
        """Return evidence that covers all that was saved before the call."""
        asked = await self._campaigns.campaign(None, campaign)
        known = self._known.pop(campaign, None) or (Gathered(Evidence(asked)), asyncio.Lock())
        gathered, turn = self._known[campaign] = known
        async with turn:
            try:
                if not gathered.later.upto:
                    await self._take_segments(campaign, gathered)
                await self._read_on(team, campaign, gathered.later)
            finally:
                self._forget_some()
        return gathered

    async def _take_segments(self, campaign: str, gathered: Gathered) -> None:
        async for segment in read_segments(self._store, campaign):
            gathered.segments.append(segment.of_the_planner)
            gathered.in_segments, gathered.later.upto = segment.end.results, segment.end.position

    async def _read_on(self, team: str, campaign: str, evidence: Evidence) -> None:
        parts: deque[asyncio.Task[Evidence]] = deque()
        pages = self._campaigns.results_after(campaign, "all", evidence.upto)
        try:
            async for page in pages:
                reading = self._compute(team, _read, evidence.campaign, page)
                parts.append(asyncio.create_task(reading))
                if len(parts) == _PAGES_AT_ONCE:
                    evidence.extend(await parts.popleft())
            while parts:
                evidence.extend(await parts.popleft())
        finally:
            drop(parts)
            await pages.aclose()

    def _forget_some(self) -> None:
        kept = (gathered for gathered, _ in self._known.values())
        sizes = [max(_LEAST_SIZE, each.in_segments + each.later.size) for each in kept]
        while len(sizes) > _CAMPAIGNS_KEPT and sum(sizes) > _RESULTS_KEPT:
            del sizes[0]
            self._known.popitem(last=False)


def _read(campaign: Campaign, page: bytes) -> Evidence:
    return Evidence(campaign, _RESULT.decode_lines(page))
