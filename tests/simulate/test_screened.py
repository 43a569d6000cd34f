"""A fine score that is handed its wiring's saved screen, against one that makes it again."""

import random

import msgspec
import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.search.ledger import Ledger
from fabricsearch.search.recheck import Rechecks
from fabricsearch.search.task import Task
from fabricsearch.service.log.validation import check_result
from fabricsearch.service.pool.engine import ScoringEngine
from fabricsearch.service.pool.job import Job
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import in_turn
from fabricsearch.simulate.result import Result, Rivals
from fabricsearch.simulate.screened import packed_screen, unpacked_screen
from tests.simulate.test_layouts import random_campaign
from tests.simulate.test_phases import PLANES, question
from tests.simulate.test_tenants import DENSE, KV, MOE, mix, read


def sent(record, kind):
    return msgspec.json.decode(msgspec.json.encode(record), type=kind)


def screen_of(campaign, design):
    evaluator = Evaluator(campaign)
    return sent(evaluator.score(evaluator.prepare(design), "screen", Rivals()), Result)


def fine_of(campaign, task):
    job = Job(1, "fine", campaign.model_dump_json().encode(), task.design, screened=task.screened)
    engine = ScoringEngine(in_turn)
    return engine.score(job, engine.build(job), "fine")


CAMPAIGNS = {
    "layouts": lambda: random_campaign(0),
    "layouts in phases": lambda: random_campaign(1),
    "tenants": lambda: read(MOE, DENSE, KV, mix("moe", DENSE["name"]), routing="ecmp"),
}


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_a_fine_score_is_the_same_with_its_saved_screen_and_makes_no_other(name, monkeypatch):
    campaign, tasks = CAMPAIGNS[name](), []
    for build in random.Random(name).sample(list(baselines(campaign)), 4):
        try:
            saved = screen_of(campaign, design := build.candidate.design)
        except Unbuildable:
            continue
        check_result(saved)
        evaluator = Evaluator(campaign)
        assert saved == evaluator.score(evaluator.prepare(design), "screen")
        task = sent(Task.recheck("fine", saved), Task)
        tasks.append((task, fine_of(campaign, replace(task, screened=b""))))
    assert tasks
    monkeypatch.delattr(Evaluator, "_screen")
    for task, alone in tasks:
        assert fine_of(campaign, task) == alone


def test_a_screen_that_names_no_switch_is_made_again():
    campaign = question(64, 256)
    saved = screen_of(campaign, PLANES)
    assert all(score.failure_s for score in saved.workloads.values())
    unnamed = {name: replace(s, worst_node=UNSET) for name, s in saved.workloads.items()}
    phases = saved.phases[0], replace(saved.phases[1], workloads=unnamed)
    lacking = Task.recheck("fine", replace(saved, phases=phases))
    assert fine_of(campaign, lacking) == fine_of(campaign, Task.recheck("fine", saved))
    assert not packed_screen(replace(saved, simulator="screen-7"))
    assert not packed_screen(replace(saved, stage="bound", simulator="bound-8"))


def test_a_fine_score_that_waited_gets_the_screen_that_followed_its_bound():
    saved, rechecks = screen_of(question(64, 256), PLANES), Rechecks()
    saved = replace(saved, may_cost_more=False, after_bound=True)
    rechecks.plan_apart()
    rechecks.tell(replace(saved, stage="bound", simulator="bound-8", after_bound=False))
    rechecks.request_fine(saved.key)
    rechecks.tell(saved)
    task = rechecks.take()
    assert task.screened == packed_screen(saved) != b""
    rechecks.give_back(task)
    rechecks.give_back(task)
    assert [rechecks.take(), rechecks.take()] == [task, None]


def test_a_ledger_and_its_successor_keep_what_fine_scores_need():
    saved, first, second = screen_of(question(64, 256), PLANES), Ledger(), Ledger()
    first.add(saved)
    assert first.packed_screen(saved.key) == packed_screen(saved)
    second.load(first.cut(np.empty((0, 3))))
    phases = unpacked_screen(second.packed_screen(saved.key)).phases
    assert phases == [phase.workloads for phase in saved.phases]
    assert second.result(0).design == PLANES
