from fabricsearch.report.placements import pick_notes, placement_section, weights_sentence
from fabricsearch.simulate.result import WorkloadScore
from tests.report.samples import campaign, result


def scored(scattered_s, drained_s, **fields):
    workloads = {"dense": WorkloadScore(2.0, scattered_s, 2.1, drained_s)}
    return result(1, 100, 2.0, 0.9, workloads=workloads, **fields)


def test_the_notes_give_the_oversubscription_and_the_worst_placement():
    assert pick_notes(scored(2.1, 2.3, oversubscription=384 / 28), campaign()) == [
        "Counting all their links to switches, its leaves are oversubscribed by up to 13.7:1.",
        "In its worst placement, with 1% of hosts out of use, a step takes 2.300 s, 15.0% longer "
        "than packed.",
    ]
    assert "on scattered servers, a step takes 3.000 s" in pick_notes(scored(3, 2.3), campaign())[0]
    assert pick_notes(scored(1.9, 2.0, oversubscription=1), campaign()) == [
        "Counting all their links to switches, its leaves are not oversubscribed.",
        "In its worst placement a step takes 2.000 s, as when packed.",
    ]


def test_nothing_is_said_of_placements_that_were_not_scored():
    packed = campaign(scattered_share=0, drained_share=0)
    assert pick_notes(scored(None, None), packed) == []
    assert pick_notes(result(1, 100, 2.0, 0.9), campaign()) == []
    assert placement_section(scored(2.5, None), campaign(drained_share=0)).table.rows == [
        ["On packed servers", "2.000 s"],
        ["On scattered servers", "2.500 s"],
    ]


def test_the_weights_are_stated():
    assert weights_sentence(campaign().cluster).endswith(
        "45% on packed servers, 10% on scattered servers and 45% with 1% of hosts out of use."
    )
