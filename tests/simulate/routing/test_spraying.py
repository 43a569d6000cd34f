from collections import Counter
from itertools import product
from random import Random

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.simulate.evaluator import Evaluator
from tests.open_bugs import open_bug
from validation.screen.cases import campaign_of

STAGES = "screen", "fine", "final"


def sending(gpus, routing="spray"):
    """The first half of the GPUs send 5 GB each to the second, which takes 0.1 s at 400G."""
    traffic = {"from": f"0-{gpus // 2 - 1}", "to": f"{gpus // 2}-{gpus - 1}", "bytes": 5e9}
    cluster = {"gpus": gpus, "scattered_share": 0, "drained_share": 0}
    job = {"name": "job", "compute_s": 1e-6, "traffic": traffic}
    return Evaluator(campaign_of(cluster, job, routing=routing, limits={"lossless_classes": 0}))


def two_tiers(leaves, spines, trunk):
    """Each leaf has as many GPUs as uplinks."""
    cables = Counter(
        {(f"leaf{a}", f"spine{b}"): trunk for a, b in product(range(leaves), range(spines))}
    )
    return with_gpus(cables, leaves, spines * trunk)


def three_tiers(spines, cores, trunk, planes):
    """Two pods of `cores` leaves. In planes, each core joins one spine of each pod."""
    cables = Counter()
    for pod, spine, other in product(range(2), range(spines), range(cores)):
        cables[f"leaf{pod * cores + other}", f"spine{pod * spines + spine}"] = trunk
        cables[f"spine{pod * spines + spine}", f"core{other + cores * spine * planes}"] = trunk
    return with_gpus(cables, 2 * cores, spines * trunk)


def with_gpus(cables, leaves, each):
    return cables + Counter((f"gpu{gpu}", f"leaf{gpu // each}") for gpu in range(leaves * each))


def scored(evaluator, cables, stage="screen"):
    rows = "".join(f"{a},{b},400\n" * count for (a, b), count in cables.items())
    return evaluator.score(evaluator.prepare(CableList("a,b,gbps\n" + rows, literal=True)), stage)


def step_s(evaluator, cables, stage="screen"):
    return scored(evaluator, cables, stage).step_time_s


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize("leaf", ["leaf0", "leaf1"])
def test_a_leaf_that_lacks_one_of_its_32_cables_loses_a_32nd(leaf, stage):
    cables = two_tiers(2, 16, 2) - Counter([(leaf, "spine0")])
    assert step_s(sending(64), cables, stage) == pytest.approx(0.1 * 32 / 31, rel=1e-3)


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize("planes", [True, False])
def test_a_missing_cable_is_seen_from_three_links_away(planes, stage):
    cables = three_tiers(4, 2, 2, planes) - Counter([("leaf3", "spine4")])
    assert step_s(sending(32), cables, stage) == pytest.approx(0.1 * 8 / 7, rel=1e-3)


def test_hashing_stays_blind_to_the_capacity_ahead():
    cables = two_tiers(2, 16, 2) - Counter([("leaf1", "spine0")])
    assert step_s(sending(64, "ecmp"), cables) > 0.2


@pytest.mark.parametrize("seed", range(24))
def test_losing_one_cable_is_never_worse_than_losing_two(seed):
    random = Random(seed)
    spines, trunk = random.choice([(2, 4), (4, 2), (4, 4), (8, 2), (8, 3), (8, 1)])
    cables = three_tiers(spines, random.choice([2, 3, 4]), trunk, seed % 3 == 1)
    cables = cables if seed % 3 else two_tiers(random.choice([2, 4, 6]), spines, trunk)
    evaluator = sending(sum(a.startswith("gpu") for a, _ in cables))
    trunks = [ends for ends in cables if not ends[0].startswith("gpu")]
    first, other = random.sample(trunks, 2)
    stage = "screen" if seed % 4 else "fine"
    one_s = step_s(evaluator, cables - Counter([first]), stage)
    assert step_s(evaluator, cables, stage) <= one_s * (1 + 1e-6)
    for second in {other, first if trunk > 1 else other}:
        assert one_s <= step_s(evaluator, cables - Counter([first, second]), stage) * (1 + 1e-6)


@pytest.mark.parametrize("stage", STAGES)
def test_a_failed_core_costs_only_its_share_of_the_capacity(stage):
    """Of four planes with two cores each, one is halved. So a spine is the worst loss."""
    result = scored(sending(32), three_tiers(4, 2, 2, planes=True), stage)
    assert result.failure_slowdown == pytest.approx(4 / 3, rel=1e-3)


BLIND_SCREEN = pytest.param("screen", marks=open_bug("spray-s-weights-ignore-the-traffic"))


@pytest.mark.parametrize("stage", [BLIND_SCREEN, "fine", "final"])
def test_a_further_lost_cable_is_no_gain_in_three_tiers_that_lack_several(stage):
    lost = [("leaf2", "spine3"), ("leaf1", "spine0"), ("spine1", "core2"), ("spine3", "core3")]
    cables = three_tiers(2, 2, 2, planes=True) - Counter(lost)
    fewer = cables - Counter([("spine0", "core0")])
    assert step_s(sending(16), cables, stage) <= step_s(sending(16), fewer, stage) * (1 + 1e-6)


@pytest.mark.parametrize("stage", [BLIND_SCREEN, "fine", "final"])
def test_spraying_is_as_fast_as_an_even_split_that_fills_no_link(stage):
    """One leaf sends to four. Each has only one cable to the second spine, but that is enough."""
    cables = Counter((f"gpu{gpu}", f"leaf{max(0, gpu // 2 - 3)}") for gpu in range(16))
    for leaf in range(5):
        cables[f"leaf{leaf}", "spine0"], cables[f"leaf{leaf}", "spine1"] = 4, 1 if leaf else 4
    assert step_s(sending(16), cables, stage) == pytest.approx(0.1, rel=0.01)
