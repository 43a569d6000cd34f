import tracemalloc
from itertools import product
from pathlib import Path
from random import Random

import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.search.survey import Survey
from tests.search.world import small_campaign

ROOT = Path(__file__).parents[2]


def draws(campaign, count):
    survey = Survey(Space(campaign), Random(1))
    return {genome for _ in range(count) if (genome := survey.draw())}


def ports(genome):
    return sorted((t.gbps, t.copies) for t in genome.tiers if isinstance(t, Attached))


@pytest.mark.parametrize("seed", range(6))
def test_it_soon_draws_joined_tiers_that_cross_at_full_size(seed):
    survey = Survey(Space(load_campaign(ROOT / "examples/16k.yaml")), Random(seed))
    pairs = [
        genome.tiers
        for genome in filter(None, (survey.draw() for _ in range(5000)))
        if genome.bundles and [type(tier) for tier in genome.tiers] == [Attached, Attached]
    ]
    assert sum(a.group * a.stride == b.stride >= 128 for a, b in pairs) >= 5
    assert sum(a.stride == b.stride and a.fold == 1 < b.fold for a, b in pairs) >= 5


def listed(space, seed=1):
    return set(filter(None, map(space.snap, Survey(space, Random(seed)).listed)))


def large(name):
    return Space(load_campaign(ROOT / f"benchmarks/search/campaigns/16k/{name}.yaml"))


@pytest.mark.parametrize("seed", range(6))
def test_it_lists_tiers_that_cross_at_full_size(seed):
    campaign = load_campaign(ROOT / "examples/16k.yaml")
    zcubes = {build.genome for build in textbook_builds(campaign, "zcube")}
    assert zcubes and zcubes <= listed(Space(campaign), seed)


def test_every_way_of_attaching_gpus_is_listed():
    space = large("four-ports")
    found = list(map(ports, listed(space)))
    for count in (1, 2):
        assert all(sorted(way) in found for way in space.regular.ways(count))


def test_folds_that_are_no_power_of_two_are_listed_and_drawn():
    space = large("racks-72-experts")
    survey = Survey(space, Random(1))
    for genomes in (listed(space), filter(None, (survey.draw() for _ in range(3000)))):
        assert {genome.tiers[0].fold for genome in genomes} >= {3, 6, 9}


def test_two_tiers_of_the_fastest_ports_are_listed_on_any_rails_and_oversubscribed():
    pairs = [genome.tiers for genome in listed(large("racks-72-quad")) if len(genome.tiers) == 2]
    found = {
        (leaf.stride, round(leaf.group / top.uplinks))
        for leaf, top in pairs
        if isinstance(top, Upper) and leaf.gbps == top.gbps == 800 and leaf.fold == 1
    }
    assert found >= set(product((4, 8, 9, 12, 18, 36, 72), (1, 2, 3)))


@pytest.mark.parametrize(
    "shape",
    [{}, {"gpus": 8}, {"gpus": 300, "server": 6, "ports": 5}, {"nic_ports": 1, "max_tiers": 1}],
)
def test_draws_are_legal(shape):
    campaign = small_campaign(**shape)
    genomes = draws(campaign, 2000)
    space = Space(campaign)
    assert genomes
    assert all(space.snap(genome) == genome for genome in genomes)


def test_repeats_on_the_list_take_no_memory():
    def peak_bytes(models):
        campaign = small_campaign(gpus=96)
        [model] = campaign.hardware.switches
        switches = tuple(model.model_copy(update={"name": f"s{n}"}) for n in range(models))
        hardware = campaign.hardware.model_copy(update={"switches": switches})
        space = Space(campaign.model_copy(update={"hardware": hardware}))
        tracemalloc.start()
        try:
            assert len(space.plain.wishes()) > 100
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert peak_bytes(16) < 3 * peak_bytes(1)
