"""What users do while faults strike."""

import asyncio
import contextlib
import json
from types import SimpleNamespace

import msgspec

from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.common.caller import CALLER
from fabricsearch.service.common.errors import Conflict, NotFound, Revoked
from fabricsearch.service.server.api.proposals import note_proposal
from fabricsearch.service.server.api.tokens import Grant, Tokens
from fabricsearch.service.server.last_what_if import note_what_if
from fabricsearch.service.server.questions import Questions
from fabricsearch.simulate.result import SCORED_STAGES, Result
from fabricsearch.store.base import StoreFull
from tests.service.simulation import checks
from tests.service.simulation.promises import require
from tests.service.simulation.reusing import submit_reusing
from tests.service.simulation.world import campaign_named

CABLE_LISTS = [f"list {number}\n" * lines for number in range(6) for lines in (1, 2000)]


async def designer(world, name, storm, reuses):
    """Returns the campaign, unless the user deleted it."""
    random, budget = world.random, world.random.randint(30, 90)
    await asyncio.sleep(random.uniform(0, 3) + 2 * reuses)
    sent = campaign_named(name, budget, random.randrange(1000))
    campaign = None
    if reuses and (earlier := next(iter(world.store.states), None)):
        while len(world.store.results[earlier]) < 20 and not storm.done():
            await asyncio.sleep(0.2)
        with contextlib.suppress(NotFound):
            campaign = await submit_reusing(world, name, sent, earlier)
    campaign = campaign or await world.submit(sent, name)
    fronts = {stage: {} for stage in SCORED_STAGES}
    while not storm.done():
        await asyncio.sleep(random.uniform(0, 1.5))
        stage, dice = random.choice(SCORED_STAGES), random.random()
        if dice < 0.15:
            fronts[stage] = await checks.check_front_changes(world, campaign, stage, fronts[stage])
            await checks.check_private(world, campaign, stage, fronts[stage]["upto"])
        elif dice < 0.3:
            await checks.check_front(world, campaign, stage)
        elif dice < 0.4:
            upto = random.randint(0, checks.newest_position(world, campaign))
            await checks.check_front(world, campaign, stage, upto)
        elif dice < 0.5:
            await checks.check_results(world, campaign)
        elif dice < 0.55:
            await checks.check_lookup(world, campaign)
            await checks.check_verdicts(world, campaign)
        elif dice < 0.6:
            await propose_a_saved_wiring(world, campaign)
        elif dice < 0.8:
            await evaluate(world, campaign, stage)
            await ask(world, campaign)
        elif dice < 0.98:
            budget += 20
            await extend(world, campaign, budget, cancel_first=dice > 0.94 and world.trouble > 0)
        elif world.trouble:
            await delete_and_retry_the_submission(world, name, campaign, sent)
            return None
    await world.call(lambda api: api.extend(name, campaign, budget))
    return campaign


async def administrator(world):
    """Returns the secret of a token that was made and revoked."""
    await asyncio.sleep(world.random.uniform(0, 5))
    token = await _with_tokens(world, lambda tokens: tokens.create(Grant("team", "guests")))
    require(await grant_of(world, token.secret), "private", "a new token is refused")
    await _with_tokens(world, lambda tokens: tokens.revoke(token.id))
    return token.secret


async def revoke_a_first_token(store):
    tokens = Tokens(store, {"f" * 64: Grant("worker", "workers")})
    await tokens.enrol_the_first()
    admin = await tokens.create(Grant("admin", "team"))
    before = CALLER.set((await tokens.look_up(admin.secret)).guard)
    try:
        await tokens.revoke("f" * 16)
    finally:
        CALLER.reset(before)
    require(all(token.id != "f" * 16 for token in await tokens.all()), "private")


async def revoke_a_maker(store):
    maker = await (tokens := Tokens(store, {})).create(Grant("team", "makers"))
    viewer = await tokens.create(Grant("viewer", "makers"), ends_with=maker.id)
    await tokens.revoke(maker.id)
    require(not await tokens.grant(viewer.secret), "private", "a viewer outlasts its maker")


async def grant_of(world, secret):
    return await _with_tokens(world, lambda tokens: tokens.grant(secret))


async def _with_tokens(world, request):
    return await world.call(lambda api: request(Tokens(api._store, {})))


async def delete_and_retry_the_submission(world, team, campaign, sent):
    with contextlib.suppress(NotFound):
        await world.call(lambda api: api.delete(team, campaign))
    with contextlib.suppress(Conflict):
        require(not await world.submit(sent, team), "one_campaign", "it was made again")


async def extend(world, campaign, budget, cancel_first):
    if cancel_first:
        world.cancelled.add(campaign)
        await world.call(lambda api: api.cancel(None, campaign))
        await asyncio.sleep(world.random.uniform(0, 1))
    await world.call(lambda api: api.extend(None, campaign, budget))


async def cancel_too_late(world, campaign):
    status = await world.call(lambda api: api.cancel(None, campaign, "too late"))
    require(status.state == "done", "complete")


async def evaluate(world, campaign, stage):
    design = CableList(csv=world.random.choice(CABLE_LISTS))
    with contextlib.suppress(Unbuildable):
        result = json.loads(
            await world.call(lambda api: api.evaluate(None, campaign, design, stage))
        )
        require(result in world.store.results[campaign], "stored_score")
        require(result["key"] == world.physics.key_of(design), "stored_score")


async def recheck_a_screened_wiring(world, campaign):
    saved = msgspec.convert(world.store.results[campaign], list[Result])
    rechecked = {result.key for result in saved if result.stage == "fine"}
    screens = (r for r in saved if (r.stage, r.outcome) == ("screen", "scored") and not r.is_own)
    if screen := next((result for result in screens if result.key not in rechecked), None):
        with contextlib.suppress(Unbuildable):
            await world.call(lambda api: api.evaluate(None, campaign, screen.design, "fine"))


async def settle(api, campaign, question, tell=lambda _: None):
    async def compute(team, function, *arguments):
        return function(*arguments)

    standing = await Questions(api, api._store, compute).settle(None, campaign, question, tell)
    with contextlib.suppress(StoreFull, Revoked):  # A what-if ends with this note.
        await note_what_if(api._store, campaign, WhatIf(question=question.typed()))
    return standing


async def ask(world, campaign):
    """A later question. Whoever says that it is settled has seen all that was saved before."""
    random, before = world.random, checks.newest_position(world, campaign)
    filters = Filters(max_watts=random.randint(1, 8), min_resilience=random.choice([None, 0.5]))
    question = Question(random.choice([None, 10, 1000]), filters)
    standing = await world.call(lambda api: settle(api, campaign, question))
    require(standing.settled != bool(standing.problem), "settled")
    if standing.settled:
        require(standing.upto >= before, "fresh_reads")
        checks.check_settled(world, campaign, question, standing.upto)
    return standing


async def propose(world, campaign, result, name, checked=None):
    def note(api):
        call = SimpleNamespace(
            team=None,
            idempotency_key=None,
            id=campaign,
            backend=SimpleNamespace(store=api._store),
            campaigns=api,
        )
        return note_proposal(call, json.dumps(result).encode(), name, checked)

    await world.call(note)


async def propose_a_saved_wiring(world, campaign):
    if saved := world.store.results[campaign]:
        await propose(world, campaign, world.random.choice(saved), "vendor.csv")
