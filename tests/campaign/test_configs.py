"""Models from a hub's config.json. The files are written from the makers' published sizes."""

import json

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import load_campaign, parse_campaign
from fabricsearch.simulate.workload.costs import model_weights, token_flops
from tests.cli.support import service_in, small, write_campaign


def config(family, layers, hidden, ffn, heads, key_heads, vocab, **rest):
    return {
        "model_type": family,
        "num_hidden_layers": layers,
        "hidden_size": hidden,
        "intermediate_size": ffn,
        "num_attention_heads": heads,
        "num_key_value_heads": key_heads,
        "vocab_size": vocab,
        "hidden_act": "silu",
        "rms_norm_eps": 1e-5,
        "rope_scaling": None,
        "eos_token_id": [1, 2],
        "torch_dtype": "bfloat16",
        "max_position_embeddings": 131072,
    } | rest


def routed(key, experts, top_k, width=None):
    return {key: experts, "num_experts_per_tok": top_k, "moe_intermediate_size": width}


def latent(experts, top_k, width, shared, dense, groups=1, top_groups=1, query_rank=1536):
    return routed("n_routed_experts", experts, top_k, width) | {
        "n_shared_experts": shared,
        "first_k_dense_replace": dense,
        "n_group": groups,
        "topk_group": top_groups,
        "q_lora_rank": query_rank,
        "kv_lora_rank": 512,
    }


def gpt_oss(layers, experts):
    kinds = ["sliding_attention", "full_attention"] * (layers // 2)
    sizes = config("gpt_oss", layers, 2880, 2880, 64, 8, 201088, head_dim=64, sliding_window=128)
    return sizes | routed("num_local_experts", experts, 4) | {"layer_types": kinds}


LLAMA = config("llama", 126, 16384, 53248, 128, 8, 128256)
QWEN = config("qwen3_moe", 94, 4096, 12288, 64, 4, 151936, head_dim=128)
QWEN |= routed("num_experts", 128, 8, 1536)
MIXTRAL = config("mixtral", 56, 6144, 16384, 48, 8, 32000) | routed("num_local_experts", 8, 2)
DEEPSEEK = config("deepseek_v3", 61, 7168, 18432, 128, 128, 129280, num_nextn_predict_layers=1)
DEEPSEEK |= latent(256, 8, 2048, 1, 3, 8, 4)
MAVERICK = config("llama4_text", 48, 5120, 8192, 40, 8, 202048, intermediate_size_mlp=16384)
MAVERICK |= routed("num_local_experts", 128, 1) | {"interleave_moe_layer_step": 2}
SHARED = routed("num_experts", 64, 8, 2560) | {"shared_expert_intermediate_size": 20480}
BILLIONS = {
    405: LLAMA,
    1.23: config("llama", 16, 2048, 8192, 32, 8, 128256, tie_word_embeddings=True),
    400: {"model_type": "llama4", "text_config": MAVERICK},
    72.7: config("qwen2", 80, 8192, 29568, 64, 8, 152064, sliding_window=131072),
    57: config("qwen2_moe", 28, 3584, 18944, 28, 4, 151936) | SHARED,
    32.8: config("qwen3", 64, 5120, 25600, 64, 8, 151936, head_dim=128),
    235: QWEN,
    141: MIXTRAL,
    15.7: config("deepseek_v2", 27, 2048, 10944, 16, 16, 102400)
    | latent(64, 6, 1408, 2, 1, query_rank=None),
    236: config("deepseek_v2", 60, 5120, 12288, 128, 128, 102400)
    | latent(160, 6, 1536, 2, 1, 8, 3),
    671: DEEPSEEK,
    1040: config("kimi_k2", 61, 7168, 18432, 64, 64, 163840) | latent(384, 8, 2048, 1, 1),
    116.8: gpt_oss(36, 128),
    20.9: gpt_oss(24, 32),
}


def naming(config, **model):
    model = ({"config": config} if config else {}) | {"seq_len": 4096} | model
    return small(3, workloads=[{"name": "own", "model": model, "global_batch": 64}])


@pytest.fixture
def written(tmp_path):
    def write(contents, **model):
        data = contents if isinstance(contents, bytes) else json.dumps(contents).encode()
        (tmp_path / "config.json").write_bytes(data)
        return write_campaign(tmp_path / "own.yaml", naming("config.json", **model))

    return write


@pytest.mark.parametrize("billions", BILLIONS)
def test_the_count_of_weights_is_the_published_one(billions, written):
    campaign = load_campaign(written(BILLIONS[billions]))
    assert model_weights(campaign.workloads[0].model) == pytest.approx(billions * 1e9, rel=0.02)
    assert parse_campaign(json.dumps(naming(BILLIONS[billions])).encode()) == campaign


@pytest.mark.parametrize(
    ("preset", "sizes"),
    {
        "llama3-405b": LLAMA,
        "qwen3-235b": QWEN,
        "mixtral-8x22b": MIXTRAL,
        "deepseek-v3": DEEPSEEK,
    }.items(),
)
@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_config_gives_its_preset_and_stated_fields_win(preset, sizes, encoding, written):
    [workload] = load_campaign(written(json.dumps(sizes).encode(encoding), vocab=9)).workloads
    named = parse_campaign(json.dumps(naming(None, preset=preset, vocab=9)).encode())
    expected = named.workloads[0].model
    assert workload.model.model_dump() == expected.model_dump() | {"preset": None}


@pytest.mark.parametrize("seq_len", [4096, 8192, 12000, "1.2e4", 16384, 262144])
def test_chunks_save_the_scores_that_they_mask(seq_len, written):
    chunked, full = (
        load_campaign(written(MAVERICK | keys, seq_len=seq_len)).workloads[0].model
        for keys in ({"attention_chunk_size": 8192}, {})
    )
    masked = sum(position // 8192 * 8192 for position in range(full.seq_len)) / full.seq_len
    saved = token_flops(full) - token_flops(chunked)
    assert saved == pytest.approx(3 * 36 * 4 * 5120 * masked, rel=1e-3)


def test_windows_save_the_scores_that_they_mask(written):
    model = load_campaign(written(gpt_oss(24, 32))).workloads[0].model
    masked = sum(max(0, position - 128) for position in range(4096)) / 4096
    saved = token_flops(model.model_copy(update={"window": None})) - token_flops(model)
    assert saved == pytest.approx(3 * 12 * 4 * 64 * 64 * masked, rel=1e-3)


@pytest.mark.parametrize(
    ("contents", "model", "cause"),
    [
        (DEEPSEEK | {"index_topk": 2048}, {}, "index_topk"),
        (DEEPSEEK | {"num_nextn_predict_layers": 3}, {}, "num_nextn_predict_layers"),
        ({"text_config": MAVERICK, "vision_config": {}}, {}, "vision_config"),
        (QWEN | {"layer_types": ["linear_attention"]}, {}, "layer_types"),
        (QWEN | {"add_cross_attention": True}, {}, "add_cross_attention"),
        (QWEN | {"model_type": "nemotron_h"}, {}, "model_type"),
        (QWEN | {"hidden_size": None}, {}, "hidden_size"),
        (QWEN | {"num_experts": None}, {}, "experts"),
        (json.dumps(QWEN).encode()[:-30], {}, "cut short"),
        (b"\xff\xfd", {}, "not JSON"),
        (b"[" * 10_000, {}, "not JSON"),
        (b"[]", {}, "keys and their values"),
        (b" " * 2**20, {}, "256 KiB"),
        (QWEN, {"seq_len": None}, "the length that you train on"),
        (QWEN, {"preset": "qwen3-235b"}, "either config or preset"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_refusal_names_its_cause(contents, model, cause, written):
    with pytest.raises(InputError, match=rf"own.yaml:\d+: workloads\[0\].model.*{cause}"):
        load_campaign(written(contents, **model))


def test_the_defaults_that_transformers_writes_out_change_nothing(written):
    defaults = {"top_k": 50, "num_beams": 1, "id2label": {"0": "LABEL_0"}, "pruned_heads": {}}
    nested = {"text_config": DEEPSEEK | defaults | {"add_cross_attention": False}}
    assert load_campaign(written(nested)) == load_campaign(written(DEEPSEEK))


def test_a_list_is_refused_once(written):
    with pytest.raises(InputError) as refusal:
        load_campaign(written(QWEN | {"layer_types": ["linear_attention"] * 48}))
    assert len(refusal.value.problems) == 1


def test_a_key_can_be_dismissed(written):
    dismissed = load_campaign(written(LLAMA | {"our_run": 7}, ignore_keys=["our_run"]))
    assert dismissed == load_campaign(written(LLAMA))


def test_the_client_sends_the_sizes_and_no_server_opens_the_file(written, tmp_path):
    path = written(BILLIONS[1.23])
    with pytest.raises(InputError, match="a server opens no files"):
        parse_campaign(json.dumps(naming(str(tmp_path / "config.json"))).encode())
    with service_in(tmp_path, workers=0) as service:
        assert service.client.submit(path).input() == load_campaign(path)
        (tmp_path / "config.json").unlink()
        with pytest.raises(InputError, match=r"config\.json: cannot be read"):
            service.client.submit(path)


@pytest.mark.parametrize("layers", [8, 120])
@pytest.mark.parametrize(
    ("model", "dense"),
    [({"config": QWEN}, 0), ({"config": DEEPSEEK}, 3), ({"preset": "deepseek-v3"}, 3)],
    ids=range(3),
)
def test_another_number_of_layers_has_as_many_dense_ones(model, dense, layers):
    file = naming(None, layers=layers)
    file["workloads"][0]["model"] |= model
    [job] = parse_campaign(json.dumps(file).encode()).workloads
    assert job.model.moe_layers == layers - dense
