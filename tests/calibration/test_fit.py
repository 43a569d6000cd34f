"""A campaign's measurements fit its links' efficiency, and its jobs' rates and overlaps."""

import json
from pathlib import Path

import pytest
from ruamel.yaml import YAML

from fabricsearch.calibration.nccl_tests import read_all_reduce
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.report.exports.formats import export
from fabricsearch.service.server.calibrating import calibrated, load_calibrated
from fabricsearch.simulate.evaluator import Evaluator
from tests.fabric.campaigns import cable_list
from validation.fine.training_runs import GROUPS, TOLERANCE, pods, predict, predictions

EXAMPLE = Path(__file__).parents[2] / "examples/measured.yaml"
MODEL = {"layers": 8, "hidden": 2048, "seq_len": 4096, "experts": 32, "top_k": 4}


def log(hosts=4, each=8, bus=360.0, size=16 * 10**9, groups=1):
    ranks = hosts * each // groups
    timing = f"  1.2e+06  {bus * ranks / (2 * ranks - 2):6.2f}  {bus:6.2f}       0"
    return "\n".join(
        [
            *(
                f"#  Rank {n:2} Group {n % groups:2} Pid 7 on host{n // each} device 0 [0x18] GPU"
                for n in range(hosts * each)
            ),
            f"{size:12}  {size // 4:12}     float     sum      -1" + 2 * timing,
            "# Out of bounds values : 0 OK",
            f"# Avg bus bandwidth    : {bus}",
        ]
    )


def stated(*measured, cluster=(), **job):
    values = YAML(typ="safe").load(EXAMPLE) | {"measured": measured, "search": {"evaluations": 10}}
    values["cluster"] |= {"gpus": 64, **dict(cluster)}
    moe = {"name": "moe", "model": MODEL, "parallel": {"ep": 32}, "global_batch": 128}
    moe |= {"dispatcher": "deepep", "ep_overlap": 1}
    return values | {"workloads": [moe | job]}


def fitted(values, folder=None):
    data = json.dumps(values, indent=1).encode()
    return calibrated(parse_campaign(data), data, "c.yaml", folder)


def step_s(campaign, design="fat-tree"):
    candidate = named_baseline(design, campaign).candidate
    return Evaluator(campaign).score(candidate, "fine").workloads["moe"].packed_s


@pytest.mark.parametrize("test", [log(128, 1, 45.0), log(128, 8, 45.0, groups=8)], ids=["one", "8"])
def test_16_gb_over_128_servers_takes_as_long_as_its_bus_bandwidth_says(test):
    model = {"layers": 1, "hidden": 1000, "seq_len": 1, "vocab": 10**7, "ffn_hidden": 6 * 10**6}
    job = {"model": model, "parallel": {"tp": 8}, "dp_overlap": 0, "distributed_optimizer": False}
    values = stated({"design": "fat-tree", "nccl_tests": test}, cluster={"gpus": 1024}, **job)
    assert step_s(fitted(values)) == pytest.approx(0.706, abs=0.001)
    values["cluster"]["nccl_latency"] = 0
    assert step_s(campaign := fitted(values)) == pytest.approx(0.706, abs=0.001)
    assert campaign.cluster.link_efficiency == pytest.approx(0.9, abs=0.002)
    assert step_s(fitted(values | {"measured": []})) == pytest.approx(0.635, abs=0.002)


@pytest.mark.parametrize(("overlap", "ep"), [("ep_overlap", 32), ("dp_overlap", 1)])
def test_known_values_are_found_again_from_the_steps_that_they_give(overlap, ep):
    truth = {"gpu_tflops": 321, overlap: 0.4}
    runs = [{"gpus": 8, "global_batch": 64, "parallel": {"ep": min(8, ep)}}]
    runs += [{"global_batch": batch, "parallel": {"ep": ep}} for batch in (128, 512)]
    for run in runs:
        run |= {"step_s": step_s(fitted(stated(**run, **truth))), "design": "fat-tree"}
    campaign = fitted(stated(*runs))
    assert campaign.workloads[0].model_dump(include=truth.keys()) == pytest.approx(truth, rel=0.01)
    assert [note.endswith(" 0.0% unexplained.") for note in campaign.calibration[1:]] == [True] * 3
    assert parse_campaign(campaign.model_dump_json().encode()) == campaign == fitted(stated(*runs))


def test_what_cannot_be_fitted_is_left_and_said():
    within_a_server = {"design": "fat-tree", "gpus": 8, "parallel": {"ep": 1}}
    campaign = fitted(
        stated(
            {"design": "fat-tree", "nccl_tests": log(2, 8, 480.0)},
            within_a_server | {"global_batch": 800, "step_s": 12.5},
            within_a_server | {"global_batch": 1600, "step_s": 20},
        )
    )
    assert (campaign.cluster.link_efficiency, campaign.workloads[0].dp_overlap) == (1, 0.9)
    links, _, job, shorter, longer = campaign.calibration
    assert "No ring is that fast" in links and "not fitted" in job
    assert "here: 19.9%" in shorter and "here: 0.0%" in longer


def test_a_cable_list_beside_the_file_is_as_its_textbook_design(tmp_path):
    small, design = fitted(stated(cluster={"gpus": 256}, gpus=128)), "fat-tree:25.6T:1x400G:4:1"
    text = export(small, named_baseline(design, small).candidate, "cables").packed()[1]
    (tmp_path / "ours.csv").write_bytes(text)
    run = {"design_gpus": 256, "gpus": 128, "global_batch": 256, "step_s": 0.5}
    software = {"ep_overlap": 0, "dp_overlap": 0.9}
    rates = [
        fitted(stated(run | {"design": each}, **software), tmp_path).workloads[0].gpu_tflops
        for each in ("ours.csv", text.decode(), design, "fat-tree")
    ]
    assert rates[0] == rates[1] == rates[2] > rates[3]


def test_llama_3s_short_and_long_runs_come_out_in_one_campaign(tmp_path):
    runs = {"short": GROUPS["llama"].runs[1], "long": GROUPS["long llama"].runs[1]}
    (tmp_path / "pods.csv").write_text(cable_list(pods(16384)))
    measured = [
        {"workload": n, "design": "pods.csv", "step_s": r.measured_s} for n, r in runs.items()
    ]
    values = stated(*measured, cluster={"gpus": 16384}) | {"routing": "ecmp"}
    values["workloads"] = [{"name": n, "dp_overlap": 0.9, **r.workload} for n, r in runs.items()]
    jobs = fitted(values, tmp_path).workloads
    steps_s = [predict(GROUPS["llama"], runs[job.name], job.gpu_tflops)[0] for job in jobs]
    assert steps_s == pytest.approx([6.22, 10.92], rel=0.01)


def test_gpt_oss_over_the_fabric_is_predicted_from_its_run_within_servers():
    _, (run, _, predicted_s, with_no_fabric_s) = predictions(GROUPS["gpt-oss"])
    assert predicted_s == pytest.approx(run.measured_s, rel=TOLERANCE)
    assert with_no_fabric_s < 0.6 * run.measured_s


def test_the_example_is_explained():
    notes = load_calibrated(EXAMPLE).calibration
    assert sum(" 0.0% unexplained" in note for note in notes) == 3


def test_a_launchers_prefix_an_old_format_and_nccls_own_log_change_nothing():
    lines = log().replace("Group  0 ", "").replace("      -1", "").splitlines()
    noisy = "".join(f"[1,0]<stdout>: {line}\nhost0:7:7 [0] NCCL INFO 1 2 3\n" for line in lines)
    ranks = [(n, f"host{n // 8}", 0, "0x18") for n in range(32)]
    assert read_all_reduce(noisy) == read_all_reduce(log()) == (ranks, [ranks], 16e9, 360e9, ())


@pytest.mark.parametrize(
    "between",
    [
        "[1,0]<stdout>:",
        "[prterun-host0-7@1,0]<stdout>: ",
        "10-0-0-1:7:9 [0] NCCL INFO Ring 1 2 3 4\nhost1:7:7 [0] NCCL INFO Connected all rings\n",
        "\n 9: a warning\n 0: ",
    ],
)
def test_a_row_is_read_across_other_output(between):
    parted = log().replace(" -1", f" -1{between}").replace("on host3", "on ho[1,0]<stdout>:st3", 1)
    assert read_all_reduce(parted) == read_all_reduce(log())


@pytest.mark.parametrize(
    ("gpu", "gpus", "host", "server", "bus"), [("h800", 64, 8, 8, 155), ("gb200", 288, 4, 72, 700)]
)
def test_links_are_fitted_only_to_a_test_that_they_limit(gpu, gpus, host, server, bus):
    def with_test(*how, **split):
        test = {"design": "fat-tree", "nccl_tests": log(gpus // host, host, *how, **split)}
        return fitted(stated(test, cluster={"gpu": gpu, "gpus": gpus}, gpus=64))

    whole = with_test(bus)
    assert whole.cluster.link_efficiency == 1 and f"MOD {server}" in whole.calibration[0]
    assert with_test(45, groups=server).cluster.link_efficiency == pytest.approx(0.9, abs=0.002)


def test_the_measured_fabric_is_not_taken_to_have_the_fastest_nic_on_offer():
    values = stated(test := {"design": "fat-tree", "nccl_tests": log(8, 1, 45.0)})
    values["cluster"]["host_gbps"] = 900
    values["hardware"]["nics"].append({"name": "2x400G", "ports": 2, "gbps": 400, "price": 2500})
    with pytest.raises(InputError, match="name the build that was measured"):
        fitted(values)
    test["design"] = "fat-tree:25.6T:1x400G"
    campaign = fitted(values)
    assert campaign.cluster.link_efficiency == pytest.approx(0.9, abs=0.002)
    assert test["design"] in campaign.calibration[1]


@pytest.mark.parametrize(
    ("measurement", "cause"),
    [
        ({"nccl_tests": log()[:-60]}, "cut short"),
        ({"nccl_tests": log()[300:]}, "are not all there"),
        ({"nccl_tests": log() + log()}, "output of 2 tests"),
        ({"nccl_tests": log().replace(": 0 OK", ": 3 FAILED")}, "wrong values"),
        ({"nccl_tests": log().replace(" sum", "none")}, "not those of an all-reduce"),
        ({"nccl_tests": log(size=2**20)}, "256 MiB or more"),
        ({"nccl_tests": log().replace("1.2e+06", "-").replace("360.00", "-")}, "has no time"),
        ({"nccl_tests": log(1)}, "two or more servers"),
        ({"nccl_tests": log(4, 9)}, "9 ranks, but cluster.gpus_per_host is 8"),
        ({"nccl_tests": log(groups=3)}, "split it evenly"),
        ({"nccl_tests": log(), "design_gpus": 16}, "at least 32"),
        ({"nccl_tests": log(), "gpus_per_server": 4}, "whole hosts of 8"),
        ({"step_s": 1, "gpus_per_server": 8}, "only for nccl_tests"),
        ({"nccl_tests": log(bus=3.0)}, "using sockets"),
        ({"nccl_tests": "all_reduce.log"}, "opens no files"),
        ({"step_s": 1, "design": "ours.csv"}, "opens no files"),
        ({}, "either step_s or nccl_tests"),
        ({"step_s": 1, "workload": "dense"}, "one of 'moe'"),
        ({"step_s": 1, "gpus": 32}, "global_batch beside"),
        ({"step_s": 1, "gpus": 16, "global_batch": 64}, "ep: 32 must divide"),
        ({"step_s": 900}, "check its unit"),
        ({"step_s": 0.001}, "the nearest is"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_bad_measurement_is_refused_with_its_line_and_its_cause(measurement, cause):
    with pytest.raises(InputError, match=rf"c\.yaml:\d+: measured\[0\]: .*{cause}"):
        fitted(stated({"design": "fat-tree"} | measurement))


def test_the_simai_export_says_that_it_lacks_a_fitted_efficiency():
    campaign = fitted(stated({"design": "fat-tree", "nccl_tests": log(8, 1, 45.0)}))
    notes = export(campaign, named_baseline("fat-tree", campaign).candidate, "simai").notes
    assert any("`link_efficiency: 0.9" in note for note in notes)
