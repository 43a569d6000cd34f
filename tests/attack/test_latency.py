"""However a collective is cut up to overlap computation, each part's steps have all the latency."""

from random import Random

import pytest

from fabricsearch.fabric.genome import Attached, Genome, Upper
from tests.attack.builds import steps_s
from validation.fine.cases import small_campaign


@pytest.mark.parametrize("seed", range(16))
def test_the_stages_agree_on_a_step_that_is_mostly_latency(seed):
    random = Random(seed)
    parallel = random.choice([{}, {"tp": 8}, {"ep": 16}, {"fsdp": 16}, {"tp": 8, "cp": 2}])
    model = {"layers": 4, "hidden": 1024, "seq_len": 1024, "vocab": 1000}
    workload = {
        "model": model | ({"experts": 16, "top_k": 2} if "ep" in parallel else {}),
        "parallel": parallel,
        "global_batch": 64,
        "dp_overlap": random.choice([0, 0.3, 0.8, 1]),
        "ep_overlap": random.choice([0, 0.5]),
        "dispatcher": "alltoall",
        "distributed_optimizer": random.random() < 0.5,
    }
    cluster = {"hop_latency_us": 200, "scattered_share": 0, "drained_share": 0}
    campaign = small_campaign(64, workload, 64, "spray", **cluster)
    screen_s, fine_s = steps_s(campaign, Genome((Attached(400, 64),)))
    assert screen_s == pytest.approx(fine_s, rel=0.05)


@pytest.mark.parametrize("hop_latency_us", [5, 100])
def test_a_stages_all_to_alls_have_the_latency_of_its_own_routes(hop_latency_us):
    # The first leaf has seven servers of the eight, so only the last stage crosses the spine.
    model = {"layers": 24, "hidden": 2048, "seq_len": 1024, "experts": 32, "top_k": 2}
    workload = {"model": model, "parallel": {"tp": 8, "pp": 4, "ep": 16}, "global_batch": 2}
    workload |= {"dispatcher": "alltoall", "ep_overlap": 0.5}
    cluster = {"hop_latency_us": hop_latency_us, "scattered_share": 0, "drained_share": 0}
    campaign = small_campaign(64, workload, 128, "spray", **cluster)
    screen_s, fine_s = steps_s(campaign, Genome((Attached(400, 56), Upper(0, 400, 16, 1))))
    assert screen_s == pytest.approx(fine_s, rel=0.05)


@pytest.mark.parametrize(("stages", "batch"), [(4, 2), (8, 2), (8, 8)])
def test_a_stages_all_reduces_and_sends_have_the_latency_of_their_own_routes(stages, batch):
    model = {"layers": 24, "hidden": 2048, "seq_len": 1024}
    workload = {"model": model, "parallel": {"tp": 8, "pp": stages}, "global_batch": batch}
    cluster = {"hop_latency_us": 100, "scattered_share": 0, "drained_share": 0}
    campaign = small_campaign(64, workload, 128, "spray", **cluster)
    screen_s, fine_s = steps_s(campaign, Genome((Attached(400, 56), Upper(0, 400, 16, 1))))
    assert screen_s == pytest.approx(fine_s, rel=0.05)
