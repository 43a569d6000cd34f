"""A job whose traffic stays within its servers."""

from tests.cli.support import small, write_campaign


def test_its_longest_route_is_a_whole_number(command, tmp_path):
    values = small(cluster={"gpus": 8})
    values["workloads"] = [{"name": "w", "model": "llama3-70b", "global_batch": 8}]
    explained = command("explain", write_campaign(tmp_path / "c.json", values), "fat-tree")
    assert "The longest route has 0 links." in explained.out
