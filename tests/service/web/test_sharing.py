"""Answers are shared by their addresses, and compared by every way in."""

import pytest
from playwright.sync_api import expect

from fabricsearch.client import Client, InputError, Question, Saved, ServiceError
from fabricsearch.service.server.api import token_routes
from tests.cli.support import command as command
from tests.cli.support import small
from tests.report import samples
from tests.report.browser import needs_chromium, tab
from tests.service.web.test_pages import sign_in
from tests.service.web.test_verdicts import browser as browser
from tests.service.web.test_verdicts import service as service


@pytest.fixture(scope="module")
def team(service):
    with Client(service.url, secret := service.client.create_token("buyers").secret) as client:
        client.secret = secret
        yield client


@pytest.fixture(scope="module")
def pair(team):
    """In the second, GPUs are far dearer and faster, and a switch is withdrawn."""
    first = small(40, name=samples.AWKWARD, cluster={"gpus": 64, "gpu_price": 100})
    second = small(40, cluster={"gpus": 64, "gpu_price": 90_000, "gpu_tflops": 5000})
    second["hardware"]["nics"][0]["price"] = 1900
    second["hardware"]["switches"].pop(0)
    campaigns = [*map(team.submit, (first, second))]
    for campaign in campaigns:
        campaign.wait()
    return campaigns


def test_a_team_manages_its_own_viewers_and_no_other_token(service, team, pair):
    service.client.create_token("rivals", "viewer")
    others = service.client.tokens()
    token = team.create_token(note="the board")
    assert (token.role, token.team) == ("viewer", "buyers")
    assert [each.id for each in team.tokens()] == [token.id]
    with Client(service.url, token.secret) as viewer:
        assert viewer.campaign(pair[0].id).status().state == "done"
        refused = [(viewer.create_token, (), 403)]
        refused += [(team.create_token, ("rivals",), 403)]
        refused += [(team.create_token, (None, r), 403) for r in ("team", "admin", "worker")]
        refused += [(team.revoke_token, (t.id,), 404) for t in others if t.id != token.id]
        for call, arguments, status in refused:
            with pytest.raises(ServiceError) as refusal:
                call(*arguments)
            assert refusal.value.status == status
        team.revoke_token(token.id)
        with pytest.raises(ServiceError, match="revoked"):
            viewer.whoami()


def test_a_team_cannot_fill_the_store_with_tokens(service):
    with Client(service.url, service.client.create_token("many").secret) as client:
        for _ in range(token_routes.MOST_VIEWERS):
            client.create_token()
        with pytest.raises(ServiceError, match="Revoke one first"):
            client.create_token()


def test_a_diff_scores_each_pick_as_the_other_campaign_would(pair):
    first, second = pair
    saved = [each.status().all_saved for each in pair]
    found = first.diff(second)
    assert [each.status().all_saved for each in pair] == saved
    changes = {each.field: (each.first, each.second) for each in found.inputs}
    assert changes["hardware.nics[1x400G].price"] == (1700, 1900)
    assert changes["hardware.switches[3.2T]"][1] is None and len(changes) == 5
    for side, home, guest in (found.first, first, second), (found.second, second, first):
        assert side.pick.key == home.pick().pick.key != guest.pick().pick.key and side.regret > 0
        real = home.score(guest.pick().pick.design, "final")
        assert (side.other_pick.key, side.other_pick.step_time_s) == (real.key, real.step_time_s)
        assert side.other_pick.cost == float(home.bill(real).cost)
    same = first.diff(first)
    assert not same.inputs and same.first.regret == 0 and same.first.front_matched == 1


def test_a_diff_says_why_a_pick_will_not_do_and_keeps_teams_apart(service, team, pair):
    (other := team.submit(small(3, cluster={"gpus": 32}))).wait()
    assert "differ in cluster.gpus" in pair[0].diff(other).first.problem
    assert "A has no pick" in repr(pair[0].diff(pair[1], max_cost=1))
    (theirs := service.client.submit(small(3))).wait()
    with pytest.raises(ServiceError) as refusal:
        pair[0].diff_in(team.campaign(theirs.id), Question(), [])
    assert refusal.value.status == 404


def test_an_archive_gives_what_the_service_does(
    service, team, pair, command, tmp_path, monkeypatch
):
    (campaign := team.submit(small(20))).wait()
    served = campaign.diff(pair[1]), campaign.explain(), campaign.export(format="cables")
    campaign.archive(archive := tmp_path / "a.zip")
    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", team.secret)
    local = command("diff", archive, pair[1].id, "--json").json
    assert (local["second"]["regret"], len(local["inputs"])) == (served[0].second.regret, 5)
    assert "cluster.gpu_tflops" in command("diff", pair[0].id, pair[1].id).out
    assert Saved(archive).explain().explanation == served[1].explanation
    assert Saved(archive).export("recommended", "cables", tmp_path / "c.csv") == served[2]
    assert (
        command(
            "export", archive, "recommended", "--format", "cables", "--out", tmp_path / "d.csv"
        ).status
        == 0
    )
    assert (tmp_path / "c.csv").read_bytes() == (tmp_path / "d.csv").read_bytes()
    for mistake in {"format": "pdf"}, {"price": False}:
        with pytest.raises(InputError, match="is none of"):
            Saved(archive).export(**mistake)


def test_answers_print_briefly_and_names_stay_text(pair):
    first, second = pair
    answers = first.status(), first.front(), first.pick(), first.bill(), first.explain()
    for answer in *answers, first.diff(second), first.whatif({"cluster": {"gpu_price": 900}}):
        assert len(repr(answer)) < 4000 and "<script" not in answer._repr_html_()
        assert ("<table>" in answer._repr_html_()) != (answer is answers[0])
    assert len(repr(answers[2].pick)) < 300 and len(repr(first.export(format="cables"))) < 1000


@needs_chromium
def test_a_link_and_a_teams_own_token_show_a_viewer_the_same(browser, service, team, pair):
    with tab(browser) as page, tab(browser) as viewer:
        page.goto(f"{service.url}/#/tokens")
        sign_in(page, team.secret)
        page.get_by_role("button", name="Create").click()
        expect(page.locator("#tokens")).to_contain_text("viewer")
        secret = page.locator("#secret").inner_text()
        page.goto(f"{service.url}/#/campaigns/{pair[0].id}")
        page.get_by_label("Budget").fill("$9,000 k")
        page.get_by_label("GPU price").fill("20k")
        page.locator("#table [data-show]").first.click()
        page.locator("#table [data-compare]").nth(1).click()
        page.get_by_label("The other").select_option(pair[1].id)
        page.get_by_role("button", name="Show what differs").click()
        expect(page.locator("#differences")).to_contain_text("cluster.gpu_tflops")
        viewer.goto(page.url)
        sign_in(viewer, secret)
        expect(viewer.locator("#pick")).to_contain_text("20,000 a GPU")
        assert viewer.get_by_label("Budget").input_value() == "$9,000 k"
        expect(viewer.locator("#designs h2")).to_have_text(page.locator("#designs h2").inner_text())
        expect(viewer.locator("#differences")).to_contain_text("cluster.gpu_tflops")
