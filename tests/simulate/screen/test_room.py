"""Tables that are packed, shared or worked in blocks hold what the plain ones would."""

import numpy as np
import pytest

from fabricsearch.simulate.routing.network import distances
from fabricsearch.simulate.screen import bench, growth, outage
from fabricsearch.simulate.screen.demand import Demand, with_shared_kinds
from tests.simulate.screen.test_detours import ring_with_chords
from tests.simulate.screen.test_short_cuts import WIRINGS, leaf_paces, opened


@pytest.mark.parametrize("kinds", [0, 1, 5, 30_000])
def test_rows_that_share_kinds_stay_as_they_were_however_many_kinds_there_are(kinds):
    random, rows = np.random.default_rng(kinds), 3 * kinds
    source, target, stages = random.integers(0, [[16], [16], [3]], (3, rows), np.int32)
    sizes = random.choice(random.normal(size=(kinds, 2)), rows)
    distance = random.integers(1, 4, (16, 20), np.int16)
    words = np.arange(rows) * 256 + 16 * source + target
    kept = with_shared_kinds(Demand(4, words, stages, sizes, np.empty(rows, np.int16)), distance)
    kind, ends = np.divmod(kept.rows, 256)
    assert (ends == 16 * source + target).all()
    assert (kept.length[kind] == distance[source, target]).all()
    assert (kept.stages[kind] == stages).all()
    assert (kept.sizes[kind] == sizes).all()


@WIRINGS
def test_failures_leave_the_distances_healthy(genome):
    screen, job = opened(genome)
    leaf_paces(screen, job, range(8))
    assert (screen.distance == distances(screen.merged.network)).all()


@WIRINGS
@pytest.mark.parametrize("routing", ["ecmp", "spray"])
@pytest.mark.parametrize(
    ("module", "limit"),
    [(bench, "_MANY_DISTANCES"), (bench, "_MANY_KINDS"), (outage, "_ROWS_AT_ONCE")],
)
def test_saving_room_changes_no_bit(genome, routing, module, limit, monkeypatch):
    expected = leaf_paces(*opened(genome, routing), range(8))
    monkeypatch.setattr(module, limit, 0)
    assert (leaf_paces(*opened(genome, routing), range(8)) == expected).all()


@pytest.mark.parametrize("seed", range(0, 40, 2))
def test_growth_is_infinite_just_where_leaves_move_apart_in_blocks_of_any_size(seed, monkeypatch):
    network = ring_with_chords(seed)
    distance = distances(network)
    every = np.arange(distance.shape[1], dtype=np.int32)
    leaves, others = np.split(every, [network.leaves])
    whole = growth.load_growth(network, distance, every, leaves, others)
    apart = [(distances(network, node) != distance)[:, leaves].any() for node in others.tolist()]
    assert np.isinf(whole).tolist() == apart
    monkeypatch.setattr(growth, "_CELLS_AT_ONCE", 1)
    assert (growth.load_growth(network, distance, every, leaves, others) == whole).all()
