"""The best single networks are put side by side, unless their estimate is behind the front."""

from random import Random

import pytest

from benchmarks.search.suite import SUITE
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.composition import Composer
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import networks_of
from fabricsearch.search.proposer import Proposer
from tests.search.world import scored, small_campaign

CAMPAIGN = SUITE["2048-two-cards"].load()
MESH = Genome((Attached(400, 23, stride=8, dimensions=(Dimension("mesh", 800, 12, 8),)),))
RAILS = Genome((Attached(200, 64, stride=8), Upper(0, 800, 16, 2, planes=8)))
DEARER = Genome((Attached(200, 64, stride=8), Upper(0, 800, 16, 4, planes=8)))
RACKS = Genome((Attached(200, 64), Upper(0, 800, 16, 16)))


def composed(port_pairing="position", behind=lambda _: 0):
    cluster = CAMPAIGN.cluster.model_copy(update={"port_pairing": port_pairing})
    space, seen = Space(CAMPAIGN.model_copy(update={"cluster": cluster})), set()
    composer = Composer(space, Dice(Random(1)), behind)
    for genome, cost in ((MESH, 8e6), (DEARER, 7e6), (RAILS, 6e6), (RACKS, 6e6)):
        composer.tell(genome, (cost, 2, 0.1))
    for _ in range(200):
        seen.add(composer.propose(lambda genome: genome not in seen))
    return [set(networks_of(genome)) for genome in seen if genome]


def test_unlike_networks_of_two_speeds_are_composed_but_no_dominated_one():
    assert {MESH, RAILS} in (found := composed())
    assert not any(DEARER in networks for networks in found)


def test_nothing_is_tried_whose_estimate_is_far_behind():
    assert not composed(behind=lambda _: 5)


@pytest.mark.parametrize(("port_pairing", "may_cross"), [("position", False), ("best", True)])
def test_networks_join_the_same_rails_where_ports_pair_by_position(port_pairing, may_cross):
    found = composed(port_pairing)
    lone = [each.tiers[0] for networks in found for each in networks if len(each.tiers) == 1]
    assert ({MESH, RACKS} in found) == any(not tier.dimensions for tier in lone) == may_cross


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
