"""A wiring as a graph."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Graph(NamedTuple):
    """Nodes 0 to gpus - 1 are the GPUs in rank order, and the switches follow.

    Row i stands for `links[i]` parallel links of `gbps[i]` between `a[i]` and `b[i]`. Rows have
    a < b, are distinct, and are sorted by (a, b, gbps). No link joins two GPUs.
    """

    gpus: int
    switches: int
    a: NDArray[np.int32]
    b: NDArray[np.int32]
    gbps: NDArray[np.int32]
    links: NDArray[np.int32]


class Wiring(NamedTuple):
    """A graph whose switches are in canonical order, and its key (32 hexadecimal digits)."""

    key: str
    graph: Graph
