"""The surrogate learns what pays, and its choice is spread over what it knows nothing of."""

from functools import cache
from itertools import product
from random import Random

import numpy as np
import pytest
from msgspec import DecodeError, msgpack, structs

from benchmarks.search.suite import SUITE
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.features import LOG_COST, PARTS, PODS, WIDTH, Features
from fabricsearch.search.niches import Parent
from fabricsearch.search.perceptron import Perceptron
from fabricsearch.search.preselection import ROUND, Candidate, Preselection
from fabricsearch.search.stir import Stir
from fabricsearch.search.surrogate import Ending, Example, Lesson
from fabricsearch.search.tuning import TUNED
from fabricsearch.simulate.result import BestCase
from tests.search.world import small_campaign

SPACE = Space(small_campaign(gpus=1024, ports=128))
LEAVES = Attached(400, 14, 2, 4)
ALIKE = [Genome((LEAVES, Upper(0, 400, up, n))) for up in range(2, 26) for n in range(1, up)]


@cache
def genomes():
    genes = list(product(range(20, 64), (1, 2, 4, 8), range(2, 26)))
    Random(1).shuffle(genes)
    return [Genome((Attached(400, g, 2, s), Upper(0, 400, up, up))) for g, s, up in genes]


def examples(some, slower=1):
    """They are quick only on four rails."""
    found = []
    for genome, row in zip(some, Features(SPACE).of(some), strict=True):
        leaves, top = genome.tiers
        step_s = (1 + leaves.group / top.uplinks / 20) * (slower if leaves.stride == 4 else 1.3)
        scores = np.exp(row[LOG_COST]), step_s, -1 / step_s
        found.append(Example(genome, Ending.SCREEN, scores, 0.01))
    return found


def taught(drop=lambda _: None, tuning=TUNED, **wide):
    """`wide` changes its examples of many uplinks."""
    pool = Preselection(SPACE, tuning, 1, drop)
    for each in examples(genomes()[:2000]):
        pool.surrogate.tell(each._replace(**wide) if each.genome.tiers[1].uplinks > 17 else each)
    return pool


def chosen(pool, candidates):
    for genome in candidates:
        pool.add(Candidate(genome, "children"))
    return [pool.take().genome for _ in range(ROUND)]


def test_a_perceptron_learns_what_no_line_fits():
    random = np.random.default_rng(1)
    net, inputs = Perceptron((2, 24, 24, 1), random), random.uniform(-1, 1, (256, 2)).astype("f4")
    wanted = inputs[:, :1] * inputs[:, 1:]
    for _ in range(400):
        net.train(inputs, lambda outputs: outputs - wanted, 0.005)
    assert (net.predict(inputs) - wanted).std() < wanted.std() / 10


@pytest.mark.parametrize("name", ["enumerated", "288-forwarding", "2048-two-cards"])
def test_any_genome_has_finite_features_and_about_its_cost(name):
    campaign, random = SUITE[name].load(), Random(1)
    space, errors = Space(campaign), []
    drawn = list(filter(None, (space.draw(random) for _ in range(500))))
    rows = Features(space).of(drawn)
    assert rows.shape == (len(drawn), WIDTH) and np.isfinite(rows).all()
    for genome, row in zip(drawn[:80], rows, strict=False):
        try:
            errors.append(abs(np.log(assemble(genome, campaign).bill.cost) - row[LOG_COST]))
        except Unbuildable:
            continue
    assert len(errors) > 5 and np.median(errors) < 0.5


def test_the_named_columns_hold_parts_and_pods():
    tiers = Attached(400, 32), Upper(0, 400, 8, 8, pod_size=8), Upper(1, 400, 8, 1, planes=8)
    [row] = Features(SPACE).of([Genome(tiers)])
    assert (row[PARTS], 2 ** row[PODS]) == (3, 4)


def test_candidates_like_the_front_come_first():
    first = chosen(taught(), genomes()[2000:])
    assert sum(genome.tiers[0].stride == 4 for genome in first) > 0.7 * ROUND


@pytest.mark.parametrize("fate", [{"work_s": 1}, {"ending": Ending.REFUSED}])
def test_candidates_like_those_that_were_slow_or_refused_come_last(fate):
    usual, wary = (chosen(pool, genomes()[2000:]) for pool in (taught(), taught(**fate)))
    wide = [sum(genome.tiers[1].uplinks > 17 for genome in some) for some in (usual, wary)]
    assert wide[1] < wide[0] / 3


@pytest.mark.parametrize(
    ("tuning", "is_known"),
    [(TUNED._replace(optimism=1.8, nearness=1, work_fear=1.3), False), (TUNED, True)],
    ids=["strange to a wary surrogate", "known to be slow"],
)
def test_a_shape_that_is_often_bred_is_tried_though_it_promises_little(tuning, is_known):
    """By the other examples' law it would lead the front, so a bold surrogate must see it fail."""
    pools = taught(tuning=tuning), taught(tuning=tuning._replace(novelty=0))
    for pool, example in product(pools, examples(ALIKE[::6], slower=1.1) * is_known):
        pool.surrogate.tell(example)
    firsts = (chosen(pool, [*genomes()[2000:], *ALIKE]) for pool in pools)
    bold, plain = (sum(genome.tiers[0] == LEAVES for genome in first) for first in firsts)
    assert plain < bold < 10


def test_candidates_of_a_move_that_has_been_paying_come_sooner():
    def doubtful_ones(record):
        pool = taught()
        for genome in genomes()[2000:]:
            pool.add(Candidate(genome, "neighbours", 0, record * (genome.tiers[0].stride == 2)))
        return sum(pool.take().genome.tiers[0].stride == 2 for _ in range(ROUND))

    assert doubtful_ones(3) > 2 * doubtful_ones(0)


def test_the_stir_falls_as_finds_age_and_only_a_run_of_new_ones_restores_it():
    stir = Stir()
    for spent in range(1000, 11_000, 100):
        stir.tell(-1, spent)
    assert (stir.at(11_000), stir.at(28_500)) == (1, 0.25)
    for gap in [-0.1] * 100 + [-1]:
        stir.tell(gap, 28_500)
    assert stir.at(28_500) < 0.3
    for _ in range(24):
        stir.tell(-1, 28_500)
    assert stir.at(30_000) == 1


def test_few_tries_of_a_strange_shape_go_to_wirings_that_are_beaten():
    others = np.array([each.scores for each in examples(genomes())])
    tried = [each for each in chosen(taught(), [*genomes()[2000:], *ALIKE]) if each in ALIKE]
    beaten = sum((others <= each.scores).all(axis=1).any() for each in examples(tried))
    assert beaten < min(10, len(tried))


def test_wirings_like_those_that_took_long_come_last():
    usual, wary = taught(work_s=None), taught(work_s=None)
    for genome in genomes()[:2000]:
        wary.surrogate.timings.note(genome, 1 if genome.tiers[1].uplinks > 17 else 0)
    firsts = (chosen(pool, genomes()[2000:]) for pool in (usual, wary))
    wide = [sum(genome.tiers[1].uplinks > 17 for genome in some) for some in firsts]
    assert wide[1] < wide[0] / 3


def test_a_pupil_promises_what_its_teacher_does():
    teacher, pupil = taught().surrogate, Preselection(SPACE, TUNED, 2).surrogate
    assert teacher.lesson() is None and not pupil.is_ready
    teacher.train(1000)
    pupil.take(msgpack.decode(msgpack.encode(teacher.lesson()), type=Lesson))
    rows = Features(SPACE).of(genomes()[2000:])
    errors = abs(pupil.promise(rows, TUNED) - teacher.promise(rows, TUNED))
    assert pupil.is_ready and np.quantile(errors, 0.99) < 0.05


@pytest.mark.parametrize("field", ["parameters", "scales", "front"])
@pytest.mark.parametrize("damage", [lambda b: b[:-1], lambda _: b"", lambda b: b"\xff" * len(b)])
def test_a_meaningless_lesson_is_malformed(field, damage):
    (teacher := taught().surrogate).train(1)
    lesson = structs.asdict(teacher.lesson())
    with pytest.raises(DecodeError):
        msgpack.decode(msgpack.encode(lesson | {field: damage(lesson[field])}), type=Lesson)


def test_every_candidate_is_chosen_once_or_dropped_or_still_waits():
    pool = taught((dropped := []).append)
    taken = chosen(pool, genomes() * 2) + [each.genome for each in iter(pool.take, None)]
    assert dropped and len({*taken, *dropped}) == len(taken) + len(dropped)
    assert 0 <= len(genomes()) - len(taken) - len(dropped) < 2 * ROUND


@pytest.mark.parametrize(
    ("cost", "is_near_tie", "ending"),
    [(9, True, Ending.BOUND), (9, False, Ending.GIVEN_UP), (-9, True, Ending.GIVEN_UP)],
)
def test_only_a_sane_near_tie_that_was_put_off_teaches_its_scores(cost, is_near_tie, ending):
    example = Example.unsaved(ALIKE[0], "effort", BestCase(cost, 2, 0.5, 1, is_near_tie), doubt=0)
    assert example.ending == ending
    assert (example.scores == (cost, 2, -0.5)) == (ending == Ending.BOUND)


@pytest.mark.parametrize("slower", [0.7, 1.4])
def test_a_mother_that_it_misjudges_moves_her_neighbours_with_her(slower):
    pool, [mother] = taught(), examples(genomes()[2000:2001])
    cost, step_s, _ = mother.scores
    parent = Parent(mother.genome, (0, 0, 0), 0, (cost, slower * step_s, -1 / step_s / slower))
    hers, others = set(genomes()[2001::2]), genomes()[2002::2]
    for genome in genomes()[2001::2]:
        pool.add(Candidate(genome, "children", mother=parent))
    share = len(hers.intersection(chosen(pool, others))) / ROUND
    assert share > 0.75 if slower < 1 else share < 0.25
