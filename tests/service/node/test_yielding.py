"""When a leader hands the lead over for its slow disk or links, and when it must not."""

import asyncio
import contextlib
import random
from itertools import pairwise
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fabricsearch.service.node.peers import leadership
from fabricsearch.service.node.peers.leadership import may_yield, successor
from fabricsearch.service.node.peers.link_timer import Link, LinkTimer
from fabricsearch.service.system.strain import STRAIN
from fabricsearch.store.base import Unavailable
from tests.service.node import test_decide
from tests.service.node.test_decide import FIVE, THREE, member, roster
from tests.service.simulation.loop import run_virtually

QUICK, LOSSY = (0.001, 0.004), (0.13, 2.0)
TIMED_ROUNDS = 30


def serving(name, members=THREE, cuts=(), **fields):
    """A node hears Raft from every other, unless `cuts` has the pair."""
    heard = (other for other in "abcde" if {name, other} not in [{name}, *map(set, cuts)])
    links = tuple(member(other).address for other in heard)
    return test_decide.serving(name, members, links=links, **fields)


def heir_of(reaches_s, syncs_s=(0.001,) * 5, cuts=()):
    """The first leads."""
    names = "abcde"[: len(reaches_s)]
    me, *peers = (
        serving(name, roster(names), cuts, reach_s=reach_s, sync_s=sync_s)
        for name, reach_s, sync_s in zip(names, reaches_s, syncs_s, strict=False)
    )
    return (heir := successor(me, peers)) and heir.name


@pytest.mark.parametrize(
    ("syncs_s", "expected"),
    [
        ([0.4, 0.003, 0.002, 0.004, 0.3], "c"),
        ([0.4, 0.003, 0.002, 0.3, 0.3], None),
        ([0.04, 0.001, 0.001, 0.001, 0.001], None),
        ([0.4, 0.2, 0.2, 0.2, 0.2], None),
    ],
)
def test_a_slow_leader_yields_only_if_a_majority_is_much_quicker(syncs_s, expected):
    assert heir_of([QUICK] * 5, syncs_s) == expected


@pytest.mark.parametrize(
    ("reaches_s", "expected"),
    [
        pytest.param([LOSSY, QUICK, (0.001, 0.002)], "c", id="a lossy leader"),
        pytest.param([LOSSY, LOSSY, QUICK, (0.001, 0.002), QUICK], "d", id="and a follower"),
        pytest.param([LOSSY, LOSSY, LOSSY, QUICK, QUICK], None, id="a lossy majority"),
        pytest.param([QUICK, LOSSY, QUICK], None, id="a lossy follower"),
        pytest.param([(0.2, 0.3)] * 3, None, id="all are far apart"),
        pytest.param([(0.001, 2.0), QUICK, QUICK], None, id="the leader had a bad moment"),
        pytest.param([LOSSY, (0.001, 0.5), (0.001, 0.5)], None, id="the peers had a good one"),
        pytest.param([(0.04, 0.04), QUICK, QUICK], None, id="too little to gain"),
        pytest.param([LOSSY, QUICK], None, id="every commit needs both"),
    ],
)
def test_a_leader_yields_only_if_a_majority_reach_each_other_much_sooner(reaches_s, expected):
    assert heir_of(reaches_s) == expected


@pytest.mark.parametrize(
    ("reaches_s", "cuts", "expected"),
    [
        pytest.param([LOSSY, QUICK, QUICK], ["bc"], None, id="the other two are cut"),
        pytest.param([LOSSY, QUICK, QUICK], ["ab", "ac", "bc"], None, id="no probe gets through"),
        pytest.param([LOSSY, QUICK, QUICK], ["ab", "ac"], "b", id="the leader's probes are lost"),
        pytest.param([LOSSY, *[QUICK] * 4], ["bc"], "d", id="another reaches all"),
        pytest.param([LOSSY, *[QUICK] * 3, LOSSY], ["be"], "c", id="a slow follower counts"),
        pytest.param([LOSSY, *[QUICK] * 3, LOSSY], ["ae", "be", "ce", "de"], "b", id="not if deaf"),
    ],
)
def test_a_leader_yields_only_to_a_node_that_reaches_as_many(reaches_s, cuts, expected):
    assert heir_of(reaches_s, cuts=cuts) == expected


def test_only_voters_that_have_a_leader_count():
    me, b, c = serving("a", reach_s=LOSSY), serving("b"), serving("c")
    assert successor(me, [b, c])
    assert not any(successor(me, [b, other]) for other in (replace(c, led=False), serving("d")))


@pytest.mark.parametrize("count", [3, 5])
def test_whatever_the_disks_and_links_an_heir_keeps_the_lead(count):
    dice, names, handovers = random.Random(count), "abcde"[:count], 0

    def drawn():
        return 10 ** dice.uniform(-4, 0.5)

    for _ in range(2000):
        nodes = {
            name: serving(name, roster(names), sync_s=drawn(), reach_s=(drawn(), drawn()))
            for name in names
        }
        if heir := successor(nodes["a"], [nodes[name] for name in names[1:]]):
            handovers += 1
            assert not successor(nodes.pop(heir.name), nodes.values())
    assert handovers > 20


@pytest.mark.parametrize("members", [THREE, FIVE])
@pytest.mark.parametrize("usual_s", [0.01, 0.1, 1.0])
def test_nodes_that_are_all_starved_keep_their_leader(members, usual_s):
    """Each call waits for both of its nodes, whose waits vary a hundredfold."""
    dice, names = random.Random(1), [voter.name for voter in members.voters]

    def round_of(me):
        waits_s = {name: usual_s * 10 ** dice.uniform(-1, 1) for name in names}
        return {name: waits_s[me] + waits_s[name] for name in names if name != me}

    timers = {name: LinkTimer(name, None) for name in names}
    for _ in range(5000):
        for me, timer in timers.items():
            for name, time_s in round_of(me).items():
                timer.links[name].note(time_s)
        assert not heir_of([timer.reach_s(members) for timer in timers.values()])


def reach_after(rounds, members=THREE, me="a"):
    timer = LinkTimer(me, None)
    for times_s in rounds:
        for name, time_s in times_s.items():
            timer.links[name].note(time_s)
    return tuple(round(each, 6) for each in timer.reach_s(members))


def test_a_node_is_as_slow_as_its_links_to_the_quickest_majority_of_voters():
    rounds = [{"b": 0.3, "c": 0.02, "d": 0.01, "e": 2}] * TIMED_ROUNDS
    assert reach_after(rounds, roster("abe")) == (0.3, 0.3)
    assert reach_after(rounds, FIVE) == (0.02, 0.02)
    assert reach_after(rounds, roster("abc", learner="d")) == (0.02, 0.02)


def test_only_a_lasting_delay_makes_a_node_slow():
    slow, quick = {"b": 2, "c": 2}, {"b": 0.01, "c": 0.01}
    rounds = [quick] * 6 + [slow] * 3 + [quick] * 6
    assert all(reach_after(rounds[:end])[0] <= 0.01 for end in range(len(rounds)))
    assert reach_after([slow] * 4)[0] == 0
    assert reach_after([slow] * 5) == (1, 2)
    assert reach_after([slow] * 5 + [quick] * 2) == (0.01, 2)


def test_links_that_lose_packets_by_turns_are_slow_though_one_is_always_quick():
    """A lost packet can wait 0.2 s for TCP to send it again."""
    times_s = [0.21, 0.005, 0.005, 0.005, 0.21, 0.005, 0.005, 0.21, 0.005, 0.005] * 4
    rounds = [{"b": one, "c": other} for one, other in pairwise(times_s)]
    assert heir_of([reach_after(rounds), QUICK, QUICK])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its mean delay is under 50 ms")
def test_a_leader_yields_for_light_loss():
    rounds = ([{"b": 0.21, "c": 0.21}] + [{"b": 0.005, "c": 0.005}] * 4) * 20
    assert heir_of([reach_after(rounds), QUICK, QUICK])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its peers wait for a core")
def test_a_lossy_leader_yields_to_starved_peers():
    assert heir_of([(0.25, 0.5), (0.05, 0.08), (0.05, 0.08)])


def test_echoes_shrink_to_fit_a_narrow_link_and_still_show_it():
    link, bytes_per_s = Link(), 20_000
    for _ in range(2 * TIMED_ROUNDS):
        link.note(link.next_bytes / bytes_per_s)
    assert all(0.2 < mean_s < 0.4 for mean_s in link.range_s())


def test_old_handovers_are_forgotten():
    assert may_yield([])
    assert not may_yield([15, 100])
    assert may_yield([15, 4000])


@pytest.mark.parametrize("fails", [False, True])
def test_a_node_that_is_slow_whenever_it_leads_yields_ever_more_rarely(fails, monkeypatch):
    """The lead comes straight back, in a later term. A handover that fails has moved nothing."""
    header, tried_at = SimpleNamespace(member_id=1, raft_term=2), []

    class Remote:
        async def status(self, _):
            return SimpleNamespace(leader=1, header=header)

        async def reports(self, _, with_links=False):
            links = {} if with_links else {"links": ()}
            return {name: replace(serving(name), **links) for name in "bc"}

        async def hand_lead_over(self, *_):
            tried_at.append(asyncio.get_running_loop().time())
            if fails:
                raise Unavailable("the call was lost")
            header.raft_term += 2

    site, me = SimpleNamespace(nearest=None), serving("a", reach_s=LOSSY)
    run_for(200, leadership.yield_while_slow(site, Remote(), lambda: me), leadership, monkeypatch)
    gaps_s = [later - earlier for earlier, later in pairwise(tried_at)]
    assert gaps_s[:4] == pytest.approx([0.5] * 4 if fails else [10, 20, 40, 80], abs=0.6)


def run_for(seconds, work, module, monkeypatch):
    """In virtual time, which is also the module's."""
    clock = SimpleNamespace(monotonic=lambda: asyncio.get_running_loop().time())
    monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(STRAIN, "stretch", lambda: 1)
    with contextlib.suppress(TimeoutError):
        run_virtually(asyncio.wait_for(work, seconds))
