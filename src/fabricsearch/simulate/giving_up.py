"""Decide when a search's screen may stop early, and on what terms.

All times here are counted work, in seconds of a typical core, and so alike on every machine.
"""

import math
import sys
from collections.abc import Callable

import numpy as np

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.given_up import GivenUp
from fabricsearch.simulate.result import SLACK, BestCase, PutOff, Rivals
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.workload.costs import Floats

PATIENCE_S, LEAST_PATIENCE_S, _USUAL_GPUS = 0.015, 0.003, 16_384
"""A wiring that is given up must be replaced. So it is slow only if the rest of its bound promises
more than a saved wiring takes on average, which is about this much for so many GPUs."""
DELAY_MARGIN = 1 / 3
"""The stages differ in what the fabric costs, in step time and in resilience. Between two members
of a front that gap has varied by up to 0.27 of the cost, so a rival must win by this share."""
CONTENDING = 8
"""A wiring whose bound no rival dominates may take so many times its allowance. If a rival nearly
ties it, its failures may take only the allowance over this, as its score could add little."""


class Dominated(Exception):
    """A rival dominates the wiring's bound, so the screen stops there."""


class Referee:
    """Judges one wiring against a search's rivals and its allowance.

    `best_case` gives a step time that the wiring cannot beat and a resilience that it cannot
    exceed, by what is known of it so far.
    """

    def __init__(
        self,
        placed: Placed,
        rivals: Rivals,
        cost: float,
        best_case: Callable[[], tuple[float, float]],
    ) -> None:
        self._ideal_s, self._cost, self._best_case = placed.ideal_s, float(cost), best_case
        self._front = np.frombuffer(rivals.front, "<f8").reshape(-1, 3)
        scale = placed.campaign.cluster.gpus / _USUAL_GPUS
        self.patience_s = max(LEAST_PATIENCE_S, PATIENCE_S * scale)
        self._most_s = math.inf if rivals.most_s is None else rivals.most_s
        self._tied_factor = max(1.0, scale) / CONTENDING
        self._factor, self._contending = max(1.0, scale), CONTENDING if rivals else 1
        self.has_bound, self.done_s = False, 0.0

    @property
    def spare_s(self) -> float:
        """What is left of the allowance."""
        return self._most_s * self._factor - self.done_s

    def reach_bound(self) -> None:
        """The packed and the scattered steps are now known."""
        self.has_bound = True
        self._factor *= self._contending

    def may_lose(self) -> bool:
        """Whether a bad enough failure would let a rival win."""
        return _is_dominated(self._front, self._cost, self._hoped()[0], sys.float_info.min)

    def judge(self) -> None:
        """Raise Dominated, or GivenUp if it has no bound yet, if a rival is sure to win."""
        is_contested = _is_dominated(self._front, self._cost, math.inf, -math.inf)
        if is_contested and _is_dominated(self._front, self._cost, *self._hoped()):
            if self.has_bound:
                raise Dominated
            work_s = self._most_s if self._most_s < math.inf else self.patience_s
            raise GivenUp(BestCase(self._cost, *self._best_case(), work_s))

    def _hoped(self) -> tuple[float, float]:
        """The best case. Without a bound it has a margin, as it would never be re-checked."""
        step_s, resilience = self._best_case()
        if not self.has_bound:
            step_s /= 1 + _margin(self._ideal_s / step_s)
            if resilience > 0:  # Both stages agree on the servers that are lost.
                resilience *= 1 + _margin(resilience)
        return step_s, resilience

    def allow(self, left_s: float) -> None:
        """Raise PutOff if so much more work would pass the allowance, unless `judge` raises."""
        if left_s > self.spare_s:
            self.judge()
            work_s = (self.done_s + left_s) / self._factor
            raise PutOff(BestCase(self._cost, *self._best_case(), work_s))

    def allow_failures(self, left_s: float) -> None:
        """Raise PutOff if a rival nearly ties it, and another wiring would take less than this."""
        if left_s > max(self.done_s, self._most_s * self._tied_factor):
            (step_s, resilience), cost = self._best_case(), self._cost
            tied = cost * (1 + SLACK[0]), step_s * (1 + SLACK[1]), resilience - SLACK[2]
            if _is_dominated(self._front, *tied):
                raise PutOff(BestCase(cost, step_s, resilience, left_s / self._tied_factor, True))


@kernel
def _is_dominated(front: Floats, cost: float, step_s: float, resilience: float) -> bool:
    for row in range(len(front)):
        rival = front[row, 0], front[row, 1], front[row, 2]
        is_no_worse = (rival[0] <= cost) & (rival[1] <= step_s) & (rival[2] >= resilience)
        if is_no_worse and rival != (cost, step_s, resilience):
            return True
    return False


def _margin(ideal_share: float) -> float:
    """For a step of which so much would remain on an infinitely fast fabric."""
    return DELAY_MARGIN * max(0.0, 1 - ideal_share)
