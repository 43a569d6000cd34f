"""Does the worst seed meet the search's aims, and does its verdict say so if not?

python -m benchmarks.search.aims --out DIR --jobs 4 --cores 8        # the main job's ten
python -m benchmarks.search.aims 2048-two-cards --out DIR --fine     # also the re-checked front
python -m benchmarks.search.aims --out DIR --only-figures --misses

It makes the runs that DIR lacks: one for each seed, and two with no allowance. Other options go to
`benchmarks.search.run`. A campaign's reference is the front of all its runs there.
"""

import argparse
import subprocess
import sys
from bisect import bisect_left
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.search.record import SAMPLE_EVERY, Run, load_runs, reference_front
from benchmarks.search.suite import TEAMS
from fabricsearch.search.family import family_of
from fabricsearch.search.front import Points
from fabricsearch.search.match import matched_share, near_fastest, overpay

IN_FAMILIES = "in-families"
LEAST_SHARE, MOST_OVERPAY = 0.99, 0.03


class Figures(NamedTuple):
    """One run against its campaign's reference."""

    run: Run
    matched: float
    near: float
    overpay: float
    """Infinite if nothing on its front is as fast and as resilient as some design."""
    dearest_miss: str
    enough_s: float
    """The core-seconds after which it matched both shares. Infinite if it never did."""

    @property
    def is_good(self) -> bool:
        return min(self.matched, self.near) >= LEAST_SHARE and self.overpay <= MOST_OVERPAY


def figures_of(runs: list[Run]) -> list[Figures]:
    """For each run of one campaign, except those that are only for its reference."""
    reference = reference_front(runs)
    near = reference[near_fastest(reference)]
    genomes = {entrant.point: entrant.genome for run in runs for entrant in run.entrants}
    found = []
    for run in runs:
        if not run.method.startswith(IN_FAMILIES):
            front = run.front()
            shares = matched_share(front, reference), matched_share(front, near)
            extra = overpay(front, near)
            family = family_of(genomes[tuple(near[extra.argmax()])])
            found.append(
                Figures(run, *shares, max(0, extra.max()), family, _enough_s(run, reference, near))
            )
    return found


def _enough_s(run: Run, *references: Points) -> float:
    def is_enough(samples: int) -> bool:
        front = run.front((samples + 1) * SAMPLE_EVERY)
        return all(matched_share(front, each) >= LEAST_SHARE for each in references)

    work_s = [*run.work_s, run.cpu_s + sum(run.refused_s.values())]
    return [*work_s, np.inf][bisect_left(range(len(work_s)), True, key=is_enough)]


def summary(runs: list[Figures]) -> str:
    """The worst seed's figures, the means, the verdicts, and the cost of a screen."""
    matched, near, extra = np.array([(f.matched, f.near, f.overpay) for f in runs]).T
    settled = [[f.run.verdict == "settled" for f in runs if f.is_good == g] for g in (False, True)]
    cpu_s = sum(f.run.cpu_s + sum(f.run.refused_s.values()) for f in runs)
    cells = [
        str(len(runs)),
        *(f"{share.min():.1%} ({share.mean():.1%})" for share in (matched, near)),
        f"{extra.max():.1%} ({np.median(extra):.1%})",
        *(f"{sum(said)} of {len(said)}" for said in settled),
        f"{1000 * cpu_s / sum(f.run.evaluations for f in runs):.1f}",
        f"{min(f.run.evaluations for f in runs):,}",
        f"{max(f.enough_s for f in runs):,.0f}",
    ]
    return " | ".join(cells)


def print_figures(folder: Path, misses: bool) -> None:
    """A table with a row for each campaign and method, and one for each method."""
    print(
        "| Campaign (budgets pooled) | Method | Runs | Matched, worst (mean) | Near the fastest "
        "| Overpay, worst (median) | Misses that say settled | Others that do | ms each "
        "| Fewest evaluations | Most core-seconds to 99% |"
    )
    print("| --- " * 11 + "|")
    rows: dict[tuple[str, str], list[Figures]] = defaultdict(list)
    every: list[Figures] = []
    for campaign, runs in load_runs(folder).items():
        for figures in figures_of(runs):
            every.append(figures)
            rows[f"`{campaign}` ({len(runs)})", figures.run.method].append(figures)
    for figures in every:
        rows["All", figures.run.method].append(figures)
    for (campaign, method), found in rows.items():
        print(f"| {campaign} | {method} | {summary(found)} |")
    for run, _, _, extra, family, _ in every if misses else ():
        if extra > MOST_OVERPAY:
            print(f"{run.campaign} {run.method} {run.seed} overpays {extra:.0%} for {family}")


def main() -> None:
    """Make the runs that are lacking, and print the figures."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("campaigns", nargs="*", default=TEAMS)
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    parser.add_argument("--unmetered", nargs="*", type=int, default=[101, 102], help="their seeds")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--only-figures", action="store_true")
    parser.add_argument("--misses", action="store_true", help="name each run's dearest miss")
    options, for_runs = parser.parse_known_args()
    runs = [*product(["served"], options.seeds), *product(["unmetered"], options.unmetered)]
    command = [sys.executable, "-m", "benchmarks.search.run", f"--out={options.out}"]
    commands = [
        [*command, name, f"--methods={method}", f"--seeds={seed}", *for_runs]
        for name, (method, seed) in product(options.campaigns, runs)
        if not (options.only_figures or (options.out / f"{name}.{method}.{seed}.run").exists())
    ]
    with ThreadPoolExecutor(options.jobs) as threads:
        list(threads.map(subprocess.check_call, commands))
    print_figures(options.out, options.misses)


if __name__ == "__main__":
    main()
