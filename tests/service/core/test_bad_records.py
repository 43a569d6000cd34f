"""No record that a worker or a user can get saved makes its campaign's owner fail for ever."""

import asyncio
import contextlib
import json
from random import Random
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.service.synthetic import result_for
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.filters import Question
from fabricsearch.decision.point import points
from fabricsearch.decision.question import Evidence
from fabricsearch.decision.ranking import contender_table
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.design import CableList
from fabricsearch.report.overview import Overview
from fabricsearch.report.pages import front_page
from fabricsearch.search.explorer import Explorer
from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.log import layout
from fabricsearch.service.log.validation import check_result
from fabricsearch.service.server.breeder.news import packed
from fabricsearch.service.wire.protocol import Report, ServerFrame
from fabricsearch.service.worker.job import Job
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import STAGES, Result
from fabricsearch.store.base import prefix
from tests.cli.support import small
from tests.report import samples
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.world import campaign_named

ODD = 0, -1, 1, 2**31, 2**53 - 1, 2**64, 10**400, 1e-300, 1e308, None, "", "x", [], {}


@pytest.fixture(scope="module")
def scored():
    campaign = parse_campaign(json.dumps(small(50)).encode())
    evaluator = Evaluator(campaign)
    candidates = [each.candidate for each in baselines(campaign)][:3]
    return campaign, [evaluator.score(each, stage) for each in candidates for stage in STAGES]


def places(value, path=()):
    """Of every value inside it."""
    inner = value.items() if isinstance(value, dict) else enumerate(value)
    for name, each in inner if isinstance(value, dict | list) else ():
        yield (*path, name)
        if isinstance(each, dict | list):
            yield from places(each, (*path, name))


def with_odd_value(result, place, value):
    fields = json.loads(msgspec.json.encode(result))
    fields["needs"] = msgspec.msgpack.decode(result.needs)
    holder = fields
    for name in place[:-1]:
        holder = holder[name]
    holder[place[-1]] = value
    fields["needs"] = msgspec.msgpack.encode(fields["needs"])
    return msgspec.json.decode(msgspec.json.encode(fields), type=Result)


def accepted_variants(result):
    fields = json.loads(msgspec.json.encode(result))
    for place in places(fields | {"needs": msgspec.msgpack.decode(result.needs)}):
        for value in ODD:
            with contextlib.suppress(ValueError, OverflowError, msgspec.MsgspecError):
                check_result(variant := with_odd_value(result, place, value))
                yield variant


@pytest.mark.parametrize("stage", STAGES)
def test_whatever_is_accepted_can_be_searched_from_weighed_and_shown(scored, stage):
    campaign, results = scored
    for result in results:
        check_result(result)
    *others, last = (result for result in results if result.stage == stage)
    variants = list(accepted_variants(last))
    assert 100 < len(variants) < 600
    for variant in variants:
        line = msgspec.json.encode(variant)
        assert msgspec.json.decode(line, type=Result) == variant
        contender_table(points([variant]), campaign)
        Evidence(campaign, [*results[:-2], variant]).plan(Question(), [], {})
        explorer = Explorer(campaign, 50)
        for result in (*others, variant):
            explorer.tell(result)
        explorer.caught_up()
        for _ in range(20):
            explorer.ask(fine=True)
        msgspec.msgpack.encode(explorer.trust())
        assert packed(explorer.hand_over())
        front = replace(samples.front([*others, variant]), stage=stage)
        assert front_page(Overview(campaign, samples.status(), front, []))


@pytest.mark.parametrize(
    "change",
    [
        {"needs": Random(1).randbytes(56)},
        {"needs": msgspec.msgpack.encode([1, [], [], [[400, 1, 2, -3, 0, 0]]])},
        {"copper_links": None},
        {"watts": 10**400},
        {"gpus_cut_off": -1},
        {"failure_slowdown": 0},
        {"design": CableList(sha256="../elsewhere")},
    ],
    ids=lambda change: next(iter(change)),
)
def test_a_result_with_a_bad_field_is_refused(scored, change):
    with pytest.raises(ValueError, match=r"range|needs|cable list"):
        check_result(replace(scored[1][0], **change))


def test_the_benchmarks_results_are_accepted(scored):
    check_result(result_for("0" * 32, "screen", scored[1][0].design))


async def is_put_away(world, campaign):
    await world.finished(campaign)
    await world.until(lambda: not world.store.select(prefix(layout.BREEDERS)), 60)
    return sum(each.server.counters.takeovers for each in world.servers.values()) < 15


@pytest.mark.parametrize(
    "change", [{"needs": b"\xc1"}, {"switches": 10**400}], ids=["needs", "size"]
)
def test_a_campaign_that_already_holds_one_ends_and_can_be_archived(change):
    @simulated()
    async def scenario(world):
        sound = world.physics.result

        def result(key, *rest):
            return replace(sound(key, *rest), **change if key < "8" else {})

        world.physics.result = result
        with (  # As 0.5.0, which neither checked a result nor weighed it during the search.
            patch("fabricsearch.service.log.batch.check_result"),
            patch("fabricsearch.decision.question.Evidence.add"),
        ):
            campaign = await world.submit(campaign_named("old", 10**6))
            await world.until(lambda: len(world.store.results[campaign]) > 40)
            await world.upgrade()
        assert await is_put_away(world, campaign)
        status = await world.status(campaign)
        assert status.stopped_because == "upgrade" and "damaged" not in status.message
        if "needs" in change:  # Nothing but the time that it loses depends on those.
            assert await api_of(world).contenders(None, campaign, "screen")
        assert (await api_of(world).archive(None, campaign, world.copy_of(campaign))).archived
        await checks.check_front(world, campaign, "screen")

    scenario()


@simulated()
async def test_a_result_that_names_a_cable_list_that_is_not_stored_is_refused(world):
    sound, spoiled = Job.finish, []

    def finish(job, result):
        sound(job, result)
        if len(spoiled) < 3:
            spoiled.append(job.key)
            job.result = replace(job.result, design=CableList(sha256="0" * 64))

    with patch.object(Job, "finish", finish):
        campaign = await world.submit(campaign_named("misled", 20))
        assert await is_put_away(world, campaign)
    assert not any(each["design"].get("sha256") for each in world.store.results[campaign])
    assert sum(each.server.counters.results_refused for each in world.servers.values()) == 3
    assert (await world.status(campaign)).state == "done"


@simulated()
async def test_an_owner_that_keeps_failing_ends_its_campaign_with_the_reason(world):
    with patch(
        "fabricsearch.service.server.reader.index.Index.write", side_effect=KeyError("unforeseen")
    ):
        campaign = await world.submit(campaign_named("cursed", 20))
        assert await is_put_away(world, campaign)
    status = await world.status(campaign)
    assert status.state == "failed" and "unforeseen" in status.message
    assert "damaged" not in status.message
    await checks.check_results(world, campaign)
    with pytest.raises(Conflict, match="unforeseen"):
        await api_of(world).archive(None, campaign, world.copy_of(campaign))
    await api_of(world).extend(None, campaign, 30)
    await asyncio.sleep(1)
    assert await is_put_away(world, campaign)
    assert (await world.status(campaign)).state == "done"


@simulated(servers=1)
async def test_a_long_report_of_a_setback_still_fits_in_the_notes(world):
    for worker in world.workers:
        worker.pool.crashes_in = {"key": "x" * 2**21}
    campaign = await world.submit(campaign_named("wordy", 3))
    assert await is_put_away(world, campaign)
    assert "no worker could score" in (await world.status(campaign)).message


def test_processor_time_that_would_overflow_the_notes_is_refused():
    report = {"type": "report", "campaign": "c", "lease": "1", "cpu_s": 1e308}
    frame = json.dumps({"cluster": "", "messages": [report]})
    with pytest.raises(msgspec.ValidationError, match="cpu_s"):
        msgspec.json.decode(frame, type=ServerFrame)
    assert Report("c", "1", cpu_s=1e6).cpu_s == 1e6
