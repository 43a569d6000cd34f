"""Pipeline parallelism: a pass sends its output to the stage that has the next chunk."""

from itertools import product

import numpy as np

from fabricsearch.simulate.workload.parallelism.base import Parallelism, Passes
from fabricsearch.simulate.workload.schedules.base import Part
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
        """A send each way, named for the passes that make it in the model's first copy."""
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
        is_pass, depth = passes.schedule.parts < Part.WEIGHTS, chunks // self.workload.parallel.ways
        passed = np.empty((2, chunks, micro_batch.max() + 1), np.int32)
        passed[backward[is_pass].astype(np.intp), chunk[is_pass], micro_batch[is_pass]] = node[
            is_pass
        ]
        goes_back, fused = backward ^ (chunk >= depth), passes.schedule.fused
        for way, step in enumerate((1, -1)):
            sends = is_pass & (goes_back == way) & (chunk % depth != (0 if way else depth - 1))
            stage, turn = np.nonzero(sends)
            turn += fused[sends]
            sent = draft.add(works[stage, way], node[stage, turn])
            waiting = passed[
                backward[sends].astype(np.intp), chunk[sends] + step, micro_batch[sends]
            ]
            draft.after[waiting, 1] = sent
            queued = 1 + np.flatnonzero(stage[1:] == stage[:-1])
            draft.after[sent[queued], 1] = sent[queued - 1]
            if not self.workload.pp_overlap:
                is_last = np.append((stage[1:] != stage[:-1]) | (turn[1:] != turn[:-1]), True)
                stage, turn, sent = stage[is_last], turn[is_last], sent[is_last]
                more = turn + 1 < node.shape[1]
                draft.after[node[stage[more], turn[more] + 1], 0] = sent[more]
                passes.last[stage[~more]] = sent[~more]
        if fused.any():
            second = node[np.roll(fused, 1, axis=1)]
            is_sent = draft.after[second, 1] != node[fused]
            draft.wait(node[fused][is_sent], draft.after[second[is_sent], 1])

    def _rounds(self, way: int) -> tuple[Round, ...]:
        parallel = self.workload.parallel
        stage_bytes = np.full(parallel.pp, self.costs.activation_bytes)
        if parallel.virtual_stages == 1 or parallel.pp == 1:
            stage_bytes[-1 if way == 1 else 0] = 0
        senders = self.grid.reshape(parallel.pp, -1, 1)
        return one_round(traffic_between(senders, np.roll(senders, -way, axis=0), stage_bytes))
