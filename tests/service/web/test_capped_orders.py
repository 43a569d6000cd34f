"""With running costs, a filter on the order picks as the same limit does, by every way in."""

import csv
import json
import random

import pytest
from playwright.sync_api import expect

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.client import Client, Question, Saved
from fabricsearch.decision.capping import cap_of, name_for_vendors
from fabricsearch.fabric.assemble import assemble
from fabricsearch.prose import text
from tests.cli.support import command as command
from tests.cli.support import write_campaign
from tests.report import samples
from tests.report.browser import needs_chromium
from tests.service.web.test_bids import signed_in as signed_in
from tests.service.web.test_picks import get
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import cable_list
from tests.service.web.test_verdicts import page as page
from tests.service.web.test_verdicts import service as service

SAVING = 1000
"""The caps are so far under the order of the pick, which hot optics can save."""


def with_cool_optics(**limits):
    """They cost 50 more than the others, and save 89 of power."""
    file = json.loads(samples.campaign_text(evaluations=40, gpu_price=300_000))
    cables = file["hardware"]["cables"]
    cables += [
        own | {"name": f"cool-{own['gbps']}", "price": own["price"] + 50, "watts": 2}
        for own in cables
        if "watts" in own
    ]
    cables[:] = [own for own in cables if "watts" in own]
    file["hardware"]["price_per_watt"] = 10.5
    return file | {"limits": file.get("limits", {}) | limits}


@pytest.fixture(scope="module")
def campaign(service):
    campaign = service.client.submit(with_cool_optics())
    campaign.wait()
    return campaign


@pytest.fixture(scope="module")
def free(campaign):
    return campaign.pick().pick


@pytest.fixture(scope="module")
def most(free):
    return int(free.order_cost) - SAVING


def totals(result):
    return result.key, result.cost, result.order_cost


def ordered(file):
    rows = csv.DictReader(file.read_text(encoding="utf-8-sig").splitlines())
    return sum(float(row["total"]) for row in rows if row["kind"] in ("switch", "nic", "cable"))


def test_the_filter_picks_as_the_limit_does(service, campaign, free, most):
    file = with_cool_optics(max_order=most) | {"search": {"evaluations": 1}}
    limited = service.client.submit(file, reuse=campaign.id)
    limited.wait()
    answer = campaign.pick(max_order=most)
    assert answer.settled and totals(answer.pick) == totals(limited.pick().pick)
    assert answer.pick.key == free.key and answer.pick.order_cost <= most
    assert answer.notes[0] == campaign.pick().notes[0]
    assert float(campaign.bill(answer.pick).order_cost) == answer.pick.order_cost
    assert float(campaign.bill(free).order_cost) == free.order_cost
    served = get(service, campaign, "pick", max_order=most).json()
    assert served["settled"] and served["pick"]["order_cost"] == answer.pick.order_cost
    assert served["capped_copy"] == answer.capped_copy == campaign.pick(max_order=most).capped_copy


def test_a_cap_that_the_pick_keeps_or_that_nothing_can_makes_no_copy(campaign, free):
    loose, hopeless = (campaign.pick(max_order=n) for n in (free.order_cost + 1, 28))
    assert totals(loose.pick) == totals(free) and hopeless.pick is None
    assert loose.settled and not loose.capped_copy and not hopeless.capped_copy


def test_a_copy_does_not_search(service, campaign, most):
    """Under a cap that no wiring keeps, it would hunt for minutes."""
    copy = service.client.campaign(campaign.pick(max_order=most).capped_copy)
    assert copy.status().wirings
    assert not [each for each in copy.results("all") if each.spends and each.source == "search"]


def test_whoever_cannot_have_the_wirings_priced_again_is_told_so(service, campaign, most):
    team = campaign.status().team
    with Client(service.url, service.client.create_token(team, "viewer").secret) as viewer:
        answer = viewer.campaign(campaign.id).pick(max_order=most - 1)
    assert not answer.settled and "other parts may bring a better" in " ".join(answer.notes)


@pytest.mark.usefixtures("signed_in")
def test_the_commands_order_the_parts_that_keep_the_cap(campaign, free, most, command, tmp_path):
    said, out = command("shortlist", campaign.id, "--max-order", most), tmp_path / "bom.csv"
    pick = (answer := campaign.pick(max_order=most)).pick
    assert f"filters: {free.key[:8]}" in said.out and answer.capped_copy in said.err
    for which in (campaign.id, "recommended", "--max-order", most), (answer.capped_copy, pick.key):
        assert command("export", *which, "--format", "bom", "--out", out).status == 0
        assert ordered(out) == pytest.approx(pick.order_cost)


def test_a_what_if_keeps_the_cap_in_every_future(campaign, most):
    answer = campaign.whatif({"hardware": {"price_per_watt": 20}}, max_order=most)
    assert answer.settled and totals(answer.pick) == totals(campaign.pick(max_order=most).pick)
    [future] = answer.futures
    assert future.regret is not None and future.pick.order_cost <= most


def test_a_wiring_that_is_added_later_is_capped_too_and_archiving_keeps_the_answer(
    service, tmp_path
):
    campaign = service.client.submit(with_cool_optics() | {"search": {"evaluations": 1}})
    campaign.wait()
    most = int(campaign.pick().pick.order_cost) - SAVING
    first = campaign.pick(max_order=most).capped_copy
    added = campaign.score({"kind": "cables", "csv": cable_list(16, 2)})
    answer = campaign.pick(max_order=most)
    assert first and answer.capped_copy not in (first, None)
    left_out = service.client.campaign(answer.capped_copy).status().reuse
    assert added.key[:8] in left_out and "over limits.max_order" in left_out
    campaign.archive(tmp_path / "archive.zip")
    kept = campaign.pick(max_order=most)
    assert kept.settled and totals(kept.pick) == totals(answer.pick)
    assert not campaign.pick(max_order=most - 1).settled
    filed = Saved(tmp_path / "archive.zip").pick(max_order=most)
    assert filed.settled and totals(filed.pick) == totals(answer.pick)
    assert not Saved(tmp_path / "archive.zip").pick(max_order=most - 1).settled


def test_a_run_keeps_its_capped_copy_as_an_archive(command, tmp_path):
    file, run, out = tmp_path / "file.json", tmp_path / "run", tmp_path / "bom.csv"
    assert command("run", write_campaign(file, with_cool_optics()), "--out", run).status == 0
    most = int((free := Saved(run).pick().pick).order_cost) - SAVING
    which = run, "recommended", "--max-order", most
    assert command("export", *which, "--format", "bom", "--out", out).status == 0
    assert (
        command(
            "export", run, run / "recommended", *which[2:], "--format", "bom", "--out", out
        ).status
        == 0
    )
    (run / "store.sqlite").unlink()
    answer = Saved(run).pick(max_order=most)
    assert answer.settled and answer.capped_copy == str(run / f"max-order-{most}.zip")
    assert answer.pick.key == free.key and most >= answer.pick.order_cost
    assert ordered(out) == pytest.approx(answer.pick.order_cost)


@needs_chromium
def test_a_page_shows_and_exports_the_capped_parts(service, campaign, free, most, page, tmp_path):
    page.goto(f"{service.url}/#/campaigns/{campaign.id}")
    panel = page.locator(f".design[data-key='{free.key}']")
    expect(panel).to_contain_text("cool-")
    page.get_by_label("Largest order").fill(str(most := most - 500))
    expect(page.locator("#choice")).to_contain_text(f"an order of at most {most:,}")
    expect(page.locator("#choice h2:visible")).to_contain_text(f"filters: {free.key[:8]}")
    expect(panel).to_contain_text("optic-")
    with page.expect_download() as download:
        panel.locator("[data-export=bom]").click()
    assert ordered(download.value.path()) <= most
    page.get_by_label("Largest order").fill("")
    expect(panel).to_contain_text("cool-")
    expect(panel).not_to_contain_text("optic-")


@pytest.mark.parametrize("seed", range(5))
def test_a_copy_s_limit_admits_just_what_the_typed_figure_does(seed):
    dice = random.Random(seed)
    for order in (round(10 ** dice.uniform(0, 9), 2) for _ in range(200)):
        filters = Question.read(max_order=text.money(order)).filters
        [bound], cap = filters.bounds(), cap_of(filters)
        assert order <= cap and bound.keeps(cap) and not bound.keeps(cap + 0.01)
    assert cap_of(Question.read(max_order="1.3M").filters) == 1_300_000


def test_a_vendor_is_not_told_the_cap_that_release_0_8_0_put_in_a_name():
    campaign = parse_campaign(json.dumps(with_cool_optics()).encode())
    for name in "east: an order of at most 392,600", "east: an order of at most 1.571M":
        assert name_for_vendors(campaign.with_derived(name=name)) == "east"


@pytest.mark.parametrize("running", [{}, {"ownership": {"years": 5, "price_per_kwh": 0.2}}])
def test_a_wiring_that_keeps_the_cap_by_moving_fewer_cables_is_weighed(service, running):
    """Two spines can wait for the second phase, but the first order then loses its discount."""
    phases = [{"gpus": 128}, {"gpus": 256, "months": 24}]
    switch = {"name": "s32", "price": 13000, "watts": 550, "ports": {"400": 32, "200": 64}}
    cable = {"name": "optic", "gbps": 400, "max_m": 100, "price": 900, "price_per_m": 10}
    model = {"hidden": 1024, "layers": 4, "seq_len": 1024}
    file = running | {
        "name": "growing",
        "cluster": {"gpus": 256, "gpu_price": 30000, "switch_space_u": 0, "phases": phases},
        "hardware": {
            "switches": [switch | {"discounts": [{"from": 12, "off": 0.02}]}],
            "nics": [{"name": "1x400", "ports": 1, "gbps": 400, "price": 1700, "watts": 25}],
            "cables": [cable | {"watts": 18}],
        },
        "workloads": [{"name": "job", "model": model, "parallel": {}, "global_batch": 256}],
        "limits": {"any_to_any": True},
        "growth": {"price_per_move": 5, "discount_rate": 0.15},
        "search": {"evaluations": 60, "start_from_known": False},
    }
    campaign = service.client.submit(file)
    campaign.wait()
    free, unmoved = campaign.pick().pick, campaign.input().varied(growth={"max_moved_cables": 0})
    most = int(assemble(free.design, unmoved).bill.order) + 1
    assert most < free.order_cost
    answer = campaign.pick(max_order=most)
    assert answer.settled and answer.pick.key == free.key and answer.pick.order_cost <= most
