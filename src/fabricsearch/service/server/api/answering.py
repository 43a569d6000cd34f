"""Put a question to its campaign, or to the capped copy that `decision/capping.py` calls for."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.capping import Caps, capped, caps_of
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.records import Proposal, Standing, Status
from fabricsearch.service.common.errors import Conflict, NotFound, NoWorker, Revoked
from fabricsearch.service.common.workers import NO_WORKER
from fabricsearch.service.server.api.call import Call
from fabricsearch.service.server.api.deriving import (
    Derived,
    Stopped,
    can_answer,
    check_finished,
    clear_outdated,
    has_moved_on,
    start,
    state_of,
)
from fabricsearch.service.server.api.origins import origin_in
from fabricsearch.service.server.questions import Questions
from fabricsearch.store.base import StoreFull

_POLL_S, _MOST_UNSERVED = 0.2, 50
"""A request gives up after so many polls in a row at which the copy has no worker."""
_REFUSALS = Conflict, InputError, NoWorker, Revoked, StoreFull


class Answering:
    """For the campaign that a call is about. A standing names the copy if it is the copy's."""

    def __init__(self, call: Call, questions: Questions, question: Question) -> None:
        self._call, self._questions, self._question = call, questions, question
        self._filters = question.filters

    async def standing(self) -> tuple[Standing, list[Proposal]]:
        """With the proposals that it was worked out from. This scores nothing."""
        copy, weigh = await self._saved_copy(), self._questions.standing_and_proposals
        if not (copy and can_answer(copy)):
            return await weigh(self._call.team, self._call.id, self._question)
        standing, proposals = await weigh(None, copy.id, self._question)
        return replace(standing, campaign=copy.id), proposals

    async def settle(self, tell: Callable[[Standing], object]) -> Standing:
        """The answer is settled, or else has a `problem`. A copy goes on if the caller leaves."""
        while any(await self._caps()):
            _, basis = await state_of(self._call)
            standing = await self._settle(tell)
            if standing.settled or not await has_moved_on(self._call, basis, for_a_copy=True):
                return standing
        return await self._settle(tell)

    async def _settle(self, tell: Callable[[Standing], object]) -> Standing:
        call, settle, standing = self._call, self._questions.settle, Standing(settled=False)
        try:
            if not (saved := await self._saved_copy()):
                standing = await settle(call.team, call.id, self._question, tell)
                if not standing.needs_copy:
                    return standing
            copy = saved.id if saved and can_answer(saved) else await self.copy(tell)
            return replace(await settle(None, copy, self._question, tell), campaign=copy)
        except (NotFound, Stopped) as refusal:  # With nothing left, no client asks another server.
            return replace(standing, left=0, problem=str(refusal))
        except _REFUSALS as refusal:
            return replace(standing, problem=str(refusal))

    async def copy(self, tell: Callable[[Standing], object] = lambda _: None) -> str:
        """The ID of the capped copy, once it is done. It is made or resumed if need be."""
        call, campaigns, caps = self._call, self._call.campaigns, await self._caps()
        own, basis = await state_of(call)

        async def plan() -> Derived:
            await clear_outdated(call)
            limited = _copy_of(await call.campaign(), self._filters)
            return Derived(caps.words(), limited, await origin_in(call, own.id, limited))

        copy = await start(call, own, basis.of_copy(caps), plan)
        unserved = 0
        while copy.active:
            if (unserved := (unserved + 1) * (NO_WORKER in (copy.message or ""))) > _MOST_UNSERVED:
                raise NoWorker("no worker is there to price the wirings again")
            saved = copy.all_saved.total()
            left = max(1, copy.reusing - saved, copy.rechecks_pending)
            tell(Standing(settled=False, stage="order", left=left, scored=saved, needs_copy=True))
            await asyncio.sleep(_POLL_S)
            copy = await campaigns.status(None, copy.id)
        check_finished(copy)
        return copy.id

    async def _caps(self) -> Caps:
        if not (self._filters.max_order or self._filters.max_watts):
            return Caps()
        return caps_of(await self._call.campaign(), self._filters)

    async def _saved_copy(self) -> Status | None:
        if not any(caps := await self._caps()):
            return None
        own, basis = await state_of(self._call)
        for digest in () if own.active else basis.of_copies(self._filters, caps):
            if copy := (await self._call.campaigns.future_of(own, digest))[0]:
                return copy
        return None


def _copy_of(campaign: Campaign, filters: Filters) -> Campaign:
    """It has no time to search, or it would hunt for long under a cap that few wirings keep."""
    kept = campaign.search.model_dump(include={"seed", "start_from_known"})
    search = campaign.search.model_validate(kept | {"evaluations": 1, "max_minutes": 1e-9})
    return capped(campaign, filters).with_derived(search=search)
