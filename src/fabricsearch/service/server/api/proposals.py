"""Users' own wirings: what they call them, and which of them the campaign had already saved.

A saved result never changes, so both are noted beside the log.
"""

import contextlib
import hashlib

import msgspec

from fabricsearch.decision.own import marked_finals
from fabricsearch.decision.proposed import with_its_design
from fabricsearch.decision.records import Proposal
from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.common.wall_clock import timestamp
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.log.records import Control, decode, unchanged
from fabricsearch.service.server.api.call import Backend, Call
from fabricsearch.service.server.reader.view import read_header
from fabricsearch.service.server.receipts import Once
from fabricsearch.service.server.reuse.marks import mark_as_own
from fabricsearch.service.server.reuse.own import (
    NAMES,
    NotedProposal,
    noted_keys,
    proposal_in,
    put_note,
    read_proposals,
)
from fabricsearch.simulate.result import ALL_STAGES, Result, Stage
from fabricsearch.store.base import Guard, Span, Store, prefix


class Closed(Conflict):
    """The campaign was closed, as of that record."""

    def __init__(self, control: Control) -> None:
        super().__init__("the campaign is being archived")
        self.control = control


async def note_proposal(
    call: Call, saved_json: bytes, name: str, checked: bool | None, searched: bool = False
) -> None:
    """Have `marked_results` list this result as a user's own, and `proposals_of` as the newest."""
    saved, store = msgspec.json.decode(saved_json, type=Result), call.backend.store
    results = [saved]
    if saved.stage == "final":  # Reports know a wiring by its fine result.
        with contextlib.suppress(Archived):
            if fine := await call.campaigns.saved(call.id, "fine", saved.key):
                results.append(msgspec.json.decode(fine, type=Result))
    for result in (result for result in results if not result.is_own):
        while not await mark_as_own(store, call.id, await _while_open(store, call.id), result):
            pass
    await _save(call, call.id, Proposal(saved.key, name.strip(), timestamp(), checked, searched))


async def is_listed(call: Call, saved_json: bytes, name: str) -> bool:
    """Whether the result is marked as a user's own, and its wiring is a proposal of that name."""
    saved, store = msgspec.json.decode(saved_json, type=Result), call.backend.store
    is_marked = saved.is_own or saved.key in await noted_keys(store, call.id, saved.stage)
    proposals = await proposals_of(call.backend, call.team, call.id)
    return is_marked and any((each.key, each.name) == (saved.key, name) for each in proposals)


async def proposals_of(backend: Backend, team: str | None, campaign: str) -> list[Proposal]:
    """Each wiring under each of its names, newest first."""
    await backend.campaigns.header(team, campaign)
    proposals = await read_proposals(backend.store, campaign)
    await backend.campaigns.campaign(team, campaign)  # It may have been deleted meanwhile.
    return proposals


async def with_its_one_design(call: Call, result: Result) -> Result:
    """As `with_its_design`, from the results that the campaign still has."""
    others = []
    if any(p.key == result.key for p in await proposals_of(call.backend, call.team, call.id)):
        for stage in ALL_STAGES:
            with contextlib.suppress(Archived):
                if saved := await call.campaigns.lookup(call.team, call.id, stage, result.key):
                    others.append(msgspec.json.decode(saved, type=Result))
    return with_its_design(result, others)


async def _while_open(store: Store, campaign: str) -> list[Guard]:
    """A download has the notes too, so a closed campaign takes none."""
    exists = (await read_header(store, campaign)).exists(campaign)
    key = layout.named(layout.CONTROLS, campaign)
    [controls] = (await store.read(Span(key))).spans
    for control in (decode(entry, Control) for entry in controls):
        if control.closed and not control.archived:
            raise Closed(control)
    return [exists, unchanged(key, controls)]


async def _save(call: Call, campaign: str, proposal: Proposal) -> None:
    """A note's `as_of` only rises, so a commit that lands late finds its guard broken.

    A wiring that has had the expected counts under this name stays checked.
    """
    store, digest = call.backend.store, hashlib.sha256(proposal.name.encode()).hexdigest()
    key = layout.proposals(campaign, NAMES) + f"{proposal.key}-{digest[:16]}".encode()
    once = Once(campaign, call.team or "", call.idempotency_key, f"name {proposal.key} {digest}")
    while not await once.is_done(store):
        is_open = await _while_open(store, campaign)
        revision, [found] = await store.read(Span(key))
        checks = [proposal.counts_checked, *(proposal_in(note).counts_checked for note in found)]
        checked = max((each for each in checks if each is not None), default=None)
        searched = proposal.searched or any(proposal_in(note).searched for note in found)
        genome = next((proposal_in(note).genome for note in found), None)
        noted = NotedProposal(
            proposal.key, proposal.name, proposal.scored_at, checked, searched, genome, revision
        )
        if await put_note(store, [*is_open, unchanged(key, found)], key, noted, once):
            return


async def marked_results(backend: Backend, team: str | None, campaign: str, stage: Stage) -> bytes:
    """The textbook designs and users' own wirings, as a JSON list of results."""
    if stage == "final":
        proposals = await proposals_of(backend, team, campaign)
        verdicts = await backend.campaigns.verdicts(team, campaign)
        return msgspec.json.encode(
            marked_finals(msgspec.json.decode(verdicts, type=list[Result]), proposals)
        )
    [notes] = (await backend.store.read(prefix(layout.proposals(campaign, stage)))).spans
    marked = await backend.campaigns.marked(team, campaign, stage)  # Last, to notice a deletion.
    if not notes:
        return marked
    results = msgspec.json.decode(marked, type=list[Result])
    results += [msgspec.json.decode(decode(note, bytes), type=Result) for note in notes]
    return msgspec.json.encode(list({result.key: result for result in results}.values()))
