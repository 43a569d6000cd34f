"""Work that a caller has asked for begins no further score once the token is revoked."""

import asyncio

import msgspec
import pytest

from fabricsearch.search.task import Task
from fabricsearch.service.common.caller import CALLER
from fabricsearch.service.common.errors import Revoked
from fabricsearch.simulate.result import Result
from fabricsearch.store.base import Guard
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.test_questions import FRUGAL, let_the_cheap_draw_most, saved
from tests.service.core.worlds import simulated
from tests.service.simulation import users


def with_a_revoked_token(work):
    async def request():
        CALLER.set(Guard(b"tokens/gone", b"valid"))
        return await work

    return asyncio.create_task(request())


@simulated(bounded_share=0.9)
async def test_a_question_saves_nothing_more_and_says_why(world):
    let_the_cheap_draw_most(world)
    campaign = await put_away(world, 300)
    before = saved(world, campaign)
    standing = await with_a_revoked_token(users.settle(api_of(world), campaign, FRUGAL))
    assert saved(world, campaign) == before
    assert not standing.settled and "revoked" in standing.problem
    assert (await users.settle(api_of(world), campaign, FRUGAL)).settled


@simulated()
async def test_an_evaluation_begins_no_stage(world):
    campaign = await put_away(world, 100)
    design = msgspec.convert(world.store.results[campaign][0], Result).design
    with pytest.raises(Revoked):
        await with_a_revoked_token(api_of(world).score(campaign, Task("final", design, "user")))
