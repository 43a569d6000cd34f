"""Which pipeline stages use which resources. A stage waits only for the resources that it uses.

A set of stages is a bit mask. In a long pipeline neighbouring stages share a bit, or lane.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.workload.traffic import Traffic

_MAX_LANES = 16


class Stages(NamedTuple):
    """An exchange belongs to the stages that its source sends for and its target receives for."""

    lanes: int
    masks: Indices
    """By server, for what it sends (0) and receives (1). A message is of its sender's stage."""


def lane_of_stage(stages: int) -> Indices:
    """For each of a pipeline's stages, its lane."""
    return (np.arange(stages) * min(stages, _MAX_LANES) // stages).astype(np.int32)


def stages_of(parts: Iterable[Traffic], stages: int, cluster: Cluster) -> Stages:
    """The stages of some traffic."""
    lane, size = lane_of_stage(stages), cluster.gpus_per_server
    masks = np.zeros((cluster.gpus // size, 2), np.int32)
    for traffic in parts:
        for way, gpus in enumerate((traffic.senders, traffic.receivers)):
            np.bitwise_or.at(masks[:, way], gpus // size, 1 << lane[traffic.stage, np.newaxis])
    return Stages(int(lane[-1]) + 1, masks)
