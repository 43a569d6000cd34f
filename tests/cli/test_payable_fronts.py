"""Every view goes by orders, on a quote whose prices are far below them or cannot be ordered."""

import json
from collections import Counter

import msgspec
import pytest

from fabricsearch.cli.client.files import write_zip
from fabricsearch.client import Saved
from fabricsearch.prose import text
from tests.cli.support import service_in
from validation.history.load.inputs import make_spec
from validation.quotes import fronts

pytestmark = pytest.mark.xdist_group("payable fronts")


def shuffled(most_cost):
    spec = make_spec("shuffled", 60, feature="shuffles")
    spec["cluster"]["gpu_price"], spec["limits"]["max_cost"] = 3000, most_cost
    return spec


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("payable")) as running:
        yield running


@pytest.fixture
def served(service, monkeypatch):
    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)


@pytest.fixture(scope="module")
def campaign(service):
    (submitted := service.client.submit(shuffled(220_000))).wait()
    return submitted


def test_the_front_is_that_of_ordering_every_rechecked_wiring(service, tmp_path):
    counts = Counter()
    assert not list(fronts.on_a_service(service.client, shuffled(220_000), tmp_path, counts))
    assert counts["quotes whose front by prices has other members"] and counts["failed orders"]


@pytest.mark.parametrize("seed", [810_000])
def test_so_is_that_of_a_random_quote(service, tmp_path, seed):
    values = fronts.campaign_of(seed, 30)
    assert not list(fronts.on_a_service(service.client, values, tmp_path, Counter()))


def test_so_is_that_of_a_folder(tmp_path):
    assert not list(fronts.in_a_folder(shuffled(220_000), tmp_path, workers=2))


def test_a_past_front_has_the_orders_of_its_own_prefix(campaign, tmp_path):
    cursors = [cursor for _, cursor in campaign.stream("order")]
    files = Saved(written(campaign, tmp_path))
    for cursor in cursors[:: len(cursors) // 5]:
        for stage in ("screen", "fine"):
            assert campaign.front(stage, cursor) == files.front(stage, cursor)
    assert any(each.may_cost_more for each in campaign.front("screen", cursors[0]).members)


def written(campaign, folder):
    write_zip(campaign, campaign.status(), folder / "copy.zip")
    return folder / "copy.zip"


def order_until_dear(campaign, results):
    """Return the first result whose order costs 10% more than its price, and that order's cost.

    Which wirings a search orders and re-checks depends on timing, so no test can wait for one.
    """
    for result in (each for each in results if each.cost):
        campaign.save_order(result.key)
        orders = {each.key: each.cost for each in campaign.orders() if each.order}
        if orders.get(result.key, 0) > 1.1 * result.cost:
            return result, orders[result.key]
    raise AssertionError("no order is dear")


def test_evaluate_gives_the_order_s_cost_by_key_and_by_file(campaign, served, command, tmp_path):
    scored = [*campaign.results("fine"), *campaign.results("screen")]
    dearest, cost = order_until_dear(campaign, scored)
    assert campaign.score(dearest.design, "fine").outcome == "scored"
    (file := tmp_path / "design.json").write_bytes(msgspec.json.encode(dearest.design))
    for design in dearest.key, file:
        shown = command("evaluate", campaign.id, design, "--json").json
        assert (shown["cost"], shown["may_cost_more"]) == (cost, False)
    assert text.money(cost) in command("explain", campaign.id, file).out


def test_evaluate_gives_it_for_another_campaign_s_key_too(service, campaign, served, command):
    again = shuffled(220_001) | {"search": {"evaluations": 1}}
    (quote := service.client.submit(again, reuse=campaign.id)).wait()
    scored = [*quote.results("fine"), *quote.results("screen")]
    dearest, cost = order_until_dear(quote, (each for each in scored if each.source == "reused"))
    assert quote.score(dearest.design, "fine").outcome == "scored"
    shown = command("evaluate", quote.id, f"{campaign.id}/{dearest.key}", "--json").json
    assert shown["cost"] == cost > dearest.cost


def test_a_verdict_says_that_a_proposal_cannot_be_bought_and_favours_no_such_wiring(
    campaign, served, command, tmp_path
):
    refused = [each for each in campaign.orders() if each.outcome == "failed"]
    (file := tmp_path / "design.json").write_bytes(msgspec.json.encode(refused[0].design))
    said = " ".join(command("score", campaign.id, file, "--stage", "fine").out.split())
    assert "It cannot be bought" in said and "Nothing found so far beats it" not in said
    for verb in "score", "evaluate":
        assert command(verb, campaign.id, file, "--json").json["no_order"] == refused[0].reason
    contest = campaign.overview().contest()
    assert not {point.key for point in contest.front} & {each.key for each in refused}


def test_a_wiring_that_a_user_scores_later_is_ordered_too(service):
    spec = shuffled(400_000) | {"search": {"evaluations": 1, "start_from_known": False}}
    (small := service.client.submit(spec)).wait()
    result = small.score("rail-optimized")
    assert result.may_cost_more and small.saved_order(result.key)
    assert not any(member.may_cost_more for member in small.front("screen").members)


def test_archiving_keeps_every_pick_and_every_finalist(service, served, command, tmp_path):
    (own := service.client.submit(shuffled(300_000))).wait()
    members, finalists = own.front().members, list(own.results("final"))
    by_orders = {each.key for each in Saved(written(own, tmp_path)).contenders()}
    own.archive(tmp_path / "archive.zip")
    assert {each.key for each in own.contenders()} == by_orders
    assert all(own.named(each.key).key == each.key for each in finalists)
    assert "ask its archive's file" in command("explain", own.id, "f" * 32).err
    assert json.loads(command("front", own.id, "--json").out)["members"] == [
        json.loads(msgspec.json.encode(member)) for member in members
    ]


def test_a_key_names_its_scores_though_its_order_was_saved_later(campaign):
    last = {each.key: each.stage for each in campaign.results("all")}
    unordered = [key for key, stage in last.items() if stage in ("bound", "screen")][:2]
    assert all(map(campaign.save_order, unordered))
    keys = [key for key, stage in last.items() if stage == "order"] + unordered
    assert keys and all(campaign.named(key).step_time_s for key in keys)
