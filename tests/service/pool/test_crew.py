"""Real scores, divided between processes."""

import itertools
import os

import pytest

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.service.pool import crew
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import STAGES
from validation.fine.cases import small_campaign

MODEL = {"layers": 4, "hidden": 4096, "seq_len": 4096, "experts": 12, "top_k": 2}
WORKLOAD = {"model": MODEL, "parallel": {"pp": 2, "ep": 12}, "global_batch": 48}
UNEVEN = Genome((Attached(200, group=5, stride=2), Attached(200, group=7), Upper(1, 200, 3, 4)))


@pytest.fixture(autouse=True)
def always_fork(monkeypatch):
    monkeypatch.setattr(crew, "ALONE_S", 0)
    monkeypatch.setattr(crew, "WORK_A_HELPER_S", 0)


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
@pytest.mark.parametrize("stage", STAGES)
def test_a_divided_score_has_the_same_bits(monkeypatch, routing, stage):
    monkeypatch.setattr("fabricsearch.simulate.screen.pacing._BATCH_S", 0)
    monkeypatch.setattr("fabricsearch.simulate.fine.seeds.MOST_SEEDS", 30)
    campaign = small_campaign(48, WORKLOAD, 16, routing, gpus_per_server=4)
    candidate = Evaluator(campaign).prepare(UNEVEN)
    alone, pids = Evaluator(campaign).score(candidate, stage), []
    spread = crew.Crew(4)

    def noting_processes(work, parts):
        for pid, outcome in spread(lambda part: (os.getpid(), work(part)), parts):
            pids.append(pid)
            yield outcome

    assert Evaluator(campaign, noting_processes).score(candidate, stage) == alone
    assert set(pids) - {os.getpid()}


def test_parts_may_have_parts_and_come_back_in_order():
    spread = crew.Crew(5)

    def row(number):
        return list(spread(lambda column: 10 * number + column, range(4)))

    assert list(spread(row, [3, 1])) == [[30, 31, 32, 33], [10, 11, 12, 13]]


def test_a_machine_that_cannot_fork_does_every_part_itself(monkeypatch):
    def refuse():
        raise BlockingIOError

    monkeypatch.setattr(os, "fork", refuse)
    assert list(crew.Crew(3)(abs, [-1, -2, -3])) == [1, 2, 3]


def test_parts_that_promise_to_take_long_get_helpers_early(monkeypatch):
    clock = itertools.count()
    monkeypatch.setattr(crew, "used_s", lambda: next(clock) / 10)
    monkeypatch.setattr(crew, "ALONE_S", 4)

    def done_alone(parts):
        return list(crew.Crew(2)(lambda _: os.getpid(), range(parts))).count(os.getpid())

    assert done_alone(20) == 20
    assert done_alone(200) <= 1


def test_a_short_task_forks_nothing_and_a_long_one_only_what_it_has_earned(monkeypatch):
    monkeypatch.setattr(crew, "WORK_A_HELPER_S", 1000)
    spread = crew.Crew(2)

    def is_helped():
        return os.getpid() not in list(spread(lambda _: os.getpid(), range(2)))

    assert [is_helped(), is_helped()] == [True, False]
    monkeypatch.setattr(crew, "ALONE_S", 1000)
    spread = crew.Crew(2)
    assert not is_helped()
