"""The rejected cure for BLISS's hangs: branch on a small cell, if the graph then falls apart.

python -m experiments.branching_keys.compare benchmarks/teams/*.yaml [--seconds 30] [--seed 0]

It runs the hunt of `benchmarks.slow_keys` with that in place of the split by orbits.
"""

import numpy as np

from benchmarks import slow_keys
from fabricsearch.fabric import labelling
from fabricsearch.fabric.graph import components

MOST_BRANCHES = 4


def largest_piece(colour, edges):
    _, colour, edges = labelling._merge_twins(*labelling._refine(colour, edges))
    edges = labelling._without_complete_kinds(colour, colour.argsort(), edges)[1]
    return np.bincount(components(len(colour), edges.a, edges.b)[edges.a]).max(initial=0)


def branching_ranks(cell, edges):
    sizes = np.bincount(cell)
    members = np.flatnonzero(cell == np.argmin(np.where(sizes > 1, sizes, len(cell))))
    if 1 < len(members) <= MOST_BRANCHES:
        marked = [2 * cell + (np.arange(len(cell)) == member) for member in members]
        pieces = (largest_piece(labelling.mix(each), edges) for each in marked)
        if all(piece <= len(edges.a) / len(members) for piece in pieces):
            forms = (labelling._ranks_and_form(each, edges) for each in marked)
            return min(forms, key=lambda pair: pair[1])[0]
    graph, colours = labelling._bliss_graph(cell, edges)
    return np.argsort(graph.canonical_permutation(sh="fl", color=colours))[: len(cell)]


if __name__ == "__main__":
    labelling._bliss_ranks = branching_ranks
    slow_keys.main()
