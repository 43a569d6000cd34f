"""A config.json reads the same by its path and in place, as its library saves it today."""

import json

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from tests.campaign.test_configs import BILLIONS, LLAMA, config, gpt_oss
from tests.cli.support import small

OFF = {"is_encoder_decoder": False, "add_cross_attention": False, "pruned_heads": {}}
MISTRAL = config("mistral", 36, 4096, 12288, 32, 8, 131072)


def model_of(given, folder=None):
    job = {"name": "job", "model": {"config": given, "seq_len": 2048}, "global_batch": 64}
    return parse_campaign(json.dumps(small(workloads=[job])).encode(), folder=folder).workloads[0]


@pytest.mark.parametrize("billions", BILLIONS)
def test_by_path_and_in_place(tmp_path, billions):
    (tmp_path / "config.json").write_text(json.dumps(keys := BILLIONS[billions] | OFF))
    assert model_of("config.json", tmp_path) == model_of(keys)


def test_a_flag_that_is_on_is_still_refused():
    with pytest.raises(InputError, match="is_encoder_decoder"):
        model_of(LLAMA | {"is_encoder_decoder": True})


@pytest.mark.parametrize(
    ("earlier", "today"),
    [
        (gpt_oss(24, 32), {"swiglu_alpha": 1.702}),
        (MISTRAL, {"model_type": "ministral"}),
        (MISTRAL, {"model_type": "ministral3"}),
    ],
)
def test_as_transformers_5_saves_it(earlier, today):
    assert model_of(earlier | today) == model_of(earlier)
