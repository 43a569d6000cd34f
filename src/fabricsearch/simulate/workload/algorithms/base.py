"""What a collective algorithm says about a reduction. Every stage reads only its rounds."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import ClassVar, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.workload.algorithms.nccl import Call
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.traffic import Gpus, Round, Traffic


class Exchange(NamedTuple):
    """Steps in which some places of a ring each send to a partner."""

    partner: NDArray[np.int64]
    share: float
    """Each step carries this share of the ring's bytes."""
    steps: int
    """Half of them scatter, and half gather."""
    place: NDArray[np.int64] | slice = slice(None)
    """These send. By default each does, once."""


class Algorithm(ABC):
    """A way to add up the members' bytes. A *ring* lists one member in each of their servers."""

    is_pipelined: ClassVar[bool] = False
    """Whether a member passes each chunk on as it comes, so that no step waits for the rest."""

    def serves(self, call: Call, is_split: bool) -> bool:
        """Whether it can make the call, as half of an all-reduce or, if `is_split`, by itself."""
        return True

    @abstractmethod
    def exchanges(self, servers: int, members: int) -> list[Exchange]:
        """The exchanges between servers, in the order of the scatter."""

    @abstractmethod
    def overhead_s(self, call: Call) -> float:
        """The call takes so much longer than its bytes and the fabric's own latency need."""

    def expected_s(self, call: Call) -> float:
        """NCCL's tuner expects this overhead."""
        return self.overhead_s(call)

    def payload(self, call: Call) -> float:
        """This share of what its rounds send is data. Any other loss is in its overhead."""
        return 1

    def parts_within(self, most: NDArray[np.intp], members: int) -> NDArray[np.intp]:
        """A scale-up link carries all but one of so many parts, if `most` members share it."""
        return most

    def rounds(
        self, rings: Sequence[Sequence[Gpus]], stage_bytes: Floats, members: int
    ) -> list[Round]:
        """The rounds of an all-reduce of `stage_bytes` in each of each stage's `rings`.

        Where the rings' lengths differ, a round has the steps of the longest, and within a stage
        the bytes of the one that sends most.
        """
        by_stage = [
            [(own, self.exchanges(own.shape[1], members) if size else []) for own in arrays]
            for arrays, size in zip(rings, stage_bytes, strict=True)
        ]
        rounds = []
        for at in range(max(len(listed) for arrays in by_stage for _, listed in arrays)):
            parts = [[(own, e[at]) for own, e in arrays if at < len(e)] for arrays in by_stage]
            every = [one for part in parts for one in part]
            steps = max(one.steps for _, one in every)
            shares = [max((e.share * (e.steps / steps) for _, e in p), default=0.0) for p in parts]
            rows = [sum(len(own) * len(e.partner) for own, e in part) for part in parts]
            stage = np.repeat(np.arange(len(rings), dtype=np.int32), rows)
            senders = np.concatenate([own[:, e.place].reshape(-1, 1) for own, e in every])
            receivers = np.concatenate([own[:, e.partner].reshape(-1, 1) for own, e in every])
            traffic = Traffic(senders, receivers, stage, (stage_bytes * shares)[stage])
            rounds.append(Round(traffic, steps))
        return rounds
