"""Prices are exact floors, and orders have an assembly for every leg."""

from collections import Counter
from fractions import Fraction
from random import Random

import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable, Undecided
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS
from fabricsearch.fabric.pricing.programme import Programme
from tests.fabric.campaigns import campaign, growing, switch
from tests.fabric.test_assemblies import fibre, module, nic
from tests.open_bugs import open_bug
from validation.quotes.cases import case, parsed, without_each_line
from validation.quotes.properties import checked_order, cost_of, price_of

LEAF_SPINE = Genome((Attached(400, 32), Upper(0, 400, 32, 4)))
DEARER = open_bug("some-orders-are-dearer-than-0-7-0-s")


def bought(design, quote):
    items = (item for own in checked_order(design, quote).items for item in own)
    return sum((Counter({item.part.name: item.quantity}) for item in items), Counter())


@pytest.mark.parametrize(("ends", "shuffles"), [((4, 4), 4), ((2, 4), 4), ((2, 2), 8)])
def test_a_gpu_that_uses_half_of_its_optic_still_takes_a_whole_leg(ends, shuffles):
    hardware = {
        "switches": [{"name": "sw", "price": 20_000, "ports": {200: 64}, "cages": 16}],
        "nics": [nic(4, 200)],
        "cables": [],
        "modules": [module("dr4", ["sw", "host"], {200: 4}, connectors=1)],
        "fibres": [fibre(50), shuffle := fibre(50, price=650, ends=ends)],
    }
    two_lanes = Genome((Attached(200, 16, copies=2),))
    assert bought(two_lanes, campaign(16, hardware=hardware))[shuffle["sku"]] == shuffles


@pytest.mark.parametrize("more", [[], [fibre(30, price=600, ends=(2, 2))]])
def test_links_between_the_same_two_cages_share_a_straight_fibre(more):
    hardware = {
        "switches": [{"name": "sw", "price": 20_000, "ports": {400: 64}, "cages": 32}],
        "nics": [nic(1, 400, price=1500)],
        "cables": [],
        "modules": [
            module("dr8", ["sw"], {400: 2}, connectors=1, price=900),
            module("dr4", ["host"], {400: 1}, price=500),
        ],
        "fibres": [fibre(30, price=100), fibre(30, price=150, ends=(1, 2)), *more],
    }
    built = named_baseline("rail-optimized", quote := campaign(256, hardware=hardware)).candidate
    by_hand = {"sw": 12, "nic": 256, "dr4": 256, "dr8": 384, "smf-30-1x2": 128, "smf-30-1x1": 128}
    assert bought(built, quote) == by_hand and built.bill.cost == 1_129_600


def test_the_odd_link_of_a_trunk_is_priced_alone_whichever_fibres_are_on_offer():
    modules = [module("dr8", ["sw"], {400: 2}, connectors=1), module("dr4", ["host"], {400: 1})]
    fibres = [fibre(30), fibre(50) | {"discounts": [{"off": 0.01}]}, fibre(30, ends=(1, 2))]
    hardware = {"nics": [nic(1, 400)], "cables": [], "modules": modules, "fibres": fibres}
    threes = Genome((Attached(400, 32), Upper(0, 400, 6, 2)))
    quote = campaign(128, hardware=hardware | {"switches": [switch(64) | {"cages": 32}]})
    built = assemble(threes, quote)
    assert checked_order(built, quote).cost == built.bill.cost * MONEY_UNITS


def test_only_the_switches_that_need_a_dear_model_get_it():
    """One row's leaves are near the spines, and only the dear model takes optics."""
    hardware = {
        "switches": [switch(64, "copper", 10_000), switch(64, "optical", 20_000)],
        "nics": [nic(1, 400)],
        "cables": [{"name": "dac", "gbps": 400, "max_m": 5, "price": 100}],
        "modules": [module("dr4", ["optical"], {400: 1})],
        "fibres": [fibre()],
    }
    quote = campaign(256, cluster={"racks_per_row": 4, "row_pitch_m": 20}, hardware=hardware)
    order = checked_order(LEAF_SPINE, quote)
    assert Counter(order.switches[:8]) == {"copper": 4, "optical": 4} and order.is_optimal


def test_built_in_optics_count_once_for_each_cage_as_pluggable_ones_do():
    def optics(**more):
        modules = [module("own", ["host"], {400: 1}), module("twin", ["sw"], {400: 2}, **more)]
        hardware = {"nics": [nic(1, 400)], "cables": [], "modules": modules, "fibres": [fibre()]}
        hardware["switches"] = [switch(64) | {"cages": 32}]
        return assemble(LEAF_SPINE, campaign(256, hardware=hardware)).bill.optics

    assert optics(built_in=True, price=0) == optics() == (256, 384, 0)


@pytest.mark.parametrize("seed", [600035, 600155])
def test_a_wiring_whose_priced_switches_lack_cages_gets_others(seed):
    """The second one's racks have power for those only in another placing."""
    values, genome = case(seed, rich=True)
    assert checked_order(genome, parsed(values)).cost > price_of(values, genome) * MONEY_UNITS


def test_an_order_far_above_its_price_tries_racks_for_another_model():
    """The priced switches lack cages, and their racks have room only for a dear, low model."""
    values, genome = case(901414, rich=True)
    assert checked_order(genome, parsed(values)).cost <= 928_788 * MONEY_UNITS


def test_a_short_link_may_take_a_long_shuffle_that_a_later_phase_fills():
    values, genome = case(900544, rich=True)
    less = dict(without_each_line(values))["mmf-2x2-5m"]
    assert price_of(values, genome) <= price_of(less, genome)


def test_a_nic_that_two_gpus_share_leaves_them_free_to_take_unlike_others():
    values, genome = case(900635, rich=True)
    less = dict(without_each_line(values))["paired"]
    assert price_of(values, genome) <= price_of(less, genome)


def test_an_unused_card_does_not_raise_the_price_of_neighbours_with_many_sets():
    values, genome = case(900900, rich=True)
    less = dict(without_each_line(values))["nic0"]
    assert price_of(values, genome) <= price_of(less, genome)


def test_a_straight_fibre_does_not_hide_the_legs_of_a_cheap_long_shuffle():
    values, genome = case(930582, rich=True)
    less = dict(without_each_line(values))["mmf-1x1-5m"]
    assert price_of(values, genome) <= price_of(less, genome)


def test_a_straight_fibre_does_not_raise_the_price_of_phases():
    values, genome = case(931205, rich=True)
    less = dict(without_each_line(values))["mmf-1x1-8m"]
    assert price_of(values, genome) <= price_of(less, genome)


def test_a_large_exact_programme_comes_to_an_end():
    """With bounds on its variables, the solver never came back to be interrupted."""
    values, genome = case(902274, rich=True)
    assert checked_order(genome, parsed(values)).is_optimal


def test_hosts_with_no_twins_share_wide_shuffles():
    """Four in a square of rows and rails fill one."""
    values, genome = case(600077, rich=True)
    assert checked_order(genome, parsed(values)).is_optimal


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bugs/shuffles-can-leave-a-wide-gap")
def test_an_order_of_full_switches_is_near_its_price():
    values, genome = case(900020, rich=True)
    order = checked_order(genome, parsed(values))
    assert order.cost <= 1.005 * price_of(values, genome) * MONEY_UNITS


@pytest.mark.parametrize("seed", [800027, 600190])
def test_no_price_counts_on_a_model_that_lacks_the_cages(seed):
    values, genome = case(seed, rich=True)
    order = checked_order(genome, parsed(values))
    assert order.cost <= 1.005 * min(order.floor, price_of(values, genome) * MONEY_UNITS)


@pytest.mark.parametrize("cages", [6, 7, 8])
def test_a_host_with_no_twin_leaves_a_lane_dark_at_each_of_its_leaves(cages):
    """Each leaf has 12 links in 4 sets of 3 twins. A connector holds 2, so it needs 8."""
    optics = [module("dr4", ["sw", "host"], {200: 2}, connectors=1)]
    fibres = [fibre() | {"name": f"{n}x2", "ends": [n, 2]} for n in (1, 2)]
    hardware = {"nics": [nic(2, 200)], "cables": [], "modules": optics, "fibres": fibres}
    hardware["switches"] = [switch(64) | {"ports": {200: 2 * cages}, "cages": cages}]
    rows = [f"gpu{n},{leaf},200" for n in range(48) for leaf in (f"a{n // 12}", f"b{n % 4}")]
    design = CableList("\n".join(["a,b,gbps", *rows]))
    quote = campaign(48, cluster={"port_pairing": "best"}, hardware=hardware)
    if cages < 8:
        with pytest.raises(Unbuildable, match=f"too few cages, by {8 - cages}"):
            assemble(design, quote)
    else:
        assert checked_order(design, quote).is_optimal


def test_the_links_of_a_host_s_connector_stay_in_one_shuffle():
    """The answer narrows some of the leaves' connectors. The checker must pass the order."""
    values, genome = case(910121, rich=True)
    assert checked_order(genome, parsed(values)).cost >= price_of(values, genome) * MONEY_UNITS


def test_a_wiring_whose_switches_cannot_lend_each_other_cages_has_no_price():
    """Only cables go two to a cage, and the last row's switches have ten links beyond those."""
    hardware = {"switches": [switch(32) | {"cages": 16}], "nics": [nic(1, 400)]}
    hardware |= {"cables": [{"name": "aec", "gbps": 400, "max_m": 6, "price": 700}]}
    hardware |= {"modules": [module("sr", ["sw", "host"], {400: 1})], "fibres": [fibre()]}
    floor = {"servers_per_rack": 2, "racks_per_row": 3, "switch_space_u": 0}
    mesh = Genome((Attached(400, 8, dimensions=(Dimension("mesh", 400, 16, 1, 1),)),))
    with pytest.raises(Unbuildable, match="23 x 400G has too few cages, by 1"):
        assemble(mesh, campaign(128, cluster=floor, hardware=hardware))


def test_shuffles_share_their_legs_at_the_switches_that_are_full():
    """Two hosts share a leg at either of their leaves, and only one of those lacks cages."""
    values, genome = case(901754, rich=True)
    assert (
        checked_order(genome, parsed(values)).cost <= 1.07 * price_of(values, genome) * MONEY_UNITS
    )


def test_no_added_line_raises_a_price_by_another_placing():
    values, genome = case(930549, rich=True)
    less = dict(without_each_line(values))["mmf1"]
    assert price_of(values, genome) <= price_of(less, genome)


def test_a_placing_is_kept_if_its_price_only_swaps_the_models_of_like_switches():
    values, genome = case(900360, rich=True)
    less = dict(without_each_line(values))["nic2"]
    assert (price := price_of(values, genome)) <= price_of(less, genome)
    assert checked_order(genome, parsed(values)).cost <= 1.005 * price * MONEY_UNITS


@pytest.mark.parametrize(
    ("seed", "earlier"),
    [
        (931914, 1_545_889.14),
        (931737, 419_959.52),
        (930026, 943_955.96),
        pytest.param(930325, 1_898_928.3, marks=DEARER),
        pytest.param(931554, 1_818_037.81, marks=DEARER),
        pytest.param(930105, 300_299.6, marks=DEARER),
    ],
)
def test_no_order_is_dearer_than_that_of_0_7_0(seed, earlier):
    assert cost_of(*case(seed, rich=True)) <= earlier


def test_a_wiring_has_an_order_unless_it_is_proved_that_it_cannot():
    values, genome = case(930319, rich=True)
    with pytest.raises(Unbuildable, match="cannot seat every link") as refused:
        checked_order(genome, parsed(values))
    assert not isinstance(refused.value, Undecided)


def test_the_odd_one_of_three_twins_is_priced_with_a_splitter():
    optics = [module("dr4", ["sw", "host"], {200: 2}, connectors=1)]
    fibres = [fibre() | {"name": f"{n}x2", "ends": [n, 2], "price": 90 * n} for n in (1, 2)]
    hardware = {"nics": [nic(2, 200)], "cables": [], "modules": optics, "fibres": fibres}
    hardware["switches"] = [switch(64) | {"ports": {200: 64}, "cages": 32}]
    quote = campaign(48, cluster={"port_pairing": "best"}, hardware=hardware)
    built = assemble(Genome((Attached(200, 48), Attached(200, 3))), quote)
    order = checked_order(built, quote)
    assert order.cost == built.bill.cost * MONEY_UNITS
    assert {item.part.name: item.quantity for item in order.items[0]}["1x2"] == 16


@pytest.mark.parametrize(("seed", "less"), [(800499, "smf2"), (800215, None), (800004, None)])
def test_no_order_costs_less_than_its_price(seed, less):
    """Each plugs a shuffle's leg into a module of one lane."""
    values, genome = case(seed, rich=True)
    values = dict(without_each_line(values)).get(less, values)
    assert checked_order(genome, parsed(values)).cost >= price_of(values, genome) * MONEY_UNITS


def with_hot_switches(kw):
    """Four racks hold its twelve switches only if most are the dear, cool model."""
    switches = [switch(64, "hot", 10_000) | {"watts": 1400}]
    switches += [switch(64, "cool", 12_000) | {"watts": 500}]
    cables = [{"name": "dac", "gbps": 400, "max_m": 100, "price": 100}]
    quote = campaign(256, hardware={"switches": switches, "nics": [nic(1, 400)], "cables": cables})
    site = {"halls": [{"name": "A", "racks": 8, "network_racks": 4}]}
    site |= {"network_rack": {"kw": kw}, "server_rack": {"u": 0}}
    return parsed(quote.model_dump(mode="json", exclude_unset=True) | {"site": site})


def test_each_rack_with_power_to_spare_gets_a_cheaper_switch():
    order = checked_order(LEAF_SPINE, with_hot_switches(3.5))
    assert order.is_optimal and Counter(order.switches) == {"hot": 2, "cool": 10}


def test_no_order_on_a_site_costs_less_than_its_price():
    built = assemble(LEAF_SPINE, quote := with_hot_switches(2.5))
    assert checked_order(built, quote).cost >= built.bill.cost * MONEY_UNITS


def test_a_model_that_fits_no_rack_lowers_no_price():
    bill = assemble(LEAF_SPINE, with_hot_switches(2.0)).bill
    assert (bill.cost, bill.may_cost_more) == (195_200, False)


def test_the_price_of_a_rich_quote_counts_on_its_racks_spare_room():
    values, genome = case(931410, rich=True)
    assert checked_order(genome, parsed(values)).cost >= price_of(values, genome) * MONEY_UNITS


def test_the_price_of_phases_counts_on_it_too():
    built = assemble(LEAF_SPINE, quote := growing(with_hot_switches(2.5), 128, 256))
    assert checked_order(built, quote).cost >= built.bill.cost * MONEY_UNITS
    assert sum(each.present_cost for each in built.rollout.orders) == round(built.bill.cost * 1e9)


def test_a_plain_quote_is_ordered_with_no_programme_in_shares(monkeypatch):
    monkeypatch.delattr(Programme, "in_shares")
    built = named_baseline("zcube", quote := campaign(4096, 128)).candidate
    assert checked_order(built, quote).cost <= 1.005 * built.bill.cost * MONEY_UNITS


def test_a_plain_quote_is_priced_with_no_solver(monkeypatch):
    monkeypatch.delattr(Programme, "in_shares")
    assert named_baseline("zcube", campaign(1024, 64)).candidate.bill.cost


def test_an_answer_in_shares_is_in_exact_fractions():
    programme = Programme(is_whole=False, most=0)
    x, y = programme.variable(), programme.variable()
    programme.require([(x, 1_000_003), (y, 7)], 10**7)
    programme.require([(x, 3), (y, 999_983)], 10**7)
    programme.charge([(x, 1), (y, 1)])
    assert programme.in_shares()(x) == Fraction(10**7 * 999_976, 1_000_003 * 999_983 - 21)


@pytest.mark.parametrize("seed", range(12))
def test_a_price_has_the_same_bits_by_any_path_of_the_solver(seed, monkeypatch):
    values, genome = case(seed, rich=True)
    usual, solver = price_of(values, genome), Programme._solver
    other = {"simplex_strategy": 4, "random_seed": Random(seed).randrange(2**30)}
    monkeypatch.setattr(Programme, "_solver", lambda own, **given: solver(own, **given, **other))
    assert price_of(values, genome) == usual


def test_an_order_that_is_not_proved_says_so_and_keeps_a_floor_under_the_cheapest(request):
    values, genome = case(1)
    best = checked_order(genome, parsed(values))
    request.getfixturevalue("first_orders")
    first = checked_order(genome, parsed(values))
    assert best.is_optimal and not first.is_optimal
    assert first.floor < best.cost <= first.cost
