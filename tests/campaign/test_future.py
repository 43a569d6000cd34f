"""A future's file gives the campaign that the edited file would."""

import json
import random
from pathlib import Path

import pytest

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import load_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.stated import with_fitted
from fabricsearch.service.server.calibrating import parse_new_future
from tests.campaign.test_variants import FILE, JOB, edited, read

ROOT = Path(__file__).parents[2]
OTHER = {"name": "other", "model": "llama3-70b", "parallel": {"tp": 8}, "global_batch": 72}
TODAY = FILE | {"workloads": [JOB, OTHER]}
[SWITCH] = FILE["hardware"]["switches"]
SMALL = {"name": "small", "price": 2, "ports": {"200": 16}}
CHANGES = [
    ({"cluster": {"gpu": "a100"}},) * 2,
    ({"cluster": {"scattered_share": 0.8}},) * 2,
    ({"failures": {"restart_minutes": 90}},) * 2,
    (
        {"workloads": [{"name": "job", "model": {"hidden": 2048}, "parallel": {"pp": 1}}]},
        {"workloads": [edited(JOB, {"model": {"hidden": 2048}, "parallel": {"pp": 1}}), OTHER]},
    ),
    (
        {"workloads": [{"name": "other", "model": "gpt3-175b", "copies": 2}]},
        {"workloads": [JOB, OTHER | {"model": "gpt3-175b", "copies": 2}]},
    ),
    ({"workloads": [OTHER | {"parallel": {"pp": 2}}]},) * 2,
    (
        {"hardware": {"switches": [SMALL, {"name": "shared", "ports": {"200": 32}}]}},
        {"hardware": {"switches": [SWITCH | {"ports": {"200": 32}}, SMALL]}},
    ),
]


def stored(campaign):
    return Campaign.model_validate_json(campaign.model_dump_json())


def future(text, today=None, source="next.yaml"):
    text = text if isinstance(text, str) else json.dumps(text)
    return parse_new_future(text.encode(), source, stored(today or read(TODAY)))


@pytest.mark.parametrize("seed", range(12))
def test_changes_give_what_the_edited_file_would(seed):
    changes, whole = {}, TODAY
    chosen = {next(iter(pair[0])): pair for pair in random.Random(seed).sample(CHANGES, 3)}
    for change, edit in chosen.values():
        changes |= change
        whole = whole | {
            name: whole.get(name, {}) | part if isinstance(part, dict) else part
            for name, part in edit.items()
        }
    whole = edited(whole, {"cluster": {"host_gbps": 225 if "gpu" in whole["cluster"] else 200}})
    ours = future(changes)
    assert bool(ours.calibration) == (len(ours.workloads) == 1)  # It says that a job is gone.
    assert [*differences(ours.varied(calibration=None), read(whole))] == ["name"]
    assert [*differences(future(whole), read(whole))] == ["name"]


@pytest.mark.parametrize(
    "path",
    [*sorted((ROOT / "examples").glob("*.yaml")), *sorted(ROOT.glob("benchmarks/teams/0[29]*"))],
    ids=lambda path: path.name,
)
def test_no_change_gives_todays_campaign(path):
    today = load_campaign(path)
    fitted = {job.name: ["ep_overlap"] for job in today.workloads if today.measured}
    today = with_fitted(today, fitted).varied(measured=(), search=None)
    assert [*differences(today, future("name: same", today))] == ["name"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("name: x\ncluster:\n  gpus: 288", "3: cluster.gpus: is 288, but a future is for the same"),
        ("cluster: {gpu: gb200}", "1: cluster.gpus_per_server: is 72"),
        ("workloads:\n- name: other\n  parallel: {pp: 7}", r"3: workloads\[0\].parallel.pp"),
        ("workloads:\n- {name: other, copies: 1}\n- {name: new}", r"3: workloads\[1\].model"),
        ("workloads:\n- {name: job, parallel: {pp: 1, ep: 16}}", r"2: workloads\[0\].*dispatcher"),
        ("hardware:\n  cables:\n  - {name: c400, price: 1.200}", r"3: hardware.cables\[0\].price"),
        ("\nmeasured: [{step_s: 1}]", "2: measured: only a whole campaign"),
        ("- 1", "1: "),
    ],
)
def test_a_mistake_names_its_line(text, message):
    with pytest.raises(InputError, match=f"next.yaml:{message}"):
        future(text)


def test_a_future_is_named_by_its_file_unless_it_has_a_name_of_its_own():
    assert future("name: wide").name == "wide"
    assert future(TODAY, source="plans/a\x1b.yaml").name == "a"


@pytest.mark.parametrize(
    ("cluster", "gpu"),
    [
        ({"gpu": "gb200", "servers_per_rack": 2, "switch_space_u": 8}, "gb300"),
        ({"gpu": "gb200", "gpus_per_server": 36}, "gb300"),
        ({"gpu": "h100", "gpus_per_server": 4}, "b200"),
        ({"gpu": "gb200", "gpus_per_server": 72}, "b200"),
        ({"gpu": "gb200", "gpus_per_server": 36, "switch_space_u": 0}, "b200"),
        ({"gpu": "h100", "gpus_per_server": 8}, "gb200"),
    ],
    ids=str,
)
def test_a_new_gpu_keeps_the_servers_and_the_floor_that_were_stated(cluster, gpu):
    today = edited(FILE, {"cluster": cluster})
    by_hand = read(edited(today, {"cluster": {"gpu": gpu}}))
    assert future({"cluster": {"gpu": gpu}}, read(today)).cluster == by_hand.cluster


def test_a_preset_that_is_named_again_keeps_what_was_stated_beside_it():
    def with_model(**fields):
        return FILE | {"workloads": [OTHER | {"model": {"preset": "llama3-70b"} | fields}]}

    change = {"workloads": [{"name": "other", "model": {"preset": "llama3-70b", "layers": 40}}]}
    ours = future(change, read(with_model(seq_len=2048)))
    assert ours.workloads == read(with_model(seq_len=2048, layers=40)).workloads


@pytest.mark.parametrize("stated", [{}, {"moe_layers": 58}])
def test_experts_follow_a_preset_s_layers_or_the_future_says_that_they_do_not(stated):
    def with_model(**fields):
        model = {"preset": "deepseek-v3"} | stated | fields
        return read(FILE | {"workloads": [OTHER | {"model": model}]})

    ours = future({"workloads": [{"name": "other", "model": {"layers": 90}}]}, with_model())
    assert ours.workloads == with_model(layers=90).workloads
    assert any("at 58 of 90" in note for note in ours.calibration) == bool(stated)
