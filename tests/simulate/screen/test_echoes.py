"""A lone stage that echoes another has the failures that it would have if it were simulated."""

import random

import numpy as np
import pytest

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.routing.fabric import Fabric
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.search import worst_failures
from tests.simulate.test_evaluator import MOE
from validation.screen.cases import campaign_of


def random_case(seed):
    dice = random.Random(seed)
    while True:
        parallel = {"tp": dice.choice([1, 2]), "pp": dice.choice([2, 4]), "ep": 16}
        parallel |= dice.choice([{}, {"order": ["tp", "pp", "dp"]}])
        cluster = {"gpus": 128, "nic_failover": dice.choice(["port", "server"])}
        cluster |= {"port_pairing": dice.choice(["position", "best"]), "pxn": dice.random() < 0.7}
        limits = {"lossless_classes": 0, "gpu_forwarding": dice.random() < 0.3}
        how = {"routing": dice.choice(["ecmp", "spray"]), "limits": limits}
        evaluator = Evaluator(campaign_of(cluster, MOE | {"parallel": parallel}, **how))
        rings = dice.choice([(), (Dimension("ring", 400, 4),)])
        group, stride = dice.choice([4, 6, 8, 16]), dice.choice([1, 2, 4, 8])
        leaves = Attached(400, group, stride=stride, copies=2, dimensions=rings)
        spines = Upper(0, 400, 2, dice.choice([2, 3]), planes=dice.choice([1, 2, 4]))
        try:
            return evaluator, evaluator.prepare(Genome((leaves, spines))).wiring.compact
        except Unbuildable:
            continue


def every_failure(evaluator, compact, echoes):
    """The job's step without each switch that is listed, and the work of finding them."""
    reach, cluster = connectivity(compact, evaluator.campaign), evaluator.campaign.cluster
    screen = Screen(Fabric(compact, reach.forwarding, cluster.port_pairing), cluster)
    job = evaluator.placed.packed[0].on(screen.pace)
    job.echoes = job.echoes if echoes else {}
    [found] = worst_failures(screen, [job], listed=999, cut_off=reach.gpus_cut_off)
    return np.array(sorted(found, key=lambda each: each.node)), screen.spent_s


@pytest.mark.parametrize("first", range(0, 60, 10))
def test_echoes_change_no_failure_and_often_save_work(first):
    savings = 0
    for seed in range(first, first + 10):
        case = random_case(seed)
        (quick, quick_s), (slow, slow_s) = (every_failure(*case, own) for own in (True, False))
        assert quick == pytest.approx(slow, rel=1e-9)
        savings += quick_s < slow_s
    assert savings >= 2
