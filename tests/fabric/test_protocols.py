from contextlib import suppress

import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import baselines
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.pricing.reprice import Repricer
from tests.fabric.campaigns import campaign, random_genome

SMALL = {"name": "small", "price": 1000, "watts": 100, "ports": {400: 12}}
LARGE = {"name": "large", "price": 5000, "watts": 300, "ports": {400: 32}}
MIDDLE = {"name": "middle", "price": 3000, "watts": 900, "ports": {400: 16}}
CLOS = Genome((Attached(400, 8), Upper(0, 400, 2, 1)))
"""On 64 GPUs: eight leaves of 10 links, and a spine of 16."""


def offer(*switches, **limits):
    models = [{**model, "protocol": protocol} for model, protocol in switches]
    return campaign(64, hardware={"switches": models}, **limits)


def bought(question):
    candidate = assemble(CLOS, question)
    installation = install(candidate, question)
    assert sum(line.total for line in installation.lines) == candidate.bill.cost
    switches = {line.name: line.quantity for line in installation.lines if line.kind == "switch"}
    return installation.protocol, switches


def test_models_are_mixed_within_a_protocol_and_never_across_two():
    assert bought(offer((SMALL, None), (LARGE, None))) == (None, {"small": 8, "large": 1})
    assert bought(offer((SMALL, "IB"), (LARGE, "ib"))) == ("ib", {"small": 8, "large": 1})
    assert bought(offer((SMALL, "ib"), (LARGE, "eth"))) == ("eth", {"large": 9})


def test_the_bill_takes_the_cheapest_protocol_that_keeps_the_limits():
    switches = (MIDDLE, "ib"), (LARGE, "eth")
    assert bought(offer(*switches)) == ("ib", {"middle": 9})
    assert bought(offer(*switches, max_watts=8000)) == ("eth", {"large": 9})
    with pytest.raises(Unbuildable, match="max_watts"):
        bought(offer(*switches, max_watts=1000))
    cheap = assemble(CLOS, offer(*switches)).bill.cost
    with pytest.raises(Unbuildable, match="max_cost"):
        bought(offer(*switches, max_watts=8000, max_cost=cheap))


def test_a_wiring_that_needs_both_protocols_is_refused():
    slow = {"name": "slow", "price": 900, "ports": {200: 32}}
    both = {"name": "both", "price": 900, "ports": {400: 10, 200: 20}}
    genome = Genome((Attached(400, 8), Upper(0, 200, 4, 1)))
    assert assemble(genome, offer((slow, "ib"), (both, "ib"))).bill.switches == 9
    with pytest.raises(Unbuildable, match=r"for eth, no switch .* 32 x 200G.* ib, no .* 4 x 200"):
        assemble(genome, offer((slow, "ib"), (both, "eth")))


def test_every_textbook_build_has_one_protocol():
    question = offer((SMALL, "ib"), (MIDDLE, "ib"), (LARGE, "eth"))
    models = set()
    for baseline in baselines(question):
        lines = install(baseline.candidate, question).lines
        models.add(frozenset(line.name for line in lines if line.kind == "switch"))
    assert {"large"} in models and all(each == {"large"} or "large" not in each for each in models)


TWO_VENDORS = {
    "switches": [
        {"name": "xdr", "protocol": "infiniband", "price": 120_000, "ports": {800: 144}},
        {"name": "eth", "protocol": "ethernet", "price": 37_000, "ports": {800: 64, 400: 128}},
    ],
    "nics": [
        {"name": "xdr", "protocol": "infiniband", "ports": 1, "gbps": 800, "price": 2000},
        {"name": "eth", "protocol": "ethernet", "ports": 2, "gbps": 400, "price": 2000},
    ],
    "cables": [
        {"name": "xdr", "protocol": "infiniband", "gbps": 800, "max_m": 500, "price": 1600},
        {"name": "eth 800", "protocol": "ethernet", "gbps": 800, "max_m": 500, "price": 1700},
        {"name": "eth 400", "protocol": "ethernet", "gbps": 400, "max_m": 500, "price": 860},
    ],
}


def test_nics_and_cables_go_only_with_switches_of_their_protocol():
    question = campaign(256, hardware=TWO_VENDORS, cluster={"gpu": "b300"})
    vendors = set()
    for baseline in baselines(question):
        [vendor] = {line.name[:3] for line in install(baseline.candidate, question).lines}
        assert f":{vendor}:{vendor}" in baseline.name
        vendors.add(vendor)
    assert vendors == {"xdr", "eth"}


@pytest.mark.parametrize(
    ("kind", "protocols", "message"),
    [
        ("nics", ["ib", "ethernet"], r"nics\[0\].protocol: no switch has the protocol 'ib'"),
        ("cables", [None, "roce", None], "theirs are 'ethernet', 'infiniband'"),
        ("switches", [None, None], "add it to the switches"),
    ],
)
def test_a_protocol_that_no_switch_has_is_a_mistake(kind, protocols, message):
    parts = [p | {"protocol": name} for p, name in zip(TWO_VENDORS[kind], protocols, strict=True)]
    with pytest.raises(InputError, match=message):
        campaign(256, hardware=TWO_VENDORS | {kind: parts}, cluster={"gpu": "b300"})


def test_a_quote_is_refused_only_if_no_protocol_is_whole():
    def problems(**parts):
        question = campaign(256, hardware=TWO_VENDORS | parts, cluster={"gpu": "b300"})
        return [problem.text for problem in feasibility_problems(question)]

    nics, cables = TWO_VENDORS["nics"][:1], TWO_VENDORS["cables"][1:]
    assert problems(nics=nics) == problems(cables=cables) == []
    ethernet, infiniband = problems(nics=nics, cables=cables)
    assert ethernet.startswith("for ethernet, no NIC")
    assert infiniband.startswith("for infiniband, no cable")


def random_quote(rng):
    """Each part has one of the switches' protocols, or works with all."""
    hardware = campaign(64).hardware.model_dump()
    for kind in "nics", "cables":
        hardware[kind] = [
            part
            | {"name": f"{part['name']} {name}", "protocol": name}
            | {"price": int(part["price"] * rng.uniform(0.5, 2))}
            for part in hardware[kind]
            for name in ("a", "b", "c", None)
            if rng.random() < 0.5 or (name == "a" and part["gbps"] == 400)
        ]
    return hardware | {"switches": [s | {"protocol": name} for s, name in random_switches(rng)]}


def test_a_bill_is_the_best_of_each_protocols_own_parts_and_is_priced_again_alike():
    rng, built, told = np.random.default_rng(6), 0, 0
    limits = {"gpu_forwarding": True, "lossless_classes": 0, "max_nics_per_gpu": 4}
    for _ in range(120):
        old, new = (campaign(64, hardware=random_quote(rng), **limits) for _ in range(2))
        genome, quotes = random_genome(rng), old.hardware.by_protocol()
        alone = [old.model_copy(update={"hardware": q}) for q in quotes if q.nics and q.cables]
        bills = list(filter(None, (bill_or_none(genome, each) for each in alone)))
        bill = bill_or_none(genome, old)
        assert bill == min(bills, key=lambda bill: bill[:2], default=None)
        if bill:
            built += 1
            lines = install(assemble(genome, old), old).lines
            assert len({line.name[-1] for line in lines if line.name[-2] == " "}) <= 1
            told += is_priced_again_alike(genome, bill, old, new)
    assert built > 15 and told > 5


def is_priced_again_alike(genome, bill, old, new):
    """False if only the graph can tell."""
    afresh = bill_or_none(genome, new)
    try:
        again = Repricer(old, new).price(bill.needs, bill.may_cost_more)
    except Unbuildable:
        assert afresh is None
        return False
    assert again in (None, afresh)
    return again is not None


def random_switches(rng):
    def model(number):
        cages, lanes = int(rng.integers(3, 20)), int(rng.choice([1, 2]))
        ports = {800 if lanes > 1 else 400: cages, 400: cages * lanes, 200: cages * lanes * 2}
        price, watts = rng.integers(100, 3000, 2).tolist()
        return {"name": f"sw{number}", "price": price, "watts": watts, "ports": ports}

    return [(model(number), "abc"[number % 3]) for number in range(5)]


def bill_or_none(genome, question):
    with suppress(Unbuildable):
        return assemble(genome, question).bill
    return None


def test_a_bill_is_the_best_of_each_protocol_alone_and_is_priced_again_alike():
    rng, told = np.random.default_rng(5), 0
    limits = {"gpu_forwarding": True, "lossless_classes": 0, "max_nics_per_gpu": 4}
    for _ in range(150):
        genome, switches = random_genome(rng), random_switches(rng)
        limits["max_watts"] = int(rng.integers(10_000, 200_000))
        old, new = offer(*switches, **limits), offer(*random_switches(rng), **limits)
        alone = [offer(*(s for s in switches if s[1] == name), **limits) for name in "abc"]
        bills = list(filter(None, (bill_or_none(genome, each) for each in alone)))
        bill = bill_or_none(genome, old)
        assert bill == min(bills, key=lambda bill: bill[:2], default=None)
        if bill:
            told += is_priced_again_alike(genome, bill, old, new)
    assert told > 10
