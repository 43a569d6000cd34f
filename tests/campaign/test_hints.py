"""A hint on an unknown key never leads to a field of another meaning."""

import json
import random

import pytest

from fabricsearch.campaign import hints
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign

PATHS = {
    "top": (),
    "cluster": ("cluster",),
    "nic": ("hardware", "nics", 0),
    "workload": ("workloads", 0),
    "model": ("workloads", 0, "model"),
    "parallel": ("workloads", 0, "parallel"),
}


def advice(where, key, without=None):
    section = document = {
        "name": "hints",
        "cluster": {"gpus": 64, "gpu": "h100"},
        "hardware": {
            "switches": [{"name": "box", "price": 1, "ports": {400: 64}}],
            "nics": [{"name": "card", "ports": 1, "gbps": 400, "price": 1}],
            "cables": [{"name": "optic", "gbps": 400, "max_m": 500, "price": 1}],
        },
        "workloads": [
            {"name": "job", "model": {"preset": "deepseek-v3"}, "parallel": {}, "global_batch": 64}
        ],
    }
    for part in PATHS[where]:
        section = section[part]
    section[key] = section.pop(without, 1)
    with pytest.raises(InputError) as refusal:
        parse_campaign(json.dumps(document).encode())
    return str(refusal.value).partition("unknown key; ")[2].splitlines()[0]


@pytest.mark.parametrize(
    ("where", "key", "expected"),
    [
        ("model", "num_hidden_layers", "did you mean layers?"),
        ("model", "n_routed_experts", "did you mean experts?"),
        ("model", "topk", "did you mean top_k?"),
        ("model", "shared_expert_intermediate_size", "state shared_experts, which is that width"),
        ("model", "num_attention_heads", "state attention_hidden (the heads x"),
        ("model", "hidden_act", "only the number of matrices matters, so state gated"),
        ("model", "mtp_layers", "multi-token prediction is not modelled"),
        ("parallel", "vpp", "did you mean virtual_stages?"),
        ("parallel", "expert-model-parallel-size", "did you mean ep?"),
        ("workload", "vpp", "virtual_stages belongs under parallel"),
        ("workload", "routing", "routing belongs at the top level"),
        ("top", "gpus_per_server", "gpus_per_server belongs under cluster"),
        ("cluster", "gpus per server", "did you mean gpus_per_server?"),
    ],
)
def test_a_known_word_is_led_to_its_meaning(where, key, expected):
    assert advice(where, key).startswith(expected)


@pytest.mark.parametrize(
    ("where", "key"),
    [
        ("model", "dense_layers"),
        ("model", "attention_heads"),
        ("model", "top_p"),
        ("model", "hidden_dropout"),
        ("parallel", "edp"),
        ("parallel", "hsdp"),
        ("parallel", "sp"),
        ("workload", "micro_batches"),
        ("workload", "cp_overlap"),
        ("cluster", "gpu_pflops"),
        ("cluster", "hop_latency_ns"),
        ("cluster", "gpus_per_rack"),
        ("nic", "mbps"),
    ],
)
def test_a_like_spelling_with_another_meaning_gets_no_hint(where, key):
    assert advice(where, key).startswith("the keys here are")


def test_a_misspelling_is_taken_for_the_key_that_is_missing():
    assert advice("cluster", "gpsu", without="gpus") == "did you mean gpus?"


def test_a_dropped_doubled_or_swapped_letter_is_mended():
    draw = random.Random(0)
    for where, path in PATHS.items():
        for name, field in hints._section_at(path).model_fields.items():
            word = max((name := field.alias or name).split("_"), key=len)
            if len(word) > 4:
                at = draw.randrange(1, len(word) - 1)
                head, (one, two), tail = word[:at], word[at : at + 2], word[at + 2 :]
                for middle in {two, one * 2 + two, two + one} - {one + two}:
                    assert name in advice(where, name.replace(word, head + middle + tail))


def test_every_synonym_names_a_field_and_none_hides_one():
    fields = {name for _, name in hints._fields(Campaign, "")}
    assert {*hints._FIELD_OF.values()} <= fields
    assert not fields & {*hints._FIELD_OF, *hints._ADVICE_ON}
