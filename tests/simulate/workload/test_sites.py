import numpy as np
import pytest

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.workload.drained import drained_placement, missing_hosts
from fabricsearch.simulate.workload.traffic import placement, shuffled_gpus
from validation.screen.cases import HARDWARE, campaign_of

MODEL = {"layers": 8, "hidden": 4096, "seq_len": 4096}


def on_halls(racks, metres, cluster=None, **job):
    halls = [
        {"name": f"h{at}", "racks": count, "network_racks": 4} for at, count in enumerate(racks)
    ]
    routes = [{"between": [f"h{at}", f"h{at + 1}"], "metres": m} for at, m in enumerate(metres)]
    cables = [{"name": "zr", "gbps": 400, "max_m": 80_000, "price": 1}]
    return campaign_of(
        {"gpus": 128} | (cluster or {}),
        {"name": "job", "model": MODEL, "global_batch": 256} | job,
        site={"halls": halls, "routes": routes},
        hardware=HARDWARE | {"cables": cables},
        routing="spray",
    )


def test_only_halls_over_two_kilometres_apart_are_sites():
    assert on_halls([2, 2], [2000]).cluster.site_starts == ()
    assert on_halls([1, 1, 2], [300, 50_000]).cluster.site_starts == (64,)
    assert on_halls([1, 0, 3], [1500, 1500]).cluster.site_starts == ()
    assert on_halls([1, 0, 3, 4], [9000, 10, 9000]).cluster.site_starts == (32,)


def test_a_stored_campaign_s_sites_follow_an_edit_of_its_halls():
    values = on_halls([2, 2], [50_000]).model_dump()
    assert Campaign.model_validate(values).cluster.site_starts == (64,)
    values["site"]["routes"][0]["metres"] = 100
    assert Campaign.model_validate(values).cluster.site_starts == ()


@pytest.mark.parametrize("gpus", [128, 112, 80, 40])
def test_no_placement_moves_a_rank_to_another_site(gpus):
    campaign = on_halls([1, 2, 1], [50_000, 9000], {"hosts_out": 0.2}, gpus=gpus)
    cluster, [job] = campaign.cluster, campaign.workloads
    site = np.repeat([0, 1, 2], [32, 64, 32])
    packed = placement(job, cluster)[:gpus]
    for draw in range(12):
        drained = drained_placement(job, cluster, missing_hosts(cluster, draw))
        for moved in drained, shuffled_gpus(cluster, draw)[packed]:
            assert len(set(moved.tolist())) == gpus
            assert (site[moved] == site[packed]).all()
    assert (shuffled_gpus(cluster, 0)[packed] != packed).any()


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
def test_a_pipeline_between_two_sites_needs_no_more_long_links_when_scattered(stage):
    """Each site is one leaf, so nothing but the distance could slow a scattered job."""
    evaluator = Evaluator(on_halls([2, 2], [50_000], parallel={"pp": 2}))
    thin = Genome((Attached(400, 64), Upper(0, 400, 4, 1)))
    [score] = evaluator.score(evaluator.prepare(thin), stage).workloads.values()
    assert score.scattered_s == pytest.approx(score.packed_s, rel=1e-3)
    assert score.drained_s == pytest.approx(score.packed_s, rel=1e-3)
