"""A new quote keeps its names while servers of two releases take turns with it.

Release 0.4.0 copies names only in the request, and reads and deletes as if all were copied.
"""

import asyncio
from unittest.mock import patch

import pytest

from fabricsearch.service.campaigns import Origin, creation
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Header, Inheritance, Progress, encode
from fabricsearch.store.base import Transaction, prefix
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.test_own_in_a_new_quote import names_in, score_named
from tests.service.core.test_upgrade import OLDER, restart
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named

SENT = campaign_named("quote", 1)


def note(world, inheritance):
    notes = encode(Progress(inheritance=inheritance))
    world.store.apply(Transaction(puts=[(layout.named(layout.PROGRESS, "quote"), notes)]))


async def half_submitted(world, reuses):
    """By a server of 0.4.0, which was stopped before it had copied a name. It has no breeder."""
    old = await put_away(world, 10)
    await score_named(world, old, 3)
    team = (await world.status(old)).team
    request = layout.request(team, "key")
    header = Header(
        name="quote", team=team, simulators=OLDER, partitions=2, submitted_at=0.0, request=request
    )
    _, puts = creation("quote", header, SENT)
    world.store.apply(Transaction(puts=[p for p in puts if not p[0].startswith(layout.BREEDERS)]))
    note(world, Inheritance(earlier=old) if reuses else None)
    return team, old


@pytest.mark.parametrize("reuses", [False, True])
def test_a_repeat_copies_the_names_that_an_old_server_had_yet_to(reuses):
    @simulated()
    async def scenario(world):
        team, old = await half_submitted(world, reuses)
        names = await names_in(world, old)
        assert await api_of(world).submitted(team, SENT, "key", old)
        note(world, None)
        assert await names_in(world, "quote") == names != []
        await score_named(world, old, 4)
        assert await api_of(world).submitted(team, SENT, "key", old)
        assert await names_in(world, "quote") == names

    scenario()


@simulated()
async def test_a_repeat_copies_no_names_from_another_teams_campaign(world):
    team, _ = await half_submitted(world, reuses=True)
    await world.finished(theirs := await world.submit(campaign_named("theirs", 1), "other"))
    await score_named(world, theirs, 1)
    assert await api_of(world).submitted(team, SENT, "key", theirs)
    note(world, None)
    assert await names_in(world, "quote") == []


@simulated()
async def test_no_name_is_shown_that_an_old_breeder_will_not_copy(world):
    await half_submitted(world, reuses=True)
    shown = await names_in(world, "quote")
    note(world, None)
    assert await names_in(world, "quote") == shown


@simulated()
async def test_beside_an_old_server_names_are_copied_before_the_answer(world):
    old = await put_away(world, 10)
    await score_named(world, old, 3)
    await restart(world, "server-1", OLDER)
    origin = Origin(inheritance=Inheritance(earlier=old))
    team = (await world.status(old)).team
    with patch("fabricsearch.service.breeder.shell.Feed.run", lambda _: asyncio.Event().wait()):
        new = await api_of(world, "server-0").submit(team, SENT, None, origin, old)
    store = world.servers["server-0"].store
    [copied] = (await store.read(prefix(layout.proposals(new.id, "names")))).spans
    assert len(copied) == 3
