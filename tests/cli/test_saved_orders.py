"""An order is solved once, by a worker, and every interface then gives the same files."""

import csv
import json
import shutil
from decimal import Decimal
from itertools import product

import httpx
import pytest

from fabricsearch.cli.client.transport import Transport
from fabricsearch.client import Client, Saved
from tests.cli.support import service_in, small, spawn, write_campaign

QUOTE = small(60, cluster={"gpus": 64, "gpu_price": 30_000})
_OPTIC = {"medium": "smf", "max_m": 500, "watts": 9, "spares": 0.1}
QUOTE["hardware"] |= {
    "cables": QUOTE["hardware"]["cables"][:2],
    "modules": [
        _OPTIC | {"name": "DR4", "fits": ["3.2T", "6.4T"], "price": 500, "connectors": 1},
        _OPTIC | {"name": "host", "fits": ["host"], "price": 450},
    ],
    "fibres": [
        {
            "name": f"{few}x{many}",
            "medium": "smf",
            "metres": 50,
            "ends": [few, many],
            "price": price,
        }
        for few, many, price in ((1, 1, 80), (1, 2, 130), (2, 2, 300))
    ],
}
for module in QUOTE["hardware"]["modules"]:
    module["ports"] = {"400": 1, "200": 2}
FORMATS = "bom", "cables", "order"


def never_solve_here(monkeypatch):
    monkeypatch.setattr("fabricsearch.report.ordered.solve_order", None)


def exported(command, source, key, folder):
    for kind in FORMATS:
        outcome = command("export", source, key, "--format", kind, "--out", folder / kind)
        assert outcome.status == 0 and "not saved" not in outcome.err, outcome.err
        yield (folder / kind).read_bytes()
        (folder / kind).unlink()


def unordered(source):
    ordered = {order.key for order in source.orders()}
    return next(r for r in source.results("screen") if r.may_cost_more and r.key not in ordered)


@pytest.mark.xdist_group("saved orders")
def test_a_service_gives_one_order_through_every_interface(tmp_path, command, monkeypatch):
    with service_in(tmp_path) as service:
        (campaign := service.client.submit(QUOTE)).wait()
        monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
        monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
        finalists = {result.key for result in campaign.results("final")}
        assert finalists <= {order.key for order in campaign.orders()}
        assert not any(order.order.layout for order in campaign.orders())

        viewed = unordered(campaign)
        with Client([service.url], service.client.create_token("admin", "viewer").secret) as viewer:
            assert "not saved" in " ".join(viewer.campaign(campaign.id).bill(viewed).notes)
        assert not campaign.saved_order(viewed.key)

        def from_the_api(key, kind):
            url = f"{service.url}/v1/campaigns/{campaign.id}/results/{key}/export?format={kind}"
            headers = {"Authorization": f"Bearer {service.admin_token}"}
            return (
                httpx.get(url, headers=headers, timeout=300, verify=False)
                .raise_for_status()
                .content
            )

        never_solve_here(monkeypatch)
        answer, files = campaign.pick(), {}
        bill = campaign.bill(answer.pick)
        assert answer.settled and bill.floor <= bill.cost == Decimal(str(answer.pick.cost))
        for key in answer.pick.key, viewed.key:
            files[key] = [from_the_api(key, kind) for kind in FORMATS]
            assert list(exported(command, campaign.id, key, tmp_path)) == files[key]
        assert campaign.bill(other := unordered(campaign)) and campaign.saved_order(other.key)
        assert command("audit", campaign.id).status == 0 and not campaign.proposals()

        campaign.archive(tmp_path / "archive.zip")
        for key, saved in files.items():
            assert list(exported(command, tmp_path / "archive.zip", key, tmp_path)) == saved
        assert from_the_api(answer.pick.key, "cables") == files[answer.pick.key][1]
        assert campaign.pick().pick == Saved(tmp_path / "archive.zip").pick().pick == answer.pick


@pytest.mark.xdist_group("saved orders")
def test_a_bill_waits_for_no_worker(finished, tmp_path, monkeypatch):
    with service_in(shutil.copytree(finished, tmp_path / "run"), workers=0) as service:
        [status] = service.client.campaigns()
        campaign, retried = service.client.campaign(status.id), []
        result, fail_over = unordered(campaign), Transport.fail_over
        monkeypatch.setattr(
            Transport, "fail_over", lambda *each: [retried.append(each), fail_over(*each)]
        )
        assert "not saved" in " ".join(campaign.bill(result).notes) and not retried


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    folder = tmp_path_factory.mktemp("orders")
    file = write_campaign(folder / "campaign.json", QUOTE)
    run = spawn("run", file, "--out", folder / "run", "--workers", 2)
    assert run.communicate() and run.returncode == 0
    return folder / "run"


@pytest.mark.xdist_group("saved orders")
def test_a_folder_saves_the_order_that_it_exports(finished, tmp_path, command, monkeypatch):
    folder = shutil.copytree(finished, tmp_path / "run")
    key = unordered(Saved(folder)).key
    never_solve_here(monkeypatch)
    first = list(exported(command, folder, key, tmp_path))
    (folder / "store.sqlite").unlink()
    assert list(exported(command, folder, key, tmp_path)) == first
    assert command("audit", folder).status == 0 and Saved(folder).pick().settled


@pytest.mark.xdist_group("saved orders")
def test_the_front_shows_and_filters_by_saved_orders(finished, command):
    orders = {each.key: each.cost for each in Saved(finished).orders()}
    rows = list(csv.DictReader(command("front", finished, "--csv").out.splitlines()))
    members = command("front", finished, "--json").json["members"]
    for shown in rows, members:
        assert shown and all(float(each["cost"]) == orders[each["key"]] for each in shown)
    prices = {each.key: each.cost for each in Saved(finished).results("fine")}
    dearer = max(members, key=lambda each: each["cost"] - prices[each["key"]])
    assert dearer["cost"] >= prices[dearer["key"]] + 1
    for form, (less, is_kept) in product(("--csv", "--json"), ((0, True), (1, False))):
        shown = command("front", finished, form, "--max-cost", f"{dearer['cost'] - less:.9e}").out
        assert (dearer["key"] in shown) == is_kept


@pytest.mark.xdist_group("saved orders")
@pytest.mark.parametrize(
    ("change", "fault"),
    [
        (lambda one, other: one.update(watts=one["watts"] - 1), "misstates its totals"),
        (lambda one, other: one["order"].update(floor=1), "misstates its totals"),
        (lambda one, other: one["order"].update(layout=other["order"]["layout"]), "The order"),
    ],
)
def test_the_audit_recounts_each_order(finished, tmp_path, command, change, fault):
    file = shutil.copytree(finished, tmp_path / "run") / "results-order.jsonl"
    orders = list(map(json.loads, file.read_text().splitlines()))
    change(*orders[:2])
    file.write_text("".join(json.dumps(each) + "\n" for each in orders))
    outcome = command("audit", file.parent)
    assert (
        outcome.status == 1 and f"Order {orders[0]['key']}" in outcome.err and fault in outcome.err
    )
