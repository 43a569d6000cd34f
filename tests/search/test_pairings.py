"""Pairings reach wirings that join what two members of the front have one each of."""

from random import Random

from benchmarks.search.suite import SUITE
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import side_by_side
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.moves import Moves
from fabricsearch.search.pairings import Pairings
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.sweep import Sweep
from fabricsearch.search.tuning import TUNED
from tests.search.world import World, small_campaign

SPACE = Space(SUITE["wide-groups"].load())
PLAIN = Attached(100, 48, 2, 4), Upper(0, 200, 10, 10, planes=8)
PAIRED = (
    Attached(100, 32, 1, 2, dimensions=(Dimension("mesh", 100, 2, 2, 10),)),
    Upper(0, 200, 11, 11, planes=2),
)


def swept(*members):
    archive = Archive(TUNED, dice := Dice(Random(1)))
    sweep = Sweep(SPACE, dice, archive, TUNED)
    for genome, scores in members:
        sweep.tell(archive.add(genome, scores))
    list(iter(lambda: sweep.propose(bool), None))
    return sweep, archive, Pairings(SPACE, dice, archive, TUNED, sweep.cover)


def test_a_network_of_one_member_takes_a_port_of_another():
    half = Attached(100, 48, 1, 4), Upper(0, 200, 10, 10, planes=4)
    missed = SPACE.snap(side_by_side(half, PAIRED))
    moves = Moves(SPACE, Dice(Random(0)))
    for parent in Genome(PLAIN), Genome(PAIRED):
        assert missed not in set(map(SPACE.snap, moves.of(parent)))
    *_, pairings = swept((Genome(PLAIN), (4, 1, -0.3)), (Genome(PAIRED), (2, 3, 0)))
    children = [each for _ in range(1000) if (each := pairings.propose(bool))]
    assert missed in {each.genome for each in children}
    assert {each.mother.genome for each in children} == {Genome(PLAIN), Genome(PAIRED)}


def test_a_member_that_the_front_has_left_behind_is_no_longer_a_parent():
    sweep, archive, _ = swept((Genome(PLAIN), (4, 1, -0.3)))
    sweep.tell(archive.add(Genome(PAIRED), (2, 0.5, -0.6)))
    assert sweep.propose(bool)
    assert [each.genome for each in sweep.cover] == [Genome(PAIRED)]


def test_a_proposer_gives_some_of_the_sweep_s_turns_to_children():
    world = World(small_campaign(gpus=96))
    world.run(Explorer(world.campaign, 600))
    proposer = Proposer(Space(world.campaign), 1, TUNED._replace(sweep_share=1), budget=2000)
    for result in world.results("screen"):
        proposer.tell(result)
    assert all(proposer.propose() for _ in range(500))
    trying = proposer.untried().trying
    assert trying["sweep"] > 50 and trying["children"] + trying["transplants"] > 50
