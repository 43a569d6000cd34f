"""Stands between real worker agents and the servers, and records what passes.

Each server gets a loopback port here. Routes are rewritten to name those ports, and everything
else, pings included, goes through as it is.
"""

import asyncio
import json
import socket
from contextlib import suppress
from functools import partial
from pathlib import Path

import aiohttp
from aiohttp import WSMsgType, web

from faults.access import NETWORK_ERRORS, WORKER_PATH, Access
from faults.record import Json, Recorder, frame_content
from faults.witness import ROUTES, Witness

Socket = aiohttp.ClientWebSocketResponse | web.WebSocketResponse


class Relay:
    def __init__(self, session: aiohttp.ClientSession, witness: Witness) -> None:
        self._session, self._witness = session, witness
        self._stand_ins = {"": ""}

    async def stand_in(self, server: str) -> str:
        """The URL at which agents reach a server."""
        if server not in self._stand_ins:
            listener = socket.create_server(("127.0.0.1", 0))
            self._stand_ins[server] = f"http://127.0.0.1:{listener.getsockname()[1]}"
            application = web.Application()
            application.router.add_get(WORKER_PATH, partial(self._connect, server))
            runner = web.AppRunner(application)
            await runner.setup()
            await web.SockSite(runner, listener).start()
        return self._stand_ins[server]

    async def _connect(self, server: str, request: web.Request) -> web.StreamResponse:
        try:
            async with asyncio.timeout(10):
                upstream = await self._session.ws_connect(
                    server + WORKER_PATH, autoping=False, max_msg_size=0
                )
        except NETWORK_ERRORS:
            return web.Response(status=503)
        _, port = request.get_extra_info("peername", ("", 0))
        agent = web.WebSocketResponse(autoping=False, max_msg_size=0)
        async with upstream:
            with suppress(*NETWORK_ERRORS):
                await agent.prepare(request)
                pumps = [
                    asyncio.create_task(self._pump(server, port, source, sink))
                    for source, sink in ((agent, upstream), (upstream, agent))
                ]
                await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
                for pump in pumps:
                    pump.cancel()
        return agent

    async def _pump(self, server: str, port: int, source: Socket, sink: Socket) -> None:
        from_agent = isinstance(source, web.WebSocketResponse)
        note = self._witness.sending if from_agent else self._witness.received
        with suppress(*NETWORK_ERRORS):
            async for frame in source:
                if frame.type is WSMsgType.ERROR:
                    return
                data = frame.data
                if frame.type in (WSMsgType.TEXT, WSMsgType.BINARY):
                    content = frame_content(data)
                    for message in content.get("messages", ()):
                        note(server, message)
                        if message["type"] in ROUTES:
                            await self._reroute(message)
                        elif message["type"] == "relay":
                            self._witness.passing_on(message["note"], port)
                    data = json.dumps(content).encode()
                await sink.send_frame(bytes(data), frame.type)

    async def _reroute(self, routes: Json) -> None:
        """A change of routes holds only some of the fields."""
        if "servers" in routes:
            routes["servers"] = [await self.stand_in(server) for server in routes["servers"]]
        breeders = [campaign["breeder"] for campaign in routes.get("campaigns", {}).values()]
        for owner in routes.get("partitions", []) + breeders:
            owner["url"] = await self.stand_in(owner["url"])


async def relay(worker_folder: Path, relayed_folder: Path, record: Recorder) -> None:
    """Writes a worker's folder whose servers are this relay, and relays for ever."""
    access = Access.of_worker(worker_folder)
    async with access.session() as session:
        relay = Relay(session, Witness(record))
        settings = json.loads((worker_folder / "worker.json").read_text())
        settings |= {"servers": [await relay.stand_in(url) for url in access.servers], "tls": False}
        relayed_folder.mkdir(mode=0o700, exist_ok=True)
        (relayed_folder / "draft").write_text(json.dumps(settings))
        (relayed_folder / "draft").replace(relayed_folder / "worker.json")
        await asyncio.Future()
