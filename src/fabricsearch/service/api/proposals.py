"""Users' cable lists that turn out to be wirings which the campaign had already saved.

A saved result never changes, so that it is also a user's own is noted beside the log.
"""

import msgspec

from fabricsearch.service.api.call import Call
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.log.writes import landed
from fabricsearch.service.reader.view import read_header
from fabricsearch.simulate.result import Result, Stage
from fabricsearch.store.base import Transaction, prefix


async def note_proposal(call: Call, saved_json: bytes) -> None:
    """Have `marked_results` list this result as a user's own, unless it says so itself."""
    saved, store = msgspec.json.decode(saved_json, type=Result), call.backend.store
    if saved.source != "user":
        own = msgspec.json.encode(msgspec.structs.replace(saved, source="user"))
        note = layout.proposals(call.id, saved.stage) + saved.key.encode(), encode(own)
        exists = (await read_header(store, call.id)).exists(call.id)
        await landed(store, Transaction([exists], [note]))


async def marked_results(call: Call, campaign: str, stage: Stage) -> bytes:
    """The textbook designs and users' own wirings, as a JSON list of results."""
    marked = await call.campaigns.marked(call.team, campaign, stage)
    [notes] = (await call.backend.store.read(prefix(layout.proposals(campaign, stage)))).spans
    if not notes:
        return marked
    results = msgspec.json.decode(marked, type=list[Result])
    results += [msgspec.json.decode(decode(note, bytes), type=Result) for note in notes]
    return msgspec.json.encode(list({result.key: result for result in results}.values()))
