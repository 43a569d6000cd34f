"""An exported cable list reads back unasked, whichever optional columns it has."""

import json
import re

import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from tests.cli.support import small
from tests.importing.readings import built, design_of

ANY_CAGE = {"fits": ["switch", "nic"], "ports": {"400": 1}}
HARDWARE = {
    "switches": [{"name": "switch", "price": 7000, "ports": {"400": 16}}],
    "nics": [{"name": "nic", "ports": 1, "gbps": 400, "price": 1700}],
    "cables": [{"name": "dac", "gbps": 400, "max_m": 3, "price": 160}],
    "modules": [
        {"name": "short", "medium": "mmf", "max_m": 10, "price": 300, **ANY_CAGE},
        {"name": "long", "medium": "smf", "max_m": 500, "price": 600, **ANY_CAGE},
    ],
    "fibres": [
        {"name": "mmf", "medium": "mmf", "metres": 10, "price": 20},
        {"name": "smf", "medium": "smf", "metres": 500, "price": 20},
    ],
}
HALLS = [{"name": name, "racks": 4, "network_racks": 8} for name in "AB"]
SECTIONS = {
    "modules": {},
    "phases": {"cluster": {"gpus": 256, "phases": [{"gpus": 128}, {"gpus": 256, "months": 12}]}},
    "halls": {"site": {"halls": HALLS, "routes": [{"between": ["A", "B"], "metres": 100}]}},
}


@pytest.mark.parametrize("name", SECTIONS)
def test_with_the_columns_of(name):
    values = small(cluster={"gpus": 256}, hardware=HARDWARE) | SECTIONS[name]
    campaign = parse_campaign(json.dumps(values).encode())
    candidate = named_baseline("fat-tree", campaign).candidate
    _, data = export(campaign, candidate, "cables", ExportOptions()).packed()
    assert built(design_of(data, "", campaign), campaign) == (candidate.wiring.key, candidate.bill)


@pytest.mark.parametrize("family", ["fat-tree", "hpn", "rail-only"])
@pytest.mark.parametrize("edges", [1, 10_000])
def test_a_graph_reads_alike_from_either_end_of_its_edges(family, edges):
    campaign = parse_campaign(json.dumps(small()).encode())
    candidate = named_baseline(family, campaign).candidate
    _, data = export(campaign, candidate, "dot", ExportOptions()).packed()
    data = re.sub(rb'(\S+) -- ("[^ ;]+)', rb"\2 -- \1", data, count=edges)
    assert built(design_of(data, "", campaign), campaign)[0] == candidate.wiring.key
