"""The client commands on a replicated cluster that loses a node and a worker agent."""

import os
import signal

from fabricsearch.client import Client
from tests.cli.support import small, write_campaign
from tests.cli.test_cluster import folder as folder
from tests.waiting import until

BUDGET = 250


def test_two_campaigns_lose_nothing_and_finish(command, folder, tmp_path, monkeypatch):
    options = ["--workers", 2, "--servers", 1, "--timeout", 300, "--json"]
    cluster = command("cluster", "up", "--data", folder, *options).json
    monkeypatch.setenv("FABRICSEARCH_SERVERS", ",".join(cluster["servers"]))
    monkeypatch.setenv("FABRICSEARCH_TOKEN", cluster["token"])
    names = []
    for routing in ("spray", "ecmp"):
        file = write_campaign(tmp_path / "c.yaml", small(BUDGET, routing=routing))
        names.append(command("submit", file).out.strip())

    with Client() as client:
        campaigns = [client.campaign(name) for name in names]
        until(lambda: all(campaign.status().wirings >= 20 for campaign in campaigns))
        shown = [list(campaign.results()) for campaign in campaigns]
        for victim in (cluster["nodes"][0], cluster["workers"][0]):  # The client is on that node.
            os.killpg(victim["pid"], signal.SIGKILL)
        assert any(campaign.status().state == "running" for campaign in campaigns)

        for campaign, before in zip(campaigns, shown, strict=True):
            status = command("wait", campaign.id, "--json").json
            assert status["wirings"] >= BUDGET
            assert (status["failed"], status["disagreements"]) == (0, 0)
            assert list(campaign.results())[: len(before)] == before
            assert command("audit", campaign.id, "--json").json["ok"]
