"""A surrogate model: learn from a campaign's results which genomes may extend its front.

It only orders candidates. No score, bound or verdict depends on it.
"""

from collections import deque
from enum import IntEnum
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import moocore
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.features import LOG_COST, PARTS, WIDTH, Features
from fabricsearch.search.front import Point, point_of
from fabricsearch.search.match import MATCH
from fabricsearch.search.perceptron import Perceptron, Rows
from fabricsearch.search.tuning import Tuning
from fabricsearch.simulate.result import BestCase, Result

_MEANS, _SPREADS, _WORK, _REFUSAL = slice(0, 4), slice(4, 8), 8, 9
"""The outputs: a median and a spread for each of three scores and for the nearness to the front,
the log of the work, and the log odds of being refused."""
_BOUND_WEIGHTS = np.array([1, 0.4, 0.1, 1], np.float32)
"""Of guessing worse than a bound says. Its step is nearly exact, and its resilience is not."""
_UNSCORED_WEIGHTS = (0, 0, 0, 0.4)
"""A kind that is never scored must count as distant, or it would stay uncertain and so hopeful."""
_TOLERANCES = np.array(MATCH, np.float32)
_COST_SCALE, _STEP_SCALE, _FRAGILITY_SCALE = 10, 5, 4
"""These bring each score's usual range to about 1."""
_WORK_UNIT_S = 0.01
_WIDTHS, _RATE, _BATCH = (WIDTH, 96, 64, 48, _REFUSAL + 1), 0.002, 128
_PARAMETERS = sum((inputs + 1) * outputs for inputs, outputs in pairwise(_WIDTHS))
_LEAST_SCORED, _FIRST_TRAINING = 512, 16_384
_MOST_EXAMPLES = 1 << 15
_RELABEL, _GAPS_AT_ONCE = 6, 64
"""An example's nearness to the front is worked out again at one draw in so many."""
_NEW_WEIGHT, _NEAR_WEIGHT = 12, 4
"""An example that is new, or on the front, is drawn so much more often than a distant one."""
_LEAST_GAP, _UNSCORED_GAP, _MOST_GAP, _PART_GAP, _GRAIN, _BREADTH = 0.3, 3, 10, 0.05, 0.125, 0.1
"""In tolerances. A part that does nothing must leave a wiring a little behind the front."""
_ABSURD = 1e30
_MOST_LEAD = 3.5
"""A larger one is a sign of ignorance."""


class Ending(IntEnum):
    """How a proposal ended. Only the first two have scores."""

    SCREEN = 0
    BOUND = 1
    GIVEN_UP = 2
    REFUSED = 3


class Example(NamedTuple):
    """What was learned of a genome. Its work is in seconds."""

    genome: Genome
    ending: Ending
    scores: Point = (1, 1, 0)
    work_s: float | None = None

    @classmethod
    def saved(cls, genome: Genome, result: Result, doubt: float) -> "Example | None":
        """None if it has no scores."""
        if not (point := point_of(result)):
            return None
        if result.stage != "bound":
            return cls(genome, Ending.SCREEN, point)
        return cls._of_bound(genome, point, doubt)

    @classmethod
    def _of_bound(cls, genome: Genome, point: Point, doubt: float) -> "Example":
        """Most bounds seem just behind the front, where they stopped."""
        cost, step_time_s, fragility = point
        step_time_s *= 1 + doubt * MATCH.step_time / 4
        frailer = max(fragility, min(0, fragility + doubt * MATCH.resilience))
        return cls(genome, Ending.BOUND, (cost, step_time_s, frailer))

    @classmethod
    def unsaved(
        cls, genome: Genome, limit: str, best_case: BestCase | None, doubt: float
    ) -> "Example":
        """Of a proposal that ended at that limit, or as a duplicate. A near tie is like a bound."""
        if best_case and best_case.is_near_tie:
            point = best_case.cost, best_case.step_time_s, -best_case.resilience
            if min(point[:2]) >= 0 and max(map(abs, point)) < _ABSURD:  # It is a worker's word.
                return cls._of_bound(genome, point, doubt)
        ending = Ending.GIVEN_UP if limit in ("effort", "beaten") else Ending.REFUSED
        return cls(genome, ending, work_s=best_case.work_s if best_case else None)


class Timings:
    """The processor time that proposals took, which is reported apart from how they ended."""

    def __init__(self) -> None:
        self._seconds: dict[Genome, float] = {}

    def note(self, genome: Genome, cpu_s: float) -> None:
        if len(self._seconds) >= _MOST_EXAMPLES:  # These came after their examples had gone.
            self._seconds.clear()
        self._seconds[genome] = cpu_s

    def add_to(self, example: Example) -> Example:
        """A wiring that was put off also has the work that is forecast for it."""
        genome, ending, scores, work_s = example
        if (cpu_s := self._seconds.pop(genome, None)) is None:
            return example
        return Example(genome, ending, scores, cpu_s + (work_s or 0))


class Lesson(Struct, frozen=True):
    """All that a trained surrogate predicts from. It comes from a worker, so it is checked."""

    parameters: bytes
    """In half precision."""
    scales: bytes
    """Each feature's centre and scale, and then the first step, the fastest and the usual work."""
    front: bytes

    def __post_init__(self) -> None:
        parameters, scales, front = self.arrays()
        if (len(parameters), len(scales)) != (_PARAMETERS, 2 * WIDTH + 3) or not len(front):
            raise ValueError("the lesson is of another surrogate")
        if not all(np.isfinite(each).all() for each in (parameters, scales, front)):
            raise ValueError("the lesson is not finite")

    def arrays(self) -> tuple[Rows, Rows, Rows]:
        """Its three fields, as numbers."""
        parameters, scales = (
            np.frombuffer(self.parameters, "<f2"),
            np.frombuffer(self.scales, "<f4"),
        )
        return parameters, scales, np.frombuffer(self.front, "<f4").reshape(-1, 3)


class Surrogate:
    """Examples keep their scores, and their nearness is worked out again as the front moves.

    A divided search trains one, and each of its copies has a pupil, which only takes lessons.
    """

    def __init__(self, features: Features, tuning: Tuning, random: np.random.Generator) -> None:
        self._features, self._tuning, self._random = features, tuning, random
        self._net = Perceptron(_WIDTHS, random)
        self._news: deque[Example] = deque(maxlen=_MOST_EXAMPLES // 2)
        self._rows = np.empty((_MOST_EXAMPLES, WIDTH), np.float32)
        self._scores = np.empty((_MOST_EXAMPLES, 3), np.float32)
        """The logs of cost and step time, and the fragility."""
        self._endings = np.empty(_MOST_EXAMPLES, np.int8)
        self._labels = np.empty((_MOST_EXAMPLES, 5), np.float32)
        """The four medians as it learns them, and the log of the work."""
        self._log_works = self._labels[:, 4]
        self._usual_work = 0.0
        self._weights = np.zeros(_MOST_EXAMPLES)
        self._front = np.empty((0, 3), np.float32)
        self._count = self._scored = 0
        self.is_pupil, self.timings = False, Timings()
        self.edition = 0
        """It rises whenever the predictions may have changed, and is 0 until there are any."""

    @property
    def is_ready(self) -> bool:
        """Whether it can predict, at least after `train`."""
        return self.edition > 0 or self._scored >= _LEAST_SCORED

    def tell(self, example: Example) -> None:
        """Take in how a proposal ended."""
        if not self.is_pupil:
            self._news.append(example)
            self._scored += example.ending <= Ending.BOUND

    def lesson(self) -> Lesson | None:
        """What it has learned, if it has been trained."""
        if not self.edition:
            return None
        scales = self._centre, self._scale, (self._first_step, self._fastest, self._usual_work)
        return Lesson(
            self._net.parameters.astype("<f2").tobytes(),
            np.concatenate(scales).astype("<f4").tobytes(),
            self._front.astype("<f4").tobytes(),
        )

    def take(self, lesson: Lesson) -> None:
        """Predict as the one that gave it did, and train on from there."""
        parameters, scales, self._front = lesson.arrays()
        self._net.adopt(parameters)
        self._centre, self._scale = scales[:-3].reshape(2, -1)
        self._first_step, self._fastest, self._usual_work = scales[-3:].tolist()
        self.edition += 1

    def train(self, examples: int) -> None:
        """On about so many of those that it has been told, once it is ready."""
        if not (self.is_ready and (self._news or self._count)):
            return
        if self._news:
            self._file_news()
        examples = examples if self.edition else max(examples, _FIRST_TRAINING)
        self.edition += 1
        edges = np.cumsum(self._weights[: self._count])
        luck = np.sort(self._random.random(max(1, examples // _BATCH) * _BATCH))
        drawn = self._random.permutation(np.searchsorted(edges, luck * edges[-1]))
        is_due = (self._weights[drawn] == _NEW_WEIGHT) | (np.arange(len(drawn)) % _RELABEL == 0)
        self._label(np.unique(drawn[is_due]))
        for batch in drawn.reshape(-1, _BATCH):
            slope_of = partial(_slopes, self._labels[batch], self._endings[batch])
            self._net.train(self._standard(self._rows[batch]), slope_of, _RATE)

    def errors(self, rows: Rows, points: Rows) -> Rows:
        """What it must add to its four medians to get those of wirings that have these scores."""
        medians, _ = self._medians(_with_logs(points), rows, np.False_)
        return np.asarray(medians - self._net.predict(self._standard(rows))[:, _MEANS])

    def promise(self, rows: Rows, tuning: Tuning, errors: Rows | float = 0) -> Rows:
        """For each, roughly the log odds that the front will not match it, but for a constant.

        It errs alike on a wiring and its neighbours, so the `errors` on their mothers correct it.
        """
        outputs = self._net.predict(self._standard(rows))
        means, spreads = outputs[:, _MEANS] + errors, _spreads(outputs)
        hoped = self._decoded(means - tuning.optimism * spreads, rows)
        lead = np.minimum(_MOST_LEAD, -self._gaps(self._in_tolerances(hoped, rows)))
        nearness = means[:, 3] + tuning.optimism * spreads[:, 3]
        work, refused = np.logaddexp(0, outputs[:, _WORK:] - (self._usual_work, 0)).T
        slowness = (2 * (means[:, 1] - self._fastest)).clip(0, tuning.most_slowness)
        fears = tuning.work_fear * work + refused + tuning.slow_fear * slowness
        return np.asarray(tuning.nearness * nearness + np.arcsinh(lead) - fears)

    def _file_news(self) -> None:
        news = map(self.timings.add_to, self._news)
        genomes, told_endings, points, works_s = zip(*news, strict=True)
        self._news.clear()
        rows, scores = self._features.of(genomes), _with_logs(np.array(points, np.float32))
        is_scored = (endings := np.array(told_endings)) <= Ending.BOUND
        if not self.edition:
            self._centre, self._scale = rows.mean(axis=0), 1 / (rows.std(axis=0) + 0.15)
            self._first_step, self._fastest = scores[is_scored, 1].min(), 0.0
        places = self._make_room(len(rows))
        self._rows[places], self._scores[places], self._endings[places] = rows, scores, endings
        self._weights[places] = _NEW_WEIGHT
        self._log_works[places] = np.log(np.array(works_s, np.float32) / _WORK_UNIT_S + 0.1)
        if len(known := (works := self._log_works[: self._count])[np.isfinite(works)]):
            self._usual_work = float(np.median(known))
        self._fastest = self._encoded(scores, rows)[1][is_scored].min(initial=self._fastest)
        front = np.concatenate([self._front, self._in_tolerances(scores, rows)[is_scored]])
        self._front = front[moocore.is_nondominated(front // _GRAIN)]

    def _label(self, places: NDArray[np.intp]) -> None:
        rows, scores = self._rows[places, : PARTS + 1], self._scores[places]
        is_unscored = self._endings[places] > Ending.BOUND
        self._labels[places, :4], gaps = self._medians(scores, rows, is_unscored)
        self._weights[places] = 1 + _NEAR_WEIGHT / (1 + gaps) ** 2

    def _medians(
        self, scores: Rows, rows: Rows, is_unscored: NDArray[np.bool_] | np.bool_
    ) -> tuple[Rows, Rows]:
        """Those that it should give for these scores, and their gaps to the front."""
        gaps = self._gaps(self._in_tolerances(scores, rows)).clip(0, _MOST_GAP)
        gaps[is_unscored] = _UNSCORED_GAP
        return np.column_stack([*self._encoded(scores, rows), -np.log(_LEAST_GAP + gaps)]), gaps

    def _make_room(self, count: int) -> NDArray[np.intp]:
        """The places for so many examples. Once all are taken, distant ones tend to go first."""
        first, self._count = self._count, min(_MOST_EXAMPLES, self._count + count)
        if first + count == self._count:
            return np.arange(first, self._count)
        luck = self._weights * self._random.exponential(size=_MOST_EXAMPLES) ** 0.3
        return np.argpartition(luck, count)[:count]

    def _standard(self, rows: Rows) -> Rows:
        return np.asarray((rows - self._centre) * self._scale)

    def _encoded(self, scores: Rows, rows: Rows) -> tuple[Rows, Rows, Rows]:
        """As it learns them: the error of the rough cost, and the fastest steps most finely."""
        cost, step, fragility = scores.T
        return (
            _COST_SCALE * (cost - rows[:, LOG_COST]),
            np.arcsinh(_STEP_SCALE * (step - self._first_step)),
            _FRAGILITY_SCALE * fragility,
        )

    def _decoded(self, outputs: Rows, rows: Rows) -> Rows:
        cost = outputs[:, 0] / _COST_SCALE + rows[:, LOG_COST]
        step = np.sinh(outputs[:, 1].clip(-6, 6)) / _STEP_SCALE + self._first_step
        return np.column_stack([cost, step, outputs[:, 2] / _FRAGILITY_SCALE])

    def _in_tolerances(self, scores: Rows, rows: Rows) -> Rows:
        """As in the archive, cost is also charged to the other two."""
        points = scores / _TOLERANCES
        points[:, 1:] += self._tuning.thrift * points[:, :1]
        return np.asarray(points + _PART_GAP * rows[:, PARTS, None])

    def _gaps(self, points: Rows) -> Rows:
        """`Archive.gap`, for many points and against a thinned front."""
        front, nearest = np.ascontiguousarray(self._front.T), np.empty(len(points), np.intp)
        for start in range(0, len(points), _GAPS_AT_ONCE):
            some = points[start : start + _GAPS_AT_ONCE]
            least = some[:, :1] - front[0]
            for axis in (1, 2):
                np.minimum(least, some[:, axis, None] - front[axis], out=least)
            nearest[start : start + len(some)] = least.argmax(axis=1)
        behind = np.ascontiguousarray((points - self._front[nearest]).T)
        return np.asarray(behind.min(axis=0) + _BREADTH * np.sqrt(behind.sum(axis=0).clip(0)))


def _with_logs(points: Rows) -> Rows:
    return np.column_stack([np.log(points[:, :2] + 1e-9), points[:, 2]])


def _spreads(outputs: Rows) -> Rows:
    return np.asarray(np.exp((outputs[:, _SPREADS] - 1.5).clip(-5, 0.5)))


def _slopes(labels: Rows, endings: NDArray[np.int8], outputs: Rows) -> Rows:
    """Of the logistic loss for the odds, and of softened Laplace likelihoods for the rest."""
    labels, works, ending = labels[:, :4], labels[:, 4], endings[:, None]
    errors, spreads = outputs[:, _MEANS] - labels, _spreads(outputs)
    weights = np.where((errors > 0) & (ending == Ending.BOUND), _BOUND_WEIGHTS, 1)
    weights[endings > Ending.BOUND] = _UNSCORED_WEIGHTS
    slopes, misses = np.empty_like(outputs), errors / spreads
    slopes[:, _MEANS] = weights * (3 * misses).clip(-1, 1) / np.sqrt(spreads)
    slopes[:, _SPREADS] = 0.3 * np.maximum(-4, (weights > 0) - weights * abs(misses))
    slopes[:, _WORK] = np.where(np.isnan(works), 0, 2 * (outputs[:, _WORK] - works)).clip(-3, 3)
    slopes[:, _REFUSAL] = 1 + np.tanh(outputs[:, _REFUSAL] / 2) - 2 * (endings == Ending.REFUSED)
    return slopes
