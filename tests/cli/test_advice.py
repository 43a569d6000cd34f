"""What a message says to do can be done."""

import io
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace
from rich.console import Console

from fabricsearch.cli.local import run
from fabricsearch.decision.records import Front
from fabricsearch.report.overview import Overview
from fabricsearch.report.progress import trust_section, trust_sentence
from fabricsearch.report.terminal import rivals_view
from fabricsearch.search.evidence import Missing
from fabricsearch.service.common.room import Room
from fabricsearch.store.base import StoreFull, Usage
from tests.cli.test_client_commands import vendor_cable_list
from tests.cli.test_destinations import first_run as first_run
from tests.cli.test_destinations import here as here
from tests.report import samples
from tests.search.world import trust_of


@pytest.mark.parametrize("verdict", ["moving", "too_short"])
def test_an_archived_campaign_is_to_be_searched_on_in_a_new_one(verdict):
    trust = replace(trust_of([samples.result(1, 100, 1.0, 0.5, stage="screen")]), verdict=verdict)
    status = samples.status(search=trust, archived=True)
    said = " ".join([trust_sentence(status), *trust_section(status).sentences])
    assert "extend" not in said and "--from" not in said  # The service refuses both.
    assert "To search longer, submit its file again" in said


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_a_verdict_says_by_which_scores_it_is(stage):
    result = samples.result(1, 100, 1.0, 0.5, stage=stage)
    front = Front(campaign="c", stage=stage, simulator="", upto=1, saved=1, members=[result])
    console = Console(file=io.StringIO(), width=200)
    console.print(rivals_view(result, Overview(samples.campaign(), samples.status(), front, [])))
    said = console.file.getvalue()
    assert f"{stage.capitalize()} scores" in said
    assert ("--stage fine" in said) == (stage == "screen")


def test_score_does_not_ask_for_an_old_run_to_be_finished(here, command, monkeypatch):
    stored = run.check_nothing_lost(Path("out"))
    old = mock.Mock(
        header=replace(stored.header, simulators={"screen": "screen-3", "fine": "fine-3"}),
        control=replace(stored.control, state="failed"),
    )
    monkeypatch.setattr(run, "check_nothing_lost", lambda _: old)
    outcome = command("score", "out", vendor_cable_list(here / "vendor.csv"))
    assert outcome.status == 2 and "--from out" in outcome.err


def test_score_does_not_ask_for_a_folder_with_no_store_to_be_run(here, command):
    shutil.copytree("out", "files", ignore=shutil.ignore_patterns("store.*"))
    outcome = command("score", "files", vendor_cable_list(here / "vendor.csv"))
    assert outcome.status == 2 and "Use `evaluate`" in outcome.err


@pytest.mark.parametrize("is_a_folder", [False, True])
async def test_only_a_service_s_user_is_told_to_archive(is_a_folder):
    store = mock.Mock(usage=mock.AsyncMock(return_value=Usage(90, 100, 2**40)))
    room = Room(store, is_a_folder)
    for refused in room.check_for_new_work, lambda: room.check_fits(1):
        with pytest.raises(StoreFull) as refusal:
            await refused()
        assert ("archive" in str(refusal.value)) != is_a_folder
    room.refuses_writes = True
    assert ("archive" in room.problem) != is_a_folder


@pytest.mark.parametrize("verdict", ["settled", "moving", "too_short"])
@pytest.mark.parametrize("is_settled", [True, False])
@pytest.mark.parametrize("state", ["done", "cancelled"])
def test_one_sentence_says_whether_to_order(verdict, is_settled, state):
    trust = replace(trust_of([samples.result(1, 100, 1.0, 0.5, stage="screen")]), verdict=verdict)
    said = trust_sentence(samples.status(search=trust, state=state), is_settled)
    may_order = (verdict, is_settled, state) == ("settled", True, "done")
    assert said.startswith("You can order this: " if may_order else "Do not order yet: ")
    assert said.count(".") == 1


@pytest.mark.parametrize("verdict", ["moving", "too_short"])
@pytest.mark.parametrize("ending", ["budget", "minutes", "exhausted", "stalled"])
@pytest.mark.parametrize("is_noise", [True, False])
def test_no_order_is_advised_beside_a_verdict_that_is_not_settled(verdict, ending, is_noise):
    missing = Missing(share=(0.01, 0.04), is_noise=is_noise, pick_gain=0, pick_may_change=False)
    trust = trust_of([samples.result(1, 100, 1.0, 0.5, stage="screen")])
    trust = replace(trust, verdict=verdict, missing=missing)
    said = trust_sentence(samples.status(search=trust, stopped_because=ending))
    assert said.startswith("Do not order yet: ")
    assert not (trust.is_noisy and "search longer" in said)
