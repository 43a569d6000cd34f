"""Advice on an unknown key. It never names a field of another meaning.

Similar spelling is no sign of a similar meaning: `mtp_layers` is not `moe_layers`. So a key gets a
hint only if it is misspelt, misplaced, or a known word of a hub's config.json or a training recipe.
"""

import re
from collections.abc import Collection, Iterator
from difflib import SequenceMatcher
from typing import Any, get_args

from fabricsearch.campaign.errors import FieldPath
from fabricsearch.campaign.fields import Section
from fabricsearch.campaign.measurement import Measurement
from fabricsearch.campaign.model import Campaign, Derived, Offer
from fabricsearch.campaign.traffic import WORKLOAD_KINDS, WORKLOAD_SECTIONS

_SYNONYMS = {
    "layers": "num_hidden_layers num_layers n_layer n_layers",
    "hidden": "hidden_size d_model n_embd dim",
    "seq_len": "seq_length sequence_length",
    "ffn_hidden": "intermediate_size ffn_hidden_size",
    "vocab": "vocab_size",
    "window": "sliding_window window_size",
    "tied_embeddings": "tie_word_embeddings share_embeddings_and_output_weights",
    "gated": "swiglu gated_linear_unit",
    "experts": "n_routed_experts num_experts num_local_experts num_moe_experts",
    "top_k": "num_experts_per_tok experts_per_token moe_router_topk",
    "expert_hidden": "moe_intermediate_size moe_ffn_hidden_size",
    "shared_experts": "n_shared_experts num_shared_experts",
    "expert_groups": "n_group moe_router_num_groups",
    "top_groups": "topk_group moe_router_group_topk",
    "moe_latent": "moe_latent_size",
    "tp": "tensor_model_parallel_size tensor_parallel_degree",
    "pp": "pipeline_model_parallel_size pipeline_parallel_degree",
    "cp": "context_parallel_size context_parallel_degree",
    "dp": "data_parallel_size",
    "fsdp": "data_parallel_shard_degree",
    "ep": "expert_model_parallel_size expert_parallel_degree",
    "etp": "expert_tensor_parallel_size expert_tensor_parallel_degree",
    "virtual_stages": "vp vpp virtual_pipeline_model_parallel_size",
    "schedule": "pipeline_parallel_schedule",
    "global_batch": "gbs global_batch_size",
    "micro_batch": "mbs micro_batch_size",
}
_ADVICE = {
    "a hub's config.json goes in a model, as {config: PATH, seq_len: N}": "config ignore_keys",
    "state attention_hidden (the heads x a head's width) and kv_ratio (key/value heads over query "
    "heads)": "num_attention_heads num_key_value_heads num_query_groups head_dim kv_channels",
    "only the number of matrices matters, so state gated: true for SwiGLU": "hidden_act",
    "state shared_experts, which is that width over expert_hidden": (
        "shared_expert_intermediate_size moe_shared_expert_intermediate_size"
    ),
    "state moe_layers, the number of layers that have experts": (
        "first_k_dense_replace moe_layer_freq decoder_sparse_step"
    ),
    "state attention_weights, the weights of one layer's attention": "q_lora_rank kv_lora_rank",
    "state seq_len, the length that you train on": "max_position_embeddings",
    "multi-token prediction is not modelled; leave it out": (
        "mtp mtp_layers mtp_num_layers num_nextn_predict_layers"
    ),
    "Mamba and other linear attention are not modelled; count their weights in attention_weights": (
        "hybrid_override_pattern layer_types mamba_layers mamba_num_heads"
    ),
    "uneven layouts are not modelled; leave it out": "layout pipeline_model_parallel_layout",
}
_FIELD_OF = {word: field for field, words in _SYNONYMS.items() for word in words.split()}
_ADVICE_ON = {word: advice for advice, words in _ADVICE.items() for word in words.split()}
_SHORTEST_MISSPELT = 4
"""In a shorter word, one letter changes the meaning: `vpp` and `pp`, or `ns` and `us`."""
_OVERRIDES = Offer, Measurement, Derived
"""They repeat or name fields whose homes are elsewhere."""


def advice_on(path: FieldPath, stated: Collection[object]) -> str:
    """What to do about the unknown key at `path`, in a section that has the keys `stated`."""
    known = [field.alias or name for name, field in _section_at(path[:-1]).model_fields.items()]
    key = re.sub(r"[-\s]+", "_", str(path[-1])[:60]).strip("_")
    if key in _ADVICE_ON:
        return _ADVICE_ON[key]
    field = _FIELD_OF.get(key, key)
    if field in known:
        return f"did you mean {field}?"
    meant = [name for name in known if _is_misspelling(key, name)]
    if meant := [name for name in meant if name not in stated] or meant:
        return f"did you mean {' or '.join(meant)}?"
    homes = [home for home, name in _fields(Campaign, "") if name == field]
    if len(homes) == 1 and set(WORKLOAD_KINDS[1:]).isdisjoint(path):
        return f"{field} belongs {f'under {homes[0]}' if homes[0] else 'at the top level'}"
    return f"the keys here are {', '.join(known)}"


def _is_misspelling(key: str, field: str) -> bool:
    typed, meant = key.split("_"), field.split("_")
    return "".join(typed) == "".join(meant) or (
        len(typed) == len(meant) and all(map(_is_same_word, typed, meant))
    )


def _is_same_word(typed: str, meant: str) -> bool:
    """The first letter must be right, as it tells `mbps` from `gbps`."""
    if max(len(typed), len(meant)) < _SHORTEST_MISSPELT or typed[:1] != meant[:1]:
        return typed == meant
    return abs(len(typed) - len(meant)) <= 1 and (
        sorted(typed) == sorted(meant) or SequenceMatcher(None, typed, meant).ratio() >= 0.8
    )


def _section_at(path: FieldPath) -> Any:
    section: Any = Campaign
    for part in path:
        if part in WORKLOAD_KINDS:
            section = WORKLOAD_SECTIONS[WORKLOAD_KINDS.index(part)]
        elif not isinstance(part, int):
            fields = {field.alias or name: field for name, field in section.model_fields.items()}
            section = _inner(fields[part].annotation)
    return section


def _inner(annotation: Any) -> Any:
    """That of a list's items, or of an optional field."""
    return _inner(arguments[0]) if (arguments := get_args(annotation)) else annotation


def _fields(section: type[Section], home: str) -> Iterator[tuple[str, str]]:
    """Every field within the section, with the name of the section that has it."""
    for name, field in section.model_fields.items():
        yield home, (name := field.alias or name)
        inner = name != "other_layouts" and _inner(field.annotation)
        if isinstance(inner, type) and issubclass(inner, Section) and inner not in _OVERRIDES:
            yield from _fields(inner, name)
