"""A fabric without one switch is the same, whether or not it is made from a graph of GPUs."""

import numpy as np
import pytest

from fabricsearch.fabric.compact import graph_of_compact
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.damage import damaged_fabric, with_switches_down, without_switch
from fabricsearch.simulate.routing.fabric import Fabric
from tests.simulate.failure_cases import random_trials


@pytest.mark.parametrize("seed", range(16))
def test_a_fabric_without_a_switch_is_that_of_its_damaged_graph(seed):
    trials = random_trials(seed, is_mixed=False)
    compact, campaign = trials.candidate.wiring.compact, trials.evaluator.campaign
    reach = connectivity(compact, campaign)
    whole = Fabric(compact, reach.forwarding, campaign.cluster.port_pairing)
    for node in np.flatnonzero(reach.gpus_cut_off == 0).tolist():
        slow = damaged_fabric(whole, with_switches_down(whole.graph, [whole.graph_node(node)]))
        quick = without_switch(whole, node)
        assert quick.by_position == slow.by_position
        np.testing.assert_equal(quick.ports, slow.ports)
        np.testing.assert_equal(quick.compact.tier, slow.compact.tier)
        np.testing.assert_equal(quick.compact.switches, slow.compact.switches)
        np.testing.assert_equal(quick.graph, graph_of_compact(slow.compact))
        np.testing.assert_equal(places(quick), places(slow))


def places(fabric):
    """Each server's rows' places, and the leaves that those stand for."""
    own, size = fabric.compact.servers, fabric.compact.server_gpus
    return [
        (
            own.place[own.first_row[size * number] : own.first_row[size * (number + 1)]],
            own.place_leaf[own.first_place[number] : own.first_place[number + 1]],
        )
        for number in own.class_of
    ]
