"""Users ask for the wirings that campaigns work on, textbook builds above all, while faults strike.

The fault harness's checker judges each `done`, so a broken rule shows here by its seed.
"""

import asyncio
import contextlib
from functools import partial

import msgspec

from fabricsearch.decision.filters import Question
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate.result import SCORED_STAGES, Result
from faults import checker, record
from faults.history import History
from tests.service.simulation import checks, reusing, users
from tests.service.simulation.loop import now, run_virtually
from tests.service.simulation.pool import Physics
from tests.service.simulation.promises import require
from tests.service.simulation.scenario import (
    no_errors_logged,
    small_limits,
    storm,
    virtual_wall_clock,
)
from tests.service.simulation.world import World, campaign_named

PROMISES = checker.complete, checker.bounds_beaten, checker.baselines, checker.settled


class _OneHardware(Physics):
    """As that checker expects, no wiring is fatal, and all campaigns share their scores."""

    def kind_of(self, key):
        return "slow" if int(key[:2], 16) < 8 else "plain"

    def result(self, key, stage, design, campaign_json):
        return super().result(key, stage, design, b"")


def mix(seed):
    """Returns its fingerprint, or raises the first broken promise."""
    world = World(seed, 1 + seed % 3, _OneHardware(wirings=10**9 if seed % 4 else 600))
    with no_errors_logged(), small_limits() if seed % 2 else contextlib.nullcontext():
        run_virtually(_live_through(world, names=seed % 5 < 2))
    return world.fingerprint()


async def _live_through(world, names):
    """Names change which wirings a pick is held against, which the simulation's checks ignore."""
    events = []
    with virtual_wall_clock():
        async with world.running(servers=2, workers=3, evaluators=4):
            async with asyncio.TaskGroup() as group:
                faults = group.create_task(storm(world))
                teams = [group.create_task(_team(world, t, faults, events, names)) for t in "ab"]
            for campaign in (team.result() for team in teams):
                if not names:
                    await checks.check_done(world, campaign, exactly=False)
                await reusing.check_reused(world, campaign)
                rows = list(map(record.Row.of, world.store.results[campaign]))
                events.append(record.FinalLog(now(), now(), "", campaign, rows))
    for promise, evidence in checker.violations(History(events), PROMISES).items():
        require(not evidence, promise, evidence[0])


async def _team(world, name, faults, events, names):
    random, budget = world.random, world.random.randint(30, 200)
    await asyncio.sleep(random.uniform(0, 4))
    sent = campaign_named(name, budget, random.randrange(1000), known=random.random() < 0.8)
    earlier = next(iter(world.store.states), None)
    if earlier and sent.search.start_from_known and random.random() < 0.5:
        campaign = await reusing.submit_reusing(world, name, sent, earlier)
    else:
        campaign = await world.submit(sent, name)
    created = name, "", sent.search.start_from_known
    events.append(record.Created(now(), now(), "", campaign, *created))
    async with asyncio.TaskGroup() as group:
        while not faults.done():
            await asyncio.sleep(random.uniform(0, 0.3))
            group.create_task(_use(world, campaign, names))
    for more in 0, random.choice([1, 40]):
        await users.extend(world, campaign, budget + more, cancel_first=False)
        status = msgspec.to_builtins(await world.finished(campaign))
        context = {"sent": now(), "answered": now(), "server": "", "campaign": campaign}
        events.append(msgspec.convert(status | context, record.Status))
    return campaign


async def _use(world, campaign, names):
    """The wiring may be one that only the other campaign has so far."""
    random = world.random
    saved = [r for log in world.store.results.values() for r in log if r["outcome"] == "scored"]
    if random.random() < 0.1 or not saved:
        settle = partial(users.settle, campaign=campaign, question=Question(1000))
        await (world.call(settle) if names else users.ask(world, campaign))
        return
    chosen = random.choice(random.choice([saved, [r for r in saved if r["known_as"]] or saved]))
    design, stage = msgspec.convert(chosen, Result).design, random.choice(SCORED_STAGES)
    with contextlib.suppress(Unbuildable):
        answer = await world.call(lambda api: api.evaluate(None, campaign, design, stage))
        if names and random.random() < 0.3:
            await users.propose(world, campaign, msgspec.json.decode(answer), "ours")
