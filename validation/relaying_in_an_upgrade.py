"""An upgraded node is asked about campaigns whose home still runs 0.4.0.

    python -m validation.relaying_in_an_upgrade PATH_OF_0.4.0_COMMAND [--port N] [--control]

Exits 1 if it answers as that release would. With `--control` all nodes are upgraded.
"""

import sys

import httpx

from fabricsearch.client import Client
from fabricsearch.service.deploy.admin import Admin
from tests.cli.support import small
from validation.outage_in_an_upgrade import NEW, old_cluster

_CAMPAIGNS = _LEAVES = 8


def vendor_file(gpus):
    """Release 0.4.0 buys the second spine, and this one leaves it out."""
    rows = [f"gpu{gpu},leaf{gpu % _LEAVES},400,Installed" for gpu in range(gpus)]
    for spine, status in enumerate(["Installed", "Removed"]):
        rows += [f"leaf{leaf},spine{spine},400,{status}" for leaf in range(_LEAVES)]
    return "\n".join(["a,b,gbps,status", *rows])


def misleads(hosts, old, control):
    plan = Admin(hosts.folder).plan
    hosts.upgrade(old, *(plan.nodes if control else ["n1"]))
    hosts.start("worker", NEW, "worker", "--workers=1")
    url, bought, unreadable = plan.server_urls()[0], 0, 0
    headers = {"Authorization": f"Bearer {plan.admin_token}"}
    client = Client(url, plan.admin_token)
    campaigns = [client.submit(small(20)) for _ in range(_CAMPAIGNS)]
    for campaign in campaigns:
        campaign.wait()
    hosts.start("n1", NEW)  # So it forgets that it bred them.
    campaign.score("rail-optimized")
    design = {"kind": "cables", "csv": vendor_file(campaign.input().cluster.gpus)}
    with httpx.Client(base_url=url, headers=headers, timeout=60) as http:
        for campaign in campaigns:
            answer = http.post(f"/v1/campaigns/{campaign.id}/evaluations", json={"design": design})
            bought += answer.raise_for_status().json()["switches"] == _LEAVES + 2
            unreadable += "screened" not in http.get(f"/ui/campaigns/{campaign.id}").json()
    print(f"Of {_CAMPAIGNS} campaigns, {bought} bought the removed spine.")
    print(f"{unreadable} pages came in a form that this release's scripts cannot read.")
    return bought + unreadable > 0


if __name__ == "__main__":
    with old_cluster(__doc__, 3) as setting:
        sys.exit(misleads(*setting))
