"""What becomes of finished campaigns: an upgrade, and archiving, while calls still go astray."""

import asyncio
import contextlib
from unittest import mock

import msgspec

from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.common.room import Room
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import Blob
from fabricsearch.service.log.records import encode
from fabricsearch.service.log.token_records import StoredToken, Token
from fabricsearch.service.server.reader.tally import Tally
from fabricsearch.service.server.reuse.own import move_names, read_proposals
from fabricsearch.store.base import Span, Transaction
from tests.service.simulation import checks, reusing, users
from tests.service.simulation.promises import require
from tests.service.simulation.world import campaign_named


async def upgrade(world, finished, running):
    """One was put away by 0.3.0, with its markers and no stand-in, and the other is overtaken."""
    world.store.apply(Transaction(deletes=[Span(layout.stand_in(finished))]))
    reusing.leave_old_imports(world, finished)
    old_token = Token(id="0" * 16, role="team", team="old", note="", created_at=0)
    unsealed = msgspec.json.encode(StoredToken(1, "0" * 64, old_token))
    world.store.apply(Transaction(puts=[(layout.token(old_token.id), unsealed)]))
    await world.call(lambda api: api.extend(None, running, 100_000))
    await leak_a_summary(world, finished, lanes=2)
    await world.upgrade()
    require((await world.finished(running)).stopped_because == "upgrade", "resumes")
    await checks.check_results(world, running)
    await checks.check_results(world, finished)


async def leak_a_summary(world, campaign, lanes=1):
    """As 0.3.0 could. Two leaks must differ, or an echo of the first's deletion hits the second."""
    leaked = await Blob.of(encode(Tally.empty(lanes)))
    world.store.apply(Transaction(puts=leaked.puts(campaign)))


async def damage_an_input(world):
    """On every copy. The campaign fails, whichever server or worker first needs the input."""
    campaign = await world.submit(campaign_named("damaged", 100_000))
    key = layout.campaign_input(campaign)
    world.store.apply(Transaction(puts=[(key, world.store.entries[key].value + b"?")]))
    for name, server in world.servers.items():
        server.kill()
        world.start_server(name)
    require("is damaged" in ((await world.finished(campaign)).message or ""), "resumes")


async def archive_while_evaluating(world, campaign, fills_up):
    """Any may be refused, but a result that the archivers have no copy of is never dropped."""

    async def evaluate():
        with contextlib.suppress(Conflict):
            await users.evaluate(world, campaign, "fine")

    async def archive(closes=False):
        await asyncio.sleep(world.random.uniform(0, 0.3))
        if closes:
            await world.call(lambda api: api.close(None, campaign, 3600))
        with contextlib.suppress(Conflict):
            await world.call(
                lambda api: api.archive(None, campaign, world.copy_of(campaign, copied_to))
            )

    async def fill_up():
        await asyncio.sleep(world.random.uniform(0, 0.3))
        world.store.is_full = fills_up
        await asyncio.sleep(world.random.choice([0.02, 1]))
        world.store.is_full = False

    copied_to = checks.newest_position(world, campaign)
    await asyncio.gather(evaluate(), archive(), archive(closes=True), fill_up())
    if (await world.status(campaign)).archived:
        require(checks.newest_position(world, campaign) == copied_to, "stays_removed")
        await leak_a_summary(world, campaign)
        await archive()
    await checks.check_front(world, campaign, "fine")
    await checks.check_verdicts(world, campaign)


async def move_a_name(world, campaign):
    """As a new quote does when its offers give a user's wiring other keys."""
    if not (before := await world.call(lambda api: read_proposals(api._store, campaign))):
        return
    old, new = before[0].key, ["ab" * 16, "cd" * 16]
    exists = (await world.call(lambda api: api.header(None, campaign))).exists(campaign)
    while not await world.call(lambda api: move_names(api._store, campaign, exists, old, new)):
        pass
    after = await world.call(lambda api: read_proposals(api._store, campaign))
    for key in new:
        require(
            {p.name for p in after if p.key == key} == {p.name for p in before if p.key == old},
            "reuses",
        )


async def wait_to_be_repacked(world, campaign):
    """As in a full store. Its summary is stored meanwhile."""
    with mock.patch.object(Room, "take_a_turn_to_repack", return_value=False):
        await users.extend(world, campaign, (await world.status(campaign)).budget + 1, False)
        await asyncio.sleep(world.random.uniform(0, 5))
        world.set_trouble(0)  # As after the storm: progress is promised only once faults end.
        await world.until(lambda: layout.stand_in(campaign) in world.store.entries)
    await world.until(lambda: layout.named(layout.BREEDERS, campaign) not in world.store.entries)
