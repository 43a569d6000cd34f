"""What a page asks for is done once, though the browser sends it twice."""

import httpx
from playwright.sync_api import expect

from tests.cli.support import service_in, small
from tests.report.browser import chromium, needs_chromium, tab
from tests.service.web.test_pages import create_token, sign_in

pytestmark = needs_chromium


def test_a_copy_of_a_pages_request_changes_nothing(tmp_path):
    def repeat(request):
        copy = {"headers": request.headers, "content": request.post_data_buffer}
        assert httpx.post(request.url, **copy, timeout=60, trust_env=False).is_success

    with service_in(tmp_path) as service, chromium() as browser, tab(browser) as page:
        campaign = service.client.submit(small(900_000))
        page.goto(service.url)
        sign_in(page, service.admin_token)
        page.get_by_role("link", name="Tokens").click()
        with page.expect_request(lambda request: request.method == "POST") as creation:
            create_token(page, "once")
        repeat(creation.value)
        assert [token.team for token in service.client.tokens()].count("once") == 1

        page.goto(f"{service.url}/#/campaigns/{campaign.id}")
        with page.expect_request("**/cancel") as cancelling:
            page.get_by_role("button", name="Cancel").click()
        expect(page.locator("#progress-line")).to_contain_text("cancelled")
        campaign.extend(900_001)
        repeat(cancelling.value)
        assert campaign.status().active
