"""A switch's cages need not be equally full."""

import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from tests.fabric.campaigns import campaign, order_cost
from tests.fabric.test_assemblies import cost, exported, fibre, module, nic, quantities

SMALL = {"name": "small", "price": 19_000, "ports": {400: 64, 200: 128}, "cages": 32}
LARGE = {"name": "large", "price": 37_000, "ports": {400: 128}, "cages": 64}
TWIN = module("twin", ["small"], {400: 2}, price=1400)


def quote(switches=(SMALL,), modules=(), gbps=400, single=True):
    fits = [each["name"] for each in switches]
    hardware = {"switches": switches, "nics": [nic(1, gbps, price=1500)]}
    hardware["cables"] = [{"name": "dac", "gbps": gbps, "max_m": 2, "price": 100}]
    hardware["modules"] = [module("single", fits, {400: 1}, price=500)] * single + [*modules]
    hardware["fibres"] = [fibre(30, price=50)]
    return campaign(128, cluster={"servers_per_rack": 4, "rack_pitch_m": 1.2}, hardware=hardware)


def leaf_spine(uplinks=8, gbps=400):
    return Genome((Attached(gbps, 32), Upper(0, 400, uplinks, 4)))


@pytest.mark.parametrize("more", [{}, {"switches": (SMALL, LARGE)}, {"modules": [TWIN]}])
def test_twin_cables_leave_cages_for_single_modules(more):
    bom, _ = exported(quote(**more), leaf_spine())
    assert cost(bom) == 8 * 19_000 + 128 * 1600 + 32 * 1050


def test_one_speed_leaves_cages_for_another():
    assert quantities(exported(quote(gbps=200), leaf_spine(24, 200))[0])["single"] == 192


def test_free_cages_stand_in_for_a_missing_shuffle():
    modules = [TWIN | {"connectors": 1}]
    bom, _ = exported(quote(modules=modules, single=False), leaf_spine(4))
    assert quantities(bom)["twin"] == 2 * 16


def test_a_lack_of_cages_is_not_blamed_on_reach():
    assert assemble(leaf_spine(16), quote())
    with pytest.raises(Unbuildable, match="too few cages") as refusal:
        assemble(leaf_spine(20), quote())
    assert refusal.value.limit == "switch_ports"


def test_dear_twins_are_bought_only_for_the_cages_that_lack():
    """A leaf's 20 uplinks fit its 16 free cages as 12 singles and 4 twins."""
    assert quantities(exported(quote(modules=[TWIN]), leaf_spine(20))[0])["twin"] == 16


@pytest.mark.parametrize("price", [900, 1400])
@pytest.mark.parametrize("uplinks", [12, 20, 24, 28])
def test_each_switch_has_the_cheapest_singles_and_twins_that_fit(uplinks, price):
    def least(links, cages):
        twins = range(max(0, links - cages), links // 2 + 1)
        return min(price * n + 500 * (links - 2 * n) for n in twins)

    bom, _ = exported(quote(modules=[TWIN | {"price": price}]), leaf_spine(uplinks))
    others = 8 * 19_000 + 128 * 1600 + 4 * uplinks * 50
    assert cost(bom) == others + 4 * least(uplinks, 16) + 4 * least(uplinks, 32)


def test_an_odd_link_takes_a_single_beside_cheap_twins():
    genome = Genome((Attached(400, 32), Upper(0, 400, 5, 1)))
    bought = quantities(exported(quote(modules=[TWIN | {"price": 900}]), genome)[0])
    assert (bought["twin"], bought["single"]) == (4 * 2 + 10, 4)


def test_a_cable_that_beats_twins_for_all_does_not_hide_the_few_that_would_do():
    """A link costs 1,130 with few twins, and 1,250 with twins in the leaves."""
    few = quote(modules=[TWIN])
    aoc = few.hardware.cables[0].model_copy(update={"name": "aoc", "max_m": 30, "price": 1200})
    hardware = few.hardware.model_copy(update={"cables": (*few.hardware.cables, aoc)})
    more = few.model_copy(update={"hardware": hardware})
    assert order_cost(leaf_spine(20), more) <= order_cost(leaf_spine(20), few)
