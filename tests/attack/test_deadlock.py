from itertools import pairwise, permutations

import networkx as nx
import pytest

from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.report.findings import routing_section
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.routing.deadlock import can_deadlock
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.stage import Screen
from validation.attack.shapes import DENSE
from validation.screen.cases import campaign_of, random_case


def leaves_in(kind):
    return Genome((Attached(400, 8, dimensions=(Dimension(kind, 400, 8),)),))


@pytest.mark.parametrize(
    ("design", "warned"),
    [
        (Genome((Attached(400, 8, stride=8),)), False),
        (Genome((Attached(400, 8), Upper(0, 400, uplinks=4, switches=4))), False),
        (leaves_in("mesh"), False),
        (leaves_in("ring"), True),
    ],
)
def test_the_reader_is_warned_of_a_ring_but_not_of_a_clos_or_a_mesh(design, warned):
    workload = {"name": "job", "model": DENSE, "global_batch": 64}
    evaluator = Evaluator(campaign_of({"gpus": 64}, workload))
    needs = evaluator.explain(evaluator.prepare(design)).routing
    assert needs.can_deadlock == warned
    assert ("deadlock" in str(routing_section(needs, "ecmp"))) == warned


def has_a_cycle_of_waits(network):
    links, waits = nx.DiGraph(zip(network.tail, network.head, strict=True)), nx.DiGraph()
    links.add_nodes_from(range(network.leaves))
    for ends in permutations(range(network.leaves), 2):
        for path in nx.all_shortest_paths(links, *ends) if nx.has_path(links, *ends) else ():
            waits.add_edges_from(pairwise(pairwise(path)))
    return not nx.is_directed_acyclic_graph(waits)


def test_it_agrees_with_listing_every_path():
    answers = []
    for campaign, graph in map(random_case, range(60)):
        cluster, forwarding = campaign.cluster, campaign.limits.gpu_forwarding
        screen = Screen(fabric_of(graph, cluster.gpus_per_server, forwarding), cluster)
        answers.append(can_deadlock(screen.merged.network, screen.distance))
        assert answers[-1] == has_a_cycle_of_waits(screen.fabric.network)
    assert 5 < sum(answers) < 55
