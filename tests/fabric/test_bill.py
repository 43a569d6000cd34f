from collections import Counter
from decimal import Decimal
from functools import cache
from math import ceil

import numpy as np
import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.reprice import Repricer
from tests.fabric.campaigns import (
    CABLES,
    NICS,
    cable_list,
    campaign,
    random_genome,
    renamed,
    switch,
)

ROOM = {"gpus_per_server": 4, "servers_per_rack": 1, "racks_per_row": 6, "switch_space_u": 4}
LIMITS = {"max_tiers": 4, "max_nics_per_gpu": 4, "gpu_forwarding": True}


def random_quote(rng):
    def priced(part, most):
        return {**part, "price": round(rng.uniform(0, most), 2), "watts": round(rng.random(), 3)}

    cables = [
        {**priced(cable, 30 + cable["max_m"] / 5), "price_per_m": round(rng.uniform(0, 3), 3)}
        for cable in [*CABLES, {"name": "aec", "gbps": 400, "max_m": rng.choice([5, 7, 9.5])}]
    ]
    return {
        "switches": [priced(switch(radix, f"sw{radix}"), 100 * radix) for radix in (8, 16, 64)],
        "nics": [priced(nic, 500) for nic in NICS],
        "cables": cables,
        "price_per_watt": round(rng.uniform(0, 9), 4),
    }


@cache
def samples():
    """Random buildable wirings of 96 GPUs, each under a quote of its own."""
    rng, found = np.random.default_rng(1), []
    while len(found) < 120:
        question = campaign(96, cluster=ROOM, hardware=random_quote(rng), **LIMITS)
        try:
            found.append((assemble(random_genome(rng), question), question))
        except Unbuildable:
            continue
    return found


def exact(number):
    return Decimal(repr(number))


def is_full(installed, node, parts):
    """Whether a switch, whose cages give one 400G port or two of 200G, has no cage to spare."""
    cables = Counter((c.gbps, c.cable) for c in installed.cables if node in (c.a, c.b))
    cages = sum(ceil(count * gbps / 400) for (gbps, _), count in cables.items())
    return node >= 96 and cages == parts[installed.devices[node].parts[0]].ports[400]


def test_the_cost_is_the_sum_of_the_cheapest_parts_and_of_the_bills_lines():
    for candidate, question in samples():
        hardware, installed = question.hardware, install(candidate, question)
        parts = {part.name: part for part in hardware.switches + hardware.nics + hardware.cables}

        def cost(part, metres=0, per_watt=hardware.price_per_watt):
            by_length = exact(part.price_per_m) * exact(metres) if metres else 0
            return exact(part.price) + exact(part.watts) * exact(per_watt) + by_length

        total = sum(cost(parts[name]) for device in installed.devices for name in device.parts)
        for link in installed.cables:
            reaching = [
                c for c in hardware.cables if c.gbps == link.gbps and c.max_m >= link.length_m
            ]
            assert parts[link.cable] in reaching
            total += cost(parts[link.cable], link.length_m)
            if parts[link.cable] != min(reaching, key=lambda cable: cost(cable, link.length_m)):
                twins = [
                    c for c in installed.cables if c.a == link.a < 96 and c.cable == link.cable
                ]
                assert any(is_full(installed, end, parts) for end in (link.a, link.b)) or any(
                    twin.length_m > link.length_m or is_full(installed, twin.b, parts)
                    for twin in twins
                )
        dearer = 0
        for device in installed.devices[96:]:
            fitting = [
                model
                for model in hardware.switches
                if sum(Decimal(n) / model.ports[gbps] for gbps, n in device.ports) <= 1
            ]
            dearer += cost(parts[device.parts[0]]) - min(map(cost, fitting))
        assert total == sum(line.total for line in installed.lines)
        assert total - dearer >= exact(candidate.bill.cost)
        assert total == exact(candidate.bill.cost) or any(
            is_full(installed, node, parts) or dearer for node in range(len(installed.devices))
        )
        assert all(line.quantity * line.unit_price == line.total for line in installed.lines)
        assert len(installed.cables) == candidate.bill.links


def position_m(rack):
    row, kind, number = int(rack[3:5]), rack[6:10], int(rack[10:])
    return 2.4 * row, 0.6 * {"rack": number, "west": 1 - number, "east": 6 + number}[kind]


def test_racks_are_not_overfilled_no_port_is_used_twice_and_every_cable_is_long_enough():
    for candidate, question in samples():
        devices, cables, *_ = install(candidate, question)
        assert len({device.name for device in devices}) == len(devices)
        for rack, switches in Counter(device.rack for device in devices[96:]).items():
            assert switches <= (2 if "rack" in rack else 21)
        assert all("rack" not in device.rack for device in devices if device.tier > 1)
        ends = [end for link in cables for end in (link[0:2], link[2:4])]
        assert sorted(ends) == [
            (node, port + 1)
            for node, device in enumerate(devices)
            for port in range(sum(count for _, count in device.ports))
        ]
        for link in cables:
            gap = np.subtract(position_m(devices[link.a].rack), position_m(devices[link.b].rack))
            assert -1e-9 < link.length_m - (2 + np.abs(gap).sum()) < 1


def test_a_renamed_cable_list_gives_the_same_bill_and_installation():
    rng = np.random.default_rng(2)
    for candidate, question in samples():
        again = assemble(CableList(cable_list(renamed(candidate.wiring.graph, rng))), question)
        assert (again.wiring.key, again.bill) == (candidate.wiring.key, candidate.bill)
        assert install(again, question) == install(candidate, question)


def outcome(price, *arguments):
    try:
        bill = price(*arguments)
    except Unbuildable:
        return "unbuildable"
    return bill and getattr(bill, "bill", bill)[:4]


def test_pricing_again_equals_assembling_afresh_or_says_that_it_cannot_tell():
    rng, outcomes = np.random.default_rng(3), []
    for candidate, old in samples() * 3:
        quote = random_quote(rng)
        kind = str(rng.choice(["switches", "nics", "cables"]))
        quote[kind].pop(rng.integers(len(quote[kind])))
        limits = {**LIMITS, "max_tiers": int(rng.integers(2, 5)), "max_cost": 3e5}
        new = campaign(96, cluster=ROOM, hardware=quote, **limits)
        outcomes.append(
            outcome(Repricer(old, new).price, candidate.bill.needs, candidate.bill.may_cost_more)
        )
        assert outcomes[-1] in (None, outcome(assemble, candidate.design, new))
    assert 0 < outcomes.count(None) < 100 and 20 < outcomes.count("unbuildable") < 250


def test_another_floor_plan_cannot_be_priced_from_the_summary():
    old, new = campaign(256), campaign(256, cluster={"row_pitch_m": 3})
    bill = named_baseline("zcube", old).candidate.bill
    assert Repricer(old, new).price(bill.needs, bill.may_cost_more) is None


def test_limits_that_some_wiring_meets_are_never_called_infeasible():
    for candidate, question in samples():
        cost, watts, switches, *_ = candidate.bill
        tight = {"max_cost": cost, "max_watts": watts, "max_switches": switches}
        question = question.model_copy(update={"limits": question.limits.model_copy(update=tight)})
        assert not list(feasibility_problems(question))
        assert assemble(candidate.design, question).bill == candidate.bill


@pytest.mark.parametrize(
    ("changes", "path", "message"),
    [
        ({"max_cost": 2e6}, "limits.max_cost", "at least 2,"),
        ({"max_watts": 3e4}, "limits.max_watts", "at least 35,200"),
        ({"max_switches": 15}, "limits.max_switches", "at least 16"),
        ({"hardware": {"cables": CABLES[:2]}}, "hardware.cables", "two rows of racks takes 5 m"),
        ({"hardware": {"cables": CABLES[2:3], "nics": NICS[:1]}}, "hardware.cables", "400G"),
        ({"hardware": {"nics": [{**NICS[0], "gbps": 800}]}}, "hardware.switches", "800G"),
        ({"radix": 1}, "hardware.switches", "2 port"),
        (
            {"cluster": {"gpus_per_server": 1}, "hardware": {"nics": NICS[:1]}}
            | {"survive_any_switch": True},
            "limits.survive_any_switch",
            "one GPU with one port",
        ),
        (
            {"hardware": {"nics": NICS[:1]}, "survive_any_switch": True},
            "limits.survive_any_switch",
            "does not outlive its leaf",
        ),
    ],
)
def test_an_infeasible_campaign_is_told_the_cause(changes, path, message):
    [problem] = feasibility_problems(campaign(1024, **changes))
    assert ".".join(problem.path) == path and message in problem.text


TREE = Genome((Attached(400, 16), Upper(0, 400, 16, 8)))


@pytest.mark.parametrize(
    ("genome", "changes", "limit"),
    [
        (TREE, {"max_tiers": 1}, "max_tiers"),
        (TREE, {"max_switches": 23}, "max_switches"),
        (TREE, {"max_cost": 1e6}, "max_cost"),
        (TREE, {"max_watts": 2e4}, "max_watts"),
        (TREE, {"survive_any_switch": True}, "survive_any_switch"),
        (TREE, {"radix": 31}, "switch_ports"),
        (TREE, {"hardware": {"cables": CABLES[:3]}}, "cable_reach"),
        (TREE, {"hardware": {"nics": NICS[1:]}}, "nic_ports"),
        (Genome((Attached(400, 16),)), {}, "connectivity"),
        (Genome((Attached(200, 16), Attached(200, 16, stride=16))), {}, "connectivity"),
        (Genome((Attached(400, 32, 2, 8),)), {}, "max_nics_per_gpu"),
        (Genome((Attached(200, 32, 9, 8),)), {"max_nics_per_gpu": 8}, "nic_ports"),
    ],
)
def test_an_unbuildable_design_names_the_limit(genome, changes, limit):
    with pytest.raises(Unbuildable) as refusal:
        assemble(genome, campaign(256, **changes))
    assert refusal.value.limit == limit


def test_a_small_fat_tree_worked_by_hand():
    # 8 racks in a row, each with two leaves. All 8 spines stand just west of the row, so the
    # uplinks of rack r run 2 + 0.6 r metres: 2.6 (copper), then 4, 4, 5, 5, 6, 7 and 7 as stocked.
    optics = 32 * sum(1300 + metres for metres in (4, 4, 5, 5, 6, 7, 7))
    bill = assemble(TREE, campaign(256)).bill
    assert bill.cost == 24 * 12000 + 256 * 1700 + (256 + 32) * 160 + optics
    assert bill.watts == 24 * 600 + 256 * 25 + 224 * 18


def test_nics_mix_for_the_least_cost_within_their_number():
    quad = {"name": "4x200G", "ports": 4, "gbps": 200, "price": 3700}
    for most, names in (2, ["1x400G", "4x200G"]), (3, ["1x400G", "2x200G", "2x200G"]):
        catalogue = Catalogue(campaign(64, hardware={"nics": [*NICS, quad]}, max_nics_per_gpu=most))
        assert [card.name for card in catalogue.nics_for(((200, 3), (400, 1)))] == names
