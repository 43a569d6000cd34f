"""A campaign of this release runs while two nodes of three still run 0.4.0.

    python -m validation.saving_in_an_upgrade PATH_OF_0.4.0_COMMAND [--port N] [--control]

Exits 1 if a saved result is not what scoring gives. With `--control` all nodes are upgraded.
"""

import sys

from msgspec.structs import replace

from fabricsearch.client import Client
from fabricsearch.service.deploy.admin import Admin
from fabricsearch.simulate.evaluator import Evaluator
from tests.cli.support import small
from validation.outage_in_an_upgrade import NEW, old_cluster


def differs(hosts, old, control):
    plan = Admin(hosts.folder).plan
    hosts.upgrade(old, *(plan.nodes if control else ["n1"]))
    hosts.start("worker", NEW, "worker", "--workers=1")
    campaign = Client(plan.server_urls()[0], plan.admin_token).submit(small(60))
    campaign.wait()
    evaluator, saved, changed = Evaluator(campaign.input()), list(campaign.results("screen")), 0
    for result in saved:
        fresh = evaluator.score(evaluator.prepare(result.design), "screen")
        changed += replace(fresh, position=result.position, source=result.source) != result
    print(f"{changed} of {len(saved)} results are not what scoring gives.")
    return changed > 0


if __name__ == "__main__":
    with old_cluster(__doc__, 3, "--partitions=3") as setting:  # So each node saves some.
        sys.exit(differs(*setting))
