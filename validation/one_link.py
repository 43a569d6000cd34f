"""How much one dead link slows a run's finalists, beside their worst switch.

python -m validation.one_link FOLDER

The recommendation takes the mean shares that this prints: see decision/downtime.py.
"""

import argparse
from statistics import fmean

import numpy as np

from fabricsearch.client import Saved
from fabricsearch.decision.shortlist import shortlist
from fabricsearch.fabric.graph import gpu_rows
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.stress import StressTest

DRAWS = 6


def without_link(graph, row):
    links = graph.links.copy()
    links[row] -= 1
    live = links > 0
    return graph._replace(
        a=graph.a[live], b=graph.b[live], gbps=graph.gbps[live], links=links[live]
    )


def main(folder):
    overview = Saved(folder).overview()
    evaluator, random = Evaluator(overview.campaign), np.random.default_rng(1)
    stress, shares = StressTest(evaluator.placed), []

    def step_s(graph):
        return stress.mean_s(stress.screen(graph, False), evaluator.placed.packed)

    print("wiring    worst switch  a GPU's link  a link between switches")
    for result in (f.result for f in shortlist(overview.ranking) if not f.result.gpus_cut_off):
        candidate = evaluator.prepare(result.design)
        graph, worst = (
            candidate.wiring.graph,
            evaluator.score(candidate, "screen").failure_slowdown - 1,
        )
        healthy_s, edge = step_s(graph), gpu_rows(graph)
        gpu, trunk = (
            fmean(
                step_s(without_link(graph, row)) / healthy_s - 1
                for row in random.integers(*rows, DRAWS)
            )
            for rows in ((0, edge), (edge, len(graph.links)))
        )
        print(f"{result.key[:8]}  {worst:12.2%}  {gpu:12.2%}  {trunk:12.2%}")
        shares.append((worst, gpu, trunk))
    worst, gpu, trunk = np.sum(shares, axis=0)
    print(f"Shares of the worst switch's slowdown: {gpu / worst:.2f} and {trunk / worst:.3f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    main(parser.parse_args().folder)
