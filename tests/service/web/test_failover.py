"""A page in a real browser outlasts the node that it was talking to."""

import json
import os
import signal

import httpx
import pytest
from playwright.sync_api import expect

from tests.cli.support import command as command
from tests.cli.test_cluster import folder as folder
from tests.report import samples
from tests.report.browser import chromium, needs_chromium, tab
from tests.service.web.test_pages import id_in, sign_in, submit

pytestmark = needs_chromium
FASTER = {"name": samples.AWKWARD, "cluster": {"gpu_tflops": 2000}}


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
        expect(page.locator("#firmness")).to_contain_text("That is not known until")
        expect(page.locator(f".design[data-key='{pick}']")).to_contain_text("Worst failures")
        expect(page.locator("#problem")).to_be_hidden()

        cost = float(page.locator("#pick tbody td").nth(3).inner_text().replace(",", ""))
        page.get_by_label("Budget").fill(str(cost - 1))
        expect(page.locator("#pick h2")).to_contain_text("within the filters")
        expect(page.locator("#doing")).to_be_hidden()
        assert pick[:8] not in page.locator("#pick h2").inner_text()
        for text, place, words in [
            ("name: x\ncluster: {gpus: 128}", "#futures .notice", "future:2: cluster.gpus"),
            (json.dumps(FASTER), "#firmness", "The pick for --max-cost"),
        ]:
            page.get_by_label("One more, as text").fill(text)
            page.get_by_role("button", name="Try the futures").click()
            expect(page.locator(place)).to_contain_text(words)
        expect(page.locator("#firmness tbody tr").last).to_contain_text(FASTER["name"])
        path = f"{second}/v1/campaigns/{id_in(page)}/whatif"
    token = {"Authorization": f"Bearer {cluster['token']}"}
    with httpx.Client(headers=token, trust_env=False, timeout=300) as http:
        assert http.post(path, params={"max_cost": "cheap"}).status_code == 422
        assert "no recommendation" in http.post(path, params={"max_cost": 1}).text
