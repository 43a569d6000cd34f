"""The checker of clients' histories notices what it must."""

import pytest

from validation.history.checks import results, shares
from validation.history.checks.campaign import Campaign
from validation.history.checks.history import History, shows
from validation.history.record import Record


def result(key, **more):
    return {
        "key": key,
        "stage": "fine",
        "position": 1,
        "source": "search",
        "workloads": {"w": {}},
    } | more


def test_an_upgrade_may_add_a_field_but_not_drop_one(tmp_path):
    record = Record(tmp_path / "record.jsonl", spans_an_upgrade=True)
    with record.file:
        assert record.number(result("first")) == record.number(result("first", new=1))
        before = record.number(result("second", watts=5))
        assert record.number(result("second", watts=5)) == before != record.number(result("second"))
        record.is_upgraded = True
        assert record.number(result("second")) != before
        assert record.number(result("third", new=1)) == record.number(result("third"))


def test_an_added_field_must_stay_though_two_campaigns_share_a_key_and_a_position(tmp_path):
    record = Record(tmp_path / "record.jsonl", spans_an_upgrade=True)
    with record.file:
        before = [record.number(result("key", cost=cost)) for cost in (1, 2)]
        record.is_upgraded = True
        assert [record.number(result("key", cost=cost, new=1)) for cost in (1, 2)] == before
        assert record.number(result("key", cost=1, new=2)) not in before


@pytest.mark.parametrize(
    ("wait_s", "scores_s", "others_cores", "is_fair"),
    [
        (40, [0.1], [1], True),
        (50, [0.1], [1], False),
        (50, [0.5], [0.01], False),
        (50, [10], [1], False),
        (50, [10, 10], [1, 0.01, 0.01], False),
        (50, [], [1], False),
        (100, [40, 40], [1], True),
        (100, [40], [1], False),
        (170, [40], [1], False),
        (170, [40, 40, 40], [1], False),
    ],
)
def test_a_team_may_save_nothing_only_while_its_share_finishes_a_long_score(
    wait_s, scores_s, others_cores, is_fair
):
    def status(op, team, at, saved, used_s):
        got = {"id": team, "state": "running", "budget": 1, "saved": {"fine": saved}}
        got |= {"failed": 0, "spent": 0, "core_seconds": {"fine": used_s}}
        return {"op": op, "t0": at, "t1": at + 0.1, "status": 200, "campaign": team, "got": got}

    others = dict(zip("bcd", others_cores, strict=False))
    lines = [status("submit", t, 0, 0, 0) | {"name": t, "team": t} for t in ["a", *others]]
    for at in range(1, wait_s + 1):
        front = status("front", "b", at, 0, 0) | {"got": {"upto": at, "members": []}}
        lines += [status("status", "a", at, 0, 0), front]
        lines += [status("status", team, at, at, at * cores) for team, cores in others.items()]
    for saved in range(1, len(scores_s) + 1):
        lines.append(status("status", "a", wait_s + 5 * saved - 4, saved, sum(scores_s[:saved])))
    history = History(lines)
    history.gather()
    shares.shares(history, history.campaigns["a"])
    assert list(history.broken) == ([] if is_fair else ["fair_shares"])


@pytest.mark.parametrize(
    ("steps", "order", "is_fair"),
    [
        ("a b a", "ab", True),
        ("a b a", "ba", False),
        ("a b close a", "ba", True),
        ("a b lost close a", "ba", True),
        ("a b slow a close", "ba", True),
        ("a b slow a close", "ab", True),
        ("a b a close", "ba", False),
        ("a b a close a", "ba", False),
        ("a slow b close", "ab", False),
        ("a b close extend a", "ba", False),
        ("a b close extend close a", "ba", True),
        ("a b close archive a", "ba", False),
        ("a b early close a", "ba", False),
        ("a b close a", "b", False),
    ],
)
def test_a_closing_excuses_only_a_repeated_name_that_may_have_met_it(steps, order, is_fair):
    """A slow request outlasts the next, a lost one gets no answer, and an early one finds a run."""
    done = {"id": "id", "state": "done", "saved": {}, "failed": 0, "spent": 0, "archived": False}
    running = done | {"state": "running"}
    facts = {
        "submit": {"name": "name", "team": "team", "earlier": None, "got": running},
        "a": {"op": "evaluate", "name": "a", "got": 1},
        "b": {"op": "evaluate", "name": "b", "got": 1},
        "close": {"for_s": 900, "got": done},
        "extend": {"got": running},
        "archive": {"got": done | {"archived": True}},
        "proposals": {"got": [{"key": "key", "name": name} for name in order]},
    }
    hows = {"slow": {"t1": 50}, "lost": {"status": 0}, "early": {"got": running}}
    lines, words = [{"op": "result", "n": 1, "result": result("key", outcome="scored")}], [""]
    for at, word in [*enumerate(["submit", *steps.split()]), (99, "proposals")]:
        if word in facts:
            line = {"op": word, "t0": at, "t1": at + 0.5, "campaign": "id", "status": 200}
            lines.append(line | facts[word] | hows.get(words[-1], {}))
        words.append(word)
    history = History(lines)
    history.gather()
    results.marked(history, history.campaigns["id"])
    assert list(history.broken) == ([] if is_fair else ["proposals"])


def history_of_proposals(*requests):
    """Each request is a proposal of a fat tree in `quote`, but for its changes."""
    asked = {"op": "evaluate", "design": "fat-tree", "expected": None, "name": "ours"}
    asked |= {"campaign": "quote", "cables": False, "t0": 1, "t1": 2, "status": 200, "got": "key"}
    results = [{"op": "result", "n": key, "result": result(key)} for key in ("key", "other")]
    history = History([*results, *(asked | changes for changes in requests)])
    for name, earlier in {"quote": "earlier", "earlier": "", "another": ""}.items():
        history.campaigns[name] = Campaign(name, {"team": "t", "earlier": earlier})
    for line in history.lines:
        history.campaigns[line["campaign"]].lines[line["op"]].append(line)
    return history


def may_be_shown_as_own(history, key="key"):
    saved, shown = (result(key, source="user", challenger=flag) for flag in (True, False))
    return shows(history, history.campaigns["quote"], {"t1": 5}, saved, shown)


@pytest.mark.parametrize("asked_in", ["quote", "earlier", "another"])
@pytest.mark.parametrize(
    ("changes", "is_proposed"),
    [
        ({}, True),
        ({"name": "", "cables": True}, True),
        ({"status": 0}, True),
        ({"name": ""}, False),
        ({"t0": 9}, False),
        ({"got": "other"}, False),
        ({"status": 0, "expected": "other"}, False),
        ({"status": 409}, False),
        ({"status": 422, "expected": "key"}, False),
    ],
)
def test_a_challenger_is_a_users_own_only_once_proposed(asked_in, changes, is_proposed):
    history = history_of_proposals(changes | {"campaign": asked_in})
    assert may_be_shown_as_own(history) == (is_proposed and asked_in != "another")


@pytest.mark.parametrize("key", ["key", "other"])
@pytest.mark.parametrize("known_from", ["another campaign", "a later list", "an earlier excuse"])
def test_an_unanswered_proposal_stands_for_one_wiring(known_from, key):
    lost = {"status": 0, "cables": True}
    evidence = {
        "another campaign": [{"campaign": "another", "cables": True}],
        "a later list": [{"op": "proposals", "t0": 6, "t1": 7, "got": [{"key": "key"}]}],
    }
    history = history_of_proposals(lost, *evidence.get(known_from, ()))
    assert known_from in evidence or may_be_shown_as_own(history)
    assert may_be_shown_as_own(history, key) == (key == "key")
