"""Context parallelism: ring attention, in which each layer's keys and values go round a group.

Only a layer's attention scores hide its laps. Forward, the last of their `cp` blocks hides nothing.
Backward laps are sent the same way round as forward ones.
"""

import numpy as np

from fabricsearch.simulate.workload.parallelism.base import Parallelism
from fabricsearch.simulate.workload.step import Send, Stretch
from fabricsearch.simulate.workload.traffic import (
    Collective,
    Gpus,
    Round,
    Timing,
    Waits,
    spaced_groups,
    traffic_between,
)

_NAME = "context"


class Context(Parallelism):
    """As in Transformer Engine: a GPU passes a block on while it computes that block's scores."""

    def groups(self) -> dict[str, Gpus]:
        """By stage, group and member. Members are `tp` ranks apart."""
        parallel = self.workload.parallel
        return {"cp": spaced_groups(self.grid, parallel.cp, parallel.tp)}

    def collectives(self) -> tuple[Collective, ...]:
        """One lap of one layer's keys and values."""
        groups = self.groups()["cp"]
        stages, _, members = groups.shape
        if members == 1:
            return ()
        has_layers = self.costs.layers.reshape(-1, stages).any(axis=0)
        own, following = (g.reshape(stages, -1, 1) for g in (groups, np.roll(groups, -1, axis=2)))
        stage_bytes = np.where(has_layers, self.costs.key_value_bytes, 0.0)
        traffic = traffic_between(own, following, stage_bytes)
        lap, waits = (
            Round(traffic, members - 1),
            Waits(0.0, np.arange(0, len(traffic.stage), members)),
        )
        return (Collective(_NAME, "context", (lap,), Timing.IN_PASSES, waits=(waits,)),)

    def in_pass(self, stretches: list[Stretch], chunk: int, backward: bool) -> list[Stretch]:
        """Only the attention scores hide a lap, and forward the last block hides nothing.

        Backward, their gradients go round too. Scores that are recomputed need another forward lap.
        """
        members, layers = self.workload.parallel.cp, int(self.costs.layers[chunk])
        if members == 1 or not layers:
            return stretches
        send, scores_s, laps = Send(_NAME, "context"), self.costs.scores_s, []
        if not backward or self.workload.recompute != "none":
            laps.append(Stretch(scores_s * (members - 1) / members, send, 1.0, layers))
        if backward:
            laps.append(Stretch(scores_s, send, 1.0, 2 * layers))
        free, *rest = stretches
        taken_s = sum(lap.compute_s * lap.repeats for lap in laps)
        return [free._replace(compute_s=free.compute_s - taken_s), *laps, *rest]
