"""A result of an older simulator is exported with today's order, if its wiring is the same."""

import csv
import json
from decimal import Decimal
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
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Result
from tests.cli.support import small
from tests.fabric.campaigns import campaign

_LINES = Path(__file__).with_name("orders_of_0_6_0.jsonl").read_text().splitlines()
ORDERS = {record["seed"]: record for record in map(json.loads, _LINES)}
"""What 0.6.0 itself saved for quotes that are now priced otherwise. Never remake them."""
CAMPAIGN = parse_campaign(json.dumps(small()).encode())


@pytest.fixture(scope="module")
def old():
    evaluator = Evaluator(CAMPAIGN)
    result = evaluator.score(evaluator.prepare(read_design("rail-only", CAMPAIGN)), "screen")
    return replace(result, simulator="screen-0")


def test_the_same_wiring_is_given(old):
    assert design_as_saved(CAMPAIGN, old) == old.design


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"key": "0" * 32}, "wires it differently"),
        ({"design": Genome((Attached(gbps=400, group=64),))}, "refuses it"),
    ],
)
def test_another_wiring_is_refused(old, change, words):
    with pytest.raises(InputError, match=f"scored by screen-0, and this fabricsearch {words}"):
        as_saved(CAMPAIGN, replace(old, **change))


@pytest.mark.parametrize("seed", ORDERS)
def test_an_old_result_gets_todays_order_and_a_note_if_the_totals_differ(seed):
    saved = convert(ORDERS[seed]["result"], Result)
    quote, design = as_saved(Campaign.model_validate(ORDERS[seed]["campaign"]), saved)
    exported = export(quote, design, "bom", saved=saved)
    assert exported.files == export(quote, design, "bom").files
    lines = csv.DictReader(exported.packed()[1].decode().splitlines())
    differs = sum(Decimal(line["total"]) for line in lines) != Decimal(str(saved.cost))
    for words in exported.notes, sketch(quote, design, saved=saved).bill.sentences:
        assert (f"at {saved.cost:,}, and its scores keep" in "".join(words)) == differs


def test_an_old_result_that_now_costs_over_the_limit_is_still_exported(old):
    saved = replace(old, cost=old.cost - 2)
    quote = parse_campaign(json.dumps(small() | {"limits": {"max_cost": old.cost - 1}}).encode())
    notes = export(*as_saved(quote, saved), "bom", saved=saved).notes
    assert f"today's order for the same wiring, which costs {old.cost:,}." in "".join(notes)
    assert not any(
        "earlier" in note for note in export(CAMPAIGN, old.design, "bom", saved=old).notes
    )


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
