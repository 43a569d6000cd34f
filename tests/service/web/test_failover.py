"""A page in a real browser outlasts the node that it was talking to."""

import os
import signal

import httpx
import pytest
from playwright.sync_api import expect

from tests.cli.support import command as command
from tests.cli.test_cluster import folder as folder
from tests.report import samples
from tests.report.browser import chromium, needs_chromium, tab
from tests.service.web.test_pages import sign_in, submit

pytestmark = needs_chromium


@pytest.mark.timeout(900)
def test_the_pick_and_its_firmness_arrive_across_a_failover(command, folder):
    options = ("--workers", 1, "--servers", 1, "--timeout", 300, "--json")
    cluster = command("cluster", "up", "--data", folder, *options).json
    first, second, _ = cluster["servers"]
    target, held = first, []

    def balance(route):
        """A load balancer. Slow parts wait in it, so that they are under way when the node dies."""
        url = route.request.url
        if target == first and ("/firmness" in url or "/designs/" in url):
            held.append(route)
        else:
            route.continue_(url=url.replace(first, target))

    with chromium() as browser, tab(browser) as page:
        page.route(f"{first}/**", balance)
        page.goto(first)
        sign_in(page, cluster["token"])
        submit(page, samples.campaign_text(evaluations=40, gpu_price=20_000))
        expect(page.locator("#progress-line")).to_contain_text("done")
        pick = page.locator(".finalist", has_text="recommended").get_attribute("data-key")
        expect(page.locator("#pick h2")).to_contain_text(f"Recommended: {pick[:8]}")
        while len(held) < 2:
            page.wait_for_timeout(50)

        os.killpg(cluster["nodes"][0]["pid"], signal.SIGKILL)
        expect(page.locator("#problem")).to_contain_text("Not up to date")
        expect(page.locator("#problem")).to_contain_text("does not answer")
        target = second
        for route in held:
            route.continue_()
        expect(page.locator("#firmness")).to_contain_text("A GPU can relay around a dead NIC")
        expect(page.locator(f".design[data-key='{pick}']")).to_contain_text("Worst failures")
        expect(page.locator("#problem")).to_be_hidden()

        cost = float(page.locator("#pick tbody td").nth(3).inner_text().replace(",", ""))
        page.get_by_label("Budget").fill(str(cost - 1))
        expect(page.locator("#pick h2")).to_contain_text("within the filters")
        expect(page.locator("#doing")).to_be_hidden()
        assert pick[:8] not in page.locator("#pick h2").inner_text()
        page.get_by_role("button", name="Try other assumptions").click()
        expect(page.locator("#firmness")).to_contain_text("The host link is")
        path = f"{second}/ui/campaigns/{page.url.rsplit('/')[-1]}/firmness"
    token = {"Authorization": f"Bearer {cluster['token']}"}
    with httpx.Client(headers=token, trust_env=False, timeout=300) as http:
        assert http.get(path, params={"max_cost": "cheap"}).status_code == 422
        assert "no recommendation" in http.get(path, params={"max_cost": 1}).text
