"""Every command and export agrees with the saved results, on a campaign that has everything."""

import csv
import io
import json
import re
from collections import Counter
from decimal import Decimal
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import get_args

import msgspec
import networkx as nx
import pytest
from python_calamine import CalamineWorkbook
from ruamel.yaml import YAML

from fabricsearch.cli.client.source import Source
from fabricsearch.client import InputError
from fabricsearch.decision.orders import Orders
from fabricsearch.prose import text
from fabricsearch.report.exports.options import ExportFormat
from fabricsearch.simulate.result import Result
from tests.cli.support import service_in
from tests.fabric.site_checker import FORMATS, check_exports

FILE = Path(__file__).with_name("everything.yaml")
STATED = YAML(typ="safe").load(FILE)
OFFERS = [offer["name"] for offer in STATED["offers"]]
SCORES = "key", "cost", "step_time_s", "resilience", "watts", "switches", "links", "phases"


@pytest.fixture(scope="module")
def campaign(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("all")) as service, pytest.MonkeyPatch.context() as env:
        env.setenv("FABRICSEARCH_SERVERS", service.url)
        env.setenv("FABRICSEARCH_TOKEN", service.admin_token)
        campaign = service.client.submit(FILE)
        assert campaign.wait().state == "done"
        yield campaign


@pytest.fixture
def saved(command, campaign):
    results = command("results", campaign.id, "--stage", "all", "--json").json
    for result in results:
        del result["cursor"]
    return {(result["stage"], result["key"]): result for result in results}


@pytest.fixture
def ordered(saved):
    """The same, with the totals of their wirings' orders where their costs were only floors."""

    def with_its_order(result):
        if not (result["may_cost_more"] and (order := saved.get(("order", result["key"])))):
            return result
        installed = order["order"]["installed"]
        paid = zip(result["phases"], order["order"]["paid"], installed, strict=True)
        names = "cost", "order_cost", "watts", "may_cost_more", "failure_rates"
        totals = {name: order[name] for name in names} | installed[-1]
        totals["phases"] = [phase | parts | {"cost": cost} for phase, cost, parts in paid]
        return result | totals | {"order": order["order"] | {"layout": ""}}

    return {name: with_its_order(result) for name, result in saved.items()}


def scores(result):
    return {name: result[name] for name in SCORES}


def rows(table):
    return list(csv.DictReader(io.StringIO(table)))


def total(lines):
    return float(sum(Decimal(line["total"]) for line in lines))


def count(lines, kind):
    used = (x for x in lines if x["kind"] == kind and x["status"] != "spare")
    return sum((Counter({x["name"]: int(x["quantity"])}) for x in used), Counter())


def test_the_file_and_the_stored_campaign_are_one_question(command, campaign, saved):
    stored, checked = campaign.input(), " ".join(command("check", FILE).out.split())
    assert stored.calibration and all(sentence in checked for sentence in stored.calibration)
    assert "Offer twin claims" in checked and "4 years of replaced parts" in checked
    for offer in OFFERS:
        built = command("evaluate", FILE, f"fat-tree@{offer}", "--json").json
        assert scores(built) == scores(saved["screen", built["key"]])


def test_the_status_and_the_fronts_are_those_of_the_results(command, campaign, saved, ordered):
    status = command("status", campaign.id, "--json").json
    assert +Counter(status["saved"] | status["also_saved"]) == Counter(s for s, _ in saved)
    assert command("wait", campaign.id, "--json").json == status
    assert [each["saved"] for each in command("list", "--json").json] == [status["saved"]]
    assert command("audit", campaign.id, "--rescore", "--json").json["ok"]
    for stage in "screen", "fine", "final":
        front = "front", campaign.id, "--stage", stage
        members, shown = command(*front, "--json").json["members"], command(*front).out
        assert members and members == [ordered[stage, member["key"]] for member in members]
        assert members == sorted(members, key=itemgetter("cost"))
        for member, row in zip(members, rows(command(*front, "--csv").out), strict=True):
            assert all(float(row[name]) == member[name] for name in SCORES[1:5])
            figures = text.money(member["cost"]), text.seconds(member["step_time_s"])
            assert re.search(".*".join([row["key"][:8], *figures]), shown)


def test_every_view_has_one_pick_with_its_final_scores(command, campaign, ordered, tmp_path):
    answer, listed = campaign.pick(), command("shortlist", campaign.id, "--json").json
    pick = answer.pick
    assert answer.settled and all(each["settled"] for each in listed)
    assert [each["result"] for each in listed] == [
        ordered["final", each.result.key] for each in answer.shortlist
    ]
    assert [each["result"]["key"] for each in listed if "recommended" in each["roles"]] == [
        pick.key
    ]
    assert [bid.best.key for bid in answer.offers] == [
        campaign.named(f"recommended@{bid.offer}").key for bid in answer.offers
    ]
    report = tmp_path / "r.html"
    assert command("report", campaign.id, "--out", report).status == 0
    page = json.loads(re.search(r'id="page"[^>]*>(.*?)</script>', report.read_text(), re.S)[1])
    assert page["settled"] and page["marks"][0]["key"] == page["finals"][0]["key"] == pick.key
    for stage, marks in ("fine", page["marks"]), ("final", page["finals"]):
        assert all(m[name] == ordered[stage, m["key"]][name] for m in marks for name in SCORES[:5])
    said = " ".join(command("shortlist", campaign.id).out.split())
    assert all(note in said for note in answer.notes)
    figures = [text.seconds(pick.step_time_s), *(text.money(p.cost) for p in (pick, *pick.phases))]
    assert all(figure in view for figure in figures for view in (said, page["parts"]["pick"]))


@pytest.mark.parametrize("offer", OFFERS)
def test_an_offer_s_best_is_explained_as_it_was_scored(
    command, campaign, saved, ordered, offer, tmp_path
):
    best = campaign.named(role := f"recommended@{offer}")
    assert best.design.offer == offer
    for stage in "screen", "fine", "final":
        for verb in "evaluate", "score":
            again = command(verb, campaign.id, role, "--stage", stage, "--json").json
            assert scores(again) == scores(ordered[stage, best.key]) and again["settled"]
    explained = command("explain", campaign.id, role, "--json").json
    assert scores(explained["result"]) == scores(ordered["screen", best.key])
    assert total(rows(explained["bom_csv"])) == best.cost
    assert command("compare", campaign.id, role, "cheapest", "--json").json[0] == explained
    assert best.resilience == min(phase.resilience for phase in best.phases)
    out = tmp_path / "vendor.html"
    assert command("report", campaign.id, "--no-prices", "--offer", offer, "--out", out).status == 0
    rivals = (key[:8] for (_, key), r in saved.items() if r["design"]["offer"] != offer)
    page = out.read_text()
    assert best.key[:8] in page and not any(s in page for s in (*rivals, text.money(best.cost)))


@pytest.mark.parametrize("offer", OFFERS)
def test_its_exports_are_of_one_wiring_and_one_bill(command, campaign, ordered, offer, tmp_path):
    def exported(format, *options):
        out = tmp_path / "".join([format, *options, suffixes.get(format, ".csv")])
        wrote = command("export", campaign.id, role, "--format", format, "--out", out, *options)
        assert wrote.status == 0 and f"costs {text.money(best.cost)}." in wrote.err
        return out

    best = campaign.named(role := f"recommended@{offer}")
    suffixes = {"order": ".xlsx", "netbox": ".zip", "dot": ".dot", "graphml": ".graphml"}
    paths = {format: exported(format) for format in get_args(ExportFormat)}
    files = {format: paths[format].read_text() for format in (*FORMATS, "moves", "simai")}
    hardware = STATED["hardware"] | STATED["offers"][OFFERS.index(offer)]["hardware"]
    check_exports(STATED | {"hardware": hardware}, files)

    bom, cables, bill = rows(files["bom"]), rows(files["cables"]), campaign.bill(role)
    assert total(bom) == float(bill.cost) == best.cost and len(cables) == best.links
    assert [(x["name"], Decimal(x["total"])) for x in bom] == [
        (x.name, x.total) for x in bill.lines
    ]
    assert count(bom, "switch").total() == best.switches
    assert count(bom, "cable") + count(bom, "fibre") == Counter(each["cable"] for each in cables)
    cages = {
        (c[f"{e}_module"], re.sub(r"s\d+$", "", c[f"{e}_label"])) for c in cables for e in "ab"
    }
    assert count(bom, "module") == Counter(module for module, _ in cages if module)
    assert len(rows(files["moves"])) == sum(phase.moved_cables for phase in best.phases)
    for number, phase in enumerate(best.phases, 1):
        of_phase = "--phase", str(number)
        lines = rows(exported("bom", *of_phase).read_text())
        assert total(line for line in lines if line["kind"] != "deferral") == phase.cost
        assert len(rows(exported("cables", *of_phase).read_text())) == phase.links
    summary = CalamineWorkbook.from_path(paths["order"]).get_sheet_by_name("Summary").to_python()
    [to_pay] = (row[1] for row in summary if row[0] == "To pay")
    unordered = "deferral", "move", "power", "replacement"
    assert to_pay == pytest.approx(total(x for x in bom if x["kind"] not in unordered))
    assert to_pay == pytest.approx(best.order_cost) == float(bill.order_cost)

    graph = nx.read_graphml(paths["graphml"], force_multigraph=True)
    assert Counter(map(frozenset, graph.edges())) == Counter(
        frozenset([cable["a"], cable["b"]]) for cable in cables
    )
    assert int(files["simai"].split()[3]) == best.switches
    for format in "cables", "dot", "graphml", "netbox":
        again = command("evaluate", campaign.id, f"{paths[format]}@{offer}", "--json").json
        assert scores(again) == scores(ordered["screen", best.key])


def test_the_client_takes_offers_and_typed_figures_as_the_commands_do(campaign):
    best = campaign.named("recommended@twin")
    assert campaign.design("recommended@twin") == campaign.design(f"{best.key}@twin") == best.design
    assert campaign.bill(f"{best.key[:8]}@twin").key == best.key
    with pytest.raises(InputError, match="saved under the offer twin"):
        campaign.bill(f"{best.key}@plain")
    typed = campaign.pick(gpu_price="20k", max_cost="300k")
    assert typed.pick and typed == campaign.pick(gpu_price=20_000, max_cost=300_000)
    with pytest.raises(InputError, match="is not a number"):
        campaign.pick(max_cost="plenty")


def test_json_says_when_a_pick_is_provisional(command, campaign, tmp_path):
    """This leaves the campaign running, so it comes last."""
    key = campaign.pick().pick.key
    campaign.extend(100_000)
    export = "--format", "bom", "--out", tmp_path / "bom.csv"
    for verb, *rest in ["evaluate"], ["explain"], ["score"], ["export", *export]:
        assert command(verb, campaign.id, "recommended", *rest, "--json").json["settled"] is False
    by_role, by_key = command("compare", campaign.id, "recommended", key, "--json").json
    assert by_role["settled"] is False and "settled" not in by_key
    assert {each["settled"] for each in command("shortlist", campaign.id, "--json").json} == {False}
    printed = command("score", campaign.id, "recommended", "--json").out
    assert msgspec.json.decode(printed, type=Result) in Orders(campaign.orders()).payable(
        campaign.results("screen")
    )


def test_an_outage_is_the_same_by_every_way_of_asking(command, campaign):
    pick = campaign.pick().pick
    down = ["trunks:10%" if pick.oversubscription else "links:1%", "rack:A-row01-rack01"]
    asked = "--down", down[0], "--down", down[1], "--json"
    answer = json.loads(msgspec.json.encode(campaign.outage(down, pick)))
    assert answer["gpus_cut_off"] >= 16
    assert command("evaluate", campaign.id, pick.key, *asked).json == answer
    assert Source._outage(campaign, down, pick, "screen") == campaign.outage(",".join(down))
    explained = command("explain", campaign.id, pick.key, *asked).json
    assert explained["outage"] == answer
    assert explained["worst_pairs"] == json.loads(msgspec.json.encode(campaign.worst_pairs()))
    for ask in campaign.outage, partial(Source.outage, campaign):
        with pytest.raises(InputError, match="the nearest are leaf001"):
            ask("leaf1")
