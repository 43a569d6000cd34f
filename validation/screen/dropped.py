"""Re-check the wirings that a search gave up, to see whether its fine front misses any.

    python -m validation.screen.dropped CAMPAIGN [--evaluations 5000] [--cores 4]

The search runs to its end, with its re-checks. Each wiring that it gave up is then screened
exactly, unless the final front beats it by far. Those that are closest to the front are re-checked.
"""

import argparse
import time
from pathlib import Path

import numpy as np

from benchmarks.evaluator import seeded
from benchmarks.search.drive import Cluster
from benchmarks.search.scorer import Scorer
from fabricsearch.campaign.load import load_campaign
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import as_points, front_of, non_dominated, points_of
from fabricsearch.search.match import MATCH, matched, near_fastest, reached
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import Rivals

FAR = 0.04
"""Of step time and of resilience. Under 1 in 1,000 members of a fine front is so far behind."""


class Recording(Cluster):
    def __init__(self, scorer, workers):
        super().__init__(scorer, workers, fine=True)
        self.dropped = {"beaten": [], "effort": [], "slow": []}

    def end(self, explorer, task, score):
        if task.rivals and score.limit in self.dropped:
            self.dropped[score.limit].append(task.design)
        return super().end(explorer, task, score)


def scored(scorer, stage, designs, rivals=None):
    """Those that get scores, their points, and how many took too long."""
    scores = scorer.score_all([Task(stage, design, rivals=rivals) for design in designs])
    by_key = {s.key: (design, s) for design, s in zip(designs, scores, strict=True) if s.key}
    points = as_points((s.cost, s.step_time_s, -s.resilience) for _, s in by_key.values())
    return [design for design, _ in by_key.values()], points, sum(s.limit == "slow" for s in scores)


def behind(front, point):
    """The largest share by which a member beats it in both step time and resilience."""
    cheaper = front[front[:, 0] <= point[0]]
    stronger = (
        cheaper[:, 2] / point[2] if point[2] < 0 else np.where(cheaper[:, 2] <= point[2], 9, 0)
    )
    return np.minimum(point[1] / cheaper[:, 1], stronger).max(initial=0) - 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("--evaluations", type=int, default=5000)
    parser.add_argument("--rechecks", type=int, default=300, help="at most, of those given up")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--most-s", type=float, default=60, help="for any one wiring")
    parser.add_argument("--seed", type=int)
    options = parser.parse_args()
    campaign, began = seeded(load_campaign(options.campaign), options.seed), time.monotonic()
    scorer = Scorer(campaign, options.cores, options.most_s)
    cluster = Recording(scorer, 16 * options.cores)
    timed = list(cluster.run(Explorer(campaign, options.evaluations)))
    screen, fine = (
        points_of(front_of([result for result, _ in timed if result.stage == stage]))
        for stage in ("screen", "fine")
    )
    fine_s = [cpu_s for result, cpu_s in timed if result.stage == "fine"]
    screen_ms = 1000 * (scorer.cpu_s.total() - sum(fine_s)) / (len(timed) - len(fine_s))
    counts = {limit: len(designs) for limit, designs in cluster.dropped.items()}
    print(
        f"{options.campaign.stem}: {screen_ms:.0f} ms a saved screen, {len(fine_s)} re-checks of"
        f" {np.mean(fine_s):.2f} s, dropped {counts}, in {time.monotonic() - began:.0f} s",
        flush=True,
    )
    handicapped = [(c, s * (1 + FAR), min(-f, -f / (1 + FAR))) for c, s, f in screen.tolist()]
    designs = cluster.dropped["beaten"] + cluster.dropped["effort"]
    designs, exact, slow = scored(scorer, "screen", designs, Rivals.of(handicapped))
    gaps = np.array([behind(screen, point) for point in exact])
    closest = np.argsort(gaps)[: min(options.rechecks, (gaps < FAR).sum())]
    print(
        f"{(gaps < FAR).sum()} are within {FAR:.0%} of the screen's front, {slow} took too long,"
        f" and {(~reached(screen, exact)).sum()} are not beaten",
        flush=True,
    )
    _, theirs, slow = scored(scorer, "fine", [designs[index] for index in closest])
    both = np.concatenate([fine, theirs])
    both = both[non_dominated(both)]
    near = both[near_fastest(both)]
    print(
        f"{len(theirs)} re-checked, up to {gaps[closest].max(initial=0):.1%} behind; {slow} took"
        f" too long. {(~reached(fine, theirs)).sum()} would be on the fine front of {len(fine)}."
        f" It fails to match {(~matched(fine, theirs)).sum()}, and at a quarter of the tolerances"
        f" {(~matched(fine, near, MATCH.scaled(1 / 4))).sum()} of {len(near)} near the fastest"
    )
    scorer.close()


if __name__ == "__main__":
    main()
