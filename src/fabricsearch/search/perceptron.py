"""A small multi-layer perceptron that is trained online, by Adam."""

from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

Rows = NDArray[np.float32]
_MOMENTUM, _SQUARES = 0.1, 0.01
"""The weight of each step in Adam's two moving means."""
_AVERAGING = 0.05
"""Its weight in the mean of the parameters, which predicts better than their last value."""


class Perceptron:
    """Rectified hidden layers under a linear one. All parameters are views of one array."""

    def __init__(self, widths: Sequence[int], random: np.random.Generator) -> None:
        self._shapes = [(inputs + 1, outputs) for inputs, outputs in pairwise(widths)]
        self._state = np.zeros((5, sum(rows * columns for rows, columns in self._shapes)), "f4")
        self._layers, self._averaged, self._gradients = map(self._split, self._state[:3])
        for layer in self._layers[:-1]:
            layer[:-1] = random.normal(0, len(layer) ** -0.5, layer[:-1].shape)

    @property
    def parameters(self) -> Rows:
        """Those that it predicts with."""
        return np.asarray(self._state[1])

    def adopt(self, parameters: Rows) -> None:
        """Go on from the `parameters` of another of the same widths."""
        self._state[:2] = parameters

    def predict(self, inputs: Rows) -> Rows:
        """A row of outputs for each."""
        return _activations(self._averaged, inputs)[-1]

    def train(self, inputs: Rows, slope_of: Callable[[Rows], Rows], rate: float) -> None:
        """One step down a loss, of which `slope_of` gives the gradient at some outputs."""
        *below, outputs = _activations(self._layers, inputs)
        slope, ones = slope_of(outputs), np.ones(len(inputs), np.float32)
        for depth in reversed(range(len(below))):
            np.matmul(below[depth].T, slope, out=self._gradients[depth][:-1])
            self._gradients[depth][-1] = ones @ slope
            if depth:
                slope = slope @ self._layers[depth][:-1].T
                slope *= below[depth] > 0
        values, averaged, gradient, mean, square = self._state
        gradient += 1e-12  # The means of an idle unit would decay to denormals, which are slow.
        mean += _MOMENTUM * (gradient - mean)
        square += _SQUARES * (gradient * gradient - square)
        values -= rate * mean / (np.sqrt(square) + 1e-4)
        averaged += _AVERAGING * (values - averaged)

    def _split(self, flat: Rows) -> list[Rows]:
        """Each layer's weights, with its biases as the last row."""
        ends = np.cumsum([rows * columns for rows, columns in self._shapes])
        return list(map(np.reshape, np.split(flat, ends[:-1]), self._shapes))


def _activations(layers: list[Rows], inputs: Rows) -> list[Rows]:
    found = [inputs]
    for layer in layers:
        sums = found[-1] @ layer[:-1]
        sums += layer[-1]
        found.append(sums if layer is layers[-1] else np.maximum(sums, 0, out=sums))
    return found
