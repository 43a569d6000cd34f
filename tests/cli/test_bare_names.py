"""A family's name is never taken for its usual build where the user was shown another."""

import re

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.search.front import front_of
from tests.cli.support import small, write_campaign
from tests.report import samples
from tests.report.test_verdicts import folder_of

FAMILY = "rail-only"


@pytest.fixture
def run_with(tmp_path):
    """Makes a run's folder from the scores of the usual build and another. And the usual's key."""
    campaign = load_campaign(write_campaign(tmp_path / "c.yaml", small()))
    usual = named_baseline(FAMILY, campaign).candidate

    def folder(usual_scores, other_scores, *better):
        first = samples.result(1, *usual_scores, known_as=FAMILY, design=usual.design)
        other = samples.result(2, *other_scores, known_as=FAMILY)
        results = [replace(first, key=usual.wiring.key), other]
        results += [samples.result(3, *scores) for scores in better]
        return folder_of(tmp_path, "done", results, [], campaign, front_of)

    return folder, usual.wiring.key


def export(command, folder, design):
    return command("export", folder, design, "--format", "bom", "--out", folder / "bom.csv")


@pytest.mark.parametrize("words", ["evaluate", "explain", "compare fat-tree"])
def test_it_is_refused_if_the_pick_is_another_build(run_with, command, words):
    folder, _ = run_with
    verb, *others = words.split()
    refused = command(verb, folder((200, 2.0, 0.5), (100, 2.0, 0.5)), *others, "Rail-Only")
    assert refused.status == 2 and "ambiguous" in refused.err and "00000002" in refused.err


def test_the_refusal_names_the_usual_build_so_that_it_can_be_exported(run_with, command):
    folder, key = run_with
    out = folder((200, 2.0, 0.5), (100, 2.0, 0.5))
    refused = export(command, out, FAMILY)
    assert refused.status == 2 and not (out / "bom.csv").exists()
    [name] = re.findall("'(rail-only:.*)'", refused.err)
    assert f"is wiring {key[:8]}" in export(command, out, name).err


def test_an_export_is_refused_if_a_filter_picks_another_build(run_with, command):
    folder, _ = run_with
    out = folder((100, 2.0, 0.5), (99, 9.0, 0.5))
    assert "00000002" in command("shortlist", out, "--max-cost", "99").out
    assert "ambiguous" in export(command, out, FAMILY).err


def test_it_is_the_usual_build_where_no_other_is_put_forward(run_with, command):
    folder, key = run_with
    done = export(command, folder((100, 2.0, 0.5), (200, 3.0, 0.4)), FAMILY)
    assert done.status == 0 and f"is wiring {key[:8]}" in done.err


def test_it_is_the_usual_build_where_another_is_only_shown_for_comparison(run_with, command):
    folder, key = run_with
    out = folder((200, 2.0, 0.5), (100, 2.0, 0.5), (50, 1.0, 0.9))
    assert "00000002 (rail-only)" in command("shortlist", out).out
    done = export(command, out, FAMILY)
    assert done.status == 0 and f"is wiring {key[:8]}" in done.err and "give its key" in done.err


def test_it_is_the_usual_build_before_a_run_has_written_its_results(run_with, command):
    folder, key = run_with
    out = folder((200, 2.0, 0.5), (100, 2.0, 0.5))
    (out / "front.json").unlink()
    assert f"is wiring {key[:8]}" in export(command, out, FAMILY).err
