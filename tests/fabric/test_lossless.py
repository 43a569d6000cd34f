from itertools import pairwise, permutations

import networkx as nx
import numpy as np
import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Dimension, Genome
from fabricsearch.fabric.graph import gpu_rows
from fabricsearch.fabric.lossless import classes_suffice, lossless_classes, orders
from fabricsearch.fabric.pricing.reprice import Repricer
from fabricsearch.report.findings import routing_section
from fabricsearch.simulate.evaluator import Evaluator
from tests.fabric.campaigns import campaign, random_graph


def leaves_in(*dimensions):
    return Genome((Attached(400, 8, dimensions=dimensions),))


MESH = leaves_in(Dimension("mesh", 400, 16))
RING = leaves_in(Dimension("ring", 400, 16))
ZIGZAG = Genome((Attached(200, 16, copies=2, stride=8, dimensions=(Dimension("ring", 400, 16),)),))
TORUS = leaves_in(Dimension("ring", 400, 4), Dimension("ring", 400, 4, stride=4))


@pytest.mark.parametrize(
    ("family", "gpus", "classes"),
    [
        ("fat-tree", 1024, 1),
        ("hpn", 1024, 1),
        ("bcube", 1024, 1),
        ("dragonfly", 1024, 2),
        ("zcube", 1024, 2),
        ("zcube", 4096, 2),
    ],
)
def test_textbook_designs_need_one_class_or_two(family, gpus, classes):
    question = campaign(gpus, gpu_forwarding=True, max_nics_per_gpu=2)
    assert lossless_classes(named_baseline(family, question).candidate.wiring.compact) == classes


@pytest.mark.parametrize(("genome", "classes"), [(RING, 2), (ZIGZAG, 2), (TORUS, 3)])
def test_a_wiring_is_refused_one_class_short(genome, classes):
    enough, short, lossy = (campaign(128, lossless_classes=n) for n in (classes, classes - 1, 0))
    with pytest.raises(Unbuildable, match="deadlock") as refusal:
        assemble(genome, short)
    assert refusal.value.limit == "lossless_classes"
    bill = assemble(genome, enough).bill
    assert (
        Repricer(enough, lossy).price(bill.needs, bill.may_cost_more)
        == assemble(genome, lossy).bill
        == bill
    )
    assert Repricer(enough, short).price(bill.needs, bill.may_cost_more) is None
    assert Repricer(lossy, enough).price(bill.needs, bill.may_cost_more) is None


def test_by_default_a_torus_is_refused_and_the_reader_is_told_what_the_others_need():
    evaluator = Evaluator(campaign(128))
    with pytest.raises(Unbuildable, match="deadlock"):
        evaluator.prepare(TORUS)
    for genome, told in (MESH, "One lossless class"), (RING, "2 lossless classes"):
        needs = evaluator.explain(evaluator.prepare(genome)).routing
        assert told in str(routing_section(needs, evaluator.campaign))


def waits_between_buffers(graph, height):
    """List every shortest path. A buffer is a link and the class in which a packet crosses it."""
    split, waits = gpu_rows(graph), nx.DiGraph()
    links = nx.from_edgelist(
        zip(graph.a[split:] - graph.gpus, graph.b[split:] - graph.gpus, strict=True)
    )
    for ends in permutations(set(graph.b[:split] - graph.gpus) & set(links), 2):
        for path in nx.all_shortest_paths(links, *ends) if nx.has_path(links, *ends) else ():
            turns = zip(path, path[1:], path[2:], strict=False)
            valleys = [height[a] > height[b] < height[c] for a, b, c in turns]
            nx.add_path(waits, zip(pairwise(path), np.cumsum([1, *valleys]), strict=True))
    return waits


def test_so_many_classes_are_used_and_leave_no_cycle_of_waits():
    rng, answers = np.random.default_rng(0), []
    while len(answers) < 150:
        graph = random_graph(rng, 24)
        compact = compact_of(graph, 4)
        if graph.switches > 20 or compact.tier.min() < 0:
            continue
        waits = [waits_between_buffers(graph, slopes.height) for slopes in orders(compact)]
        assert all(map(nx.is_directed_acyclic_graph, waits))
        answers.append(classes := min(max((n for _, n in each), default=1) for each in waits))
        assert lossless_classes(compact) == classes
        assert all(classes_suffice(compact, n) == (n >= classes) for n in (1, 2, 3))
    assert {1, 2, 3} <= set(answers)
