"""Hold the screen's slowdown of tenants against the final stage's, on random mixes.

Usage: python -m validation.screen.tenants [FIRST_SEED END_SEED]
"""

import json
import random
import sys
from collections.abc import Iterator

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.service.server.calibrating import parse_new
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.scores import steps_by_placement

_HARDWARE = {
    "switches": [{"name": "SW", "price": 40000, "ports": {"400": 32}}],
    "nics": [{"name": "NIC", "ports": 1, "gbps": 400, "price": 2200}],
    "cables": [{"name": "optic", "gbps": 400, "max_m": 500, "price": 1800}],
}


def _job(name: str, dice: random.Random) -> dict[str, object]:
    kind, gpus = dice.choice(["experts", "experts", "dense", "sharded", "plain"]), 128
    job: dict[str, object] = {
        "name": name,
        "gpus": gpus,
        "global_batch": gpus * dice.choice([1, 4]),
    }
    if kind == "plain":
        traffic = {"from": "0-63", "to": "64-127", "bytes": dice.choice([3e8, 3e9])}
        return {"name": name, "traffic": traffic, "compute_s": dice.choice([0.05, 0.4])}
    job["gpu_tflops"] = dice.uniform(300, 900)
    if kind == "experts":
        parallel = {"pp": dice.choice([1, 2]), "ep": dice.choice([32, 64])}
        model = {"preset": "qwen3-235b", "seq_len": 4096, "layers": 24, "moe_layers": 24}
        software = {"dispatcher": "deepep", "ep_overlap": dice.choice([0, 0.5, 1])}
        return job | {"model": model, "parallel": parallel} | software
    parallel = {"tp": 4, "pp": 4} if kind == "dense" else {"fsdp": 64}
    return job | {"model": "llama3-70b", "parallel": parallel}


def random_mix(seed: int) -> tuple[Campaign, str]:
    """A campaign with four unlike tenants, and the name of a thin wiring for it."""
    dice = random.Random(seed)
    jobs = [*(_job(name, dice) for name in "abcd"), {"name": "mix", "together": [*"abcd"]}]
    file = {"name": "mix", "cluster": {"gpus": 512}, "hardware": _HARDWARE, "workloads": jobs}
    campaign = parse_new(json.dumps(file | {"routing": ["spray", "ecmp"][seed % 2]}).encode(), "")
    family = dice.choice(["rail-optimized", "fat-tree"])
    return campaign, f"{family}:SW:NIC:{dice.choice([2, 4])}:1"


def slowdowns(seed: int) -> Iterator[tuple[float, float]]:
    """For each scattered tenant, its step over that alone: by the screen, and by `final`."""
    campaign, name = random_mix(seed)
    evaluator = Evaluator(campaign)
    candidate = evaluator.prepare(named_baseline(name, campaign).candidate.design)
    results = evaluator.score(candidate, "screen"), evaluator.score(candidate, "final")
    for job in "abcd":
        screen, final = (
            steps_by_placement(each.workloads[f"mix: {job}"])["scattered"]
            / steps_by_placement(each.workloads[job])["scattered"]
            for each in results
        )
        yield screen, final


def main() -> None:
    """Print each mix, and the screen's error over all."""
    first, end = map(int, sys.argv[1:] or ["0", "12"])
    found = []
    for seed in range(first, end):
        found += (own := list(slowdowns(seed)))
        print(seed, random_mix(seed)[1], *(f"{a:.3f}/{b:.3f}" for a, b in own), flush=True)
    screen, final = np.log(found).T
    for title, error in ("The screen", screen - final), ("With no neighbours", -final):
        print(f"{title}: mean {error.mean():+.1%}, rms {np.sqrt((error**2).mean()):.1%}")


if __name__ == "__main__":
    main()
