"""A command's own process holds a score, and starts evaluators only for dear ones."""

import os

import psutil
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.design import CableList
from fabricsearch.service.worker.pieces.local import on_cores
from fabricsearch.simulate.pieces import PIECE_S
from tests.service.pool.faulty_engine import Site
from tests.service.pool.test_limits import BENCHMARKS
from tests.service.pool.test_pool import ENGINE


def pids_of(*rounds):
    campaign, site = load_campaign(BENCHMARKS / "128k.yaml"), Site(is_home=True)
    before = set(psutil.Process().children(recursive=True))
    try:
        with on_cores(3, campaign, CableList(csv="fine"), ENGINE) as spread:
            return [list(spread(site.act, lines, PIECE_S, b"given")) for lines in rounds]
    finally:
        assert set(psutil.Process().children(recursive=True)) <= before


def test_evaluators_join_once_the_work_is_worth_their_start():
    cheap, dear, next_one = pids_of(["fine"] * 3, ["work 0.02"] * 30, ["fine"] * 3)
    assert cheap == [os.getpid()] * 3
    assert len(dear) == 30 and len(set(dear)) == 3 and set(next_one) <= set(dear)


def test_a_piece_that_crashes_an_evaluator_is_done_by_the_caller_who_meets_any_error():
    [pids] = pids_of(["fine"] * 10 + ["away segfault", "fine"])
    assert [pid == os.getpid() for pid in pids] == [False] * 10 + [True, False]
    with pytest.raises(ZeroDivisionError):
        pids_of(["fine"] * 10 + ["raise"])
