"""Whether an outage breaks a running job's connections, although its ports are still up.

A GPU connects each of its ports to the like port of every peer. Without failover the job stops if
one of those connections has no route left, as when a plane loses its spines.
"""

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.fabric.cut_off import Parting
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.positions import EMPTY
from fabricsearch.simulate.routing.keys import numbered
from fabricsearch.simulate.workload.job import place_job


def loses_a_route(workload: AnyWorkload, cluster: Cluster, parting: Parting) -> bool:
    """Whether the packed job sends between two live ports that switches no longer join."""
    if not parting.splits_an_island:
        return False
    job, size = place_job(workload, cluster), cluster.gpus_per_server
    for sent, _ in (one for each in job.collectives for one in each.rounds):
        is_wide = sent.senders.shape[1] > 1
        gpus = sent.senders if is_wide else np.hstack([sent.senders, sent.receivers])
        # A relayed all-to-all keeps to each receiver's rail.
        rails = gpus % size * (is_wide and job.transport.relays)
        groups = np.arange(len(gpus))[:, None] * size + rails
        for before, after in zip(*(each.T for each in parting.port_islands), strict=True):
            is_up = after[gpus] != EMPTY
            own = gpus[is_up]
            joined = numbered(groups[is_up], before[own])[0]
            if (_varies(joined, after[own]) & _varies(joined, own // size)).any():
                return True
    return False


def _varies(group: Integers, values: Integers) -> np.ndarray:
    """For each group, whether its values differ."""
    return np.bincount(group[numbered(group, values)[1]]) > 1
