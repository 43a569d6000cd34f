"""Answers on the servers' ports until the node has caught up, to say why it does not serve.

It is a process of its own, so however many clients and workers call, they take one core at most,
and the supervisor hears only this one question from it a few times a second.
"""

import asyncio
import contextlib
import os
from pathlib import Path

import msgspec
import uvloop
from aiohttp import web

from fabricsearch.service.common.config import from_stdin
from fabricsearch.service.node.host.listening import listening
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import server_offsets
from fabricsearch.store.base import Unavailable

ASK_EVERY_S = 0.25
NICENESS = 5
"""Where cores are short, etcd and the supervisor go first."""


class StandInConfig(msgspec.Struct, frozen=True):
    """The node's folder, and where it listens."""

    folder: str
    listen: str


async def _stand_in(site: Site) -> None:
    awaiting = "starting"

    async def refuse(_: web.Request) -> web.Response:
        why = f"node {site.name} is not serving yet: {awaiting or 'its servers are starting'}"
        response = web.json_response({"error": why}, status=503, headers={"Retry-After": "1"})
        response.force_close()  # A connection that is kept would break when the servers start.
        return response

    tls = site.tls.server_context() if site.tls and site.plan.servers_use_tls else None
    routes = [web.route("*", "/{path:.*}", refuse)]
    remote = Remote(site.plan, site.folder)
    async with listening(site.listen, server_offsets(site.plan.servers), routes, tls):
        while True:
            with contextlib.suppress(Unavailable):
                awaiting = (await remote.supervisor(site.nearest, "GET", "report")).awaiting
            await asyncio.sleep(ASK_EVERY_S)


def main() -> None:
    """Answer until it is ended."""
    config = from_stdin(StandInConfig)
    os.nice(NICENESS)
    uvloop.run(_stand_in(Site.load(Path(config.folder), listen=config.listen)))


if __name__ == "__main__":
    main()
