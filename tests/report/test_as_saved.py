"""A result of an older simulator is exported only if its hardware is still the same."""

import csv
import json

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.importing.resolve import read_design
from fabricsearch.report.as_saved import as_saved, design_as_saved
from fabricsearch.report.exports.formats import export
from fabricsearch.simulate.evaluator import Evaluator
from tests.cli.support import small
from tests.fabric.campaigns import campaign
from tests.fabric.test_power_limit import LEAF_SPINE, TWO_PROTOCOLS

CAMPAIGN = parse_campaign(json.dumps(small()).encode())


@pytest.fixture(scope="module")
def old():
    evaluator = Evaluator(CAMPAIGN)
    result = evaluator.score(evaluator.prepare(read_design("rail-only", CAMPAIGN)), "screen")
    return replace(result, simulator="screen-0")


def test_the_same_hardware_is_given(old):
    assert design_as_saved(CAMPAIGN, old) == old.design


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"cost": 1}, "prices it at"),
        ({"key": "0" * 32}, "wires it differently"),
        ({"design": Genome((Attached(gbps=400, group=64),))}, "refuses it"),
    ],
)
def test_other_hardware_is_refused(old, change, words):
    with pytest.raises(InputError, match=f"scored by screen-0, and this fabricsearch {words}"):
        as_saved(CAMPAIGN, replace(old, **change))


def test_a_use_that_shows_no_parts_needs_only_the_same_wiring(old):
    assert design_as_saved(CAMPAIGN, replace(old, cost=1)) == old.design
    with pytest.raises(InputError, match="wires it differently"):
        design_as_saved(CAMPAIGN, replace(old, key="0" * 32))


def test_a_dearer_nic_that_an_earlier_release_chose_is_still_ordered(old):
    nics = [{"name": f"at-{n}", "ports": 1, "gbps": 400, "price": n} for n in (1200, 3000)]
    _, wiring, dear, *_ = assemble(LEAF_SPINE, campaign(128, 64, hardware={"nics": nics[1:]}))
    saved = replace(old, simulator="screen-5", key=wiring.key, design=LEAF_SPINE, **dear._asdict())
    quote, design = as_saved(campaign(128, 64, hardware={"nics": nics}), saved)
    assert "nic,at-3000,128" in export(quote, design, "bom").packed()[1].decode()


def test_the_protocol_that_an_earlier_release_chose_for_its_power_is_still_ordered(old):
    _, wiring, dear, *_ = assemble(
        LEAF_SPINE, campaign(128, hardware={"switches": TWO_PROTOCOLS[2:]})
    )
    question = campaign(128, hardware={"switches": TWO_PROTOCOLS}, max_watts=dear.watts)
    assert assemble(LEAF_SPINE, question).bill.cost < dear.cost
    saved = replace(old, simulator="screen-3", key=wiring.key, design=LEAF_SPINE, **dear._asdict())
    lines = [
        *csv.DictReader(export(*as_saved(question, saved), "bom").packed()[1].decode().split())
    ]
    assert {line["name"] for line in lines if line["kind"] == "switch"} == {"dear"}
    assert sum(float(line["total"]) for line in lines) == dear.cost
