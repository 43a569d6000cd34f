import numba
import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.kernels.tables import mix
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.routing.keys import numbered
from fabricsearch.simulate.screen.stage import Screen

mixed = numba.njit(lambda key, value: mix(key, value))


def test_keys_are_numbered_as_they_appear():
    number, example = numbered(np.array([7, -3, 7, 0, -3]))
    assert (number.tolist(), example.tolist()) == ([0, 1, 0, 2, 1], [0, 1, 3])


def test_sums_of_the_keys_of_small_numbers_do_not_collide():
    """Sets of neighbours are compared by such sums."""
    keys = np.array([mixed(1, number) for number in range(2000)])
    pairs = np.add.outer(keys, keys)[np.triu_indices(len(keys))]
    assert len(np.unique(pairs)) == len(pairs)


def test_pairs_of_round_floats_do_not_collide():
    """Their bits differ only at the top, where a product leaves a dozen of them."""
    bits = (2.0 ** np.arange(-100, 100)).view(np.int64).tolist()
    assert len({mixed(one, other) for one in bits for other in bits}) == len(bits) ** 2


def test_switches_whose_links_differ_only_in_speed_are_not_merged():
    """Signed overflow once let the compiler fold the key of every speed into one constant."""
    genome = Genome((Attached(200, 4), Upper(0, 400, 2, 2), Upper(0, 200, 1, 1)))
    screen = Screen(fabric_of(build_graph(genome, 16), 8, False), Cluster.model_construct(gpus=16))
    assert sorted(np.bincount(screen.router.cell_of)[4:]) == [1, 2]
