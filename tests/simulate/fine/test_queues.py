import numpy as np
import pytest

from fabricsearch.simulate.fine.replay.events import replay
from fabricsearch.simulate.fine.replay.pools import Flows
from fabricsearch.simulate.fine.replay.queues import replay_queues
from fabricsearch.simulate.sharing.problem import Uses
from validation.fine.short_cuts import random_case


@pytest.mark.parametrize("seed", range(20))
def test_queues_take_as_long_as_flows_that_each_meet_one_spot(seed):
    random, case = np.random.default_rng(seed), random_case(seed)[1]
    _, _, sender_bytes, latency_s = case.routed.loads(seed)
    shape = len(sender_bytes), int(random.integers(1, 50))
    usage = random.exponential(1e-10, shape) * (random.random(shape) < random.random())
    usage[:, -1] += 1e-12
    transfer, spot = np.array(np.nonzero(usage), np.int32)
    uses = Uses(np.arange(len(spot) + 1, dtype=np.int32), spot, usage[transfer, spot])
    flows = Flows(transfer, uses, shape[1], latency_s[transfer])
    expected_s = replay(case.plan, flows, sender_bytes, 0.0, 0.0).step_s
    found_s = replay_queues(case.plan, usage, sender_bytes, latency_s, 0.0)[0]
    assert found_s == pytest.approx(expected_s, rel=1e-5)
