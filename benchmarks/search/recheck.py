"""Check the re-check policy against fine scores that it chose not to compute.

python -m benchmarks.search.recheck 256 --budget 5000 --routing ecmp    # re-checks everything
python -m benchmarks.search.recheck 16k --sample 200 --results DIR/results.jsonl --cores 8
"""

import argparse
from contextlib import closing
from pathlib import Path
from random import Random

import msgspec
import numpy as np

from benchmarks.search.drive import Cluster
from benchmarks.search.scorer import Scorer
from benchmarks.search.suite import SUITE
from fabricsearch.campaign.model import Search
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import Points, front_of, non_dominated, point_of, points_of
from fabricsearch.search.match import CLOSE_MATCH, MATCH, matched_share
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import STAGES, Result


def run_policy(
    explorer: Explorer, scorer: Scorer, workers: int
) -> tuple[list[Result], list[Result]]:
    """Run a whole campaign, print what the re-check cost, and return both stages' results."""
    cluster = Cluster(scorer, workers, fine=True)
    saved: dict[str, list[Result]] = {"screen": [], "fine": []}
    cpu_s = {"screen": 0.0, "fine": 0.0}
    screens_ended_s = 0.0
    for result, seconds in cluster.run(explorer):
        saved[result.stage].append(result)
        cpu_s[result.stage] += seconds
        if result.stage == "screen":
            screens_ended_s = cluster.now_s
    for stage, results in saved.items():
        print(
            f"{stage}: {len(results):,} results, {cpu_s[stage]:,.0f} core-seconds, "
            f"{len(front_of(results)):,} on the front"
        )
    print(f"on {workers} workers: {cluster.now_s:.0f} s, screens ending at {screens_ended_s:.0f} s")
    return saved["screen"], saved["fine"]


def fine_points(results: list[Result], scorer: Scorer) -> Points:
    """Re-check these screened wirings."""
    tasks = [Task("fine", result.design) for result in results]
    return points_of(map(lambda s, task: s.result(task), scorer.score_all(tasks), tasks))


def nearest_first(rejects: list[Result], screen: list[Result]) -> list[Result]:
    """By how far, in tolerances, each must move in every objective to reach the screen's front."""
    front, points = (
        np.column_stack([np.log(p[:, :2]), p[:, 2]]) / MATCH
        for p in (points_of(front_of(screen)), points_of(rejects))
    )
    gaps = [(point - front).min(axis=1).max() for point in points]
    return [rejects[index] for index in np.argsort(gaps, kind="stable")]


def main() -> None:
    """Run the policy, then re-check what it left out."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", choices=SUITE)
    parser.add_argument("--budget", type=int, default=100_000)
    parser.add_argument("--routing", choices=["ecmp", "spray"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sample", type=int, help="how many near misses, and how many rejects")
    parser.add_argument("--results", type=Path, help="check this finished run, not a new one")
    parser.add_argument("--workers", type=int, default=100, help="simulated workers")
    parser.add_argument("--cores", type=int, default=1)
    options = parser.parse_args()
    routing = {"routing": options.routing} if options.routing else {}
    campaign = SUITE[options.campaign].load(search=Search(seed=options.seed), **routing)
    with closing(Scorer(campaign, options.cores)) as scorer:
        if options.results:
            saved = msgspec.json.Decoder(Result).decode_lines(options.results.read_bytes())
            screen, fine = ([r for r in saved if r.stage == s and point_of(r)] for s in STAGES)
        else:
            screen, fine = run_policy(Explorer(campaign, options.budget), scorer, options.workers)
        rechecked = {result.key for result in fine}
        rejects = [result for result in screen if result.key not in rechecked]
        if options.sample:
            designs = {
                "near misses": fine_points(
                    nearest_first(rejects, screen)[: options.sample], scorer
                ),
                "random rejects": fine_points(Random(1).sample(rejects, options.sample), scorer),
            }
        else:
            points = np.concatenate([points_of(fine), fine_points(rejects, scorer)])
            designs = {"true fine front": points[non_dominated(points)]}
    front = points_of(front_of(fine))
    for name, points in designs.items():
        print(
            f"{name}: {matched_share(front, points):.1%} of {len(points):,} matched, "
            f"{matched_share(front, points, CLOSE_MATCH):.1%} at 0.1% of step time"
        )


if __name__ == "__main__":
    main()
