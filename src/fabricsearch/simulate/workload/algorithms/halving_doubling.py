"""Recursive halving, and then recursive doubling."""

import numpy as np

from fabricsearch.simulate.workload.algorithms.base import Algorithm, Exchange
from fabricsearch.simulate.workload.algorithms.nccl import SIMPLE, Call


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

    def overhead_s(self, call: Call) -> float:
        """NCCL lacks it, so each of its steps is taken to last as long as a ring's."""
        within = -(-call.members // call.servers) - 1
        return SIMPLE.steps_s(call, within, (call.servers - 1).bit_length())
