"""A node's process: one etcd member, its servers, and a port on which it reports to its peers."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Sequence
from ssl import SSLContext

import msgspec
from aiohttp import web

from fabricsearch.service.common.config import ServerConfig
from fabricsearch.service.common.errors import sole_error
from fabricsearch.service.node import children, etcd_command
from fabricsearch.service.node.address import SUPERVISOR, server_offsets
from fabricsearch.service.node.member import MemberKeeper
from fabricsearch.service.node.old_logs import OldLogs
from fabricsearch.service.node.remote import Remote
from fabricsearch.service.node.site import Site
from fabricsearch.service.node.upkeep import Upkeep

SERVER_MODULE = "fabricsearch.service.server"
LOCK_PATIENCE_S = 5.0
"""Time for a killed node's children to end."""


def run_node(site: Site) -> None:
    """Run until SIGTERM or Ctrl-C."""
    etcd_command.check_installed()
    with (
        children.locked(site.folder, LOCK_PATIENCE_S) as lock,
        sole_error(),
        contextlib.suppress(asyncio.CancelledError, KeyboardInterrupt),
    ):
        asyncio.run(_supervise(site, lock))


async def _supervise(site: Site, lock: int) -> None:
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    async with contextlib.aclosing(Remote(site.plan, site.folder)) as remote:
        keeper = MemberKeeper(site, remote, lock)
        upkeep = Upkeep(site, remote, keeper)
        async with _reporting(site, keeper, upkeep), asyncio.TaskGroup() as tasks:
            async with _refusing(site, keeper):
                tasks.create_task(keeper.run())
                tasks.create_task(upkeep.run())
                tasks.create_task(
                    OldLogs(keeper.disk.etcd).run(
                        lambda: keeper.serving and not keeper.disk.is_short()
                    )
                )
                told = [asyncio.Future[ServerConfig]() for _ in site.server_configs(())]
                for awaited in told:
                    tasks.create_task(children.keep_running(SERVER_MODULE, awaited, lock))
                await keeper.has_served.wait()
            for awaited, config in zip(told, site.server_configs(keeper.others()), strict=True):
                awaited.set_result(config)


def _reporting(
    site: Site, keeper: MemberKeeper, upkeep: Upkeep
) -> contextlib.AbstractAsyncContextManager[None]:
    """Answers other nodes and the operator, who must both show a certificate."""

    async def report(_: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(upkeep.report()))

    async def trust(request: web.Request) -> web.Response:
        keeper.trust()
        return await report(request)

    cluster = site.plan.cluster
    routes = [web.get(f"/{cluster}/report", report), web.post(f"/{cluster}/trust", trust)]
    tls = site.tls.server_context(nodes_only=True) if site.tls else None
    return _listening(site, routes, [SUPERVISOR], tls)


def _refusing(site: Site, keeper: MemberKeeper) -> contextlib.AbstractAsyncContextManager[None]:
    """Stands in for the servers until the node has caught up, to say why it does not serve."""

    async def refuse(_: web.Request) -> web.Response:
        awaiting = keeper.report().awaiting or "its servers are starting"
        why = f"node {site.name} is not serving yet: {awaiting}"
        response = web.json_response({"error": why}, status=503, headers={"Retry-After": "1"})
        response.force_close()  # A connection that is kept could outlive the stand-in.
        return response

    tls = site.tls.server_context() if site.tls else None
    offsets = server_offsets(site.plan.servers)
    return _listening(site, [web.route("*", "/{path:.*}", refuse)], offsets, tls)


@contextlib.asynccontextmanager
async def _listening(
    site: Site, routes: Sequence[web.RouteDef], offsets: Sequence[int], tls: SSLContext | None
) -> AsyncIterator[None]:
    app = web.Application()
    app.add_routes(routes)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        for offset in offsets:
            port = site.listen.port + offset
            await web.TCPSite(runner, site.listen.host, port, ssl_context=tls).start()
        yield
    finally:
        await runner.cleanup()
