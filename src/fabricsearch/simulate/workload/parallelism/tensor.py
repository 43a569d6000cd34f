"""Tensor parallelism. It stays within servers, so it only lengthens the computation."""

from functools import cached_property

from fabricsearch.simulate.workload.costs import Floats, scale_up_s
from fabricsearch.simulate.workload.parallelism.base import Parallelism
from fabricsearch.simulate.workload.step import Stretch
from fabricsearch.simulate.workload.traffic import Gpus


class Tensor(Parallelism):
    """Tensor parallelism of dense layers (`tp`), and of each expert (`etp`)."""

    def groups(self) -> dict[str, Gpus]:
        """Both are runs of neighbouring ranks."""
        return {"tp": self.grid, "etp": self.grid.reshape(-1, self.workload.parallel.etp)}

    def in_pass(self, stretches: list[Stretch], chunk: int, backward: bool) -> list[Stretch]:
        """Add the time on the scale-up links that computation does not hide."""
        first, *rest = stretches
        added_s = self.costs.runs(backward) * float(self._exposed_s[chunk])
        return [first._replace(compute_s=first.compute_s + added_s / first.repeats), *rest]

    @cached_property
    def _exposed_s(self) -> Floats:
        workload, costs = self.workload, self.costs
        # Attention, dense feed-forward blocks and shared experts each end in an all-reduce.
        blocks = 2 * costs.layers - (0 if workload.model.shared_experts else costs.moe_layers)
        dense_bytes = blocks * (2 * (workload.parallel.tp - 1) * costs.activation_bytes)
        # The GPUs that share an expert gather its tokens, and scatter its output.
        expert_bytes = costs.moe_layers * (2 * (workload.parallel.etp - 1) * costs.routed_bytes)
        return scale_up_s((1 - workload.tp_overlap) * dense_bytes + expert_bytes, self.cluster)
