"""Sharded weights (FSDP): each pass gathers its layers' weights, and scatters their gradients.

The share `dp_overlap` of the layers, rounded down, travels beside whatever computation the pass's
other sends leave free. Their part within servers runs beside the pass too, and GPUs that would
outrun it compute only as fast as it comes. Experts are sharded over their replicas among the same
ranks.
"""

import math
from functools import cached_property

import numpy as np

from fabricsearch.simulate.workload.parallelism.base import Parallelism
from fabricsearch.simulate.workload.replicas import Reduction, replicas
from fabricsearch.simulate.workload.step import Send, Stretch
from fabricsearch.simulate.workload.traffic import Collective, Gpus, Timing, most_sent

_NAME = "shards"
_ROUNDING = 1e-9


class Shards(Parallelism):
    """As in PyTorch's `fully_shard`, a layer at a time, with no weights kept between passes."""

    def groups(self) -> dict[str, Gpus]:
        """The GPUs that hold one copy of the dense weights between them."""
        return {"fsdp": replicas(self.workload, self.costs, self.grid)[0].of_each_copy()[0]}

    def collectives(self) -> tuple[Collective, ...]:
        """A scatter and a gather of a stage's average layer."""
        if self.workload.parallel.fsdp == 1:
            return ()
        return (self._reduction.collective(_NAME, "sharded weights", Timing.IN_PASSES),)

    def note(self, collectives: tuple[Collective, ...]) -> None:
        """What each one in the passes puts on the busiest NIC."""
        ones = np.ones(len(self.grid))
        self._sent_bytes = {
            one.name: most_sent([(sent, steps * ones) for sent, steps in one.rounds], self.cluster)
            for one in collectives
            if one.timing == Timing.IN_PASSES and self.workload.parallel.fsdp > 1
        }

    def in_pass(self, stretches: list[Stretch], chunk: int, backward: bool) -> list[Stretch]:
        """The share `dp_overlap` of the layers is sent beside computation that others can spare."""
        workload, layers = self.workload, self._layers[chunk]
        if workload.parallel.fsdp == 1:
            return stretches
        send = Send(_NAME, "weights", workload.weight_bytes / self._mean_bytes, "gather")
        if backward:  # Its gather and its scatter hide behind the same computation.
            both = workload.weight_bytes + workload.gradient_bytes
            size, weights = both / 2 / self._mean_bytes, workload.weight_bytes / both
            send = Send(_NAME, "gradients", size, weights=weights)
        beside = math.floor(workload.dp_overlap * layers + _ROUNDING)
        rest = self._reduction.stretch(chunk % len(self.grid), send, layers - beside)
        compute_s = float((self.costs.backward_s if backward else self.costs.forward_s)[chunk])
        stretches = _held_back(stretches, compute_s, beside * rest.compute_s)
        kept = self._kept(stretches, beside * send.share * self._sent_bytes[_NAME])
        taken_s = max(0.0, _whole_s(stretches) - _whole_s(kept))
        hidden = Stretch(taken_s / max(1, beside), send, 1.0, beside)
        return [*kept, *(one for one in (rest, hidden) if one.repeats)]

    def _kept(self, stretches: list[Stretch], own_bytes: float) -> list[Stretch]:
        """Each keeps what hides its send at the slowest rate at which the rest hides `own_bytes`.

        So at any one rate, a pass lasts as long as if the shards filled the gaps between its sends.
        """
        if not own_bytes:
            return stretches
        hidden_bytes = [
            one.hidden * one.send.share * self._sent_bytes[one.send.collective] if one.send else 0.0
            for one in stretches
        ]
        giving, byte_s = list(zip(stretches, hidden_bytes, strict=True)), math.inf
        for _ in stretches:
            spare_s = sum(one.compute_s * one.repeats for one, _ in giving)
            byte_s = spare_s / (own_bytes + sum(size * one.repeats for one, size in giving))
            giving = [(one, size) for one, size in giving if one.compute_s >= byte_s * size]
        return [
            one._replace(compute_s=min(one.compute_s, byte_s * size))
            for one, size in zip(stretches, hidden_bytes, strict=True)
        ]

    @cached_property
    def _layers(self) -> list[int]:
        """By chunk. One that has only an embedding sends that as a layer."""
        return [max(1, count) for count in self.costs.layers.tolist()]

    @property
    def _mean_bytes(self) -> float:
        """For each weight, in a micro-batch's two gathers and its scatter."""
        return (2 * self.workload.weight_bytes + self.workload.gradient_bytes) / 3

    @cached_property
    def _reduction(self) -> Reduction:
        layers = np.reshape(self._layers, (-1, len(self.grid))).sum(axis=0)
        share = self._mean_bytes / self.workload.gradient_bytes / layers
        held = (one.of_each_copy() for one in replicas(self.workload, self.costs, self.grid))
        of_layer = [(groups, share * size) for groups, size in held]
        return Reduction(of_layer, self.workload.collective, self.cluster, is_split=True)


def _whole_s(stretches: list[Stretch]) -> float:
    return sum(one.compute_s * one.repeats for one in stretches)


def _held_back(stretches: list[Stretch], compute_s: float, least_s: float) -> list[Stretch]:
    """A GPU that would outrun the weights on its scale-up link computes only as fast as they come.

    Of the stretches' time, `compute_s` is arithmetic. The rest is in the first.
    """
    if (wait_s := least_s - _whole_s(stretches)) <= 0:
        return stretches
    first, *rest = stretches
    rest = [one._replace(compute_s=one.compute_s * (1 + wait_s / compute_s)) for one in rest]
    return [first._replace(compute_s=(least_s - _whole_s(rest)) / first.repeats), *rest]
