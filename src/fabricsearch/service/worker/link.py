"""A worker agent's WebSockets."""

import asyncio
import contextlib
import logging
import secrets
import socket
import ssl
from collections.abc import Callable
from typing import Protocol

import aiohttp
import msgspec

from fabricsearch import __version__
from fabricsearch.service.common.config import WorkerConfig
from fabricsearch.service.common.errors import sole_error
from fabricsearch.service.common.hosts import THROUGH_PROXY, proxy_for
from fabricsearch.service.pool.events import Event
from fabricsearch.service.pool.job import Pool
from fabricsearch.service.wire.channel import Channel, upgrade_headers
from fabricsearch.service.wire.packing import packed, unpacked
from fabricsearch.service.wire.protocol import (
    PATH,
    VERSION,
    Hello,
    ToServer,
)
from fabricsearch.service.wire.route_changes import FrameDecoder
from fabricsearch.service.worker.agent import Agent
from fabricsearch.service.worker.time_use import MeteredPool, log_time_use

log = logging.getLogger(__name__)

_CONNECT_S = 5


class RunningPool(Pool, MeteredPool, Protocol):
    """A pool with processes to start and end."""

    async def start(self) -> None: ...
    async def failure(self) -> None: ...
    async def close(self) -> None: ...


async def work(
    config: WorkerConfig,
    make_pool: Callable[[Callable[[Event], None]], RunningPool],
    told_to_leave: asyncio.Event | None = None,
) -> None:
    """Work until told to leave or idle for long enough, and hand back what is left.

    Raises if the pool breaks.
    """
    leaving = told_to_leave or asyncio.Event()
    pool = make_pool(lambda event: agent.evaluated(event))
    agent = Agent(pool, [url.rstrip("/") for url in config.servers], secrets.randbits(62))

    async def serve() -> None:
        await pool.start()
        loops = pool.failure(), agent.run(links.converse), log_time_use(pool, agent.waits)
        tasks.extend(map(group.create_task, loops))
        if config.idle_exit_s is not None:
            await agent.idle_for(config.idle_exit_s)
            log.info("leaving after %g s with no work", config.idle_exit_s)
            leaving.set()

    try:
        with sole_error():
            async with (
                contextlib.aclosing(Links(agent, config)) as links,
                asyncio.TaskGroup() as group,
            ):
                tasks = [group.create_task(serve())]
                await leaving.wait()
                await agent.leave()
                for task in tasks:
                    task.cancel()
    finally:
        await pool.close()


class Links:
    """Connects an agent to servers."""

    def __init__(self, agent: Agent, config: WorkerConfig) -> None:
        self._agent = agent
        tls = ssl.create_default_context(cafile=config.ca) if config.ca else True
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=tls),
            headers={"Authorization": f"Bearer {config.token}"},
            timeout=aiohttp.ClientTimeout(total=_CONNECT_S),
        )
        name = f"{socket.gethostname()}/{secrets.token_hex(6)}"
        hello = Hello(VERSION, name, config.evaluators, __version__, takes_changes=True)
        self._hello = msgspec.json.encode(hello)
        self._problems: dict[str, str] = {}

    async def aclose(self) -> None:
        await self._session.close()

    async def converse(self, url: str) -> None:
        """Hold one connection until it is lost."""
        headers, proxy = upgrade_headers(), proxy_for(url)
        try:
            async with self._session.get(url + PATH, headers=headers, proxy=proxy) as reply:
                problem = f"it answered {reply.status} {reply.reason}"
                if reply.status == 101 and reply.connection and reply.connection.transport:
                    problem = await self._listen(url, reply.connection.transport)
        except aiohttp.ClientHttpProxyError as error:  # Its text may hold the proxy's password.
            problem = f"it answered {error.status} {error.message}{THROUGH_PROXY}"
        except (aiohttp.ClientError, OSError, msgspec.MsgspecError) as error:
            problem = (str(error) or type(error).__name__) + THROUGH_PROXY * bool(proxy)
        if self._problems.get(url) != problem:
            self._problems[url] = problem
            log.warning("no connection to %s: %s", url, problem)

    async def _listen(self, url: str, transport: asyncio.Transport) -> str:
        """Returns why the connection ended."""
        agent, frames = self._agent, FrameDecoder()

        def send(messages: list[ToServer]) -> None:
            channel.send(packed(agent.frame(messages)))

        def receive(data: bytes) -> None:
            agent.receive(url, frames.decode(unpacked(data)))

        channel = Channel(transport, receive, is_client=True)
        channel.send(self._hello)
        with agent.connected(url, send):
            return await channel.run()
