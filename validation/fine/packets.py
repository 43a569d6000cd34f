"""Hold the fine stage against ns-3, packet by packet, on the same tasks, flows and paths.

NICs share a port between connections by their weights. `--fabrics` says how switches share theirs.
A case takes one to fifteen minutes of one core, and ns-3's answers are kept in `--folder`.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import combinations, groupby, product
from pathlib import Path
from typing import NamedTuple

from validation.fine.cases import FAMILIES, Case, small_campaign, textbook
from validation.fine.packets_replay import FABRICS, SOURCE, build_driver, packets_s

TOLERANCE = 0.05
COLLECTIVE_LENGTH, STEP_LENGTH = 8, 4
"""Messages and computation are this many times as long as in `workloads`: about ten million hops
of a packet in each case."""


class Setting(NamedTuple):
    fabric: str
    seed: int
    gpus: int
    traffic: str
    family: str


class Row(NamedTuple):
    """A collective's time, or for a whole step its exposed communication."""

    setting: Setting
    fine_s: float
    packets_s: float

    @property
    def error(self):
        return self.fine_s / self.packets_s - 1


def workloads(gpus):
    """Each with its shuffle."""
    narrow = {"hidden": 1024, "seq_len": 1024, "vocab": 1024}
    one_layer = {"model": {"layers": 1, **narrow}, "global_batch": gpus}
    experts = {
        **narrow,
        "seq_len": 4096 if gpus == 64 else 2048,
        "ffn_hidden": 512,
        "experts": 32,
        "top_k": 2,
    }
    everyone = {
        "layers": 1,
        **narrow,
        "experts": 64,
        "top_k": 8,
        "seq_len": 4096 if gpus == 64 else 512,
    }
    reduce = {**one_layer, "parallel": {"tp": 8}, "gradient_bytes": 8 if gpus == 64 else 3}
    return {
        # Groups of 64, since ns-3 searches a list of a node's connections for every packet.
        "all-to-all": (
            {**one_layer, "model": everyone, "parallel": {"ep": 64}},
            None if gpus == 64 else 0,
        ),
        "ring all-reduce": (reduce, 0),
        "halving-doubling": ({**reduce, "collective": "halving-doubling"}, None),
        "dense step": (
            {
                "model": {"layers": 8, **narrow, "seq_len": 4096},
                "parallel": {"tp": 8, "pp": 4, "virtual_stages": 2},
                "global_batch": gpus // 8,
                "dp_overlap": 0.5,
            },
            0,
        ),
        "MoE step": (
            {
                "model": {"layers": 2, **experts},
                "parallel": {"tp": 2, "pp": 2, "ep": 32},
                "global_batch": gpus // 2,
                "ep_overlap": 0.5,
            },
            None,
        ),
    }


def build_case(setting, length):
    workload, shuffle = workloads(setting.gpus)[setting.traffic]
    workload = workload | {"flows_per_pair": 1}  # Single flows collide hardest.
    workload = {"collective": "ring", "dp_schedule": "eager"} | workload  # As in the report.
    radix = 8 if setting.gpus == 64 else 16
    campaign = small_campaign(setting.gpus, workload, radix, nccl_latency=0)  # ns-3 has no NCCL.
    case = Case(campaign, textbook(setting.family, campaign).graph, shuffle, seed=setting.seed)
    if setting.traffic == "all-to-all":
        case.only("all_to_all")
    length = length or (STEP_LENGTH if setting.traffic.endswith("step") else COLLECTIVE_LENGTH)
    case.plan = case.plan._replace(size=case.plan.size * length)
    case.least_s *= length
    return case


def compare(driver, length, setting):
    case = build_case(setting, length)
    theirs_s = packets_s(case, driver, setting.fabric)
    return Row(setting, case.fine_s() - case.least_s, theirs_s - case.least_s)


def swapped_pairs(rows):
    """Pairs of wirings that ns-3 tells apart by more than the tolerance, and those we swap."""
    apart = []
    for _, alike in groupby(rows, key=lambda row: row.setting[:-1]):
        ranked = combinations(sorted(alike, key=lambda row: row.packets_s), 2)
        apart += [(a, b) for a, b in ranked if b.packets_s > a.packets_s * (1 + TOLERANCE)]
    return apart, [(a, b) for a, b in apart if a.fine_s >= b.fine_s]


def summarize(fabric, rows):
    """Print how close the rows are, and return whether all are close enough and in order."""
    errors = [row.error for row in rows]
    close = sum(abs(error) <= TOLERANCE for error in errors)
    apart, swapped = swapped_pairs(rows)
    print(
        f"{fabric}: {close} of {len(rows)} within {TOLERANCE:.0%},",
        f"from {min(errors):+.1%} to {max(errors):+.1%};",
        f"{len(swapped)} of {len(apart)} clear pairs of wirings tied or in the wrong order",
    )
    return close == len(rows) and not swapped


def main(source=SOURCE):
    parser = argparse.ArgumentParser(description=__doc__)
    meanings = "; ".join(map(": ".join, FABRICS.items()))
    parser.add_argument("--fabrics", nargs="+", choices=FABRICS, default=["fair"], help=meanings)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--gpus", type=int, nargs="+", default=[64, 256])
    parser.add_argument("--traffic", nargs="+", default=list(workloads(64)))
    parser.add_argument("--families", nargs="+", default=FAMILIES)
    parser.add_argument("--length", type=float, help="in place of the usual lengths")
    parser.add_argument("--folder", type=Path, default=Path("build/packets"))
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    axes = options.fabrics, options.seeds, options.gpus, options.traffic, options.families
    check, rows = partial(compare, build_driver(options.folder, source), options.length), []
    with ProcessPoolExecutor(options.workers) as pool:
        print("Fabric | Seed | GPUs | Traffic | Wiring | Fine, ms | ns-3, ms | Error")
        for row in pool.map(check, map(Setting._make, product(*axes))):
            rows.append(row)
            times = f"{row.fine_s * 1e3:.3f} | {row.packets_s * 1e3:.3f}"
            print(*row.setting, times, f"{row.error:+.1%}", sep=" | ", flush=True)
    by_fabric = groupby(rows, key=lambda row: row.setting.fabric)
    passed = [summarize(fabric, list(alike)) for fabric, alike in by_fabric]
    raise SystemExit(not all(passed))


if __name__ == "__main__":
    main()
