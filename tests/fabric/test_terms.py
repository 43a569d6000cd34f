"""Discounts, spares and extras steer the choice of parts."""

import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from tests.fabric.test_assemblies import superpod


def cost(change):
    return named_baseline("rail-optimized", superpod(change)).candidate.bill.cost


@pytest.mark.parametrize(
    ("kind", "terms"),
    [
        ("switches", {"price": 40_000, "discounts": [{"off": 0.5}]}),
        ("switches", {"price": 40_000, "discounts": [{"from": 48, "off": 0.5}]}),
        ("switches", {"price": 40_000, "discounts": [{"from": 49, "off": 0.5}]}),
        ("switches", {"price": 29_000, "spares": 0.25}),
        ("modules", {"price": 1200, "discounts": [{"from": 1536, "off": 0.3}]}),
        ("modules", {"price": 1200, "discounts": [{"off": 0.1}, {"from": 1537, "off": 0.3}]}),
        ("fibres", {"price": 120, "discounts": [{"off": 0.2}, {"from": 9999, "off": 0.3}]}),
    ],
)
def test_of_two_like_parts_the_one_that_is_cheaper_on_its_terms_is_bought(kind, terms):
    def both(hardware):
        hardware[kind].append(hardware[kind][0] | terms | {"name": "other", "sku": "other"})
        hardware["modules"][0]["fits"] += ["other"] * (kind == "switches")

    alone = cost(lambda hardware: None), cost(lambda hardware: hardware[kind][0].update(terms))
    assert cost(both) == min(alone)


@pytest.mark.parametrize(("per", "price"), [("switch", 2000), ("port", 30)])
def test_a_cheap_switch_with_a_dear_licence_is_not_bought(per, price):
    def change(hardware):
        other = {"name": "other", "sku": "other", "price": 29_000}
        hardware["switches"].append(hardware["switches"][0] | other)
        hardware["modules"][0]["fits"] += ["other"]
        hardware["extras"] = [{"name": "licence", "per": per, "fits": ["other"], "price": price}]

    assert cost(change) == 3_688_000


def test_a_dearer_switch_is_bought_if_the_cheapest_lacks_a_fibre():
    def change(hardware):
        other = {"name": "other", "sku": "other", "price": 1}
        hardware["switches"].append(hardware["switches"][0] | other)
        needs_splitter = {"fits": ["other"], "connectors": 1}
        hardware["modules"].append(hardware["modules"][0] | other | needs_splitter)

    campaign, design = superpod(change), named_baseline("rail-optimized", superpod()).candidate[0]
    assert assemble(design, campaign).bill.cost == 3_688_000
