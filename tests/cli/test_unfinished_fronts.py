"""The fine front of a campaign that is not done comes with a warning, in every format."""

import pytest

from tests.cli.support import service_in, small


@pytest.fixture(scope="module")
def cancelled(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("service"), workers=1) as service:
        campaign = service.client.submit(small(100_000))
        campaign.cancel()
        campaign.score("fat-tree", "fine")
        yield service, campaign.id


@pytest.mark.parametrize(
    "words", ["front", "shortlist", "front --csv", "front --json", "shortlist --json"]
)
def test_an_unfinished_recheck_is_warned_of(command, monkeypatch, cancelled, words):
    service, campaign = cancelled
    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
    outcome = command(*words.split(), campaign)
    assert outcome.status == 0
    assert "re-check is unfinished" in (outcome.err if "--" in words else outcome.out)
