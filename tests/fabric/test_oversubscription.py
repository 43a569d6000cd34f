import numpy as np
import pytest

from fabricsearch.fabric.assemble import assemble, check_fit
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.oversubscription import oversubscription
from fabricsearch.fabric.pricing.catalogue import Catalogue
from tests.fabric.campaigns import campaign, random_graph, single_links


def naive(graph, size):
    down, up, servers = {}, {}, {}
    for a, b, gbps in zip(*(column.tolist() for column in single_links(graph)), strict=True):
        if a < graph.gpus:
            down[b] = down.get(b, 0) + gbps
            servers.setdefault(b, set()).add(a // size)
        else:
            up[a], up[b] = up.get(a, 0) + gbps, up.get(b, 0) + gbps
    if any(leaf not in up and len(servers[leaf]) < graph.gpus // size for leaf in down):
        return None
    return max(down[leaf] / up.get(leaf, down[leaf]) for leaf in down)


def test_the_ratio_is_that_of_a_count_of_every_link():
    rng, found = np.random.default_rng(0), set()
    for _ in range(200):
        graph = random_graph(rng, 24)
        found.add(ratio := oversubscription(compact_of(graph, 4)))
        assert ratio == pytest.approx(naive(graph, 4), abs=1e-6)
    assert {None, 1.0} < found


def test_the_limit_admits_a_wiring_that_just_meets_it_and_refuses_the_next():
    question = campaign(96, max_oversubscription=3)
    fits, thin = (Genome((Attached(400, 24), Upper(0, 400, uplinks, 1))) for uplinks in (8, 6))
    assert oversubscription(assemble(fits, question).wiring.compact) == 3
    for check in assemble, check_fit:
        with pytest.raises(Unbuildable, match=r"oversubscribed 4:1, over limits.max_over") as why:
            check(thin, question, Catalogue(question))
        assert why.value.excess == pytest.approx(1 / 3)


def test_a_leaf_needs_no_uplink_only_if_it_joins_every_server():
    rails = Attached(400, 8, stride=8)
    assemble(Genome((rails,)), campaign(64, max_oversubscription=1))
    crossed = Genome((Attached(200, 16), Attached(200, 8, stride=8)))
    freely = {"port_pairing": "best"}
    assemble(crossed, campaign(64, cluster=freely))
    with pytest.raises(Unbuildable, match="only some servers and no switch"):
        assemble(crossed, campaign(64, cluster=freely, max_oversubscription=1000))


def test_two_planes_with_64_ports_down_and_64_up_pass_at_1_to_1():
    question = campaign(8192, radix=64, max_oversubscription=1)
    built = named_baseline("multi-plane:sw:2x200G:2-planes:rails", question).candidate
    assert (built.bill.switches, oversubscription(built.wiring.compact)) == (384, 1)
