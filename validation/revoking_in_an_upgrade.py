"""A worker's token is revoked through a node of 0.4.0, and then shown to an upgraded one.

    python -m validation.revoking_in_an_upgrade PATH_OF_0.4.0_COMMAND [--port N] [--control]

Exits 1 if that takes it for valid. With `--control` it is revoked through an upgraded node.
"""

import sys
from http import HTTPStatus
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from fabricsearch.client import Client
from fabricsearch.service.deploy.admin import Admin
from validation.outage_in_an_upgrade import old_cluster

_TOKENS = 5


def is_valid(url, secret):
    """A worker may not ask this, so a valid token gets 403."""
    try:
        urlopen(Request(f"{url}/v1/whoami", headers={"Authorization": f"Bearer {secret}"})).close()
    except HTTPError as error:
        return error.code == HTTPStatus.FORBIDDEN
    raise AssertionError("a worker's token passed for a team's")


def outlives(hosts, old, control):
    plan, through = Admin(hosts.folder).plan, "n2" if control else "n3"
    hosts.upgrade(old, "n1", "n2")
    urls = dict(zip(plan.nodes, plan.server_urls(), strict=True))
    admin, accepted = Client(urls[through], plan.admin_token), 0
    for _ in range(_TOKENS):
        token = admin.create_token("workers", "worker")
        assert is_valid(urls["n1"], token.secret)
        admin.revoke_token(token.id)
        accepted += is_valid(urls["n1"], token.secret)
    print(f"n1 took {accepted} of {_TOKENS} tokens for valid once {through} had revoked them.")
    return accepted > 0


if __name__ == "__main__":
    with old_cluster(__doc__, 3) as setting:
        sys.exit(outlives(*setting))
