"""NCCL's ring, which goes through every member."""

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.workload.algorithms.base import Algorithm, Exchange


class Ring(Algorithm):
    """In a group of n, each NIC in use and each scale-up link carries 2 (n - 1) / n of a ring."""

    def exchanges(self, servers: int, members: int) -> list[Exchange]:
        """Its steps within servers are folded into those between them."""
        if servers == 1:
            return []
        share = (members - 1) / (members * (servers - 1))
        return [Exchange((np.arange(servers) + 1) % servers, share, 2 * (servers - 1))]

    def parts_within(self, most: NDArray[np.intp], members: int) -> NDArray[np.intp]:
        """Every chunk passes every member."""
        return np.where(most > 1, members, 1)
