"""A wiring whose cheapest parts draw too much is built from cooler ones, if those will do."""

from decimal import Decimal
from itertools import combinations, product

import numpy as np
import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.reprice import Repricer
from tests.fabric.campaigns import campaign

LEAF_SPINE = Genome((Attached(400, 32), Upper(0, 400, 32, 2)))
KINDS = {
    "switches": {"ports": {400: 64}},
    "nics": {"ports": 1, "gbps": 400},
    "cables": {"gbps": 400, "max_m": 100},
}


def quote(seed):
    """Two models of each kind, of which the dearer is the cooler."""
    rng = np.random.default_rng(seed)
    return {
        kind: [
            {**fields, "name": f"{kind}-{n}", "price": int(price), "watts": int(watts)}
            for n, price, watts in zip(
                "ab", np.sort(rng.choice(2000, 2)) + 1, -np.sort(-rng.choice(99, 2)), strict=True
            )
        ]
        for kind, fields in KINDS.items()
    }


def bills_of_each_choice(hardware):
    for chosen in product(*hardware.values()):
        alone = {kind: [part] for kind, part in zip(hardware, chosen, strict=True)}
        yield assemble(LEAF_SPINE, campaign(128, hardware=alone)).bill


@pytest.mark.parametrize("seed", range(8))
def test_the_bill_is_the_cheapest_choice_that_keeps_the_limit(seed):
    hardware = quote(seed)
    bills = list(bills_of_each_choice(hardware))
    for most in {bill.watts for bill in bills}:
        question = campaign(128, hardware=hardware, max_watts=most)
        built = assemble(LEAF_SPINE, question)
        assert built.bill.cost == min(bill.cost for bill in bills if bill.watts <= most)
        assert built.bill.watts <= most
        assert sum(line.total for line in install(built, question).lines) == Decimal(
            built.bill.cost
        )
    least = min(bill.watts for bill in bills)
    with pytest.raises(Unbuildable, match=f"draws {least:,} W"):
        assemble(LEAF_SPINE, campaign(128, hardware=hardware, max_watts=least - 1))


def test_a_new_quote_never_refuses_or_misprices_what_cooler_parts_build():
    hardware = quote(1)
    limits = [None, *{bill.watts for bill in bills_of_each_choice(hardware)}]
    questions = [campaign(128, hardware=hardware, max_watts=most) for most in limits]
    for pair in combinations([(each, assemble(LEAF_SPINE, each).bill) for each in questions], 2):
        for (old, saved), (new, bill) in (pair, pair[::-1]):
            repriced = Repricer(old, new).price(saved.needs)
            assert repriced is None or repriced[:2] == bill[:2]


@pytest.mark.xfail(strict=True, raises=Unbuildable, reason="like devices all get the same model")
def test_a_mix_of_hot_and_cool_parts_keeps_limits_on_both_cost_and_power():
    hardware = {kind: parts[: 1 + (kind == "cables")] for kind, parts in quote(1).items()}
    hot, cool = bills_of_each_choice(hardware)
    limits = {"max_cost": (hot.cost + cool.cost) / 2, "max_watts": (hot.watts + cool.watts) / 2}
    assemble(LEAF_SPINE, campaign(128, hardware=hardware, **limits))
