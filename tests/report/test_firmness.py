"""The usual futures, and the choice of the safest wiring against scoring every wiring."""

import json
import random

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.futures.records import Future, WhatIf
from fabricsearch.decision.futures.regret import WORTH, Field, needs, safest
from fabricsearch.decision.futures.usual import usual_futures
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.report.firmness import firmness_section
from fabricsearch.simulate.result import SCORED_STAGES
from tests.report import samples

CHANGES = {
    "No traffic overlaps computation": {
        "workload": {"dp_overlap": 0, "ep_overlap": 0, "pp_overlap": False}
    },
    "All traffic overlaps that can": {"workload": {"ep_overlap": 1}},
    "Expert groups are twice as wide": {"ep": 16, "workload": {"dispatcher": "alltoall"}},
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


def test_each_usual_future_is_the_campaign_with_that_change():
    futures = usual_futures(campaign(), "")
    assert [future.name for future in futures] == list(CHANGES)
    for future, change in zip(futures, CHANGES.values(), strict=True):
        assert bool(future.calibration) == ("ep" in change)  # It names the stock software.
        assert [*differences(future.varied(calibration=None), campaign(**change))] == ["name"]


def test_a_host_link_that_caps_a_nic_is_tried_faster():
    futures = usual_futures(campaign(cluster={"host_gbps": 300}), "")
    assert {future.cluster.host_gbps for future in futures} == {300, 600}


@pytest.mark.parametrize(("ep", "widened"), [(32, [(1, 64, 64)]), (16, [(2, 32, 32)])])
def test_wider_expert_groups_take_room_from_the_pipeline_only_if_they_must(ep, widened):
    layouts = (future.workloads[0].parallel for future in usual_futures(campaign(ep=ep), ""))
    assert [(p.pp, p.dp, p.ep) for p in layouts if p.ep != ep] == widened


@pytest.mark.parametrize("failover", ["port", "server"])
def test_a_gpu_that_is_alone_in_its_server_has_no_relay_to_gain_or_lose(failover):
    alone = campaign(cluster={"gpus_per_server": 1, "nic_failover": failover})
    names = [future.name for future in usual_futures(alone, "")]
    assert "A dead port always stops the job" in names
    assert not [name for name in names if "relay" in name]


def field_of(results, filters=UNFILTERED):
    asked = campaign()
    rankings = [Ranking(asked, points(r for r in results if r.stage == s)) for s in SCORED_STAGES]
    field = Field(next(iter(rankings[-1].passing(filters)), None))
    for ranking in rankings:
        field.rate([point.result for point in ranking.wirings], ranking, filters)
    return field


@pytest.mark.parametrize("seed", range(10))
def test_the_safest_is_found_by_few_scores_and_then_needs_none(seed):
    """Screens are biased and noisy, and each future has screened only some of the wirings."""
    dice, futures = random.Random(seed), range(4)
    costs = [dice.uniform(2e4, 2e5) for _ in range(120)]
    need = [dice.uniform(1e3, 4e4) for _ in futures]
    true = [
        [
            samples.result(n, cost, (1 + each / cost) * dice.uniform(1, 1.03), 0.8, stage="final")
            for n, cost in enumerate(costs)
        ]
        for each in need
    ]

    def scored(result, stage):
        noise = {"screen": 1.1 * dice.uniform(0.995, 1.005), "fine": dice.uniform(0.999, 1.001)}
        return replace(result, stage=stage, step_time_s=result.step_time_s * noise.get(stage, 1))

    exact, saved = list(map(field_of, true)), [{} for _ in futures]
    pick = exact[0].best.key
    for own, results, field in zip(saved, true, exact, strict=True):
        for n, result in enumerate(results):
            depth = 3 if result.key == field.best.key else 2 * (result.key in field.leaders())
            for stage in SCORED_STAGES[: max(depth, n % 3 > 0)]:
                own[stage, result.key] = scored(result, stage)
    while lacking := needs(fields := [field_of([*own.values()]) for own in saved], pick):
        for place, last, key in lacking:
            for stage in SCORED_STAGES[: SCORED_STAGES.index(last) + 1]:
                saved[place].setdefault((stage, key), scored(exact[place].finals[key], stage))
    assert safest(fields, pick)[1] <= safest(exact, pick)[1] + WORTH
    assert [field.regret(pick) for field in fields] == [field.regret(pick) for field in exact]
    assert max(len(field.finals) for field in fields) <= 10


def test_a_wiring_that_will_not_do_in_some_future_is_not_the_safest():
    def field(*steps_s):
        results = [samples.result(n, 100, s, 0.8, stage="final") for n, s in enumerate(steps_s)]
        return field_of(results, Filters(max_step_time_s=2))

    today, slower, hopeless = field(1, 1.5, 1.8), field(2.1, 1.9, 1.95), field(3, 3, 3)
    pick, second, third = today.finals
    assert slower.regret(pick) is None and "filter on step" in slower.problems[pick]
    assert safest([today, slower], pick) == (second, pytest.approx(0.5))
    assert safest([today, slower, hopeless], pick) is None
    slower.rule_out(second, "no cable reaches")
    assert safest([today, slower], pick) == (third, pytest.approx(0.8))


def test_a_future_that_was_not_judged_is_no_evidence_for_the_pick():
    pick = samples.result(1, 100, 1.0, 0.8, stage="final")
    same = Future(name="same", campaign="c", gpu_price=1, best=pick, pick=pick, regret=0)
    unknown = Future(name="unknown", campaign="c-1", gpu_price=1)

    def said(*futures, **rest):
        answer = WhatIf(pick=pick, today=same, futures=list(futures), **rest)
        return " ".join(firmness_section(answer).sentences)

    assert "No other wiring was better" in said(same)
    assert "No other wiring" not in said(same, unknown)
    assert "provisional: no worker" in said(same, problem="no worker")
    assert "changed" not in said(same)
    assert said(same, earlier_pick="ab" * 16).startswith("The pick has changed from abababab,")
