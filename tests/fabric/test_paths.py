from itertools import combinations

import igraph
import numpy as np
import pytest

from fabricsearch.fabric import paths
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.graph import node_tiers
from tests.fabric.campaigns import campaign, random_graph

UNDEFINED, BLANK = None, ...
# Table 3 of Yan et al., "From ATOP to ZCube", SIGCOMM 2025.
PUBLISHED = [
    ("zcube", 1024, (2.93939, 2.94129, 2.93255, 2.93423)),
    ("zcube", 16384, (2.98450, 2.98462, 2.98407, 2.98419)),
    ("bcube", 1024, (3.87879, 3.88258, 3.65982, 3.66224)),
    ("bcube", 16384, (3.96899, 3.96923, 3.91430, 3.91448)),
    ("rail-optimized", 1024, (5.47214, UNDEFINED, 5.34897, 5.36011)),
    ("rail-optimized", 16384, (5.49240, UNDEFINED, 5.46420, 5.46724)),
    ("hpn", 1024, (3.93939, 3.93939, BLANK, BLANK)),
    ("hpn", 16384, (3.98450, 3.98450, 3.92895, 3.92895)),
    ("rail-only", 1024, (UNDEFINED, UNDEFINED, 4.61388, BLANK)),
    ("rail-only", 16384, (UNDEFINED, UNDEFINED, 4.81182, BLANK)),
]


@pytest.mark.parametrize(("family", "gpus", "published"), PUBLISHED)
def test_the_papers_path_lengths(family, gpus, published):
    question = campaign(gpus, radix={1024: 32, 16384: 128}[gpus], gpu_forwarding=True)
    graph = named_baseline(family, question).candidate.wiring.graph
    for ours, theirs in zip(paths.path_lengths(graph, 8), published, strict=True):
        if theirs is not BLANK:
            assert (ours and round(ours, 5)) == theirs


def naive_means(graph, extra_edges):
    whole = igraph.Graph(
        graph.gpus + graph.switches,
        [*zip(graph.a.tolist(), graph.b.tolist(), strict=True), *extra_edges],
    )

    def mean(*failed):
        rest = whole.copy()
        rest.delete_vertices(failed)
        gpus = range(graph.gpus)
        return np.sum(rest.distances(gpus, gpus)) / (graph.gpus * (graph.gpus - 1))

    means = mean(), np.mean([mean(graph.gpus + switch) for switch in range(graph.switches)])
    return [value if np.isfinite(value) else None for value in means]


@pytest.mark.parametrize("symmetry_from", [0, 10**18])
def test_path_lengths_equal_a_search_from_every_gpu_under_every_failure(symmetry_from, monkeypatch):
    monkeypatch.setattr(paths, "_WORTH_SEEKING_SYMMETRY", symmetry_from)
    rng, defined = np.random.default_rng(1), 0
    for _ in range(150):
        server = int(rng.choice([1, 2, 4, 6]))
        graph = random_graph(rng, server * int(rng.integers(2, 9)))
        if node_tiers(graph).min() < 0:
            continue
        servers = np.arange(graph.gpus).reshape(-1, server).tolist()
        star = [pair for gpus in servers for pair in combinations(gpus, 2)]
        expected = [*naive_means(graph, []), *naive_means(graph, star)]
        assert list(paths.path_lengths(graph, server)) == pytest.approx(expected, abs=1e-12)
        defined += expected[1] is not None
    assert defined > 20
