"""Predict published training runs, with `gpu_tflops` calibrated on the first row of each group.

Computation and the pipeline bubble decide most of these times. Only GPT-OSS's tests the network.
The column for an infinitely fast fabric shows that.
"""

import argparse
from typing import NamedTuple

import numpy as np

from fabricsearch.calibration.fit import Fit
from fabricsearch.campaign.document import Document
from fabricsearch.campaign.measurement import Measurement
from fabricsearch.fabric.graph import Graph
from fabricsearch.simulate.workload.job import place_job
from tests.fabric.campaigns import cable_list
from validation.fine.cases import finalist, small_campaign, textbook
from validation.software import UNTUNED

TOLERANCE = 0.10
_HIDDEN_EXPERTS = {"dispatcher": "deepep", "ep_overlap": 1}
_LLAMA3_70B = {"preset": "llama3-70b", "seq_len": 8192}
_LLAMA3_8B = _LLAMA3_70B | {"layers": 32, "hidden": 4096, "ffn_hidden": 14336, "kv_ratio": 8 / 32}
_LLAMA2 = {"seq_len": 4096, "vocab": 32000}
_LLAMA2_7B = _LLAMA3_8B | _LLAMA2 | {"ffn_hidden": 11008, "kv_ratio": 1}
_GPT_OSS = {"layers": 36, "hidden": 2880, "seq_len": 4096, "vocab": 201088, "gated": True}
_GPT_OSS |= {"experts": 128, "top_k": 4, "expert_hidden": 2880}
_GPT_OSS |= {"attention_hidden": 4096, "kv_ratio": 1 / 8, "window": 128, "window_share": 0.5}


class Run(NamedTuple):
    name: str
    measured_s: float
    gpus: int
    workload: dict
    family: str = "rail-optimized"


class Group(NamedTuple):
    """Runs on one machine. `radix` counts a switch's ports as if all were 400G."""

    runs: list
    nic_gbps: int
    scale_up_gbps: int
    radix: int
    routing: str
    cluster: tuple = ()
    binding: bool = True
    """False for a group that shows a known limit, and need not be within the tolerance."""
    fitted: int = 1
    """With 2, the second run fits the overlap, or at another length attention's rate."""


def _gpt(layers, hidden, pp, virtual_stages, batch, **more):
    """The Megatron-LM of 2022: it computed every attention score, and had none of the overlaps."""
    model = {"layers": layers, "hidden": hidden, "seq_len": 2048, "causal": False}
    parallel = {"tp": 8, "pp": pp, "virtual_stages": virtual_stages}
    return {"model": model, "parallel": parallel, "global_batch": batch} | UNTUNED | more


def _megascale(batch, times_s):
    workload = _gpt(96, 12288, 8, 6, batch, dp_overlap=1, tp_overlap=1)
    return [Run(f"MegaScale, {gpus:,} GPUs", s, gpus, workload) for gpus, s in times_s.items()]


def _llama(gpus, tflops):
    """The source gives FLOP/s, for 16M tokens of 6 FLOPs a weight. 126 layers fill 128 chunks."""
    parallel = {"tp": 8, "pp": 16, "virtual_stages": 8, "order": ["tp", "pp", "dp"]}
    workload = {"model": "llama3-405b", "parallel": parallel, "global_batch": 2048}
    workload |= {"flows_per_pair": 16}
    step_s = 6 * 405e9 * 2**24 / (gpus * tflops * 1e12)
    return Run(f"Llama 3 405B, {gpus:,} GPUs", step_s, gpus, workload, "pods")


def _long_llama(tflops):
    """With sequences of 131,072. We assume that its FLOP/s count the causal scores."""
    run = _llama(16384, tflops)
    model = {"preset": "llama3-405b", "seq_len": 131072}
    workload = {"model": model, "parallel": run.workload["parallel"] | {"cp": 16}}
    scores = 6 * 126 * 16384 * 131072
    step_s = (6 * 405e9 + scores) * 2**24 / (16384 * tflops * 1e12)
    workload = run.workload | workload | {"global_batch": 128}
    return Run("Llama 3 405B, cp 16", step_s, 16384, workload, "pods")


def _by_tokens(name, gpus, tokens_per_gpu_s, model, parallel, batch, **more):
    step_s = batch * model["seq_len"] / (gpus * tokens_per_gpu_s)
    workload = {"model": model, "parallel": parallel, "global_batch": batch} | more
    return Run(name, step_s, gpus, workload)


def _titan_8b(gpus, tokens_per_gpu_s):
    """From torchtitan's benchmarks of December 2024, on H100s, like the next."""
    run = (
        f"torchtitan 8B, fsdp {gpus}",
        gpus,
        tokens_per_gpu_s,
        _LLAMA3_8B,
        {"fsdp": gpus},
        2 * gpus,
    )
    return _by_tokens(*run, micro_batch=2)


def _titan_405b(cp, tokens_per_gpu_s):
    """In a pipeline it keeps the gathered weights for the whole step, which is our default."""
    model = {"preset": "llama3-405b", "seq_len": 32768 * cp}
    run = (
        f"torchtitan 405B, cp {cp}",
        512,
        tokens_per_gpu_s,
        model,
        {"tp": 8, "pp": 8, "cp": cp},
        64 // cp,
    )
    return _by_tokens(*run, recompute="full")


def _long_titan_8b(cp, tokens_per_gpu_s):
    model = _LLAMA3_8B | {"seq_len": 32768 * cp}
    run = f"torchtitan 8B, cp {cp}", 8, tokens_per_gpu_s, model, {"cp": cp}, 8 // cp
    return _by_tokens(*run, recompute="full", dp_overlap=0.9)


def _long_nemo(k, tp, pp, cp, tokens_per_gpu_s):
    model, parallel = _LLAMA2_7B | {"seq_len": 1024 * k}, {"tp": tp, "pp": pp, "cp": cp}
    return _by_tokens(f"NeMo 7B, {k}K", max(k, 8), tokens_per_gpu_s, model, parallel, 4096 // k)


def _two_lengths(runs, binding=True):
    """On H100s. The shortest and the longest are fitted."""
    first, *others, last = runs
    return Group([first, last, *others], 400, 3600, 64, "spray", (), binding, 2)


def _deepseek(name, measured_s, family):
    workload = {"model": "deepseek-v3", "parallel": {"pp": 16, "ep": 64}, "global_batch": 15360}
    workload |= {"token_bytes": 1.5} | _HIDDEN_EXPERTS
    return Run(f"DeepSeek-V3, {name}", measured_s, 2048, workload, family)


def _racks(gpu, precision, *rows, binding=True):
    """256 GPUs in four racks, from NVIDIA's performance summary for Megatron Bridge."""
    runs = []
    for model, batch, micro_batch, pp, virtual_stages, ep, tokens_per_gpu_s in rows:
        parallel = {"pp": pp, "virtual_stages": virtual_stages, "ep": ep}
        workload = {"gpus": 256, "model": model, "parallel": parallel, "global_batch": batch}
        workload |= _HIDDEN_EXPERTS
        step_s = batch * 4096 / (256 * tokens_per_gpu_s)
        name = f"{model}, {gpu}, {precision}"
        runs.append(Run(name, step_s, 288, workload | {"micro_batch": micro_batch}))
    return Group(
        runs, {"gb200": 400, "gb300": 800}[gpu], 7200, 256, "spray", (("gpu", gpu),), binding
    )


def _gpt_oss(gpu, nic_gbps, rates, fitted=1, binding=True, **software):
    """On 64 GPUs, from the same summary: `ep: 8` in container 26.02.01, and 64 in 26.02."""
    runs = [
        _by_tokens(
            f"GPT-OSS 120B, {gpu}, ep {ep}",
            64,
            rate,
            _GPT_OSS,
            {"ep": ep},
            1280,
            micro_batch=4,
            dispatcher="alltoall",
            dp_overlap=0.9,
            **software,
        )
        for ep, rate in zip((8, 64), rates, strict=True)
    ]
    return Group(runs, nic_gbps, 7200, 256, "spray", (("gpu", gpu),), binding, fitted)


# Wider layers run nearer the peak, so the model of middling width comes first.
_SELENE = [
    Run("Selene 530B, 280 GPUs", 37.83, 280, _gpt(105, 20480, 35, 3, 280)),
    Run("Selene 175B, 64 GPUs", 13.75, 64, _gpt(96, 12288, 8, 3, 64)),
    Run("Selene 1T, 512 GPUs", 71.49, 512, _gpt(128, 25600, 64, 1, 512)),
    Run("Selene 530B, 2,240 GPUs", 39.15, 2240, _gpt(105, 20480, 35, 3, 2240)),
]
_SELENE += [
    Run(f"{run.name}, recomputed", s, run.gpus, run.workload | {"recompute": "full"})
    for run, s in zip(_SELENE, (49.05, 18.13, 94.42), strict=False)
]
_MEGASCALE = _megascale(6144, {3072: 23.66, 6144: 12.21, 8192: 9.56, 12288: 6.34})
_SMALL_MEGASCALE = _megascale(768, {256: 32.0, 512: 16.5, 768: 11.5, 1024: 8.9})
_DEEPSEEK = [
    _deepseek("eight planes", 19.926, "rail-only"),
    _deepseek("multi-rail", 19.946, "rail-optimized"),
]
_TITAN_405B = [_titan_405b(cp, rate) for cp, rate in {1: 76, 2: 47, 4: 31, 8: 16}.items()]
# From NVIDIA's performance summary for NeMo 24.12, in FP8 on H100s.
_NEMO_70B = [
    _by_tokens(name, 64, rate, model, {"tp": 4, "pp": 4, "cp": cp, "virtual_stages": chunks}, 128)
    for name, rate, model, cp, chunks in (
        ("NeMo Llama 2 70B", 1728, _LLAMA3_70B | _LLAMA2, 1, 20),
        ("NeMo Llama 3 70B, cp 2", 1524, _LLAMA3_70B, 2, 5),
    )
]
NEMO_ATTENTION = {"attention_tflops": 267}
"""As the group "long nemo" fits it, from an earlier release."""
_NEMO_8B = [
    _by_tokens("NeMo Llama 2 7B", 8, 16934, _LLAMA2_7B, {}, 128, **NEMO_ATTENTION),
    _by_tokens("NeMo Llama 3 8B, cp 2", 8, 12273, _LLAMA3_8B, {"cp": 2}, 128, **NEMO_ATTENTION),
]
# NVIDIA's performance summary for NeMo 24.07: K tokens, tp, pp, cp and tokens a second for a GPU.
_LONG_NEMO = [
    (4, 1, 1, 1, 16671),
    (8, 1, 2, 1, 13907),
    (16, 2, 1, 1, 10082),
    (32, 2, 1, 2, 6687),
    (64, 4, 1, 2, 4021),
    (128, 4, 1, 4, 2260),
    (256, 4, 1, 8, 1214),
    (512, 8, 1, 16, 635),
    (1024, 8, 1, 32, 318),
]
# Table 2 of torchtitan's benchmarks of December 2024, by cp.
_LONG_TITAN = {1: 3890, 2: 2540, 4: 1071, 8: 548}
GROUPS = {
    "selene": Group(_SELENE, 200, 2400, 20, "spray"),
    "selene 175b": Group(_SELENE[1::4], 200, 2400, 20, "spray"),
    "selene 1t": Group(_SELENE[2::4], 200, 2400, 20, "spray"),
    "megascale": Group(_MEGASCALE, 200, 2400, 64, "ecmp"),
    "small megascale": Group(_SMALL_MEGASCALE, 200, 2400, 64, "ecmp"),
    "llama": Group([_llama(8192, 430), _llama(16384, 400)], 400, 3600, 64, "ecmp"),
    "long llama": Group([_llama(8192, 430), _long_llama(380)], 400, 3600, 64, "ecmp", (), False),
    "nemo 70b": Group(_NEMO_70B, 400, 3600, 64, "spray"),
    "nemo 8b": Group(_NEMO_8B, 400, 3600, 64, "spray"),
    "torchtitan 8b": Group([_titan_8b(8, 6667), _titan_8b(128, 6514)], 400, 3600, 64, "spray"),
    "torchtitan 405b": _two_lengths(_TITAN_405B),
    "long torchtitan 8b": _two_lengths(
        [_long_titan_8b(*row) for row in _LONG_TITAN.items()], False
    ),
    "long nemo": _two_lengths([_long_nemo(*row) for row in _LONG_NEMO]),
    "deepseek": Group(_DEEPSEEK, 400, 1600, 64, "spray"),
    "gpt-oss": _gpt_oss("b200", 400, (13722, 8047), ep_overlap=0),
    "gpt-oss on b300": _gpt_oss("b300", 800, (15031, 8359), binding=False, ep_overlap=0),
    "gpt-oss, both fitted": _gpt_oss("b200", 400, (13722, 8047), fitted=2),
    "megascale, two fitted": Group(
        _MEGASCALE[::3] + _MEGASCALE[1:3], 200, 2400, 64, "ecmp", fitted=2
    ),
    "small megascale, two fitted": Group(
        _SMALL_MEGASCALE[::3] + _SMALL_MEGASCALE[1:3], 200, 2400, 64, "ecmp", fitted=2
    ),
    # The 25.11 container.
    "gb200": _racks(
        "gb200",
        "BF16",
        ("deepseek-v3", 4096, 1, 4, 4, 64, 3139),
        ("qwen3-235b", 8192, 1, 8, 3, 32, 4916),
    ),
    "gb300": _racks(
        "gb300",
        "BF16",
        ("deepseek-v3", 4096, 1, 2, 4, 32, 3848),
        ("qwen3-235b", 8192, 2, 4, 12, 16, 6131),
    ),
    # The 26.06 container.
    "gb200 in fp8": _racks(
        "gb200",
        "MXFP8",
        ("deepseek-v3", 4096, 1, 4, 4, 64, 4969),
        ("qwen3-235b", 8192, 1, 8, 3, 32, 7376),
        binding=False,
    ),
    "gb300 in fp8": _racks(
        "gb300",
        "MXFP8",
        ("deepseek-v3", 4096, 1, 2, 8, 32, 6338),
        ("qwen3-235b", 8192, 2, 4, 12, 32, 9015),
        binding=False,
    ),
}


def pods(gpus):
    """16 GPUs a rack switch, in non-blocking pods of 192 racks that are joined at 1:7."""
    racks, planes, uplinks = gpus // 16, 16, 192 // 7
    middle = gpus + racks
    top = middle + -(-racks // 192) * planes
    rows = [(gpu, gpus + gpu // 16) for gpu in range(gpus)]
    rows += [
        (gpus + r, middle + r // 192 * planes + p) for r in range(racks) for p in range(planes)
    ]
    rows += [(switch, top + up) for switch in range(middle, top) for up in range(uplinks)]
    a, b = np.array(rows, np.int32).T.copy()
    return Graph(gpus, top + uplinks - gpus, a, b, np.full_like(a, 400), np.ones_like(a))


def _campaign(group, run, tflops):
    cluster = {
        "gpu_tflops": tflops,
        "scale_up_gbps": group.scale_up_gbps,
        "scattered_share": 0,
        "drained_share": 0,
    }
    cluster |= dict(group.cluster)
    nics = ((1, group.nic_gbps),)
    return small_campaign(run.gpus, run.workload, group.radix, group.routing, nics, **cluster)


def predict(group, run, tflops):
    """The step's time on the run's fabric, and on an infinitely fast one."""
    campaign = _campaign(group, run, tflops)
    graph = pods(run.gpus) if run.family == "pods" else textbook(run.family, campaign).graph
    times = finalist(campaign, graph).times()
    ideal_s = place_job(campaign.workloads[0], campaign.cluster).program.least_s
    return times.workloads[0].packed_s, ideal_s


def fitted(group):
    """The first run's workload, as a campaign that lists the fitted runs as `measured` has it."""
    measured = []
    for run in group.runs[: group.fitted]:
        sizes = {name: run.workload.get(name) for name in ("global_batch", "parallel")}
        sizes |= {"gpus": run.workload.get("gpus", run.gpus), "design_gpus": run.gpus}
        sizes["seq_len"] = _campaign(group, run, 500).workloads[0].model.seq_len
        design = cable_list(pods(run.gpus)) if run.family == "pods" else run.family
        measured.append(Measurement(step_s=run.measured_s, design=design, **sizes))
    campaign = _campaign(group, group.runs[0], 500).varied(measured=measured)
    return Fit(campaign, Document.parse(b"{}", "published"), None).campaign.workloads[0]


def predictions(group):
    """Rows of the run, the calibrated rate, the predicted time and the time with no fabric."""
    names = {"gpu_tflops", "dp_overlap", "ep_overlap", "attention_tflops"}
    fields = fitted(group).model_dump(include=names)
    tflops = fields.pop("gpu_tflops")
    runs = [run._replace(workload=run.workload | fields) for run in group.runs]
    return [(run, tflops, *predict(group, run, tflops)) for run in runs]


def main():
    print("Run | TFLOP/s | Measured, s | Fine, s | Error | Infinitely fast fabric, s")
    worst = 0.0
    for group in GROUPS.values():
        for run, tflops, fine_s, ideal_s in predictions(group):
            error = fine_s / run.measured_s - 1
            worst = max(worst, abs(error) * group.binding)
            times = f"{run.measured_s:.2f} | {fine_s:.2f} | {error:+.1%} | {ideal_s:.2f}"
            overlap = f", overlap {run.workload['dp_overlap']:.2f}" * (group.fitted > 1)
            print(f"{run.name} | {tflops:.0f}{overlap} | {times}", flush=True)
    raise SystemExit(worst > TOLERANCE)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
