"""The interleaved one-forward-one-backward (1F1B) pipeline schedule."""

import numpy as np

from fabricsearch.simulate.workload.schedules.base import Schedule, Turns


class OneForwardOneBackward(Schedule):
    """As in Megatron-LM, a stage runs some passes forward, and then one each way in turn."""

    @property
    def bubble(self) -> int:
        """The pipeline fills and drains once."""
        return self.stages - 1

    @property
    def length(self) -> int:
        """With few micro-batches, the first one's way through all the chunks sets the time."""
        chunks = self.stages * self.chunks_per_stage
        return max(self.passes + self.stages, chunks + self.micro_batches) - 1

    def _order(self) -> Turns:
        """Micro-batches go through each chunk in groups of pp.

        If pp does not divide them, the groups are a little larger, since a short last group would
        deadlock.
        """
        stages, virtual, micro_batches = self.stages, self.chunks_per_stage, self.micro_batches
        groups = max(1, micro_batches // stages)
        sizes = micro_batches // groups + (np.arange(groups) < micro_batches % groups)
        lap, micro_batch = np.divmod(np.arange(self.passes), micro_batches)
        order = np.argsort(np.repeat(np.arange(groups), sizes)[micro_batch], kind="stable")
        stage, turn = np.arange(stages)[:, None], np.arange(2 * len(order))
        behind = stages - 1 - stage
        warm_up = behind if virtual == 1 else 2 * behind + (virtual - 1) * max(stages, sizes[0])
        warm_up = np.minimum(warm_up, len(order))
        backward = (turn >= warm_up) & ((turn - warm_up) % 2 == 1) | (turn >= len(turn) - warm_up)
        earlier = np.cumsum(backward, axis=1) - backward
        own = order[np.where(backward, earlier, turn - earlier)]
        chunk = np.where(backward, virtual - 1 - lap[own], lap[own]) * stages + stage
        return Turns(micro_batch[own], chunk, backward)
