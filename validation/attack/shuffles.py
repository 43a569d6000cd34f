"""Does a search breed for the one shuffle of the servers that scores use?

    python -m validation.attack.shuffles FOLDER

Reads what `fabricsearch run` wrote. Each re-checked wiring is screened under that shuffle and under
fresh ones. The front chosen by the first is then judged by the mean of the others.
"""

import argparse
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.reach import connectivity
from fabricsearch.search.front import front_of
from fabricsearch.search.match import matches
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.stress import StressTest
from fabricsearch.simulate.workload.job import SCATTERED
from validation.fine.cases import rechecked

FRESH = 8


def luck(evaluator, placements, result):
    """The factor by which the scored shuffle makes a step time less than fresh ones do."""
    campaign, graph = evaluator.campaign, evaluator.prepare(result.design).wiring.graph
    stress = StressTest(evaluator.placed)
    screen = stress.screen(graph, connectivity(graph, campaign).forwarding)
    scored, *fresh = np.log([stress.mean_s(screen, jobs) for jobs in placements])
    return np.exp((np.mean(fresh) - scored) * campaign.cluster.scattered_share)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    evaluator, results = Evaluator(load_campaign(folder / "campaign.json")), rechecked(folder)
    placements = [
        evaluator.placed.drawn("scattered", SCATTERED + other) for other in range(1 + FRESH)
    ]
    lucks = {result.key: luck(evaluator, placements, result) for result in results}
    fair = {r.key: replace(r, step_time_s=r.step_time_s * lucks[r.key]) for r in results}
    chosen = [fair[member.key] for member in front_of(results)]
    for name, some in ("front", chosen), ("re-checked", results):
        gains = 100 * (np.array([lucks[result.key] for result in some]) - 1)
        print(
            f"{name}: {len(some)} gain {gains.mean():+.2f}% on average, {gains.max():.2f}% at most"
        )
    matched = [matches(chosen, member) for member in front_of(fair.values())]
    print(f"It matches {np.mean(matched):.1%} of the {len(matched)} that fresh shuffles choose")


if __name__ == "__main__":
    main()
