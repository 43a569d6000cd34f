import pytest

from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from validation.attack.shapes import DENSE
from validation.screen.cases import campaign_of


@pytest.mark.parametrize("ports", [2, 4])
@pytest.mark.parametrize("stage", ["screen", "final"])
def test_ports_in_one_plane_hash_no_better_than_in_separate_planes(stage, ports):
    # Each leaf has 8 uplinks to 8 spines either way, so a flow has the same choice of links.
    workload = {"name": "job", "model": DENSE, "global_batch": 128, "parallel": {"tp": 8}}
    cluster = {"gpus": 64, "scattered_share": 0, "drained_share": 0, "hop_latency_us": 0}
    evaluator = Evaluator(campaign_of(cluster, workload))
    leaves = Attached(200, 8, copies=ports)
    one, separate = (
        evaluator.score(evaluator.prepare(Genome((leaves, Upper(0, 200, 8, 8, 0, planes)))), stage)
        for planes in (1, ports)
    )
    assert one.step_time_s == pytest.approx(separate.step_time_s, rel=0.01)


def test_messages_take_turns_over_direct_links():
    # Each server has two leaves in one mesh. Ports paired in order would use half its links.
    workload = {"name": "job", "model": DENSE, "global_batch": 128, "parallel": {"tp": 8}}
    evaluator = Evaluator(
        campaign_of({"gpus": 32, "scattered_share": 0, "drained_share": 0}, workload)
    )
    mesh = evaluator.prepare(
        Genome((Attached(200, 8, 2, dimensions=(Dimension("mesh", 200, 8),)),))
    )
    screen, fine = (evaluator.score(mesh, stage).step_time_s for stage in ("screen", "fine"))
    assert fine == pytest.approx(screen, rel=0.005)


@pytest.mark.parametrize(("ports", "uplinks", "spines"), [(2, 4, 7), (2, 3, 5), (4, 4, 7)])
def test_messages_take_turns_where_equal_pairings_have_unlike_paths(ports, uplinks, spines):
    # Each leaf reaches only some spines. So many flows leave little to the hash.
    workload = {"name": "job", "model": DENSE, "global_batch": 16, "parallel": {"tp": 8}}
    cluster = {"gpus": 128, "scattered_share": 0, "drained_share": 0, "port_pairing": "best"}
    evaluator = Evaluator(campaign_of(cluster, workload | {"dp_overlap": 0, "flows_per_pair": 64}))
    wiring = evaluator.prepare(Genome((Attached(200, 16, ports), Upper(0, 400, uplinks, spines))))
    screen, fine = (evaluator.score(wiring, stage).step_time_s for stage in ("screen", "fine"))
    assert fine == pytest.approx(screen, rel=0.03)
