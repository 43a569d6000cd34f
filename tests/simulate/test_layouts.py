"""A wiring's scores under several layouts, against a campaign for each layout alone."""

import json
import random

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.layouts import in_each_layout, stated, with_each_choice
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.log.validation import check_result
from fabricsearch.service.pool.engine import ScoringEngine
from fabricsearch.service.pool.job import Job
from fabricsearch.service.pool.sites import Sites
from fabricsearch.service.pool.turns import Turns, cut
from fabricsearch.service.server.calibrating import parse_new, parse_new_future, submission_problems
from fabricsearch.service.worker.pieces.ledger import Ledger
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import as_divisible, in_turn
from fabricsearch.simulate.result import PutOff, Rivals, is_sound
from fabricsearch.simulate.workload.derived_layouts import USABLE_MEMORY
from fabricsearch.simulate.workload.memory import fullest
from tests.cli.support import command as command
from tests.cli.support import small, write_campaign
from validation.screen.bounds import is_dominated, scores_of

MODEL = {"layers": 8, "hidden": 2048, "seq_len": 2048, "experts": 32, "top_k": 2}
JOB = {"name": "moe", "model": MODEL, "global_batch": 256, "dispatcher": "deepep", "ep_overlap": 0}
LAYOUTS = [
    {"ep": 32},
    {"ep": 8},
    {"pp": 2, "ep": 16, "virtual_stages": 2},
    {"pp": 4, "ep": 8, "schedule": "zero-bubble"},
    {"pp": 2, "ep": 8, "schedule": "dualpipe", "order": ["tp", "pp", "dp"]},
    {"tp": 2, "pp": 2, "ep": 16},
]
DENSE = small()["workloads"][0] | {"global_batch": 64}
TWO_CLASSES = {"lossless_classes": 2}
PHASES = {"phases": [{"gpus": 32}, {"gpus": 64, "months": 12}]}


def read(*jobs, **cluster):
    file = small(workloads=list(jobs), cluster={"gpus": 64} | cluster, limits=TWO_CLASSES)
    return parse_new(json.dumps(file, indent=1).encode(), "c.json", submission_problems)


def random_campaign(seed):
    dice = random.Random(seed)
    jobs = [JOB | {"parallel": dice.sample(LAYOUTS, 3), "expert_imbalance": dice.choice([1, 2])}]
    jobs += [DENSE | {"parallel": [{"tp": 4, "pp": 2}, {"tp": 8}]}] * (seed % 3 == 0)
    cluster = {
        "nic_failover": dice.choice(["port", "server"]),
        "gpu_tflops": dice.choice([99, 900]),
    }
    return read(*jobs, **cluster | (PHASES if seed % 4 == 1 else {}))


def screened(campaign, design):
    try:
        return (evaluator := Evaluator(campaign)).score(evaluator.prepare(design), "screen")
    except Unbuildable:
        return None


@pytest.mark.parametrize("seed", range(6))
def test_a_wiring_has_the_scores_of_its_fastest_layout_and_any_bound_is_sound(seed):
    campaign, dice = random_campaign(seed), random.Random(seed)
    stored = Campaign.model_validate_json(campaign.model_dump_json())
    assert with_each_choice(stored) == with_each_choice(campaign)
    for build in dice.sample(list(baselines(campaign)), 3):
        design = build.candidate.design
        alone = [(r, own) for own in with_each_choice(campaign) if (r := screened(own, design))]
        if not (exact := screened(stored, design)):
            assert not alone
            continue
        best, own = min(alone, key=lambda each: each[0].step_time_s)
        check_result(exact)
        assert exact.layouts == {job.name: stated(job.parallel) for job in own.workloads}
        assert (exact.step_time_s, exact.workloads) == (best.step_time_s, best.workloads)
        assert exact.resilience <= best.resilience
        for spread in 1e-3, 0.03, 0.3, 0.3:
            near = [
                [x + abs(x) * dice.gauss(0, spread) for x in scores_of(exact)] for _ in "abcdef"
            ]
            evaluator, rivals = Evaluator(campaign), Rivals.of(near, dice.choice([None, 1e-4, 1]))
            try:
                result = evaluator.score(evaluator.prepare(design), "screen", rivals)
            except PutOff as put_off:
                case = put_off.best_case
                assert is_sound((case.cost, case.step_time_s, case.resilience), scores_of(exact))
            except Unbuildable:
                assert is_dominated(scores_of(exact), rivals)
            else:
                assert result == exact or (result.stage, result.layouts) == ("bound", {})
                assert is_sound(scores_of(result), scores_of(exact))
                assert result == exact or is_dominated(scores_of(result), rivals)


def test_a_slow_layout_does_not_look_resilient():
    """The wide layout is the faster only on a fabric that no catalogue has."""
    both = read(JOB | {"parallel": [{"ep": 32}, {"pp": 8, "ep": 8}]}, nic_failover="server")
    ideal_s = [Evaluator(own).placed.ideal_s for own in with_each_choice(both)]
    results = filter(None, (screened(both, each.candidate.design) for each in baselines(both)))
    results = [each for each in results if each.resilience > 0]
    for result in results:
        assert result.resilience == pytest.approx(min(ideal_s) / result.workloads["moe"].failure_s)
    assert any(result.layouts["moe"].get("pp") for result in results) and ideal_s[0] < ideal_s[1]


def test_later_stages_are_of_the_same_layout_wherever_their_pieces_run():
    campaign = read(JOB | {"parallel": [{"ep": 8}, {"pp": 8, "ep": 4}]}, **PHASES)
    design = next(iter(baselines(campaign))).candidate.design
    job, names = Job(0, "piece", campaign.model_dump_json().encode(), design), set()
    sites = Sites(ScoringEngine(in_turn), Turns())

    def elsewhere(work, parts, each_s=0, /, *given):
        if not (method := as_divisible(work)):
            return in_turn(work, parts, each_s, *given)
        names.add(method.name)
        ledger = Ledger(cut(method.name, parts, 1, given))
        packed = (sites.do(job, ledger.piece(each)) for each in ledger.waiting)
        return (outcome for data in packed for outcome in method.outcomes(data))

    divided, alone = Evaluator(campaign, elsewhere), Evaluator(with_each_choice(campaign)[1])
    result = divided.score(divided.prepare(design), "final")
    assert result.layouts == {"moe": {"pp": 8, "dp": 8, "ep": 4}} and any(
        "@0/1" in name for name in names
    )
    assert replace(result, layouts={}) == alone.score(alone.prepare(design), "final")


def test_auto_lists_unlike_layouts_that_fit(command, tmp_path):
    job = {"name": "large", "model": "mixtral-8x22b", "parallel": "auto", "global_batch": 256}
    job |= {"dispatcher": "deepep", "ep_overlap": 0}
    campaign = read(job, gpu="h200", gpus=128)
    layouts = in_each_layout(campaign.workloads[0])
    assert len({str(stated(each.parallel)) for each in layouts}) == 4
    assert all(fullest(each, campaign.cluster).total_gb < USABLE_MEMORY * 141 for each in layouts)
    file = write_campaign(
        tmp_path / "c.json", small(workloads=[job], cluster=campaign_of(campaign))
    )
    assert "in layout 4 of 4: " in command("check", file).out
    [summary] = command("check", file, "--json").json["workloads"]
    assert [each["parallel"] for each in summary["layouts"]] == [
        stated(e.parallel) for e in layouts
    ]


def campaign_of(campaign):
    return campaign.cluster.model_dump(include={"gpus", "gpu"})


def test_a_future_changes_every_layout_unless_it_lists_its_own():
    today = read(JOB | {"parallel": LAYOUTS[:3]}, gpu="h100")
    today = Campaign.model_validate_json(today.model_dump_json())

    def jobs(**change):
        text = json.dumps({"workloads": [{"name": "moe"} | change]})
        return in_each_layout(parse_new_future(text.encode(), "next", today).workloads[0])

    assert [(j.parallel.dp, j.pp_overlap) for j in jobs(copies=2)] == [(32, 0), (32, 0), (16, 1)]
    assert [stated(j.parallel) for j in jobs(parallel={"pp": 2})] == [
        each | {"pp": 2, "dp": 32} for each in LAYOUTS[:3]
    ]
    assert [j.parallel.ep for j in jobs(parallel=[{"ep": 2}, {"ep": 4}])] == [2, 4]
    assert len(jobs(parallel="auto")) == 4


@pytest.mark.parametrize(
    ("jobs", "cluster", "message", "line"),
    [
        ([{"parallel": [{"ep": 3}, {"ep": 8}]}], {}, r"\[0\].parallel\[0\].ep: 3 must", '"ep": 3'),
        ([{"parallel": [{"ep": 8}, {"pp": 7}]}], {}, r"\[0\].parallel\[1\].pp: tp x", '"pp": 7'),
        ([{"parallel": [{"ep": 8}, {"epp": 8}]}], {}, r"parallel\[1\].epp: unknown", '"epp"'),
        ([{"parallel": [{"pp": 8}, {}], "global_batch": 8}], {}, "in layout 2, 8 must", "batch"),
        ([{"parallel": [{}, {"ep": 32}], "dispatcher": None}], {}, "in layout 2, the exp", "{"),
        ([{"parallel": [{"ep": 8}, {}]}], {"gpu_memory_gb": 8}, r"parallel\[1\]: a GPU", "{}"),
        ([{"parallel": []}], {}, "must list 1 to 8 layouts", "parallel"),
        ([{"parallel": LAYOUTS[:3], "name": n} for n in "ab"], {}, "combine in 9 ways", "parallel"),
        ([{"parallel": "auto"}], {}, "auto needs the memory", "auto"),
        ([{"parallel": "Auto"}], {"gpu_memory_gb": 0.1}, "no layout of 64 GPUs fits", "Auto"),
    ],
)
def test_a_mistake_in_a_layout_names_its_line(jobs, cluster, message, line):
    jobs = [JOB | each for each in jobs]
    with pytest.raises(InputError, match=message) as refusal:
        read(*jobs, **cluster)
    lines = json.dumps(small(workloads=jobs, cluster={"gpus": 64} | cluster), indent=1).split("\n")
    assert line in lines[int(refusal.value.problems[0].split(":")[1]) - 1]
