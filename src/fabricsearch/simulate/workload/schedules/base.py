"""What a pipeline schedule says about a step. Every stage of the simulation reads only this."""

from abc import ABC, abstractmethod
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.workload import Parallel


class Turns(NamedTuple):
    """Every pass of one micro-batch through one chunk, indexed by stage and by turn on it."""

    micro_batch: NDArray[np.intp]
    chunk: NDArray[np.intp]
    backward: NDArray[np.bool_]


class Schedule(ABC):
    """The order in which each stage runs its passes, for so many micro-batches."""

    def __init__(self, parallel: Parallel, micro_batches: int) -> None:
        self.stages, self.micro_batches = parallel.pp, micro_batches
        self.chunks_per_stage = parallel.virtual_stages
        self.passes = micro_batches * self.chunks_per_stage
        """A stage runs so many each way."""

    @cached_property
    def turns(self) -> Turns:
        """Each stage's passes in their order."""
        return self._order()

    @abstractmethod
    def _order(self) -> Turns:
        """A pass must come after the one whose output it needs, or the step deadlocks."""

    @property
    @abstractmethod
    def bubble(self) -> float:
        """A stage idles for so many pairs of passes, if there is a micro-batch for every stage."""

    @property
    @abstractmethod
    def length(self) -> float:
        """The step lasts so many pairs of passes, if all are alike and sends take no time."""

    @property
    @abstractmethod
    def busy_at_ends(self) -> float:
        """A stage is in passes for this share of the time that one micro-batch needs each way."""

    @property
    def first_gradients(self) -> NDArray[np.intp]:
        """By stage, this is the turn of its last micro-batch's first backward pass."""
        micro_batch, _, backward = self.turns
        return np.asarray((backward & (micro_batch == micro_batch.max())).argmax(axis=1))

    @property
    def last_weights(self) -> NDArray[np.intp]:
        """By stage, this is the turn of its first micro-batch's last forward pass."""
        micro_batch, chunk, backward = self.turns
        return np.asarray(((~backward & (micro_batch == 0)) * (1 + chunk)).argmax(axis=1))
