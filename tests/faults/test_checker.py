"""A small record that keeps every promise, and one wrong answer for each way to break one."""

import ast
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

import faults
from fabricsearch.simulate.result import Rivals
from faults import record as r
from faults.checker import (
    PROMISES,
    baselines,
    bounds_beaten,
    complete,
    exact_fronts,
    no_waste,
    reuses,
    same_scores,
    settled,
    violations,
)
from faults.fronts import with_changes
from faults.history import History
from faults.worker import refusal

CHEAP = r.Row("screen", "a", 5, (2.0, 0.5, 10), "search", "1")
TIED = r.Row("screen", "b", 5, (2.0, 0.5, 10), "search", "2")
WORSE = r.Row("screen", "c", 7, (2.0, 0.4, 10), "textbook", "3")
RECHECKS = [replace(row, stage="fine", position=9) for row in (CHEAP, TIED, WORSE)]
FINALIST = replace(CHEAP, stage="final", position=9)
COUNTS = {"screen": 3, "fine": 3}, 0, 0, 9, 3, 0
ROWS = [CHEAP, TIED, WORSE, *RECHECKS, FINALIST]
ANEW = replace(RECHECKS[0], position=10**14)


def at(time):
    return time, time + 0.5, "https://host:7400", "id"


def good_record():
    record = {"created": r.Created(*at(0), "name")}
    for attempt, row in enumerate(ROWS):
        step = *at(row.position), row.stage, row.key, attempt
        record[f"grant {attempt}"] = r.Granted(*step)
        record[f"submit {attempt}"] = r.Submitted(*step, row.scores)
        record[f"ack {attempt}"] = r.Acknowledged(*step, row.scores, row.position, True)
    return record | {
        "front": r.Front(*at(8), "screen", None, 7, 3, 0, [CHEAP, TIED]),
        "old front": r.Front(*at(8), "screen", 5, 5, 2, 0, [CHEAP, TIED]),
        "stream": r.Stream(*at(8), 0, ROWS[:3], True),
        "broken stream": r.Stream(*at(8), 0, [CHEAP], False),
        "lookup": r.Lookup(*at(8), "screen", "c", WORSE),
        "evaluation": r.Evaluation(*at(8), "design", "screen", "c", WORSE),
        "input": r.Input(*at(1), "digest", "name", False),
        "later input": r.Input(*at(31), "digest", "name", False),
        "refusal": r.Refusal(*at(21), "GET", 503, "no majority"),
        "outage": r.Fault(20, 25, "outage", ["host"]),
        "status": r.Status(
            *at(30), "done", "budget", 3, *COUNTS, cursor="to 9", also_saved={"final": 1}
        ),
        "settled": r.Settled(*at(30), 100, 10, 9),
        "unasked stream": r.Stream(*at(12), 0, ROWS[:-1], True, every_stage=False),
        "early cursor": r.Named(*at(8), "to 7", 7),
        "late cursor": r.Named(*at(10), "to 9", 9),
        "offer": r.Offered(*at(11), "to 7", True),
        "wrong offer": r.Offered(*at(11), "never given", False),
        "kept offer": r.Offered(*at(42), "to 7", True, True, [ANEW]),
        "lost offer": r.Offered(*at(42), "to 9", False, True),
        "marked": r.Marked(*at(8), "screen", [WORSE]),
        "page": r.Page(*at(8), "screen", ["a", "b"]),
        "lagging page": r.Page(*at(6.9), "screen", []),
        "outsider": r.Outsider(8, 9, False, 404),
        "backup": r.Backup(8, 9, {"id": ROWS[:3]}),
        "resumed": r.Resumed(40, 41, "id", [*ROWS[:3], ANEW], 7, None),
        "log": r.FinalLog(*at(31), ROWS),
        "listing": r.Listing(32, 33, {"id": "name"}),
    }


def test_the_good_record_passes():
    assert violations(History(good_record().values()), [*PROMISES, no_waste]) == {}


@pytest.mark.parametrize(
    ("promise", "event", "change"),
    [
        ("durable", "ack 2", {"position": 6}),
        ("durable", "ack 2", {"key": "lost"}),
        ("durable", "lookup", {"row": replace(WORSE, digest="changed")}),
        ("saved_once", "log", {"rows": [*ROWS, replace(WORSE, position=9)]}),
        ("saved_once", "ack 1", {"key": "a"}),
        ("genuine", "submit 2", {"scores": (1.0, 1.0, 1)}),
        ("genuine", "status", {"disagreements": 1}),
        ("stored_score", "lookup", {"row": None}),
        ("stored_score", "evaluation", {"row": CHEAP}),
        ("stored_score", "evaluation", {"stage": "fine"}),
        ("same_input", "input", {"name": "another"}),
        ("same_input", "later input", {"digest": "changed"}),
        ("exact_fronts", "front", {"members": [CHEAP]}),
        ("exact_fronts", "front", {"members": [CHEAP, TIED, WORSE]}),
        ("exact_fronts", "front", {"saved": 2}),
        ("exact_fronts", "front", {"asked_upto": 5}),
        ("fresh_reads", "old front", {"asked_upto": None}),
        ("fresh_reads", "status", {"saved": {"screen": 3, "fine": 1}}),
        ("fresh_reads", "marked", {"rows": []}),
        ("durable", "marked", {"rows": [replace(WORSE, position=6)]}),
        ("true_pages", "page", {"keys": ["a"]}),
        ("true_pages", "page", {"keys": ["a", "b", "c"]}),
        ("true_pages", "lagging page", {"sent": 7.1}),
        ("exact_counts", "status", {"spent": 2}),
        ("exact_counts", "status", {"failed": 1}),
        ("exact_counts", "status", {"saved": {"screen": 2, "fine": 3}, "spent": 2}),
        ("baselines", "log", {"rows": ROWS[:5]}),
        ("settled", "log", {"rows": ROWS[:-1]}),
        ("settled", "log", {"rows": [*ROWS[:3], FINALIST]}),
        ("settled", "settled", {"upto": 7, "max_cost": 0}),
        ("fresh_reads", "status", {"also_saved": {"final": 0}}),
        ("exact_counts", "status", {"saved": {"screen": 3, "fine": 3, "final": 1}}),
        ("whole_streams", "unasked stream", {"rows": ROWS}),
        ("whole_streams", "unasked stream", {"every_stage": True}),
        ("private", "outsider", {"status": 200}),
        ("private", "outsider", {"revoked": True}),
        ("whole_streams", "stream", {"rows": [CHEAP, WORSE]}),
        ("whole_streams", "stream", {"rows": [CHEAP, TIED]}),
        ("whole_streams", "stream", {"rows": [CHEAP, WORSE, TIED]}),
        ("whole_streams", "broken stream", {"whole": True}),
        ("one_campaign", "listing", {"names": {"id": "name", "twin": "name"}}),
        ("true_cursors", "early cursor", {"cursor": "to 9"}),
        ("true_cursors", "status", {"cursor": "to 7"}),
        ("true_cursors", "offer", {"accepted": False}),
        ("true_cursors", "wrong offer", {"accepted": True}),
        ("true_cursors", "kept offer", {"accepted": False}),
        ("true_cursors", "kept offer", {"rest": []}),
        ("true_cursors", "kept offer", {"rest": [WORSE, ANEW]}),
        ("true_cursors", "lost offer", {"accepted": True}),
        ("one_campaign", "listing", {"names": {}}),
        ("backed_up", "backup", {"logs": {}}),
        ("backed_up", "backup", {"logs": {"id": None}}),
        ("backed_up", "backup", {"logs": {"id": ROWS[:2]}}),
        ("backed_up", "backup", {"logs": {"id": ROWS[:4]}}),
        ("restored", "resumed", {"rows": ROWS[:4]}),
        ("restored", "resumed", {"rest": []}),
        ("restored", "resumed", {"rows": [CHEAP, WORSE, ANEW]}),
        ("restored", "resumed", {"rows": [*ROWS[:3], ANEW, ANEW]}),
        ("complete", "status", {"budget": 4}),
        ("complete", "status", {"final_position": 7}),
        ("complete", "status", {"state": "cancelled", "final_position": 7}),
        ("complete", "log", {"rows": [*ROWS[:3], RECHECKS[2]]}),
        ("complete", "log", {"rows": [*ROWS, replace(WORSE, key="late", position=11)]}),
        ("refuses", "refusal", {"status": 500}),
        ("refuses", "refusal", {"reason": ""}),
        ("refuses", "lookup", {"sent": 21, "answered": 22}),
        ("refuses", "ack 4", {"sent": 21, "answered": 22}),
        ("resumes", "status", {"state": "running"}),
        ("no_waste", "grant 1", {"key": "a"}),
        ("no_waste", "status", {"budget": 2}),
    ],
)
def test_a_wrong_answer_is_caught(promise, event, change):
    record = good_record()
    record[event] = replace(record[event], **change)
    assert promise in violations(History(record.values()), [*PROMISES, no_waste])


@pytest.mark.parametrize(
    ("fine", "screen", "is_settled"),
    [
        ((1.0, 0.5, 10), None, True),
        ((1.99, 0.5, 10), None, False),
        ((2.18, 0.5, 10), None, False),
        ((2.3, 0.5, 10), None, False),
        ((1.0, 0.5, 11), None, False),
        ((1.0, 0.5, 10), (2.3, 0.5, 10), False),
    ],
    ids=["better", "barely better", "a little worse", "worse", "over the budget", "screened"],
)
def test_a_design_with_no_screen_can_spare_the_best_screen_a_recheck(fine, screen, is_settled):
    scores = {"screen": screen, "fine": fine, "final": fine}
    own = [r.Row(stage, "own", 9, each, "user", "4") for stage, each in scores.items() if each]
    events = [r.FinalLog(*at(31), [CHEAP, *own]), r.Settled(*at(30), 100, 10, 9)]
    assert any(settled(History(events))) != is_settled


@pytest.mark.parametrize("is_screened", [True, False])
@pytest.mark.parametrize(("step_s", "is_settled"), [(1.99, True), (1.96, False), (1.0, False)])
def test_a_worse_finalist_does_not_stand_in_for_the_best_recheck(step_s, is_settled, is_screened):
    stages = ["screen"] * is_screened + ["fine"]
    best = [r.Row(stage, "best", 9, (step_s, 0.5, 10), "user", "4") for stage in stages]
    events = [r.FinalLog(*at(31), [*ROWS, *best]), r.Settled(*at(30), 100, 10, 9)]
    assert any(settled(History(events))) != is_settled


def test_a_design_with_two_results_is_caught():
    events = [*good_record().values(), r.Evaluation(*at(9), "design", "screen", "a", CHEAP)]
    assert list(violations(History(events))) == ["stored_score"]


@pytest.mark.parametrize(
    ("key", "scores", "broken"),
    [
        ("a", (2.0, 0.5, 10), []),
        ("d", (2.0, 0.5, 11), []),
        ("d", (2.0, 0.5, 10), ["nothing_left_out"]),
        ("d", (1.995, 0.4, 20), ["nothing_left_out"]),
        ("d", (2.1, 0.505, 20), ["nothing_left_out"]),
        ("d", (2.1, 0.4, 9.95), ["nothing_left_out"]),
    ],
)
def test_a_wiring_that_a_worker_left_unscored_must_be_screened_or_beaten(key, scores, broken):
    events = [*good_record().values(), r.Unscored(21, 21, "id", key, scores)]
    assert list(violations(History(events))) == broken


@pytest.mark.parametrize(
    ("key", "search", "broken"),
    [
        ("a", r.Search(), []),
        ("unsaved", r.Search(too_slow=1, verdict="moving"), []),
        ("unsaved", r.Search(verdict="moving"), ["nothing_left_out"]),
        ("unsaved", r.Search(too_slow=1, verdict="settled"), ["nothing_left_out"]),
    ],
)
def test_a_proposal_that_was_put_off_must_be_saved_or_counted(key, search, broken):
    record = good_record() | {"put off": r.PutOff(3, 3, "id", key)}
    record["status"] = replace(record["status"], search=search)
    assert list(violations(History(record.values()))) == broken


@pytest.mark.parametrize(
    ("cost", "most_s", "limit"), [(9, None, "beaten"), (10, None, None), (10, 5.0, "effort")]
)
def test_the_recording_worker_gives_up_no_tie_but_hands_back_what_it_may(cost, most_s, limit):
    dear = {"key": "00" * 16, "outcome": "scored", "cost": 10, "step_time_s": 2, "resilience": 0.5}
    rivals = msgspec.to_builtins(Rivals.of([(cost, 2.0, 0.5)], most_s))
    assert refusal({"rivals": rivals}, dear) == limit


@pytest.mark.parametrize(
    ("asked", "named", "cost", "broken"),
    [
        (True, [], 20, ["baselines"]),
        (False, [], 20, []),
        (True, [{"known_as": "zcube"}], 20, []),
        (True, [{"known_as": "hpn"}], 20, ["baselines"]),
        (True, [{"known_as": "zcube"}], 9, ["baselines"]),
    ],
)
@pytest.mark.parametrize("budget", [0, 3])
def test_a_textbook_build_must_not_be_forgotten(asked, named, cost, broken, budget):
    record = good_record()
    record["status"].budget = budget
    record["created"].start_from_known, record["status"].search = asked, r.Search(named)
    build = r.Row("screen", "d", 5, (3.0, 0.4, cost), "textbook", "4", "zcube")
    events = [*record.values(), r.FinalLog(*at(31)[:3], "other", [build])]
    assert list(violations(History(events), [baselines])) == broken


@pytest.mark.parametrize(
    ("key", "position", "scores", "is_broken"),
    [
        ("d", 6, (2.1, 0.5, 10), False),
        ("d", 6, (2.0, 0.5, 10), True),
        ("d", 6, (2.1, 0.6, 10), True),
        ("c", 6, (1.0, 0.9, 10), False),
        ("c", 7, (2.0, 0.4, 10), True),
    ],
)
def test_a_bound_must_end_dominated_or_be_followed_by_its_screen(key, position, scores, is_broken):
    record = good_record()
    record["log"].rows = [*ROWS, r.Row("bound", key, position, scores, "search", "5")]
    history = History(record.values())
    assert bool(violations(history, [bounds_beaten])) == is_broken
    assert history.logs["id"].spent(9) == 3 + (key == "d")


@pytest.mark.parametrize(
    ("scores", "broken"),
    [
        ((2.0, 0.5, 9.98), []),
        ((2.0, 0.5, 9.96), ["complete"]),
        ((1.998, 0.4, 11), []),
        ((1.996, 0.4, 11), ["complete"]),
        ((2.1, 0.503, 11), ["complete"]),
        ((2.3, 0.509, 9.91), []),
        ((2.3, 0.511, 11), ["complete"]),
        ((2.3, 0.4, 9.89), ["complete"]),
    ],
)
def test_a_member_that_is_not_rechecked_needs_a_match_that_is(scores, broken):
    record = good_record()
    record["log"].rows = [CHEAP, replace(TIED, scores=scores), WORSE, RECHECKS[0], RECHECKS[2]]
    assert list(violations(History(record.values()), [complete])) == broken


@pytest.mark.parametrize(("family", "broken"), [("hpn", []), ("zcube", ["baselines"])])
def test_only_its_own_family_spares_a_build_its_recheck(family, broken):
    record = good_record()
    builds = [replace(CHEAP, known_as=family), TIED, replace(WORSE, known_as="hpn")]
    record["log"].rows = [*builds, *RECHECKS[:2]]
    assert list(violations(History(record.values()), [baselines])) == broken


@pytest.mark.parametrize(
    ("family", "cost", "broken"),
    [("hpn", 11, []), ("hpn", 9, ["baselines"]), ("zcube", 11, ["baselines"])],
)
def test_only_its_own_family_spares_a_build_that_has_only_a_bound(family, cost, broken):
    record = good_record()
    bound = r.Row("bound", "d", 6, (3.0, 0.4, cost), "textbook", "5", family)
    record["log"].rows = [CHEAP, TIED, bound, replace(WORSE, known_as="hpn"), *RECHECKS]
    assert list(violations(History(record.values()), [baselines])) == broken


@pytest.mark.parametrize(("source", "broken"), [("textbook", []), ("search", ["no_waste"])])
def test_only_textbook_builds_may_pass_the_budget(source, broken):
    record = good_record()
    record["status"] = replace(record["status"], budget=1)
    record["log"].rows = [replace(CHEAP, source=source), replace(TIED, source="textbook"), WORSE]
    assert list(violations(History(record.values()), [no_waste])) == broken


@pytest.mark.parametrize(
    ("ending", "found_by_another", "broken"),
    [
        ("stalled", 5, []),
        ("stalled", 12, ["complete"]),
        ("exhausted", 3, []),
        ("exhausted", 4, ["complete"]),
    ],
)
def test_a_search_must_not_give_up_where_another_goes_on(ending, found_by_another, broken):
    record = good_record()
    record["status"] = replace(record["status"], stopped_because=ending, budget=100)
    rows = [replace(CHEAP, key=str(number)) for number in range(found_by_another)]
    events = [*record.values(), r.FinalLog(*at(31)[:3], "other", rows)]
    assert list(violations(History(events), [complete])) == broken


FLOOR = r.Row("screen", "f", 5, (2.0, 0.5, 8), "search", "4", may_cost_more=True)
DEAR = r.Row("order", "f", 7, (0, 0, 12), "search", "5", totals="6")
SLIGHT, REFUSED = replace(DEAR, scores=(0, 0, 9)), replace(DEAR, scores=None, totals="")


@pytest.mark.parametrize(
    ("order", "upto", "members", "is_exact"),
    [
        (DEAR, 5, [FLOOR], True),
        (DEAR, 7, [CHEAP], True),
        (DEAR, 7, [FLOOR], False),
        (DEAR, 7, [FLOOR.priced_by(DEAR)], False),
        (SLIGHT, 7, [FLOOR.priced_by(SLIGHT)], True),
        (SLIGHT, 7, [FLOOR], False),
        (SLIGHT, 5, [FLOOR.priced_by(SLIGHT)], False),
        (REFUSED, 7, [CHEAP], True),
        (REFUSED, 7, [FLOOR], False),
    ],
)
def test_a_front_goes_by_the_orders_of_its_prefix(order, upto, members, is_exact):
    log = r.FinalLog(*at(31), [CHEAP, FLOOR, order])
    history = History([log, r.Front(*at(8), "screen", upto, upto, 2, 0, members)])
    assert (not violations(history, [exact_fronts])) == is_exact


@pytest.mark.parametrize(("order", "is_open"), [(None, True), (SLIGHT, False), (DEAR, True)])
def test_a_floor_prunes_no_bound(order, is_open):
    bound = r.Row("bound", "g", 6, (2.0, 0.5, 11), "search", "7")
    log = r.FinalLog(*at(31), [FLOOR, bound, *filter(None, [order])])
    history = History([log, good_record()["status"]])
    assert bool(violations(history, [bounds_beaten])) == is_open


def test_real_agents_must_agree_on_an_order():
    offers = [r.Submitted(*at(1), "order", "f", n, (0, 0, cost)) for n, cost in enumerate((8, 9))]
    assert list(violations(History(offers), [same_scores])) == ["same_scores"]


def test_real_agents_must_agree_across_campaigns():
    record = good_record()
    again = replace(record["submit 0"], campaign="other")
    for offer, broken in [(again, []), (replace(again, scores=None), ["same_scores"])]:
        assert list(violations(History([*record.values(), offer]), [same_scores])) == broken


def removals(deleting):
    return [r.Removal(40, 40, "id", deleting, False), r.Removal(42, 42, "id", deleting, True)]


ARCHIVED, DELETED = removals(False), [*removals(False), *removals(True)]


@pytest.mark.parametrize(
    ("removed", "event", "broken"),
    [
        (ARCHIVED, r.Refusal(*at(41), "GET results", 409, "archived"), []),
        (ARCHIVED, r.Refusal(*at(39), "GET results", 409, "archived"), ["refuses"]),
        (ARCHIVED, r.Refusal(*at(43), "GET", 404, "no such campaign"), ["refuses"]),
        (ARCHIVED, r.Front(*at(43), "screen", None, 7, 3, 0, [CHEAP, TIED]), []),
        (ARCHIVED, r.Stream(*at(43), 0, ROWS, True), ["stays_removed"]),
        (ARCHIVED, replace(good_record()["status"], sent=43, answered=44), ["stays_removed"]),
        (ARCHIVED, r.Lookup(*at(43), "screen", "c", None), ["stored_score"]),
        (ARCHIVED, r.Listing(43, 44, {}), ["one_campaign"]),
        (DELETED, r.Refusal(*at(43), "GET", 404, "no such campaign"), []),
        (DELETED, r.Lookup(*at(43), "screen", "c", None), []),
        (DELETED, r.Lookup(*at(43), "screen", "c", WORSE), ["stays_removed"]),
        (DELETED, r.Listing(43, 44, {}), []),
        (DELETED, r.Refusal(*at(43), "POST", 409, "deleted"), []),
        (DELETED, r.Created(*at(43), "name"), ["stays_removed"]),
        (DELETED, r.Listing(43, 44, {"twin": "name"}), ["one_campaign"]),
        (DELETED, r.Listing(43, 44, {"id": "name"}), ["stays_removed"]),
    ],
)
def test_a_removal_excuses_only_what_it_removes(removed, event, broken):
    assert list(violations(History([*good_record().values(), *removed, event]))) == broken


REUSED = [replace(row, source="reused") for row in ROWS]


@pytest.mark.parametrize(
    ("rows", "broken"),
    [
        (REUSED, []),
        (REUSED[1:], ["reuses"]),
        ([CHEAP, *REUSED[1:]], ["reuses"]),
        ([replace(REUSED[0], scores=(2.0, 0.5, 11)), *REUSED[1:]], ["genuine", "reuses"]),
        ([replace(REUSED[0], key="new"), *REUSED], ["genuine"]),
    ],
)
def test_a_new_quote_has_the_earlier_results_and_no_others(rows, broken):
    record = good_record() | {"listing": r.Listing(50, 51, {"id": "name", "new": "quote"})}
    when = *at(40)[:3], "new"
    events = [*record.values(), r.Created(*when, "quote", "id"), r.FinalLog(*when, rows)]
    assert list(violations(History(events))) == broken


@pytest.mark.parametrize(
    ("reused", "searched_at", "state", "broken"),
    [
        (REUSED, 10, "done", []),
        (REUSED, 8, "done", ["reuses"]),
        (REUSED[:2], None, "cancelled", []),
        (REUSED[:2], None, "done", ["reuses"]),
        (REUSED[:2], 10, "cancelled", ["reuses"]),
    ],
)
def test_a_new_quote_searches_only_once_it_has_reused_all(reused, searched_at, state, broken):
    record, when = good_record(), (*at(40)[:3], "new")
    own = [replace(CHEAP, key="own", position=searched_at)] if searched_at else []
    status = replace(record["status"], campaign="new", state=state)
    events = [
        record["log"],
        r.Created(*when, "quote", "id"),
        r.FinalLog(*when, reused + own),
        status,
    ]
    assert list(violations(History(events), [reuses])) == broken


@pytest.mark.parametrize(
    ("new", "broken"),
    [([], []), ([WORSE], ["exact_fronts"]), ([TIED], ["exact_fronts"])],
)
def test_a_fronts_changes_hold_no_dominated_or_old_member(new, broken):
    record = good_record()
    record["front"].members = with_changes(record["old front"].members, new)
    assert list(violations(History(record.values()))) == broken


def test_a_record_reads_back_packed_or_with_a_torn_end(tmp_path):
    events = list(good_record().values())
    for name in ("packed.jsonl", "torn.jsonl"):
        record = r.Recorder(tmp_path / name)
        for event in events:
            record(event)
    r.pack(tmp_path / "packed.jsonl")
    with (tmp_path / "torn.jsonl").open("ab") as torn:
        torn.write(b'{"type":"Ack')
    assert list(r.read_record(tmp_path)) == events * 2


def test_the_harness_imports_nothing_of_the_product():
    imported = set()
    for path in Path(faults.__file__).parent.glob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                imported |= {getattr(node, "module", None) or name.name for name in node.names}
    assert "faults.record" in imported
    assert not [name for name in imported if name.startswith("fabricsearch")]


def test_a_stalled_run_is_not_said_to_have_lost_the_logs_that_it_never_read():
    def broken(record):
        return set(violations(History(record.values()).without_unread_campaigns()))

    record = good_record()
    del record["log"]
    assert "durable" in broken(record)
    del record["listing"], record["backup"]  # A run reads its backup only after its final logs.
    assert broken(record) == {"resumes"}
    assert "durable" in broken(record | {"log": r.FinalLog(*at(31), ROWS[1:])})
