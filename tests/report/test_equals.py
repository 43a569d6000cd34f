"""Wirings that tie in one view need not be equal, and equal ones must not seem to differ."""

import json

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.decision.shortlist import beside_the_pick, roles_of
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.report.overview import Overview
from fabricsearch.report.pick import pick_rows, pick_section
from fabricsearch.search.front import front_of
from fabricsearch.simulate.evaluator import Evaluator
from tests.report import samples
from tests.report.test_question import World, at, failed


def twins(gain=0.0, **cheaper):
    """Two wirings with one screen, of which the dearer truly gains so much, and a slow one."""
    world = World(0, wirings=0)
    rows = [
        (samples.result(1, 500, 1, 0.8, **cheaper), 0),
        (samples.result(2, 501, 1, 0.8, watts=40), -gain),
        (samples.result(3, 400, 2, 0.8, watts=40), 0),
    ]
    for screen, slower in rows:
        for stage, scored in world.scores.items():
            scored[screen.key] = at(stage, screen, slower * (stage != "screen"))
    world.log = list(world.scores["screen"].values())
    return world, rows[0][0], rows[1][0]


def test_a_wiring_whose_screen_ties_with_a_cheaper_one_can_be_the_pick():
    world, _, dearer = twins(gain=0.06)
    world.settle(Question())
    assert world.standing.settled and world.pick(Question()).key == dearer.key


@pytest.mark.parametrize("bar", ["class", "watts", "fine", "final", "order"])
def test_a_twin_that_cannot_be_picked_hides_no_other(bar):
    world, cheaper, dearer = twins(needs_second_class=bar == "class")
    question = Question(filters=Filters(max_watts=45 if bar == "watts" else None))
    if bar in ("fine", "final", "order"):
        world.scores[bar] = world.scores[bar] | {cheaper.key: failed(bar, cheaper)}
    world.settle(question)
    assert world.standing.settled and world.pick(question).key == dearer.key


def from_values(**values):
    return parse_campaign(json.dumps(values).encode())


@pytest.mark.parametrize("phases", [[], [{"gpus": 32, "months": 0}, {"gpus": 64, "months": 6}]])
@pytest.mark.parametrize("stage", ["fine", "final"])
def test_the_last_bits_of_a_score_put_no_dearer_equal_on_a_front(stage, phases):
    """Most of these builds never delay the job."""
    model = {"layers": 8, "hidden": 4096, "seq_len": 4096, "ffn_hidden": 4096, "gated": True}
    job = {"name": "moe", "model": model | {"experts": 64, "top_k": 4}, "parallel": {"ep": 32}}
    campaign = from_values(
        name="equals",
        cluster={"gpus": 64, "gpu": "h100", "gpu_price": 30000, "phases": phases},
        hardware={
            "switches": [
                {"name": f"s{n}", "price": 400 * n, "ports": {"400": n, "200": 2 * n}}
                for n in (16, 32)
            ],
            "nics": [{"name": "dual", "ports": 2, "gbps": 200, "price": 1800}],
            "cables": [{"name": f"c{n}", "gbps": n, "max_m": 500, "price": n} for n in (200, 400)],
        },
        workloads=[job | {"global_batch": 64, "dispatcher": "alltoall", "ep_overlap": 0}],
        limits={"max_tiers": 2},
    )
    evaluator = Evaluator(campaign)
    designs = {build.genome: None for build in textbook_builds(campaign)}
    results = [evaluator.score(evaluator.prepare(design), stage) for design in designs]
    for name in "step_time_s", "resilience":
        values = [getattr(result, name) for result in results]
        assert len(set(values)) == len({f"{value:.11g}" for value in values})
    fastest_s = min(result.step_time_s for result in results)
    equals = [result for result in results if result.step_time_s < fastest_s * (1 + 1e-12)]
    roles = roles_of(Ranking(campaign, points(results)))
    assert "fastest" in roles[points(equals)[0].key]


@pytest.mark.parametrize(("step_s", "is_offered"), [(0.9996, False), (0.99, True)])
def test_the_way_to_spend_more_is_no_tie_in_time(step_s, is_offered):
    """The dearer wiring has half the links, and so loses less to flaps."""
    campaign = samples.campaign(gpu_price=1).varied(failures={"flaps": {"per_year": 60}})
    pick, dearer = points(
        [
            samples.result(1, 500, 1, -0.1, links=512),
            samples.result(2, 900, step_s, -1, links=256),
        ]
    )
    ranking = Ranking(campaign, [pick, dearer])
    assert ranking.useful_step_s(dearer) < 0.998 * ranking.useful_step_s(pick)
    rows = dict(beside_the_pick(ranking))
    assert rows["Recommended"] == pick and ("To spend more" in rows) == is_offered
    assert (dearer.difference(pick)[3] != "tie") == is_offered


@pytest.mark.parametrize("both_fail_over", [True, False])
def test_the_advice_on_surviving_a_switch_leads_to_a_wiring_that_does(both_fail_over):
    file = samples.campaign(gpu_price=1).model_dump(mode="json", exclude_unset=True)
    switches = file["hardware"].pop("switches")
    file["offers"] = [
        {"name": name, "failures": {"port_failover": claim}, "hardware": {"switches": switches}}
        for name, claim in [("cheap", both_fail_over), ("dear", True)]
    ]
    rows = [(400, -0.1, "cheap"), (500, 0.8, "cheap"), (900, 0.8, "dear")]
    results = [
        samples.result(n, cost, 1, resilience) for n, (cost, resilience, _) in enumerate(rows)
    ]
    results = [
        replace(result, design=replace(result.design, offer=row[2]))
        for result, row in zip(results, rows, strict=True)
    ]
    front = samples.front(front_of(results))
    overview = Overview(from_values(**file), samples.status(), front, [], every_result=results)
    said = " ".join(pick_section(overview).sentences)
    filtered = pick_rows(overview, Filters(min_resilience=0))[0].point
    is_advised = "To survive any switch, filter for a resilience of at least 0." in said
    assert is_advised == overview.ranking.job_survives(filtered) == both_fail_over
    assert is_advised or f"To survive any switch, choose {results[2].key[:8]} (offer dear)" in said
