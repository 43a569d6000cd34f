"""Put a question to its campaign, or to the capped copy that `decision/capping.py` calls for."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.capping import capped, copy_digest, is_capping
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.records import Proposal, Standing, Status
from fabricsearch.prose import text
from fabricsearch.service.common.errors import Conflict, NoWorker, Revoked
from fabricsearch.service.common.workers import NO_WORKER
from fabricsearch.service.server.api.call import Call
from fabricsearch.service.server.api.origins import origin_in
from fabricsearch.service.server.questions import Questions
from fabricsearch.service.server.reuse.own import read_proposals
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
        if not copy or copy.state != "done":
            return await weigh(self._call.team, self._call.id, self._question)
        standing, proposals = await weigh(None, copy.id, self._question)
        return replace(standing, campaign=copy.id), proposals

    async def settle(self, tell: Callable[[Standing], object]) -> Standing:
        """The answer is settled, or else has a `problem`. A copy goes on if the caller leaves."""
        call, settle, standing = self._call, self._questions.settle, Standing(settled=False)
        if not await self._saved_copy():
            standing = await settle(call.team, call.id, self._question, tell)
            if not standing.needs_copy:
                return standing
        try:
            copy = await self.copy(tell)
        except _REFUSALS as refusal:
            return replace(standing, problem=str(refusal))
        return replace(await settle(None, copy, self._question, tell), campaign=copy)

    async def copy(self, tell: Callable[[Standing], object] = lambda _: None) -> str:
        """The ID of the capped copy, once it is done. It is made or resumed if need be."""
        call, campaigns = self._call, self._call.campaigns
        own, digest = await self._state()
        copy, key = await campaigns.future_of(own, digest)
        if not copy:
            if own.archived:
                raise Conflict(f"campaign {own.id} is archived, so it cannot be priced again")
            limited = _copy_of(await call.campaign(), self._filters)
            origin = await origin_in(call, own.id, limited)
            copy = await campaigns.submit(own.team, limited, key, origin, own.id, digest=digest)
        elif copy.state in ("cancelled", "failed"):
            copy = await campaigns.extend(None, copy.id, max(copy.budget, copy.spent))
        unserved = 0
        while copy.active:
            if (unserved := (unserved + 1) * (NO_WORKER in (copy.message or ""))) > _MOST_UNSERVED:
                raise NoWorker("no worker is there to price the wirings again")
            saved = copy.all_saved.total()
            left = max(1, copy.reusing - saved, copy.rechecks_pending)
            tell(Standing(settled=False, stage="order", left=left, scored=saved, needs_copy=True))
            await asyncio.sleep(_POLL_S)
            copy = await campaigns.status(None, copy.id)
        if copy.state != "done":
            raise Conflict(f"campaign {copy.id}, which prices the wirings again, is {copy.state}")
        return copy.id

    async def _saved_copy(self) -> Status | None:
        if not (self._filters.max_order and is_capping(await self._call.campaign(), self._filters)):
            return None
        own, digest = await self._state()
        return None if own.active else (await self._call.campaigns.future_of(own, digest))[0]

    async def _state(self) -> tuple[Status, str]:
        call = self._call
        status = await call.campaigns.status(call.team, call.id)
        proposals = await read_proposals(call.backend.store, call.id)
        return status, copy_digest(status, proposals, self._filters)


def _copy_of(campaign: Campaign, filters: Filters) -> Campaign:
    """It has no time to search, or it would hunt for long under a cap that few wirings keep."""
    kept = campaign.search.model_dump(include={"seed", "start_from_known"})
    name = f"{campaign.name[:100]}: an order of at most {text.money(filters.max_order or 0)}"
    search = campaign.search.model_validate(kept | {"evaluations": 1, "max_minutes": 1e-9})
    return capped(campaign, filters).with_derived(name=name, search=search)
