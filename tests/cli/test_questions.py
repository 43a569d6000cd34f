"""A later question is settled on a service and in a run's folder, and is provisional elsewhere."""

import json
import shutil

import httpx
import pytest

from fabricsearch.client import Filters, Question, Saved
from fabricsearch.decision.point import points
from fabricsearch.report.pages import front_page
from tests.cli.support import service_in, small, spawn, write_campaign

PRICED = small(300, cluster={"gpus": 64, "gpu_price": 30_000})


def frugal_question(source):
    """A power limit that the campaign's own finalists break."""
    watts = sorted(point.watts for point in points(source.results("screen")))
    question = Question(2000, Filters(max_watts=watts[len(watts) // 10]))
    assert not source.standing(question).settled
    return question


def recommended(outcome):
    [pick] = (each["result"] for each in outcome.json if "recommended" in each["roles"])
    return pick


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    folder = tmp_path_factory.mktemp("questions")
    file = write_campaign(folder / "campaign.json", PRICED)
    run = spawn("run", file, "--out", folder / "run", "--workers", 2)
    out, err = run.communicate()
    assert run.returncode == 0, err
    assert "final scores" in out and "provisional" not in out
    return folder / "run"


@pytest.fixture
def folder(finished, tmp_path):
    return shutil.copytree(finished, tmp_path / "run")


@pytest.mark.xdist_group("questions")
def test_a_folder_is_settled_once_and_its_export_is_its_shortlists(folder, command, tmp_path):
    before, question = Saved(folder).status(), frugal_question(Saved(folder))
    assert Saved(folder).standing().settled and before.core_seconds["final"] > 0
    first = command("shortlist", folder, *question.options().split(), "--json")
    assert "settling the pick" in first.err and "provisional" not in first.err
    assert recommended(first)["stage"] == "final"
    after = Saved(folder).status()
    assert after.spent == before.spent and after.also_saved["final"] > before.also_saved["final"]
    options = *question.options().split(), "--format", "bom", "--out", tmp_path / "bom.csv"
    exported = command("export", folder, "recommended", *options)
    assert f"is wiring {recommended(first)['key'][:8]}" in exported.err
    assert Saved(folder).status() == after and command("audit", folder).status == 0
    assert "yours" not in command("shortlist", folder, *question.options().split()).out
    lines = (folder / "results.jsonl").read_text().splitlines()
    assert {json.loads(line)["stage"] for line in lines} == {"screen", "fine"}


@pytest.mark.xdist_group("questions")
def test_files_alone_give_a_provisional_pick(folder, command):
    (folder / "store.sqlite").unlink()
    options = frugal_question(Saved(folder)).options()
    outcome = command("shortlist", folder, *options.split(), "--json")
    assert recommended(outcome) and "provisional" in outcome.err
    assert f"`fabricsearch shortlist NEW{options}`" in outcome.err
    assert "provisional" not in command("shortlist", folder).out


@pytest.mark.xdist_group("questions")
def test_the_final_stage_gives_the_settled_pick(folder, command):
    options = frugal_question(Saved(folder)).options().split()
    by_final = command("shortlist", folder, *options, "--stage", "final", "--json")
    assert "settling the pick" in by_final.err
    assert by_final.json == command("shortlist", folder, *options, "--json").json


@pytest.mark.xdist_group("questions")
def test_a_question_that_is_ended_while_it_writes_leaves_a_folder_that_reads(
    folder, command, monkeypatch
):
    def interrupted(*_):
        raise KeyboardInterrupt

    question = frugal_question(Saved(folder))
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("fabricsearch.cli.local.run.write_records", interrupted)
        Saved(folder).settle(question)
    assert command("audit", folder).status == 0
    assert Saved(folder).status().state == "done" and Saved(folder).standing(question).settled


@pytest.mark.xdist_group("questions")
def test_the_report_follows_a_pick_that_a_later_question_moves(folder, monkeypatch):
    picks = iter([["before"], ["after"]])
    monkeypatch.setattr("fabricsearch.cli.local.run._own_pick", lambda _: next(picks))
    (folder / "report.html").write_text("outdated")
    assert Saved(folder).settle(frugal_question(Saved(folder))).settled
    assert "Recommended" in (folder / "report.html").read_text()


def test_a_later_proposal_leaves_the_pick_provisional_until_it_is_weighed(
    tmp_path, command, monkeypatch
):
    with service_in(tmp_path) as service:
        monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
        monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
        campaign = service.client.submit(PRICED)
        campaign.wait()
        assert front_page(campaign.overview()).settled
        rechecked = {result.key for result in campaign.results("fine")}
        screened = points(r for r in campaign.results("screen") if r.key not in rechecked)
        campaign.score(screened[0].result.design, "fine", name="vendor")
        assert not campaign.standing().settled and not front_page(campaign.overview()).settled
        assert "provisional" in command("wait", campaign.id).out
        assert not any("provisional" in note for note in campaign.bill().notes)
        assert campaign.standing().settled
        assert "provisional" not in command("wait", campaign.id).out
        assert front_page(campaign.whole_overview()).settled

        dearest = screened[-1].key
        assert "Nothing found" not in command("score", campaign.id, dearest, "--stage", "final").out
        assert dearest in {result.key for result in campaign.marked()}


def test_a_service_settles_a_question_and_archives_all_that_it_took(tmp_path):
    with service_in(tmp_path) as service:
        campaign = service.client.submit(PRICED)
        done, told = campaign.wait(), []
        question = frugal_question(campaign)
        standing = campaign.settle(question, told.append)
        assert standing.settled and told[-1] == standing and campaign.standing(question).settled
        added = list(campaign.results("all", done.cursor))
        assert len(added) == standing.scored > 0
        assert all(result.source == "user" and result.challenger for result in added)
        assert not any(result.is_own for result in campaign.marked())
        assert campaign.settle(question).scored == 0
        while campaign.settle().scored:  # One question's scores can give another challengers.
            campaign.settle(question)
        assert "final" not in {result.stage for result in campaign.results()}
        pick = campaign.named("recommended", question.filters, question.gpu_price)
        url, token = f"{service.url}/v1/campaigns/{campaign.id}/question", service.admin_token
        for query in "max_cost=lots", "gpu_price=-1", "watts=1":
            reply = httpx.post(
                f"{url}?{query}", headers={"Authorization": f"Bearer {token}"}, trust_env=False
            )
            assert reply.status_code == 422
        campaign.archive(tmp_path / "a.zip")
        archive = Saved(tmp_path / "a.zip")
        assert archive.standing(question).settled and archive.verdicts() == campaign.verdicts()
        assert archive.pick().settled and campaign.pick().settled
        for source in archive, campaign:
            assert source.named("recommended", question.filters, question.gpu_price) == pick
            assert "archive" in source.settle(Question(5, Filters(min_resilience=0.3))).problem
