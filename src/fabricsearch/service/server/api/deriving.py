"""The life of a campaign's futures, of which a capped copy is one.

Each is found by a digest that begins with its `basis`, which names the state of the campaign that
it was made from. So no future answers once that campaign has moved on.
"""

import contextlib
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.futures.basis import Basis, basis_of
from fabricsearch.decision.records import FUTURE_MARK, Status
from fabricsearch.service.common.errors import Conflict, Damaged, NotFound
from fabricsearch.service.server.api.call import Call
from fabricsearch.service.server.api.proposals import marked_results
from fabricsearch.service.server.archiving import Copy
from fabricsearch.service.server.campaigns import Origin
from fabricsearch.service.server.reader.prefix import prefix_named
from fabricsearch.service.server.reuse.backlog import is_cut_short, is_whole
from fabricsearch.service.server.reuse.own import read_proposals
from fabricsearch.simulate.result import SCORED_STAGES, Result
from fabricsearch.store.base import StoreFull, Unavailable


class Stopped(Conflict):
    """A future ended unfinished while a request waited for it. A repeat would begin it again."""


class Derived(NamedTuple):
    """A future that has yet to be submitted."""

    label: str
    """Only its status has this. Its input keeps the campaign's name, which vendors get to see."""
    campaign: Campaign
    origin: Origin


async def state_of(call: Call) -> tuple[Status, Basis]:
    """Return the status and the basis of the call's campaign."""
    status = await call.campaigns.status(call.team, call.id)
    lists = [await marked_results(call.backend, None, call.id, each) for each in SCORED_STAGES]
    marked = (result for each in lists for result in msgspec.json.decode(each, type=list[Result]))
    return status, basis_of(status, await read_proposals(call.backend.store, call.id), marked)


async def has_moved_on(call: Call, basis: Basis, for_a_copy: bool) -> bool:
    """Tell whether futures of that basis are outdated, and others can be made in their place.

    Another request may then have cleared them away, which is no reason to give up a question.
    """
    with contextlib.suppress(NotFound):
        status, now = await state_of(call)
        is_other = now != basis if for_a_copy else now.searched != basis.searched
        return is_other and not (status.active or status.archived)
    return False


async def start(
    call: Call, today: Status, digest: str, plan: Callable[[], Awaitable[Derived]], budget: int = 0
) -> Status:
    """Make or resume the future with that digest, on at least that budget."""
    campaigns = call.campaigns
    status, key = await campaigns.future_of(today, digest)
    if today.archived and not (status and can_answer(status)):
        raise Conflict(f"campaign {today.id} is archived, so it cannot be priced again")
    if status and not status.active and is_cut_short(status.reuse):
        with contextlib.suppress(NotFound):
            await campaigns.delete(None, status.id)
        status, key = await campaigns.future_of(today, digest)
    if status is None:
        label, future, origin = await plan()
        name = f"{today.name[:100]}: {label}"
        status = await campaigns.submit(
            today.team, future, key, origin, today.id, digest=digest, name=name
        )
    if status.state in ("cancelled", "failed"):
        # Only this request's budget counts, since a larger one may be why it was cancelled.
        usual = (await campaigns.campaign(None, status.id)).search.evaluations
        return await campaigns.extend(None, status.id, max(usual, status.spent, budget))
    if not (status.active or can_answer(status)):  # An extension prices what no worker could.
        budget = max(budget, status.budget + 1)
    return await campaigns.extend(None, status.id, budget) if budget > status.budget else status


def can_answer(future: Status) -> bool:
    """Tell whether a future has ended with all that it was to take from its campaign."""
    return future.state == "done" and is_whole(future.reuse)


def check_finished(future: Status) -> None:
    """Raise unless a future that has ended can answer."""
    if future.state != "done":
        raise Stopped(f"the search of “{future.name}” ({future.id}) ended as {future.state}")
    if not can_answer(future):
        raise Conflict(f"“{future.name}” ({future.id}) lacks results. {future.reuse}")


async def clear_outdated(call: Call) -> None:
    """Free the room of the futures that the call's campaign has moved on from.

    Somebody may have bought one of their orders. So a future that has any is archived, which keeps
    its orders and its possible picks, and drops only what can be computed again.
    """
    campaigns = call.campaigns
    futures = await campaigns.futures(call.id)  # Each of these is then no newer than the basis.
    _, basis = await state_of(call)
    for future in reversed(futures):
        with contextlib.suppress(Conflict, Damaged, NotFound, StoreFull, Unavailable):
            # A future's own futures share its fate.
            own = future.removeprefix(call.id + FUTURE_MARK).partition(FUTURE_MARK)[0]
            if basis.is_of(await campaigns.digest_of(call.id + FUTURE_MARK + own)):
                continue
            status = await campaigns.cancel(None, future)
            if not status.all_saved["order"]:
                await campaigns.delete(None, future)
            elif status.cursor and not status.archived:
                whole = Copy(prefix_named(status.cursor), status.all_saved.total())
                await campaigns.archive(None, future, whole)
