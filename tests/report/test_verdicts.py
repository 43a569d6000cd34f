"""What is said to beat a wiring, in the terminal and on a page, while scores are missing."""

import msgspec
import pytest

from fabricsearch.cli.file_names import FRONTS
from fabricsearch.client import Saved
from fabricsearch.decision.filters import Filters
from fabricsearch.report.overview import Overview, benchmark_sections
from fabricsearch.report.pick import pick_rows, pick_section
from fabricsearch.search.front import front_of
from tests.report import samples

NOTHING = "Nothing found so far beats it"


def screened(number, *scores, **fields):
    return samples.result(number, *scores, stage="screen", **fields)


def folder_of(path, state, fine, screen, campaign=None, front_of=list):
    """A run's folder. By default its fronts are all of its results."""
    records = {
        "status.json": samples.status(
            state=state, saved={"screen": len(screen), "fine": len(fine)}
        ),
        "marked.json": [r for r in fine + screen if r.source == "user" or r.known_as],
        FRONTS["fine"]: samples.front(front_of(fine), simulator=fine[0].simulator),
        FRONTS["screen"]: samples.front(front_of(screen), stage="screen"),
    }
    for name, record in records.items():
        (path / name).write_bytes(msgspec.json.encode(record))
    (path / "results.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(fine + screen))
    (path / "campaign.json").write_text((campaign or samples.campaign()).model_dump_json())
    return path


@pytest.fixture(params=["terminal", "report"])
def said(request, tmp_path, monkeypatch):
    """What `shortlist` prints of a folder, or the parts of its report."""
    from fabricsearch.cli.commands import read

    def said(*arguments, stage="fine"):
        folder = folder_of(tmp_path, *arguments)
        if request.param == "report":
            monkeypatch.setattr("fabricsearch.report.offline._jobs", lambda *_: {})
            monkeypatch.setattr("fabricsearch.service.pool.engine.prove", lambda: None)
            read.report(str(folder), str(folder / "page.html"), stage)
            return (folder / "page.html").read_text()
        capture = request.getfixturevalue("capfd")
        read.shortlist(str(folder), stage)
        return " ".join(capture.readouterr().out.split())

    return said


OURS = samples.result(9, 100, 2.0, 0.5, source="user")


@pytest.mark.parametrize("state", ["cancelled", "failed"])
@pytest.mark.parametrize("own_screen", [[], [screened(9, 100, 1.9, 0.5, source="user")]])
def test_wirings_that_were_only_screened_count(said, state, own_screen):
    text = said(state, [OURS], [screened(1, 75, 1.5, 0.6), screened(2, 50, 3.0, 0.6), *own_screen])
    assert NOTHING not in text
    assert "By screen scores, 1 wiring beats it: 00000001, for 25 less" in text
    assert "its re-check is unfinished" in text


def test_an_unfinished_re_check_never_clears_a_wiring(said):
    text = said("cancelled", [OURS], [screened(2, 50, 3.0, 0.6)])
    assert NOTHING not in text
    assert "That is not final" in text


def test_a_textbook_design_is_not_said_to_be_beaten_by_nothing(said):
    hpn = samples.result(8, 100, 2.0, 0.5, known_as="hpn")
    assert "00000001 (screen)" in said("cancelled", [hpn], [screened(1, 75, 1.5, 0.6)])


def test_a_finished_re_check_overrules_the_screen(said):
    text = said("done", [OURS], [screened(1, 75, 1.5, 0.6)])
    assert NOTHING in text
    assert "unfinished" not in text


def test_a_proposal_that_was_scored_at_the_other_stage_counts(said):
    text = said("done", [OURS], [screened(1, 75, 1.5, 0.6, source="user")])
    assert NOTHING not in text
    assert "00000001 (yours)" in text


def test_a_proposal_that_was_only_screened_is_held_against_the_pick(said):
    text = said(
        "done", [samples.result(1, 100, 2.0, 0.5)], [screened(2, 70, 2.0, 0.5, source="user")]
    )
    assert "00000002 (yours) has only screen scores. If they hold it is the better buy" in text
    assert "What beats 00000002 (yours)" in text


@pytest.mark.parametrize(("rival_cost", "is_better"), [(40, False), (80, True)])
def test_a_proposal_that_a_screened_wiring_beats_is_no_better_buy(said, rival_cost, is_better):
    screens = [screened(2, 70, 2.0, 0.5, source="user"), screened(3, rival_cost, 2.0, 0.6)]
    text = said("cancelled", [samples.result(1, 100, 2.0, 0.5)], screens)
    assert ("it is the better buy" in text) == is_better
    assert "What beats 00000002 (yours)" in text


@pytest.mark.parametrize(
    ("stage", "status", "remedy"),
    [
        ("fine", {"archived": True}, "look for its fine scores in the archive's file"),
        ("fine", {"state": "running"}, "score it with --stage fine"),
        ("screen", {"saved": {"screen": 10_001, "fine": 1}}, "score it with --stage screen"),
    ],
)
def test_scores_that_were_not_read_are_not_said_to_be_missing(stage, status, remedy):
    other = "screen" if stage == "fine" else "fine"
    front = samples.front([samples.result(1, 100, 2.0, 0.5, stage=stage)], stage=stage)
    own = samples.result(2, 70, 2.0, 0.5, stage=other, source="user")
    seen = Overview(samples.campaign(), samples.status(**status), front, [], [own])
    sections = pick_section(seen), *benchmark_sections(seen)
    text = " ".join(sentence for section in sections for sentence in section.sentences)
    assert "has only" not in text
    assert f"known here only by its {other} scores" in text
    assert remedy in text


@pytest.mark.parametrize(
    ("simulator", "has_store", "remedy"),
    [
        (OURS.simulator, True, "score it with --stage fine"),
        (OURS.simulator, False, "give its key to `evaluate` with --stage fine"),
        ("fine-3", True, "score it in a new campaign"),
    ],
)
def test_scoring_is_advised_only_where_it_can_work(tmp_path, simulator, has_store, remedy):
    fine = [samples.result(1, 100, 2.0, 0.5, simulator=simulator)]
    folder_of(tmp_path, "done", fine, [screened(2, 70, 2.0, 0.5, source="user")])
    if has_store:
        (tmp_path / "store.sqlite").touch()
    [section] = benchmark_sections(Saved(tmp_path).overview())
    assert section.sentences[-1] == f"To weigh it, {remedy}."


def test_an_old_simulator_s_scores_are_marked_in_place_of_its_verdict(said):
    text = said("done", [samples.result(1, 100, 2.0, 0.5, simulator="fine-2")], [])
    assert "fine-2, an old simulator with known mistakes" in text
    assert "old simulator" not in said("done", [OURS], [])


@pytest.mark.parametrize("most_screens", [1, 2])
@pytest.mark.parametrize("stage", ["fine", "screen"])
def test_a_saved_wiring_off_the_front_is_weighed(tmp_path, monkeypatch, stage, most_screens):
    monkeypatch.setattr("fabricsearch.report.overview.MOST_SCREENS_WEIGHED", most_screens)
    scores = [(1, 100, 1.0, 0.5), (2, 110, 1.0, 0.5)]
    results = {
        each: [samples.result(*s, stage=each, position=s[0], watts=200 - s[1]) for s in scores]
        for each in ("fine", "screen")
    }
    folder_of(tmp_path, "done", *results.values(), front_of=front_of)
    rows = pick_rows(Saved(tmp_path).overview(stage), Filters(max_watts=95))
    assert [row.point.result for row in rows] == results[stage][1:]


def test_the_knee_of_an_unfinished_search_comes_with_a_warning(tmp_path, capfd):
    from fabricsearch.cli.arguments import open_design
    from fabricsearch.cli.commands import read

    folder = folder_of(tmp_path, "cancelled", [OURS], [])
    open_design("knee", samples.campaign(), Saved(folder))
    assert "its re-check is unfinished" in capfd.readouterr().err
    read.front(str(folder), "fine")
    assert "its re-check is unfinished" in capfd.readouterr().out


def test_the_front_shows_a_proposal_by_its_name(tmp_path, capfd):
    from fabricsearch.cli.commands import read

    folder = folder_of(tmp_path, "done", [OURS], [])
    named = [{"key": OURS.key, "name": "acme.xlsx", "scored_at": 1}]
    (folder / "proposals.json").write_bytes(msgspec.json.encode(named))
    read.front(str(folder))
    assert "00000009 (yours: acme.xlsx)" in " ".join(capfd.readouterr().out.split())
