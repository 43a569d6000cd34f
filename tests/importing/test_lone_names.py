"""A plain list is asked about a name that may stand for several switches, or for none."""

import json

import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.importing.notes import inferred
from fabricsearch.importing.resolve import design_from_json
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from tests.cli.support import small
from tests.importing.hall import QUESTION, UP
from tests.importing.readings import built, confirmed, design_of, draft, plain_with, refusal_of

LEAVES = sorted({row[0] for row in UP})


def under(*names):
    return [[leaf, "", name] for leaf in LEAVES for name in names]


LISTS = {
    "spine[01-04]": under("spine[01-04]"),
    "spine01..04": under("spine01..04"),
    "core": under("core"),
    "unused": [*UP, *under("unused")],
    "free": [*UP, ["sp0", "", "free"], ["sp1", "", "free"]],
    "p1-sp{1..4}": under("p1-sp{1..4}", "p2-sp{1..4}"),
}


@pytest.mark.parametrize("name", LISTS)
def test_it_is_asked_about_and_the_answer_lasts(name):
    data = plain_with(LISTS[name]).encode()
    assert repr(name) in refusal_of(data)
    assert [question.key for question in draft(data).questions] == ["switches"]
    design = design_of(data, confirmed(data))
    assert built(design_from_json(design.csv, QUESTION)) == built(design)


def test_a_name_that_is_no_switch_can_be_left_out():
    design = design_of(plain_with(LISTS["unused"]).encode(), "ignore: [unused]")
    assert built(design) == built(design_of(plain_with(UP).encode()))


def test_the_quote_s_counts_answer_it():
    data = plain_with(LISTS["spine[01-04]"]).encode()
    assert design_of(data, "expect: {switches: 9, links: 56}")
    assert "12 are expected" in refusal_of(data, "expect: {switches: 12, links: 56}")


@pytest.mark.parametrize("format", ["cables", "dot", "graphml", "netbox"])
def test_an_export_with_one_thin_spine_reads_back_with_no_question_or_warning(format):
    campaign = parse_campaign(json.dumps(small()).encode())
    rows = [f"gpu{gpu},l{gpu // 11},400" for gpu in range(64)]
    rows += [f"l{leaf},core,400" for leaf in range(6)]
    data = "\n".join(["a,b,gbps", *rows]).encode()
    candidate = assemble(design_of(data, "switches: [core]", campaign), campaign)
    _, data = export(campaign, candidate, format, ExportOptions()).packed()
    design = design_of(data, "", campaign)
    assert built(design, campaign)[0] == candidate.wiring.key
    assert not [note for note in inferred(design) if "alone" in note or "very few" in note]
