"""A submission to a store whose every call is slow, as PostgreSQL's are while a sync takes 3 s."""

import asyncio
from unittest import mock

import pytest

from tests.open_bugs import open_bug
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.loop import now
from tests.service.simulation.store import StoreLink
from tests.service.simulation.world import campaign_named

CALL_S = 12


@pytest.mark.parametrize(
    "patience_s", [45, pytest.param(15, marks=open_bug("slow-syncs-outlast-a-submission"))]
)
def test_a_submission_is_answered_within_the_caller_s_patience(patience_s):
    async def travel(_):
        await asyncio.sleep(CALL_S / 2)

    taken_s = []

    @simulated(workers=0)
    async def submit(world):
        await asyncio.sleep(1)
        with mock.patch.object(StoreLink, "_travel", travel):
            began = now()
            status = await api_of(world).submit("team", campaign_named("slow", 40), "key")
            taken_s.append(now() - began)
        read = await api_of(world).status("team", status.id)
        assert (status.state, status.budget, status.cursor) == ("queued", 40, read.cursor)

    submit()
    assert taken_s[0] < patience_s
