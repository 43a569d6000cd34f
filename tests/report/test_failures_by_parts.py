"""Failures are counted by the parts that stand."""

import pytest
from msgspec.structs import replace

from fabricsearch.decision.downtime import downtime
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.installation import install
from fabricsearch.importing.resolve import read_design
from fabricsearch.service.pool.requote import Requote
from fabricsearch.simulate.evaluator import Evaluator
from tests.fabric.campaigns import campaign, growing, order_cost
from tests.fabric.test_assemblies import fibre, module, nic
from tests.fabric.test_growth import LEAF_SPINE
from validation.quotes.cases import case, parsed


def screened(quote, design=LEAF_SPINE):
    evaluator = Evaluator(quote)
    return evaluator.score(evaluator.prepare(design), "screen")


def failures_a_year(quote):
    return sum(downtime(screened(quote), quote)[:2])


def with_modules(in_switches, in_hosts=1, ports=1):
    modules = [module("own", ["sw"], {400: in_switches}), module("host", ["host"], {400: in_hosts})]
    parts = {"nics": [nic(ports, 400)], "cables": [], "modules": modules, "fibres": [fibre()]}
    return campaign(256, hardware=parts)


def test_twin_port_modules_fail_as_one():
    single, twin = (failures_a_year(with_modules(ports)) for ports in (1, 2))
    assert single - twin == pytest.approx(768 / 2 * with_modules(1).failures.optic_per_year)


def test_a_module_that_holds_both_links_of_a_gpu_stops_the_job():
    def stops(in_hosts):
        quote = with_modules(1, in_hosts, ports=2).varied(failures={"port_failover": True})
        return downtime(screened(quote, read_design("zcube", quote)), quote).stops

    assert (stops(1), stops(2)) == (0, pytest.approx(256 * with_modules(1).failures.optic_per_year))


def test_a_small_first_phase_has_fewer_failures():
    assert failures_a_year(growing(campaign(256), 64, 256)) < failures_a_year(campaign(256))


def test_a_result_of_0_6_0_keeps_its_failures():
    result = screened(quote := growing(campaign(256), 64, 256, max_moved_cables=0))
    old = replace(result, phases=tuple(replace(p, copper_links=None) for p in result.phases))
    assert sum(downtime(old, quote)[:2]) == pytest.approx(failures_a_year(campaign(256)))


def test_a_new_quote_counts_its_own_modules():
    old, new = (growing(with_modules(ports), 64, 256, max_moved_cables=0) for ports in (1, 2))
    assert Requote(old, new).reprice(screened(old), LEAF_SPINE) == screened(new)


@pytest.mark.parametrize("seed", range(12))
def test_the_optics_are_those_of_the_cable_list(seed):
    """Scores count those of the price. An order that costs more may differ by one a switch."""
    values, genome = case(seed)
    built = assemble(genome, quote := parsed(values))
    copper = {each.name for each in quote.hardware.cables if each.max_m <= 7}
    links = install(built, quote).cables
    is_as_priced = order_cost(built, quote) - built.bill.cost < 0.1
    for number, phase in enumerate(built.phases or [built], 1):
        laid = [link for link in links if link.phase <= number]
        optics = {
            (node, socket.cage, None if socket.module else socket.lane)
            for link in laid
            for node, socket in ((link.a, link.a_socket), (link.b, link.b_socket))
            if link.cable not in copper and node >= quote.cluster.gpus
        }
        slack = 0 if is_as_priced else phase.bill.switches
        assert abs(phase.bill.copper_links - sum(link.cable in copper for link in laid)) <= slack
        assert bool(phase.bill.optics) == any(link.b_socket.module for link in links)
        assert not phase.bill.optics or abs(phase.bill.optics[1] - len(optics)) <= slack
