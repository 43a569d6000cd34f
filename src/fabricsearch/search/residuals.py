"""Guess wirings' fine scores from how the two stages differ on those that were re-checked.

A *residual* is the log of how many times slower the fine stage finds a wiring, healthy and at its
worst failure. It grows with the delay that the fabric causes, and follows how the fabric is built.
So it is regressed on screen scores and traits, with the kernel exp(-distance). How far that is off
on each re-checked wiring, when that one is left out, gives the doubt about its neighbours.
"""

from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from fabricsearch.search.front import Points
from fabricsearch.search.traits import Traits

Indices = NDArray[np.intp]
Pairs = NDArray[np.float64]
"""The last index is 0 for the healthy fabric, and 1 for its worst failure."""
Singles = NDArray[np.float32]

_REACH, _WEIGHTS = 10, (2, 2, 2, 2, 3)
"""The unit of distance, in standard deviations, and the weights of the scores and first trait."""
_NOISE = 0.05
"""The share of a residual's variance that is the luck of its seeds."""
_SHARPNESS = 8
"""Errors are averaged over a neighbourhood so many times smaller."""
_LEAST_DELAY, _FIRST_DOUBT = 0.03, 0.1
"""The second is added to every error, divided by the number of re-checks."""
_ENOUGH, _MOST_WIDENING = 1000, 2
"""Fewer re-checks are too much alike to show how far other wirings may be off."""
_MOST_SCORES = 500
"""The regression uses an even sample of so many re-checks, since its work grows with the cube."""
_WINDOW, _BLOCK = 64, 128
_TIME, _FRAGILITY = 1, 2


class Guess(NamedTuple):
    """For some wirings: their screen scores, their likely residuals, and the usual error."""

    screen: Points
    likely: Pairs
    error: Pairs

    def pick(self, which: NDArray[np.intp] | NDArray[np.bool_]) -> "Guess":
        """The guesses for the selected candidates."""
        return Guess(*(part[which] for part in self))

    def scores(self, errors: float | Pairs = 0) -> Points:
        """The predicted scores, if each residual is off by so many usual errors."""
        return _slowed(self.screen, self.likely + errors * self.error)


class Residuals:
    """What the `fine` scores of those `checked` say about the rest of the `screen`."""

    def __init__(self, screen: Points, traits: Traits, checked: Indices, fine: Points) -> None:
        widening = min(_MOST_WIDENING, max(1, _ENOUGH / len(checked)))
        some = np.unique(np.linspace(0, len(checked) - 1, _MOST_SCORES).round().astype(np.intp))
        checked, fine = checked[some], fine[some]
        self._screen, self._traits, self._checked = screen, traits, checked
        self._fastest_s, self._known = screen[:, _TIME].min(), _residuals(screen[checked], fine)
        features = self._features(checked)
        self._middle, spread = features.mean(axis=0), features.std(axis=0)
        self._weights = (spread > 1e-4) / (_REACH * np.maximum(spread, 1e-4))
        self._weights[: len(_WEIGHTS)] *= _WEIGHTS
        self._places = (features - self._middle) * self._weights
        distances, relative = self._distances(self._places), self._known / self._delays(checked)
        inverse = np.linalg.inv(np.exp(-distances, dtype=float) + _NOISE * np.eye(len(checked)))
        self._usual = np.median(relative, axis=0)
        pulls = inverse @ (relative - self._usual)
        np.fill_diagonal(distances, np.inf)
        errors = np.abs(pulls) / inverse.diagonal()[:, None] / _novelty(distances.min(axis=1))
        self._pulls = pulls.astype(np.float32)
        errors *= widening
        self._errors = (errors + _FIRST_DOUBT / len(checked)).astype(np.float32)

    def best_case(self, wirings: Indices) -> Points:
        """Each objective by the luckiest of those with a like score. Quick enough for a log."""
        screen = self._screen[wirings]
        luckiest = [self._luckiest(screen, objective) for objective in (_TIME, _FRAGILITY)]
        return _slowed(screen, np.column_stack(luckiest))

    def guess(self, wirings: Indices) -> Guess:
        """The work is their number times that of the re-checks."""
        places = (self._features(wirings) - self._middle) * self._weights
        likely, error = np.empty((2, len(wirings), 2))
        for start in range(0, len(wirings), _BLOCK):
            block = slice(start, start + _BLOCK)
            distances = self._distances(places[block])
            likely[block], nearest = np.exp(-distances) @ self._pulls, distances.min(axis=1)
            near = np.exp(_SHARPNESS * np.maximum(nearest[:, None] - distances, -2))
            error[block] = _novelty(nearest) * (near @ self._errors) / near.sum(axis=1)[:, None]
        delays = self._delays(wirings)
        return Guess(self._screen[wirings], (likely + self._usual) * delays, error * delays)

    def _features(self, wirings: Indices) -> Singles:
        screen = self._screen[wirings]
        scores = np.log1p(screen[:, 0]), np.log(self._delays(wirings)), screen[:, _FRAGILITY] < 0
        return np.column_stack([*scores, self._traits.of(wirings)]).astype(np.float32)

    def _delays(self, wirings: Indices) -> Pairs:
        _, step_s, fragility = self._screen[wirings].T
        slower = (
            step_s / self._fastest_s,
            np.where(fragility < 0, -1 / np.minimum(fragility, -0.01), 1),
        )
        return np.asarray(np.log(np.column_stack(slower)) + _LEAST_DELAY)

    def _distances(self, places: Singles) -> Singles:
        squares = places @ (-2 * self._places.T)
        squares += np.square(self._places).sum(axis=1)
        squares += np.square(places).sum(axis=1)[:, None]
        return np.asarray(np.sqrt(np.abs(squares, out=squares), out=squares))

    def _luckiest(self, screen: Points, objective: int) -> NDArray[np.float64]:
        known = self._screen[self._checked, objective]
        order = np.argsort(known, kind="stable")
        width = min(_WINDOW, len(order))
        least = sliding_window_view(self._known[order, objective - 1], width).min(axis=1)
        places = np.searchsorted(known[order], screen[:, objective])
        return np.asarray(least[np.clip(places - width // 2, 0, len(least) - 1)])


def _novelty(nearest: Singles) -> Singles:
    """The error of a guess from one neighbour at that distance, in the kernel's units."""
    return np.asarray(np.sqrt(1 + 2 * _NOISE - np.exp(-2 * nearest)))[:, None]


def _residuals(screen: Points, fine: Points) -> Pairs:
    """Resilience is inverse to the time at a failure, unless that loses GPUs at both stages."""
    failed, survives = np.ones(len(fine)), (screen[:, _FRAGILITY] < 0) & (fine[:, _FRAGILITY] < 0)
    np.divide(screen[:, _FRAGILITY], fine[:, _FRAGILITY], out=failed, where=survives)
    return np.asarray(np.log(np.column_stack([fine[:, _TIME] / screen[:, _TIME], failed])))


def _slowed(screen: Points, residuals: Pairs) -> Points:
    (cost, step_s, fragility), (healthy, failed) = screen.T, np.exp(residuals).T
    return np.column_stack([cost, step_s * healthy, fragility / np.where(fragility < 0, failed, 1)])
