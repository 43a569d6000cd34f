"""Hold finalists' `link_slowdowns` against the mean of many links, and time them.

python -m validation.one_link FOLDER_OR_ARCHIVE...

It also prints that mean as a share of the worst switch's slowdown: see decision/downtime.py.
"""

import sys
import time

import numpy as np

from fabricsearch.client import Saved
from fabricsearch.fabric.graph import gpu_rows
from fabricsearch.kernels.loops import compile_loops
from fabricsearch.report.trials import Trials
from fabricsearch.simulate.damage import with_links
from fabricsearch.simulate.dead_links import link_slowdowns
from fabricsearch.simulate.pieces import in_turn

WIRINGS, LINKS = 6, 48


def mean_slowdown(outages, first, end):
    """Over a random link from each of many equal stretches of those rows."""
    graph = outages.wiring.graph
    counts = graph.links[first:end].cumsum()
    shares = (np.arange(LINKS) + np.random.default_rng(1).random(LINKS)) / LINKS
    rows = first + np.searchsorted(counts, shares * counts[-1], "right") if end > first else []
    each = (with_links(graph, graph.links - (np.arange(len(graph.links)) == row)) for row in rows)
    return np.mean([*filter(None, (outages.of(own).slowdown for own in each))] or [1]) - 1


def main(path):
    saved = Saved(path)
    finals = [result for result in saved.verdicts() if result.outcome == "scored"]
    print(path, "wiring    worst switch  a GPU's link: saved, mean  a trunk: saved, mean", sep="\n")
    for result in finals[:: max(1, len(finals) // WIRINGS)][:WIRINGS]:
        trials = Trials(saved.input(), saved.complete(result.design))
        evaluator, candidate, graph = (
            trials.evaluator,
            trials.candidate,
            trials.candidate.wiring.graph,
        )
        link_slowdowns(evaluator.outages(candidate), result.lifelines, in_turn)
        start_s, outages = time.process_time(), evaluator.outages(candidate)
        of_gpu, of_trunk = link_slowdowns(outages, result.lifelines, in_turn)
        took_s, split = time.process_time() - start_s, gpu_rows(graph)
        means = mean_slowdown(outages, 0, split), mean_slowdown(outages, split, len(graph.links))
        figures = (result.failure_slowdown or 1) - 1, of_gpu, means[0], of_trunk, means[1]
        print(result.key[:8], *(f"{each:12.3%}" for each in figures), f"{1e3 * took_s:6.0f} ms")


if __name__ == "__main__":
    compile_loops()
    for argument in sys.argv[1:]:
        main(argument)
