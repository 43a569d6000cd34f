import numpy as np
import pytest

from fabricsearch.simulate.fine.paths import Bundles, shortest_paths, spray_flows
from fabricsearch.simulate.routing.network import Network, distances


def indices(*values):
    return np.array(values, np.int32)


@pytest.mark.parametrize("gbps", [400, 1_000_000])
def test_a_spray_is_shared_evenly_by_the_links_of_the_largest_switch_allowed(gbps):
    links, ends = 4095, indices(0, 1)
    edges = ends, indices(1, 0), indices(gbps, gbps), indices(links, links)
    network = Network(2, ends, indices(0, 1, 2), *edges)
    messages = np.zeros(2 * links)
    bundles = Bundles(indices(0), indices(1), indices(links), np.ones(1))
    spray_flows(shortest_paths(network, distances(network)), bundles, messages)
    assert messages == pytest.approx([1] * links + [0] * links)
