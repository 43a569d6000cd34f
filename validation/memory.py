"""The estimate of a GPU's memory against published figures, and against recipes that have run."""

from typing import NamedTuple

from fabricsearch.campaign.presets import MEMORY_GB
from fabricsearch.simulate.workload.memory import Memory, fullest
from validation.fine.cases import small_campaign
from validation.fine.training_runs import GROUPS

_LLAMA3_8B = {"layers": 32, "hidden": 4096, "ffn_hidden": 14336, "kv_ratio": 1 / 4}
_LLAMA3_8B |= {"preset": "llama3-70b"}
_GPUS = {"selene": "a100", "megascale": "a100", "small megascale": "a100", "gpt-oss": "b200"}
_GPUS |= {"gb200": "gb200", "gb300": "gb300", "deepseek": "h800"}
_GPUS |= dict.fromkeys(("llama", "nemo 70b", "nemo 8b", "long nemo"), "h100")


class Figure(NamedTuple):
    name: str
    gpus: int
    workload: dict
    state_gb: float | None
    """Of weights, gradients and optimizer state, if the source gives them apart."""
    total_gb: float


def _korthikanti(name, layers, hidden, pp, virtual_stages, micro_batch, state_gb, activations_gb):
    """Figure 1 of *Reducing Activation Recomputation in Large Transformer Models*.

    The values are those in Calculon's validation, with sequence parallelism and selective
    recomputation. They leave the embeddings out.
    """
    workload = {
        "model": {"layers": layers, "hidden": hidden, "seq_len": 2048},
        "parallel": {"tp": 8, "pp": pp, "virtual_stages": virtual_stages},
        "global_batch": 8 * pp * micro_batch,
        "micro_batch": micro_batch,
    }
    return Figure(f"Megatron {name}", 8 * pp, workload, state_gb, state_gb + activations_gb)


def _titan(name, gpus, model, parallel, micro_batch, total_gb):
    """What PyTorch had reserved in torchtitan's benchmarks of December 2024."""
    batch = gpus // parallel.get("tp", 1) * micro_batch
    workload = {"model": model, "parallel": parallel, "global_batch": batch, "recompute": "full"}
    return Figure(
        f"torchtitan {name}", gpus, workload | {"micro_batch": micro_batch}, None, total_gb
    )


FIGURES = [
    _korthikanti("22B", 48, 6144, 1, 1, 4, 45.5625, 9.5625),
    _korthikanti("175B", 96, 12288, 8, 3, 1, 45.5625, 12.3516),
    _korthikanti("530B", 105, 20480, 35, 3, 1, 31.6406, 23.0762),
    _korthikanti("1T", 128, 25600, 64, 1, 1, 32.9590, 26.5625),
    _titan("8B, 32K", 8, _LLAMA3_8B | {"seq_len": 32768}, {"fsdp": 8}, 1, 83.9),
    _titan("70B", 256, "llama3-70b", {"tp": 8, "fsdp": 32}, 16, 71.9),
]


def estimate(gpus: int, workload: dict, **cluster: object) -> Memory:
    campaign = small_campaign(gpus, workload, **cluster)
    return fullest(campaign.workloads[0], campaign.cluster)


def recipes() -> list[tuple[str, Memory, float]]:
    """Each published run's name, its estimate and its GPUs' memory."""
    return [
        (run.name, estimate(run.gpus, run.workload, **dict(group.cluster)), MEMORY_GB[gpu])
        for name, gpu in _GPUS.items()
        for group in [GROUPS[name]]
        for run in group.runs
    ]


def main() -> None:
    for name, gpus, workload, state_gb, total_gb in FIGURES:
        ours = estimate(gpus, workload)
        state = f"state {ours.total_gb - ours.activations_gb:5.1f} for {state_gb or '?'}"
        print(f"{name:24} {ours.total_gb:5.1f} GB for {total_gb:5.1f} ({state})")
    for name, ours, most_gb in recipes():
        print(f"{name:40} {ours.total_gb:6.1f} GB of {most_gb} ({ours.total_gb / most_gb:.0%})")


if __name__ == "__main__":
    main()
