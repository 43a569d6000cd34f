"""Weighted max-min sharing. It knows variables, resources and capacities, and nothing of networks.

Variable v runs at rate r[v], and takes r[v] x usage of each resource that it uses. Every
r[v] / weight[v] rises from 0 at the same pace, and stops when one of v's resources is full.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.workload.costs import Floats

TOLERANCE = 1e-12
"""Resources whose levels differ by less than this share fill together."""


class Uses(NamedTuple):
    """Variable v takes `usage[i]` > 0 of `resource[i]`, for first[v] <= i < first[v + 1]."""

    first: NDArray[np.int32]
    resource: NDArray[np.int32]
    usage: Floats
