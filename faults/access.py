"""How to reach a cluster."""

import asyncio
import json
import ssl
from dataclasses import dataclass
from pathlib import Path

import aiohttp
from aiohttp.connector import Connection

REQUEST_TIMEOUT_S = 15


class _Response(aiohttp.ClientResponse):
    """After a 102, aiohttp alone would wait for ever on a server that has fallen silent."""

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        if "Prefer" in self.request_info.headers and (stream := connection.protocol):
            message = await asyncio.wait_for(stream.read(), REQUEST_TIMEOUT_S)
            while message[0].code == 102:
                message = await asyncio.wait_for(stream.read(), REQUEST_TIMEOUT_S)
            stream.feed_data(message, 0)
        return await super().start(connection)


@dataclass(frozen=True)
class Access:
    servers: list[str]
    token: str
    authority: Path | None

    @classmethod
    def of_worker(cls, folder: Path) -> "Access":
        """From the `worker` folder that `cluster init` writes."""
        settings = json.loads((folder / "worker.json").read_text())
        authority = folder / "ca.pem" if settings["tls"] else None
        return cls(settings["servers"], settings["token"], authority)

    @classmethod
    def of_admin(cls, folder: Path) -> "Access":
        """From the whole folder that `cluster init` writes."""
        words = (folder / "client.env").read_text().split()
        token = dict(word.split("=") for word in words if "=" in word)["FABRICSEARCH_TOKEN"]
        return cls(cls.of_worker(folder / "worker").servers, token, folder / "ca.pem")

    def session(self, timeout_s: float | None = None) -> aiohttp.ClientSession:
        trust = ssl.create_default_context(cafile=self.authority)
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=trust, limit=0),
            headers={"Authorization": f"Bearer {self.token}"},
            timeout=aiohttp.ClientTimeout(total=timeout_s, connect=3),
            response_class=_Response,
        )


NETWORK_ERRORS = (aiohttp.ClientError, OSError, TimeoutError)
WORKER_PATH = "/internal/worker"
