"""A node of 0.4.0 is upgraded while it copies a new quote's names, and the request is repeated.

    python -m validation.names_in_an_upgrade PATH_OF_0.4.0_COMMAND [--port N] [--control]

Exits 1 if the quote lacks names. With `--control` the repeat goes to a node of 0.4.0.
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

from fabricsearch.service.deploy.admin import Admin
from tests.cli.support import small
from tests.waiting import until
from validation.outage_in_an_upgrade import NEW, old_cluster

NAMES = 300


def loses_names(hosts, old, control):
    def call(url, path="", body=None, key=None):
        headers = {"Authorization": f"Bearer {plan.admin_token}"}
        headers |= {"Idempotency-Key": key} if key else {}
        request = Request(f"{url}/v1/campaigns{path}", body and json.dumps(body).encode(), headers)
        with urlopen(request) as answer:
            return json.load(answer)

    def finish(campaign):
        until(lambda: call(last, f"/{campaign}")["state"] == "done", 600)
        return campaign

    plan = Admin(hosts.folder).plan
    first, _, last = plan.server_urls()
    hosts.upgrade(old)
    hosts.start("worker", old, "worker", "--workers=1")
    earlier = finish(call(first, "", small(10))["id"])
    design = call(first, f"/{earlier}/front?stage=screen")["members"][0]["design"]
    for number in range(NAMES):
        call(first, f"/{earlier}/evaluations", {"design": design, "name": f"offer {number}"})
    again = f"?from={earlier}", small(10), "key"
    with ThreadPoolExecutor() as threads:
        threads.submit(call, first, *again)
        until(lambda: len(call(last)) == 2)
        hosts.start("n1", NEW)
    until(lambda: hosts.serve("n1"))
    quote = finish(call(last if control else first, *again)["id"])
    kept = len(call(first, f"/{quote}/proposals"))
    print(f"The quote has {kept} of {NAMES} names.")
    return kept < NAMES


if __name__ == "__main__":
    with old_cluster(__doc__, 3) as setting:
        sys.exit(loses_names(*setting))
