"""Order each GPU's ports so that those of one number are in one plane on every GPU."""

from collections import defaultdict, deque
from itertools import count

import numpy as np

from fabricsearch.fabric.graph import Graph, Integers, components, gpu_rows


def port_order(graph: Graph) -> tuple[Integers, Integers]:
    """For each node, two keys by which a GPU sorts its leaves: for their plane, and within it.

    A plane is a set of switches that are joined without a GPU.
    """
    nodes, split = graph.gpus + graph.switches, gpu_rows(graph)
    planes = np.asarray(components(nodes, graph.a[split:], graph.b[split:]))
    gpus, leaves = graph.a[:split], graph.b[:split]
    return _colours(gpus, planes[leaves], nodes)[planes], _colours(gpus, leaves, nodes)


def _colours(gpus: Integers, reached: Integers, nodes: int) -> Integers:
    """Few numbers, which differ for any two things that one GPU reaches.

    Going breadth first, two are enough wherever two can be.
    """
    of_gpu: dict[int, set[int]] = defaultdict(set)
    for gpu, thing in zip(gpus.tolist(), reached.tolist(), strict=True):
        of_gpu[gpu].add(thing)
    beside: dict[int, set[int]] = defaultdict(set)
    for things in set(map(frozenset, of_gpu.values())):
        for thing in things:
            beside[thing] |= things
    colours: dict[int, int] = {}
    for first in sorted(beside):
        waiting = deque([first])
        while waiting:
            if (thing := waiting.popleft()) not in colours:
                taken = {colours.get(other) for other in beside[thing]}
                colours[thing] = next(colour for colour in count() if colour not in taken)
                waiting += sorted(other for other in beside[thing] if other not in colours)
    table = np.zeros(nodes, np.int32)
    table[list(colours)] = list(colours.values())
    return table
