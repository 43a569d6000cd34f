"""No job can end before its busiest link has carried its bytes."""

import random
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.design import Design
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine import details
from fabricsearch.simulate.fine.plan import COMPUTE
from fabricsearch.simulate.fine.runs import Aim
from fabricsearch.simulate.fine.stage import Part, PlacedJob, Recheck
from fabricsearch.simulate.fine.timing import Trial
from fabricsearch.simulate.result import SCORED_STAGES
from fabricsearch.simulate.routing.network import NONE
from validation.fine.cases import Case, small_campaign
from validation.fine.short_cuts import random_case

TEAM = Path(__file__).parents[3] / "benchmarks/teams/10-small-switches.yaml"
FORWARDING = """{"kind": "genome", "tiers": [
    {"kind": "attached", "gbps": 200, "group": 32, "copies": 3, "stride": 4},
    {"kind": "upper", "parent": 0, "gbps": 400, "uplinks": 16, "switches": 16, "pod_size": 264,
     "planes": 12},
    {"kind": "upper", "parent": 1, "gbps": 400, "uplinks": 8, "switches": 4, "planes": 96,
     "plane_stride": 2,
     "dimensions": [{"kind": "ring", "gbps": 200, "size": 24, "stride": 4, "links": 8}]}
]}"""


def heavy_case(seed):
    """Wide experts on a blocking fabric, where a link's bytes take most of the step."""
    draw = random.Random(seed)
    ep, pp = draw.choice([8, 16]), draw.choice([2, 4])
    model = {"layers": 4, "hidden": 4096, "seq_len": 4096, "experts": 2 * ep, "top_k": 4}
    workload = {"model": model, "parallel": {"pp": pp, "ep": ep}, "global_batch": 128}
    workload["ep_overlap"] = draw.choice([0, 0.7])
    campaign = small_campaign(64, workload, 16, ("ecmp", "spray")[seed % 2], gpus_per_server=2)
    family = draw.choice(["fat-tree:switch:1x400G:4:1", "bcube", "dragonfly"])
    candidate = named_baseline(family, campaign).candidate
    return candidate, Case(campaign, candidate.wiring.graph, draw.choice([None, seed]), seed=seed)


def floor_s(case):
    """The longest that any resource is busy, summed task by task."""
    loads, plan = case.routed.loads(case.seed), case.plan
    (first, resource, seconds), busy_s = loads.busy_s, np.zeros(loads.resources)
    for transfer, size, steps in zip(plan.transfer, plan.size, plan.steps, strict=True):
        if transfer != COMPUTE:
            own = slice(first[transfer], first[transfer + 1])
            busy_s[resource[own]] += size * steps * seconds[own]
    return busy_s.max()


@pytest.mark.parametrize("seed", range(24))
def test_pacing_and_every_replay_stay_above_the_floor(seed):
    """That is strictly so, since a replay that had to be raised to it would equal it."""
    _, case = heavy_case(seed) if seed < 16 else random_case(seed)
    least_s, trial = floor_s(case), Trial(case.lengths, case.routed, case.seed, details.LIGHT)
    assert trial.paced_s() > least_s
    roomy = [*details.CLOSELY, *details.FOLLOWED, *details.UNCOUPLED]
    for detail in [*roomy, details.LAST_RESORT._replace(most_work=0)]:
        assert trial.replayed_s([details.Choice(detail, 0)]) > least_s * (1 + 1e-6), detail


@pytest.mark.parametrize("seed", range(1, 12, 2))
def test_no_stage_scores_a_sprayed_packed_step_below_the_floor(seed):
    candidate, case = heavy_case(seed)
    least_s, evaluator = floor_s(Case(case.campaign, case.graph)), Evaluator(case.campaign)
    for stage in SCORED_STAGES:
        assert evaluator.score(candidate, stage).workloads["job"].packed_s > least_s, stage


def test_a_replay_that_keeps_few_of_its_hot_spots_keeps_the_fullest():
    """On this wiring the floor is 91% of the screen's step, and 2,600 links are about to bind."""
    evaluator = Evaluator(load_campaign(TEAM))
    candidate = evaluator.prepare(msgspec.json.decode(FORWARDING, type=Design))
    screen = evaluator.score(candidate, "screen").workloads["sparse-512"]
    part = Part(NONE, PlacedJob(1, "scattered"), 1, details.FULL, Aim(1, 0, 0))
    assert evaluator.site(candidate, Recheck).run(part).step_s > 0.91 * screen.scattered_s
