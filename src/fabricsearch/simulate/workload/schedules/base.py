"""What a pipeline schedule says about a step. Every stage of the simulation reads only this."""

from abc import ABC, abstractmethod
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.workload import Parallel
from fabricsearch.simulate.workload.costs import Floats


class Part(IntEnum):
    """What a stage does in one turn."""

    FORWARD = 0
    BACKWARD = 1
    INPUTS = 2
    """A backward pass without the weights' gradients."""
    WEIGHTS = 3
    """Those gradients, for which no other stage waits."""
    IDLE = 4


class Turn(NamedTuple):
    """One stage's part in a micro-batch's pass through a chunk."""

    part: Part
    micro_batch: int
    chunk: int
    is_fused: bool = False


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

    @cached_property
    def parts(self) -> NDArray[np.intp]:
        """The `Part` of each turn."""
        return self.turns.backward.astype(np.intp)

    @cached_property
    def fused(self) -> NDArray[np.bool_]:
        """These turns run as one with the next: both wait for both inputs, and send at the end."""
        return np.zeros_like(self.turns.backward)

    def most_held(self, by_chunk: Floats) -> Floats:
        """By stage, the most that its micro-batches hold at once, each so much in a chunk."""
        change = np.array([1, -1, 0, -1, 0])[self.parts] * by_chunk[self.turns.chunk]
        return np.asarray(change.cumsum(axis=1).max(axis=1))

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

    @cached_property
    def first_forwards(self) -> NDArray[np.intp]:
        """By stage, these are the turns in which it first uses each of its chunks."""
        micro_batch, _, backward = self.turns
        return self._turns_of(~backward & (micro_batch == 0))

    @cached_property
    def last_backwards(self) -> NDArray[np.intp]:
        """By stage, these are the turns that complete each of its chunks' gradients."""
        micro_batch, _, backward = self.turns
        return self._turns_of(backward & (micro_batch == self.micro_batches - 1))

    @property
    def first_gradients(self) -> NDArray[np.intp]:
        """By stage, this is the turn of its last micro-batch's first backward pass."""
        return self.last_backwards[:, 0]

    @property
    def last_weights(self) -> NDArray[np.intp]:
        """By stage, this is the turn of its first micro-batch's last forward pass."""
        return self.first_forwards[:, -1]

    @cached_property
    def gather_turns(self) -> NDArray[np.intp]:
        """By stage, each chunk's weights are asked for before these turns.

        Megatron-Core asks for the first two at once, and for the others one chunk ahead. Stage s
        asks s passes early, so that all stages send at the same time.
        """
        ahead = self._moved(np.roll(self.first_forwards, 1, axis=1), ~self.turns.backward, -1)
        return ahead * (np.arange(self.chunks_per_stage) > 1)

    @cached_property
    def scatter_turns(self) -> NDArray[np.intp]:
        """By stage, each chunk's gradients are sent after these turns.

        Under Megatron-Core's `align_grad_reduce`, stage s sends them s backward passes late.
        """
        return self._moved(self.last_backwards, self.turns.backward, 1)

    def _turns_of(self, chosen: NDArray[np.bool_]) -> NDArray[np.intp]:
        return np.nonzero(chosen)[1].reshape(self.stages, -1)

    def _moved(
        self, turns: NDArray[np.intp], among: NDArray[np.bool_], way: int
    ) -> NDArray[np.intp]:
        """Each of stage s's turns moves s places on among some of its passes, or to their end."""
        stage = np.arange(self.stages)[:, None]
        place = among.cumsum(axis=1)[stage, turns] - 1 + way * stage
        return np.take_along_axis(self._turns_of(among), np.clip(place, 0, self.passes - 1), 1)
