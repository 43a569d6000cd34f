"""NCCL's double binary tree, which only whole all-reduces can use."""

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.workload.algorithms.base import Algorithm, Exchange
from fabricsearch.simulate.workload.algorithms.nccl import Call, Protocol

_SIMPLE = Protocol(launch_us=4.2, within_us=4.0, between_us=14.0, lone_us=14.0, payload=0.92)
_FILLED = ((2**29, 1.0), (2**27, 0.9), (2**21, 0.7), (0, 0.5))
"""From so many bytes, the tuner expects about this share of a tree's full speed."""


class Tree(Algorithm):
    """Half the bytes go up and down each of two trees. A server is a leaf in at least one."""

    def serves(self, call: Call, is_split: bool) -> bool:
        """It never leaves a part of the sum on each member."""
        return not is_split and call.servers > 1

    def exchanges(self, servers: int, members: int) -> list[Exchange]:
        """Chunks follow each other closely, so all edges are busy both ways throughout."""
        if servers == 1:
            return []
        child = np.arange(1, servers)
        edges = np.array([child, _parents(child, servers)])
        edges = np.hstack([edges, (edges + 1) % servers if servers % 2 else servers - 1 - edges])
        (place, partner), steps = np.hstack([edges, edges[::-1]]), 2 * (servers - 1).bit_length()
        order = np.argsort(place, kind="stable")
        return [Exchange(partner[order], 1 / 2 / steps, steps, place[order])]

    def overhead_s(self, call: Call) -> float:
        """Its latency grows with the depth, but it falls short of the NICs' speed."""
        protocol = _SIMPLE._replace(payload=_payload(call) / self.payload(call))
        within, depth = call.members // call.servers - 1, call.servers.bit_length() - 1
        return protocol.steps_s(call, within, depth) + protocol.lost_s(call)

    def expected_s(self, call: Call) -> float:
        """The tuner also counts the bytes that it sends beyond a ring's.

        Neither of two servers passes anything on, so each sends half as much.
        """
        if call.servers == 2:
            sent_s = call.least_s * call.members / (call.members - 1) / 2
            return self.overhead_s(call) + sent_s / self.payload(call) - call.least_s
        return self.overhead_s(call) + call.least_s / (call.members - 1)

    def payload(self, call: Call) -> float:
        """It wins on two servers by sparing their NICs, so it falls short of their own speed."""
        return _payload(call) if call.servers == 2 else 1

    def parts_within(self, most: NDArray[np.intp], members: int) -> NDArray[np.intp]:
        """A server's members form a chain, which carries about as much as a ring."""
        return np.where(most > 1, members, 1)


def _payload(call: Call) -> float:
    return _SIMPLE.payload * next(share for least, share in _FILLED if call.size_bytes >= least)


def _parents(child: NDArray[np.int64], servers: int) -> NDArray[np.int64]:
    """Place 0 is the root, and any other's height is that of its lowest bit."""
    bit = child & -child
    above = (child ^ bit) | (bit << 1)
    return np.where(above < servers, above, child ^ bit)
