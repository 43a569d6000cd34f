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
