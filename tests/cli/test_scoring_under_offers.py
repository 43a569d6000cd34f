"""A design is scored under the offer that is given, whatever kind of design it is."""

import msgspec
import pytest

from fabricsearch.client import InputError
from tests.cli.support import service_in, small, write_campaign
from tests.cli.test_inputs_are_kept import with_offers


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("offers"), workers=1) as service:
        yield service


@pytest.fixture(scope="module")
def campaign(service):
    campaign = service.client.submit(with_offers())
    campaign.cancel()
    return campaign


@pytest.fixture
def cables(tmp_path, command):
    file, path = write_campaign(tmp_path / "c.yaml", with_offers()), tmp_path / "vendor.csv"
    command("export", file, "rail-optimized@acme", "--format", "cables", "--out", path)
    return path


def test_the_clients_offer_overrules_that_of_any_design(campaign, cables):
    acme, bolt = (campaign.score(f"rail-optimized@{offer}") for offer in ("acme", "bolt"))
    assert acme.cost < bolt.cost
    for design in (
        *(acme, acme.design, msgspec.to_builtins(acme.design)),
        *("rail-optimized", "rail-optimized@acme", {"design": "rail-optimized"}),
        *(cables, cables.read_text()),
    ):
        result = campaign.score(design, offer="bolt")
        assert (result.design.offer, result.cost) == ("bolt", bolt.cost)
        with pytest.raises(InputError, match="offer"):
            campaign.score(design, offer="nobody")


def test_a_file_under_an_offer_is_named_after_the_file(
    service, campaign, cables, command, monkeypatch
):
    monkeypatch.setenv("FABRICSEARCH_SERVERS", service.url)
    monkeypatch.setenv("FABRICSEARCH_TOKEN", service.admin_token)
    bid = cables.rename(cables.with_name("bid.csv"))
    assert not command("score", campaign.id, f"{bid}@acme", "--json").status
    assert any(proposal.name.startswith("bid") for proposal in campaign.proposals())


def test_an_offer_leaves_the_at_sign_in_a_parts_name(service):
    values = with_offers()
    for offer in values["offers"]:
        for nic, name in zip(offer["hardware"]["nics"], ("CX7", "CX7@2x200"), strict=True):
            nic["name"] = name
    (campaign := service.client.submit(values)).cancel()
    name = "rail-optimized:6.4T:CX7@2x200"
    assert campaign.score(name, offer="bolt").key == campaign.score(f"{name}@bolt").key


def test_a_campaign_without_offers_ignores_one(service):
    (campaign := service.client.submit(small())).cancel()
    assert campaign.score("fat-tree", offer="acme").key == campaign.score("fat-tree").key
