from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Bundle, Genome, Upper
from fabricsearch.search.evidence import NOISY, Missing, Trust
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.family import family_of
from fabricsearch.search.front import front_of
from fabricsearch.search.proposer import Untried
from fabricsearch.search.trust import SETTLED_EVALUATIONS, TrustTracker
from tests.search.world import matches, scored, small_campaign, trust_of


def test_a_front_that_improved_in_the_last_quarter_is_moving():
    results = [scored(n, 100 + 10 * n, 100 - 10 * n, 0.5) for n in range(8)]
    trust = trust_of(results)
    assert (trust.front_size, trust.new_members, trust.matched_share) == (8, 2, 0.75)
    assert trust.verdict == "moving"
    assert "25.0%" in trust.advice()


def test_a_still_front_has_settled_only_after_enough_evaluations():
    tracker = TrustTracker()
    for n in range(SETTLED_EVALUATIONS):
        tracker.add(scored(n, 100 + n, 1, 0.5))
        if n == 99:
            assert tracker.trust().verdict == "too_short"
    assert tracker.trust().verdict == "settled"


CROSSED = Genome((Attached(200, 8), Attached(200, 8, stride=8)), (Bundle(0, 1, 800, 2),))


def with_finds(at, *finds):
    """A front of 1,000, with 200 near the fastest, that is still but for some finds."""
    results = [scored(n, 2000 - n, 1 + n / 2000 + (n >= 200), 0.5) for n in range(1000)]
    results += [scored(n, 9000, 9, 0) for n in range(1000, SETTLED_EVALUATIONS)]
    results[at:at] = [scored(find, *find, design=CROSSED) for find in finds]
    return trust_of(results)


@pytest.mark.parametrize(
    ("at", "finds", "is_open"),
    [
        (4000, [(1500, 1.09, 0.5)], False),
        (6000, [(1500, 1.09, 0.5)], True),  # One bargain near the fastest
        (6000, [(5000, 1.05, 0.9)], True),  # Nothing earlier was as resilient
        (9000, [(500, 9, 0.5)], False),  # One bargain that nobody buys
        (6000, [(500 - n, 9 + n, 0.5) for n in range(5)], False),
        (4000, [(500 - n, 9 + n, 0.5) for n in range(30)], False),
        (6000, [(1765 + n, 1.09, 0.5 + n / 1000) for n in range(10)], True),
        (6000, [(500 - n, 9 + n, 0.5) for n in range(6)], True),
    ],
)
def test_late_finds_keep_their_family_open(at, finds, is_open):
    trust = with_finds(at, *finds)
    assert trust.verdict == ("moving" if is_open else "settled")
    assert trust.open_families == [family_of(CROSSED)] * is_open
    assert (family_of(CROSSED) in trust.advice()) == is_open


def test_the_range_grows_with_the_late_finds():
    still, moving = (with_finds(6000, *[(500 - n, 9 + n, 0.5) for n in range(k)]) for k in (0, 250))
    assert still.missing.share == (0, 0.005)
    assert moving.missing.share == pytest.approx((0, 0.405))
    assert not moving.missing.pick_may_change
    assert "may lack 0.0% to 40.5% of the best wirings" in moving.missing.sentences()


@pytest.mark.parametrize(("at", "may_change"), [(4000, False), (6000, True)])
def test_a_late_find_that_trains_for_less_means_that_the_pick_may_change(at, may_change):
    missing = with_finds(at, (2000, 0.99, 0.5)).missing
    assert missing.pick_may_change == may_change == ("could change" in missing.sentences())
    assert missing.pick_gain == pytest.approx(0.01 * may_change)


def test_a_short_search_promises_nothing():
    missing = trust_of([scored(n, 100 + n, 1, 0.5) for n in range(100)]).missing
    assert missing.share[1] == 1
    assert missing.sentences() == "Searching on could change the pick."


def after_noisy_rechecks(noise):
    """All wirings came early. Near twins are each other's equals, but for their fine scores."""
    explorer = Explorer(small_campaign(search={"start_from_known": False}), SETTLED_EVALUATIONS)
    explorer.proposer.untried = lambda: Untried([], 0, [], {})
    log, random = [scored(n, 100 * 0.997**n, 1 + n / 300, 0.5) for n in range(300)], Random(1)
    for result in [*log, *(scored(n, 9000, 9, 0) for n in range(300, SETTLED_EVALUATIONS))]:
        explorer.tell(result)
    for result in log:
        step_s = result.step_time_s * (1 + random.gauss(0, noise))
        explorer.tell(replace(result, stage="fine", step_time_s=step_s, step_time_error_s=noise))
    assert not explorer.ask() and explorer.stopped_because == "budget"
    return explorer.trust()


def test_noisy_fine_scores_widen_the_range_and_call_for_no_longer_search():
    exact, noisy = after_noisy_rechecks(0), after_noisy_rechecks(0.03)
    assert (exact.verdict, exact.missing.share) == ("settled", (0, 0.005))
    assert noisy.verdict == "moving" and noisy.missing.share[0] > 0.01
    assert noisy.advice() == NOISY and not noisy.needs_more_search


def test_the_range_of_several_offers_is_the_widest():
    one = with_finds(6000, (2000, 0.99, 0.5)).missing
    other = with_finds(6000, *[(500 - n, 9 + n, 0.5) for n in range(250)]).missing
    both = Missing.worst([one, other])
    assert (both.share, both.pick_gain) == (other.share, one.pick_gain)
    assert both.pick_may_change and Missing.worst([]) is None


def verdict_after_rechecks(fine_step_s):
    """The screen's front stands still, as a late wiring is only a little cheaper than its twin."""
    explorer = Explorer(small_campaign(search={"start_from_known": False}), SETTLED_EVALUATIONS)
    explorer.proposer.untried = lambda: Untried([], 0, [], {})
    log = [scored(n, 100 * 0.9**n, 1 + n / 100, 0.5) for n in range(10)]
    log += [scored(n, 9000, 9, 0) for n in range(11, SETTLED_EVALUATIONS)]
    log.append(scored("late", 0.995 * log[5].cost, 1.05, 0.5, design=CROSSED))
    fine = {result.key: replace(result, stage="fine") for result in log}
    fine["late"] = replace(fine["late"], step_time_s=fine_step_s)
    for result in [*log, *(fine[str(n)] for n in range(10))]:
        explorer.tell(result)
    while task := explorer.ask():
        explorer.tell(fine[task.key])
    assert explorer.stopped_because == "budget" and trust_of(log).verdict == "settled"
    return explorer.trust().verdict, explorer.trust().open_families


def test_a_late_find_that_only_its_fine_score_shows_keeps_the_front_moving():
    assert verdict_after_rechecks(1.05) == ("settled", [])
    assert verdict_after_rechecks(1.02) == ("moving", [family_of(CROSSED)])


def test_the_evidence_is_that_of_the_whole_log_however_often_it_is_read():
    random, tracker, log = Random(1), TrustTracker(), []
    for n in range(300):
        log.append(scored(n, 1 + random.random(), 1 + random.random(), random.random()))
        tracker.add(log[-1])
        if n % 7 == 0:
            trust, front, earlier = tracker.trust(), front_of(log), log[: len(log) * 3 // 4]
            assert trust == trust_of(log)
            assert trust.new_members == sum(member not in earlier for member in front)
            share = sum(matches(earlier, member) for member in front) / len(front)
            assert trust.matched_share == pytest.approx(share)


def test_a_status_from_before_open_families_is_read():
    stored = msgspec.to_builtins(trust_of([scored(1, 1, 1, 1)]))
    del stored["open_families"], stored["missing"]
    assert msgspec.convert(stored, Trust).advice().endswith("so search longer.")


def test_fine_results_and_users_own_are_not_evidence():
    trust = trust_of([scored(1, 1, 1, 1, stage="fine"), scored(2, 1, 1, 1, source="user")])
    assert (trust.evaluations, trust.families, trust.verdict) == (0, [], "too_short")


def test_families_count_tries_and_members():
    planes = Genome((Attached(200, 32, copies=2, stride=8), Upper(0, 400, 16, 16, planes=2)))
    results = [scored(1, 2, 2, 0), scored(2, 3, 3, 0), scored(3, 1, 1, 0, design=planes)]
    assert [(f.name, f.tried, f.on_front) for f in trust_of(results).families] == [
        (family_of(planes), 1, 1),
        (family_of(results[0].design), 2, 0),
    ]


def test_family_names_describe_the_structure():
    zcube = Genome((Attached(200, 8), Attached(200, 8, stride=8)), (Bundle(0, 1, 200, 8),))
    assert family_of(zcube) == "2x200G a GPU, rails and top-of-rack, 1 tier, side links"
    assert family_of(CableList("a,b,gbps")) == "cable list"


def test_a_still_front_has_not_settled_while_a_family_is_untried():
    tracker = TrustTracker()
    for n in range(SETTLED_EVALUATIONS):
        tracker.add(scored(n, 100 + n, 1, 0.5))
    trust = tracker.trust(["folded"])
    assert (trust.verdict, trust.open_families) == ("too_short", ["folded"])
    assert "folded" in trust.advice()
