"""Races in a partition, as plain lists of events."""

import base64
from random import Random

import msgspec
import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.service.common.settings import Counters
from fabricsearch.service.log.records import Control
from fabricsearch.service.server.partition.machine import IDLE_S, Partition
from fabricsearch.service.server.partition.state import ControlGuard
from fabricsearch.service.wire.protocol import (
    Busy,
    Claim,
    Closed,
    Go,
    Hold,
    Invalid,
    Release,
    Stored,
    Submit,
)
from fabricsearch.simulate.result import SIMULATOR, Result
from fabricsearch.store.base import MAX_COMMIT_BYTES, MAX_OPERATIONS, Guard

KEY = "ab" * 16


def control(state="running"):
    return ControlGuard(Control(version=1, state=state, budget=9), Guard(b"c/c", state.encode()))


def submit(attempt, key=KEY, stage="screen", **changes):
    scores = {"step_time_s": 2.0, "resilience": 0.5, "cost": 7, "design": CableList("a")} | changes
    result = Result(key=key, stage=stage, simulator=SIMULATOR[stage], **scores)
    return Submit("c", stage, key, attempt, msgspec.Raw(msgspec.json.encode(result)))


def about(kind, attempt, stage="screen"):
    return kind("c", stage, KEY, attempt)


class Bench:
    def __init__(self, opens_at=0):
        self.counters = Counters()
        self.partition = Partition(0, 1, 1, opens_at, self.counters)
        self.control = control()

    def send(self, message, now=0, worker="w"):
        self.partition.receive(worker, message, now)
        return self.answers(now)

    def answers(self, now=0):
        while self.partition.to_read:
            self.partition.control_read(self.partition.to_read.pop()[0], self.control, now)
        while self.partition.to_check:
            self.partition.checked(self.partition.to_check.pop(), True, now)
        answers, self.partition.answers = self.partition.answers, []
        return [answer for _, answer in answers]

    def commit(self, position):
        assert self.partition.begin_commit()
        self.partition.committed(position)
        return self.answers()


def test_nobody_hears_of_a_result_before_its_commit_and_then_everybody_does():
    bench = Bench()
    assert bench.send(about(Claim, 1)) == [Go(1)]
    assert bench.send(submit(1)) == []
    assert bench.partition.begin_commit()
    assert bench.send(submit(1)) == []
    assert bench.send(about(Claim, 2), now=60) == [Busy(2)]
    bench.partition.committed(40)
    assert bench.answers() == [Stored(1, 40, True, 2.0, 0.5, 7)]
    assert bench.send(about(Claim, 2)) == [Stored(2, 40, False, 2.0, 0.5, 7)]
    assert bench.send(submit(1)) == [Stored(1, 40, True, 2.0, 0.5, 7)]
    assert bench.partition.begin_commit() is None


def test_a_claim_lives_while_it_is_held_and_its_repeat_is_counted_once():
    bench = Bench()
    bench.send(about(Claim, 1))
    bench.send(about(Hold, 1), now=4)
    assert bench.send(about(Claim, 2), now=8) == [Busy(2)]
    assert bench.send(about(Claim, 2), now=10) == [Go(2)]
    bench.send(about(Release, 1), now=10)
    assert bench.send(about(Claim, 3), now=10) == [Busy(3)]
    for message in (submit(2), submit(1, cost=8), submit(1, cost=8)):
        bench.send(message, now=10)
    assert [answer.cost for answer in bench.commit(5)] == [7, 7]
    assert (bench.counters.repeats, bench.counters.disagreements) == (1, 1)


def test_a_bound_may_be_followed_by_one_screen_but_never_follows_one():
    bench = Bench()
    assert bench.send(about(Claim, 1, "bound")) == [Go(1)]
    assert bench.send(about(Claim, 2)) == [Busy(2)]
    bench.send(submit(1, stage="bound", resilience=0.9))
    assert bench.send(submit(2)) == [Busy(2)]
    assert bench.commit(4) == [Stored(1, 4, True, 2.0, 0.9, 7)]
    assert bench.send(about(Claim, 3, "bound")) == [Stored(3, 4, False, 2.0, 0.9, 7)]
    assert bench.send(about(Claim, 2)) == [Go(2)]
    bench.send(submit(2))
    assert bench.commit(5) == [Stored(2, 5, True, 2.0, 0.5, 7)]
    for late in (about(Claim, 4, "bound"), submit(4, stage="bound")):
        assert bench.send(late) == [Stored(4, 5, False, 2.0, 0.5, 7)]
    assert bench.counters.results_saved == 2


@pytest.mark.parametrize(
    ("stage", "changes", "disagreements"),
    [
        ("bound", {"step_time_s": 1.9, "resilience": 0.6}, 0),
        ("bound", {"cost": 8}, 1),
        ("screen", {"cost": 8}, 1),
        ("screen", {"cost": 6}, 1),
        ("screen", {"step_time_s": 2.1, "resilience": 0.4}, 0),
        ("screen", {"step_time_s": 1.9}, 1),
        ("screen", {"resilience": 0.6}, 1),
    ],
)
def test_only_an_unsound_bound_is_a_disagreement(stage, changes, disagreements):
    bench = Bench()
    bench.send(submit(1, stage="bound"))
    bench.commit(4)
    bench.send(submit(2, stage=stage, **changes))
    bench.commit(5)
    assert bench.counters.disagreements == disagreements
    assert bench.counters.repeats == (stage == "bound")


def test_a_claim_lapses_sooner_if_its_worker_has_hung_up():
    bench = Bench()
    bench.send(about(Claim, 1), worker="gone")
    bench.partition.terms.left("gone", 0.5)
    assert bench.send(about(Claim, 2), now=1) == [Busy(2)]
    assert bench.send(about(Claim, 2), now=2.1) == [Go(2)]


def test_a_new_owner_hears_of_held_claims_before_it_grants_any():
    bench = Bench(opens_at=1)
    assert bench.send(about(Claim, 2), now=0.1) == []
    bench.send(about(Hold, 1), now=0.5)
    bench.partition.tick(1)
    assert bench.answers() == [Busy(2)]


def test_once_a_campaign_is_done_only_users_results_commit():
    bench = Bench()
    bench.send(submit(1))
    bench.send(submit(2, "cd" * 16, source="user"))
    assert control().guard in bench.partition.begin_commit().guards
    bench.control = control("done")
    bench.partition.refused()
    assert bench.answers() == [Closed(1)]
    assert [answer.attempt for answer in bench.commit(9)] == [2]
    bench.control = control("running")
    assert bench.send(about(Claim, 1)) == [Go(1)]


@pytest.mark.parametrize(
    "message",
    [
        submit(1, "not a key"),
        submit(-1),
        submit(1, outcome="failed"),
        submit(1, design=CableList(csv="x" * 300_000)),
        Submit("c", "fine", KEY, 1, submit(1).result),
        Submit("c", "screen", KEY, 1, msgspec.Raw(b"[]")),
    ],
)
def test_a_malformed_submission_is_refused(message):
    bench = Bench()
    assert [type(answer) for answer in bench.send(message)] == [Invalid]
    assert bench.partition.begin_commit() is None


def test_a_backlog_leaves_in_commits_that_the_store_accepts():
    bench = Bench()
    for attempt in range(40):
        design = CableList(base64.b64encode(Random(attempt).randbytes(150_000)).decode())
        bench.send(submit(attempt, f"{attempt:032x}", design=design))
    while transaction := bench.partition.begin_commit():
        assert sum(len(value) for _, value in transaction.puts) < MAX_COMMIT_BYTES
        bench.partition.committed(2)
    assert sorted(answer.attempt for answer in bench.answers()) == list(range(40))


@pytest.mark.parametrize("opens_at", [0, 1], ids=["reading the lane", "granting nothing yet"])
def test_a_claim_that_is_released_while_it_waits_is_never_granted(opens_at):
    bench = Bench(opens_at)
    bench.partition.receive("w", about(Claim, 1), 0)
    if opens_at:
        bench.answers()
    bench.send(about(Release, 1))
    bench.partition.tick(1)
    assert bench.send(about(Claim, 2), now=1) == [Go(2)]


def test_a_claim_that_lapsed_long_ago_still_counts_as_repeated():
    bench = Bench()
    assert bench.send(about(Claim, 1)) == [Go(1)]
    bench.partition.tick(10 * IDLE_S)
    assert bench.send(about(Claim, 2), now=10 * IDLE_S) == [Go(2)]
    bench.commit(40)
    assert bench.counters.repeats == 1


@pytest.mark.parametrize("campaigns", [1, 7, 100])
def test_each_result_is_guarded_by_its_token_however_many_there_are(campaigns):
    bench, tokens, saved = Bench(), [Guard(b"%d" % n, None) for n in range(300)], []
    for attempt, token in enumerate(tokens):
        message = submit(attempt, f"{attempt:032x}")
        message = msgspec.structs.replace(message, campaign=str(attempt % campaigns))
        bench.partition.receive("w", message, 0, token)
    bench.answers()
    while transaction := bench.partition.begin_commit():
        assert len(transaction.guards) < MAX_OPERATIONS
        bench.partition.committed(2)
        saved += (attempts := [answer.attempt for answer in bench.answers()])
        assert attempts and all(tokens[attempt] in transaction.guards for attempt in attempts)
    assert sorted(saved) == list(range(300))
