"""Parts are added whole, in sizes that follow from the ports and the jobs' groups."""

from random import Random

from benchmarks.search.suite import SUITE
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.additions import group_spans
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import side_by_side
from fabricsearch.search.moves import Moves


def made(name, move, genome):
    space = Space(SUITE[name].load())
    return set(filter(None, map(space.snap, Moves(space, Dice(Random(0))).table[move](genome))))


def test_spans_follow_the_order_of_the_ranks():
    # Expert groups of 2,048 and 512, and a job whose pipelines of 4 x 16 lie side by side.
    assert group_spans(SUITE["10-small-switches"].load()) == [64, 512, 2048, 16_384]


def test_thick_links_join_the_leaves_of_an_expert_group():
    # A leaf of 16 on each of four rails spans 64 ranks, so a group of 384 has six.
    plain = Genome((Attached(100, 16, stride=4), Upper(0, 200, 8, 8, planes=4)))
    sides = [each.tiers[0].dimensions[0] for each in made("odd-groups", "thick sides", plain)]
    assert any(side.kind == "ring" and side.size == 6 and side.links > 4 for side in sides)


def test_a_bare_network_s_leaves_end_where_expert_groups_do():
    plain = Genome((Attached(100, 32, stride=8), Upper(0, 200, 8, 8, planes=8)))
    children = made("odd-groups", "round networks", plain)
    assert any(Attached(100, 192 // 8, stride=8) in each.tiers for each in children)


def test_two_ports_run_slower_under_their_own_spines_and_a_thin_core():
    plain = Genome((Attached(200, 20, 4, 4), Upper(0, 400, 7, 10, planes=16)))

    def is_missed(genome):
        match genome.tiers:
            case [Attached(200, 20, 2), Attached(100, 40, 2), Upper(0), Upper(1), Upper(3, _, 1)]:
                return True

    assert any(map(is_missed, made("wide-groups", "slower twins", plain)))


def test_a_port_goes_from_one_network_to_the_other():
    one = Attached(100, 32, 2, 4), Upper(0, 200, 8, 8, planes=8)
    other = Attached(100, 48, 2, 4), Upper(0, 200, 8, 8, planes=8)
    children = made("wide-groups", "shifted ports", side_by_side(one, other))
    assert {(each.tiers[0].copies, each.tiers[1].copies) for each in children} == {(1, 3), (3, 1)}
