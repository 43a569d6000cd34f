"""Members of real fronts whose worst failure the screen once ranked wrongly."""

from random import Random

import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.decision.point import points
from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from tests.attack.jobs import heavy_case
from tests.fabric.campaigns import cable_list
from validation.attack.campaigns import TEAMS, write_unseeded
from validation.fine.cases import finalist, small_campaign
from validation.fine.failures import overstated_resilience
from validation.software import BOTH_RELEASES

RINGS = Dimension("ring", 800, size=4, stride=8), Dimension("global", 800, size=2, stride=8)
MISJUDGED = Attached(200, 400, copies=2, dimensions=(Dimension("ring", 200, 12, 2, links=8),))
"""On 4,608 GPUs, its worst failure is 2.5% worse than any that the screen ranks high."""
NOISY = Attached(200, 384, copies=2, dimensions=(Dimension("ring", 200, 12, 2, links=24),))
"""On 4,608 GPUs under ECMP, a few seeds leave its worst failures errors of up to 1%."""


def on_racks(gpus, radix, routing="ecmp"):
    parallel = {"tp": 8, "pp": 6, "virtual_stages": 2}
    workload = {"model": "llama3-405b", "parallel": parallel, "global_batch": gpus // 4}
    campaign = small_campaign(
        gpus, workload, radix, routing, gpu="gb200", scattered_share=0, drained_share=0
    )
    limits = campaign.limits.model_copy(update={"lossless_classes": 0})
    return campaign.model_copy(update={"limits": limits})


def islands_and_rails(group, stride, fold, uplinks):
    rails = Attached(200, group, stride=stride, fold=fold)
    return Genome((Attached(200, 256), rails, Upper(1, 800, uplinks, switches=2, planes=2)))


@pytest.mark.parametrize(
    ("team", "design"),
    [
        ("../search/campaigns/forwarding", islands_and_rails(192, stride=2, fold=8, uplinks=6)),
        ("../search/campaigns/forwarding", islands_and_rails(96, stride=4, fold=16, uplinks=4)),
        ("02-llama-spray", Genome((Attached(400, 32, stride=16, dimensions=RINGS),))),
        ("02-llama-spray", Genome((Attached(400, 49, stride=2), Upper(0, 800, 4, switches=2)))),
        ("02-llama-spray", Genome((Attached(400, 52, stride=2), Upper(0, 400, 5, switches=2)))),
    ],
)
def test_final_resilience_is_that_of_failing_every_switch(team, design, tmp_path):
    write_unseeded(TEAMS / f"{team}.yaml", 1024, 1, tmp_path / "campaign.json")
    campaign = load_campaign(tmp_path / "campaign.json")
    cluster = campaign.cluster.model_copy(update={"nic_failover": "server"})
    campaign = campaign.model_copy(update={"cluster": cluster})
    assert overstated_resilience(Evaluator(campaign), design) < 0.003


@pytest.mark.parametrize(
    ("group", "rings"),
    [(96, Dimension("ring", 400, 12, 2, links=6)), (105, Dimension("ring", 200, 11, 2, links=8))],
)
def test_a_later_stage_is_failed_if_the_screens_worst_proves_mild(group, rings):
    campaign = on_racks(1152, radix=64)
    design = Genome((Attached(200, group, copies=2, dimensions=(rings,)),))
    assert overstated_resilience(Evaluator(campaign), design) < 0.01


def test_a_large_fabric_has_more_failed_than_the_screens_worst():
    campaign, design = on_racks(4608, 256, "spray"), Genome((MISJUDGED,))
    assert overstated_resilience(Evaluator(campaign), design) < 0.005


def test_the_worst_failure_is_found_among_very_many_switches():
    """Those that hang from one leaf carry nothing."""
    evaluator = Evaluator(on_racks(4608, 512, "spray"))
    idle = Upper(0, 200, uplinks=21, switches=21, pod_size=1)
    few, many = (
        evaluator.score(evaluator.prepare(Genome(tiers)), "final").resilience
        for tiers in ((MISJUDGED,), (MISJUDGED, idle))
    )
    assert many == pytest.approx(few, abs=0.01)


def test_a_hashed_ring_has_the_resilience_of_failing_every_switch():
    campaign, design = on_racks(4608, 256), Genome((NOISY,))
    assert overstated_resilience(Evaluator(campaign), design) < 0.01


@pytest.mark.parametrize("software", BOTH_RELEASES)
def test_wirings_that_differ_only_in_idle_switches_tie(software):
    evaluator = Evaluator(software(on_racks(4608, 512)))
    designs = (Genome((NOISY, Upper(0, 200, uplinks=n, switches=n, pod_size=1))) for n in (2, 6))
    one, other = points(evaluator.score(evaluator.prepare(design), "final") for design in designs)
    assert one.ties_with(other)
    assert one.resilience == pytest.approx(other.resilience, abs=0.005)
    assert one.resilience_error > 2 * one.error


@pytest.mark.parametrize("seed", range(12))
def test_idle_switches_hide_no_failure_of_a_random_ring(seed):
    random, campaign = Random(seed), on_racks(4608, 512, "spray")
    group, links = random.randint(256, 432), random.choice([2, 4, 8, 12])
    rings = Dimension("ring", 200, -(-4608 // group), 2, links=links)
    leaves, evaluator = Attached(200, group, copies=2, dimensions=(rings,)), Evaluator(campaign)
    idle = Upper(0, 200, uplinks=24, switches=24, pod_size=1)
    few, many = (evaluator.prepare(Genome(tiers)) for tiers in ((leaves,), (leaves, idle)))
    assert many.bill.switches > 512
    every = range(few.bill.switches)
    [worst] = finalist(campaign, few.wiring.graph, every, few.wiring.key).times().workloads
    assert evaluator.score(many, "final").workloads["job"].failure_s > 0.995 * worst.failure_s


@pytest.mark.parametrize("seed", range(6))
def test_a_failure_takes_as_long_whatever_other_switches_are_suspects(seed):
    random, campaign = Random(seed), on_racks(4608, 256)
    rings = Dimension("ring", 200, 12, 2, links=random.choice([8, 16, 24]))
    graph = build_graph(Genome((Attached(200, 384, copies=2, dimensions=(rings,)),)), 4608)
    nodes, key = random.sample(range(graph.switches), 2), f"{seed:012x}"
    together = finalist(campaign, graph, nodes, key).slowdowns()[0]
    worst = max(nodes, key=together.get)
    assert finalist(campaign, graph, [worst], key).slowdowns()[0][worst] == together[worst]


@pytest.mark.parametrize("seed", [seed for seed in range(170, 200) if seed % 3])
def test_no_switch_of_a_random_wiring_is_worse_than_those_that_are_failed(seed):
    campaign, graph = heavy_case(seed)
    design = CableList(cable_list(graph))
    assert overstated_resilience(Evaluator(campaign), design) < 0.003
