"""One job on one fabric, under as many hash seeds as its error needs.

A seed is taken to one of three levels, each dearer than the one before:

1. A *sketch* hashes and paces only the transfers that a step sends a few times, on the fewest
   micro-batches. Those are long and have few flows, so they carry most of the luck.
2. *Pacing* has every transfer.
3. A *replay* gives each flow its own rate.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fabricsearch.simulate.fine.details import (
    CHECK_READS,
    FULL,
    POOLS,
    UNFOLLOWED_READS,
    choices,
    followed_at_length,
)
from fabricsearch.simulate.fine.estimates import Estimate, Level, mean, products
from fabricsearch.simulate.fine.lengths import Length, Lengths
from fabricsearch.simulate.fine.plan import COMPUTE
from fabricsearch.simulate.fine.routes.loads import RoutedJob
from fabricsearch.simulate.fine.timers import TOGETHER
from fabricsearch.simulate.fine.timing import Trial
from fabricsearch.simulate.workload.costs import Floats

SKETCHED, PACED, REPLAYED = range(3)
MOST_SEEDS = 4096
_FEW_TASKS = 8
_FIRST_SKETCHES, _FIRST_SKETCHES_SHARE = 24, 0.125
"""A run makes so many whatever its error, within this share of the work that is worth its while."""
_SKETCHES_A_SEED = 2
"""Sketches are used only if so many take less work than pacing a seed."""
_UNSEEN, _DOUBT = 0.01, 0.005
"""Of paced times, as shares of the step. See `Level.estimate`. What one more collision would cost
takes the place of the first, if it is more."""
_UNSEEN_EXPOSED = 0.12
"""In a light run, the first is at most this share of the exposed communication."""
_UNSEEN_REPLAYED = 0.5
"""As a share of the replays' correction, or of the spread of the paced times if that is less."""
_LIGHT_SLACK, _OF_SLACK = 0.005, 0.1
"""A light run of weight w is not replayed if that could take off at most 1 / sqrt(w) of the first.
Its error then gains the second, as a share of what could be taken off."""
_OF_CORRECTION, _OF_EXPOSED = 0.2, 0.015
"""The errors of a coarse replay, as shares of its correction of pacing and, if it has an
all-to-all, of exposed communication. Pools can hide the same collisions of those as pacing does,
and then correct nothing."""
_FOLLOWED_FROM = 0.01
"""A light replay that follows no flows, or has fewer micro-batches, may be wrong by a quarter of
its correction. It is made again more closely if that correction is this share of the score."""
_CHECKED_FROM = 0.005
"""A check moves a job by at most about a tenth of what a replay could take off pacing. None is
made unless that is this share of the score."""
_MATTERS = 0.001
"""An error from short cuts is worth a long check from this share of the score."""


class Aim(NamedTuple):
    """The target for a score's relative standard error."""

    error: float
    """A run of weight w may have 1 / sqrt(w) of this."""
    worth_s: float
    """No seed is run that would take longer than this to remove so much error, at its rate."""
    most_s: float
    """Of work on a run's further seeds."""
    least_replays: int = 1
    """Within its work. A lone replay that corrects nothing by chance would ask for no other."""


class Run:
    """It starts with one paced seed."""

    def __init__(
        self,
        lengths: Lengths,
        job: RoutedJob,
        first_seed: int,
        weight: float,
        effort: float = FULL,
        is_replayed: bool = True,
        is_named: bool = True,
    ) -> None:
        """The first seed's flows must be named if it is replayed, or held against one that is."""
        self._lengths, self._job, self._first_seed, self._weight = lengths, job, first_seed, weight
        self._effort, self._choices = effort, choices(lengths, job.transfers, effort)
        self._doubt = self._unreplayed = 0.0
        self._is_named = is_named
        self.check = 0.0
        """The first seed's time in a much closer replay over that in the usual one, or 0."""
        self._first = first = Trial(lengths, job, first_seed, effort, named=is_named)
        self.levels, self._seeds, self._spent_s = (Level(), Level(), Level()), 1, 0.0
        paced_s, self._wanted = first.paced_s(is_replayed), _seldom_sent(lengths, job)
        self.levels[PACED].add(paced_s, 0.0, first.work_s)
        exposed = 1 - lengths.least_s / paced_s if effort < FULL else 1.0
        self._unseen = min(_UNSEEN, _UNSEEN_EXPOSED * exposed) if job.hashed_hops.any() else 0.0
        self._collision_s = first.collision_s(self._wanted, repeats=False)
        self._often_s = first.collision_s(~self._wanted, repeats=True)
        self._sketch_s = first.likely_s(lengths.halvings[-1].plan, self._wanted)
        self._alone_s, self._latency_s = first.pacer.contention.alone_s, first.pacer.loads.latency_s
        self._sketch: Lengths | None = None

    def replay_first(
        self,
        checking: float = 1.0,
        getting_on: Callable[[], None] = lambda: None,
        job_weight: float | None = None,
    ) -> None:
        """Later seeds are replayed in the same detail, or else in less.

        At full effort a coarse replay is checked, with that share of the most work. No other
        seed needs that work, so it is not counted. `job_weight` is that of all its job's runs.
        """
        trial = self._first
        del self._first  # Its loads can be large.
        slack = _LIGHT_SLACK / math.sqrt(self._weight) * (self._effort < FULL)
        replayed_s = trial.replayed_s(self._choices, slack)
        at_stake = (job_weight or self._weight) * abs(1 - replayed_s / trial.paced_s())
        if self._effort < FULL and at_stake > _FOLLOWED_FROM and trial.choice:
            replayed_s = self._followed_s(trial) or replayed_s
        self.levels[REPLAYED].add(replayed_s, trial.paced_s(), trial.work_s)
        self._doubt = trial.doubt
        if self._effort < FULL and not trial.choice:
            self._unreplayed = _OF_SLACK * trial.slack
        self._choices = self._choices[self._choices.index(trial.choice) :] if trial.choice else []
        if checking and self._effort == FULL and trial.doubt == 1 and trial.choice:
            at_stake = (job_weight or self._weight) * trial.slack
            reads = checking * CHECK_READS * (at_stake > _CHECKED_FROM)
            if trial.choice.detail.follows > POOLS:
                missed = _OF_CORRECTION * abs(1 - trial.paced_s() / replayed_s)
                reads = UNFOLLOWED_READS * ((job_weight or self._weight) * missed > _MATTERS)
            if reads and (closer_s := trial.checked_s(reads, getting_on)):
                self.check, self._doubt = closer_s / replayed_s, trial.doubt

    def _followed_s(self, trial: Trial) -> float | None:
        """The whole step's time with its flows followed, if that was not so and is affordable."""
        assert trial.choice
        if trial.choice.detail.follows <= POOLS and not trial.choice.length:
            return None
        closer, doubt = followed_at_length(self._job.transfers), trial.doubt
        replayed_s = trial.replayed_s([closer])
        if trial.choice != closer:
            trial.doubt = doubt
            return None
        self._choices = [closer, *self._choices]
        return replayed_s

    @property
    def work_s(self) -> float:
        """Counted, of all its seeds."""
        return self._spent_s + max(level.work_s for level in self.levels)

    def paced(self) -> Estimate:
        """The estimated step time, with no regard to any replay."""
        sketched, paced = self.levels[SKETCHED], self.levels[PACED]
        step_s, below = mean(paced.own_s), Estimate(0.0, (0.0,))
        collision_s = self._often_s + (0.0 if self._sketch else self._collision_s)
        if self._sketch:
            below = sketched.estimate(Estimate(0.0), self._collision_s, 0.0, 0.0)
        return paced.estimate(below, max(self._unseen * step_s, collision_s), 1.0, _DOUBT * step_s)

    def estimate(self) -> Estimate:
        """The estimated step time, corrected by the replays and their check if there were any."""
        return self.unchecked().times(self.check or 1.0)

    def unchecked(self) -> Estimate:
        """The same with no regard to the check."""
        paced_s, replayed = self.levels[PACED].own_s, self.levels[REPLAYED]
        if not replayed.own_s:
            return self.paced()
        unseen_s = self._unseen * mean(replayed.below_s)
        variance = (products(paced_s, paced_s) + unseen_s * unseen_s) / len(paced_s)
        return corrected(self.paced(), replayed, variance)

    def short_cut_error(self) -> float:
        """What the replays may miss however many seeds they have, as a share of the mean."""
        step_s = self.estimate().mean_s
        one = _OF_CORRECTION * max(0.0, abs(1 - self.paced().mean_s / step_s) - TOGETHER)
        other = _OF_EXPOSED * (1 - self._lengths.least_s / step_s)
        other *= self._job.transfers.has_all_to_all
        return math.sqrt(one * one + other * other) * self._doubt + self._unreplayed

    def refine(self, aim: Aim) -> Estimate:
        """Add seeds where they remove the most variance for their work. It is `unchecked`."""
        sketched, weight = self.levels[SKETCHED], self._weight
        self._begin_sketches(aim)
        first_s = _FIRST_SKETCHES_SHARE * weight * aim.worth_s
        while 0 < len(sketched.own_s) < _FIRST_SKETCHES and self._spent_s < first_s:
            self._add_seed(SKETCHED)
        for _ in range(aim.least_replays - 1 if self._choices and self._unseen else 0):
            if self._has_room(REPLAYED, aim):
                self._add_seed(REPLAYED)
        while True:
            found = self.unchecked()
            gains = [
                variance / ((len(level.own_s) + 1) * level.work_s) if variance else 0.0
                for level, variance in zip(self.levels, found.variances, strict=False)
            ]
            best = gains.index(max(gains))
            allowed_s = aim.error * found.mean_s
            if (
                weight * math.fsum(found.variances) <= allowed_s * allowed_s
                or weight * weight * gains[best] * aim.worth_s < allowed_s * allowed_s
                or not self._has_room(best, aim)
            ):
                return found
            for _ in range(1 + len(self.levels[best].own_s) // 5):
                if self._has_room(best, aim):
                    self._add_seed(best)

    def _begin_sketches(self, aim: Aim) -> None:
        """Unless they are hardly cheaper than pacing, or the first few would not be worth it."""
        paced, found, weight = self.levels[PACED], self.unchecked(), self._weight
        allowed_s, work_s = aim.error * found.mean_s, _SKETCHES_A_SEED * self._sketch_s
        gain = weight * weight * math.fsum(found.variances) / (2 * work_s)
        is_worth = work_s <= paced.work_s and gain * aim.worth_s >= allowed_s * allowed_s
        if is_worth and self._seeds == 1 and self._job.hashed_hops[self._wanted].any():
            self._sketch = _sketch_of(self._lengths, self._wanted, self._alone_s, self._latency_s)
            paced.below_s[0] = self._sketched_s(self._first_seed, self._is_named)

    def _has_room(self, level: int, aim: Aim) -> bool:
        return self._seeds < MOST_SEEDS and self._spent_s + self.levels[level].work_s <= aim.most_s

    def _add_seed(self, level: int) -> None:
        seed, self._seeds = self._first_seed + self._seeds, self._seeds + 1
        sketched_s = self._sketched_s(seed, level == REPLAYED)
        if level != SKETCHED:
            trial = Trial(self._lengths, self._job, seed, self._effort, named=level == REPLAYED)
            paced_s = trial.paced_s(peaks=level == REPLAYED)
            self.levels[PACED].add(paced_s, sketched_s, trial.work_s + self.levels[SKETCHED].work_s)
            if level == REPLAYED:
                self.levels[REPLAYED].add(trial.replayed_s(self._choices), paced_s, trial.work_s)
        self._spent_s += self.levels[level].work_s

    def _sketched_s(self, seed: int, named: bool) -> float:
        if not self._sketch:
            return 0.0
        trial = Trial(self._sketch, self._job, seed, self._effort, self._wanted, named)
        step_s = trial.paced_s()
        self.levels[SKETCHED].add(step_s, 0.0, trial.work_s)
        return step_s


def corrected(paced: Estimate, replayed: Level, variance: float) -> Estimate:
    """Replays keep in proportion to pacing, unless they correct it by more than it varies.

    `variance` is that of one paced time.
    """
    own_s, below_s = mean(replayed.own_s), mean(replayed.below_s)
    correction_s = abs(own_s - below_s)
    unseen_s = _UNSEEN_REPLAYED * min(correction_s, math.sqrt(variance))
    doubt_s = _DOUBT * below_s + 2 * variance / max(correction_s, _DOUBT * _DOUBT * below_s)
    return replayed.estimate(paced, unseen_s, own_s / below_s, doubt_s)


def _seldom_sent(lengths: Lengths, job: RoutedJob) -> np.ndarray:
    """The transfers of a sketch."""
    transfer, transfers = lengths.halvings[0].plan.transfer, len(job.hashed_hops)
    tasks = np.bincount(transfer - COMPUTE, minlength=transfers + 1)[1:]
    return tasks <= _FEW_TASKS + 2 * (lengths.chunks - 1)


def _sketch_of(lengths: Lengths, wanted: np.ndarray, alone_s: Floats, latency_s: Floats) -> Lengths:
    """Every transfer that is not `wanted` takes as long as it does alone."""
    plan, least_s = lengths.halvings[-1]
    is_fixed = (plan.transfer != COMPUTE) & ~wanted.take(plan.transfer)
    fixed_s = plan.steps * (plan.size * alone_s.take(plan.transfer) + latency_s.take(plan.transfer))
    transfer = np.where(is_fixed, COMPUTE, plan.transfer)
    plan = plan._replace(transfer=transfer, size=np.where(is_fixed, fixed_s, plan.size))
    return Lengths((Length(plan, least_s),), least_s, 0.0)
