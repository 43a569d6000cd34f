from collections import Counter
from itertools import islice
from pathlib import Path
from random import Random

import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.space import layout
from fabricsearch.fabric.space.bounds import Bounds
from fabricsearch.fabric.space.space import Scope, Space
from fabricsearch.fabric.space.values import nearest
from fabricsearch.search.crossover import Crossover
from fabricsearch.search.dice import Dice
from fabricsearch.search.variation import Variation
from tests.search.world import small_campaign

EXAMPLES = Path(__file__).parents[2] / "examples"
CAMPAIGNS = {
    "two speeds": lambda: load_campaign(EXAMPLES / "256.yaml"),
    "odd count": lambda: small_campaign(gpus=1016, ports=64),
    "six a server": lambda: small_campaign(gpus=300, server=6, ports=36, gpu_forwarding=True),
    "big domains": lambda: small_campaign(gpus=1440, server=72, ports=144, max_nics_per_gpu=2),
    "four tiers": lambda: small_campaign(gpus=256, ports=8, max_tiers=4),
}


@pytest.fixture(params=CAMPAIGNS)
def campaign(request):
    return CAMPAIGNS[request.param]()


def genomes(space, count):
    """Random draws, each followed by its mutant and by a cross with the one before."""
    random = Random(1)
    variation, crossover = Variation(space, Dice(random)), Crossover(space, Dice(random))
    draws = list(islice(filter(None, (space.draw(random) for _ in range(100 * count))), count))
    wishes = [*map(variation.mutate, draws), *map(crossover.cross, draws, draws[1:])]
    return [*draws, *filter(None, map(space.snap, wishes))]


def test_legal_genomes_fit_their_ports_and_never_undercut_their_bounds(campaign):
    bounds, outcomes = Bounds(campaign), Counter()
    for genome in genomes(Space(campaign), 150):
        try:
            bill = assemble(genome, campaign).bill
        except Unbuildable as error:
            outcomes[error.limit] += 1
            continue
        outcomes["built"] += 1
        bound = bounds.bound(genome.tiers)
        assert bound.cost <= bill.cost * (1 + 1e-9), genome
        assert bound.watts <= bill.watts * (1 + 1e-9), genome
        assert bound.switches <= bill.switches, genome
    unforeseen = {"connectivity", "max_tiers", "cable_reach", "lossless_classes"}
    assert set(outcomes) <= {"built", *unforeseen}
    assert outcomes["built"] >= 30


def test_snapping_leaves_a_legal_genome_alone(campaign):
    space = Space(campaign)
    for genome in genomes(space, 200):
        assert space.snap(genome) == genome


def test_the_space_holds_every_textbook_wiring(campaign):
    space = Space(campaign)
    for build in baselines(campaign):
        snapped = space.snap(build.candidate.design)
        assert snapped, build.name
        assert assemble(snapped, campaign).wiring.key == build.candidate.wiring.key, build.name


@pytest.mark.parametrize(
    ("gpus", "server", "ports"),
    [(8, 8, 8), (2, 2, 3), (3, 3, 4), (3, 3, 8), (4, 1, 3), (6, 2, 8), (72, 72, 32)],
)
def test_the_space_holds_textbook_wirings_with_one_gpu_on_a_switch(gpus, server, ports):
    test_the_space_holds_every_textbook_wiring(small_campaign(gpus, server, ports))


def test_the_space_holds_a_dragonfly_of_two_unequal_groups():
    test_the_space_holds_every_textbook_wiring(small_campaign(gpus=136, ports=32))


@pytest.mark.parametrize(("gpus", "server", "ports"), [(72, 8, 12), (136, 8, 12), (640, 16, 24)])
def test_the_space_holds_textbook_pods_that_split_a_servers_rails(gpus, server, ports):
    test_the_space_holds_every_textbook_wiring(small_campaign(gpus, server, ports))


@pytest.mark.parametrize(("gpus", "server"), [(68, 4), (80, 16)])
def test_the_space_has_room_for_textbook_wirings_of_nearly_empty_switches(gpus, server):
    test_the_space_holds_every_textbook_wiring(small_campaign(gpus, server, ports=64))


def test_enumeration_misses_nothing_that_is_drawn_or_bred():
    space = Space(small_campaign(gpus=16, ports=8), Scope(2, tiers=2, dimensions=0, bundles=1))
    assert set(genomes(space, 500)) <= set(space.everything())


@pytest.mark.parametrize("shape", [{}, {"gpus": 300, "server": 6}, {"gpu_forwarding": True}])
def test_a_lone_tier_is_ruled_out_only_if_it_does_fall_apart(shape, monkeypatch):
    campaign = small_campaign(**{"gpus": 200, "ports": 24, **shape})
    scope = Scope(attached=1, tiers=1)
    with monkeypatch.context() as patch:
        patch.setattr(layout, "_falls_apart", lambda *_: False)
        unchecked = genomes(Space(campaign, scope), 600)
    space = Space(campaign, scope)
    ruled_out = {genome for genome in unchecked if space.snap(genome) is None}
    assert len(ruled_out) > 50
    for genome in ruled_out:
        with pytest.raises(Unbuildable):
            assemble(genome, campaign)


def test_nearest_goes_by_ratio():
    assert [nearest((2, 8, 9), wish) for wish in (0, 3, 5, 8, 100)] == [2, 2, 8, 8, 9]
