"""A new breeder starts from its predecessors' segments, and knows what the log would have told."""

import asyncio
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from fabricsearch.cli.client.audit_segments import segment_problems
from fabricsearch.decision.filters import Question
from fabricsearch.decision.question import Evidence
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.server.breeder import segments
from fabricsearch.service.server.breeder.copies import Division
from fabricsearch.service.server.breeder.driver import Driver
from fabricsearch.service.server.breeder.machine import Breeder
from fabricsearch.service.server.breeder.planner import Planner
from fabricsearch.service.server.breeder.steps import Start, Step
from fabricsearch.service.server.questions import Questions
from fabricsearch.service.server.reader.view import View
from fabricsearch.simulate.result import Result
from fabricsearch.store.base import Transaction
from tests.search.test_offers import with_offers
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.worlds import simulated, wirings
from tests.service.simulation import checks, users
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

RESULTS, REPLAY_S = 400, 40


@pytest.fixture(autouse=True)
def short_segments_in_several_parts():
    with (
        mock.patch.multiple(segments, SEGMENT_RESULTS=25, PART_BYTES=2000),
        mock.patch("fabricsearch.service.log.cursor.PAGE_ROWS", 4),
        mock.patch("fabricsearch.service.log.repack.CHUNK_ROWS", 7),
        mock.patch("fabricsearch.service.server.breeder.compactor.LOOSE_BATCHES", 4),
        mock.patch("fabricsearch.service.server.breeder.compactor.CHECKPOINT_RESULTS", 70),
        mock.patch("fabricsearch.search.ledger._DESIGNS_A_BLOCK", 8),
    ):
        yield


async def stop_midway(world):
    campaign = await world.submit(campaign_named("long", RESULTS + 60))
    await world.until(lambda: len(wirings(world, campaign)) >= RESULTS)
    for process in [*world.servers.values(), *world.workers]:
        process.kill()
    await asyncio.sleep(1)
    world.replay_s = REPLAY_S / RESULTS
    return campaign


async def seconds_to_finish(world, campaign):
    began, first = now(), world.store.results[campaign][0]
    for name in list(world.servers):
        world.start_server(name)
    world.start_worker(8)
    await world.until(lambda: len(wirings(world, campaign)) > RESULTS + 20)
    assert await world.call(lambda api: api.lookup(None, campaign, first["stage"], first["key"]))
    await world.finished(campaign)
    seconds = now() - began
    await checks.check_done(world, campaign, exactly=True)
    await world.until(lambda: not world.store.select(layout.prefix(layout.BREEDERS)))
    await checks.check_lookup(world, campaign)
    return seconds


@simulated()
async def test_a_successor_hears_only_the_end_of_the_log(world):
    assert await seconds_to_finish(world, await stop_midway(world)) < REPLAY_S / 2


@simulated(servers=1)
async def test_a_successor_and_its_readers_open_the_log_only_once(world):
    campaign = await stop_midway(world)
    with mock.patch.object(View, "_tally_in", autospec=True, side_effect=View._tally_in) as opened:
        world.start_server("server-0")
        world.start_worker(8)
        while len(wirings(world, campaign)) < RESULTS + 30:
            await asyncio.sleep(0.02)
            await api_of(world).status(None, campaign)
    assert opened.call_count == 1
    await world.finished(campaign)
    await checks.check_done(world, campaign, exactly=True)


@simulated(evaluators=8, screen_s=0.01)
async def test_a_slow_breeder_keeps_up_and_writes_notes_though_readers_refresh_its_view(world):
    step = Driver.step

    async def slow_step(*arguments, **options):
        await asyncio.sleep(0.1)
        return await step(*arguments, **options)

    with mock.patch.object(Driver, "step", slow_step):
        campaign, used_s = await world.submit(campaign_named("read", 20_000)), set()
        await world.until(lambda: world.store.results[campaign])
        [home] = (each for each in world.servers.values() if each.breeders)
        for _ in range(300):
            used_s.add((await home.server.campaigns.status(None, campaign)).ran_s)
            await asyncio.sleep(0.01)
    assert len(used_s) > 5


@simulated()
async def test_an_audit_makes_the_segments_again_and_notices_a_wrong_one(world):
    campaign = await world.submit(campaign_named("long", RESULTS, known=True))
    await world.until(lambda: len(wirings(world, campaign)) >= RESULTS - 20)
    stored = await api_of(world).segments(None, campaign)
    log = [msgspec.convert(each, Result) for each in world.store.results[campaign]]
    assert len(stored) > 5 and not list(segment_problems(stored, [], log))
    log[0] = replace(log[0], cost=1)
    assert f"position {stored[0][0]} " in next(segment_problems(stored, [], log))


@pytest.mark.parametrize("is_long", [False, True])
def test_only_a_long_log_keeps_its_segments_until_it_is_archived(is_long):
    @simulated()
    async def test(world):
        campaign = await put_away(world, RESULTS if is_long else 60)
        assert bool(world.store.select(layout.segments(campaign))) == is_long
        await api_of(world).archive(None, campaign, world.copy_of(campaign))
        assert not world.store.select(layout.segments(campaign))

    test()


@simulated()
async def test_an_extension_of_a_long_log_begins_at_its_segments(world):
    campaign, world.replay_s = await put_away(world, RESULTS), REPLAY_S / RESULTS
    began = now()
    await api_of(world).extend(None, campaign, RESULTS + 40)
    await world.finished(campaign)
    assert now() - began < REPLAY_S / 2
    await checks.check_done(world, campaign, exactly=True)


def contents(evidence, _):
    tables = evidence._estimator.tables
    return (
        {name: each for name, each in vars(evidence).items() if isinstance(each, set | int)}
        | {"_cut": 0},
        (evidence.rechecks, evidence.failed_screens, evidence.orders.by_key),
        {
            stage: {key: rows[at].tobytes() for key, at in tables.places[stage].items()}
            for stage, rows in [
                ("bound", tables.rows()),
                ("screen", tables.rows()),
                ("fine", tables.fine_rows()),
            ]
        },
        sorted(tables.keys[place] for place in tables.pairs),
        {offer: contents(own, _) for offer, own in evidence._offers.items()},
        evidence.plan(Question(1000)),
    )


@pytest.mark.parametrize("offers", [[], ["a", "b"]])
def test_a_question_reads_only_the_end_of_a_long_log_and_knows_all_of_it(offers):
    campaign, pages = campaign_named("long", RESULTS, known=True), []
    if offers:
        search = campaign.search.model_copy(update={"evaluations": RESULTS})
        campaign = with_offers(32, dict.fromkeys(offers, 16)).model_copy(update={"search": search})

    async def compute(_, function, *arguments):
        pages.extend(each for each in arguments if isinstance(each, bytes))
        return function(*arguments)

    @simulated(wirings=2000)
    async def test(world):
        world.make_breeder = lambda start, own, budget: Breeder(
            start, Division(start.campaign, start.run).search(own, budget)
        )
        name, api = await world.submit(campaign), api_of(world)
        for text in users.CABLE_LISTS[:2] if not offers else ():
            await api.evaluate(None, name, users.CableList(csv=text), "screen")
        await world.until(lambda: not world.store.select(layout.prefix(layout.BREEDERS)))
        questions = Questions(api, api._store, compute)
        log = [msgspec.convert(each, Result) for each in world.store.results[name]]
        assert await questions.weigh("team", name, contents) == contents(Evidence(campaign, log), 0)
        assert await questions.rechecked("team", name) == {r.key for r in log if r.stage == "fine"}
        assert b"".join(pages).count(b"\n") < len(log) / 4

    test()


def garbled(entries):
    entry = entries[len(entries) // 4]
    return Transaction(puts=[(entry.key, entry.value[:-1] + bytes([entry.value[-1] ^ 1]))])


def with_a_part_missing(entries):
    return Transaction(deletes=[layout.prefix(entries[len(entries) // 4].key)])


def of_another_release(entries):
    other = segments.Segment("0.0.1", 0, segments.Place(10**6, 10**6), b"?", b"?", "")
    assert not decode(entries[0], tuple[bool, bytes])[0]
    return Transaction(puts=[(entries[0].key, encode((True, encode(other))))])


@pytest.mark.parametrize("spoil", [garbled, with_a_part_missing, of_another_release])
def test_a_spoilt_segment_costs_only_time(spoil):
    @simulated()
    async def test(world):
        campaign = await stop_midway(world)
        world.store.apply(spoil(world.store.select(layout.segments(campaign))))
        assert await seconds_to_finish(world, campaign) > REPLAY_S / 2

    test()


class Pair:
    """A breeder and its planner."""

    def __init__(self, campaign):
        self.search = Division("c", "run").search(campaign, campaign.search.evaluations + 1)
        self.breeder = Breeder(Start("c", "team", "run", b""), self.search)
        self.planner = Planner(campaign)

    def step(self, results=(), **more):
        quiet = dict.fromkeys(("caught_up", "wants_progress", "wants_handover"), False)
        lines = msgspec.json.Encoder().encode_lines(results)
        step = Step(
            now=0, budget=self.search.budget, results=lines, messages=[], left=[], **quiet | more
        )
        return self.breeder.step(step), self.planner.hear_all(step.heard())

    def knowledge(self):
        outcome, _ = self.step(caught_up=True)
        rechecks = self.search.rechecks_by_offer()
        tasks = {
            (offer, key): own._task(key)
            for offer, own in rechecks.items()
            for key in own.ledger.keys
        }
        advice = self.planner.advise(replace(outcome.brief, spent=0))
        rounds = {offer: replace(each, changes=0) for offer, each in advice.rounds.items()}
        races = [vars(race) for race in self.planner._races.values()]
        return (
            self.search.spent,
            self.search.trust(),
            (self.breeder._saved, self.breeder._lists, tasks),
            {offer: own.queued() for offer, own in rechecks.items()},
            replace(advice, rounds=rounds),
            [{name: each[name] for name in each if name in RACE} for each in races],
        )


RACE = "_is_users", "_reused", "_builds", "_unnamed", "_rechecked", "_work_s", "_earlier_work_s"


@pytest.mark.parametrize("offers", [[], ["a"], ["a", "b"]])
def test_a_successor_knows_what_the_whole_log_would_have_told_it(offers):
    campaign, log = campaign_named("long", 300, known=True), []
    if offers:
        campaign = with_offers(32, dict.fromkeys(offers, 16))
        search = campaign.search.model_copy(update={"evaluations": 300})
        campaign = campaign.model_copy(update={"search": search})

    @simulated(wirings=2000)
    async def search(world):
        world.make_breeder = lambda start, own, budget: Breeder(
            start, Division(start.campaign, start.run).search(own, budget)
        )
        name = await world.submit(campaign)
        for text in users.CABLE_LISTS[:2] if not offers else ():
            await api_of(world).evaluate(None, name, users.CableList(csv=text), "screen")
        await world.finished(name)
        log.extend(msgspec.convert(each, Result) for each in world.store.results[name])

    search()
    for end in len(log) // 2, len(log) - 20:
        first, successor = Pair(campaign), Pair(campaign)
        for start in range(0, end - 30, 30):
            outcome, cut = first.step(log[start : start + 30], wants_cut=True)
            successor.step(segment=(outcome.cut, cut))
        successor.step(resumes=True)
        cuts = [each.step(log[start + 30 : end], wants_cut=True) for each in (first, successor)]
        assert cuts[0][0].cut == cuts[1][0].cut and cuts[0][1] == cuts[1][1]
        assert successor.knowledge() == first.knowledge()
