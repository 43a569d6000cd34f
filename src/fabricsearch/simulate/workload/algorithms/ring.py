"""NCCL's ring, which goes through every member."""

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.workload.algorithms.base import Algorithm, Exchange
from fabricsearch.simulate.workload.algorithms.nccl import LL, LL128, SIMPLE, Call, Protocol


class Ring(Algorithm):
    """In a group of n, each NIC in use and each scale-up link carries 2 (n - 1) / n of a ring."""

    is_pipelined = True

    def exchanges(self, servers: int, members: int) -> list[Exchange]:
        """Its steps within servers are folded into those between them."""
        if servers == 1:
            return []
        share = (members - 1) / (members * (servers - 1))
        return [Exchange((np.arange(servers) + 1) % servers, share, 2 * (servers - 1))]

    def overhead_s(self, call: Call) -> float:
        """Measured rings have the latency of Simple where the tuner expects that of LL128.

        See journal/collective-latency.md.
        """
        return min(_overhead_s(call, LL), _overhead_s(call, SIMPLE))

    def expected_s(self, call: Call) -> float:
        """The tuner weighs all three protocols."""
        return min(self.overhead_s(call), _overhead_s(call, LL128))

    def parts_within(self, most: NDArray[np.intp], members: int) -> NDArray[np.intp]:
        """Every chunk passes every member."""
        return np.where(most > 1, members, 1)


def _overhead_s(call: Call, protocol: Protocol) -> float:
    steps_s = protocol.steps_s(call, call.members - call.servers, call.servers - 1)
    return steps_s + protocol.lost_s(call)
