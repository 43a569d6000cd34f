"""A model's sizes from the config.json that model hubs keep beside its weights.

Every key is read, known to change no size, or refused.
"""

import math
import re
from collections.abc import Collection
from typing import Annotated, Any, Literal

from pydantic import BaseModel, ConfigDict, Field

from fabricsearch.campaign.fields import Count

_Natural = Annotated[int, Field(ge=0, le=10_000_000)]
_Family = Literal[
    "llama",
    "llama4_text",
    "mistral",
    "ministral",
    "ministral3",
    "mixtral",
    "qwen2",
    "qwen2_moe",
    "qwen3",
    "qwen3_moe",
    "deepseek",
    "deepseek_v2",
    "deepseek_v3",
    "kimi_k2",
    "gpt_oss",
]
_CHANGES_NO_SIZE = re.compile(
    r"""_.* | .*_token_(ids?|index) | .*_version | .*_dropout | .*_eps | .*_bias | rope_.*
    | architectures | auto_map | (torch_)?dtype | quantization_config | use_cache
    | cache_implementation | for_llm_compressor | initializer_range | pretraining_tp | ep_size
    | max_position_embeddings | initial_context_length | no_rope_layer_interval
    | use_qk_norm | attn_scale | attn_temperature_tuning | floor_scale | swiglu_(alpha|limit)
    | aux_loss_alpha | router_aux_loss_coef | router_jitter_noise | output_router_logits | seq_aux
    | norm_topk_prob | routed_scaling_factor | scoring_func | qk_head_dim
    | unsloth_fixed | use_mrope | is_llama_config
    # Transformers 4 writes these defaults of every model into a nested config.
    | id2label | label2id | is_decoder | chunk_size_feed_forward | torchscript | use_bfloat16
    | tf_legacy_loss | output_(attentions|hidden_states|scores) | return_dict(_in_generate)?
    | do_sample | early_stopping | temperature | top_[kp] | typical_p | (min|max)_length
    | (diversity|length|repetition)_penalty | (encoder_)?no_repeat_ngram_size | ignore_index
    | num_(beams|beam_groups|return_sequences) | remove_invalid_values""",
    re.VERBOSE,
)
_HARMLESS_IF_OFF = {
    "add_cross_attention",
    "is_encoder_decoder",
    "tie_encoder_decoder",
    "pruned_heads",
}


class HubConfig(BaseModel):
    """The keys that are read. A null is as if left out."""

    model_config = ConfigDict(protected_namespaces=(), defer_build=True)

    model_type: _Family
    num_hidden_layers: Annotated[int, Field(ge=1, le=1024)]
    hidden_size: Count
    intermediate_size: Count
    vocab_size: Count
    hidden_act: Literal["silu", "swish"] = "silu"
    tie_word_embeddings: bool = False
    num_nextn_predict_layers: Annotated[int, Field(ge=0, le=1)] = 0
    """One such layer is left out, as published counts of weights leave it out."""

    num_attention_heads: Count
    num_key_value_heads: _Natural = 0
    head_dim: _Natural = 0
    q_lora_rank: _Natural = 0
    kv_lora_rank: _Natural = 0
    qk_nope_head_dim: Count = 128
    qk_rope_head_dim: Count = 64
    v_head_dim: Count = 128

    sliding_window: _Natural = 0
    use_sliding_window: bool | None = None
    max_window_layers: _Natural = 0
    layer_types: list[Literal["full_attention", "sliding_attention", "chunked_attention"]] = []
    attention_chunk_size: _Natural = 0
    no_rope_layers: list[bool] = []

    n_routed_experts: _Natural = 0
    num_experts: _Natural = 0
    num_local_experts: _Natural = 0
    num_experts_per_tok: _Natural = 0
    experts_per_token: _Natural = 0
    moe_intermediate_size: _Natural = 0
    intermediate_size_mlp: _Natural = 0
    n_shared_experts: _Natural = 0
    shared_expert_intermediate_size: _Natural = 0
    n_group: Count = 1
    topk_group: _Natural = 0
    topk_method: Literal["greedy", "group_limited_greedy", "noaux_tc"] = "noaux_tc"

    first_k_dense_replace: _Natural = 0
    moe_layer_freq: Count = 1
    decoder_sparse_step: Count = 1
    interleave_moe_layer_step: Count = 1
    mlp_only_layers: list[int] = []
    moe_layers: list[int] | None = None

    def sizes(self, seq_len: int, layers: int | None = None) -> dict[str, object]:
        """The model's sizes, under the names of a campaign's fields.

        With another number of `layers`, its rule for which have experts goes on or is cut short.
        """
        return {
            "layers": self.num_hidden_layers,
            "hidden": self.hidden_size,
            "ffn_hidden": self.intermediate_size_mlp or self.intermediate_size,
            "gated": True,
            "vocab": self.vocab_size,
            "tied_embeddings": self.tie_word_embeddings,
            **self._attention(),
            **self._windows(seq_len),
            **self._experts(layers or self.num_hidden_layers),
        }

    def _attention(self) -> dict[str, object]:
        heads, hidden = self.num_attention_heads, self.hidden_size
        if not self.kv_lora_rank:
            ratio = (self.num_key_value_heads or heads) / heads
            return {"attention_hidden": heads * self.head_dim or hidden, "kv_ratio": ratio}
        queries = heads * (self.qk_nope_head_dim + self.qk_rope_head_dim)
        values = heads * self.v_head_dim
        weights = (
            ((hidden + queries) * self.q_lora_rank or hidden * queries)
            + hidden * (self.kv_lora_rank + self.qk_rope_head_dim)
            + self.kv_lora_rank * (heads * self.qk_nope_head_dim + values)
            + values * hidden
        )
        return {"attention_hidden": (queries + values) // 2, "attention_weights": weights}

    def _windows(self, seq_len: int) -> dict[str, object]:
        """Three layers of four have chunks."""
        layers, window = self.num_hidden_layers, self.sliding_window
        if self.attention_chunk_size:
            window = window_like(self.attention_chunk_size, seq_len)
            count = sum(self.no_rope_layers) if self.no_rope_layers else layers - layers // 4
        elif self.model_type.startswith("qwen"):
            count = max(0, layers - self.max_window_layers) if self.use_sliding_window else 0
        else:
            count = layers
        if self.layer_types:
            count = sum(kind != "full_attention" for kind in self.layer_types)
        return {"window": window, "window_share": min(1, count / layers)} if window * count else {}

    def _experts(self, layers: int) -> dict[str, object]:
        experts = self.n_routed_experts or self.num_experts or self.num_local_experts
        top_k = self.num_experts_per_tok or self.experts_per_token
        if not experts:
            return {"top_k": top_k}
        width = self.moe_intermediate_size or self.intermediate_size
        shared = self.n_shared_experts or self.shared_expert_intermediate_size / width
        groups = 1 if self.topk_method == "greedy" else self.n_group
        return {
            "experts": experts,
            "top_k": top_k,
            "expert_hidden": width,
            "shared_experts": 1 if self.model_type == "llama4_text" else shared,
            "expert_groups": groups,
            "top_groups": min(groups, self.topk_group or groups),
            "moe_layers": sum(map(self._has_experts, range(layers))),
        }

    def _has_experts(self, layer: int) -> bool:
        if self.moe_layers is not None:
            return layer % self.num_hidden_layers in self.moe_layers
        return (
            layer >= self.first_k_dense_replace
            and layer % self.moe_layer_freq == 0
            and (layer + 1) % (self.decoder_sparse_step * self.interleave_moe_layer_step) == 0
            and layer not in self.mlp_only_layers
        )


def window_like(chunk: int, seq_len: int) -> int:
    """The sliding window that leaves out as many attention scores as such chunks do."""
    whole, rest = divmod(seq_len, chunk)
    return seq_len - math.isqrt(seq_len**2 - whole * chunk**2 - rest**2)


def keys_that_count(config: dict[str, Any], ignored: Collection[object]) -> dict[str, Any]:
    """Without the others. Those of a multimodal model's text part are brought to the top."""
    if isinstance(text := config.get("text_config"), dict):
        config = config | text | {"text_config": None}
    return {
        key: value
        for key, value in config.items()
        if value is not None and key not in ignored and not _CHANGES_NO_SIZE.fullmatch(key)
        if not (key in _HARMLESS_IF_OFF and _is_off(value))
    }


def _is_off(value: object) -> bool:
    """In a campaign's own file, every scalar is text."""
    return not value or str(value).lower() == "false"
