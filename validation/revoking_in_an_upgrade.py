"""A worker's token is revoked through a node of 0.4.0, and then shown to an upgraded one.

    python -m validation.revoking_in_an_upgrade PATH_OF_0.4.0_COMMAND [--port N] [--control]

Exits 1 if that takes it for valid. With `--control` it is revoked through an upgraded node.
"""

import argparse
import subprocess
import sys
import tempfile
from http import HTTPStatus
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from fabricsearch.client import Client
from fabricsearch.service.deploy.admin import Admin
from fabricsearch.service.deploy.local import free_addresses
from tests.waiting import until
from validation.outage_in_an_upgrade import NEW, Hosts

_TOKENS = 5


def is_valid(url, secret):
    """A worker may not ask this, so a valid token gets 403."""
    try:
        urlopen(Request(f"{url}/v1/whoami", headers={"Authorization": f"Bearer {secret}"})).close()
    except HTTPError as error:
        return error.code == HTTPStatus.FORBIDDEN
    raise AssertionError("a worker's token passed for a team's")


def outlives(hosts, old, through):
    plan = Admin(hosts.folder).plan
    for name in plan.nodes:
        hosts.start(name, old)
    until(lambda: hosts.serve(*plan.nodes))
    for name in ("n1", "n2"):
        hosts.start(name, NEW)
        until(lambda name=name: hosts.serve(name))
    urls = dict(zip(plan.nodes, plan.server_urls(), strict=True))
    admin, accepted = Client(urls[through], plan.admin_token), 0
    for _ in range(_TOKENS):
        token = admin.create_token("workers", "worker")
        assert is_valid(urls["n1"], token.secret)
        admin.revoke_token(token.id)
        accepted += is_valid(urls["n1"], token.secret)
    print(f"n1 took {accepted} of {_TOKENS} tokens for valid once {through} had revoked them.")
    return accepted > 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("--port", type=int)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        hosts, old = Hosts(Path(scratch, "cluster")), [options.old]
        addresses = map(str, free_addresses(3, 1, options.port))
        settings = ["--data", hosts.folder, "--no-tls", "--servers=1"]
        subprocess.run([*old, "cluster", "init", *settings, *addresses], check=True)
        try:
            return outlives(hosts, old, "n2" if options.control else "n3")
        finally:
            hosts.stop(*hosts.processes)


if __name__ == "__main__":
    sys.exit(main())
