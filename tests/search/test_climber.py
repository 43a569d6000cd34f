"""The neighbours of finds are proposed, mostly by the moves that have paid."""

from contextlib import suppress
from random import Random

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive
from fabricsearch.search.climber import Climber
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import attached_count, has_twins
from fabricsearch.search.mating import is_lean
from fabricsearch.search.moves import Moves
from fabricsearch.search.tuning import TUNED
from tests.search.world import small_campaign

SPACE = Space(small_campaign(gpus=1024, ports=128))
FIRST = SPACE.snap(Genome((Attached(400, 32, stride=2), Upper(0, 400, 2, 2))))


def climb(scores_of, most, waiting=(FIRST,)):
    """Each proposal in turn, with its scores told before the next."""
    dice = Dice(Random(1))
    archive = Archive(TUNED, dice)
    climber, seen = Climber(SPACE, dice, archive), {}
    for _ in range(most):
        for genome in filter(None, waiting):
            seen[genome] = None
            climber.tell(genome, archive.add(genome, scores_of(genome)))
        waiting = [climber.propose(lambda genome: genome not in seen)]
    return list(seen)


def test_each_neighbour_of_a_lone_find_is_proposed_and_nothing_else():
    tried = climb(lambda genome: (1, 1, -1) if genome == FIRST else (9, 9, 0), 1000)
    near = filter(None, map(SPACE.snap, Moves(SPACE, Dice(Random(0))).of(FIRST)))
    assert set(tried) == {FIRST, *(genome for genome in near if is_lean(SPACE, genome, FIRST))}


def test_twins_are_never_proposed_and_each_repeats_a_wiring_with_one_network():
    whole = SPACE.snap(Genome((Attached(400, 32, 2, 2), Upper(0, 400, 4, 4, planes=4))))
    near = set(filter(None, map(SPACE.snap, Moves(SPACE, Dice(Random(0))).of(whole))))
    parted = [genome for genome in near if attached_count(genome) > 1]
    twins = list(filter(has_twins, parted))
    assert 0 < len(twins) < len(parted) / 10
    assert not any(is_lean(SPACE, genome, whole) for genome in twins)
    keys = {assemble(genome, SPACE.campaign).wiring.key for genome in twins}
    assert assemble(whole, SPACE.campaign).wiring.key in keys
    assert keys <= {key_of(genome) for genome in {whole, *near} - set(parted)}


def key_of(genome):
    with suppress(Unbuildable):
        return assemble(genome, SPACE.campaign).wiring.key


def test_it_follows_a_line_of_finds_in_few_tries():
    def scores_of(genome):
        leaves, *above = genome.tiers
        if leaves != FIRST.tiers[0] or len(above) != 1 or not isinstance(above[0], Upper):
            return 1e9, 9, 0
        return above[0].uplinks, 1 + 1 / above[0].uplinks, -1

    tried = climb(scores_of, 600)
    assert {cost for cost, _, _ in map(scores_of, tried)} >= set(range(1, 13))


def test_it_tunes_a_niche_that_is_a_little_behind():
    leader = SPACE.snap(Genome((Attached(400, 8, stride=8), Upper(0, 400, 2, 2))))
    behind = {FIRST.tiers[1].uplinks + n: 1 - n / 2 for n in range(4)}

    def scores_of(genome):
        leaves, *above = genome.tiers
        is_kin = leaves == FIRST.tiers[0] and len(above) == 1 and isinstance(above[0], Upper)
        gap = 0.8 * behind.get(above[0].uplinks, 99) if is_kin else 0 if genome == leader else 99
        return 1 + gap / 100, 1 + gap / 200, gap / 100 - 1

    tried = climb(scores_of, 1500, [leader, FIRST])
    assert min(scores_of(genome)[0] for genome in tried) < 1
