"""Good single networks are put side by side."""

from random import Random

from benchmarks.search.suite import SUITE
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Find
from fabricsearch.search.composition import Composer
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import networks_of
from fabricsearch.search.niches import Parent
from fabricsearch.search.proposer import Proposer
from tests.search.world import scored, small_campaign

SPACE = Space(SUITE["03-multiplane-experts"].load())


def network(gbps, copies, group):
    return Genome((Attached(gbps, group, copies, 8), Upper(0, 400, 8, 8, planes=8 * copies)))


def composed(*finds):
    composer = Composer(SPACE, Dice(Random(1)))
    for genome, gap in finds:
        composer.tell(Find(Parent(genome, (0, 0, 0), 0), gap, is_fast=True))
    return {frozenset(networks_of(g)) for _ in range(100) if (g := composer.propose())}


def test_halves_of_two_finds_with_one_bandwidth_are_composed_whatever_their_speeds():
    found = composed((network(400, 2, 32), 0), (network(200, 4, 64), 1), (network(200, 2, 86), 0))
    assert frozenset([network(400, 1, 32), network(200, 2, 64)]) in found
    assert not any(network(200, 1, 86) in networks for networks in found)


def test_a_find_that_is_far_behind_is_left_out():
    assert not composed((network(400, 2, 32), 0), (network(200, 4, 64), 5))


def test_copies_of_a_proposer_divide_the_list_and_seldom_repeat_each_other():
    campaign, tried, lists = small_campaign(gpus=1024, ports=128), [], []
    for index in range(3):
        proposer = Proposer(Space(campaign), 1, budget=3000)
        for n in range(600):
            luck = Random(n).random
            proposer.tell(
                scored(n, 1 + luck(), 1 + luck(), luck(), design=proposer.propose().genome)
            )
        whole = list(proposer.survey.listed)
        proposer.take_share(index, 3)
        lists += proposer.survey.listed
        tried += [proposer.propose().genome for _ in range(500)]
    assert len(lists) == len(whole) > 0 and set(lists) == set(whole)
    assert len(set(tried)) > 0.85 * len(tried)
