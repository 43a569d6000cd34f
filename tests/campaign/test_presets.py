import json
from typing import get_args

import jsonschema
import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.presets import GPUS, MODELS, GpuName, ModelName
from fabricsearch.service.pool.requote import changes_to_scores
from tests.campaign.test_load import edited, refusal

SIZES = "{layers: 8, hidden: 1024, seq_len: 2048}"
FAST_NIC = "ports: 2, gbps: 200", "ports: 2, gbps: 400"


def in_cluster(*lines):
    return "gpus: 64", "\n  ".join(["gpus: 576", *lines])


def loaded(*changes):
    return parse_campaign(edited(*changes))


def test_every_name_has_a_preset_that_loads_and_is_stored_whole():
    assert (get_args(GpuName), get_args(ModelName)) == (tuple(GPUS), tuple(MODELS))
    for gpu in GPUS:
        for model in MODELS:
            campaign = loaded(in_cluster(f"gpu: {gpu}"), (SIZES, model))
            assert Campaign.model_validate_json(campaign.model_dump_json()) == campaign


def test_a_preset_supplies_only_what_is_left_out_or_blank():
    cluster = loaded(in_cluster("gpu: GB300", "gpu_tflops: 900", "host_gbps:")).cluster
    assert (cluster.gpus_per_server, cluster.gpu_tflops, cluster.host_gbps) == (72, 900, 900)
    model = loaded((SIZES, "{preset: Qwen3-235B, seq_len: 8192}")).workloads[0].model
    assert (model.layers, model.seq_len, model.attention_hidden) == (94, 8192, 8192)


@pytest.mark.parametrize(
    "change", [in_cluster("gpu: h1000"), (SIZES, "llama"), (SIZES, "{preset: []}")]
)
def test_an_unknown_preset_is_one_mistake_that_lists_the_names(change):
    [message] = refusal(edited(change))
    assert "'h100'" in message or "'llama3-405b'" in message


def test_a_nic_beyond_pcie_5_needs_the_host_stated():
    [message] = refusal(edited(FAST_NIC))
    assert message.startswith("c.yaml:2: cluster: the NIC '2x200G' has 800 Gbps")
    assert "add gpu (" in message and "or host_gbps" in message
    assert loaded(FAST_NIC, in_cluster("gpu: h100")).cluster.host_gbps == 450
    assert loaded(FAST_NIC, in_cluster("host_gbps: 800")).cluster.host_gbps == 800


def test_sends_overlap_only_in_an_interleaved_pipeline():
    assert not loaded().workloads[0].pp_overlap
    assert loaded(("pp: 2", "pp: 2, virtual_stages: 2")).workloads[0].pp_overlap


def test_every_switch_names_its_protocol_or_none_does():
    named = "    - {name: ib, price: 1, ports: {400: 32}, protocol: InfiniBand}\n  nics:"
    assert "switches[0].protocol: is needed" in refusal(edited(("  nics:", named)))[0]


def test_an_editor_accepts_a_presets_name_in_place_of_the_sizes():
    document = json.loads(loaded().model_dump_json())
    validator = jsonschema.Draft202012Validator(Campaign.model_json_schema())
    for model, valid in ("deepseek-v3", True), ({"preset": "deepseek-v3"}, True), ({}, False):
        document["workloads"][0]["model"] = model
        assert validator.is_valid(document) == valid


def test_naming_a_preset_changes_scores_only_through_its_values():
    plain = loaded(
        in_cluster("host_gbps: 450"), (SIZES, "{layers: 96, hidden: 12288, seq_len: 2048}")
    )
    assert not changes_to_scores(plain, loaded(in_cluster("gpu: h100"), (SIZES, "gpt3-175b")))
    faster = loaded(in_cluster("gpu: b200"), (SIZES, "gpt3-175b"))
    assert changes_to_scores(plain, faster) == ["cluster.scale_up_gbps", "cluster.gpu_tflops"]


@pytest.mark.parametrize(
    ("lines", "host", "drained"),
    [
        (["gpu: h100"], 8, 0.45),
        (["gpu: gb300"], 4, 0.45),
        (["gpus_per_server: 72"], 4, 0.45),
        (["gpus_per_server: 8", "scattered_share: 0.8"], 8, 0.2),
        (["gpus_per_server: 16", "scattered_share: 1"], 8, 0),
    ],
)
def test_the_drained_placements_defaults_fit_the_other_fields(lines, host, drained):
    cluster = loaded(in_cluster(*lines)).cluster
    assert (cluster.gpus_per_host, cluster.drained_share) == (host, drained)


@pytest.mark.parametrize(
    ("line", "said"), [("gpus_per_host: 3", "must divide"), ("drained_share: 1", "more than 1")]
)
def test_a_drained_placement_that_does_not_fit_is_refused(line, said):
    assert said in str(refusal(edited(in_cluster(line))))
