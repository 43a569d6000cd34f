"""The rule for old and empty disks: by example, and in every state of a small model."""

import dataclasses
from itertools import combinations, product

import pytest
from msgspec.structs import replace

from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.policy.decide import (
    CATCHING_UP_S,
    COPY_S,
    LEARNER_ABSENT_S,
    LEARNER_TURN_S,
    PATIENCE_S,
    STEP_DOWN_S,
    Dismiss,
    Extend,
    Fence,
    Fetch,
    Found,
    Hold,
    Inherit,
    Join,
    Leave,
    Pause,
    Promote,
    Start,
    View,
    Vouch,
    Wait,
    decide,
    refusal_of_trust,
)
from fabricsearch.service.node.policy.eras import TERMS, Era, in_order
from fabricsearch.service.node.policy.outage import Sight
from fabricsearch.service.node.policy.report import LogEnd, Report, Roster
from fabricsearch.store.jumps import Jump, jumped
from tests.service.node.memberships import check_every_history
from tests.service.node.model import Broken, Model, member


def roster(names, position=9, learner="", **fields):
    learners = [replace(member(name), learner=True) for name in learner]
    return Roster(position, (*map(member, names), *learners), **fields)


THREE, FIVE = roster("abc"), roster("abcde")


def empty(name, members=THREE, **fields):
    known = {"roster": Roster(0, members.members), "address": member(name).address}
    return Report(cluster="x", name=name, **known | fields)


def held(name, position=10, members=THREE, **fields):
    log = {"log": LogEnd(2, position), "term": 2, "committed": position, "rosters": (members,)}
    return empty(name, **{"roster": members, "peer_url": member(name).peer_url} | log | fields)


def paused(*arguments, **fields):
    return held(*arguments, held=False, paused=True, **fields)


def running(*arguments, **fields):
    return held(*arguments, held=False, **fields)


def serving(name, members=THREE, **fields):
    return running(name, members=members, serving=True, led=True, **fields)


def disks(names):
    return tuple((name, "") for name in names)


def steps_of(*nodes, **fields):
    return [decide(View(me=me, peers=[x for x in nodes if x is not me], **fields)) for me in nodes]


def beside(agreed, me, *peers, **fields):
    return decide(View(me=me, peers=peers, agreed=agreed, agreed_term=2, **fields))


HISTORIES = {
    "three": "abc abc abc abc",
    "five": "abcde abcde",
    "one grows to three": "a ab abc abc",
    "three become two": "abc ab ab",
    "three become four": "abc abcd",
    "one of three is replaced": "abc ab abd",
    "five become four": "abcde abcd",
    "four become five": "abcd abcde",
}


@pytest.mark.parametrize("history", HISTORIES.values(), ids=HISTORIES.keys())
def test_no_outage_loses_a_saved_write_or_lasts_once_enough_nodes_are_back(history):
    assert Model(history.split()).check() > 1000


def test_five_nodes_lose_nothing_to_two_bad_disks():
    assert Model(["abcde", "abcde"], bad_disks=2).check() > 1000


@pytest.mark.parametrize("voters", ["a", "ab", "abc", "abcd"])
def test_old_disks_on_a_minority_never_serve_alone_after_any_changes_of_the_nodes(voters):
    assert check_every_history(voters) > 20


def trusting_two_voters(view):
    is_pair = len(view.me.roster.voters) == 2 and bool(view.peers)
    return decide(dataclasses.replace(view, me=replace(view.me, trusted=disks("ab" * is_pair))))


def giving_any_learner_a_vote(view):
    return Promote(member(view.me.name)) if view.agreed else decide(view)


def giving_a_seventh_vote(view):
    is_seventh = view.agreed and len(view.agreed.voters) == 6
    return giving_any_learner_a_vote(view) if is_seventh else decide(view)


def giving_a_fifth_vote_at_once(view):
    is_fifth = view.agreed and len(view.agreed.voters) == 4
    return giving_any_learner_a_vote(view) if is_fifth else decide(view)


def ignoring_its_folder(view):
    return decide(dataclasses.replace(view, planned=()))


@pytest.mark.parametrize(
    ("mistake", "voters"),
    [
        (trusting_two_voters, "ab"),
        (giving_a_seventh_vote, "abc"),
        (giving_a_fifth_vote_at_once, "abc"),
        (ignoring_its_folder, "a"),
    ],
)
def test_the_model_of_changes_catches_a_mistake(mistake, voters):
    with pytest.raises(Broken, match="a loss"):
        check_every_history(voters, mistake)


def test_two_voters_go_on_only_with_a_proof_or_the_operator_s_word():
    two = roster("ab")
    pair = held("a", members=two), held("b", members=two)
    assert all("added since" in step.reason for step in steps_of(*pair, waited_s=3600))
    assert steps_of(pair[0], paused("b", members=two))[0] == Vouch(member("a"))
    assert refusal_of_trust(View(me=pair[0], peers=pair[1:])) is None
    assert steps_of(replace(pair[0], trusted=disks("ab")), pair[1]) == [Fence(TERMS)] * 2


def test_two_voters_also_go_on_beside_an_added_node_that_knows_of_no_other():
    two = roster("ab", retired=("c",))
    pair = held("a", members=two), held("b", members=two)
    assert steps_of(*pair, empty("d", roster("abd")))[0] == Vouch(member("a"))
    for third in empty("g", roster("abdefg")), held("c", 5, roster("abc", 5)):
        assert "added since" in steps_of(*pair, third)[0].reason


def counting_by_remembered_members(view):
    me = replace(view.me, rosters=())
    peers = [replace(each, rosters=()) for each in view.peers]
    return decide(dataclasses.replace(view, me=me, peers=peers))


def starting_on_its_own_log(view):
    step = decide(view)
    return Vouch(step.member) if isinstance(step, Inherit) and not view.agreed else step


def content_with_a_bare_majority(view):
    return decide(dataclasses.replace(view, me=replace(view.me, trusted=disks(view.me.name))))


def leaving_to_rejoin(view):
    return Dismiss(member(view.me.name)) if view.agreed else decide(view)


def counting_on_a_damaged_store(view):
    peers = [replace(each, whole=True, held=each.held and each.whole) for each in view.peers]
    return decide(dataclasses.replace(view, peers=peers))


@pytest.mark.parametrize(
    ("mistake", "history", "harm"),
    [
        (counting_by_remembered_members, "abc ab ab", "a hang"),
        (starting_on_its_own_log, "abc abc", "a loss"),
        (content_with_a_bare_majority, "abc abc", "a loss"),
        (leaving_to_rejoin, "abc abc", "beside a majority"),
        (counting_on_a_damaged_store, "abc abc", "a hang"),
    ],
)
def test_the_model_catches_a_mistake(mistake, history, harm):
    with pytest.raises(Broken, match=harm):
        Model(history.split(), mistake).check()


def test_a_proven_disk_starts_alone():
    assert steps_of(paused("a")) == [Start()]


def test_an_old_disk_and_a_lagging_member_wait_for_the_third():
    waits, runs = steps_of(held("a"), paused("b"), waited_s=3600)
    assert "compare logs with c." in waits.reason
    assert runs == Start()


def test_all_stop_and_take_the_newest_log():
    assert steps_of(held("a"), held("b"), running("c", 12))[2] == Pause()
    nodes = held("a", 12), held("b"), empty("c")
    assert steps_of(*nodes)[:2] == [Vouch(member("a")), Fetch(member("a").address)]
    assert steps_of(*nodes, fetched=True)[1] == Inherit(member("b"), LogEnd(2, 12))


@pytest.mark.parametrize("lost", [empty("c"), held("c", whole=False)])
def test_an_emptied_node_copies_one_store_only_if_that_is_trusted_or_the_only_one(lost):
    for witness in (held("b"), held("b", short_of_disk=True), paused("b", failing=True)):
        assert "two stores" in steps_of(held("a", 12), witness, lost, fetched=True)[2].reason
    two = roster("ac")
    for nodes in (
        (held("a", 12, trusted=disks("abc")), held("b"), lost),
        (paused("a", 12, two), replace(lost, roster=two)),
    ):
        assert steps_of(*nodes)[-1] == Fetch(member("a").address)
        assert steps_of(*nodes, fetched=True)[-1] == Inherit(member("c"), LogEnd(2, 12))


def test_a_longer_log_of_an_earlier_term_is_not_the_newest():
    newer = held("b", log=LogEnd(3, 11))
    assert Sight([held("a", log=LogEnd(2, 50)), newer, held("c")]).newest is newer


def test_three_of_four_wait_a_little_and_then_shut_the_fourth_s_leadership_out():
    four = roster("abcd")
    three = held("a", members=four), paused("b", members=four), paused("c", members=four)
    assert all("a little for d" in step.reason for step in steps_of(*three))
    assert steps_of(*three, waited_s=PATIENCE_S) == [Fence(TERMS)] * 3
    fenced = [replace(each, term=TERMS) for each in three]
    assert "c has yet to raise" in steps_of(*fenced[:2], three[2])[0].reason
    assert steps_of(*fenced)[0] == Vouch(member("a"))


@pytest.mark.parametrize("names", ["abc", "abcd", "abcde"])
def test_no_nodes_go_on_without_a_write_that_an_absent_one_has(names):
    """A majority confirmed it. Any node is away, proven or rebooted, and any of those disks old."""
    members, started = roster(names), 0
    all_modes = product(("away", "proven", "rebooted", "old"), repeat=len(names))
    for modes, holders in product(all_modes, combinations(names, members.majority)):
        nodes = dict(zip(names, modes, strict=True))
        has = {name for name in holders if nodes[name] != "old"}
        reports = [
            (paused if mode == "proven" else held)(name, 20 + (name in has), members)
            for name, mode in nodes.items()
            if mode != "away"
        ]
        if reports and has and ((sight := Sight(reports)).can_elect or sight.is_conclusive):
            started += 1
            assert has & sight.nodes.keys(), nodes
    assert started > 50


def test_a_restored_cluster_is_founded_only_on_the_operator_s_command():
    new = empty("a"), empty("b", needs_founding=True), empty("c")
    first, second, _ = steps_of(*new, seeded=True, planned="abc")
    assert first == Found() and "cluster found" in second.reason


def test_no_member_runs_beside_another_release_and_the_majority_s_stays():
    one, two = ({member(name).address: "0.7.0" for name in names} for names in ("b", "bc"))
    for me in (held("a"), paused("a"), empty("a")):
        assert "runs fabricsearch 0.7.0" in beside(THREE, me, other_releases=one).reason
    assert steps_of(running("a"), other_releases=one) == [Pause()]
    for me in (held("a"), running("a")):
        assert isinstance(steps_of(me, other_releases=two)[0], Leave)


def test_nobody_starts_on_logs_that_lack_what_a_node_has_seen_committed():
    nodes = held("a", 10, reached=15), held("b", 12), held("c", 12)
    assert all("the disk of a is old" in step.reason for step in steps_of(*nodes))


def test_a_lone_node_begins_an_era_unless_it_can_know_better():
    lone = held("a", members=roster("a"))
    assert steps_of(lone, planned="a") == [Fence(TERMS)]
    assert "compare logs with b." in steps_of(lone, planned="ab")[0].reason
    assert "is old" in steps_of(replace(lone, reached=11), planned="a")[0].reason


@pytest.mark.parametrize(
    ("nodes", "words"),
    [
        ([empty("a"), paused("b")], "no whole data to trust"),
        ([held("a", whole=False), running("b")], "name another node"),
        ([held("a", reached=11), paused("b", 12)], "is old"),
        ([held("a"), empty("b", reached=11)], "the disk of b is old"),
        ([held("a")], "start b, c first"),
        ([running("a")], "start b, c first"),
        ([running("a"), held("b", reached=11)], "the disk of b is old"),
        ([held("a"), running("b"), empty("c", reached=11)], "the disk of c is old"),
        ([running("a", members=FIVE), held("b", members=FIVE)], "start c, d, e first"),
    ],
)
def test_trust_is_refused_where_it_is_known_to_be_wrong(nodes, words):
    assert words in refusal_of_trust(View(me=nodes[0], peers=nodes[1:]))


def test_trust_of_its_peer_lets_a_node_finish_its_fetch():
    fetching, peer = held("a", whole=False), running("b", 12, trusted=disks("ab"))
    assert refusal_of_trust(View(me=peer, peers=[fetching])) is None
    assert steps_of(fetching, peer)[1] == Pause()
    assert steps_of(fetching, paused("b", 12, trusted=disks("ab")))[1] == Fence(TERMS)
    fenced = paused("b", 12, trusted=disks("ab"), term=TERMS)
    assert steps_of(fetching, fenced)[0] == Fetch(member("b").address)


def test_a_founder_that_never_stopped_is_trusted_beside_an_emptied_node():
    founder = running("b", 12, whole=False)
    assert refusal_of_trust(View(me=founder, peers=[empty("a", reached=12)])) is None
    assert "a is old" in refusal_of_trust(View(me=founder, peers=[empty("a", reached=13)]))


def test_trust_takes_the_newest_log_in_sight_into_a_new_era():
    nodes = held("a", trusted=disks("ab")), paused("b", 12)
    assert refusal_of_trust(View(me=nodes[0], peers=nodes[1:])) is None
    assert steps_of(*nodes) == [Fence(TERMS)] * 2
    assert steps_of(*(replace(each, term=TERMS) for each in nodes))[0] == Fetch(member("b").address)


def test_trust_holds_only_while_every_disk_that_it_was_given_for_is_in_sight():
    a, b, c, d = (held(name, members=FIVE) for name in "abcd")
    a = replace(a, trusted=disks("abc"))
    for nodes in [(a, b, c), (a, b, c, d)]:
        assert steps_of(*nodes) == [Fence(TERMS)] * len(nodes)
    for nodes in [(a, b, d), (a, b, replace(c, disk="another"), d)]:
        assert all("cannot prove" in step.reason for step in steps_of(*nodes))


def test_a_new_cluster_needs_every_node_and_no_trace_of_an_earlier_run():
    new, facts = [empty(name) for name in "abc"], {"seeded": True, "planned": "abc"}
    assert steps_of(*new, **facts) == [Found()] * 3
    assert "start c" in steps_of(*new[:2], **facts)[0].reason
    for trace in (empty("c", roster=THREE), held("c", roster=new[0].roster)):
        assert isinstance(steps_of(*new[:2], trace, **facts)[0], Wait)


@pytest.mark.parametrize("me", [held("a", 5), empty("a")])
def test_beside_a_majority_a_held_node_fetches_up_to_a_new_commit(me):
    assert beside(THREE, me) == Fetch()
    assert beside(THREE, me, fetched=True) == Inherit(member("a"), LogEnd(2, 9))


LATER, LATER_OF_0_6_0 = (Era(1, 9, term=2),), (Era(1, 9),)
FORKS = [roster("abc", 99, eras=eras) for eras in (LATER, LATER_OF_0_6_0)]


@pytest.mark.parametrize("node", [held, paused])
@pytest.mark.parametrize("agreed", [THREE, roster("b", 99), *FORKS], ids=str)
def test_no_node_follows_a_history_that_lacks_its_commits(node, agreed):
    me = node("a", 10)
    if me.paused and agreed.eras:
        assert beside(agreed, me) == Hold()
        me = held("a", 10)
    assert "keeps that and stays out" in beside(agreed, me).reason


@pytest.mark.parametrize("peer", [serving, running, held])
@pytest.mark.parametrize("fork", FORKS)
def test_a_node_that_sees_its_fork_gives_up_its_proof_so_that_it_never_votes_again(peer, fork):
    later = peer("b", members=fork)
    steps = [decide(View(me=node("a", 10), peers=[later])) for node in (running, paused, held)]
    assert steps[:2] == [Pause(), Hold()] and isinstance(steps[2], Wait)
    assert isinstance(steps_of(held("a", 10))[0], Wait)
    assert "stays out" in refusal_of_trust(View(me=running("a", 10), peers=[later]))


@pytest.mark.parametrize("learner", ["", "b"])
@pytest.mark.parametrize("node", [running, paused])
def test_the_era_of_a_first_node_that_started_alone_costs_no_later_node_its_proof(node, learner):
    alone = serving("a", members=roster("a", 5, learner, eras=(Era(1, 4),)))
    assert isinstance(decide(View(me=node("b"), peers=[alone, node("c")])), Wait | Start)


@pytest.mark.parametrize("eras", [LATER, LATER_OF_0_6_0])
def test_a_running_member_is_stopped_before_a_later_era_overwrites_its_commits(eras):
    assert beside(roster("abc", 99, eras=eras), running("a", 10)) == Pause()
    assert beside(roster("bc", 99, "a", eras=eras), running("a", 10)) == Pause()


_NO_TERM = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/old-trust-keeps-a-node-out.md"
)


@pytest.mark.parametrize("eras", [LATER, pytest.param(LATER_OF_0_6_0, marks=_NO_TERM)])
def test_what_was_never_committed_is_no_fork(eras):
    me = paused("a", 10, committed=9)
    assert beside(roster("abc", 99, eras=eras), me) == Start()


def test_a_node_that_is_not_at_its_address_takes_no_step():
    assert "right folder" in beside(THREE, empty("a"), at_home=False).reason
    assert isinstance(beside(THREE, empty("a", address=Address("z", 1))), Leave)


def test_an_added_node_joins_as_a_learner_once_it_has_fetched():
    new, listed = empty("d"), roster("abc", learner="d")
    assert [beside(THREE, new, fetched=x) for x in (False, True)] == [Fetch(), Join()]
    learner = running("d")
    assert isinstance(beside(listed, learner), Wait)
    assert beside(listed, learner, caught_up=True) == Promote(listed.find("d"))
    assert beside(listed, paused("d", 5, listed), outrun=True) == Fetch()
    assert beside(listed, learner, waited_s=CATCHING_UP_S) == Hold(damaged=True)


def test_a_fifth_vote_waits_until_every_voter_knows_of_the_fourth():
    listed, four = roster("abcd", learner="e"), roster("abcd")
    me, *aware = running("e"), *(serving(name, four) for name in "abd")
    for third in [], [held("c")]:
        assert (
            "start c, or" in beside(listed, me, *aware, *third, caught_up=True, waited_s=999).reason
        )
    step = beside(listed, me, *aware, held("c", members=four), caught_up=True)
    assert step == Promote(listed.find("e"))


def test_a_learner_gives_way_if_it_is_gone_stuck_or_much_slower():
    listed, me = roster("abc", learner="d"), empty("e")
    assert "d is first" in beside(listed, me, running("d"), fetched=True).reason
    for step in (
        beside(listed, me, running("d", sync_s=1), fetched=True),
        beside(listed, me, fetched=True, learner_absent_s=LEARNER_ABSENT_S),
        beside(listed, me, running("d"), fetched=True, learner_s=LEARNER_TURN_S),
    ):
        assert step == Dismiss(listed.find("d"))


def test_a_retired_node_gets_no_vote_and_a_full_one_waits():
    listed = roster("abc", learner="d", retired=("d",))
    assert beside(listed, running("d"), caught_up=True) == Dismiss(listed.find("d"))
    assert isinstance(beside(roster("bc", retired=("a",)), held("a")), Leave)
    assert "full" in beside(THREE, held("a", 5, short_of_disk=True)).reason


@pytest.mark.parametrize("members", [THREE, FIVE])
def test_a_voter_takes_a_copy_only_if_it_cannot_fetch(members):
    me = paused("a", 5, members)
    assert beside(members, me) == Start()
    assert beside(members, me, outrun=True) == Fetch()
    assert isinstance(beside(members, me, outrun=True, fetched=True), Inherit)
    assert beside(members, me, outrun=True, is_cramped=True) == Hold()
    assert beside(members, me, outrun=True, may_refuse_copy=False) == Start(takes_copy=True)
    assert isinstance(steps_of(me, serving("b", members), outrun=True)[0], Wait)


def test_a_node_that_the_majority_needs_takes_entries_and_no_unchecked_copy():
    me, leader, at = paused("a", 5), running("b"), member("b").address
    assert steps_of(me, leader, outrun=True)[0] == Extend(at)
    assert steps_of(me, outrun=True) == [Start()]
    stuck = {"outrun": True, "short_logs": [at], "waited_s": 3600}
    assert "waits for c" in steps_of(me, leader, **stuck)[0].reason
    trusted = replace(me, trusted=disks("ab"))
    assert steps_of(trusted, leader, **stuck)[0] == Start(takes_copy=True)
    assert refusal_of_trust(View(me=me, peers=[leader], **stuck)) is None
    assert steps_of(me, leader, held("c"), **stuck)[0] == Extend(member("c").address)
    assert steps_of(me, leader, empty("c"), **stuck)[0] == Hold()


def test_a_node_takes_no_entries_from_an_era_before_that_of_the_leader_that_outran_it():
    """No node in sight has the era on record, so none can tell that b's log has forked."""
    me, earlier = paused("a", 5, FIVE, term=TERMS + 1), paused("b", 20, FIVE)
    assert steps_of(me, earlier, outrun=True)[0] == Start()
    later = paused("c", 15, FIVE, log=LogEnd(TERMS + 1, 15), term=TERMS + 1)
    assert steps_of(me, earlier, later, outrun=True)[0] == Extend(member("c").address)


def test_a_node_that_has_filled_its_gap_lets_the_leader_step_down_before_it_starts():
    me, leader = paused("a", 5), running("b", committed=5)
    assert "step down" in steps_of(me, leader, outrun=True, waited_s=1.6)[0].reason
    assert steps_of(me, leader, outrun=True, waited_s=STEP_DOWN_S)[0] == Start()


@pytest.mark.parametrize("sign", ["serving", "led"])
def test_a_majority_that_is_slow_to_answer_is_still_a_majority(sign):
    nodes = held("a"), running("b", **{sign: True}), held("c")
    assert "slow to answer" in steps_of(*nodes)[0].reason


def test_a_member_is_given_up_only_when_the_others_have_a_majority():
    me = paused("a", 5, failing=True)
    assert steps_of(me) == [Start()]
    assert beside(THREE, me) == Hold()
    assert beside(THREE, me, has_refetched=True) == Hold(damaged=True)
    killed = {"has_refetched": True, "was_killed": True}
    assert beside(THREE, me, **killed) == Hold()
    assert beside(THREE, me, **killed, is_garbled=True) == Hold(damaged=True)


def test_two_members_that_keep_ending_are_mended_beside_a_sound_third():
    two = paused("a", failing=True), paused("b", 11, failing=True)
    assert steps_of(*two, running("c", 12))[:2] == [Hold()] * 2
    again = steps_of(*two, running("c"), has_refetched=True, is_garbled=True)
    assert again[:2] == [Hold(damaged=True), Start()]
    assert steps_of(*two, running("c"), has_refetched=True)[:2] == [Start()] * 2, "may be sound"
    for rest in ([], [paused("c", failing=True)]):
        assert steps_of(*two, *rest)[:2] == [Start()] * 2
    assert steps_of(two[0], running("b", 11), running("c"))[0] == Start()


@pytest.mark.parametrize("lost", [empty("a"), held("a", whole=False)])
def test_a_member_that_keeps_ending_is_mended_while_another_waits_for_its_store(lost):
    nodes = lost, paused("b", failing=True), paused("c")
    waits, mends, _ = steps_of(*nodes)
    assert "two stores" in waits.reason
    assert mends == Hold()
    assert isinstance(steps_of(*nodes, has_refetched=True)[1], Wait), "its port may be busy"
    assert steps_of(*nodes, has_refetched=True, is_garbled=True)[1] == Hold(damaged=True)
    assert steps_of(lost, held("b", whole=False), paused("c"))[0] == Fetch(member("c").address)


def test_a_member_that_keeps_ending_does_not_keep_a_held_one_out():
    nodes = paused("a", failing=True), paused("b"), held("c")
    assert steps_of(*nodes)[2] == Vouch(member("c"))


def test_positions_go_forward_over_jumps_whose_clocks_went_back():
    jumps = in_order([Jump(9, 5000), Jump(3, 7000), Jump(6, 100)])
    positions = [jumped(jumps, revision) for revision in range(1, 15)]
    assert positions == sorted(set(positions))
    assert positions[:4] == [1, 2, 3, 7001]


def test_four_of_five_never_start_on_logs_that_lack_what_the_fifth_has():
    four = [held(name, members=FIVE, term=TERMS) for name in "abcd"]
    assert all(isinstance(step, Wait) for step in steps_of(*four, waited_s=3600))


def test_a_copy_from_the_leader_ends_before_it_fills_the_store_however_many_came_before():
    me, *others = map(serving, "abc")
    crowded = {"may_refuse_copy": False, "is_leader_crowded": True}
    assert beside(THREE, me, *others, copying_s=COPY_S, **crowded) == Hold()
    assert isinstance(beside(THREE, me, *others, copying_s=COPY_S / 2, **crowded), Wait)
    assert isinstance(beside(THREE, me, others[0], copying_s=3600, **crowded), Wait)
    assert isinstance(beside(THREE, me, *others, copying_s=3600, waited_s=3600), Wait)


def test_a_store_past_the_newest_log_is_given_up_only_if_the_others_have_every_commit():
    first, *rest = steps_of(held("a", 12, place=13), held("b", 11), held("c", 5))
    assert first == Hold(damaged=True)
    assert all("the store of a is damaged" in step.reason for step in rest)
    for nodes in (
        (held("a", 12, place=12), held("b", 11, place=12), held("c", 5)),
        (held("a", 12, place=13), held("b", 11), empty("c")),
        (held("a", 12, place=13, trusted=disks("ab")), held("b", 11)),
        (held("a", 12, roster("a"), place=13),),
    ):
        assert not any(isinstance(step, Hold) for step in steps_of(*nodes))


def test_positions_stay_exact_in_javascript_however_many_eras_follow_a_clock_that_went_back():
    now = 221 * 10**12
    later = [Jump(20 + 10 * era, now + era * 10**6) for era in range(500)]
    jumps = in_order([Jump(10, now + 10**9), *later])
    positions = [jumped(jumps, revision) for revision in range(1, 5100)]
    assert positions == sorted(set(positions)) and positions[-1] < 2**53
    assert jumps[-1].to - jumps[-2].to == 10**6


def test_no_log_is_taken_as_current_while_a_node_has_yet_to_stop():
    assert isinstance(steps_of(held("c"), running("b"), held("a"))[0], Wait)
