"""A training job: its model, its parallelism and what is assumed of its software."""

from typing import Annotated, Literal

from pydantic import Field

from fabricsearch.campaign.fields import AnyCase, Count, Name, Section, Share, derived

# Bounds micro-batches x pp x virtual_stages, and micro-batches x moe_layers.
MAX_PASSES = 200_000

Axis = Annotated[Literal["tp", "dp", "pp"], AnyCase]


class Model(Section):
    """A transformer, dense or a mixture of experts."""

    layers: Annotated[int, Field(ge=1, le=1024)]
    """Need not divide by pp."""
    hidden: Count
    """Width of the residual stream."""
    seq_len: Count
    """Tokens in a sequence."""
    ffn_hidden: Count = derived()
    """Width of a dense feed-forward block. Default: 4 x hidden."""
    gated: bool = False
    """True for SwiGLU (three matrices)."""
    kv_ratio: Annotated[float, Field(gt=0, le=1)] = 1
    """Key/value heads over query heads."""
    vocab: Count = 51200
    """Tokens in the vocabulary."""
    experts: Annotated[int, Field(ge=0, le=65_536)] = 0
    """Experts in a layer. 0 is a dense model."""
    top_k: Annotated[int, Field(ge=0, le=1024)] = 0
    """Experts that each token visits. Needed with experts."""
    expert_hidden: Count = derived()
    """Width of one expert. Default: ffn_hidden."""
    moe_layers: Annotated[int, Field(ge=0, le=1024)] = derived()
    """Layers that have experts, evenly spread. Default: all of them, if there are experts."""


class Parallel(Section):
    """How one copy of the job is spread over its GPUs."""

    tp: Count = 1
    """Tensor-parallel size. Divides gpus_per_server."""
    pp: Count = 1
    """Pipeline stages."""
    dp: Count = derived()
    """Data-parallel size. Default: gpus / copies / (tp x pp)."""
    ep: Count = 1
    """Expert-parallel size: consecutive among a stage's ranks. Divides tp x dp and experts."""
    virtual_stages: Annotated[int, Field(ge=1, le=64)] = 1
    """Model chunks on each stage (interleaved 1F1B)."""
    order: tuple[Axis, Axis, Axis] = ("tp", "dp", "pp")
    """Rank order, fastest first. With tp above 1 it starts with tp, which stays in a server."""


class Workload(Section):
    """A training job, simulated alone on the fabric."""

    name: Name
    weight: Annotated[float, Field(gt=0, le=1e6)] = 1
    """Its weight in the geometric mean over workloads."""
    gpus: Count = derived()
    """GPUs that it uses. Any others are spares, wired like the rest. Default: the cluster's."""
    copies: Count = 1
    """Equal jobs at once, each on gpus / copies consecutive GPUs."""
    model: Model
    parallel: Parallel = Parallel()
    global_batch: Count
    """Sequences a step for one copy. At least dp x micro_batch."""
    micro_batch: Count = 1
    """Sequences in a micro-batch."""
    collective: Annotated[Literal["ring", "halving-doubling"], AnyCase] = "ring"
    """The algorithm of the gradient all-reduce."""
    recompute: Annotated[Literal["none", "selective", "full"], AnyCase] = "selective"
    """Which activations the backward pass computes again."""
    gradient_bytes: Annotated[float, Field(gt=0, le=16)] = 2
    """Bytes sent for each gradient."""
    activation_bytes: Annotated[float, Field(gt=0, le=16)] = 2
    """Bytes sent for each element of a token's activation, between stages and within TP."""
    token_bytes: Annotated[float, Field(gt=0, le=16)] = 2
    """Bytes for each element of a token sent to or from an expert. FP8 out and BF16 back is 1.5."""
    dp_overlap: Share = 0
    """Share of the gradient all-reduce that may run beside the last micro-batch's backward pass."""
    ep_overlap: Share = 0
    """Share of each expert all-to-all that may run beside the computation before it."""
    tp_overlap: Share = 0
    """Share of the tensor-parallel time on the scale-up links that computation hides."""
    pp_overlap: bool = True
    """False makes a stage wait for each send to the next stage before it computes again."""
    flows_per_pair: Annotated[int, Field(ge=1, le=64)] = 1
    """Flows between two GPUs on each pair of ports. ECMP hashes each on its own."""

    @property
    def micro_batches(self) -> int:
        """Micro-batches that one pipeline runs in a step. A partly filled one counts whole."""
        return -(-self.global_batch // (self.parallel.dp * self.micro_batch))
