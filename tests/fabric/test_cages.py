import re
from collections import Counter, defaultdict
from functools import cache
from itertools import permutations, product

import numpy as np
import pytest

from fabricsearch.campaign.parts import Extra, Switch
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Dimension, Genome
from fabricsearch.fabric.installation import install
from fabricsearch.fabric.pricing.catalogue import Catalogue, free_ports, ports_fit
from fabricsearch.fabric.pricing.needs import unpacked
from fabricsearch.fabric.pricing.reprice import Repricer
from fabricsearch.report.exports.options import ExportOptions
from fabricsearch.report.exports.plan import ExportPlan
from fabricsearch.simulate.ordering import order_result
from tests.fabric.campaigns import CABLES, cable_list, campaign, order_cost, random_genome, renamed
from validation.attack.first_principles import check_installation

ROOM = {"gpus_per_server": 3, "servers_per_rack": 1, "racks_per_row": 6, "switch_space_u": 4}
LIMITS = {"max_tiers": 4, "max_nics_per_gpu": 4, "gpu_forwarding": True, "lossless_classes": 0}


def switch(cages, price):
    ports = {800: cages, 400: 2 * cages, 200: 4 * cages}
    return {"name": f"{cages} cages", "price": price, "ports": ports}


def quote(rng, active_m=5, per_cage=1000):
    """Every size of switch, so that most switches of any wiring are full."""
    active = {
        "name": "active",
        "gbps": 200,
        "max_m": active_m,
        "price": int(rng.integers(100, 600)),
    }
    switches = [switch(n, per_cage * n + int(rng.integers(1100))) for n in range(1, 17)]
    hardware = {"switches": switches, "cables": [*CABLES, active]}
    return campaign(48, cluster=ROOM, hardware=hardware, **LIMITS)


@cache
def samples(per_cage=1000):
    rng, found = np.random.default_rng(1), []
    while len(found) < 40:
        try:
            found.append(
                (assemble(random_genome(rng), question := quote(rng, 5, per_cage)), question)
            )
        except Unbuildable:
            continue
    return found


@pytest.mark.parametrize(
    ("used", "gbps", "free"),
    [((), 100, 320), (((200, 2),), 400, 126), (((200, 2),), 200, 254), (((100, 1),), 800, 63)],
)
def test_speeds_do_not_share_a_cage(used, gbps, free):
    model = Switch(name="51.2T", price=1, ports={800: 64, 400: 128, 200: 256, 100: 320})
    assert free_ports(model, used, gbps) == free
    for more in free, free + 1:
        ports = tuple(sorted((Counter(dict(used)) + Counter({gbps: more})).items()))
        assert ports_fit(model, ports) == (more == free)


@pytest.mark.parametrize(("cages", "optics"), [(4, 9), (5, 7)])
def test_only_a_full_switch_gives_up_copper(cages, optics):
    # Two leaves have 9 GPUs each within reach of copper, and 7 longer links between them.
    # Four cages hold only 8 copper links, so each leaf gives one up.
    room = {"gpus_per_server": 9, "servers_per_rack": 1, "rack_pitch_m": 5}
    question = campaign(18, cluster=room, hardware={"switches": [switch(cages, 1000)]})
    genome = Genome((Attached(200, 9, dimensions=(Dimension("mesh", 200, 2, links=7),)),))
    cables = Counter(link.cable for link in install(assemble(genome, question), question).cables)
    assert cables == {"optic-200": optics, "dac-200": 25 - optics}


def test_each_named_cage_exists_and_holds_one_cable_and_the_bill_adds_up():
    for candidate, question in samples():
        installed = install(candidate, question)
        check_installation(installed, question)
        held = defaultdict(set)
        for link, *ends in ExportPlan(question, candidate, installed, ExportOptions()).cables:
            for node, end in zip((link.a, link.b), ends, strict=True):
                if node >= 48:
                    held[node, int(re.match(r"swp(\d+)", end.port)[1])].add(link.cable)
        for (node, cage), cables in held.items():
            assert len(cables) == 1 and cage <= int(installed.devices[node].parts[0].split()[0])
        ordered = Counter()
        for line in installed.lines:
            ordered[line.name] += line.quantity * (line.kind == "cable")
        assert ordered == Counter(link.cable for link in installed.cables)
        assert sum(line.total for line in installed.lines) == order_cost(candidate, question)


def test_a_twin_port_card_has_one_model_of_cable_as_it_would_in_a_quote_with_more_parts():
    upgraded = 0
    for candidate, question in samples():
        installed, held = install(candidate, question), defaultdict(set)
        for link in installed.cables:
            if link.a < 48 and len(installed.devices[link.a].parts) == 1:
                held[link.a].add(link.cable)
        assert all(len(cables) == 1 for cables in held.values())
        free = (Extra(name="manual", per="fabric", price=0),)
        assert cost_with(candidate, question, extras=free) == candidate.bill.cost
        upgraded += cost_with(candidate, question, nics=apart(question)) < candidate.bill.cost
    assert upgraded >= 3


def with_parts(question, **parts):
    return question.model_copy(update={"hardware": question.hardware.model_copy(update=parts)})


def cost_with(candidate, question, **parts):
    return assemble(candidate.design, with_parts(question, **parts)).bill.cost


def test_a_price_is_called_a_floor_exactly_if_its_own_parts_do_not_fit():
    """Most switches are full and have several cables, which a count by speed cannot judge."""
    verdicts = Counter()
    for built, question in samples() + samples(100_000):
        if unpacked(built.bill.needs).may_lack_cages(catalogue := Catalogue(question)):
            order = order_result(built, question, catalogue)
            verdicts[built.bill.may_cost_more, order.cost == built.bill.cost] += 1
            assert built.bill.may_cost_more or order.is_as_priced
    assert verdicts.keys() == {(False, True), (True, False)}


def apart(question):
    return tuple(nic.model_copy(update={"cages": nic.ports}) for nic in question.hardware.nics)


def has_figures(bill, afresh):
    return (*bill[:4], bill.may_cost_more) == (*afresh[:4], afresh.may_cost_more)


def test_a_quote_whose_cards_have_other_cages_is_priced_as_afresh_or_not_at_all():
    for candidate, shared in samples():
        for old, new in permutations((shared, with_parts(shared, nics=apart(shared)))):
            saved = assemble(candidate.design, old).bill
            bill = Repricer(old, new).price(saved.needs, saved.may_cost_more)
            assert bill is None or has_figures(bill, assemble(candidate.design, new).bill)


def test_upgrades_do_not_depend_on_the_names_of_switches():
    rng = np.random.default_rng(2)
    for candidate, question in samples():
        again = assemble(CableList(cable_list(renamed(candidate.wiring.graph, rng))), question)
        assert again.bill == candidate.bill


def test_a_new_quote_is_priced_as_afresh_or_not_at_all():
    rng, told = np.random.default_rng(3), Counter()
    # Where a larger switch costs less than an upgrade, only the graph can tell which is bought.
    for per_cage, active_m in product((1000, 100_000), (3, 5, 7)):
        for candidate, old in samples(per_cage):
            new = quote(rng, active_m, per_cage)
            bill = Repricer(old, new).price(candidate.bill.needs, candidate.bill.may_cost_more)
            assert bill is None or has_figures(bill, assemble(candidate.design, new).bill)
            told[bill is not None] += 1
    assert min(told[True], told[False]) > 20
