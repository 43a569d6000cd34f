"""What the list says of a campaign that waits, and what a key that is sent again does."""

import httpx
import pytest

from fabricsearch.service.server.ownership.plan import CAMPAIGNS_A_SERVER
from tests.cli.support import service_in, small

ALL = "/v1/campaigns"


@pytest.fixture
def http(tmp_path):
    with service_in(tmp_path, workers=1) as service:
        headers = {"Authorization": f"Bearer {service.admin_token}"}
        options = {"base_url": service.url, "headers": headers, "timeout": 300, "trust_env": False}
        with httpx.Client(**options) as client:
            yield client


def submit(http, campaign, **options):
    return http.post(ALL, json=campaign, **options).raise_for_status().json()["id"]


def score(http, campaign, name=""):
    wanted = {"design": "fat-tree", "name": name}
    http.post(f"{ALL}/{campaign}/evaluations", json=wanted).raise_for_status()


def test_the_list_counts_a_result_of_a_queued_campaign(http):
    for _ in range(CAMPAIGNS_A_SERVER + 1):
        last = submit(http, small(1_000_000))
    score(http, last)
    [listed] = [status for status in http.get(ALL).json() if status["id"] == last]
    assert (listed["state"], listed["saved"]["screen"]) == ("queued", 1)


def test_a_key_that_is_sent_again_from_another_campaign_is_refused(http):
    first, other = submit(http, small(1)), submit(http, small(1))
    score(http, first, "first offer")
    score(http, other, "other offer")
    key = {"Idempotency-Key": "quote"}
    quote = submit(http, small(2), headers=key, params={"from": first})
    again = http.post(ALL, json=small(2), headers=key, params={"from": other})
    names = [proposal["name"] for proposal in http.get(f"{ALL}/{quote}/proposals").json()]
    assert (again.status_code, "other offer" in names) == (409, False)
