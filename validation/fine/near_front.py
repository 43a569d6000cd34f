"""Hold the stages against each other, and the saved errors against draws that no stage uses.

Reads a folder that `fabricsearch run CAMPAIGN --out FOLDER` wrote, and scores its re-checked
wirings again with today's code. Exposed communication is the step time less that with no fabric.
"""

import argparse
import random
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.search.front import front_of
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import SCORED_STAGES, Result
from fabricsearch.simulate.scores import over_workloads
from fabricsearch.simulate.workload.job import place_job
from validation.fine.afresh import score_afresh
from validation.fine.cases import rechecked

LEAST_CORRELATION = 0.95


class Scored(NamedTuple):
    screen: Result
    fine: Result
    final: Result
    fresh: Result
    fine_cpu_s: float


@cache
def _evaluator(path):
    return Evaluator(load_campaign(path))


def score(path, design):
    evaluator = _evaluator(path)
    candidate = evaluator.prepare(design)
    screen, final = (evaluator.score(candidate, stage) for stage in ("screen", "final"))
    fresh = score_afresh(evaluator, candidate)
    start_s = time.process_time()
    fine = evaluator.score(candidate, "fine")
    return Scored(screen, fine, final, fresh, time.process_time() - start_s)


def rank_correlation(a, b):
    """Spearman's, with ties at their mean rank."""

    def ranks(values):
        ordered = np.sort(values)
        return np.searchsorted(ordered, values) + np.searchsorted(ordered, values, side="right")

    return np.corrcoef(ranks(a), ranks(b))[0, 1]


def report_stages(campaign, scored):
    jobs = (place_job(workload, campaign.cluster) for workload in campaign.workloads)
    ideal_s = over_workloads(campaign, (job.program.least_s for job in jobs))
    screen_s, fine_s = np.array([[s.screen.step_time_s, s.fine.step_time_s] for s in scored]).T
    correlation = rank_correlation(screen_s - ideal_s, fine_s - ideal_s)
    print(f"rank correlation on exposed communication: {correlation:.3f}")
    low, middle, high = np.quantile(fine_s / screen_s - 1, [0.05, 0.5, 0.95])
    print(f"fine step over screen: median {middle:+.2%}, 90% from {low:+.2%} to {high:+.2%}")
    gaps = [s.fine.resilience - s.screen.resilience for s in scored]
    low, middle, high = np.quantile(gaps, [0.05, 0.5, 0.95])
    print(f"fine resilience less screen: median {middle:+.3f}, 90% from {low:+.3f} to {high:+.3f}")
    return correlation >= LEAST_CORRELATION


def report_draws(title, pairs):
    """Of saved and fresh results. A move is in standard errors, so it should be near N(0, 1)."""
    moves_s = np.array([fresh.step_time_s - saved.step_time_s for saved, fresh in pairs])
    errors_s = np.array([np.hypot(*(one.step_time_error_s for one in pair)) for pair in pairs])
    moved = np.abs(moves_s) > 1e-9
    if moved.any():
        moves = moves_s[moved] / errors_s[moved]
        print(
            f"{title}: {moved.sum()} of {len(pairs)} move, {(moves > 0).mean():.0%} of them up; "
            f"mean {moves.mean():+.2f} errors, root mean square {np.sqrt((moves**2).mean()):.2f}, "
            f"largest {np.abs(moves).max():.1f}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--most", type=int, default=60, help="wirings to draw")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--save", type=Path, help="write every result here, as JSON")
    options = parser.parse_args()
    designs = [result.design for result in rechecked(options.folder)]
    designs = random.Random(0).sample(designs, min(options.most, len(designs)))
    with ProcessPoolExecutor(options.workers) as pool:
        scored = list(pool.map(partial(score, options.campaign), designs))
    if options.save:
        options.save.write_bytes(msgspec.json.encode(scored))
    cpu_s = [s.fine_cpu_s for s in scored]
    print(
        f"{len(scored)} wirings; fine stage {np.mean(cpu_s):.2f} s each, at most {max(cpu_s):.1f} s"
    )
    for stage in SCORED_STAGES[1:]:
        pairs = [(getattr(s, stage), s.fresh) for s in scored]
        errors = np.array([saved.step_time_error_s / saved.step_time_s for saved, _ in pairs])
        print(f"{stage} saved error: median {np.median(errors):.2%}, at most {errors.max():.2%}")
        on_front = {result.key for result in front_of([saved for saved, _ in pairs])}
        report_draws("  fresh draws, all", pairs)
        report_draws("  fresh draws, their front", [p for p in pairs if p[0].key in on_front])
    raise SystemExit(not report_stages(load_campaign(options.campaign), scored))


if __name__ == "__main__":
    main()
