"""The sweep makes every move from members all along the front, those that lead most first."""

from itertools import groupby
from random import Random

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive
from fabricsearch.search.dice import Dice
from fabricsearch.search.mating import is_lean
from fabricsearch.search.moves import Moves
from fabricsearch.search.share import Share
from fabricsearch.search.sweep import Sweep
from fabricsearch.search.tuning import TUNED
from tests.search.world import small_campaign

SPACE = Space(small_campaign(gpus=1024, ports=128))
CLOS = [SPACE.snap(Genome((Attached(400, 32, 1, 2), Upper(0, 400, n, n)))) for n in range(2, 14)]


class Rig:
    def __init__(self, scores, share=Share()):  # noqa: B008
        dice = Dice(Random(1))
        self.archive = Archive(TUNED, dice)
        self.sweep = Sweep(SPACE, dice, self.archive, TUNED)
        self.sweep.share = share
        for each in zip(CLOS, scores, strict=False):
            self.tell(*each)

    def tell(self, genome, scores):
        self.sweep.tell(self.archive.add(genome, scores))

    def candidates(self):
        return iter(lambda: self.sweep.propose(bool), None)

    def mothers(self):
        return (mother for mother, _ in groupby(each.mother.genome for each in self.candidates()))


def test_copies_share_out_all_of_a_members_neighbours():
    near = filter(None, map(SPACE.snap, Moves(SPACE, Dice(Random(0))).of(CLOS[0])))
    parts = [list(Rig([(1, 1, -1)], Share(index, 3)).candidates()) for index in range(3)]
    assert {each.genome for part in parts for each in part} == {
        genome for genome in near if is_lean(SPACE, genome, CLOS[0])
    }
    moves = [{each.source for each in part} for part in parts]
    assert sum(map(len, moves)) == len(set().union(*moves))


def test_a_lone_slow_member_comes_before_the_rest_of_a_crowd():
    crowd = [(100 + n, 1 - 0.005 * n, -0.5) for n in range(10)]
    mothers = list(Rig([*crowd, (50, 30, -0.5)]).mothers())
    assert set(mothers) == set(CLOS[:11])
    assert mothers[:3] == [CLOS[0], CLOS[10], CLOS[9]]


def test_a_find_that_leads_by_far_is_next_and_those_that_it_beats_are_dropped():
    rig = Rig([(100 + n, 1 - 0.005 * n, -0.5) for n in range(10)])
    mothers = rig.mothers()
    next(mothers)
    rig.tell(CLOS[11], (103, 0.9, -0.5))
    assert next(mothers) == CLOS[11]
    assert set(mothers) == set(CLOS[1:3])
