"""The rejected key: hand BLISS the whole graph, with a colour for each GPU.

python -m experiments.whole_graph_key.compare examples/16k.yaml [DIR/results.jsonl] [--sample N]
"""

import igraph
import numpy as np

from benchmarks.fabric import parse_arguments, sample_designs, time_each
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.assemble import compact_of_design
from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.compact import graph_of_compact
from fabricsearch.fabric.graph import Graph
from fabricsearch.kernels.portable import compile_loops


def whole_graph_order(graph: Graph) -> list[int]:
    """BLISS's order alone, with no relabelling or digest, so the comparison favours it.

    Rows of the commonest speed and link count are plain edges. The others get a middle vertex.
    """
    nodes = graph.gpus + graph.switches
    _, kind, count = np.unique(
        graph.gbps.astype(np.int64) << 32 | graph.links, return_inverse=True, return_counts=True
    )
    marked = kind != count.argmax()
    middle = nodes + np.arange(marked.sum())
    one = np.concatenate((graph.a[~marked], graph.a[marked], graph.b[marked]))
    other = np.concatenate((graph.b[~marked], middle, middle))
    colours = [*np.minimum(np.arange(nodes), graph.gpus), *(graph.gpus + 1 + kind[marked])]
    whole = igraph.Graph(len(colours), np.column_stack((one, other)))
    return whole.canonical_permutation(sh="fl", color=colours)


if __name__ == "__main__":
    arguments = parse_arguments(__doc__)
    campaign = load_campaign(arguments.campaign)
    designs = sample_designs(campaign, arguments.results, arguments.sample)
    compile_loops()
    built = [compact_of_design(design, campaign) for design in designs]
    print("product, ms:", time_each(lambda compact: canonical_wiring(compact).key, built))
    print("whole graph, ms:", time_each(whole_graph_order, map(graph_of_compact, built)))
