"""Only what the runs determine is fitted, in whatever order they are listed."""

import random
from itertools import permutations

import pytest

from fabricsearch.campaign.errors import InputError
from tests.calibration.test_as_measured import efficiency, log
from tests.calibration.test_fit import MODEL, fitted, stated, step_s

SMALL = {"cluster": {"gpus": 32}, "model": MODEL | {"layers": 4}, "dispatcher": "alltoall"}
FIELDS = {"gpu_tflops", "ep_overlap", "dp_overlap"}


def sizes(ep, batch=256, pp=1):
    return {"parallel": {"ep": ep, "pp": pp}, "global_batch": batch}


def true_s(run, truth):
    return step_s(fitted(stated(**SMALL | run | truth)))


def measured(run, truth, factor=1):
    return run | {"design": "fat-tree", "step_s": factor * true_s(run, truth)}


def fit(*runs, **job):
    campaign = fitted(stated(*runs, **SMALL | job))
    return campaign.workloads[0].model_dump(include=FIELDS), campaign.calibration[0]


@pytest.mark.parametrize("factor", [0.99, 1, 1.006, 1.04])
def test_a_run_that_its_network_limits_fits_no_rate(factor):
    with pytest.raises(InputError, match="its network limits this run"):
        fit(measured(sizes(32), {"gpu_tflops": 3000}, factor))


def test_a_run_that_its_network_limits_fits_no_overlap_and_spoils_no_other_run():
    truth = {"gpu_tflops": 3000, "ep_overlap": 0.8}
    near, far = measured(sizes(8), truth), measured(sizes(32), truth, 1.006)
    for runs in permutations([near, far]):
        found, note = fit(*runs, ep_overlap=0.8, dp_overlap=0.9)
        assert found == pytest.approx(truth | {"dp_overlap": 0.9}, rel=0.002)
        assert "not fitted, as its network limits" in note
    with pytest.raises(InputError, match=r"Add `ep_overlap: 0`.*its network limits"):
        fit(near, far, ep_overlap=None, dp_overlap=0.9)
    with pytest.raises(InputError, match=r"measured\[1\]: state a higher ep_overlap than 0\."):
        fit(near, far, ep_overlap=0)


@pytest.mark.parametrize("factor", [0.92, 1.08])
def test_an_effect_within_the_models_error_fits_no_overlap(factor):
    truth = {"gpu_tflops": 300, "dp_overlap": 0.5}
    runs = measured(sizes(1, 2048), truth), measured(sizes(1, 512), truth, factor)
    found, note = fit(*runs, dp_overlap=0.5)
    assert found["dp_overlap"] == 0.5 and "not fitted" in note


def test_a_test_that_its_host_link_just_limits_fits_no_efficiency():
    cluster = {"host_gbps": 340, "link_efficiency": 0.95}
    assert efficiency(log(8, [0], 42.2), cluster=cluster) == 0.95
    assert efficiency(log(8, [0], 35), cluster=cluster) == pytest.approx(0.7, abs=0.003)


@pytest.mark.parametrize(("batch", "moved"), [(256, "ep_overlap"), (64, "gpu_tflops")])
def test_no_value_pays_for_a_dp_overlap_that_was_never_stated(batch, moved):
    """With the default of 0.9, they fitted an `ep_overlap` of 0.09, and 264 TFLOP/s."""
    truth = {"gpu_tflops": 400, "ep_overlap": 1, "dp_overlap": 0}
    runs = measured(sizes(8, batch), truth), measured(sizes(16, 32), truth)
    with pytest.raises(InputError, match=f"the {moved} that it fits depends.*`dp_overlap: 0`"):
        fit(*runs)
    assert fit(*runs, dp_overlap=0)[0] == pytest.approx(truth, rel=0.01)


def test_a_guessed_dp_overlap_moves_no_larger_batch_s_step_by_more_than_the_models_error():
    """From the batches of 32 and 64 it was 23 and 12% too slow."""
    dense = {"model": {"layers": 8, "hidden": 4096, "seq_len": 4096}, "parallel": {}}
    truth, planned = {"gpu_tflops": 400, "dp_overlap": 0}, dense | {"global_batch": 2048}

    def predicted_s(batch):
        run = {"design": "fat-tree", "global_batch": batch}
        run["step_s"] = true_s(dense | {"global_batch": batch}, truth)
        return step_s(fitted(stated(run, **SMALL | planned)))

    for batch in 32, 64:
        with pytest.raises(InputError, match="the gpu_tflops that it fits depends"):
            predicted_s(batch)
    assert predicted_s(96) == pytest.approx(true_s(planned, truth), rel=0.1)


@pytest.mark.parametrize("seed", range(12))
def test_exact_steps_give_their_values_back_in_any_order_or_the_true_reason(seed):
    draw = random.Random(seed)
    name = draw.choice(["ep_overlap", "ep_overlap", "dp_overlap"])
    truth = {"gpu_tflops": draw.choice([60, 150, 400, 1200]), name: draw.choice([0, 0.3, 0.8, 1])}
    eps, batches = ([1, 8, 16, 16], [64, 256]) if name == "ep_overlap" else ([1, 8], [32, 64, 512])
    jobs = [sizes(*map(draw.choice, (eps, batches, [1, 2]))) for _ in range(draw.randint(1, 3))]
    runs = [measured(job, truth) for job in jobs]

    def outcome(runs, share, dp_overlap=0.9):
        try:
            return fit(*runs, **{"dp_overlap": dp_overlap, name: share})
        except InputError as error:
            return None, str(error).split("]: ", 1)[1]

    found, note = outcome(runs, truth[name])
    assert outcome(runs[::-1], truth[name]) == (found, note)
    if (unstated := outcome(runs, truth[name], None)) != (found, note):
        assert "depends on the workload's dp_overlap" in unstated[1]
        assert outcome(runs, truth[name], 0)[0] != pytest.approx(found, rel=0.1)
    if not found:
        assert "its network limits this run" in note
        faster = truth | {"gpu_tflops": 2 * truth["gpu_tflops"]}
        assert all(true_s(job, faster) > 0.89 * true_s(job, truth) for job in jobs)
        return
    if f"{name}:" in note:
        found, _ = outcome(runs, 0.55)
    assert found["gpu_tflops"] == pytest.approx(truth["gpu_tflops"], rel=0.01)
    shares = {"ep_overlap": 1, "dp_overlap": 0.9, name: truth[name]}
    assert {each: found[each] for each in shares} == pytest.approx(shares, abs=0.02)
