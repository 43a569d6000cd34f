"""The client commands, against a real server and worker."""

import json
from pathlib import Path

import pytest

from fabricsearch.client import Saved
from tests.cli.support import service_in, small, write_campaign
from tests.waiting import until


@pytest.fixture(scope="module")
def running_service(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("service")) as service:
        yield service


@pytest.fixture
def service(running_service, monkeypatch, tmp_path):
    monkeypatch.setenv("FABRICSEARCH_SERVERS", running_service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", running_service.admin_token)
    monkeypatch.chdir(tmp_path)
    return running_service


def vendor_cable_list(path):
    """Four leaves with no links between them, as a spreadsheet saves it."""
    rows = [f"gpu{gpu},Leaf {gpu % 8 // 2},400G" for gpu in range(64)]
    path.write_text("\ufeffA,B,Gbps\r\n" + "\r\n".join(rows) + "\r\n", newline="")
    return path


def test_a_campaign_from_submission_to_deletion(service, command, tmp_path):
    file = write_campaign(tmp_path / "c.yaml", small(name="[red]=1+1"))
    done = command("submit", file, "--wait", "--json").json
    name = done["id"]
    assert (done["state"], done["stopped_because"]) == ("done", "budget")
    assert done["wirings"] == 120
    assert "[red]=1+1" in command("list").out
    assert "[red]=1+1" in command("status", name).out

    front = command("front", name, "--json").json
    costs = [member["cost"] for member in front["members"]]
    cheap = command("front", name, "--max-cost", costs[0], "--json").json["members"]
    assert {member["cost"] for member in cheap} == {costs[0]}
    assert len(command("front", name, "--csv").out.splitlines()) == 1 + len(costs)
    assert command("shortlist", name, "--json").json
    assert command("front", name, "--upto", 10**12).status == 2

    vendor = vendor_cable_list(tmp_path / "vendor.csv")
    scored = command("score", name, vendor, "--stage", "fine", "--json").json
    alone = command("evaluate", file, vendor, "--stage", "fine", "--json").json
    for field in ("key", "cost", "step_time_s", "resilience"):
        assert scored[field] == alone[field]
    assert command("score", name, vendor, "--stage", "fine", "--json").json == scored
    assert "beat" in command("score", name, vendor, "--stage", "fine").out

    extended = command("extend", name, "--by", 30, "--wait", "--json").json
    assert (extended["state"], extended["budget"]) == ("done", 150)
    results = [json.loads(line) for line in command("results", name).out.splitlines()]
    assert sum(r["stage"] == "screen" for r in results) == extended["saved"]["screen"]
    assert sum(r.spends for r in service.client.campaign(name).results("all")) == 150
    assert command("results", name, "--json").json == results
    assert command("results", name, "--after", results[-1]["cursor"], "--json").json == []
    assert command("audit", name, "--json").json["ok"]

    members = command("front", name, "--json").json["members"]
    assert command("archive", name).status == 0
    archive = tmp_path / f"{name}.zip"
    assert [json.loads(line) for line in command("results", archive).out.splitlines()] == results
    assert command("evaluate", archive, scored["key"][:8], "--json").json["key"] == scored["key"]
    assert command("front", name, "--json").json["members"] == members
    assert command("results", name).status == 1
    kept = archive.read_bytes()
    assert command("archive", name).status == 2
    assert archive.read_bytes() == kept

    assert command("delete", name).status == 0
    assert command("status", name).status == 1
    assert Saved(archive).status().id == name


def test_an_extension_adds_to_textbook_builds_that_passed_the_budget(service, command, tmp_path):
    file = write_campaign(tmp_path / "c.yaml", small(search={"evaluations": 2}))
    done = command("submit", file, "--wait", "--json").json
    assert done["spent"] > 5
    extended = command("extend", done["id"], "--by", 3, "--wait", "--json").json
    assert extended["budget"] == extended["spent"] == done["spent"] + 3


def test_a_cancelled_campaign_keeps_its_results_and_cannot_be_archived_before(
    service, command, tmp_path
):
    file = write_campaign(tmp_path / "c.yaml", small(evaluations=100_000))
    name = command("submit", file).out.strip()
    until(lambda: service.client.campaign(name).status().wirings)
    assert command("archive", name).status == 2
    assert command("audit", name, "--json").json["ok"]
    assert command("cancel", name, "--json").json["state"] == "cancelled"
    assert command("wait", name).status == 1
    assert command("audit", name, "--json").json["stages"]["screen"]["saved"] > 0


def test_a_new_quote_reuses_scores_that_equal_fresh_ones(service, command, tmp_path):
    old = service.client.submit(small(evaluations=60))
    old.wait()
    vendor = command("score", old.id, vendor_cable_list(tmp_path / "vendor.csv"), "--json").json
    quote = small(evaluations=60)
    quote["hardware"]["cables"][2]["price"] = 80.25
    quote["hardware"]["price_per_watt"] = 3
    file = write_campaign(tmp_path / "quote.yaml", quote)
    new = command("submit", file, "--from", old.id, "--wait", "--json").json["id"]
    carried = {(r.stage, r.key): r for r in service.client.campaign(new).results()}
    assert carried.keys() >= {(r.stage, r.key) for r in old.results()}
    for key in [vendor["key"], *(member.key for member in old.front("screen").members[:3])]:
        fresh = command("evaluate", new, key, "--json").json
        reused = carried["screen", key]
        assert (reused.cost, reused.step_time_s) == (fresh["cost"], fresh["step_time_s"])
    assert command("audit", new, "--json").json["ok"]

    write_campaign(file, small(evaluations=5, routing="ecmp"))
    afresh = command("submit", file, "--from", old.id)
    assert "routing changed" in afresh.err
    campaign = service.client.campaign(afresh.out.strip())
    assert campaign.wait().wirings < 60


def test_a_proposal_that_equals_a_saved_wiring_is_marked_as_the_user_s(service, command):
    campaign = service.client.submit(small(evaluations=60))
    campaign.wait()
    saved = list(campaign.results())
    screens = [each for each in saved if each.stage == "screen" and (each.networks or 1) == 1]
    found, textbook = (next(r for r in screens if r.source == s) for s in ("search", "textbook"))
    for result in (found, textbook, found):
        command("export", campaign.id, result.key, "--format", "cables", "--out", "vendor.csv")
        assert campaign.score(Path("vendor.csv")) == result
    assert list(campaign.results()) == saved
    requoted = service.client.submit(small(evaluations=1), reuse=campaign.id)
    assert command("archive", campaign.id, "--out", "a.zip").status == 0  # It waits for the quote.
    for source in (campaign.id, "a.zip", requoted.id):
        shown = command("shortlist", source, "--stage", "screen").out
        assert (
            shown.count(f"What beats {found.key[:8]} (yours: vendor.csv; counts not checked)") == 1
        )
        assert (
            f"What beats {textbook.key[:8]} ({textbook.known_as}, yours: vendor.csv; counts"
            in shown
        )
    assert not [result for result in campaign.marked("fine") if result.source == "user"]


def test_tokens_are_created_listed_and_revoked(service, command, monkeypatch):
    token = command("token", "create", "blue", "--note", "for a laptop", "--json").json
    listed = command("token", "list").out
    assert token["id"] in listed
    assert token["secret"] not in listed + command("token", "list", "--json").out
    with monkeypatch.context() as patch:
        patch.setenv("FABRICSEARCH_TOKEN", token["secret"])
        assert command("list", "--json").json == []
        assert command("token", "list", "--json").json == []
        assert command("token", "create", "--role", "team").status == 1
        viewer = command("token", "create", "--json").json
        assert (viewer["role"], viewer["team"]) == ("viewer", "blue")
        assert command("token", "revoke", viewer["id"]).status == 0
    assert command("token", "revoke", token["id"]).status == 0
    monkeypatch.setenv("FABRICSEARCH_TOKEN", token["secret"])
    assert "revoked" in command("list").err
