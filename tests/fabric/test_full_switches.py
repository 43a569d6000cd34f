"""A wiring whose switches are full gets an order, or a proof that it has none, or no verdict."""

from pathlib import Path

import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import SolverFault
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.laying import search
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.simulate.ordering import order_result
from tests.open_bugs import open_bug
from validation.quotes.cases import case, parsed
from validation.quotes.fronts import campaign_of

BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
QUOTE = BENCHMARKS / "16k-parts.yaml"
ODD_UP_AND_DOWN = Attached(200, 169), Upper(0, 200, 87, 49)
SPINES_NEARLY_FULL = Attached(200, 127), Upper(0, 200, 129, 67)
ONE_SIDE_LINK = (
    Attached(200, 128, dimensions=(Dimension("global", 200, 4, 1, 1),)),
    Upper(0, 200, 127, 64),
)


def ordered(genome, quote):
    return order_result(assemble(genome, quote), quote, Catalogue(quote))


@pytest.mark.parametrize("tiers", [ODD_UP_AND_DOWN, SPINES_NEARLY_FULL])
def test_a_full_leaf_s_odd_links_up_and_down_share_a_splitter(tiers):
    order = ordered(Genome(tiers), load_campaign(QUOTE))
    assert order.outcome == "scored" and order.cost < 1.01 * order.order.floor


def test_two_full_leaves_do_not_pass_one_lack_of_a_cage_to_and_fro():
    """Each GPU's two links share a cage, so only a chain of GPUs can mend two leaves."""
    leaves = Attached(400, 64, stride=2), Attached(400, 65, stride=2)
    spines = Upper(0, 400, 64, 65, planes=2), Upper(1, 400, 63, 63, planes=2)
    quote = load_campaign(BENCHMARKS / "teams/04-big-domains.yaml")
    order = ordered(Genome((*leaves, *spines)), quote)
    assert order.cost < 1.02 * order.order.floor


def test_one_switch_that_is_stated_alone_proves_that_there_is_no_order():
    order = ordered(Genome(ONE_SIDE_LINK), load_campaign(QUOTE))
    assert order.outcome == "failed" and "cannot seat every link" in order.reason


def test_a_search_that_gives_up_saves_no_verdict(monkeypatch):
    monkeypatch.setattr(search.Search, "_outfit", lambda *_: None)
    values, genome = case(1)
    with pytest.raises(SolverFault, match="though one may exist"):
        ordered(genome, parsed(values))


@open_bug("a-search-that-gave-up-barred-a-wiring", raises=SolverFault)
def test_a_wiring_that_only_shuffles_could_seat_gets_an_order_or_a_proof():
    leaves = Attached(200, 43, stride=2, dimensions=(Dimension("mesh", 200, 3, 2, 10),))
    assert ordered(Genome((leaves,)), parsed(campaign_of(810236, 30)))


def test_a_limit_on_power_that_no_order_can_keep_is_proved():
    values, genome = case(930185, rich=True)
    assert ordered(genome, parsed(values)).reason.endswith("over limits.max_watts (11,412)")


def test_an_order_over_a_limit_says_if_a_better_one_may_exist():
    values, genome = case(930919, rich=True)
    assert ordered(genome, parsed(values)).reason.endswith("in the best order that was found")
