"""The order and the running cost are counted apart, and each has its own limit."""

import json
import re

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision import capping
from fabricsearch.decision.capping import Caps, over_the_cap
from fabricsearch.decision.downtime import downtime
from fabricsearch.decision.filters import Filters
from fabricsearch.decision.offers import bids
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.reprice import Repricer
from fabricsearch.report.recommendation import bill_of_materials
from fabricsearch.simulate.ordering import order_result
from tests.report.test_cuts import GENOME, campaign, cuts_of, offer, priced
from validation.quotes.cases import case, parsed

OWNERSHIP = {"years": 5, "price_per_kwh": 0.1, "pue": 1.25}
DESIGN = replace(GENOME, offer="a")
ORDER, POWER = 688_000, 256 * 9 * 5 * 8.76 * 0.1 * 1.25
REPLACED = 5 * (12 * 20_000 * 0.0061 + 256 * 1000 * (0.0068 + 2 * 0.004))


def test_a_bill_worked_by_hand():
    [result] = priced(question := campaign(offer("a", 1), ownership=OWNERSHIP))
    assert (result.order_cost, result.cost) == (ORDER, pytest.approx(ORDER + POWER + REPLACED))
    bill = bill_of_materials(question, replace(result, phases=()), [])
    apart = [sum(x.total for x in bill.lines if x.kind == k) for k in ("power", "replacement")]
    assert [*map(float, apart)] == pytest.approx([POWER, REPLACED])
    assert (bill.order_cost, float(bill.cost)) == (ORDER, result.cost)


def test_a_price_per_watt_adds_to_that_and_is_no_part_of_the_order():
    more = {"hardware": {"price_per_watt": 2}}
    [alone], [both] = (
        priced(campaign(offer("a", 1), **more, ownership=o)) for o in (None, OWNERSHIP)
    )
    assert alone.order_cost == both.order_cost == ORDER and alone.cost == ORDER + 2 * 256 * 9
    assert both.cost == pytest.approx(alone.cost + POWER + REPLACED)
    assert assemble(DESIGN, campaign(offer("a", 1))).bill.order_cost is None


def with_a_cool_cable(**limits):
    """It costs 10 more than the other, and saves 49 of power."""
    quote = offer("a", 1)
    quote["hardware"]["cables"].append({"name": "cool", "gbps": 400, "max_m": 100, "price": 1010})
    return campaign(quote, ownership=OWNERSHIP, limits=limits).for_offer()


def test_a_limit_on_the_order_buys_parts_that_cost_more_to_run():
    free = assemble(DESIGN, with_a_cool_cable()).bill
    assert (free.order_cost, free.watts) == (ORDER + 2560, 0)
    capped = with_a_cool_cable(max_order=ORDER + 1280)
    [result] = priced(capped)
    assert (result.order_cost, result.watts) == (ORDER + 1280, 128 * 9) and result.cost > free.cost
    assert bill_of_materials(capped, replace(result, phases=()), []).order_cost == ORDER + 1280
    assert Repricer(with_a_cool_cable(), capped).price(free.needs, free.may_cost_more) is None
    with pytest.raises(Unbuildable, match=r"of 688,000, over limits.max_order \(687,999\)"):
        assemble(DESIGN, with_a_cool_cable(max_order=ORDER - 1))


@pytest.mark.parametrize("seed", [2, 14])
def test_a_refusal_quotes_the_smallest_order_and_not_the_usual_one(seed):
    """The price is refused first. Just over that figure, the order's whole parts are."""
    values, genome = case(seed, rich=True)
    values |= {"ownership": {"years": 8, "price_per_kwh": 0.6}}

    def ordered(most):
        limits = {k: v for k, v in values["limits"].items() if k not in ("max_cost", "max_watts")}
        quote = parsed(values | {"limits": limits | {"max_order": most}})
        return order_result(assemble(genome, quote), quote, Catalogue(quote))

    def quoted(reason):
        return float(re.search(r"an order of ([\d,.]+), over", reason)[1].replace(",", ""))

    with pytest.raises(Unbuildable) as refusal:
        ordered(1)
    least = quoted(ordered(quoted(str(refusal.value)) + 1).reason)
    assert least < ordered(None).order_cost - 1000
    assert ordered(least + 1).order_cost == least and quoted(ordered(least - 1).reason) == least


def test_a_filter_on_the_order_admits_a_wiring_that_the_same_limit_would():
    campaign, filters = with_a_cool_cable(), Filters(max_order=ORDER + 1280)
    assert over_the_cap(points(priced(campaign)), filters, caps := Caps(filters.max_order)) == 1
    [point] = points(priced(capping.capped(campaign, filters)))
    assert filters.admits(point) and not over_the_cap([point], filters, caps)


def test_a_cut_lowers_the_order_and_the_replacements_but_not_the_power():
    discounts = [{"from": 600_000, "off": 0.1}]
    own = campaign(offer("a", 1, discounts), ownership=OWNERSHIP)
    cuts = cuts_of(own)
    for cut in -0.25, 0.1, 0.5:
        [after] = priced(campaign(offer("a", 1 - cut, discounts), ownership=OWNERSHIP))
        assert cuts.cost_after(cut) == pytest.approx(after.cost, abs=0.1)


def test_a_loser_must_also_cut_its_order_to_within_the_filter():
    hot, cool = offer("hot", 1), offer("cool", 1.25)
    hot["hardware"]["cables"][0]["watts"] = 200
    question = campaign(hot, cool, ownership=OWNERSHIP)
    ranking = Ranking(question, points(priced(question)))
    assert bids(ranking)[0].offer == "cool"
    winner, loser = bids(ranking, Filters(max_order=1.125 * ORDER))
    assert (winner.offer, loser.cut) == ("hot", pytest.approx(0.1))


@pytest.mark.parametrize(
    ("kind", "rate", "stops"),
    [("switches", 0.1061, 12 * 0.1), ("cables", 0.1148, 128 * 0.1), ("nics", 0.1, 128 * 0.1)],
)
def test_a_parts_own_rate_counts_in_the_time_lost(kind, rate, stops):
    (quote := offer("a", 1))["hardware"][kind][0]["failures_per_year"] = rate
    usual, own = (downtime(*priced(q), q) for q in (campaign(offer("a", 1)), campaign(quote)))
    assert own.stops - usual.stops == pytest.approx(stops)


@pytest.mark.parametrize(
    ("ownership", "message"),
    [
        ({"price_per_kwh": 0.1}, "ownership.years: is missing"),
        (OWNERSHIP | {"pue": 0.9}, "ownership.pue: must be at least 1"),
        (OWNERSHIP | {"price_per_kwh": 1e-8}, "price_per_kwh: a watt's price would be counted as"),
        (OWNERSHIP | {"price_per_kwh": 1000}, "price_per_kwh: makes a watt cost 54,750"),
    ],
)
def test_a_mistake_names_its_line(ownership, message):
    values = campaign(offer("a", 1)).model_dump(mode="json") | {"ownership": ownership}
    with pytest.raises(InputError, match=rf"quote:\d+: .*{message}"):
        parse_campaign(json.dumps(values, indent=1).encode(), "quote")
