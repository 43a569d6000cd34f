"""The model misses each published collective by what the documents say."""

import pytest

from validation.fine.network_runs import HELD_OUT, SEEN, predicted_s

ERRORS = {
    "Google A3 Mega, 16 h100": [-25.3, -7.7, -5.5],
    "Google A3 Ultra, 16 h200": [-18.7, -10.3, -11.0],
    "CoreWeave, 96 h100": [9.5, 6.3],
    "AWS p5en, 128 h200": [1.0],
    "AWS p5, 16 h100": [-28.2, 19.8, 31.5],
    "AWS p4de, 16 a100": [-17.5, -10.6, -9.0],
    "Bekman, 32 b300": [-25.7],
    "DeepEP 1, 16 h800": [-56.0, -56.5],
    "DeepEP 1, 32 h800": [-11.6, -13.8],
    "DeepEP 1, 64 h800": [-8.3, -11.1],
    "DeepEP 2, 16 h800": [-8.9, -18.5],
    "DeepEP 2, 32 h800": [-7.8, -8.2],
    "DeepEP 2, 16 b200": [-8.9, -8.4],
    "SimAI, 32 h100": [-14.8, -5.8, -5.0],
    "SimAI, 128 h100": [-28.9, -14.6, -10.0],
    "SimAI, 64 h100": [12.4, 7.2, 4.2],
    "SimAI, 256 h100": [-9.1, 13.2, 5.9],
    "SimAI, 1024 h100": [-8.9, -5.9, 9.5],
}
"""In percent, for each of a machine's runs in turn. A change here also changes docs/model.md."""


def errors(machine, stage):
    runs = [run for run in HELD_OUT + SEEN if run.name.startswith(machine)]
    return [100 * (predicted_s(run, stage) / run.measured_s - 1) for run in runs]


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
@pytest.mark.parametrize("machine", ERRORS)
def test_each_error_is_as_stated(machine, stage):
    assert errors(machine, stage) == pytest.approx(ERRORS[machine], abs=0.3)


def test_no_run_is_left_out():
    assert sum(map(len, ERRORS.values())) == len(HELD_OUT + SEEN)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bugs/all-reduce-over-two-racks-is-too-slow"
)
@pytest.mark.parametrize("machine", ["AWS p4de", "AWS p5,"])
def test_an_all_reduce_on_two_servers_is_within_a_tenth(machine):
    assert max(map(abs, errors(machine, "screen"))) < 10
