"""A switch's data sheet may list a speed for which the catalogue has no cable."""

import json

import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import families_that_fit, named_baseline
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.search.explorer import Explorer
from tests.cli.support import small


def test_hpn_does_not_fit_without_a_cable_for_its_uplinks():
    file = small(cluster={"gpus": 64, "host_gbps": 800})
    file["hardware"]["switches"] = [{"name": "s", "price": 9000, "ports": {"800": 16, "400": 32}}]
    file["hardware"]["nics"] = [{"name": "2x400G", "ports": 2, "gbps": 400, "price": 1800}]
    campaign = parse_campaign(json.dumps(file).encode())
    families = families_that_fit(campaign)
    assert "fat-tree" in families and "hpn" not in families
    with pytest.raises(Unbuildable):
        named_baseline("hpn", campaign)
    assert Explorer(campaign, 10).ask().known_as
