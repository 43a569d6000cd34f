"""A job's memory against published figures, and what a layout that does not fit is told."""

import pytest

from tests.cli.support import command as command
from tests.cli.support import small, write_campaign
from validation.memory import FIGURES, estimate

LARGE = {"name": "large", "model": "llama3-70b", "parallel": {"tp": 4}, "global_batch": 64}


@pytest.mark.parametrize("figure", [f for f in FIGURES if f.state_gb], ids=lambda f: f.name)
def test_it_is_near_megatrons_published_figures(figure):
    ours = estimate(figure.gpus, figure.workload | {"distributed_optimizer": False})
    assert ours.total_gb == pytest.approx(figure.total_gb, rel=0.03)
    assert ours.total_gb - ours.activations_gb == pytest.approx(figure.state_gb, rel=0.09)


def test_replicas_share_the_optimizers_state_and_shards_share_all():
    plain = estimate(64, LARGE | {"distributed_optimizer": False})
    shared, sharded = estimate(64, LARGE), estimate(64, LARGE | {"parallel": {"tp": 4, "fsdp": 4}})
    assert plain.weights_gb == shared.weights_gb == pytest.approx(2 * 70.55e9 / 4 / 2**30, rel=1e-3)
    assert plain.optimizer_gb == pytest.approx(6 * plain.weights_gb)
    assert shared.optimizer_gb == pytest.approx(plain.optimizer_gb / 16)
    assert sharded.weights_gb == pytest.approx(plain.weights_gb / 4)
    assert sharded.optimizer_gb == pytest.approx(plain.optimizer_gb / 4)
    assert estimate(64, LARGE | {"recompute": "full"}).activations_gb < plain.activations_gb / 8


@pytest.mark.parametrize(
    ("cluster", "status", "words"),
    [
        ({}, 0, "memory of the fullest GPU"),
        ({"gpu": "a100"}, 0, "large may not run as it is laid out"),
        ({"gpu_memory_gb": 50}, 0, "on a GPU of 50 GB"),
        ({"gpu_memory_gb": 40}, 2, "workloads[0].parallel: a GPU would hold 45.2 GB"),
        ({"gpu_memory_gb": 50, "phases": [{"gpus": 32}, {"gpus": 64, "months": 9}]}, 2, "phase 1"),
    ],
)
def test_only_a_stated_memory_refuses_a_layout(command, tmp_path, cluster, status, words):
    campaign = small(cluster={"gpus": 64} | cluster, workloads=[LARGE])
    outcome = command("check", write_campaign(tmp_path / "c.json", campaign))
    assert outcome.status == status and words in outcome.out + outcome.err
    assert ("may not run" in outcome.out) == (bool(cluster) and not status)
