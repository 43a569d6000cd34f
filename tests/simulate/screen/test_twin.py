import numpy as np
import pytest

from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.job import place_job
from validation.screen.cases import WITHOUT_PXN, random_case
from validation.screen.twin import TOLERANCE, differences


@pytest.mark.parametrize("seed", [*range(24), 900, 5082, *range(WITHOUT_PXN, WITHOUT_PXN + 6)])
def test_the_screen_agrees_with_failing_every_switch_in_turn(seed):
    gaps = differences(random_case(seed))
    assert max(gaps.values()) <= TOLERANCE, gaps


def test_what_other_wirings_left_in_the_caches_changes_no_bit():
    """Keys once collided: of ports whose speeds had equal sums, and of plans with other ports."""

    def paces(case, afresh):
        (campaign, graph), cluster = case, case.campaign.cluster
        forwarding, cut_off = connectivity(graph, campaign)
        screen = Screen(
            fabric_of(graph, cluster.gpus_per_server, forwarding, cluster.port_pairing), cluster
        )
        plans, peaks = (caches := screen.router.engine.caches).plans, caches.peaks
        for memo in (
            plans.whole.plans,
            plans.changes.plans,
            plans.pairings,
            peaks.steps.known,
            peaks.peaks,
            caches.servers,
        ) * afresh:
            memo["key"] = 0
        job = Loads(campaign).screened(place_job(campaign.workloads[0], cluster))
        nodes = screen.fabric.node_of[cut_off == 0]
        failed = screen.paces_without(nodes, dict.fromkeys(job.loads, np.arange(len(nodes))))
        return [each.tolist() for each in (*map(screen.pace, job.loads), *failed.values())]

    cases = [random_case(seed) for seed in range(2000, 2200)]
    assert [paces(case, False) for case in cases] == [paces(case, True) for case in cases]
