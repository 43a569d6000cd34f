"""Predict published measurements of collectives, with the default settings and nothing fitted.

Each is stated as a job that does nothing else, on sprayed rails that do not block.
journal/published-network-runs.md gives the sources, what was assumed, and the causes of the misses.
"""

import argparse
from typing import NamedTuple

from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.simulate.evaluator import Evaluator
from validation.fine.cases import small_campaign

MIB, GIB = 2**20, 2**30
_NO_WEIGHTS = {"gradient_bytes": 0.001, "weight_bytes": 0.001}
_FP8_BYTES = 1 + 4 / 128
"""DeepEP sends a scale of four bytes with each 128 elements."""


class Machine(NamedTuple):
    name: str
    gpu: str
    gpus: int
    gbps: int
    """This is a server's bandwidth to the fabric, over its eight GPUs."""


class Run(NamedTuple):
    machine: Machine
    what: str
    measured_s: float
    workload: dict
    calls: int = 1
    """The job's step makes the measured call so many times."""

    @property
    def name(self):
        return f"{self.machine.name}, {self.machine.gpus} {self.machine.gpu}, {self.what}"


def _reductions(machine, kind, times_us):
    """`times_us` is by the whole buffer's size. A scatter is taken to last as long as a gather."""
    is_split = kind == "gather"
    for size, time_us in times_us.items():
        hidden = round((size / 24) ** 0.5)
        each = size / (12 * hidden**2)
        workload = {
            "model": {"layers": 1, "hidden": hidden, "seq_len": 1, "vocab": 1},
            "gradient_bytes": each,
            "weight_bytes": each,
            "dp_overlap": 0,
            "distributed_optimizer": is_split,
        }
        yield Run(machine, f"{kind} of {size // MIB:,} MiB", time_us / 1e6, workload, 1 + is_split)


def _experts(machine, what, measured_s, model, **software):
    """One layer has four all-to-alls."""
    model = {"layers": 1, "vocab": 1, "attention_hidden": 1, "expert_hidden": 1} | model
    workload = {"model": model, "parallel": {"ep": machine.gpus}, "ep_overlap": 0}
    return Run(machine, what, measured_s, workload | _NO_WEIGHTS | software, 4)


def _deepep(machine, tokens, visited, dispatch_gb_s, combine_gb_s, **router):
    """Its bandwidths count a token once for each of the `visited` servers, its own among them."""
    model = {"hidden": 7168, "seq_len": tokens, "experts": 256, "top_k": 8} | router
    for what, each, gb_s in (("dispatch", _FP8_BYTES, dispatch_gb_s), ("combine", 2, combine_gb_s)):
        measured_s = tokens * visited * 7168 * each / (gb_s * 1e9)
        yield _experts(machine, what, measured_s, model, dispatcher="deepep", token_bytes=each)


def _simai_all_to_alls(gpus, shares):
    """SimAI's tables give shares of the NICs' speed, by the size."""
    for size, share in shares.items():
        model = {"hidden": 8192, "seq_len": size // 16384, "experts": gpus, "top_k": 1}
        measured_s = size * (1 - 8 / gpus) / (50e9 * share)
        machine, what = Machine("SimAI", "h100", gpus, 400), f"all-to-all of {size // MIB:,} MiB"
        yield _experts(machine, what, measured_s, model, dispatcher="alltoall")


def _simai_gathers(gpus, shares):
    times_us = {size: size * (1 - 1 / gpus) / (400e3 * share) for size, share in shares.items()}
    return _reductions(Machine("SimAI", "h100", gpus, 400), "gather", times_us)


_LLAMA_LAYERS = {"layers": 32, "hidden": 4096, "ffn_hidden": 14336, "gated": True}
_LLAMA_LAYERS |= {"kv_ratio": 0.25, "seq_len": 1, "vocab": 1}
HELD_OUT = [
    *_reductions(
        Machine("Google A3 Mega", "h100", 16, 200),
        "gather",
        {64 * MIB: 517.87, GIB: 5531.01, 8 * GIB: 42668.7},
    ),
    *_reductions(
        Machine("Google A3 Ultra", "h200", 16, 400),
        "gather",
        {64 * MIB: 294.7, GIB: 3105.7, 8 * GIB: 24489},
    ),
    *_reductions(Machine("CoreWeave", "h100", 96, 400), "all-reduce", {GIB: 5808, 8 * GIB: 43980}),
    *_reductions(Machine("AWS p5en", "h200", 128, 400), "all-reduce", {16 * GIB: 92173}),
    *_reductions(
        Machine("AWS p5", "h100", 16, 400),
        "all-reduce",
        {64 * MIB: 601.5, GIB: 4607.6, 16 * GIB: 66132},
    ),
    *_reductions(
        Machine("AWS p4de", "a100", 16, 50),
        "all-reduce",
        {64 * MIB: 2644.6, GIB: 26217, 2 * GIB: 51406},
    ),
    Run(
        Machine("Bekman", "b300", 32, 800),
        "FSDP's traffic for Llama 8B",
        0.09246,
        {"model": _LLAMA_LAYERS, "parallel": {"fsdp": 32}, "gradient_bytes": 2},
    ),
    *_deepep(Machine("DeepEP 1", "h800", 16, 400), 4096, 1.993, 43, 43),
    *_deepep(Machine("DeepEP 1", "h800", 32, 400), 4096, 3.616, 58, 57),
    *_deepep(
        Machine("DeepEP 1", "h800", 64, 400), 4096, 3.983, 51, 50, expert_groups=8, top_groups=4
    ),
    *_deepep(Machine("DeepEP 2", "h800", 16, 400), 8192, 1.993, 90, 81),
    *_deepep(Machine("DeepEP 2", "h800", 32, 400), 8192, 3.616, 61, 61),
    *_deepep(Machine("DeepEP 2", "b200", 16, 400), 8192, 1.993, 90, 91),
    *_simai_all_to_alls(32, {64 * MIB: 0.83, GIB: 0.94, 16 * GIB: 0.95}),
    *_simai_all_to_alls(128, {64 * MIB: 0.66, GIB: 0.85, 16 * GIB: 0.9}),
]
SEEN = [
    *_simai_gathers(64, {64 * MIB: 0.39, GIB: 0.9, 16 * GIB: 0.96}),
    *_simai_gathers(256, {64 * MIB: 0.106, GIB: 0.74, 16 * GIB: 0.957}),
    *_simai_gathers(1024, {64 * MIB: 0.04405, GIB: 0.314575, 16 * GIB: 0.919175}),
]
"""This table's last column decided which of NCCL's protocols a ring is charged."""


def predicted_s(run, stage):
    """The time of one call. The GPUs are so fast that computation takes none of it."""
    machine = run.machine
    cluster = {"gpu": machine.gpu, "gpu_tflops": 1e6, "scattered_share": 0, "drained_share": 0}
    workload = run.workload | {"global_batch": machine.gpus, "attention_tflops": 1e6}
    campaign = small_campaign(machine.gpus, workload, 64, "spray", ((1, machine.gbps),), **cluster)
    candidate = named_baseline("rail-optimized", campaign).candidate
    return Evaluator(campaign).score(candidate, stage).workloads["job"].packed_s / run.calls


def main():
    print("Run | Measured, ms | Final, ms | Error | The screen's error")
    for run in HELD_OUT + SEEN:
        final_s, screen_s = predicted_s(run, "final"), predicted_s(run, "screen")
        errors = " | ".join(f"{own_s / run.measured_s - 1:+.1%}" for own_s in (final_s, screen_s))
        print(f"{run.name} | {run.measured_s * 1e3:.2f} | {final_s * 1e3:.2f} | {errors}")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
