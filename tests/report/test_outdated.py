from fabricsearch.decision.outdated import lenient_notes
from fabricsearch.report.pick import pick_section
from tests.report.samples import campaign, result
from tests.report.test_pick import overview


def test_the_defaults_need_no_warning():
    assert lenient_notes(campaign()) == []


def test_a_pick_under_the_assumptions_of_a_stored_campaign_says_so():
    stored = overview([result(1, 100, 2.0, 0.9)], drained_share=0, port_pairing="best")
    [note] = lenient_notes(stored.campaign)
    assert "no host is ever out of use" in note
    assert "ports pair freely" in note
    assert note in pick_section(stored).sentences
