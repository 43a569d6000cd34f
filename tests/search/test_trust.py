from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Bundle, Genome, Upper
from fabricsearch.search.family import family_of
from fabricsearch.search.trust import SETTLED_EVALUATIONS, TrustTracker
from tests.search.world import scored, trust_of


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
