"""A plain quote's price needs no solver, and is the one that the solver finds."""

import numpy as np
import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.pricing import pooled
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.needs import unpacked
from fabricsearch.fabric.pricing.plain import is_evident
from fabricsearch.fabric.pricing.programme import Programme
from tests.fabric.campaigns import campaign, growing
from tests.open_bugs import open_bug

LAX = {"max_nics_per_gpu": 4, "gpu_forwarding": True, "lossless_classes": 0}
OUT_OF_REACH = {"discounts": [{"from": 1e14, "off": 0.1}]}
"""No order gets it, but its threshold has the solver choose every part."""


def random_hardware(rng, scale=1):
    def amount(least, most):
        return int(rng.integers(least, most)) * scale

    nics = [
        {"name": f"{n}x{g}", "ports": n, "gbps": g, "price": 800 * n * scale - amount(0, 60 * n)}
        | {"watts": int(rng.integers(5, 30))}
        for g in (200, 400)
        for n in (1, 2, 4)
    ]
    cables = [
        {"name": f"{g}-{m}", "gbps": g, "max_m": m, "price": amount(20 * rank, 200 * rank)}
        | {"price_per_m": amount(0, 30 if m < 500 else 2), "watts": int(rng.integers(rank * 5))}
        for g in (200, 400)
        for rank, m in enumerate((3, 6, 500), 1)
    ]
    return {"nics": nics, "cables": cables, "price_per_watt": int(rng.integers(3))}


def random_design(rng):
    """Each GPU has some links within its rack, and some that leave it."""
    near = Attached(200, 16, int(rng.integers(1, 3)))
    far = Attached(int(rng.choice([200, 400])), 32, int(rng.integers(1, 3)), 4, 2)
    return Genome((near, far, Upper(0, 400, 2, 2), Upper(1, 400, 2, 2)))


def quotes(hardware, has_phases=False, **limits):
    cluster = {"servers_per_rack": 2, "racks_per_row": 4, "switch_space_u": 4}
    for own in hardware, hardware | OUT_OF_REACH:
        quote = campaign(256, 64, cluster, own, **LAX, **limits)
        yield growing(quote, 128, 256) if has_phases else quote


def totals(candidate):
    bills = [each.bill for each in candidate.phases or [candidate]]
    return [(bill.cost, bill.watts, bill.copper_links) for bill in bills]


@pytest.mark.parametrize("has_phases", [False, True])
def test_each_gpu_s_own_choice_is_the_solver_s_optimum(has_phases, monkeypatch):
    rng, chosen = np.random.default_rng(1), 0
    for _ in range(40):
        design, (plain, solved) = random_design(rng), quotes(random_hardware(rng), has_phases)
        try:
            expected = totals(assemble(design, solved))
        except Unbuildable:
            continue
        with monkeypatch.context() as patch:
            patch.setattr(pooled, "Statement", None)
            candidate = assemble(design, plain)
        assert totals(candidate) == expected
        chosen += not is_evident(unpacked(candidate.bill.needs), Catalogue(plain))
    assert chosen >= 10


def test_prices_that_overflow_a_loop_s_integers_are_left_to_the_solver():
    rng = np.random.default_rng(1)
    for _ in range(5):
        design, (plain, solved) = random_design(rng), quotes(random_hardware(rng, 300_000))
        assert assemble(design, plain).bill.cost == assemble(design, solved).bill.cost


def test_a_wiring_that_no_parts_make_cool_enough_is_refused_as_the_solver_would(monkeypatch):
    rng, cooled = np.random.default_rng(2), 0
    for _ in range(20):
        design, hardware = random_design(rng), random_hardware(rng)
        plain, solved = quotes(hardware, max_watts=1000)
        with pytest.raises(Unbuildable) as expected:
            assemble(design, solved)
        with monkeypatch.context() as patch, pytest.raises(Unbuildable) as refusal:
            patch.setattr(pooled, "Statement", None)
            assemble(design, plain)
        assert (str(refusal.value), refusal.value.limit) == (str(expected.value), "max_watts")
        cheapest = assemble(design, next(quotes(hardware))).bill
        cooled += refusal.value.excess < cheapest.watts / 1000 - 1
    assert cooled >= 10


def test_spare_cables_do_not_put_every_host_s_choices_to_the_solver(monkeypatch):
    rng, stated, solve = np.random.default_rng(1), [], Programme.in_shares
    design, hardware = random_design(rng), random_hardware(rng)
    hardware["cables"] = [cable | {"spares": 0.02} for cable in hardware["cables"]]
    monkeypatch.setattr(Programme, "in_shares", lambda own: stated.append(own) or solve(own))
    assemble(design, next(quotes(hardware)))
    assert max((len(programme.cost) for programme in stated), default=0) < 100


@pytest.mark.parametrize("has_phases", [False, True])
def test_hosts_that_choose_alone_under_terms_find_the_solver_s_optimum(has_phases, monkeypatch):
    rng, priced = np.random.default_rng(4), 0
    for _ in range(25):
        design, hardware = random_design(rng), random_hardware(rng)
        for part in *hardware["nics"], *hardware["cables"]:
            part["spares"] = float(rng.choice([0, 0.02, 0.3]))
            part["discounts"] = [{"off": float(rng.choice([0, 0.1, 0.4]))}]
            part["failures_per_year"] = float(rng.choice([0.01, 0.1]))
        hardware["discounts"] = [{"off": float(rng.choice([0, 0.5]))}]
        hardware["extras"] = [{"name": "licence", "per": "gpu", "price": 7}]
        quote = next(quotes(hardware, has_phases))
        with monkeypatch.context() as patch:
            patch.setattr(pooled, "hosts_choose_alone", lambda _: False)
            try:
                expected = assemble(design, quote)
            except Unbuildable:
                continue
        with monkeypatch.context() as patch:
            patch.setattr(pooled.Statement, "_card", None)
            found, priced = assemble(design, quote), priced + 1
        assert (totals(found), found.bill) == (totals(expected), expected.bill)
    assert priced >= 15


@open_bug("many-ports-slow-the-solver")
def test_nor_does_a_discount_s_threshold(monkeypatch):
    rng, stated, solve = np.random.default_rng(1), [], Programme.in_shares
    design, hardware = random_design(rng), random_hardware(rng)
    monkeypatch.setattr(Programme, "in_shares", lambda own: stated.append(own) or solve(own))
    assemble(design, [*quotes(hardware)][1])
    assert max(len(programme.cost) for programme in stated) < 100
