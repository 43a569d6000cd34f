"""A name or a check that is confirmed before a campaign is archived is in its archive."""

import pytest

from fabricsearch.cli.client import archive
from fabricsearch.cli.errors import Failure
from fabricsearch.client import ServiceError
from fabricsearch.fabric.design import CableList
from tests.cli.support import small
from tests.service.api.test_api import folder as folder
from tests.service.api.test_api import http as http
from tests.service.api.test_api import service as service

CABLES = CableList("a,b,gbps\n" + "".join(f"gpu{n},leaf{n % 8 // 2},400\n" for n in range(64)))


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


def test_a_name_that_is_repeated_while_closed_keeps_its_place(campaign, http):
    """The download may already have the order."""
    campaign.score("fat-tree", name="later")
    before = campaign.proposals()
    http("POST", f"/v1/campaigns/{campaign.id}/close", json={"for_s": 600})
    assert campaign.score("fat-tree", name="early")
    assert campaign.proposals() == before
    http("POST", f"/v1/campaigns/{campaign.id}/close", json={"for_s": 0})
    campaign.score("fat-tree", name="early")
    assert [proposal.name for proposal in campaign.proposals()] == ["early", "later"]


@pytest.mark.parametrize(
    ("design", "stage", "name"), [(CABLES, "screen", None), ("fat-tree", "fine", "early")]
)
def test_a_closed_campaign_confirms_no_proposal_that_it_does_not_list(
    campaign, http, design, stage, name
):
    """A list without a name is one too, and so is a name's result of another stage."""
    campaign.score(CABLES, name="vendor")
    http("POST", f"/v1/campaigns/{campaign.id}/close", json={"for_s": 600})
    with pytest.raises(ServiceError, match="being archived"):
        campaign.score(design, stage, name=name)
    http("POST", f"/v1/campaigns/{campaign.id}/close", json={"for_s": 0})
    scored = campaign.score(design, stage, name=name)
    http("POST", f"/v1/campaigns/{campaign.id}/close", json={"for_s": 600})
    assert campaign.score(design, stage, name=name) == scored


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
