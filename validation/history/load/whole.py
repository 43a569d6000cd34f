"""The start of all the load, and its end."""

import asyncio
import contextlib
import time

from validation.history.load.backups import back_up
from validation.history.load.clients import TEAMS
from validation.history.load.commands import use_commands
from validation.history.load.futures import weigh_on
from validation.history.load.owners import make_room, own
from validation.history.load.questions import buy_on, put
from validation.history.load.readers import read_on
from validation.history.load.tokens import mind_tokens
from validation.history.record import STAGES

BUYERS = 3


def begin(clients):
    for team, (_, slots) in TEAMS.items():
        for slot in range(slots * (14 if clients.shape == "many" else 1)):
            clients.spawn(own(clients, team, slot))
    clients.spawn(read_on(clients))
    for _ in range(0 if clients.record.spans_an_upgrade else BUYERS):
        clients.spawn(buy_on(clients))
    if clients.shape == "futures":
        clients.spawn(weigh_on(clients))
    clients.spawn(mind_tokens(clients))
    clients.spawn(use_commands(clients))
    clients.spawn(back_up(clients))
    clients.spawn(make_room(clients))


async def end(clients, patience):
    """With the cluster mended: let every campaign finish, and read everything from every server."""
    clients.stopping = True
    if clients.tasks:
        done, late = await asyncio.wait(clients.tasks, timeout=patience)
        for task in late:
            task.cancel()
        for task in done:
            task.result()
    last, moved_at, running = None, time.monotonic(), []
    while time.monotonic() < moved_at + patience:
        line = await clients.ask("list", "GET", "/v1/campaigns", "admin")
        if line["status"] == 200:
            running = [
                (s["id"], s["saved"], s["budget"])
                for s in line["got"]
                if s["state"] in ("queued", "running")
            ]
            if not running:
                break
            if running != last:
                last, moved_at = running, time.monotonic()
        await asyncio.sleep(0.5)
    clients.record.add(
        {
            "op": "end",
            "t0": clients.record.now(),
            "t1": clients.record.now(),
            "stuck": running,
            "patience": patience,
        }
    )
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(2 * patience):
            await asyncio.gather(*(read_everything(clients, url) for url in clients.cluster.urls))


async def read_everything(clients, server):
    await clients.insist("list", "GET", "/v1/campaigns", "admin", server=server)
    for c in clients.campaigns:
        is_spared = len(clients.campaigns) > 100 and server != clients.cluster.urls[0]
        if is_spared and clients.dice.random() < 0.7:
            continue
        options = {"server": server, "once": False}
        await clients.about(c, "status", "GET", **options)
        await clients.about(c, "input", "GET", "/campaign", **options)
        await clients.about(c, "proposals", "GET", "/proposals", **options)
        await clients.about(
            c,
            "stream",
            "GET",
            "/results?after=0&stage=all",
            after=0,
            stage=None,
            **options,
        )
        if not clients.record.spans_an_upgrade:
            await clients.about(c, "orders", "GET", "/orders", **options)
            await put(clients, c, "standing", {}, **options)
            await put(clients, c, "pick", {"gpu_price": 35_000}, **options)
        for stage in STAGES:
            await clients.about(c, "front", "GET", f"/front?stage={stage}", stage=stage, **options)
            await clients.about(
                c, "marked", "GET", f"/marked?stage={stage}", stage=stage, **options
            )
