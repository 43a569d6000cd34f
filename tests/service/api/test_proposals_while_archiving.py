"""A name or a check that is confirmed before a campaign is archived is in its archive."""

import pytest

from fabricsearch.cli.client import archive
from fabricsearch.cli.errors import Failure
from fabricsearch.client import ServiceError
from tests.cli.support import small
from tests.service.api.test_api import folder as folder
from tests.service.api.test_api import http as http
from tests.service.api.test_api import service as service


@pytest.fixture
def campaign(service):
    (campaign := service.client.submit(small(5))).wait()
    campaign.score("fat-tree", name="early")
    return campaign


def test_a_closed_campaign_takes_no_new_name(campaign, http):
    http("POST", f"/v1/campaigns/{campaign.id}/close", json={"for_s": 600})
    assert campaign.score("fat-tree", name="early")
    with pytest.raises(ServiceError, match="being archived"):
        campaign.score("fat-tree", name="late")
    assert [proposal.name for proposal in campaign.proposals()] == ["early"]


def test_nothing_is_dropped_if_a_name_comes_after_the_closing_has_lapsed(
    campaign, http, monkeypatch, tmp_path
):
    def slowly(*arguments, write=archive.write_archive):
        written = write(*arguments)
        http("POST", f"/v1/campaigns/{campaign.id}/close", json={"for_s": 0})
        campaign.score("fat-tree", name="late")
        return written

    monkeypatch.setattr(archive, "write_archive", slowly)
    with pytest.raises(Failure, match="lacks a proposal"):
        campaign.archive(tmp_path / "a.zip")
    assert not campaign.status().archived
