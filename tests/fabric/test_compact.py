"""The compact form, and the two ways in which its loops run."""

import subprocess
import sys
from contextlib import suppress

import numpy as np
import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.build import build_compact, build_graph
from fabricsearch.fabric.compact import compact_of, graph_of_compact
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Dimension, Genome
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.lossless import lossless_classes
from fabricsearch.fabric.numbering import ascending, groups_of
from fabricsearch.fabric.reach import connectivity
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.kernels import loops
from tests.fabric.campaigns import cable_list, campaign, random_genome, random_graph, switch


def plain(value):
    return list(map(plain, value)) if isinstance(value, tuple) else np.asarray(value).tolist()


def test_a_graph_survives_the_round_trip_and_the_indexes_agree_with_it():
    rng = np.random.default_rng(0)
    for _ in range(200):
        size = int(rng.choice([1, 2, 4, 6]))
        graph = random_graph(rng, size * int(rng.integers(2, 20)))
        _, _, _, servers, switches = compact = compact_of(graph, size)
        assert plain(graph_of_compact(compact)) == plain(graph)
        own = np.repeat(np.arange(graph.switches), np.diff(switches.first))
        assert (switches.peer[switches.opposite] == own).all()
        assert (switches.gbps[switches.opposite] == switches.gbps).all()
        owner = np.repeat(np.arange(len(servers.size)), np.diff(servers.first_row[::size]))
        assert (
            servers.place_leaf[servers.first_place[owner] + servers.place] == servers.leaf
        ).all()
        assert len(servers.place_leaf) == len({*zip(owner, servers.leaf, strict=True)})


def test_a_genome_gives_the_classes_that_its_single_gpus_give():
    rng = np.random.default_rng(1)
    for _ in range(200):
        genome, size = random_genome(rng), int(rng.choice([2, 4, 6, 18]))
        gpus = size * int(rng.integers(1, 20))
        by_gpu = compact_of(build_graph(genome, gpus), size)
        assert plain(build_compact(genome, gpus, size)) == plain(by_gpu)


def everything_about(design, question):
    try:
        candidate = assemble(design, question)
    except Unbuildable as refusal:
        return str(refusal)
    compact = candidate.wiring.compact
    found = plain(compact), plain(connectivity(compact, question)), lossless_classes(compact)
    return candidate.wiring.key, candidate.bill, install(candidate, question), found


def test_interpreted_loops_which_check_their_bounds_give_what_compiled_ones_do(monkeypatch):
    rng, cases = np.random.default_rng(2), []
    hardware = {"switches": [switch(radix, f"sw{radix}", 100 * radix) for radix in range(2, 33)]}
    for index in range(240):
        size = int(rng.choice([1, 2, 4, 8]))
        gpus = size * int(rng.integers(2, 40))
        cluster = {"gpus_per_server": size, "nic_failover": ("port", "server")[index % 2]}
        limits = {"gpu_forwarding": index % 3 == 0, "max_nics_per_gpu": 4, "lossless_classes": 3}
        design = random_genome(rng) if index % 5 else CableList(cable_list(random_graph(rng, gpus)))
        cases.append((design, campaign(gpus, 32, cluster, hardware, **limits)))
    # These have more leaves than a compiled search for valleys takes at once.
    rings = Dimension("ring", 400, 15), Dimension("ring", 400, 10, stride=15)
    for count in 1, 2:
        cases.append(
            (
                Genome((Attached(400, 1, dimensions=rings[:count]),)),
                campaign(150, 32, {"gpus_per_server": 150}, lossless_classes=0),
            )
        )
    loops.compile_loops()
    compiled = [everything_about(*case) for case in cases]
    for each in loops.LOOPS:
        monkeypatch.setattr(each, "run", each.interpret)
    assert [everything_about(*case) for case in cases] == compiled
    assert sum(isinstance(each, tuple) for each in compiled) > 80


@pytest.mark.parametrize("array", [np.zeros(4, np.int64), np.zeros(4, np.int32)[::2], None])
def test_a_compiled_loop_refuses_an_array_that_it_would_misread(array):
    loops.compile_loops()
    with pytest.raises(TypeError, match="contiguous int32"):
        groups_of(array, 1)


def test_checking_a_campaign_and_exporting_a_design_load_no_compiler():
    script = """
import sys
from fabricsearch.fabric.baselines import families_that_fit, named_baseline
from fabricsearch.report.exports.formats import export
from tests.fabric.campaigns import campaign
question = campaign(1024)
design = named_baseline(families_that_fit(question)[0], question).candidate.design
export(question, design, "cables")
assert "numba" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize("failover", ["port", "server"])
@pytest.mark.parametrize(("gpus", "server"), [(8, 8), (64, 8), (200, 4), (144, 72)])
def test_no_textbook_build_that_survives_is_passed_over(gpus, server, failover):
    cluster = {"gpus_per_server": server, "nic_failover": failover}
    question, keys = campaign(gpus, 16, cluster, survive_any_switch=True), set()
    for build in textbook_builds(question):
        with suppress(Unbuildable):
            keys.add(assemble(build.genome, question).wiring.key)
    assert {baseline.candidate.wiring.key for baseline in baselines(question)} == keys != set()


def test_the_sort_of_loops_is_numpy_s_stable_one():
    rng = np.random.default_rng(1)
    for size in range(70):
        keys = rng.integers(1 + size // 3, size=size).astype(np.uint64) << np.uint64(59)
        assert ascending(keys.data).tolist() == np.argsort(keys, kind="stable").tolist()
