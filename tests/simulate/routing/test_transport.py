import pytest

from fabricsearch.decision.downtime import downtime
from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.routes.loads import RoutedJob, Transfers
from fabricsearch.simulate.fine.routes.resources import RoutedFabric
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.workload.job import place_job
from validation.screen.cases import campaign_of

STAGES = "screen", "fine", "final"
MODEL = {"layers": 4, "hidden": 4096, "seq_len": 4096, "experts": 64, "top_k": 8}
CLOS = Genome((Attached(400, 8), Upper(0, 400, 4, 4)))
RAILS = Genome((Attached(400, 8, stride=8),))
TWO_PLANES = Genome((Attached(200, 64, 2),))


def experts(cluster=None, ep=64, rest=None, **job):
    """No gradient is worth sending, so the fabric adds only the all-to-alls."""
    job = {
        "dispatcher": "deepep",
        "ep_overlap": 0,
        "gradient_bytes": 1e-6,
        "weight_bytes": 1e-6,
    } | job
    job |= {
        "name": "job",
        "model": MODEL,
        "parallel": {"ep": ep},
        "global_batch": 2 * (cluster or {}).get("gpus", 64),
    }
    cluster = {"gpus": 64, "scattered_share": 0, "drained_share": 0} | (cluster or {})
    return campaign_of(cluster, job, **rest or {})


def scored(campaign, design, stage="screen"):
    evaluator = Evaluator(campaign)
    return evaluator.score(evaluator.prepare(design), stage)


@pytest.mark.parametrize(
    ("size", "ep", "flows"), [(8, 64, 8), (4, 32, 16), (32, 64, 2), (1, 8, 64)]
)
def test_deepep_has_64_flows_from_a_gpu_to_each_server_and_rings_keep_theirs(size, ep, flows):
    campaign = experts({"gpus_per_server": size}, ep)
    assert place_job(campaign.workloads[0], campaign.cluster).transport == (2, flows, True)


@pytest.mark.parametrize("stage", STAGES)
def test_deepep_s_all_to_alls_collide_as_with_eight_flows_a_pair(stage):
    def step_s(**job):
        return scored(experts(**job), CLOS, stage).step_time_s

    own_s, eight_s, two_s = (
        step_s(),
        step_s(deepep_flows=0, flows_per_pair=8),
        step_s(deepep_flows=0),
    )
    assert own_s == pytest.approx(eight_s, rel=1e-3)
    assert own_s < 0.99 * two_s


def test_without_pxn_only_deepep_crosses_rails_that_are_not_joined():
    assert scored(experts(dispatcher="alltoall"), RAILS).step_time_s
    assert scored(experts({"pxn": False}), RAILS).step_time_s
    with pytest.raises(Unbuildable, match=r"no route.*cluster\.pxn is false"):
        scored(experts({"pxn": False}, dispatcher="alltoall"), RAILS)


@pytest.mark.parametrize("stage", STAGES)
def test_without_pxn_an_all_to_all_crosses_the_spines_of_joined_rails(stage):
    thin, spray = Genome((*RAILS.tiers, Upper(0, 400, 1, 1))), {"routing": "spray"}
    relayed, direct = (
        scored(experts({"pxn": pxn}, rest=spray, dispatcher="alltoall"), thin, stage).step_time_s
        for pxn in (True, False)
    )
    assert direct > 2 * relayed


def stops(dispatcher, ep=64, **failures):
    campaign = experts(ep=ep, rest={"failures": failures}, dispatcher=dispatcher)
    return downtime(scored(campaign, TWO_PLANES), campaign).stops


def test_a_dead_port_stops_a_job_unless_its_software_fails_over():
    every = 128 * (0.0068 + 2 * 0.004) + 2 * 0.0061
    assert stops("alltoall") == stops("deepep", port_failover=True) == pytest.approx(every)
    assert stops("alltoall", port_failover=True) == 0
    assert stops("deepep", ep=8, port_failover=True) == 0
    assert stops("deepep", port_failover=True, deepep_failover=True) == 0


def test_only_the_deepep_jobs_of_a_campaign_lose_their_failover():
    alone = experts(rest={"failures": {"port_failover": True}})
    [job] = alone.workloads
    both = alone.varied(workloads=[job, job.varied(name="nccl", dispatcher="alltoall", weight=3)])
    found = downtime(scored(both, TWO_PLANES), both)
    assert found.stops == pytest.approx(stops("deepep") / 4)
    assert found.slowdowns == pytest.approx(stops("deepep") * 3 / 4)


def test_more_flows_leave_no_more_to_hash_or_to_replay():
    def routed(flows):
        campaign = experts({"gpus": 512}, deepep_flows=flows)
        graph = build_graph(Genome((Attached(400, 8), Upper(0, 400, 8, 8))), 512)
        fabric = fabric_of(graph, 8, forwarding=False)
        hashed = RoutedFabric(fabric.network, fabric.ports, campaign.cluster, hashed=True)
        job = RoutedJob(hashed, Transfers(place_job(campaign.workloads[0], campaign.cluster)))
        return job.hashed_hops.sum(), max(each.copies.max() for each in job.batches())

    hops, copies = routed(0)
    for more_hops, more_copies in map(routed, [32, 64, 512]):
        assert more_hops <= hops and more_copies <= copies
