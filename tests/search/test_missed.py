"""Wirings that searches have missed. Each is on the list, or one move from what was found."""

from functools import cache
from random import Random

import pytest

from benchmarks.search.suite import SUITE
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.dice import Dice
from fabricsearch.search.neighbours import Neighbours
from fabricsearch.search.survey import Survey


@cache
def space_of(name):
    return Space(SUITE[name].load())


@cache
def listed(name):
    return set(iter(Survey(space_of(name), Random(1)).next_listed, None))


def neighbours(name, genome):
    space = space_of(name)
    return set(map(space.snap, Neighbours(space, Dice(Random(0))).of(genome)))


def meshed_pods(uplinks, links=6):
    mesh = Dimension("mesh", 800, 4, 2 * uplinks, links)
    spines = Upper(0, 800, uplinks, uplinks, 88, 2, dimensions=(mesh,))
    return Genome((Attached(400, 48, stride=2), spines))


def crossed(group, folded_group, links):
    tiers = Attached(200, group, stride=8), Attached(200, folded_group, stride=8, fold=32)
    return Genome(tiers, (Bundle(0, 1, 800, links, planes=8),))


def ringed(size, uplinks):
    leaves = Attached(200, 64, stride=2, dimensions=(Dimension("ring", 800, size, 2),))
    return Genome((leaves, Upper(0, 800, uplinks, uplinks, planes=4)))


def meshed(group, links, copies=1):
    return Attached(
        200, group, copies, 4, dimensions=(Dimension("mesh", 400, 3, 4 * copies, links),)
    )


def test_crossed_tiers_with_twice_the_links_are_listed():
    assert {crossed(64, 64, 32), crossed(128, 64, 32)} <= listed("unlike-nics")


def test_pods_whose_spines_are_meshed_are_listed():
    tops = [
        g.tiers[1]
        for g in listed("unlike-nics")
        if g.tiers[0] == Attached(400, 48, stride=2) and len(g.tiers) == 2
    ]
    assert any(t.pod_size and t.dimensions[0].stride == t.switches * t.planes for t in tops)


def test_two_tiers_on_each_of_two_speeds_are_listed():
    leaves = Attached(400, 48, stride=4), Attached(200, 96, stride=4)
    tops = [genome.tiers[2:] for genome in listed("two-nics") if genome.tiers[:2] == leaves]
    assert [(800, 8, 4)] * 2 in [[(t.gbps, t.uplinks, t.planes) for t in top] for top in tops]


def test_a_mesh_on_each_of_two_speeds_is_listed():
    fast = Attached(400, 32, stride=8, dimensions=(Dimension("mesh", 800, 8, 8, 2),))
    slow = Attached(200, 64, stride=8, dimensions=(Dimension("mesh", 800, 4, 8, 5),))
    assert Genome((fast, slow)) in listed("2048-two-cards")


def test_more_planes_of_spines_than_of_leaves_are_listed():
    pairs = [g.tiers for g in listed("unlike-nics") if len(g.tiers) == 2 and g.tiers[0].dimensions]
    assert (64, 2, 4) in [(a.group, a.stride, b.planes) for a, b in pairs if isinstance(b, Upper)]


@pytest.mark.xfail(strict=True, reason="planes are never cut by rail alone, but by chance")
def test_spines_that_join_the_ports_and_keep_the_rails_apart_are_not_left_to_chance():
    leaves = Attached(400, 48, copies=2, stride=2)
    found = Genome((leaves, Upper(0, 800, 5, 5, planes=4)))
    tried = filter(None, listed("2048-two-cards") | neighbours("2048-two-cards", found))
    tops = [genome.tiers[1] for genome in tried if genome.tiers[:-1] == (leaves,)]
    assert (2, 2) in [(top.planes, top.plane_stride) for top in tops if isinstance(top, Upper)]


@pytest.mark.parametrize(
    ("campaign", "found", "missed"),
    [
        ("unlike-nics", meshed_pods(4), meshed_pods(5)),
        ("unlike-nics", crossed(64, 128, 16), crossed(64, 64, 32)),
        ("unlike-nics", ringed(16, 4), ringed(24, 4)),
        (
            "unlike-nics",
            Genome((Attached(100, 128), Upper(0, 200, 2, 2))),
            Genome((Attached(100, 96), Upper(0, 200, 2, 3))),
        ),
        (
            "256-hashed",
            Genome((meshed(22, 2),)),
            Genome((meshed(22, 2), Attached(200, 32, stride=4))),
        ),
        (
            "256-hashed",
            Genome((Attached(200, 16, dimensions=(Dimension("ring", 400, 16),)),)),
            Genome((Attached(200, 16, dimensions=(Dimension("global", 400, 4, links=2),)),)),
        ),
    ],
)
def test_it_is_a_neighbour_of_what_was_found(campaign, found, missed):
    assert missed in neighbours(campaign, found)


@pytest.mark.parametrize(
    "campaign", ["enumerated", "288-forwarding", "racks-72-quad", "four-ports"]
)
def test_every_move_can_be_made_from_any_genome(campaign):
    space, random = space_of(campaign), Random(1)
    for genome in filter(None, (space.draw(random) for _ in range(150))):
        assert any(neighbours(campaign, genome))
