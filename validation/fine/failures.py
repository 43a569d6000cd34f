"""Fail every switch in the final stage, and see what is lost by failing only the suspects.

Reads a folder that `fabricsearch run CAMPAIGN --out FOLDER` wrote. Keep to small campaigns.
"""

import argparse
import random
from pathlib import Path

import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.scores import over_workloads
from validation.fine.cases import finalist, rechecked


def overstated_resilience(evaluator, design, nodes=None):
    """By the final stage's choice of suspects, against failing these nodes or every switch."""
    campaign, candidate = evaluator.campaign, evaluator.prepare(design)
    result, graph = evaluator.score(candidate, "final"), candidate.wiring.graph
    every = finalist(campaign, graph, nodes or range(graph.switches), result.key).slowdowns()
    ratios = (
        min(1, score.failure_s / score.packed_s / max(every[workload].values()))
        for workload, score in enumerate(result.workloads.values())
    )
    return result.resilience * (1 - over_workloads(campaign, ratios))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--most", type=int, default=200, help="wirings to draw")
    options = parser.parse_args()
    campaign = load_campaign(options.campaign)
    designs = [result.design for result in rechecked(options.folder) if not result.gpus_cut_off]
    designs = random.Random(0).sample(designs, min(options.most, len(designs)))
    evaluator = Evaluator(campaign)
    gaps = np.array([overstated_resilience(evaluator, design) for design in designs])
    print(
        f"{len(gaps)} wirings: resilience is overstated by {gaps.mean():.4f} on average,", end=" "
    )
    print(f"by over 0.01 in {(gaps > 0.01).sum()}, and by at most {gaps.max():.4f}")


if __name__ == "__main__":
    main()
