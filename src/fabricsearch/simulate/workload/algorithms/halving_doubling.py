"""Recursive halving, and then recursive doubling."""

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.workload.algorithms.base import Algorithm, Exchange


class HalvingDoubling(Algorithm):
    """Members that share a server reduce there, and each sends its share onward."""

    def exchanges(self, servers: int, members: int) -> list[Exchange]:
        """Servers are paired by exclusive or, nearest first.

        If their number n is not a power of two, each sends to the one that is ceil(n/2),
        ceil(n/4), ... 1 ahead, which moves as many bytes in as many steps.
        """
        place, found, blocks = np.arange(servers), [], servers
        while blocks > 1:
            kept, is_uneven = (blocks + 1) // 2, servers & (servers - 1)
            partner = (place + kept) % servers if is_uneven else place ^ (servers // blocks)
            found.append(Exchange(partner, (blocks - kept) / servers, 2))
            blocks = kept
        return found

    def parts_within(self, most: NDArray[np.intp], members: int) -> NDArray[np.intp]:
        """Only the members in one server share out its bytes."""
        return most
