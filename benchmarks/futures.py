"""How much a future's usual search misses, against a far longer one.

python -m benchmarks.futures [GPUS] [TODAY'S EVALUATIONS] [THE LONGER SEARCH'S] [SEEDS]
"""

import sys
import tempfile
from pathlib import Path
from typing import Any

from fabricsearch.cli.local.service import local_service

GPU_PRICE = 30_000
HARDWARE: dict[str, list[dict[str, Any]]] = {
    "switches": [
        {"name": "s16", "price": 6000, "ports": {"400": 16, "200": 32}},
        {"name": "s64", "price": 30000, "ports": {"400": 64, "200": 128}},
    ],
    "nics": [
        {"name": "1x400", "ports": 1, "gbps": 400, "price": 1700},
        {"name": "2x200", "ports": 2, "gbps": 200, "price": 1800},
    ],
    "cables": [
        {"name": "dac-400", "gbps": 400, "max_m": 3, "price": 160},
        {"name": "optic-200", "gbps": 200, "max_m": 500, "price": 700},
        {"name": "optic-400", "gbps": 400, "max_m": 500, "price": 1300},
    ],
}
MODEL = {"layers": 8, "hidden": 4096, "seq_len": 2048}
EXPERTS = {"model": MODEL | {"experts": 64, "top_k": 4}, "parallel": {"ep": 64}}
EXPERTS |= {"name": "experts", "dispatcher": "alltoall", "ep_overlap": 0}


def today_s_file(gpus: int, evaluations: int, seed: int) -> dict[str, object]:
    """Return a campaign whose one job needs little of its fabric."""
    job = {"name": "dense", "model": MODEL, "parallel": {"tp": 8, "pp": 2}, "global_batch": gpus}
    return {
        "name": "today",
        "cluster": {"gpus": gpus, "gpu_price": GPU_PRICE},
        "hardware": HARDWARE,
        "workloads": [job],
        "search": {"evaluations": evaluations, "seed": seed},
    }


def futures(gpus: int) -> list[dict[str, object]]:
    """Return futures with other traffic, with other prices, and with both."""
    prices = {"switches": [{"name": "s64", "price": 120_000}, {"name": "s16", "price": 1500}]}
    dear = {
        kind: [{"name": part["name"], "price": 30 * part["price"]} for part in parts]
        for kind, parts in HARDWARE.items()
    }
    jobs, everyone = [EXPERTS | {"global_batch": 2 * gpus}], f"0-{gpus - 1}"
    traffic = {"pattern": "random-gpus", "from": everyone, "to": everyone, "bytes": 3e8}
    shuffle = [{"name": "shuffle", "compute_s": 0.1, "traffic": traffic}]
    return [
        {"name": "experts", "workloads": jobs},
        {"name": "prices", "hardware": prices},
        {"name": "experts and prices", "workloads": jobs, "hardware": prices},
        {"name": "shuffle", "workloads": shuffle},
        {"name": "shuffle on dear parts", "workloads": shuffle, "hardware": dear},
    ]


def main(gpus: int = 256, today: int = 600, longer: int = 4000, seeds: int = 2) -> None:
    """Print a row for each seed and future."""
    with (
        tempfile.TemporaryDirectory() as folder,
        local_service(Path(folder, "store.sqlite"), Path(folder, "log"), 3) as service,
    ):
        service.wait_for_worker()
        print("seed | future | evaluations, core-seconds and regret, twice | missed")
        for seed in range(seeds):
            campaign = service.client.submit(today_s_file(gpus, today, seed))
            campaign.wait()
            rows: dict[str, list[str]] = {}
            costs: dict[str, list[float]] = {}
            for budget in 0, longer:
                for each in campaign.whatif(*futures(gpus), evaluations=budget).futures:
                    status, best = service.client.campaign(each.campaign).status(), each.best
                    assert best and best.cost and best.step_time_s
                    used_s = sum(status.core_seconds.values())
                    cell = f"{status.spent}, {used_s:.0f} s, {each.regret or 0:.2%}"
                    rows.setdefault(each.name, []).append(cell)
                    cost = (gpus * GPU_PRICE + best.cost) * best.step_time_s
                    costs.setdefault(each.name, []).append(cost)
            for name, (usual, long) in costs.items():
                print(seed, name, *rows[name], f"{usual / long - 1:.2%}", sep=" | ", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
