"""What is saved, and in which order it is listed, does not depend on a server's wall clock."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest import mock

from fabricsearch.fabric.design import CableList
from fabricsearch.service.server.api.proposals import note_proposal
from fabricsearch.service.server.api.tokens import Grant, Tokens
from fabricsearch.service.server.reuse.own import read_proposals
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


def running_backwards():
    return mock.patch("time.time", itertools.count(1.8e9, -3600).__next__)


async def _scored(world, *texts):
    api, campaign = api_of(world), await world.submit(campaign_named("named", 5))
    call = SimpleNamespace(
        backend=SimpleNamespace(store=api._store), id=campaign, team=None, idempotency_key=None
    )
    return call, [await api.evaluate(None, campaign, CableList(csv=t), "screen") for t in texts]


@simulated()
async def test_a_later_name_or_check_is_saved_and_is_the_newest(world):
    call, (one, other) = await _scored(world, "one", "other")
    with running_backwards():
        for note in [(one, "a", False), (other, "b", False), (one, "a", True), (other, "c", None)]:
            await note_proposal(call, *note)
    listed = await read_proposals(call.backend.store, call.id)
    assert [(p.name, p.counts_checked) for p in listed] == [("c", None), ("a", True), ("b", False)]


@simulated()
async def test_a_check_is_saved_though_other_requests_come_between(world):
    call, [saved] = await _scored(world, "one")
    for name in "abcdefgh":
        checks = False, False, False, True
        await asyncio.gather(*(note_proposal(call, saved, name, each) for each in checks))
    listed = await read_proposals(call.backend.store, call.id)
    assert [proposal.counts_checked for proposal in listed] == [True] * 8


@simulated()
async def test_campaigns_and_tokens_are_listed_oldest_first(world):
    api = api_of(world)
    tokens = Tokens(api._store, {})
    with running_backwards():
        campaigns = [await world.submit(campaign_named(name, 5)) for name in "abcd"]
        made = [(await tokens.create(Grant(role="team", team=name))).id for name in "abcd"]
    assert [status.id for status in await api.statuses(None)] == campaigns
    assert [token.id for token in await tokens.all()] == made
