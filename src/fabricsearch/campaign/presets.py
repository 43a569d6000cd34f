"""Named GPUs and models. A preset supplies the fields that a file leaves out."""

from collections.abc import Mapping
from typing import Literal, cast

Presets = Mapping[str, Mapping[str, object]]

PCIE5_GBPS = 450
"""What 16 lanes carry each way, after the protocol's overhead."""

GpuName = Literal["a100", "h100", "h200", "h800", "b200", "b300", "gb200", "gb300"]
ModelName = Literal[
    "gpt3-175b", "llama3-70b", "llama3-405b", "mixtral-8x22b", "qwen3-235b", "deepseek-v3"
]


def _gpu(tflops: int, domain: int, scale_up_gbps: int, host_gbps: int) -> dict[str, object]:
    fields = {"gpu_tflops": tflops, "gpus_per_server": domain, "scale_up_gbps": scale_up_gbps}
    return {**fields, "host_gbps": host_gbps}


_WHOLE_RACK = {"switch_space_u": 0, "servers_per_rack": 1}
GPUS: Presets = {
    "a100": _gpu(200, 8, 2400, PCIE5_GBPS // 2),
    "h100": _gpu(500, 8, 3600, PCIE5_GBPS),
    "h200": _gpu(500, 8, 3600, PCIE5_GBPS),
    "h800": _gpu(500, 8, 1600, PCIE5_GBPS),
    "b200": _gpu(1100, 8, 7200, PCIE5_GBPS),
    "b300": _gpu(1100, 8, 7200, 2 * PCIE5_GBPS),
    "gb200": _gpu(1250, 72, 7200, PCIE5_GBPS) | _WHOLE_RACK,
    "gb300": _gpu(1250, 72, 7200, 2 * PCIE5_GBPS) | _WHOLE_RACK,
}
MEMORY_GB = {"a100": 80, "h100": 80, "h200": 141, "h800": 80}
MEMORY_GB |= {"b200": 180, "b300": 288, "gb200": 186, "gb300": 288}
"""It is no part of a preset's fields, since only a memory that a file states refuses a layout."""
BF16_TFLOPS = {name: cast(int, fields["gpu_tflops"]) for name, fields in GPUS.items()}

RACKS, RACK_GPUS, TRAY_GPUS = ("gb200", "gb300"), 36, 4
"""Rack-scale systems, whose domains are multiples of so many GPUs, and the GPUs in one host."""

_LLAMA3 = {"seq_len": 8192, "gated": True, "vocab": 128_256}
MODELS: Presets = {
    "gpt3-175b": {"layers": 96, "hidden": 12288, "seq_len": 2048},
    "llama3-70b": _LLAMA3 | {"layers": 80, "hidden": 8192, "ffn_hidden": 28672, "kv_ratio": 8 / 64},
    "llama3-405b": _LLAMA3
    | {"layers": 126, "hidden": 16384, "ffn_hidden": 53248, "kv_ratio": 8 / 128},
    "mixtral-8x22b": {
        "layers": 56,
        "hidden": 6144,
        "seq_len": 4096,
        "ffn_hidden": 16384,
        "gated": True,
        "kv_ratio": 8 / 48,
        "vocab": 32_000,
        "experts": 8,
        "top_k": 2,
    },
    "qwen3-235b": {
        "layers": 94,
        "hidden": 4096,
        "seq_len": 4096,
        "ffn_hidden": 12288,
        "gated": True,
        "attention_hidden": 64 * 128,
        "kv_ratio": 4 / 64,
        "vocab": 151_936,
        "experts": 128,
        "top_k": 8,
        "expert_hidden": 1536,
    },
    "deepseek-v3": {
        "layers": 61,
        "hidden": 7168,
        "seq_len": 4096,
        "ffn_hidden": 18432,
        "gated": True,
        # 128 heads, with queries and keys of 192 and values of 128.
        "attention_hidden": 128 * (192 + 128) // 2,
        # Queries go through a latent of 1,536, and keys and values through one of 512.
        "attention_weights": (7168 + 128 * 192) * 1536
        + 7168 * (512 + 64)
        + 512 * 128 * (128 + 128)
        + 128 * 128 * 7168,
        "vocab": 129_280,
        "experts": 256,
        "top_k": 8,
        "expert_hidden": 2048,
        "shared_experts": 1,
        "expert_groups": 8,
        "top_groups": 4,
        "moe_layers": 58,
    },
}
