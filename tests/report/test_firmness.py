"""How firm a pick is, against scoring the changed campaign afresh."""

import json

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.prose import text
from fabricsearch.report import firmness
from fabricsearch.report.overview import Overview
from fabricsearch.search.front import front_of
from fabricsearch.simulate.evaluator import Evaluator
from tests.report import samples

CHANGES = {
    "No traffic overlaps computation": {
        "workload": {"dp_overlap": 0, "ep_overlap": 0, "pp_overlap": False}
    },
    "All traffic overlaps that can": {"workload": {"ep_overlap": 1}},
    "Expert groups are twice as wide": {"ep": 16},
    "The host link is 200G, not 400G": {"cluster": {"host_gbps": 200}},
    "5% of hosts are out of use": {"cluster": {"hosts_out": 0.05}},
    "A GPU can relay around a dead NIC": {"cluster": {"nic_failover": "server"}},
    "A dead port always stops the job": {"failures": {"port_failover": False}},
}


def campaign(workload=(), cluster=(), ep=8, failures=()):
    file = json.loads(samples.campaign_text(**{"gpu_price": 9000} | dict(cluster)))
    file["workloads"][0]["model"] |= {"experts": 2 * ep, "top_k": 2}
    file["workloads"][0] |= {"parallel": {"pp": 2, "ep": ep}, "ep_overlap": 0.5} | dict(workload)
    file["failures"] = {"port_failover": True, "deepep_failover": True} | dict(failures)
    return parse_campaign(json.dumps(file).encode())


def screened(campaign, designs):
    evaluator, results = Evaluator(campaign), []
    for design in designs:
        try:
            results.append(evaluator.score(evaluator.prepare(design), "screen"))
        except Unbuildable:
            continue
    return results


@pytest.fixture(scope="module")
def results():
    return screened(campaign(), [build.candidate.design for build in baselines(campaign())])


def tried(results, asked=None, filters=UNFILTERED):
    front = samples.front(front_of(results), stage="screen")
    overview = Overview(asked or campaign(), samples.status(), front, results)
    trials = firmness.trials(overview, filters)
    screens = list(map(firmness.screen, trials))
    return trials, firmness.firmness_section(overview, filters, trials, screens)


def test_each_case_is_what_a_campaign_with_that_change_would_give(results):
    trials, section = tried(results)
    wirings = trials[0].results
    assert [row[0] for row in section.table.rows] == list(CHANGES)
    for row, key, change in zip(
        section.table.rows, section.table.keys, CHANGES.values(), strict=True
    ):
        changed = campaign(**change)
        afresh = screened(changed, [wiring.design for wiring in wirings])
        best = Ranking(changed, points(afresh)).order[0]
        assert row[1].startswith(text.seconds(afresh[0].step_time_s))
        assert (key or wirings[0].key) == best.key
    assert any(section.table.keys) and not all(section.table.keys)


def test_saved_scores_move_in_proportion(results):
    doubled = [replace(result, step_time_s=2 * result.step_time_s) for result in results]
    before, after = (tried(each)[1].table for each in (results, doubled))
    assert before.keys == after.keys
    assert [row[1].split()[-1] for row in before.rows] == [row[1].split()[-1] for row in after.rows]
    assert [row[1] for row in before.rows] != [row[1] for row in after.rows]


@pytest.mark.parametrize(
    ("limit", "words"), [("MOST_WORK_S", "Left out"), ("MOST_PICK_WORK_S", "not known")]
)
def test_wirings_that_are_slow_to_screen_are_left_out_and_counted(
    results, monkeypatch, limit, words
):
    monkeypatch.setattr(firmness, limit, 0.0)
    assert words in str(tried(results)[1].sentences)


def test_without_a_price_a_cheaper_wiring_wins_once_all_fare_alike(results):
    _, section = tried(results, campaign(cluster={"gpu_price": None}))
    replaced = [row[0] for row in section.table.rows if row[2] != "the pick"]
    assert replaced == ["A GPU can relay around a dead NIC", "A dead port always stops the job"]


def test_the_pick_is_made_again_within_the_filters():
    asked = campaign(cluster={"nic_failover": "server"})
    results = screened(asked, [build.candidate.design for build in baselines(asked)])
    trials, section = tried(results, asked, Filters(min_resilience=0))
    case, step, best = section.table.rows[-1][:3]
    assert (case, step.partition("), ")[2]) == (trials[-1].case, "fails the filter on resilience")
    [design] = (result.design for result in results if result.key[:8] == best[:8])
    assert screened(trials[-1].varied, [design])[0].resilience > 0


@pytest.mark.parametrize("seed", range(10))
def test_a_case_that_changes_no_score_keeps_the_pick(seed):
    members = samples.random_members(seed)
    overview = Overview(samples.campaign(), samples.status(), samples.front(members), [])
    for budget in range(150, 1000, 100):
        trials = firmness.trials(overview, Filters(budget))[:2]
        screens = [trial.results for trial in trials]
        section = firmness.firmness_section(overview, Filters(budget), trials, screens)
        assert [row[2] for row in section.table.rows] == ["the pick"]


@pytest.mark.parametrize(("error", "factor"), [(0.003, 2.0), (0.002, 0.5)])
@pytest.mark.parametrize("count", [1, 2])
def test_a_case_that_moves_all_steps_alike_keeps_the_knee(error, factor, count):
    """The lead of 0.7% is within the larger error, and beyond the smaller, at any speed."""
    members = [
        samples.result(n, 100 + n, step_s, 0.8, step_time_error_s=error * step_s)
        for n, step_s in enumerate([1.0, 0.993])
    ]
    overview = Overview(samples.campaign(), samples.status(), samples.front(members), [])
    trials = [t._replace(results=t.results[:count]) for t in firmness.trials(overview)[:2]]
    before = trials[0].results
    after = [replace(result, step_time_s=factor * result.step_time_s) for result in before]
    moved = [firmness._moved(*each) for each in zip(before, before, after, strict=True)]
    ranking = firmness._ranking_then(overview, overview.ranking, trials[1], moved)
    assert ranking.order[0].key == overview.ranking.order[0].key == members[error < 0.003].key
    assert [point.error for point in ranking.wirings] == pytest.approx([error, error])
    section = firmness.firmness_section(overview, UNFILTERED, trials, [before, after])
    assert [row[2] for row in section.table.rows] == ["the pick"]


def test_relaying_spares_a_moved_wiring_its_stops(results):
    one_port = next(result for result in results if result.gpus_cut_off)
    [relayed] = screened(campaign(cluster={"nic_failover": "server"}), [one_port.design])
    moved = firmness._moved(one_port, one_port, relayed)
    assert moved.lifelines == relayed.lifelines == (0, 0)


def test_a_host_link_that_caps_a_nic_is_tried_faster(results):
    trials, _ = tried(results, campaign(cluster={"host_gbps": 300}))
    assert {trial.varied.cluster.host_gbps for trial in trials} == {300, 600}


@pytest.mark.parametrize(("ep", "widened"), [(32, [(1, 64, 64)]), (16, [(2, 32, 32)])])
def test_wider_expert_groups_take_room_from_the_pipeline_only_if_they_must(results, ep, widened):
    overview = Overview(campaign(ep=ep), samples.status(), samples.front(front_of(results)), [])
    layouts = (t.varied.workloads[0].parallel for t in firmness.trials(overview))
    assert [(p.pp, p.dp, p.ep) for p in layouts if p.ep != ep] == widened


@pytest.mark.parametrize("failover", ["port", "server"])
def test_a_gpu_that_is_alone_in_its_server_has_no_relay_to_gain_or_lose(failover):
    alone = campaign(cluster={"gpus_per_server": 1, "nic_failover": failover})
    overview = Overview(
        alone, samples.status(), samples.front([samples.result(1, 9, 1.0, 0.5)]), []
    )
    cases = [trial.case for trial in firmness.trials(overview)]
    assert "A dead port always stops the job" in cases
    assert not [case for case in cases if "relay" in case]


def test_a_case_that_was_not_tried_is_no_evidence_for_the_pick(results):
    overview = Overview(
        campaign(), samples.status(), samples.front(front_of(results), stage="screen"), results
    )
    trials = firmness.trials(overview)[:3]
    same = firmness.screen(trials[0])
    untried = [firmness.UNTRIED] * len(same)

    def said(*cases):
        section = firmness.firmness_section(overview, UNFILTERED, trials, [same, *cases])
        return " ".join(section.sentences)

    assert "No other wiring was better in any of these cases" in said(same, same)
    assert "any of these cases" not in said(same, untried) + said(same, same[:1] + untried[1:])
    assert "not known what is best if all traffic overlaps" in said(same, untried)
    assert "No other wiring" not in said(untried, untried)
