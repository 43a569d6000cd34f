"""The production search and its rivals. Each yields the distinct wirings that it scores."""

from collections.abc import Callable, Iterator
from itertools import islice
from random import Random
from typing import NamedTuple

import numpy as np

from benchmarks.search.drive import Cluster
from benchmarks.search.flat import FlatEncoding
from benchmarks.search.raw import RawEncoding
from benchmarks.search.scorer import Score, Scorer
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.task import Task
from fabricsearch.search.tuning import TUNED, Tuning
from fabricsearch.simulate.result import Result

POPULATION = 100
PROPOSALS_AN_EVALUATION = 5
"""pymoo stops after this many times the budget, repeats and unbuildable vectors included."""


class Setting(NamedTuple):
    """What a method runs on."""

    campaign: Campaign
    space: Space
    scorer: Scorer
    budget: int
    seed: int
    tuning: Tuning = TUNED


Evaluations = Iterator[tuple[Result, float]]
"""Results, each with its CPU time."""


def production(setting: Setting) -> Evaluations:
    """The production search, with as many in flight as it allows."""
    return Cluster(setting.scorer, workers=1000).run(_explorer(setting))


def one_at_a_time(setting: Setting) -> Evaluations:
    """The production search, told each result before it is asked for the next."""
    return Cluster(setting.scorer, workers=1).run(_explorer(setting))


def resumed(setting: Setting) -> Evaluations:
    """The production search, killed halfway and rebuilt from its saved results."""
    cluster = Cluster(setting.scorer, workers=1000)
    successor = _explorer(setting)
    for result, cpu_s in islice(cluster.run(_explorer(setting)), setting.budget // 2):
        successor.tell(result)
        yield result, cpu_s
    yield from cluster.run(successor)


def _explorer(setting: Setting) -> Explorer:
    proposer = Proposer(setting.space, setting.seed, setting.tuning)
    return Explorer(setting.campaign, setting.budget, proposer=proposer)


def random_search(setting: Setting) -> Evaluations:
    """The production search's own random draws, and nothing else."""
    random = Random(setting.seed)
    draws = (setting.space.draw(random) for _ in range(20 * setting.budget))
    return _score_all(setting, filter(None, draws))


def enumeration(setting: Setting) -> Evaluations:
    """Every genome of the space."""
    return _score_all(setting, filter(None, setting.space.everything()))


def textbook(setting: Setting) -> Evaluations:
    """Every textbook build that fits."""
    return _score_all(setting, (build.candidate.design for build in baselines(setting.campaign)))


def _score_all(setting: Setting, designs: Iterator[Design]) -> Evaluations:
    keys: set[str] = set()
    while batch := list(dict.fromkeys(islice(designs, 2000))):
        yield from _distinct(batch, setting.scorer.screen_all(batch), keys)


def _distinct(designs: list[Design], scores: list[Score], keys: set[str]) -> Evaluations:
    for design, score in zip(designs, scores, strict=True):
        if not score.limit and score.key not in keys:
            keys.add(score.key)
            yield score.result(Task("screen", design)), score.cpu_s


def pymoo_on_genome(setting: Setting) -> Evaluations:
    """Stock NSGA-II on our genome, with our snapping."""
    ports = max(n for switch in setting.campaign.hardware.switches for n in switch.ports.values())
    encoding = FlatEncoding(setting.space, ports)
    return _pymoo(setting, encoding.bounds, lambda vector: encoding.decode(vector) or 2.0)


def pymoo_on_raw(setting: Setting) -> Evaluations:
    """Stock NSGA-II on the paper's encoding, led to buildable wirings by a graded constraint."""
    encoding = RawEncoding(setting.campaign)

    def decode(vector: list[int]) -> Design | float:
        wiring = encoding.decode(vector)
        overload = encoding.overload(wiring)
        return 1 + overload if overload else encoding.cable_list(wiring)

    return _pymoo(setting, encoding.bounds, decode)


def _pymoo(
    setting: Setting, bounds: list[tuple[int, int]], decode: Callable[[list[int]], Design | float]
) -> Evaluations:
    """`decode` gives a design, or a violation above 1. Repeats and violations cost no budget."""
    from pymoo.algorithms.moo.nsga2 import NSGA2
    from pymoo.core.problem import Problem
    from pymoo.operators.crossover.sbx import SBX
    from pymoo.operators.mutation.pm import PM
    from pymoo.operators.repair.rounding import RoundingRepair
    from pymoo.operators.sampling.rnd import IntegerRandomSampling

    lowest, highest = np.array(bounds).T
    problem = Problem(len(bounds), n_obj=3, n_ieq_constr=1, xl=lowest, xu=highest, vtype=int)
    algorithm = NSGA2(
        pop_size=POPULATION,
        sampling=IntegerRandomSampling(),
        crossover=SBX(prob=1.0, eta=3.0, vtype=float, repair=RoundingRepair()),
        mutation=PM(prob=1.0, eta=3.0, vtype=float, repair=RoundingRepair()),
    ).setup(problem, seed=setting.seed)
    keys: set[str] = set()
    for _ in range(PROPOSALS_AN_EVALUATION * setting.budget // POPULATION):
        children = algorithm.ask()
        decoded = [decode(vector) for vector in children.get("X").astype(int).tolist()]
        designs = list(dict.fromkeys(item for item in decoded if not isinstance(item, float)))
        scores = dict(zip(designs, setting.scorer.screen_all(designs), strict=True))
        rows = np.array(
            [_row(item if isinstance(item, float) else scores[item]) for item in decoded]
        )
        algorithm.tell(infills=children.set("F", rows[:, :3], "G", rows[:, 3:]))
        yield from _distinct(designs, list(scores.values()), keys)


def _row(outcome: Score | float) -> tuple[float, float, float, float]:
    """Three objectives on the scales of a match, and the violation."""
    if isinstance(outcome, float):
        return 0, 0, 0, outcome
    if outcome.limit:
        return 0, 0, 0, 1
    return np.log(outcome.cost), np.log(outcome.step_time_s), -outcome.resilience, 0


METHODS: dict[str, Callable[[Setting], Evaluations]] = {
    "production": production,
    "one-at-a-time": one_at_a_time,
    "resumed": resumed,
    "random": random_search,
    "pymoo-genome": pymoo_on_genome,
    "pymoo-raw": pymoo_on_raw,
    "enumeration": enumeration,
    "textbook": textbook,
}
