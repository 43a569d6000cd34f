"""NCCL's parallel aggregated trees (PAT), for scatters and gathers with one member a server."""

import numpy as np

from fabricsearch.simulate.workload.algorithms.base import Algorithm, Exchange
from fabricsearch.simulate.workload.algorithms.nccl import Call

_LAUNCH_US, _LEVEL_US, _MEMBER_US = 8.0, 4.0, 2.8
_PAYLOAD = 0.75


class Pat(Algorithm):
    """It moves as many bytes as a ring with less latency, but sends half of them far away."""

    def serves(self, call: Call, is_split: bool) -> bool:
        """With several members a server, NCCL runs it only on request."""
        return is_split and call.members == call.servers > 1

    def exchanges(self, servers: int, members: int) -> list[Exchange]:
        """A part that is bound s places ahead first goes as far as the lowest bit of s says."""
        place, distances = np.arange(servers), (2**n for n in range((servers - 1).bit_length()))
        return [
            Exchange((place + far) % servers, len(range(far, servers, 2 * far)) / servers, 2)
            for far in distances
        ]

    def overhead_s(self, call: Call) -> float:
        """Its latency still grows with the members, and it reaches three quarters of the NIC."""
        levels = call.servers.bit_length() - 1
        latency_us = _LAUNCH_US + levels * _LEVEL_US + call.members * _MEMBER_US
        return latency_us / 1e6 + call.least_s * (1 / _PAYLOAD - 1)
