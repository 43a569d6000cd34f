"""Data parallelism: the all-reduce of the gradients, or its two halves around the optimizer.

The share `dp_overlap` of the all-reduce starts with the last micro-batch's backward pass, and the
rest follows the stage's last pass. That share of the weights' gather runs beside the first forward
pass, which cannot end before it, and the rest comes before that pass.
"""

from functools import cached_property

from fabricsearch.simulate.workload.parallelism.base import Parallelism, Passes
from fabricsearch.simulate.workload.replicas import Reduction, replicas
from fabricsearch.simulate.workload.step import START, Draft, Moment, Send, Work
from fabricsearch.simulate.workload.traffic import Collective, Gpus, Timing

_NAME = "all_reduce"


class Data(Parallelism):
    """Between the GPUs that hold the same weights, or the same shard of them."""

    def groups(self) -> dict[str, Gpus]:
        """The GPUs that do the same with other sequences."""
        by_batch = self.grid.reshape(*self.grid.shape[:2], self.workload.parallel.dp, -1)
        return {"dp": by_batch.swapaxes(2, 3)}

    def collectives(self) -> tuple[Collective, ...]:
        """The dense gradients' rounds, then the experts'."""
        return (Collective(_NAME, "all-reduce", self._reduction.rounds(), Timing.AFTER_PASSES),)

    def around_passes(self, draft: Draft, passes: Passes) -> None:
        """The share `dp_overlap` starts with the last micro-batch's backward pass.

        The rest follows both. The gather of the weights mirrors that: the same share runs beside
        the first micro-batch's forward pass, which cannot end before it, and the rest comes first.
        """
        overlap, stages = self.workload.dp_overlap, range(len(passes.node))
        if self.workload.splits_all_reduce:
            first = draft.add(draft.numbers(self._weights(s, 1 - overlap) for s in stages), START)
            draft.wait(passes.node[:, 0], first)
            beside = (self._weights(s, overlap)._replace(kind="beside passes") for s in stages)
            rest = draft.add(draft.numbers(beside), first)
            draft.hold(passes.node[stages, passes.schedule.last_weights], rest)
        early = draft.add_beside(
            draft.numbers(self._gradients(s, overlap, Moment.LAST) for s in stages),
            passes.node[stages, passes.schedule.first_gradients],
        )
        late = draft.numbers(self._gradients(s, 1 - overlap, Moment.USUAL) for s in stages)
        draft.add(late, passes.last, early)

    def _gradients(self, stage: int, share: float, moment: Moment) -> Work:
        """A distributed optimizer leaves the gather to the next step."""
        later = self.workload.gather_share
        send = Send(
            _NAME, "gradients", share * (2 * (1 - later) if later else 1), "scatter", moment
        )
        sends = [send] if later else [send, send._replace(half="gather")]
        own = tuple(self._reduction.stretch(stage, each) for each in sends if share)
        return Work(stage, own, "beside passes" if moment == Moment.LAST else "other")

    def _weights(self, stage: int, share: float) -> Work:
        size = share * 2 * self.workload.gather_share
        send = Send(_NAME, "weights", size, "gather", Moment.FIRST)
        return Work(stage, (self._reduction.stretch(stage, send),) if share else ())

    @cached_property
    def _reduction(self) -> Reduction:
        held = [one.of_each_shard() for one in replicas(self.workload, self.costs, self.grid)]
        return Reduction(held, self.workload.collective, self.cluster)
