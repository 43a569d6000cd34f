"""The production search and its rivals. Each yields the distinct wirings that it scores."""

import math
import time
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator
from functools import partial
from itertools import islice, repeat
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
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import LiveFront
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.rivals import rivals_of
from fabricsearch.search.task import Task
from fabricsearch.search.tuning import TUNED, Tuning
from fabricsearch.simulate.result import NO_FRONT, Result

POPULATION = 100
PROPOSALS_AN_EVALUATION = 10
"""pymoo stops after this many times the budget, repeats and unbuildable vectors included."""
MOST_BULK = 1.25
"""Like the search, rivals are kept from sprawling wirings, which are slow and seldom good."""
SERVED_IN_FLIGHT = 4000
FAMILIES_A_BUDGET = 8
_BATCH = 1000


class Setting(NamedTuple):
    """What a method runs on."""

    campaign: Campaign
    space: Space
    scorer: Scorer
    budget: int
    seed: int
    tuning: Tuning = TUNED
    deadline: float = math.inf
    """On the monotonic clock."""
    explorers: list[Explorer] | None = None
    """If given, it collects those that the method makes."""
    fine: bool = False
    """Whether `served` also makes its re-checks."""


Evaluations = Iterator[tuple[Result, float]]
"""Results, each with its CPU time."""
Bounds = list[tuple[int, int]]
Decoder = Callable[[list[int]], Design | float]
"""It gives a vector's design, or a violation above 1."""


def production(setting: Setting) -> Evaluations:
    """The production search, with up to 1,000 in flight."""
    return Cluster(setting.scorer, workers=1000).run(_explorer(setting))


def even_times(setting: Setting) -> Evaluations:
    """The same, but tasks end in the order that they began, so that no wiring gains by speed."""
    return Cluster(setting.scorer, workers=1000, even=True).run(_explorer(setting))


def unlimited(setting: Setting) -> Evaluations:
    """The production search, with as many in flight as it allows."""
    return Cluster(setting.scorer, workers=setting.budget).run(_explorer(setting))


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


def taken_over(setting: Setting) -> Evaluations:
    """Killed four times. Each successor breeds all that it may while it is told the log."""
    cluster, explorer, log = Cluster(setting.scorer, workers=1000), _explorer(setting), []
    for fifth in range(1, 5):
        for result, cpu_s in islice(cluster.run(explorer), fifth * setting.budget // 5 - len(log)):
            log.append(result)
            yield result, cpu_s
        handover, explorer = explorer.hand_over(), _explorer(setting)
        explorer.start_early(handover, len(log))
        early = []
        for result in log:
            explorer.tell(result)
            early += iter(partial(explorer.ask, fine=False), None)
        explorer.caught_up()
        for task, score in zip(early, setting.scorer.score_all(early), strict=True):
            if result := cluster.end(explorer, task, score):
                log.append(result)
                yield result, score.cpu_s
    yield from cluster.run(explorer)


def served(setting: Setting) -> Evaluations:
    """The production search, with the thousands of queued tasks of a busy service."""
    cluster = Cluster(setting.scorer, SERVED_IN_FLIGHT, fine=setting.fine, even=True)
    return cluster.run(_explorer(setting))


def unmetered(setting: Setting) -> Evaluations:
    """The same with no allowance, so that a reference holds what allowances might miss."""
    return served(setting._replace(tuning=setting.tuning._replace(least_allowance_s=1e6)))


class _OneFamily(Space):
    """The genomes that attach GPUs by the given ports, and have upper tiers or have none."""

    def __init__(self, campaign: Campaign, family: object) -> None:
        super().__init__(campaign)
        self._family = family

    def _settle(self, *arguments) -> Genome | None:
        genome = super()._settle(*arguments)
        return genome if genome and _attachment(genome) == self._family else None

    def everything(self) -> Iterator[Genome | None]:
        return repeat(None)


def _attachment(genome: Genome) -> tuple[tuple[tuple[int, int], ...], bool]:
    ports = sorted((tier.gbps, tier.copies) for tier in genome.tiers if isinstance(tier, Attached))
    return tuple(ports), len(ports) == len(genome.tiers)


def in_families(setting: Setting) -> Evaluations:
    """For references: equal shares of the budget, each spent on one way of attaching the GPUs.

    The seed chooses among those of one or two networks, and favours those with most bandwidth.
    """
    random = Random(setting.seed)
    draws = filter(None, (setting.space.draw(random) for _ in range(2000)))
    lean = [g for g in draws if len(_attachment(g)[0]) <= 2 and setting.space.bulk(g) <= MOST_BULK]
    scores = setting.scorer.screen_all(lean)
    built = Counter(_attachment(g) for g, s in zip(lean, scores, strict=True) if not s.limit)
    families = [family for family, times in built.items() if times >= 2]
    families.sort(key=lambda family: -random.uniform(1, 2) * sum(map(math.prod, family[0])))
    chosen, cluster = families[:FAMILIES_A_BUDGET], Cluster(setting.scorer, workers=1000)
    search = setting.campaign.search.model_copy(update={"start_from_known": False})
    campaign = setting.campaign.model_copy(update={"search": search})
    for family in chosen:
        space, budget = _OneFamily(campaign, family), setting.budget // len(chosen)
        yield from cluster.run(
            _explorer(setting._replace(campaign=campaign, space=space, budget=budget))
        )


def _explorer(setting: Setting, proposer: Proposer | None = None) -> Explorer:
    proposer = proposer or Proposer(setting.space, setting.seed, setting.tuning, setting.budget)
    explorer = Explorer(setting.campaign, setting.budget, proposer=proposer)
    if setting.explorers is not None:
        setting.explorers.append(explorer)
    return explorer


def random_search(setting: Setting) -> Evaluations:
    """The production search's own random draws, and nothing else."""
    random = Random(setting.seed)
    draws = (setting.space.draw(random) for _ in range(200 * setting.budget))
    lean = (genome for genome in draws if genome and setting.space.bulk(genome) <= MOST_BULK)
    return _score_all(setting, lean, _Book(setting.scorer, drops_beaten=True))


def enumeration(setting: Setting) -> Evaluations:
    """Every genome of the space."""
    return _score_all(setting, filter(None, setting.space.everything()), _Book(setting.scorer))


def textbook(setting: Setting) -> Evaluations:
    """Every textbook build that fits."""
    designs = dict.fromkeys(build.candidate.design for build in baselines(setting.campaign))
    tasks = [Task("screen", design) for design in designs]
    for task, score in zip(tasks, setting.scorer.score_all(tasks), strict=True):
        if not score.limit:
            yield score.result(task), score.cpu_s


class _Book:
    """A rival's scores. Its slow wirings are given up by the same rules as the search's."""

    def __init__(self, scorer: Scorer, drops_beaten: bool = False) -> None:
        self.scores: dict[Design, Score] = {}
        self._scorer = scorer
        self._drops_beaten = drops_beaten
        self._keys: set[str] = set()
        self._front = LiveFront()

    def screen(self, designs: Iterable[Design]) -> Evaluations:
        """Score the new designs, and yield the new wirings among them."""
        new = [design for design in dict.fromkeys(designs) if design not in self.scores]
        rivals = (self._drops_beaten and rivals_of(self._front.points())) or NO_FRONT
        for design, score in zip(new, self._scorer.screen_all(new, rivals), strict=True):
            self.scores[design] = score
            if not score.limit and score.key not in self._keys:
                self._keys.add(score.key)
                self._front.add(result := score.result(Task("screen", design)))
                yield result, score.cpu_s


def _score_all(setting: Setting, designs: Iterator[Design], book: _Book) -> Evaluations:
    while time.monotonic() < setting.deadline and (batch := list(islice(designs, _BATCH))):
        yield from book.screen(batch)


def pymoo_on_genome(setting: Setting) -> Evaluations:
    """Stock NSGA-II on our genome, with our snapping."""
    return _pymoo(setting, *_flat_genome(setting))


def _flat_genome(setting: Setting) -> tuple[Bounds, Decoder]:
    ports = max(n for switch in setting.campaign.hardware.switches for n in switch.ports.values())
    encoding = FlatEncoding(setting.space, ports)

    def decode(vector: list[int]) -> Design | float:
        if (genome := encoding.decode(vector)) is None:
            return 8.0
        sprawl = setting.space.bulk(genome) / MOST_BULK
        return 1 + math.log2(sprawl) if sprawl > 1 else genome

    return encoding.bounds, decode


def pymoo_on_raw(setting: Setting) -> Evaluations:
    """Stock NSGA-II on the paper's encoding, led to buildable wirings by a graded constraint."""
    encoding = RawEncoding(setting.campaign)

    def decode(vector: list[int]) -> Design | float:
        wiring = encoding.decode(vector)
        sprawl = max(1, encoding.bulk(wiring) / MOST_BULK)
        overload = encoding.overload(wiring) + math.log2(sprawl)
        return 1 + overload if overload else wiring

    return _pymoo(setting, encoding.bounds, decode)


def _pymoo(setting: Setting, bounds: Bounds, decode: Decoder) -> Evaluations:
    """Repeats and violations cost no budget."""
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
    book = _Book(setting.scorer, drops_beaten=True)
    for _ in range(PROPOSALS_AN_EVALUATION * setting.budget // POPULATION):
        if time.monotonic() > setting.deadline:
            return
        children = algorithm.ask()
        decoded = [decode(vector) for vector in children.get("X").astype(int).tolist()]
        rows = yield from _rows(book, decoded)
        algorithm.tell(infills=children.set("F", rows[:, :3], "G", rows[:, 3:]))


def optuna_on_genome(sampler: str, at_once: int, setting: Setting) -> Evaluations:
    """One of Optuna's samplers with its defaults, on our genome and with our snapping."""
    import optuna

    optuna.logging.set_verbosity(optuna.logging.WARNING)
    (bounds, decode), book = _flat_genome(setting), _Book(setting.scorer, drops_beaten=True)
    study = optuna.create_study(
        directions=["minimize"] * 3, sampler=getattr(optuna.samplers, sampler)(seed=setting.seed)
    )
    for _ in range(PROPOSALS_AN_EVALUATION * setting.budget // at_once):
        if time.monotonic() > setting.deadline:
            return
        trials = [study.ask() for _ in range(at_once)]
        vectors = [[t.suggest_int(str(n), *each) for n, each in enumerate(bounds)] for t in trials]
        rows = yield from _rows(book, list(map(decode, vectors)))
        for trial, (*objectives, violation) in zip(trials, rows.tolist(), strict=True):
            trial.set_constraint("buildable", violation)
            study.tell(trial, objectives)


def _rows(
    book: _Book, decoded: list[Design | float]
) -> Generator[tuple[Result, float], None, np.ndarray]:
    """Yields the new wirings, and returns a row for each of the decoded."""
    yield from book.screen(item for item in decoded if not isinstance(item, float))
    return np.array([_row(d if isinstance(d, float) else book.scores[d]) for d in decoded])


def _row(outcome: Score | float) -> tuple[float, float, float, float]:
    """Three objectives on the scales of a match, and the violation."""
    if isinstance(outcome, float):
        return 0, 0, 0, outcome
    if outcome.limit:
        return 0, 0, 0, 1
    return np.log(outcome.cost), np.log(outcome.step_time_s), -outcome.resilience, 0


METHODS: dict[str, Callable[[Setting], Evaluations]] = {
    "production": production,
    "even-times": even_times,
    "unlimited": unlimited,
    "one-at-a-time": one_at_a_time,
    "resumed": resumed,
    "taken-over": taken_over,
    "served": served,
    "unmetered": unmetered,
    "in-families": in_families,
    "random": random_search,
    "pymoo-genome": pymoo_on_genome,
    "pymoo-raw": pymoo_on_raw,
    "optuna-nsga2": partial(optuna_on_genome, "NSGAIISampler", 50),
    "optuna-tpe": partial(optuna_on_genome, "TPESampler", 4),
    "enumeration": enumeration,
    "textbook": textbook,
}
