"""Tenants, layouts, claims, caps, outages and futures, with phases, halls and archives."""

from random import Random

import pytest
from ruamel.yaml import YAML

from fabricsearch.client import Saved
from tests.cli.support import service_in
from tests.cli.test_agreement import FILE
from tests.simulate.test_tenants import KV, MOE

DOWN = ["rack:A-row01-rack01"], ["links:2%"], ["leaf001", "rack:B-row01-rack02"], ["plane:1"]


def mixed(seed):
    """The file that has everything, with a mix of jobs, and with cool optics that cost more."""
    dice, file = Random(seed), YAML(typ="safe").load(FILE)
    del file["measured"], file["limits"]
    for offer in file["offers"]:
        offer["hardware"]["cables"] = []  # So every wiring has optics that a cap can replace.
        modules = offer["hardware"]["modules"]
        hot = modules[-1]
        modules.append(
            hot | {"name": f"cool-{hot['name']}", "price": hot["price"] + 20, "watts": 1}
        )
    layouts = [{"ep": 16}, {"pp": 2, "ep": 8, "schedule": dice.choice(["1f1b", "zero-bubble"])}]
    moe = MOE | {"gpus": 16, "parallel": layouts, "expert_imbalance": dice.choice([1, 1.5])}
    dense = file["workloads"][0] | {"gpus": 16, "parallel": dice.choice(["auto", {"tp": 4}])}
    jobs = dice.sample([moe, dense, KV], 2)
    file["workloads"] = [*jobs, {"name": "mix", "together": [job["name"] for job in jobs]}]
    file["cluster"]["nic_failover"] = dice.choice(["port", "server"])
    file["cluster"] |= {"scattered_share": 0, "hosts_out": 0}
    return file | {"search": {"evaluations": 8, "seed": seed, "start_from_known": False}}


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("together"), workers=2) as service:
        yield service


def views(source, down):
    """All that a buyer reads of the pick."""
    pick = source.pick().pick
    explained = source.explain(pick)
    bill, outage, pairs = source.bill(pick), source.outage(down, pick), source.worst_pairs(pick)
    return pick, bill, outage, pairs, explained.result, source.export(pick, "cables").files


@pytest.mark.parametrize("seed", [6])
def test_every_answer_outlasts_archiving_and_agrees_with_the_others(service, seed, tmp_path):
    file, down = mixed(seed), Random(seed).choice(DOWN)
    campaign = service.client.submit(file)
    assert campaign.wait().state == "done"
    future = {"offers": [{"name": "twin", "link_efficiency": 0.6}], "failures": {"flaps": {}}}
    what_if = campaign.whatif(future)
    pick, bill, outage, *_ = before = views(campaign, down)
    assert what_if.settled and what_if.pick.key == pick.key and what_if.futures[0].regret >= 0
    assert len(pick.phases) == 2 and (float(bill.cost), float(bill.order_cost)) == (
        pick.cost,
        pick.order_cost,
    )
    assert {*outage.workloads} == pick.workloads.keys() - {"mix"}

    most = int(pick.order_cost) - 100
    capped = campaign.pick(max_order=most)
    assert capped.settled and capped.capped_copy and capped.pick.order_cost <= most
    assert float(campaign.bill(capped.pick).order_cost) == capped.pick.order_cost
    copy = service.client.campaign(capped.capped_copy)
    diff, claims = campaign.diff(copy), campaign.pick().claims

    campaign.archive(archive := tmp_path / "archive.zip")
    for source in campaign, Saved(archive):
        assert source.pick().settled and views(source, down) == before
        assert source.last_whatif().safest == what_if.safest
        assert source.diff(copy).sections()[1:] == diff.sections()[1:]  # The first names them.
        assert source.pick().claims == claims
    assert campaign.pick(max_order=most).pick == capped.pick
