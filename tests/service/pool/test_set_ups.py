"""One evaluator sets a campaign up, and its siblings copy that and give the same results."""

import multiprocessing
import uuid
from pathlib import Path

import numpy as np
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.service.pool.engine import ScoringEngine
from fabricsearch.service.pool.job import Job
from fabricsearch.service.pool.queues import Queues, Task
from fabricsearch.service.pool.sharing import Shared
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import in_turn
from fabricsearch.simulate.result import STAGES
from tests.simulate import test_layouts
from tests.simulate import test_tenants as tenants

ROOT = Path(__file__).parents[3]
FORK = multiprocessing.get_context("fork")


class Leaf(Struct):
    number: int
    numbers: Vector[Int32]


class Tree(Struct):
    first: Leaf
    all: Vector[Leaf]


def in_siblings(first, second):
    """What two children return. The first stays, with what it has made, until the second ends."""
    answers, is_over = FORK.Queue(), FORK.Event()

    def child(work):
        _held, answer = work()
        answers.put(answer)
        is_over.wait()

    children, found = [FORK.Process(target=child, args=[work]) for work in (first, second)], []
    try:
        for each in children:
            each.start()
            while answers.empty():
                each.join(0.02)
                assert each.is_alive()
            found.append(answers.get())
    finally:
        is_over.set()
    return found


def test_a_copy_of_a_struct_points_to_its_own_arrays_and_writes_to_no_other():
    name = uuid.uuid4().hex

    def offer():
        leaves = [Leaf(number=7, numbers=[1, 2]), Leaf(number=8, numbers=np.arange(3))]
        tree, own = Shared(ours := Path()).offer(name, (Tree(first=leaves[1], all=leaves), ours))
        tree.first.numbers[0] = 5
        return tree, (own is ours, leaves[1].numbers.tolist())

    def find():
        tree, own = Shared(theirs := Path()).find(name)
        second = Leaf.at(tree.all.ctypes.data + tree.all.itemsize)
        is_one = second.numbers.ctypes.data == tree.first.numbers.ctypes.data
        return tree, (own is theirs, is_one, second.number, second.numbers.tolist())

    assert in_siblings(offer, find) == [(True, [0, 1, 2]), (True, True, 8, [0, 1, 2])]


def test_a_struct_that_was_given_bare_addresses_is_not_shared():
    tree = Tree(all=[Leaf(numbers=[1])])
    assert Shared(in_turn).offer("whole", tree)
    assert Shared(in_turn).offer("viewed", Tree(all=tree.all)) is None
    assert Shared(in_turn).offer("unowned", Tree(first=Leaf.at(tree.all.ctypes.data))) is None


def test_a_thing_is_gone_once_nobody_holds_it():
    shared, name = Shared(in_turn), uuid.uuid4().hex
    held = shared.offer(name, np.arange(5))
    assert shared.find(name).tolist() == held.tolist() == [0, 1, 2, 3, 4]
    del held
    assert shared.find(name) is None


CAMPAIGNS = {
    "plain": lambda: load_campaign(ROOT / "examples/256.yaml"),
    "halls": lambda: load_campaign(ROOT / "examples/halls.yaml"),
    "layouts and phases": lambda: test_layouts.random_campaign(1),
    "tenants": lambda: tenants.read(
        tenants.MOE, tenants.DENSE, tenants.mix("moe", tenants.DENSE["name"])
    ),
}


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_a_sibling_sets_nothing_up_and_gives_the_same_scores(name):
    campaign = CAMPAIGNS[name]()
    job = Job(
        0, "key", campaign.model_dump_json().encode(), next(baselines(campaign)).candidate.design
    )
    alone = Evaluator(campaign)
    expected = [alone.score(alone.prepare(job.design), stage) for stage in STAGES]

    def screen():
        engine = ScoringEngine(in_turn)
        return engine, [engine.score(job, engine.build(job), stage) for stage in STAGES]

    def screen_by_a_copy():
        Evaluator.set_up = None
        return screen()

    assert in_siblings(screen, screen_by_a_copy) == [expected, expected]


def test_a_team_waits_for_its_new_campaign_s_first_key_but_not_for_long():
    def key(number, text):
        return Task(Job(number, "key", text, Genome((Attached(gbps=400, group=32),))), "team")

    queues = Queues(4)
    queues.add(first := key(1, b"one"), 0)
    assert queues.is_setting_up("team", 1)
    assert not queues.is_setting_up("other", 1)
    assert not queues.is_setting_up("team", 4)
    queues.step_ended(first)
    queues.add(key(2, b"one"), 1)
    assert not queues.is_setting_up("team", 1)
