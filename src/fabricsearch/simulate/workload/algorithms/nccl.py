"""The figures by which NCCL 2.32's tuner times a collective, from its `src/tuning/`."""

from typing import NamedTuple

NIC_BYTES_PER_S = 48e9
"""The tuner's speed for a 400G NIC. It stands for all, since a job must not depend on the wiring.

It only prices one algorithm or protocol against another, where the two are about as fast.
"""


class Call(NamedTuple):
    """One scatter or gather in one group."""

    members: int
    servers: int
    rings: int
    """So many NICs of each server send at once."""
    size_bytes: float
    """This is the whole buffer, of which each member holds a part."""

    @property
    def least_s(self) -> float:
        """The NICs need so long for its bytes."""
        return self.size_bytes * (1 - 1 / self.members) / (self.rings * NIC_BYTES_PER_S)


class Protocol(NamedTuple):
    """A way to pass a chunk on. The quicker ones send flags with the data."""

    launch_us: float
    within_us: float
    between_us: float
    lone_us: float
    """This replaces `between_us` if each server has one member."""
    payload: float
    """This share of a link's speed carries data."""
    most_bytes_per_s: float = float("inf")

    def steps_s(self, call: Call, within: int, between: int) -> float:
        """The latency of so many steps in turn, within servers and between them."""
        between_us = self.lone_us if call.members == call.servers else self.between_us
        return (self.launch_us + within * self.within_us + between * between_us) / 1e6

    def lost_s(self, call: Call) -> float:
        """Its bytes take so much longer than the NICs need."""
        share = min(self.payload, self.most_bytes_per_s / (call.rings * NIC_BYTES_PER_S))
        return call.least_s * (1 / share - 1)


LL = Protocol(6.6, 1.0, 2.7, 5.0, 0.5, 39e9)
LL128 = Protocol(14.0, 1.9, 4.0, 8.5, 0.92)
SIMPLE = Protocol(8.4, 3.4, 14.0, 14.0, 1.0)
