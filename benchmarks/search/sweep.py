"""Run the search under settings drawn at random, then fit how much each setting matters.

python -m benchmarks.search.sweep run 1k --first-seed 1000 --seconds 500 --jobs 8 --out DIR
python -m benchmarks.search.sweep fit DIR
"""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.search.record import load_runs, reference_front
from benchmarks.search.run import run_one
from fabricsearch.search.match import matched_share

LEVELS = {
    "first_draws": (2500, 15_000),
    "population_share": (0.06, 0.25),
    "carry_share": (0.05, 0.25),
    "tidy_share": (0.1, 0.35),
    "caution": (0.1, 0.35),
    "grain": (0.12, 0.4),
    "lead": (0.7, 1.8),
    "wear": (0.06, 0.13),
    "focus": (0.1, 0.6),
    "youth": (0.15, 0.6),
}


def settings_of(seed: int) -> dict[str, float]:
    """One level of each setting."""
    random = Random(seed)
    return {name: random.choice(levels) for name, levels in LEVELS.items()}


def _run_until(options: argparse.Namespace, deadline: float, job: int) -> None:
    for seed in count(options.first_seed + job, options.jobs):
        if time.time() > deadline:
            return
        options.tuning = settings_of(seed)
        run_one(options, (options.campaign, "production", seed))


def run(options: argparse.Namespace) -> None:
    """Start new runs until the time is up."""
    with ProcessPoolExecutor(options.jobs) as pool:
        list(
            pool.map(
                partial(_run_until, options, time.time() + options.seconds), range(options.jobs)
            )
        )


def fit(options: argparse.Namespace) -> None:
    """Least squares: each level's gain in matched share over the setting's first level."""
    terms = [(name, level) for name, levels in LEVELS.items() for level in levels[1:]]
    for campaign, runs in load_runs(options.folder).items():
        reference = reference_front(runs)
        shares = np.array([100 * matched_share(r.front(options.at), reference) for r in runs])
        drawn = [settings_of(run.seed) for run in runs]
        table = np.array([[1, *(s[name] == level for name, level in terms)] for s in drawn], float)
        gains = np.linalg.lstsq(table, shares)[0]
        errors = np.sqrt(np.diag(np.linalg.pinv(table.T @ table))) * np.std(shares - table @ gains)
        print(f"{campaign}: {len(runs)} runs, mean {shares.mean():.1f}%, best {shares.max():.1f}%")
        for (name, level), gain, error in zip(terms, gains[1:], errors[1:], strict=True):
            print(f"  {name} {LEVELS[name][0]} -> {level}: {gain:+.1f} ± {error:.1f}")


def main() -> None:
    """Run or fit."""
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    running = commands.add_parser("run")
    running.set_defaults(command=run, cores=1, label="", most_s=np.inf, first=None)
    running.add_argument("campaign")
    running.add_argument("--first-seed", type=int, default=1000)
    running.add_argument("--seconds", type=float, default=500)
    running.add_argument("--budget", type=int, default=20_000)
    running.add_argument("--jobs", type=int, default=1)
    running.add_argument("--out", type=Path, required=True)
    fitting = commands.add_parser("fit")
    fitting.set_defaults(command=fit)
    fitting.add_argument("folder", type=Path)
    fitting.add_argument("--at", type=float, default=np.inf, help="evaluations")
    options = parser.parse_args()
    options.command(options)


if __name__ == "__main__":
    main()
