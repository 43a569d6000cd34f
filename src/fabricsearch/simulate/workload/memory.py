"""What a job keeps in each GPU's memory, as in Megatron-Core with Adam and fused attention.

A job with `fsdp` also holds what PyTorch's `fully_shard` and its loss do.
journal/schedules-and-memory.md has the sources.
"""

from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layouts import in_words, stated
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.workload import Parallel, Workload
from fabricsearch.simulate.workload.costs import (
    Costs,
    Floats,
    busiest_share,
    layer_weights,
    workload_costs,
)
from fabricsearch.simulate.workload.replicas import replicas
from fabricsearch.simulate.workload.schedules import schedule_of

GB = 2**30
"""As the makers of GPUs count it."""
_ELEMENT_BYTES, _FP32_BYTES = 2, 4
_MOST_OVERSTATED = 1.5
"""Of 38 published runs, DeepSeek-V3's has the largest estimate, at 1.44 times its GPUs' memory."""


class Memory(Struct, frozen=True):
    """What one GPU holds at most, without its libraries' buffers and its allocator's waste."""

    weights_gb: float
    gradients_gb: float
    optimizer_gb: float
    activations_gb: float
    gathered_gb: float = 0.0
    """Under `fsdp`, these are the whole weights and gradients of the layers in use."""

    @property
    def total_gb(self) -> float:
        state_gb = self.weights_gb + self.gradients_gb + self.optimizer_gb
        return state_gb + self.activations_gb + self.gathered_gb

    @property
    def least_gb(self) -> float:
        """No software is known to need less."""
        return max(self.weights_gb + self.optimizer_gb, self.total_gb / _MOST_OVERSTATED)


def stage_memory(workload: Workload, cluster: Cluster) -> list[Memory]:
    """That of each pipeline stage's fullest GPU."""
    parallel, costs = workload.parallel, workload_costs(workload, cluster)
    held, optimized = np.zeros((2, parallel.pp))
    grid = np.zeros((parallel.pp, 1, parallel.cp * parallel.dp, parallel.tp), np.int32)
    for groups, size, shards in (kinds := replicas(workload, costs, grid)):
        weights = size / ((workload.gradient_bytes + workload.gather_bytes) / 2)
        sharers = groups.shape[2] * parallel.ways if workload.splits_all_reduce else shards
        held, optimized = held + weights / shards, optimized + weights / sharers
    kept, passing = _activation_bytes(workload, costs)
    columns = (
        held * workload.weight_bytes,
        held * workload.gradient_bytes,
        optimized * _optimizer_bytes(workload),
        schedule_of(parallel, workload.micro_batches).most_held(kept) + _most(passing, parallel.pp),
        _most(_gathered_bytes(workload, costs, kinds[-1].shards > 1), parallel.pp),
    )
    return [Memory(*row) for row in (np.transpose(columns) / GB).tolist()]


def fullest(workload: Workload, cluster: Cluster) -> Memory:
    """The memory of the GPU that needs most."""
    return max(stage_memory(workload, cluster), key=lambda each: each.total_gb)


def memory_problems(campaign: Campaign) -> Iterator[Problem]:
    """Jobs whose weights and optimizer state alone exceed a memory that the file states."""
    if most_gb := campaign.cluster.gpu_memory_gb:
        for index, when, stages in _jobs(campaign):
            if (least_gb := max(s.weights_gb + s.optimizer_gb for s in stages)) > most_gb:
                text = (
                    f"{when}a GPU would hold {least_gb:,.1f} GB of weights and optimizer state, "
                    f"and gpu_memory_gb is {most_gb:g}; raise tp, pp, ep or fsdp"
                )
                yield Problem(("workloads", index, "parallel"), text)


def needed_gb(campaign: Campaign, job: Workload) -> float:
    """By the job's fullest GPU, in any phase."""
    return max(stage.total_gb for stage in _stages(campaign, job))


def left_out(campaign: Campaign) -> set[tuple[str, Parallel]]:
    """The listed layouts that surely cannot fit, by their job's name, unless it has no other."""
    found, most_gb = set[tuple[str, Parallel]](), campaign.cluster.memory_gb
    for job in campaign.workloads:
        if most_gb and isinstance(job, Workload) and job.other_layouts:
            unfit = [
                (job.name, own.parallel)
                for own in job.in_each_layout()
                if any(each.least_gb > most_gb for each in _stages(campaign, own))
            ]
            found.update(unfit if len(unfit) < len(job.layouts) else ())
    return found


def memory_notes(campaign: Campaign, is_old: bool = False) -> list[str]:
    """Warn of each layout that would not fit, if the GPUs' memory is known.

    An older simulator left none out, so its scores may rest on such a layout.
    """
    notes, most_gb = list[str](), campaign.cluster.memory_gb or 0
    unfit = () if is_old else left_out(campaign)
    for job in (each for each in campaign.workloads if most_gb and isinstance(each, Workload)):
        for own in job.in_each_layout():
            if (own_gb := needed_gb(campaign, own)) <= most_gb:
                continue
            how = in_words(stated(own.parallel)) if job.other_layouts else "it is laid out"
            why = f"as {how}: it needs about {own_gb:,.0f} GB on a GPU of {most_gb:g} GB."
            notes.append(
                f"{job.name} cannot run {why} That layout is left out."
                if (job.name, own.parallel) in unfit
                else f"{job.name} may not run {why} A layout that fits would have other traffic."
            )
    return notes


def _stages(campaign: Campaign, job: Workload) -> list[Memory]:
    alone = campaign.with_derived(workloads=(job,))
    return [stage for *_, stages in _jobs(alone) for stage in stages]


def _jobs(campaign: Campaign) -> Iterator[tuple[int, str, list[Memory]]]:
    """An earlier phase has fewer replicas to share the optimizer's state."""
    earlier = enumerate(phase_campaigns(campaign)[:-1], 1)
    for when, own in [("", campaign), *((f"in phase {n}, ", each) for n, each in earlier)]:
        for index, job in enumerate(own.workloads):
            if isinstance(job, Workload):
                yield index, when, stage_memory(job, own.cluster)


def _most(by_chunk: Floats, stages: int) -> Floats:
    return np.asarray(by_chunk.reshape(-1, stages).max(axis=0))


def _optimizer_bytes(workload: Workload) -> int:
    """Adam has two moments of each weight, and steps on FP32 copies of it and of its gradient."""
    copies = (workload.weight_bytes < _FP32_BYTES) + (workload.gradient_bytes < _FP32_BYTES)
    return (2 + copies) * _FP32_BYTES


def _gathered_bytes(workload: Workload, costs: Costs, shards_experts: bool) -> Floats:
    """By chunk, what a sharded job holds whole while a backward pass is in its largest layer.

    That is the layer's weights and gradients, the next one's weights, and the last one's gradients,
    which are being scattered. The embedding and the output layer stay gathered throughout.
    """
    model, parallel = workload.model, workload.parallel
    if parallel.fsdp == 1:
        return np.zeros(len(costs.layers))
    dense, beside_experts, expert = layer_weights(model)
    experts = shards_experts * expert * (model.experts // parallel.ep) / parallel.etp
    layer = np.maximum(
        (costs.layers > costs.moe_layers) * (dense / parallel.tp),
        (costs.moe_layers > 0) * (beside_experts / parallel.tp + experts),
    )
    ends = costs.has_head.copy()
    ends[0] += not (model.tied_embeddings and parallel.pp == 1)
    weights = 2 * layer + ends * (model.hidden * model.vocab / parallel.tp)
    gradients = layer + costs.has_head * (model.hidden * model.vocab / parallel.tp)
    made_bytes = max(workload.weight_bytes, _ELEMENT_BYTES)
    return np.asarray(
        weights * workload.weight_bytes + gradients * made_bytes + layer * workload.gradient_bytes
    )


def _activation_bytes(workload: Workload, costs: Costs) -> tuple[Floats, Floats]:
    """By chunk, what a micro-batch leaves, and what the loss or a recomputed layer adds briefly.

    A layer keeps the inputs of its norms and matrices, and attention's queries, keys and values.
    Fused attention keeps no scores, so selective recomputation saves nothing more. The loss keeps
    the logits in FP32. Megatron-Core's holds them in BF16 too, and PyTorch's makes two gradients.
    """
    model, parallel = workload.model, workload.parallel
    tokens = workload.micro_batch * model.seq_len / (parallel.tp * parallel.cp)
    inner, width = 3 if model.gated else 2, model.moe_latent or model.hidden
    attention = 4 * model.hidden + (2 + 2 * model.kv_ratio) * model.attention_hidden
    routed = model.top_k * (width * parallel.etp + inner * model.expert_hidden)
    routed_share = busiest_share(workload, model.experts // parallel.ep)
    dense = attention + inner * model.ffn_hidden
    sparse = attention + routed * routed_share + model.shared_experts * inner * model.expert_hidden
    kept = (costs.layers - costs.moe_layers) * dense + costs.moe_layers * sparse
    passing = 0.0
    if costs.recomputed:
        kept = costs.layers * float(model.hidden)
        passing = max(dense * (model.moe_layers < model.layers), sparse * bool(model.moe_layers))
    logits = costs.has_head * (_FP32_BYTES * (model.hidden + model.vocab))
    loss = costs.has_head * model.vocab * (2 * _FP32_BYTES if parallel.fsdp > 1 else _ELEMENT_BYTES)
    briefly = np.maximum(loss, _ELEMENT_BYTES * passing)
    return tokens * (_ELEMENT_BYTES * kept + logits), tokens * briefly
