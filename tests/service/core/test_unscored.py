"""What the search puts off as too slow outlives its breeder."""

import asyncio
from unittest import mock

import msgspec

from fabricsearch.service.log import layout
from fabricsearch.simulate.result import Result
from fabricsearch.store.base import Span
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.world import campaign_named

HOPELESS, UNMATCHED = (1e9, 100, 0), (1, 0.1, 1)


@simulated()
async def test_wirings_that_were_put_off_are_named_or_scored_after_every_server_dies(world):
    campaign = campaign_named("slow", 1000, known=True)
    world.physics.best_case = lambda design: (
        UNMATCHED if design.bundles else HOPELESS if design.tiers[0].dimensions else None
    )
    name = await world.submit(campaign)
    while not (before := (await world.status(name)).search) or before.evaluations < 100:
        await asyncio.sleep(0.1)
    waiting = {row.design for row in before.unscored if not row.matched}
    matched = {(row.family, row.known_as) for row in before.unscored if row.matched}
    assert waiting
    assert {known_as for _, known_as in matched} == {"dragonfly", None}

    for server in list(world.servers):
        world.servers[server].kill()
        world.start_server(server)
    world.physics.best_case = lambda design: None
    after = (await world.finished(name)).search
    saved = msgspec.convert(await checks.all_results(world, name), list[Result])
    assert waiting <= {result.design for result in saved}
    assert matched <= {(row.family, row.known_as) for row in after.unscored}
    assert all(row.matched for row in after.unscored)


@simulated()
async def test_notes_that_land_late_do_not_replace_newer_ones(world):
    name, store = await world.submit(campaign_named("late", 1000)), world.store
    key = layout.named(layout.PROGRESS, name)
    with mock.patch.object(store, "apply", wraps=store.apply) as apply:
        await asyncio.sleep(3)
    early, *_ = (sent for [sent], _ in apply.call_args_list if key in dict(sent.puts))
    newer = store.select(Span(key))
    store.apply(early)
    assert store.select(Span(key)) == newer
