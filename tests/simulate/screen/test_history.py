"""What a process has scored before changes no bit."""

from random import Random

import numpy as np

from fabricsearch.fabric.graph import graph_of_links
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from validation.screen.cases import campaign_of

GPUS, LEAVES, SPINES = 256, 24, 3


def irregular(seed):
    """No two servers are alike, so each pair needs a plan. Two such wirings fill the cache."""
    random = Random(seed)
    rows = [(gpu, GPUS + leaf) for gpu in range(GPUS) for leaf in random.sample(range(LEAVES), 3)]
    rows += [(GPUS + leaf, GPUS + LEAVES + s) for leaf in range(LEAVES) for s in range(SPINES)]
    return graph_of_links(GPUS, *np.array(rows).T, np.full(len(rows), 200))


def test_when_the_cache_of_plans_fills_changes_no_pace_and_no_count_of_work():
    model = {"layers": 4, "hidden": 4096, "seq_len": 4096, "experts": 128, "top_k": 4}
    workload = {"name": "job", "model": model, "parallel": {"ep": 128}, "global_batch": 256}
    campaign = campaign_of({"gpus": GPUS, "host_gbps": 600}, workload, routing="spray")
    placed, order, first = Placed(campaign), Random(0), {}
    loads = [load for job in placed.scattered + placed.packed for load in job.loads]
    for _ in range(6):
        for seed in order.sample(range(6), 6):
            screen = Screen(fabric_of(irregular(seed), 8, False), campaign.cluster)
            found = [screen.pace(load).tolist() for load in loads], screen.spent_s
            assert first.setdefault(seed, found) == found
