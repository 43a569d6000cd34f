"""Schedules that split backward passes, and list each stage's turns one by one."""

from abc import abstractmethod
from collections.abc import Iterator
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.workload.schedules.base import Part, Schedule, Turn, Turns


class Listed(Schedule):
    """Stages that have fewer turns than others begin with idle ones."""

    @abstractmethod
    def _turns_on(self, stage: int) -> Iterator[Turn]:
        """That stage's, in their order."""

    @cached_property
    def parts(self) -> NDArray[np.intp]:
        return self._table[0]  # type: ignore[no-any-return]

    @cached_property
    def fused(self) -> NDArray[np.bool_]:
        return np.asarray(self._table[-1] > 0)

    @property
    def length(self) -> float:
        """With few micro-batches, the first one's way there and back sets the time."""
        return max(self.passes + self.bubble, (2 * (self.stages + self.passes) - 1) / 3)

    @property
    def first_gradients(self) -> NDArray[np.intp]:
        """No gradient is whole before a stage's last turn."""
        return np.full(self.stages, self.parts.shape[1] - 1)

    def _order(self) -> Turns:
        parts, micro_batch, chunk, _ = self._table
        return Turns(micro_batch, chunk, parts != Part.FORWARD)

    @cached_property
    def _table(self) -> NDArray[np.intp]:
        """By field of `Turn`, stage and turn."""
        rows = [[*self._turns_on(stage)] for stage in range(self.stages)]
        most = max(map(len, rows))
        padded = [[Turn(Part.IDLE, 0, s)] * (most - len(own)) + own for s, own in enumerate(rows)]
        return np.moveaxis(np.array(padded, np.intp), -1, 0)
