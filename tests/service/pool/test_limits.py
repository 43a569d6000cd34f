import asyncio
import itertools
from pathlib import Path
from types import SimpleNamespace

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric import labelling
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.task import Task
from fabricsearch.service.pool.engine import ScoringEngine
from fabricsearch.service.pool.job import Job
from fabricsearch.service.pool.pool import EvaluatorPool
from fabricsearch.service.system import resources
from fabricsearch.service.wire.protocol import Report, Tasks, Text
from fabricsearch.service.worker.machine import Worker
from fabricsearch.simulate.pieces import in_turn
from tests.fabric.test_canonical import UNLIKE_PARTS

BENCHMARKS = Path(__file__).parents[3] / "benchmarks"
GENOME = Genome((Attached(gbps=400, group=32),))


def limit_s(campaign, step, design):
    campaign_json = load_campaign(BENCHMARKS / campaign).model_dump_json().encode()
    return ScoringEngine(in_turn).cpu_limit_s(Job(0, step, campaign_json, design, None))


def test_one_limit_holds_for_every_step_and_grows_with_the_campaign():
    for step in ("key", "screen", "fine", "piece"):
        assert limit_s("../examples/256.yaml", step, GENOME) == 60
        assert limit_s("128k.yaml", step, GENOME) >= 240


def test_a_campaign_that_has_had_no_work_for_long_is_let_go(monkeypatch):
    campaign, scoring = load_campaign(BENCHMARKS / "../examples/256.yaml"), ScoringEngine(in_turn)

    def evaluator_at(name, time_s):
        monkeypatch.setattr("time.thread_time", lambda: time_s)
        text = campaign.model_copy(update={"name": name}).model_dump_json().encode()
        return scoring._evaluator(Job(0, "key", text, GENOME))

    ended, running = evaluator_at("ended", 0), evaluator_at("running", 0)
    assert evaluator_at("running", 15) is evaluator_at("running", 30) is running
    assert evaluator_at("ended", 30) is not ended


class HangingEngine(ScoringEngine):
    """Hands BLISS unlike orbits in one cell, so that it really hangs, and has little patience."""

    def prove(self):
        labelling._has_few_generators = lambda *_: False

    def cpu_limit_s(self, job):
        return super().cpu_limit_s(job) / 180


async def test_a_genome_that_hangs_bliss_is_handed_back():
    campaign = load_campaign(BENCHMARKS / "teams/09-everything-on-offer.yaml")
    events, genome = asyncio.Queue(), UNLIKE_PARTS[0]
    pool = EvaluatorPool(
        1, events.put_nowait, engine="tests.service.pool.test_limits:HangingEngine"
    )
    await pool.start()
    worker = Worker(pool, itertools.count())
    try:
        worker.receive("", Tasks("c", "team", None, {"lease": Task("screen", genome, "search")}), 0)
        worker.receive("", Text("c", "", campaign.model_dump_json()), 0)
        worker.advance(0)
        worker.evaluated(await events.get(), 0)
    finally:
        await pool.close()
    *_, (_, report) = worker.outgoing
    assert (type(report), report.key, report.setback) == (Report, "", "overrun")
    assert report.problem.startswith("hung")


def test_an_evaluator_may_use_half_of_a_large_machine(monkeypatch, tmp_path):
    monkeypatch.setattr(resources, "_CGROUP", tmp_path)
    for total_gib, limit_gib in [(4, 4), (12, 8), (128, 64)]:
        memory = SimpleNamespace(total=total_gib << 30)
        monkeypatch.setattr("psutil.virtual_memory", lambda memory=memory: memory)
        assert resources.default_memory_limit_bytes() == limit_gib << 30
