"""How much a capped copy misses, against a search that has the cap as its limit from the start.

python -m benchmarks.capped [GPUS] [EVALUATIONS] [SEEDS]
"""

import sys
import tempfile
from pathlib import Path

from benchmarks.futures import EXPERTS, GPU_PRICE, HARDWARE, today_s_file
from fabricsearch.cli.local.service import local_service

SHARES = 0.97, 0.9, 0.8
"""The caps, as shares of the order of the pick without one."""


def file_of(gpus: int, evaluations: int, seed: int) -> dict[str, object]:
    """Return a campaign that needs its fabric, and whose cooler optics pay for themselves."""
    optics = [each for each in HARDWARE["cables"] if each["max_m"] > 3]
    cables = [each | {"watts": 25} for each in optics] + HARDWARE["cables"][:1]
    cables += (
        each | {"name": f"cool-{each['gbps']}", "price": each["price"] + 100, "watts": 5}
        for each in optics
    )
    return today_s_file(gpus, evaluations, seed) | {
        "hardware": HARDWARE | {"cables": cables},
        "workloads": [EXPERTS | {"global_batch": 2 * gpus}],
        "ownership": {"years": 5, "price_per_kwh": 0.15},
    }


def main(gpus: int = 256, evaluations: int = 600, seeds: int = 2) -> None:
    """Print a row for each seed and cap."""
    with (
        tempfile.TemporaryDirectory() as folder,
        local_service(Path(folder, "store.sqlite"), Path(folder, "log"), 2) as service,
    ):
        service.wait_for_worker()
        print("seed | cap | the copy's pick and the search's | missed")
        for seed in range(seeds):
            (campaign := service.client.submit(file := file_of(gpus, evaluations, seed))).wait()
            free = campaign.pick().pick
            assert free and free.order_cost
            for share in SHARES:
                cap = round(share * free.order_cost)
                (limited := service.client.submit(file | {"limits": {"max_order": cap}})).wait()
                picks = campaign.pick(max_order=cap).pick, limited.pick().pick
                copied, searched = (
                    (gpus * GPU_PRICE + p.cost) * p.step_time_s
                    if p and p.cost and p.step_time_s
                    else float("inf")
                    for p in picks
                )
                keys = " ".join(pick.key[:8] if pick else "none" for pick in picks)
                print(seed, cap, keys, f"{copied / searched - 1:.2%}", sep=" | ", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
