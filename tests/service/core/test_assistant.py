"""A busy breeder's assistant adds children, and nothing depends on it."""

import os
import signal
import time

import msgspec
import pytest

from fabricsearch.fabric.space.space import Space
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.proposer import Proposer
from fabricsearch.service.breeder import assistant as module
from fabricsearch.service.breeder.assistant import Assistant
from tests.search.world import World, scored, small_campaign

CAMPAIGN = small_campaign(search={"start_from_known": False})


@pytest.fixture
def proposer():
    return Proposer(Space(CAMPAIGN), 1)


@pytest.fixture
def assistant(proposer, monkeypatch):
    monkeypatch.setattr(module, "BUSY_SHARE", 0)
    monkeypatch.setattr(module, "_WATCH_S", 0)
    assistant = Assistant(proposer)
    assistant.attend(b"", leased=10**9)
    assert not assistant.process
    monkeypatch.setattr(module, "LEAST_RESULTS", 0)
    assistant.attend(b"", leased=0)
    assert not assistant.process
    assistant.attend(b"", leased=10**9)
    assert assistant.process
    yield assistant
    assistant.dismiss()


def _attend_until(assistant, condition, results=b""):
    give_up_at = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < give_up_at
        assistant.attend(results, leased=0)
        time.sleep(0.001)


def test_it_breeds_other_children_and_from_the_results_that_it_is_sent(proposer, assistant):
    twin = Proposer(Space(CAMPAIGN), 1)
    results = [scored(n, 1, 1, 1, design=twin.propose()) for n in range(200)]
    assistant.attend(b"\n".join(map(msgspec.json.encode, results)), leased=0)
    _attend_until(assistant, lambda: proposer.offered)
    copy = Proposer(Space(CAMPAIGN), 1)
    copy.part_ways()
    for result in results:
        copy.tell(result)
    assert list(proposer.offered) == [copy.propose() for _ in proposer.offered]
    assert not set(proposer.offered) & {result.design for result in results}


def test_offers_that_repeat_are_dropped_and_the_budget_stays_exact(proposer):
    world, explorer = World(CAMPAIGN), Explorer(CAMPAIGN, 100, proposer=proposer)
    twin = Proposer(Space(CAMPAIGN), 2)
    offers = [twin.propose() for _ in range(300)]
    proposer.offered += offers[:20] + offers
    screens = [task.design for task in world.run(explorer, 10) if task.stage == "screen"]
    assert screens == offers[: len(screens)]
    assert len(world.results("screen")) == 100


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_one_that_dies_or_hangs_is_replaced(proposer, assistant, fault):
    os.kill(assistant.process, fault)
    _attend_until(assistant, lambda: not assistant.process, results=b" " * 2**20)
    assistant.attend(b"", leased=10**9)
    _attend_until(assistant, lambda: proposer.offered)
    assert proposer.offered[0] == proposer.propose()
