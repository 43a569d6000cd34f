"""Pipeline parallelism: a pass sends its output to the stage that has the next chunk."""

from itertools import product

import numpy as np

from fabricsearch.simulate.workload.parallelism.base import Parallelism, Passes
from fabricsearch.simulate.workload.step import Draft, Send, Stretch, Work
from fabricsearch.simulate.workload.traffic import (
    Collective,
    Gpus,
    Round,
    Timing,
    one_round,
    traffic_between,
)

_NAMES = "send_forward", "send_backward"


class Pipeline(Parallelism):
    """Each GPU sends to its counterpart."""

    def groups(self) -> dict[str, Gpus]:
        """A GPU and its counterparts."""
        return {"pp": np.moveaxis(self.grid, 0, -1)}

    def collectives(self) -> tuple[Collective, ...]:
        """A send each way."""
        forward = Collective(_NAMES[0], "pipeline", self._rounds(1), Timing.BETWEEN_PASSES)
        return forward, forward._replace(name=_NAMES[1], rounds=self._rounds(-1), mirrors=_NAMES[0])

    def around_passes(self, draft: Draft, passes: Passes) -> None:
        """A stage's sends queue up each way. Without `pp_overlap` it waits for each."""
        (micro_batch, chunk, backward), node = passes.schedule.turns, passes.node
        stages, chunks = len(node), len(self.costs.layers)
        if stages == 1:
            return
        works = draft.numbers(
            Work(stage, (Stretch(0.0, Send(name, "sends")),))
            for stage, name in product(range(stages), _NAMES)
        ).reshape(stages, len(_NAMES))
        passed = np.empty((2, chunks, micro_batch.max() + 1), np.int32)
        passed[backward.astype(np.intp), chunk, micro_batch] = node
        for way, step in enumerate((1, -1)):
            sends = (backward == way) & (chunk != (0 if way else chunks - 1))
            stage, turn = np.nonzero(sends)
            sent = draft.add(works[stage, way], node[sends])
            draft.after[passed[way, chunk[sends] + step, micro_batch[sends]], 1] = sent
            queued = 1 + np.flatnonzero(stage[1:] == stage[:-1])
            draft.after[sent[queued], 1] = sent[queued - 1]
            if not self.workload.pp_overlap:
                more = turn + 1 < node.shape[1]
                draft.after[node[stage[more], turn[more] + 1], 0] = sent[more]
                passes.last[stage[~more]] = sent[~more]

    def _rounds(self, way: int) -> tuple[Round, ...]:
        parallel = self.workload.parallel
        stage_bytes = np.full(parallel.pp, self.costs.activation_bytes)
        if parallel.virtual_stages == 1 or parallel.pp == 1:
            stage_bytes[-1 if way == 1 else 0] = 0
        senders = self.grid.reshape(parallel.pp, -1, 1)
        return one_round(traffic_between(senders, np.roll(senders, -way, axis=0), stage_bytes))
