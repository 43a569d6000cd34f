"""Notes by which the marked results list a user's wiring that another source has saved."""

import contextlib
from collections.abc import Sequence

import msgspec

from fabricsearch.decision.own import as_own
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import encode
from fabricsearch.service.log.writes import landed
from fabricsearch.service.server.reader.index import Wanted
from fabricsearch.service.server.reader.view import View, Views
from fabricsearch.service.server.reuse.own import noted_keys, read_proposals
from fabricsearch.simulate.result import STAGES, Result
from fabricsearch.store.base import Guard, Store, Transaction

_RESULT = msgspec.json.Decoder(Result)


async def mark_as_own(store: Store, campaign: str, guards: Sequence[Guard], saved: Result) -> bool:
    """False if a guard failed."""
    key = layout.proposals(campaign, saved.stage) + saved.key.encode()
    note = key, encode(msgspec.json.encode(as_own(saved)))
    return await landed(store, Transaction(guards, [note]))


async def mark_named(store: Store, view: View, views: Views, guards: Sequence[Guard]) -> None:
    """Mark each named wiring's fine result, or else its screen. A name may be older than those."""
    with contextlib.suppress(Damaged):  # It must not keep a campaign from being put away.
        await _mark_named(store, view, views, guards)


async def _mark_named(store: Store, view: View, views: Views, guards: Sequence[Guard]) -> None:
    campaign, index = view.campaign, view.index
    keys = {proposal.key for proposal in await read_proposals(store, campaign)}
    for stage in reversed(STAGES) if keys else ():
        held = {r.key: r for r in map(_RESULT.decode, view.tally.stages[stage].marked)}
        keys -= {key for key, result in held.items() if result.is_own}
        keys -= set(await noted_keys(store, campaign, stage))
        for key in sorted(keys):
            index = index or await views.fresh_index(campaign, view.header)
            line = await index.find_known(Wanted.key(stage, key))
            if saved := _RESULT.decode(line) if line else held.get(key):
                await mark_as_own(store, campaign, guards, saved)
                keys.remove(key)
