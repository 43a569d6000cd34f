"""One team's requests of every kind, in a fixed order, so that each lie has a place in its record.

The other load goes by chance. It may make no new quote, or last read a campaign as that is deleted.
"""

import asyncio

from validation.history.load import futures, whole
from validation.history.load.clients import Campaign
from validation.history.load.cursors import forged
from validation.history.load.inputs import cable_list, make_spec
from validation.history.load.owners import copy_of, delete, download, submit, wait
from validation.history.load.questions import put

TEAM, OUTSIDER = "dune", "cedar"
PATIENCE_S = 600


async def take(clients):
    async with asyncio.timeout(PATIENCE_S):
        for role in "team", "viewer":
            await _use_a_token(clients, role)
        await futures.weigh(clients)
        await _put_away(clients, await _finished(clients, "gone", 1))
        first = await _finished(clients, "first", 300)
        await _read_and_add(clients, first)
        await _follow_orders(clients)
        await _buy(clients, await _finished(clients, "quote", 20, f"?from={first.id}"))
        await whole.read_everything(clients, clients.cluster.urls[0])
    await whole.end(clients, 60)


async def _use_a_token(clients, role):
    path, body = "/v1/tokens", {"team": TEAM, "role": role}
    made = await clients.insist("token_create", "POST", path, "admin", body=body, role=role)
    token = made["got"]["id"]
    facts = {"token": token, "secret": made["secret"], "role": role, "path_asked": path}
    await clients.insist("token_use", "GET", path, TEAM, **facts)
    await clients.insist("token_revoke", "DELETE", f"{path}/{token}", "admin", token=token)
    await clients.insist("token_use", "GET", path, TEAM, **facts)


async def _follow_orders(clients):
    """Read the fronts of a quote whose orders overrule its prices, also from its first cursor."""
    c = await _finished(clients, "floors", 40, feature="shuffles")
    await download(clients, c)
    start = min(filter(None, c.named))
    for stage in "screen", "fine":
        front = f"GET /front?stage={stage}"
        await _ask(
            clients, c, "front", f"{front}&after={c.named[start]}", stage=stage, **c.resuming(start)
        )
        await _ask(clients, c, "front", front, stage=stage)


async def _finished(clients, name, budget, query="", feature=""):
    spec = make_spec(name, budget, gpus=64 if feature else 32, feature=feature)
    made = await submit(clients, TEAM, spec, name, query)
    c = Campaign(made["got"]["id"], TEAM, spec, name, query, budget, clients.record.now())
    clients.campaigns.append(c)
    await wait(clients, c)
    return c


async def _ask(clients, c, op, request, **facts):
    method, _, tail = request.partition(" ")
    return await clients.about(c, op, method, tail, once=False, **facts)


async def _put_away(clients, c):
    await _ask(clients, c, "front", "GET /front?stage=screen", stage="screen")
    positions = await download(clients, c)
    upto = positions[-1]
    await _ask(clients, c, "holed", "POST /archive", body=copy_of(c.named[upto], positions[1:]))
    await _ask(
        clients, c, "archive", "POST /archive", body=copy_of(c.named[upto], positions), upto=upto
    )
    await delete(clients, c)


async def _read_and_add(clients, c):
    """Its evaluations come last, and so make the earlier answers stale."""
    stream = "GET /results?stage=all&after="
    while not (line := await _ask(clients, c, "stream", stream + "0", after=0, stage=None))[
        "whole"
    ]:
        pass
    (after, cursor), log = line["cursors"][0], line["results"]
    await _ask(clients, c, "stream", stream + cursor, after=after, stage=None, cursor=cursor)
    await _ask(clients, c, "forged", stream + forged(cursor))
    await _ask(clients, c, "bare", f"{stream}{after}")
    front, start = "GET /front?stage=screen", after
    await _ask(clients, c, "front", front, stage="screen")
    await _ask(clients, c, "front", f"{front}&after={cursor}", stage="screen", **c.resuming(start))
    await _ask(clients, c, "verdicts", "GET /verdicts")
    await _ask(clients, c, "outsider", "GET", team=OUTSIDER)
    page = f"/ui/campaigns/{c.id}?stage=screen&poll=false"
    await clients.insist("page", "GET", page, TEAM, campaign=c.id, poll=False)
    screened = {r["key"] for r in log if r["stage"] == "screen"}
    key = min(screened)
    await _ask(clients, c, "lookup", f"GET /results/{key}?stage=screen", key=key, stage="screen")
    [bound, *_] = (r for r in log if r["key"] not in screened)
    await _propose(clients, c, "a bound's design", bound["design"], bound["key"])
    text, _ = cable_list(clients.dice, c.spec["cluster"]["gpus"])
    await _propose(clients, c, "a cable list", {"kind": "cables", "csv": text})


async def _propose(clients, c, name, design, key=None):
    """It never hangs up: such a try may land at any time, which would excuse any order of names."""
    body = {"design": design, "stage": "screen", "name": name}
    facts = body | {"design": name, "expected": key, "cables": not key}
    await _ask(clients, c, "evaluate", "POST /evaluations", body=body, patience=PATIENCE_S, **facts)


async def _buy(clients, c):
    for op in ("settle", "standing", "pick"):
        line = await put(clients, c, op, {"gpu_price": 35_000}, once=False)
    path = f"/results/{line['key']}"
    for _ in range(2):
        await _ask(clients, c, "bill", f"GET {path}/bill", key=line["key"])
        await _ask(clients, c, "order", f"POST {path}/order", key=line["key"])
