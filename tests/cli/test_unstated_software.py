"""No way of starting a campaign guesses how its experts' traffic is sent."""

import json

from tests.cli.support import service_in, small, write_campaign

CONFIG = {
    "model_type": "mixtral",
    "num_hidden_layers": 4,
    "hidden_size": 1024,
    "intermediate_size": 2048,
    "num_attention_heads": 8,
    "num_key_value_heads": 8,
    "num_local_experts": 16,
    "num_experts_per_tok": 2,
    "vocab_size": 1000,
}
SIZES = {"layers": 4, "hidden": 1024, "experts": 16, "top_k": 2}


def test_each_command_refuses_with_the_lines_to_add(tmp_path, command, monkeypatch):
    (tmp_path / "config.json").write_text(json.dumps(CONFIG))
    with service_in(tmp_path, workers=0) as service:
        monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
        monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
        for model in SIZES, {"config": "config.json"}:
            job = {"name": "moe", "parallel": {"ep": 16}, "global_batch": 64}
            job["model"] = model | {"seq_len": 512}
            file = write_campaign(tmp_path / "c.yaml", small(workloads=[job]))
            others = ["evaluate", "fat-tree"], ["run", "--out", tmp_path / "out"]
            for name, *rest in ["check"], ["submit"], *others:
                status, _, said = command(name, file, *rest)
                assert status == 2 and "workloads[0]" in said, said
                assert "`dispatcher: alltoall`" in said and "`ep_overlap: 0`" in said
            job |= {"dispatcher": "alltoall", "ep_overlap": 0}
            assert command("submit", write_campaign(file, small(workloads=[job]))).status == 0
