import csv
import io

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.decision.filters import Filters, figure
from fabricsearch.decision.point import points
from fabricsearch.decision.shortlist import highlights, shortlist, shortlist_section
from fabricsearch.report.front_csv import front_csv
from fabricsearch.report.rivals import (
    Contest,
    beating,
    family_bests,
    rivals_section,
    textbook_section,
)
from fabricsearch.search.front import front_of
from tests.report.samples import front, random_members, ranking, result


def by_role(members):
    return {role: f.result for f in shortlist(ranking(members)) for role in f.roles}


@pytest.mark.parametrize("seed", range(20))
def test_a_shortlist_has_five_to_ten_finalists_with_the_extremes(seed):
    members = random_members(seed)
    finalists, roles = shortlist(ranking(members)), by_role(members)
    usable = [m for m in members if m.step_time_s <= 1.25 * roles["fastest"].step_time_s]
    assert len(usable) < len(members)
    assert all(finalist.result in usable for finalist in finalists)
    assert 5 <= len({f.result.key for f in finalists}) == len(finalists) <= 10
    assert roles["cheapest"].cost == min(m.cost for m in usable)
    assert roles["fastest"].step_time_s == min(m.step_time_s for m in members)
    assert roles["most resilient"].resilience == max(m.resilience for m in usable)
    survivor = roles["cheapest that survives any switch"]
    assert survivor.cost == min(m.cost for m in usable if not m.gpus_cut_off)
    assert not roles["knee"].gpus_cut_off
    assert roles["recommended"] == roles["knee"]
    assert shortlist(ranking(members[::-1])) == finalists


def test_tiny_and_constant_fronts():
    assert shortlist(ranking([])) == []
    equal = [result(number, 10, 1.0, -0.5) for number in range(3)]
    assert [len(finalist.ties) for finalist in shortlist(ranking(equal))] == [2, 2, 2]
    assert "cheapest that survives any switch" not in by_role(equal)


def test_hopelessly_slow_or_dear_wirings_do_not_move_the_knee():
    members = [result(1, 50, 1.4, 0.5), result(2, 60, 1.05, 0.5), result(3, 100, 1.0, 0.5)]
    assert by_role(members)["knee"] == members[1]
    assert by_role([result(0, 45, 500.0, 0.5), *members])["knee"] == members[1]
    assert by_role([*members, result(4, 9000, 0.999, 0.5)])["knee"] == members[1]


@pytest.mark.parametrize(("resilience", "winner"), [(0.9652, 0), (0.967, 1)])
def test_a_gain_in_resilience_that_means_nothing_makes_no_finalist(resilience, winner):
    members = [result(1, 3.5e6, 7.07, 0.965), result(2, 5.3e6, 7.12, resilience)]
    assert by_role(members)["most resilient"] == members[winner]


@pytest.mark.parametrize(("error_s", "tied"), [(0.0, False), (0.002, True)])
def test_ties_follow_the_saved_errors(error_s, tied):
    cheap = result(1, 80, 1.004, 0.9, step_time_error_s=error_s)
    fast = result(2, 100, 1.0, 0.9, step_time_error_s=error_s)
    assert [f.ties for f in shortlist(ranking([cheap, fast]))] == (
        [[fast.key], [cheap.key]] if tied else [[], []]
    )
    assert (by_role([cheap, fast]).get("as fast, for less") == cheap) == tied
    assert (
        "00000001 costs 20 less" in str(shortlist_section(ranking([cheap, fast])).sentences)
    ) == tied


@pytest.mark.parametrize("seed", range(5))
def test_rivals_are_exactly_those_that_dominate(seed):
    members, proposal = random_members(seed), result(999, 700, 1.4, 0.3)
    expected = [member for member in members if front_of([member, proposal]) == [member]]
    assert expected
    assert beating(*points([proposal]), points(members)) == points(expected)
    assert beating(*points(members[:1]), points(members)) == []


def test_the_verdict_on_a_proposal_names_the_saving_and_the_gain():
    proposal = result(9, 100, 2.0, 0.5, source="user")
    members = points([result(1, 75, 2.0, 0.5), result(2, 100, 1.5, 0.6)])
    section = rivals_section(*points([proposal]), Contest(members))
    assert section.title == "What beats 00000009 (yours)"
    assert "00000001 is at least as fast and as resilient for 25 less (25.0%)" in str(section)
    assert "00000002 cuts step time by 25.0%" in str(section)


@pytest.mark.parametrize(("error_s", "tied"), [(0.0, False), (0.002, True)])
def test_a_lucky_step_does_not_clear_a_dearer_wiring(error_s, tied):
    cheap, lucky = (
        result(1, 80, 1.004, 0.9),
        result(2, 100, 1.0, 0.9, step_time_error_s=2 * error_s),
    )
    [verdict] = rivals_section(*points([lucky]), Contest(points([cheap, lucky]))).sentences
    assert verdict.startswith("00000001 is as fast" if tied else "Nothing found")


@pytest.mark.parametrize(("step_s", "tied"), [(1.0005, True), (1.002, False)])
def test_a_wiring_that_barely_beats_another_hides_no_cheaper_tie(step_s, tied):
    dear = points([result(9, 100, 1.0, 0.9, known_as="hpn")])
    contest = Contest(points([result(1, 70, step_s, 0.9), result(2, 99, 1.0, 0.9)]))
    section = rivals_section(*dear, contest)
    [verdict], [row] = section.sentences, textbook_section(dear, contest).table.rows
    assert "00000002 is at least as fast and as resilient for 1 less" in verdict
    assert verdict.endswith("within the simulator's error, for 30 less.") == tied
    assert [each[0] for each in section.table.rows[1:]] == ["00000001"] * tied + ["00000002"]
    assert row[-2:] == (["00000001 (tie)", "-30.0%"] if tied else ["00000002", "-1.0%"])


def test_a_figure_that_is_typed_as_shown_admits_its_wiring():
    [point] = points([result(1, 60_004_000, 1.339268, 0.2677, watts=9628)])
    _, _, cost, step, resilience, _, power = point.cells()
    assert Filters(*map(figure, (cost, step, resilience, power))).admits(point)
    assert not Filters(figure("60M")).admits(point)


@pytest.mark.parametrize(
    ("typed", "small"),
    [("0,9", True), ("1,339", True), ("500m", True), ("90%", True), ("1,650M", False), ("", False)],
)
def test_a_figure_that_is_in_doubt_is_refused(typed, small):
    with pytest.raises(InputError, match="is not a number"):
        figure(typed, small)


def test_a_family_is_judged_by_its_cheapest_build_among_the_fastest():
    scores = [(50, 2.0), (80, 1.0005), (120, 1.0)]
    builds = [result(n, *score, 0.5, known_as="hpn") for n, score in enumerate(scores)]
    assert [best.result for best in family_bests(points(builds))] == [builds[1]]


def test_filters_keep_their_bounds():
    members = [result(1, 100, 3.0, -0.1), result(2, 200, 2.0, 0.0), result(3, 300, 1.0, 0.9)]
    for filters, kept in [
        (Filters(), members),
        (Filters(max_cost=200), members[:2]),
        (Filters(max_step_time_s=2), members[1:]),
        (Filters(min_resilience=0), members[1:]),
        (Filters(max_watts=20, min_resilience=0), members[1:2]),
    ]:
        assert filters.apply(front(members)).members == kept


def test_front_csv_keeps_every_bit():
    members = random_members(1)
    read = csv.DictReader(io.StringIO(front_csv(front(members))))
    assert [(r["key"], float(r["step_time_s"]), float(r["resilience"])) for r in read] == [
        (m.key, m.step_time_s, m.resilience) for m in members
    ]


def test_a_long_front_s_highlights_are_few_and_hold_the_finalists():
    members = [result(n, 1000 + n, 2 - n / 500, 0.5) for n in range(400)]
    shown = [point.result for point in highlights(ranking(members), 40)]
    assert len(shown) == 40
    assert shown == [member for member in members if member in shown]
    assert all(finalist.result in shown for finalist in shortlist(ranking(members)))
    assert highlights(ranking(members[:40]), 40) == points(members[:40])
