"""The rule for old and empty disks: by example, and against every case of a small model."""

import itertools

import pytest

from fabricsearch.service.node.address import Address, Member
from fabricsearch.service.node.decide import (
    PATIENCE_S,
    Found,
    Hold,
    Join,
    Leave,
    Promote,
    Remove,
    Report,
    Roster,
    Start,
    View,
    Wait,
    decide,
)
from fabricsearch.service.node.etcd_log import LogEnd


def member(name, life="first", learner=False):
    return Member(Member.of(name, life, Address(name, 7400), False).peer_url, learner=learner)


def roster(names, position=9, *more):
    return Roster(position, (*map(member, names), *more))


THREE = roster("abc")


def held(name, position, members=THREE, term=2, **fields):
    log = LogEnd(term, position)
    url = member(name).peer_url
    return Report(cluster="x", name=name, roster=members, peer_url=url, log=log, **fields)


def empty(name, members=THREE):
    return Report(cluster="x", name=name, roster=Roster(0, members.members))


def started(name, members=THREE, life="first"):
    url = member(name, life).peer_url
    return Report(cluster="x", name=name, roster=members, peer_url=url, held=False)


def starters(reports, waited_s=PATIENCE_S):
    views = [
        View(me=me, peers=[peer for peer in reports if peer is not me], waited_s=waited_s)
        for me in reports
        if me.held
    ]
    return "".join(view.me.name for view in views if decide(view) == Start())


def test_a_proven_disk_starts_alone():
    assert decide(View(me=started("a"))) == Start()


def test_an_old_disk_and_a_lagging_member_wait_for_the_third():
    step = decide(View(me=held("b", 5), peers=[started("c")], waited_s=1e9))
    assert "compare logs with a" in step.reason
    assert "cluster trust b" in step.reason


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        ([held("a", 9), held("b", 3), held("c", 5)], "ac"),
        ([held("a", 9, term=1), held("b", 3), held("c", 5)], "bc"),
        ([held("a", 5), held("b", 5), held("c", 5)], "bc"),
        ([held("a", 9), held("b", 3), started("c")], "a"),
        ([held("a", 9), empty("b"), held("c", 5)], "ac"),
        ([held("a", 9), started("b"), started("c")], ""),
        ([held("a", 9), held("b", 9)], ""),
        ([empty("a"), empty("b"), empty("c")], ""),
        ([held("a", 1, roster("a"))], "a"),
        ([empty("a", roster("a"))], ""),
    ],
)
def test_a_bare_majority_of_the_newest_logs_starts(reports, expected):
    assert starters(reports) == expected


def test_four_of_five_suffice_after_a_short_wait_for_the_fifth():
    four = [held(name, position, roster("abcde")) for position, name in enumerate("abcd", 1)]
    assert starters(four, waited_s=0) == ""
    assert starters(four) == "bcd"
    assert starters(four[1:]) == ""


def test_the_newest_roster_says_who_votes():
    """c was removed and had become a learner, ahead of b, when all lost power."""
    learner = member("c", "second", learner=True)
    now = roster("ab", 20, learner)
    c = Report(cluster="x", name="c", roster=THREE, peer_url=learner.peer_url, log=LogEnd(2, 30))
    assert starters([held("a", 30, now), held("b", 25, THREE), c]) == "ab"


def test_a_new_cluster_needs_every_node_and_no_trace_of_an_earlier_run():
    def step(*peers, seeded=True):
        return decide(View(me=empty("a"), peers=peers, seeded=seeded))

    assert step(empty("b"), empty("c")) == Found()
    assert "start c" in step(empty("b")).reason
    assert isinstance(step(empty("b"), empty("c"), seeded=False), Wait)
    assert isinstance(step(empty("b"), held("c", 5)), Wait)


def test_with_a_majority_a_held_disk_is_removed_and_then_rejoins():
    learner = member("c", "second", learner=True)
    joining, as_learner = started("c", life="second"), roster("ab", 12, learner)
    assert decide(View(me=held("c", 99), agreed=THREE)) == Remove(member("c"))
    assert decide(View(me=held("c", 99), agreed=roster("ab"))) == Join()
    assert isinstance(decide(View(me=joining, agreed=as_learner, running=True)), Wait)
    view = View(me=joining, agreed=as_learner, running=True, caught_up=True)
    assert decide(view) == Promote(learner)
    assert decide(View(me=empty("c"), agreed=as_learner)) == Remove(learner)


def test_a_learner_that_died_gives_way_and_a_live_one_does_not():
    learner = member("d", "second", learner=True)
    agreed = roster("abc", 12, learner)

    def step(peers, waited_s):
        return decide(View(me=empty("e"), peers=peers, agreed=agreed, waited_s=waited_s))

    assert isinstance(step([started("d", life="second")], 1e9), Wait)
    assert isinstance(step([], 0), Wait)
    assert step([], PATIENCE_S) == Remove(learner)


def test_a_member_is_given_up_only_when_the_others_have_a_majority():
    assert decide(View(me=started("c"), failing=True)) == Start()
    assert decide(View(me=started("c"), failing=True, agreed=THREE)) == Hold()
    assert decide(View(me=started("c"), running=True, agreed=roster("ab"))) == Hold()


def test_a_retired_node_leaves_and_a_full_one_waits():
    assert decide(View(me=held("c", 5), agreed=roster("ab"), retired=True)) == Leave()
    assert "full" in decide(View(me=held("c", 5, short_of_disk=True), agreed=THREE)).reason


def cases(names, bad_disks, states):
    """A write reached a majority, and then `bad_disks` of those lost it or lost everything."""
    members = roster(names)
    for holders in itertools.combinations(names, members.majority):
        for lost in itertools.combinations(holders, bad_disks):
            keepers = set(holders) - set(lost)
            choices = [("empty", "old", "older") if name in lost else states for name in names]
            for chosen in itertools.product(*choices):
                yield members, keepers, dict(zip(names, chosen, strict=True))


def report(name, state, members, has_write):
    if state in ("proven", "empty"):
        return (started if state == "proven" else empty)(name, members)
    return held(name, 9 if has_write else {"old": 6, "older": 4}.get(state, 5), members)


@pytest.mark.parametrize(
    ("names", "bad_disks", "states"),
    [
        ("ab", 1, ("proven", "held", "unseen")),
        ("abc", 1, ("proven", "held", "unseen")),
        ("abcd", 1, ("proven", "held", "unseen")),
        ("abcde", 1, ("proven", "held", "unseen")),
        ("abcde", 2, ("proven", "held")),
    ],
)
def test_no_majority_can_form_without_a_saved_write(names, bad_disks, states):
    """Even if each unseen node comes back proven, and the others decide one after another."""
    for members, keepers, state in cases(names, bad_disks, states):
        seen = [report(n, state[n], members, n in keepers) for n in names if state[n] != "unseen"]
        at_once = starters(seen)
        while first := starters(seen)[:1]:
            seen = [started(first, members) if each.name == first else each for each in seen]
        up = {each.name for each in seen if not each.held} | set(at_once)
        unseen = {name for name in names if state[name] == "unseen"}
        assert len((up | unseen) - keepers) < members.majority, state
        if not unseen and len(names) > 2:
            assert len(up) >= members.majority, state
