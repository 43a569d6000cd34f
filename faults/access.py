"""How to reach a cluster."""

import json
import ssl
from dataclasses import dataclass
from pathlib import Path

import aiohttp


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
        )


NETWORK_ERRORS = (aiohttp.ClientError, OSError, TimeoutError)
WORKER_PATH = "/internal/worker"
