import json

import pytest

from fabricsearch.campaign.compare import differences
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.software import unstated_routing
from fabricsearch.cli.derived import routing_lines


def switches(*protocols):
    each = [{"name": str(p), "price": 1, "ports": {"400": 64}, "protocol": p} for p in protocols]
    return {"switches": each}


def campaign(*protocols, **rest):
    parts = {
        "nics": [{"name": "nic", "ports": 1, "gbps": 400, "price": 1}],
        "cables": [{"name": "optic", "gbps": 400, "max_m": 500, "price": 1}],
    }
    document = {
        "name": "routing",
        "cluster": {"gpus": 64},
        "hardware": parts | switches(*protocols),
        "workloads": [{"name": "job", "model": "llama3-70b", "global_batch": 64}],
    }
    return parse_campaign(json.dumps(document | rest).encode())


def with_offers(**rest):
    offers = [
        {"name": "ib", "hardware": switches("InfiniBand")},
        {"name": "static", "hardware": switches("infiniband"), "routing": "ecmp"},
        {"name": "roce", "hardware": switches("ethernet")},
    ]
    return campaign(offers=offers, **rest)


def routings(campaign):
    return [own.routing for own in campaign.by_offer().values()]


@pytest.mark.parametrize("protocol", ["infiniband", "InfiniBand NDR", "IB", "xdr"])
def test_infiniband_routes_adaptively_unless_stated(protocol):
    assert campaign(protocol).routing == "spray"
    assert campaign(protocol, routing="ecmp").routing == "ecmp"


@pytest.mark.parametrize("protocol", [None, "ethernet", "fibre"])
def test_other_switches_hash(protocol):
    assert campaign(protocol).routing == "ecmp"


def test_each_offer_has_its_own_default_and_check_shows_it():
    assert routings(with_offers()) == ["spray", "ecmp", "ecmp"]
    assert routings(with_offers(routing="ecmp")) == ["ecmp"] * 3
    assert routings(with_offers().varied(routing="ecmp")) == ["ecmp"] * 3
    ib, static, roce = routing_lines(with_offers())
    assert ib.startswith("Routing under offer ib: spray, since InfiniBand")
    assert static == "Routing under offer static: ecmp, as stated."
    assert roce.startswith("Routing under offer roce: ecmp, by default.")


def test_a_stored_campaign_keeps_each_default():
    for given in with_offers(), campaign("infiniband"):
        stored = Campaign.model_validate(given.model_dump())
        assert routings(stored) == routings(given)
        assert not differences(given, stored)


def test_a_catalogue_of_both_protocols_must_state_its_routing():
    [problem] = unstated_routing(campaign("infiniband", "ethernet"))
    assert "state one `routing`" in problem.text
    assert not [*unstated_routing(campaign("infiniband", "ethernet", routing="ecmp"))]
    assert not [*unstated_routing(with_offers())]


def test_a_campaign_of_0_7_0_keeps_its_flows_and_its_failover():
    values = campaign("infiniband", routing="ecmp").model_dump()
    del values["cluster"]["pxn"], values["workloads"][0]["deepep_flows"], values["failures"]
    stored = Campaign.model_validate(values)
    assert (stored.routing, stored.workloads[0].deepep_flows) == ("ecmp", 0)
    assert stored.failures.port_failover and stored.failures.deepep_failover
    values["failures"] = {"port_failover": False}
    assert not Campaign.model_validate(values).failures.port_failover
