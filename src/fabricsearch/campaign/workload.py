"""A training job: its model, its parallelism and what is assumed of its software."""

import math
from collections.abc import Iterable, Mapping
from typing import Annotated, Any, Literal, NamedTuple, Self

from pydantic import BeforeValidator, ConfigDict, Field, PrivateAttr, ValidationError

from fabricsearch.campaign.fields import (
    AnyCase,
    Count,
    Effect,
    Name,
    Section,
    Share,
    Tflops,
    derived,
)
from fabricsearch.campaign.presets import MODELS, ModelName

# Bounds micro-batches x pp x virtual_stages, and micro-batches x the layers that send.
MAX_PASSES = 200_000
MAX_LAYOUTS = 8
USUAL_SEQ_LEN = 8192
"""A sustained rate allows for attention's slower kernels on sequences of up to this length."""

Axis = Annotated[Literal["tp", "dp", "pp"], AnyCase]
Flows = Annotated[int, Field(ge=1, le=64)]


def _preset_or_sizes(schema: dict[str, Any]) -> None:
    """`config` and `ignore_keys` are gone by the time that a model is made."""
    choices = schema.pop("required"), ["preset"], ["config", "seq_len"]
    schema["anyOf"] = [{"required": fields} for fields in choices]
    schema["properties"] |= {
        "config": {
            "type": ["string", "object"],
            "description": "A hub's config.json, or its path.",
        },
        "ignore_keys": {"type": ["array", "string"], "description": "Keys of it to leave out."},
    }


Layers = Annotated[int, Field(ge=1, le=1024)]


class _Depth(Section):
    layers: Layers


def stated_layers(model: dict[str, Any]) -> int | None:
    """Read a model's `layers` before the rest of it. A mistake is refused with the model."""
    try:
        return _Depth.model_validate({"layers": model.get("layers")}).layers
    except ValidationError:
        return None


class Model(Section):
    """A transformer, dense or a mixture of experts."""

    model_config = ConfigDict(json_schema_extra=_preset_or_sizes)
    preset_field, presets = "preset", MODELS

    preset: Annotated[Annotated[ModelName, AnyCase] | None, Effect.NONE] = None
    """A published model, which supplies the fields that are not stated."""
    layers: Layers
    """Need not divide by pp."""
    hidden: Count
    """Width of the residual stream."""
    seq_len: Count
    """Tokens in a sequence."""
    ffn_hidden: Count = derived()
    """Width of a dense feed-forward block. Default: 4 x hidden."""
    gated: bool = False
    """True for SwiGLU (three matrices)."""
    attention_hidden: Count = Field(default_factory=lambda given: given.get("hidden", 1))
    """Query heads x the width of a head. Default: hidden."""
    attention_weights: Annotated[int, Field(ge=1, le=10**15)] | None = None
    """In one layer, for latent attention. Otherwise they follow from the widths and kv_ratio."""
    causal: bool = True
    """False also computes the masked half of the attention scores."""
    kv_ratio: Annotated[float, Field(gt=0, le=1)] = 1
    """Key/value heads over query heads."""
    vocab: Count = 51200
    """Tokens in the vocabulary."""
    tied_embeddings: bool = False
    """The output layer shares the embedding's weights."""
    window: Count | None = None
    """Tokens that sliding-window attention looks back over."""
    window_share: Share = 1
    """Share of the layers that have that window."""
    experts: Annotated[int, Field(ge=0, le=65_536)] = 0
    """Experts in a layer. 0 is a dense model."""
    top_k: Annotated[int, Field(ge=0, le=1024)] = 0
    """Experts that each token visits. Needed with experts."""
    expert_hidden: Count = derived()
    """Width of one expert. Default: ffn_hidden."""
    shared_experts: Annotated[int, Field(ge=0, le=1024)] = 0
    """Further experts that every token visits, on its own GPU."""
    expert_groups: Annotated[int, Field(ge=1, le=1024)] = 1
    """Equal groups of consecutive experts, among which the router chooses first."""
    top_groups: Count = Field(default_factory=lambda given: given.get("expert_groups", 1))
    """Groups that the router keeps for each token. Default: all of them."""
    node_limit: Count | None = None
    """The most servers that a token's experts may be on, for a router that counts servers."""
    moe_latent: Count | None = None
    """Width to which tokens are narrowed before they go to the experts. Default: hidden."""
    moe_layers: Annotated[int, Field(ge=0, le=1024)] = derived()
    """Layers that have experts, evenly spread. Default: all of them, if there are experts."""

    @classmethod
    def filled_in(cls, preset: Mapping[str, Any], stated: dict[str, Any]) -> Mapping[str, Any]:
        """With another number of layers, a preset's first layers are still the only dense ones."""
        if "moe_layers" not in preset or not (layers := stated_layers(stated)):
            return preset
        return {**preset, "moe_layers": max(0, layers - preset["layers"] + preset["moe_layers"])}


class Parallel(Section):
    """How one copy of the job is spread over its GPUs."""

    tp: Count = 1
    """Tensor-parallel size. Divides gpus_per_server, or leaves each server some spares."""
    pp: Count = 1
    """Pipeline stages."""
    cp: Count = 1
    """Context-parallel size: tensor groups that share each sequence, with ring attention."""
    dp: Count = derived()
    """Data-parallel size. Default: gpus / copies / (tp x cp x pp)."""
    fsdp: Count = 1
    """Replicas over which the weights are sharded, and gathered for each pass. Divides cp x dp."""
    ep: Count = 1
    """Expert-parallel size. Divides experts, and etp x ep divides tp x cp x dp."""
    etp: Count = 1
    """Expert-tensor size: GPUs of one server that share each expert."""
    virtual_stages: Annotated[int, Field(ge=1, le=64)] = 1
    """Model chunks on each stage (interleaved 1F1B)."""
    schedule: Annotated[Literal["1f1b", "zero-bubble", "dualpipe"], AnyCase] = "1f1b"
    """The pipeline's order of passes. zero-bubble is ZB1P, and dualpipe holds the model twice."""
    order: tuple[Axis, Axis, Axis] = ("tp", "dp", "pp")
    """Rank order, fastest first. With tp above 1 it starts with tp, which stays in a server."""

    @property
    def ways(self) -> int:
        """How many copies of the model a pipeline holds, each fed from one of its ends."""
        return 2 if self.schedule == "dualpipe" else 1

    @property
    def sort_key(self) -> tuple[Any, ...]:
        """Ties between layouts go by this, so that the order of a job's list decides nothing."""
        return tuple(value for _, value in self)

    @property
    def tensor_block(self) -> int:
        """The fewest consecutive ranks that hold whole tensor and expert-tensor groups."""
        return math.lcm(self.tp, self.etp)

    @property
    def stages_side_by_side(self) -> bool:
        """Whether a replica's stages are neighbours, so that all stages use the same switches."""
        return self.pp > 1 and "pp" in self.order[: [*self.order, "dp"].index("dp")]


_OR_SEVERAL = BeforeValidator(
    lambda given: given, json_schema_input_type=Parallel | list[Parallel] | Literal["auto"]
)
"""The reader of a file has made one layout of those by the time that a workload is made."""


def _named(given: object) -> object:
    return {"preset": given} if isinstance(given, str) else given


def _overlaps_sends(given: dict[str, Any]) -> bool:
    layouts = given.get("first_layout", Parallel()), *given.get("other_layouts", ())
    return any(each.virtual_stages > 1 or each.schedule != "1f1b" for each in layouts)


class ServerShare(NamedTuple):
    """A packed job's servers. The last two are as in `ServerLayout`."""

    first_server: int
    gpus: int
    used: int
    block: int


class Tenancy(NamedTuple):
    """A job's part in a mix."""

    mix: str
    members: dict[str, str]
    """The workloads that it stands for, by their names in a result."""
    place: int
    shares: tuple[ServerShare, ...]
    """Those of all the mix's tenants, with its own at that place."""
    alike: tuple[int, ...]
    """These are the places of those that are the same job as this one, with its own."""


class BaseWorkload(Section):
    """Any kind of workload. Each is simulated on a fabric that carries no other."""

    name: Name
    weight: Annotated[float, Field(gt=0, le=1e6), Effect.WEIGHT] = 1
    """Its weight in the geometric mean over workloads."""
    _tenancy: Tenancy | None = PrivateAttr(None)

    @property
    def tenancy(self) -> Tenancy | None:
        """Only the jobs that `tenants_of` derives from a mix have one."""
        return self._tenancy

    @property
    def first_server(self) -> int:
        """Where the packed job begins."""
        return own.shares[own.place].first_server if (own := self._tenancy) else 0

    def as_tenant(self, tenancy: Tenancy) -> Self:
        """The same job, with this part in a mix."""
        tenant = self.with_derived()
        tenant._tenancy = tenancy
        return tenant


class Workload(BaseWorkload):
    """A training job. The defaults are those of a tuned Megatron-Core 0.20."""

    model_config = ConfigDict(serialize_by_alias=True)

    gpus: Count = derived()
    """GPUs that it uses. Any others are spares, wired like the rest. Default: the cluster's."""
    gpu_tflops: Tflops | None = None
    """What a GPU sustains on this job, in place of the cluster's rate."""
    attention_tflops: Tflops | None = None
    """The same on attention's scores. Default: that rate, and less beyond 8,192 tokens."""
    copies: Count = 1
    """Equal jobs at once, each on gpus / copies consecutive GPUs."""
    align_groups: bool = True
    """Use spares to keep tensor and expert groups within servers. False puts rank r on GPU r."""
    model: Annotated[Model, BeforeValidator(_named, json_schema_input_type=Model | ModelName)]
    # These two are how the list is stored. Read `layouts` or `parallel` instead.
    first_layout: Annotated[Parallel, _OR_SEVERAL, Field(alias="parallel")] = Field(
        default_factory=Parallel
    )
    """A list of layouts gives each wiring its fastest, and auto derives a few that fit."""
    other_layouts: Annotated[tuple[Parallel, ...], Field(max_length=MAX_LAYOUTS - 1)] = ()
    """A stored campaign has the first of those as parallel, and the others here."""
    global_batch: Count
    """Sequences a step for one copy. At least dp x micro_batch."""
    micro_batch: Count = 1
    """Sequences in a micro-batch."""
    collective: Annotated[Literal["auto", "ring", "halving-doubling"], AnyCase] = "auto"
    """The algorithm for gradients and weights. auto chooses as NCCL's tuner does."""
    recompute: Annotated[Literal["none", "selective", "full"], AnyCase] = "none"
    """Which activations the backward pass computes again."""
    gradient_bytes: Annotated[float, Field(gt=0, le=16)] = 4
    """Bytes sent for each gradient."""
    distributed_optimizer: bool = True
    """Scatter the gradients, and gather the weights after the optimizer's step. Else all-reduce."""
    weight_bytes: Annotated[float, Field(gt=0, le=16)] = 2
    """Bytes sent for each weight that the distributed optimizer or fsdp gathers."""
    activation_bytes: Annotated[float, Field(gt=0, le=16)] = 2
    """Bytes sent for each element of a token's activation, between stages, in TP and in CP."""
    token_bytes: Annotated[float, Field(gt=0, le=16)] = 2
    """Bytes for each element of a token sent to or from an expert. FP8 out and BF16 back is 1.5."""
    dispatcher: Annotated[Literal["deepep", "alltoall"], AnyCase] = "deepep"
    """deepep sends a token once to each of its experts' servers, and alltoall to each expert."""
    expert_imbalance: Annotated[float, Field(ge=1, le=65_536)] = 1
    """The busiest expert's load over the mean. Its GPU sets the pace of its layer."""
    dp_overlap: Share = 0.9
    """Share of the gradients' and the weights' exchange that may run beside passes, at most."""
    dp_schedule: Annotated[Literal["megatron", "eager"], AnyCase] = "megatron"
    """megatron sends a chunk's gradients after its last pass, and eager beside any chunk's."""
    ep_overlap: Share = 1
    """Share of each expert all-to-all that may run beside the computation before it."""
    tp_overlap: Share = 0.8
    """Share of the tensor-parallel time on the scale-up links that computation hides."""
    pp_overlap: bool = Field(default_factory=_overlaps_sends)
    """False makes a stage wait for each of its sends. Default: true, except in plain 1F1B."""
    flows_per_pair: Flows = 2
    """Flows between two GPUs on each pair of ports, hashed apart. NCCL opens at least two."""
    deepep_flows: Annotated[int, Field(ge=0, le=512)] = 64
    """The same from a GPU to each other server of its experts, by deepep. 0 uses flows_per_pair."""
    _rivals: tuple[Parallel, ...] = PrivateAttr(())

    @property
    def layouts(self) -> tuple[Parallel, ...]:
        """All that it may run in. None of them is special."""
        return self.first_layout, *self.other_layouts

    @property
    def parallel(self) -> Parallel:
        """Its only layout. A job that lists several must be taken `in_each_layout`."""
        if self.other_layouts:
            raise TypeError(f"{self.name!r} lists several layouts, so read its `layouts`")
        return self.first_layout

    def varied(self, **edits: object) -> Self:
        """A dict for `parallel` edits every layout, and a layout or a list replaces them all."""
        if "parallel" in edits:
            given = edits.pop("parallel")
            if isinstance(given, dict):
                given = [each.varied(**given) for each in self.layouts]
            first, *others = given if isinstance(given, list) else [given]
            edits |= {"first_layout": first, "other_layouts": others or None}
        return super().varied(**edits)

    def in_each_layout(self) -> list[Self]:
        """The job once for each of its layouts, with no others."""
        if not self.other_layouts:
            return [self]
        jobs = [self.alone_in(each) for each in self.layouts]
        for job in jobs:
            job._rivals = self.layouts
        return jobs

    def alone_in(self, layout: Parallel) -> Self:
        """The job as it would be if it listed only this one of its layouts."""
        derived = {"gpus": self.gpus, "copies": self.copies, "model": self.model}
        return self.varied(parallel=layout).with_derived(**derived)

    @property
    def rivals(self) -> tuple[Parallel, ...]:
        """The layouts of its list, also once it has been taken in one of them."""
        return self._rivals or self.layouts

    def with_layouts(self, layouts: Iterable[Parallel]) -> Self:
        """With these, which follow from what is stated."""
        first, *others = layouts
        return self.with_derived(first_layout=first, other_layouts=tuple(others))

    @property
    def micro_batches(self) -> int:
        """Micro-batches that one pipeline runs in a step. A partly filled one counts whole."""
        return -(-self.global_batch // (self.parallel.dp * self.micro_batch))

    @property
    def passes(self) -> int:
        """A step's micro-batches, times its chunks or the layers that send."""
        parallel, model = self.parallel, self.model
        sending = model.layers if parallel.cp * parallel.fsdp > 1 else model.moe_layers
        return self.micro_batches * max(parallel.pp * parallel.virtual_stages, sending)

    @property
    def splits_all_reduce(self) -> bool:
        """Whether its second half gathers weights. Sharded ones are gathered in the passes."""
        return self.distributed_optimizer and self.parallel.fsdp == 1

    @property
    def gather_bytes(self) -> float:
        """For each weight, in the second half of the all-reduce."""
        return self.weight_bytes if self.splits_all_reduce else self.gradient_bytes

    @property
    def gather_share(self) -> float:
        """The share of the all-reduce's bytes that waits for the optimizer's step."""
        if not self.splits_all_reduce:
            return 0.0
        return self.weight_bytes / (self.gradient_bytes + self.weight_bytes)
