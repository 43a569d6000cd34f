"""A result of an older simulator is exported only if its hardware is still the same."""

import csv
import json
from pathlib import Path

import pytest
from msgspec import convert
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.importing.resolve import read_design
from fabricsearch.report.as_saved import as_saved, design_as_saved
from fabricsearch.report.exports.formats import export
from fabricsearch.report.sketch import sketch
from fabricsearch.report.study import study
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Result
from tests.cli.support import small
from tests.fabric.campaigns import campaign
from tests.fabric.test_assemblies import fibre, module
from tests.fabric.test_power_limit import LEAF_SPINE, TWO_PROTOCOLS
from validation.quotes.old_orders import differences

_LINES = Path(__file__).with_name("orders_of_0_6_0.jsonl").read_text().splitlines()
ORDERS = {record["seed"]: record for record in map(json.loads, _LINES)}
"""What 0.6.0 itself exported for quotes that are now priced otherwise. Never remake them."""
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
    unused = {"modules": [module("unused", ["sw", "at-3000"], {400: 1}, price=9000)]}
    quote = campaign(128, 64, hardware={"nics": nics, "fibres": [fibre()]} | unused)
    assert assemble(LEAF_SPINE, quote).bill.cost < saved.cost
    assert "nic,at-3000,128" in export(*as_saved(quote, saved), "bom").packed()[1].decode()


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


def saved_order(seed):
    record = ORDERS[seed]
    return as_saved(Campaign.model_validate(record["campaign"]), convert(record["result"], Result))


@pytest.mark.parametrize("seed", ORDERS)
def test_an_order_of_0_6_0_is_exported_byte_for_byte(seed):
    assert not differences(ORDERS[seed])


def test_an_explanation_has_the_saved_cost_throughout():
    dossier = study(*saved_order(41), final=False)
    total = sum(float(line["total"]) for line in csv.DictReader(dossier.bom_csv.splitlines()))
    assert dossier.result.cost == ORDERS[41]["result"]["cost"] == pytest.approx(total)


@pytest.mark.parametrize(("seed", "lacks_shuffles"), [(36, True), (49, False)])
def test_an_old_order_says_if_it_lacks_shuffles(seed, lacks_shuffles):
    saved = saved_order(seed)
    for words in export(*saved, "bom").notes, sketch(*saved).bill.sentences:
        assert ("cannot be cabled" in "".join(words)) == lacks_shuffles


def test_a_final_score_of_0_6_0_is_not_taken_for_one_of_the_first_release():
    rows = [f"gpu{n},tor{n // 16},400,1" for n in range(32)] + ["tor0,tor1,400,7"]
    design, quote = CableList("\n".join(["a,b,gbps,quantity", *rows])), campaign(32)
    _, wiring, bill, *_ = assemble(design, quote)
    saved = Result(
        key=wiring.key, stage="final", simulator="final-1", design=design, **bill._asdict()
    )
    assert as_saved(quote, saved)[1] == design
    [note] = outdated_notes("final-1")
    assert [note.replace("final-1", "fine-5")] == outdated_notes("fine-5")
