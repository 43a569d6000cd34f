"""Reads a cluster that was restored from a backup: what that held, and how its campaigns go on."""

import asyncio
import contextlib
import json
import time
from collections.abc import Iterable
from dataclasses import dataclass

import aiohttp

from faults.access import NETWORK_ERRORS
from faults.record import Backup, Json, Offered, Recorder, Resumed, Row

POLL_S = 0.3
ACTIVE = ("queued", "running")


@dataclass
class Restored:
    session: aiohttp.ClientSession
    server: str
    record: Recorder

    async def read_backup(self, taken: tuple[float, float]) -> list[Json]:
        """The cluster must have had no worker yet. Returns the statuses of active campaigns."""
        statuses = json.loads(await self._call("GET", ""))
        logs = {s["id"]: None if s["archived"] else await self._rows(s["id"]) for s in statuses}
        self.record(Backup(*taken, logs))
        return [status for status in statuses if status["state"] in ACTIVE]

    async def follow(self, status: Json, after: int) -> None:
        """Lets a campaign save more and stops it. Then reads it whole, and on from `after`."""
        began, campaign, now = time.time(), status["id"], status
        while now["state"] in ACTIVE and now["saved"] == status["saved"]:
            await asyncio.sleep(POLL_S)
            now = json.loads(await self._call("GET", f"/{campaign}"))
        await self._call("POST", f"/{campaign}/cancel")
        rows, rest = await self._rows(campaign), await self._rest(campaign, after)
        self.record(Resumed(began, time.time(), campaign, rows, after, rest))

    async def offer(self, campaign: str, cursors: Iterable[str]) -> None:
        """Comes back with cursors of the first cluster, of which some name results that it lost."""
        for cursor in cursors:
            sent, rest = time.time(), await self._rest(campaign, cursor)
            when = sent, time.time(), self.server, campaign
            self.record(Offered(*when, cursor, rest is not None, True, rest))

    async def _rest(self, campaign: str, after: int | str) -> list[Row] | None:
        """None if it is refused."""
        with contextlib.suppress(aiohttp.ClientResponseError):
            return await self._rows(campaign, after)
        return None

    async def _rows(self, campaign: str, after: int | str = 0) -> list[Row]:
        refusal = 409 if isinstance(after, str) else 400  # A bare position.
        lines = await self._call("GET", f"/{campaign}/results?stage=all&after={after}", refusal)
        return [Row.of(json.loads(line)) for line in lines.splitlines()]

    async def _call(self, method: str, tail: str, ends_on: int = 0) -> bytes:
        url = f"{self.server}/v1/campaigns{tail}"
        while True:
            try:
                async with self.session.request(method, url, raise_for_status=True) as response:
                    return await response.read()
            except NETWORK_ERRORS as error:
                if isinstance(error, aiohttp.ClientResponseError) and error.status == ends_on:
                    raise
            await asyncio.sleep(POLL_S)
