"""Reads what a backup held, from a cluster that was restored from it and has no workers."""

import asyncio
import json
from contextlib import suppress

import aiohttp

from faults.access import NETWORK_ERRORS
from faults.record import Backup, Recorder, Row


async def read_backup(
    session: aiohttp.ClientSession, server: str, taken: tuple[float, float], record: Recorder
) -> None:
    async def get(tail: str) -> bytes:
        while True:
            with suppress(*NETWORK_ERRORS):
                url = f"{server}/v1/campaigns{tail}"
                async with session.get(url, raise_for_status=True) as response:
                    return await response.read()
            await asyncio.sleep(0.3)

    logs: dict[str, list[Row] | None] = {}
    for status in json.loads(await get("")):
        logs[status["id"]] = None
        if not status["archived"]:
            lines = (await get(f"/{status['id']}/results")).splitlines()
            logs[status["id"]] = [Row.of(json.loads(line)) for line in lines]
    record(Backup(*taken, logs))
