"""A leading find's structure is carried to other members of the front."""

from random import Random

import pytest

from benchmarks.search.suite import SUITE
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import side_by_side
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.transplants import Transplants
from fabricsearch.search.tuning import TUNED
from tests.search.world import scored, small_campaign

SPACE = Space(SUITE["03-multiplane-experts"].load())


def network(gbps, copies, group, uplinks):
    return Attached(gbps, group, copies, 8), Upper(0, 400, uplinks, uplinks, planes=8 * copies)


def proposed(donor, host, lead):
    archive = Archive(TUNED, dice := Dice(Random(1)))
    transplants = Transplants(SPACE, dice, archive)
    archive.add(host, (1, 1, 0))
    transplants.tell(archive.add(donor, (2, 0.5, 0))._replace(gap=-lead))
    return {transplants.propose() for _ in range(20)} - {None, donor}


def test_a_minor_network_keeps_its_port_and_its_proportion_beside_the_host_s_leaves():
    donor = SPACE.snap(side_by_side(network(100, 3, 128, 16), network(100, 1, 64, 8)))
    [child] = proposed(donor, Genome(network(200, 4, 64, 32)), lead=1)
    minor, main, *above = child.tiers
    assert (minor, main) == (Attached(200, 32, 1, 8), Attached(200, 64, 3, 8))
    assert {(top.parent, top.uplinks, top.planes) for top in above} == {(0, 16, 8), (1, 32, 24)}


@pytest.mark.parametrize(("lead", "children"), [(1, 1), (0.2, 0)])
def test_only_a_find_that_led_by_far_gives_its_side_links(lead, children):
    pair = Dimension("mesh", 400, 2, 2, 8)
    donor = Genome((Attached(200, 64, 2, dimensions=(pair,)), Upper(0, 400, 8, 8, planes=4)))
    found = proposed(donor, Genome((Attached(200, 128, 2), Upper(0, 400, 32, 32, planes=2))), lead)
    assert [each.tiers[0].dimensions[0].links for each in found] == [16] * children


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
