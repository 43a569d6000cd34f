"""Print the search's figures from saved runs, and plot them.

python -m benchmarks.search.figures DIR [--plot FILE.svg]
"""

import argparse
import math
from collections import defaultdict
from pathlib import Path
from statistics import fmean, median

import moocore
import numpy as np

from benchmarks.search.record import Run, load_runs, reference_front
from benchmarks.search.suite import SUITE
from fabricsearch.search.front import Points, as_points
from fabricsearch.search.match import CLOSE_MATCH, matched, matched_share

CHECKPOINTS = np.unique(np.geomspace(10, 100_000, 81).round().astype(int)).tolist()
PLOTTED = ("production", "pymoo-genome", "pymoo-raw", "random")


class Pool:
    """One campaign's runs, and the reference front that they make together."""

    def __init__(self, runs: list[Run]) -> None:
        self.reference = reference_front(runs)
        self.evaluations = sum(run.evaluations for run in runs)
        self.runs: dict[str, list[Run]] = defaultdict(list)
        for run in runs:
            self.runs[run.method].append(run)
        self.textbook = as_points(
            e.point for run in runs if run.method == "textbook" for e in run.entrants
        )

    def share(self, run: Run, evaluations: float = math.inf) -> float:
        """The share of the reference front that the run matched by then."""
        return matched_share(run.front(evaluations), self.reference)

    def hypervolume(self, run: Run, evaluations: float = math.inf) -> float:
        """As a share of the reference front's, in log cost, log step time and resilience."""
        whole, front = (_logged(points) for points in (self.reference, run.front(evaluations)))
        corner = whole.max(axis=0) + 0.1 * np.ptp(whole, axis=0) + 1e-9
        volume = moocore.hypervolume(front, ref=corner) if len(front) else 0
        return volume / moocore.hypervolume(whole, ref=corner)

    def evaluations_to(self, run: Run, share: float) -> float:
        """The first checkpoint at which the run matched that share."""
        return next((n for n in CHECKPOINTS if self.share(run, n) >= share), math.inf)

    def evaluations_to_textbook(self, run: Run) -> float:
        """The first checkpoint at which the run matched every textbook build."""
        return next(
            (n for n in CHECKPOINTS if matched(run.front(n), self.textbook).all()), math.inf
        )


def _logged(points: Points) -> Points:
    return np.column_stack([np.log(points[:, :2]), points[:, 2]])


def print_pool(name: str, pool: Pool) -> None:
    """A Markdown table of the methods, then the production search against its rivals."""
    print(f"\n### {name}: {len(pool.reference):,} points from {pool.evaluations:,} evaluations\n")
    print(
        "| Method | Runs | Evaluations | Matched: worst, median, best | At 0.1%: worst | ", end=""
    )
    print("At 10,000: worst | Hypervolume: worst | Screen ms: all, front entrants |")
    print("| --- " * 8 + "|")
    for method, runs in pool.runs.items():
        shares = sorted(map(pool.share, runs))
        close = min(matched_share(run.front(), pool.reference, CLOSE_MATCH) for run in runs)
        mean_ms = 1000 * sum(run.cpu_s for run in runs) / max(1, sum(r.evaluations for r in runs))
        entrants_ms = 1000 * fmean([e.cpu_s for run in runs for e in run.entrants] or [0])
        print(
            f"| {method} | {len(runs)} | {min(run.evaluations for run in runs):,} "
            f"| {shares[0]:.1%}, {median(shares):.1%}, {shares[-1]:.1%} | {close:.1%} "
            f"| {min(pool.share(run, 10_000) for run in runs):.1%} "
            f"| {min(map(pool.hypervolume, runs)):.2%} | {mean_ms:.1f}, {entrants_ms:.1f} |"
        )
    print()
    if len(pool.textbook):
        _print_textbook(pool)
    if ours := pool.runs.get("production"):
        _print_races(pool, ours)


def _print_textbook(pool: Pool) -> None:
    leading = np.isin(pool.textbook, pool.reference).all(axis=1).sum()
    print(f"- {len(pool.textbook)} textbook builds, {leading} of them on the reference front.")
    for method, runs in pool.runs.items():
        if method.startswith("production"):
            print(
                f"- {method} matched all after {sorted(map(pool.evaluations_to_textbook, runs))}."
            )


def _print_races(pool: Pool, ours: list[Run]) -> None:
    missed = ~matched(reference_front(ours), pool.reference)
    print(f"- Points that no production seed matched: {missed.sum()}.")
    for rival in ("pymoo-raw", "pymoo-genome", "optuna-nsga2", "optuna-tpe", "random"):
        if runs := pool.runs.get(rival):
            share, spent = median(map(pool.share, runs)), median(run.evaluations for run in runs)
            slowest = max(pool.evaluations_to(run, share) for run in ours)
            print(
                f"- {rival}'s median final {share:.1%}, from {spent:,.0f} evaluations, "
                f"reached after {slowest:,}: 1/{spent / slowest:.1f}."
            )


def plot(pools: dict[str, Pool], path: Path) -> None:
    """Matched share and hypervolume against evaluations: the median, and the range of seeds."""
    from matplotlib.figure import Figure

    figure = Figure(figsize=(2.7 * len(pools), 5.6), layout="constrained")
    grid = figure.subplots(2, len(pools), sharex=True, sharey="row", squeeze=False)
    for column, (name, pool) in zip(grid.T, pools.items(), strict=True):
        for axes, measure in zip(column, (pool.share, pool.hypervolume), strict=True):
            for colour, method in enumerate(PLOTTED):
                if runs := pool.runs.get(method):
                    counts = [n for n in CHECKPOINTS if n <= max(r.evaluations for r in runs)]
                    curves = 100 * np.array([[measure(run, n) for n in counts] for run in runs])
                    axes.plot(counts, np.median(curves, axis=0), f"C{colour}", label=method)
                    axes.fill_between(
                        counts, curves.min(axis=0), curves.max(axis=0), fc=f"C{colour}", alpha=0.2
                    )
            axes.set(xscale="log", xlim=(100, 100_000))
            axes.grid(alpha=0.3)
        column[0].set(title=name, ylim=(0, 100))
        column[1].set(xlabel="evaluations", ylim=(60, 100.5))
    grid[0, 0].set_ylabel("reference front matched, %")
    grid[1, 0].set_ylabel("hypervolume, %")
    grid[1, 0].legend(loc="lower right")
    figure.savefig(path, dpi=90)


def main() -> None:
    """Print and plot."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--plot", type=Path)
    options = parser.parse_args()
    runs = load_runs(options.folder)
    pools = {name: Pool(runs[name]) for name in SUITE if name in runs}
    for name, pool in pools.items():
        print_pool(name, pool)
    if options.plot:
        plot({n: pool for n, pool in pools.items() if "pymoo-raw" in pool.runs}, options.plot)


if __name__ == "__main__":
    main()
