"""Reads of a long search's past, and a takeover of it, while it runs with waiting evaluators."""

import asyncio
import contextlib
import time

import aiohttp
import psutil

from benchmarks.service import rig

_BREEDERS = rig.NODE_ROLES["breeders"]


def _searches():
    """Breeders and planners, which are the children of a template."""
    found = []
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if _BREEDERS in process.cmdline() and _BREEDERS in process.parent().cmdline():
                found.append(process)
    return found


async def _timed(call):
    began = time.monotonic()
    await call
    return round(time.monotonic() - began, 1)


async def long_log(api, results):
    """The server of its breeder is killed once it has so many."""
    path, cursors = f"/v1/campaigns/{await api.submit('long', min(10**6, 2 * results))}", []

    async def until_spent(count):
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                if (status := await api.json("GET", path))["spent"] >= count:
                    return status
            await asyncio.sleep(0.1)

    async def reach():
        for share in 0.22, 0.47, 0.74, 0.99:
            cursors.append((await until_spent(share * results))["cursor"])

    figures, token = {"search_s": await _timed(reach())}, api.admin_token
    fronts = (f"{path}/front?stage=screen&upto={cursor}" for cursor in cursors)
    figures["past_front_s"] = [await _timed(api.size_of(each, token)) for each in fronts]
    figures["contenders_s"] = await _timed(api.size_of(f"{path}/contenders?stage=screen", token))
    figures["mb_before"] = [each.memory_info().rss // 10**6 for each in _searches()]
    figures["segments"] = len(await api.json("GET", f"{path}/segments"))
    _searches()[0].parent().parent().kill()
    began = time.monotonic()
    await asyncio.sleep(1.5)
    spent = (await until_spent(0))["spent"]
    figures["has_a_server_s"] = round(time.monotonic() - began, 1)
    for name, more in ("saves_again_s", 200), ("10,000_more_s", 10_000):
        await until_spent(spent + more)
        figures[name] = round(time.monotonic() - began, 1)
    return figures | {"at": spent, "mb": [each.memory_info().rss // 10**6 for each in _searches()]}
