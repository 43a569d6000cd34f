"""Data parallelism: the all-reduce of the gradients, or its two halves around the optimizer.

As in Megatron-Core, each chunk's weights and gradients are sent by themselves, one after another.
The schedule says when each may start. At most the share `dp_overlap` runs beside passes, and the
rest comes before the stage's first pass or after its last.
"""

from functools import cached_property

import numpy as np

from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.parallelism.base import Parallelism, Passes
from fabricsearch.simulate.workload.replicas import Reduction, replicas
from fabricsearch.simulate.workload.step import START, Draft, Moment, Nodes, Send, Work
from fabricsearch.simulate.workload.traffic import (
    Collective,
    Gpus,
    Round,
    Timing,
    Traffic,
    Waits,
    traffic_between,
)

_NAME = "all_reduce"
_ROUNDING = 1e-9


class Data(Parallelism):
    """Between the GPUs that hold the same weights, or the same shard of them."""

    def groups(self) -> dict[str, Gpus]:
        """The GPUs that do the same with other sequences."""
        by_batch = self.grid.reshape(*self.grid.shape[:2], self.workload.parallel.dp, -1)
        return {"dp": by_batch.swapaxes(2, 3)}

    def collectives(self) -> tuple[Collective, ...]:
        """The dense gradients' rounds, then the experts'."""
        own = self._reduction.collective(_NAME, "all-reduce", Timing.AFTER_PASSES)
        if self.workload.parallel.ways == 2 and len((mirrored := self._between_copies()).stage):
            own = own._replace(
                rounds=(*own.rounds, Round(mirrored, 2)), waits=(*own.waits, Waits())
            )
        return (own,)

    def around_passes(self, draft: Draft, passes: Passes) -> None:
        """A distributed optimizer begins the step with the weights' gather."""
        if self.workload.splits_all_reduce:
            self._add_gathers(draft, passes)
        self._add_scatters(draft, passes)

    def _between_copies(self) -> Traffic:
        """Stages s and pp - 1 - s hold the same chunks, and add up what each has scattered.

        A GPU then sends as much in all as in one ring through both stages.
        """
        kinds = replicas(self.workload, self.costs, self.grid)
        stage_bytes = np.sum([size / groups.shape[2] / 2 for groups, size, _ in kinds], axis=0)
        gpus, size = self.grid.reshape(len(self.grid), -1, 1), self.cluster.gpus_per_server
        sent = traffic_between(gpus, gpus[::-1], stage_bytes)
        return sent.where((sent.senders // size != sent.receivers // size).ravel())

    def _add_gathers(self, draft: Draft, passes: Passes) -> None:
        """A chunk's first pass waits for its weights.

        The first piece is gathered in buckets, so its pass may begin with some of them. Under
        interleaving, only the first stage has buckets.
        """
        shares, overlap, node = self._shares, self.workload.dp_overlap, passes.node
        (stages, pieces), schedule = shares.shape, passes.schedule
        stage, ahead = np.arange(stages), np.full(stages, 1 - overlap)
        if pieces > 1:
            ahead[1:] = np.maximum(ahead[1:], shares[1:, 0])
        before, beside = _cut(shares, ahead)
        gathered = draft.add(self._works(draft, before, Moment.FIRST), START)
        draft.wait(node[:, 0], gathered)
        first = gathered = draft.add(self._works(draft, beside[:, :1], Moment.FIRST), gathered)
        for piece in range(1, pieces):
            turn = schedule.gather_turns[:, piece]
            launched = np.where(turn > 0, node[stage, turn - 1], START)
            works = self._works(draft, beside[:, piece, None], Moment.FIRST)
            gathered = draft.add(works, gathered, launched)
            draft.wait(node[stage, schedule.first_forwards[:, piece]], gathered)
        draft.hold(node[stage, 0 if pieces > 1 else schedule.last_weights], first)

    def _add_scatters(self, draft: Draft, passes: Passes) -> None:
        """A lone piece goes in buckets, from the start of the backward pass that makes it.

        Megatron-Core does that only on the first stage of a pipeline that is not interleaved.
        """
        shares, overlap, node = self._shares[:, ::-1], self.workload.dp_overlap, passes.node
        (stages, pieces), schedule = shares.shape, passes.schedule
        stage = np.arange(stages)
        if pieces == 1:
            may = (stage == 0) | (self.workload.dp_schedule == "eager")
            early, late = _cut(shares, overlap * may)
            works = self._works(draft, early, Moment.LAST)
            sent = draft.add_beside(works, node[stage, schedule.first_gradients])
        else:
            turns, sent = schedule.scatter_turns, np.full(stages, START, np.int32)
            ready = (shares * (turns < node.shape[1] - 1)).cumsum(axis=1)[:, -1]
            early, late = _cut(shares, np.minimum(overlap, ready))
            for piece in np.flatnonzero(early.any(axis=0)).tolist():
                works = self._works(draft, early[:, piece, None], Moment.LAST)
                sent = draft.add(works, sent, node[stage, turns[:, piece]])
        draft.add(self._works(draft, late, Moment.USUAL), passes.last, sent)

    def _works(self, draft: Draft, shares: Floats, moment: Moment) -> Nodes:
        """Each stage sends its row of shares in turn."""
        works = []
        for stage, own in enumerate(shares.tolist()):
            sends = (send for share in own if share for send in self._sends(share, moment))
            works.append(Work(stage, tuple(self._reduction.stretch(stage, send) for send in sends)))
        return draft.numbers(works)

    def _sends(self, share: float, moment: Moment) -> list[Send]:
        """A distributed optimizer leaves the gather to the next step."""
        later = self.workload.gather_share
        if moment == Moment.FIRST:
            return [Send(_NAME, "weights", share * 2 * later, "gather", moment)]
        size = share * (2 * (1 - later) if later else 1)
        send = Send(_NAME, "gradients", size, "scatter", moment)
        return [send] if later else [send, send._replace(half="gather")]

    @cached_property
    def _shares(self) -> Floats:
        """By stage, these shares of its weights are sent apart, in the order of their use."""
        if self.workload.dp_schedule == "eager" or self.workload.parallel.ways == 2:
            return np.ones((len(self.grid), 1))
        held = self.costs.held_weights.reshape(-1, len(self.grid)).T
        return np.asarray(held / held.cumsum(axis=1)[:, -1:])

    @cached_property
    def _reduction(self) -> Reduction:
        workload, calls = self.workload, self._shares.shape[1]
        held = [one.of_each_shard() for one in replicas(workload, self.costs, self.grid)]
        return Reduction(held, workload.collective, self.cluster, workload.splits_all_reduce, calls)


def _cut(shares: Floats, first: Floats) -> tuple[Floats, Floats]:
    """By stage, the parts of its shares that make up the `first` so much, and those left over."""
    taken = np.clip(first[:, None] - (shares.cumsum(axis=1) - shares), 0, shares)
    taken = np.where(taken > shares - _ROUNDING, shares, taken * (taken > _ROUNDING))
    return taken, shares - taken
