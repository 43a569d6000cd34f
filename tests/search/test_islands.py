"""Islands reach families that are several moves from the front."""

from collections import Counter
from random import Random

import pytest

from benchmarks.search.suite import SUITE
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive
from fabricsearch.search.dice import Dice
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.islands import Founders, Islands, structure_of
from fabricsearch.search.moves import Moves
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.share import Share
from fabricsearch.search.tuning import TUNED
from tests.search.world import World, small_campaign

SPACE = Space(SUITE["03-multiplane-experts"].load())
FOUND = Genome((Attached(100, 256, 4, 8, 8), Upper(0, 400, 64, 4, planes=32)))


def candidates(tries, share, *behind):
    """With wirings that are two tolerances behind the find, it only tunes."""
    archive = Archive(TUNED, dice := Dice(Random(1)))
    islands = Islands(SPACE, dice, archive, TUNED._replace(island_climb_share=bool(behind)))
    islands.take_share(share)
    islands.tell(archive.add(FOUND, (1e8, 5, -0.5)))
    for genome in behind:
        islands.tell(archive.add(genome, (1.02e8, 5.05, -0.48)))
    return {each.genome for _ in range(tries) if (each := islands.propose(bool))}


def test_a_find_leads_to_its_leaves_on_other_ports_under_another_structure():
    def is_missed(genome):
        match genome and genome.tiers:
            case [Attached(100, 256, copies, 8, 8, [Dimension("mesh"), Dimension("ring")])]:
                return copies > 4

    assert not any(map(is_missed, map(SPACE.snap, Moves(SPACE, Dice(Random(0))).of(FOUND))))
    assert any(map(is_missed, candidates(10_000, Share())))


def test_the_best_of_a_structure_is_tuned_though_it_is_behind_the_front():
    leaves = Attached(400, 64, stride=8), Attached(400, 64, stride=8, fold=8)
    tried = candidates(1000, Share(), Genome(leaves, (Bundle(0, 1, 400, 64, planes=8),)))
    assert sum(bool(genome.bundles) for genome in tried) > len(tried) / 4


@pytest.mark.parametrize(
    ("copies", "proposals", "least"),
    [
        (1, 1000, 100),
        (16, 1000, 100),
        (1, 1500, 120),
        (16, 1500, 120),
    ],
)
def test_a_proposer_and_each_of_its_copies_give_the_islands_their_share(copies, proposals, least):
    world = World(small_campaign(gpus=96))
    world.run(Explorer(world.campaign, 600))
    proposer = Proposer(Space(world.campaign), 1)
    proposer.take_share(copies - 1, copies)
    for result in world.results("screen"):
        proposer.tell(result)
    assert all(proposer.propose() for _ in range(proposals))
    assert proposer.untried().trying["islands"] > least


def test_copies_divide_the_structures_and_leave_none_out():
    counts = Counter(map(structure_of, candidates(3000, Share())))
    whole = {structure for structure, count in counts.items() if count > 3}
    parts = [set(map(structure_of, candidates(1500, Share(index, 4)))) for index in range(4)]
    assert len(whole) > 12 and whole <= set().union(*parts)
    assert set(map(structure_of, candidates(500, Share()))) <= set().union(*parts)
    assert not any(whole <= part for part in parts)


@pytest.mark.parametrize("name", ["enumerated", "288-forwarding", "racks-72-quad", "four-ports"])
def test_every_island_can_build_on_any_genome(name):
    space, random = Space(SUITE[name].load()), Random(1)
    founders = Founders(space, Dice(random))
    mothers = filter(None, (space.draw(random) for _ in range(300)))
    recipes = [*founders.recipes(), founders.any_moves(2)]
    built = [g for m in mothers for recipe in recipes for g in founders.brood(m, recipe)]
    assert built and all(map(space.allows, built))
