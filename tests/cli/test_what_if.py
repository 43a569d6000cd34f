"""What-ifs on a real service and in a run's folder, against scoring each future afresh."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.client import Client, InputError, Saved, ServiceError
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.fabric.design import CableList
from fabricsearch.report.exports.formats import export
from fabricsearch.simulate.evaluator import Evaluator
from tests.cli.support import service_in, small, write_campaign
from tests.cli.test_cluster import folder as folder

TODAY = small(60, cluster={"gpus": 64, "gpu_price": 30_000, "gpu_tflops": 20})
EXPERTS = {
    "name": "experts",
    "model": {"layers": 4, "hidden": 4096, "seq_len": 2048, "experts": 64, "top_k": 4},
    "parallel": {"ep": 32},
    "global_batch": 64,
    "dispatcher": "alltoall",
    "ep_overlap": 0,
    "gpu_tflops": 1000,
}
WIDE = {"name": "wide", "workloads": [EXPERTS]}
DEARER = {"name": "dearer", "hardware": {"switches": [{"name": "6.4T", "price": 70_000}]}}


def training_cost(file, result):
    campaign = parse_campaign(json.dumps(file).encode())
    evaluator = Evaluator(campaign)
    [point] = points([evaluator.score(evaluator.prepare(result.design), "final")])
    return Ranking(campaign, [point]).training_cost(point, 30_000)


def test_futures_on_a_service_are_saved_once_and_go_with_their_campaign(tmp_path):
    with service_in(tmp_path) as service:
        admin = service.client
        team, viewer, other = (
            Client(service.url, admin.create_token(*grant).secret)
            for grant in (("a",), ("a", "viewer"), ("b",))
        )
        campaign = team.submit(TODAY)
        with pytest.raises(ServiceError, match="has not ended"):
            campaign.whatif(WIDE)
        assert campaign.wait().state == "done" and campaign.last_whatif() is None
        cables = export(campaign.input(), campaign.score("fat-tree").design, "cables").packed()[1]
        own = campaign.score(CableList(csv=cables.decode().rstrip().rpartition("\n")[0]), name="v")
        with pytest.raises(InputError, match=r"future:3: cluster\.gpus: is 128"):
            campaign.whatif(WIDE, {"cluster": {"gpus": 128}})
        assert len(team.campaigns(futures=True)) == 1

        answer = campaign.whatif(WIDE, DEARER, {"cluster": {"gpu_price": 300_000}})
        wide, dearer, priced = answer.futures
        assert answer.settled and answer.pick.key == campaign.pick().pick.key
        costs = [training_cost(TODAY | WIDE, each) for each in (answer.pick, wide.best)]
        assert wide.regret == pytest.approx(costs[0] / costs[1] - 1) and wide.regret > 0.01
        assert wide.best.key == team.campaign(wide.campaign).pick().pick.key
        assert priced.campaign == campaign.id
        assert priced.best.key == campaign.pick(gpu_price=300_000).pick.key
        regrets = [each.safest_regret for each in (answer.today, *answer.futures)]
        assert answer.worst_regret == max(regrets) < wide.regret
        assert campaign.bill(answer.safest).cost == answer.safest.cost
        assert "results of the earlier campaign are reused" in (
            team.campaign(dearer.campaign).status().reuse
        )
        assert own.key in {r.key for r in team.campaign(wide.campaign).marked("screen")}

        before = team.campaigns(futures=True)
        again = campaign.whatif(TODAY | WIDE | {"name": "renamed"}, DEARER)
        assert [each.campaign for each in again.futures] == [wide.campaign, dearer.campaign]
        same = campaign.whatif(WIDE, DEARER, {"cluster": {"gpu_price": 300_000}})
        assert (same.scored, same.futures) == (0, answer.futures) and len(before) == 3
        assert viewer.campaign(campaign.id).last_whatif() == same
        for stranger, status in (viewer, 403), (other, 404):
            with pytest.raises(ServiceError) as refusal:
                stranger.campaign(campaign.id).whatif()
            assert refusal.value.status == status
        path = f"{service.url}/v1/campaigns/{campaign.id}/whatif"
        token = {"Authorization": f"Bearer {service.admin_token}"}
        assert (
            httpx.post(path, json={"file": []}, headers=token, trust_env=False).status_code == 422
        )

        team.campaign(wide.campaign).delete()
        remade = campaign.whatif(WIDE)
        assert remade.settled and remade.futures[0].campaign != wide.campaign
        campaign.archive(tmp_path / "today.zip")
        assert Saved(tmp_path / "today.zip").last_whatif() == campaign.last_whatif() is not None
        campaign.delete()
        assert not admin.campaigns(futures=True)


def test_a_folder_keeps_its_futures_with_offers_phases_and_halls(command, tmp_path):
    file, folder = Path(__file__).with_name("everything.yaml"), tmp_path / "run"
    options = "--out", folder, "--workers", 2, "--evaluations", 20
    assert f"fabricsearch whatif {folder}" in command("run", file, *options).out
    offer = {"name": "twin", "hardware": {"modules": [{"name": "ib-twin", "price": 100}]}}
    layouts = [{"ep": 16}, {"pp": 2, "ep": 8, "schedule": "zero-bubble"}]
    job = EXPERTS | {"gpus": 32, "parallel": layouts, "expert_imbalance": 2}
    jobs = [job, {"name": "mix", "together": ["experts", "experts"]}]
    future = write_campaign(tmp_path / "next.json", {"workloads": jobs, "offers": [offer]})
    answer = command("whatif", folder, future, "--json").json
    [then] = answer["futures"]
    assert answer["settled"] and then["name"] == "next" and then["regret"] >= 0
    assert [*then["best"]["workloads"]] == ["experts", "mix", "mix: experts", "mix: experts (2)"]
    assert [*then["best"]["layouts"]] == ["experts"] and then["best"]["phases"]
    assert "held against 1 future" in (folder / "report.html").read_text()
    assert command("audit", folder).status == 0
    bill = "--format", "bom", "--out", tmp_path / "bom.csv"
    assert command("export", folder, answer["safest"]["key"], *bill).status == 0
    today = Saved(folder).status().id
    assert "held against 1 future" in command("run", file, *options, "--evaluations", 30).out
    assert Saved(folder).status().id == today
    assert Saved(folder).last_whatif().futures[0].campaign == then["campaign"]
    quote = command(
        "run", file, "--out", tmp_path / "new", "--from", folder, *options[2:], "--json"
    ).json
    assert quote["state"] == "done" and "are reused" in quote["reuse"]


@pytest.mark.timeout(900)
def test_the_usual_futures_outlast_the_node_that_was_asked(command, folder):
    options = ("--workers", 1, "--servers", 1, "--timeout", 300, "--json")
    cluster = command("cluster", "up", "--data", folder, *options).json
    client = Client(",".join(cluster["servers"]), cluster["token"])
    campaign = client.submit(small(24, cluster={"gpus": 64, "gpu_price": 30_000}))
    assert campaign.wait().state == "done"
    with ThreadPoolExecutor(1) as thread:
        asked = thread.submit(campaign.whatif)
        while len(client.campaigns(futures=True)) < 2 and not asked.done():
            time.sleep(0.05)
        assert not asked.done()
        os.killpg(cluster["nodes"][0]["pid"], signal.SIGKILL)
        answer = asked.result()
    assert answer.settled and answer.safest and len(answer.futures) > 1
    own = {each.campaign for each in answer.futures} | {campaign.id}
    assert {each.id for each in client.campaigns(futures=True)} == own
    again = campaign.whatif()
    assert (again.scored, again.futures) == (0, answer.futures)
