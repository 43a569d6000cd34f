"""The report for a vendor has the search's wirings, whoever had them re-checked, and no user's."""

import httpx

from fabricsearch.cli.local.report import write_unpriced_report
from tests.cli.support import service_in, small


def test_it_goes_by_who_first_had_a_wiring_scored(tmp_path):
    def shown(campaign, key):
        write_unpriced_report(campaign, campaign.whole_overview(), "", path := tmp_path / "r.html")
        url = f"{service.url}/v1/campaigns/{campaign.id}/unpriced-report"
        token = {"Authorization": f"Bearer {service.admin_token}"}
        served = httpx.get(url, headers=token, timeout=120, trust_env=False).raise_for_status()
        return [key[:8] in page for page in (path.read_text(), served.text)]

    with service_in(tmp_path, workers=1) as service:
        campaign = service.client.submit(small(900_000))
        campaign.wait(lambda status: status.spent > 30 and campaign.cancel())
        for member in campaign.front("screen").members:
            campaign.score(member.design, "fine", name="a second look")
        pick = campaign.named("recommended")
        assert pick.is_own and shown(campaign, pick.key) == [True, True]
        campaign.archive(tmp_path / "searched.zip")
        assert shown(campaign, pick.key) == [True, True]

        other = service.client.submit(small(search={"evaluations": 1, "start_from_known": False}))
        other.wait()
        other.score(pick.design, "final")
        assert pick.key in [each.result.key for each in other.pick().shortlist]
        assert shown(other, pick.key) == [False, False]
        other.archive(tmp_path / "own.zip")
        assert shown(other, pick.key) == [False, False]
