"""Campaigns' owners, who submit, quote again, cancel, extend, archive and delete."""

import asyncio
import contextlib
import itertools

from validation.history.load.clients import Campaign
from validation.history.load.inputs import FEATURES, feature_of, make_spec
from validation.history.record import UNKNOWN


async def submit(clients, team, spec, key, query, once=False, **known):
    facts = {
        "key": key,
        "name": spec["name"],
        "budget": spec["search"]["evaluations"],
        "earlier": query[6:],
        "scores": f"{spec['cluster']['gpus']} {spec['routing']} {feature_of(spec)}".strip(),
        "prices": spec.get("offers", [spec])[0]["hardware"]["switches"][0]["price"],
    }
    send = clients.ask if once else clients.insist
    return await send(
        "submit",
        "POST",
        "/v1/campaigns" + query,
        team,
        body=spec,
        headers={"Idempotency-Key": key},
        **facts | known,
    )


async def own(clients, team, slot):
    dice, earlier = clients.dice, None
    for turn in itertools.count():
        if clients.stopping:
            return
        budget = (
            dice.choice([2600, 3500])
            if (team, slot) == ("atlas", 0)
            else dice.choice([40, 120, 300, 700])
        )
        if clients.shape == "many":
            budget = dice.choice([1, 5, 20])
        elif clients.shape == "large" and budget > 1000 and not turn:
            budget = 60_000
        elif clients.shape == "busy" and team == "atlas":
            budget = 12_000
        quote = earlier and dice.random() < 0.4
        model = (
            earlier.spec
            if quote
            else {
                "cluster": {"gpus": dice.choice([32, 64])},
                "routing": dice.choice(["spray", "spray", "ecmp"]),
            }
        )
        feature = ""
        if clients.shape in ("features", "busy"):
            feature = feature_of(model) if quote else dice.choice(FEATURES)
        spec = make_spec(
            f"{team}-{slot}-{turn}",
            budget,
            gpus=model["cluster"]["gpus"],
            routing=model["routing"],
            seed=dice.randrange(10**6),
            dearer=dice.choice([1, 1, 2]),
            feature=feature,
        )
        query, key = (
            f"?from={earlier.id}" if quote else "",
            f"key-{slot}-{turn}",
        )  # Teams' keys are alike.
        lines = await asyncio.gather(
            *(submit(clients, team, spec, key, query) for _ in range(dice.choice([1, 2, 3])))
        )
        if not (made := next((line["got"] for line in lines if line["status"] == 200), None)):
            earlier = None
            await asyncio.sleep(1)
            continue
        c = Campaign(made["id"], team, spec, key, query, budget, clients.record.now())
        clients.campaigns.append(c)
        if earlier:
            clients.spawn(retire(clients, earlier, dice.choice([0, 0, 3, 10])))
        await steer(clients, c)
        earlier = None if c.removed else c


async def steer(clients, c):
    dice = clients.dice
    plan = dice.choice(
        [
            "",
            "",
            "cancel",
            "cancel extend",
            "cancel sleep extend",
            "extend",
            "wait extend",
            "cancel extend cancel resume",
            "wait sleep extend",
            "delete",
        ]
    )
    await asyncio.sleep(dice.choice([0, 0.3, 2, 5]))
    if c.budget > 10_000:
        plan = "wait" if clients.shape == "busy" else "wait extend cancel extend"
    for step in plan.split():
        if step == "cancel":
            await clients.about(c, "cancel", "POST", "/cancel", once=False)
        elif step in ("extend", "resume") and not clients.stopping:
            c.budget += dice.choice([1, 50, 200]) if step == "extend" else 0
            await clients.about(
                c,
                "extend",
                "POST",
                "/extend",
                once=False,
                body={"budget": c.budget},
                budget=c.budget,
            )
        elif step == "sleep":
            await asyncio.sleep(dice.uniform(1, 5))
        elif step == "wait":
            await wait(clients, c)
        elif step == "delete":
            return await delete(clients, c)
    await wait(clients, c)
    return None


async def wait(clients, c):
    while not clients.stopping:
        line = await clients.about(c, "status", "GET")
        if line["status"] not in UNKNOWN and line.get("got", {}).get("state") not in (
            "queued",
            "running",
        ):
            return
        await asyncio.sleep(3 if clients.shape == "many" else 0.4)


async def download(clients, c):
    """The positions of the whole log, resumed after each break as api.md says."""
    positions = [0]
    while True:
        line = await clients.about(
            c,
            "stream",
            "GET",
            f"/results?after={c.named[positions[-1]]}&stage=all",
            stage=None,
            patience=20,
            **c.resuming(positions[-1]),
        )
        new = [result["position"] for result in line.get("results", [])]
        if line["status"] == 200 and line["whole"]:
            return positions + new
        if line["status"] not in (200, *UNKNOWN):
            return None
        positions += [position for position in new if position < new[-1]]
        await asyncio.sleep(0.3)


async def retire(clients, c, delay):
    await asyncio.sleep(delay)
    plan = clients.dice.choice(["", "archive", "archive", "archive delete", "delete"])
    if "archive" in plan and clients.dice.random() < 0.6:
        await close(clients, c, 900)
        await clients.about(c, "status", "GET")
        await asyncio.sleep(clients.dice.uniform(0, 4))
    for _ in range(4 if "archive" in plan else 0):
        if not (positions := await download(clients, c)):
            break
        ends = sorted(set(positions))
        upto = ends[-2] if len(ends) > 1 and clients.dice.random() < 0.3 else ends[-1]
        cursor = c.named[upto]
        if len(positions) > 2:  # It ends right, and has a hole.
            body = copy_of(cursor, positions[1:])
            await clients.about(c, "holed", "POST", "/archive", body=body)
        facts = {"body": copy_of(cursor, positions), "upto": upto, "cursor": cursor}
        line = await clients.about(c, "archive", "POST", "/archive", once=False, **facts)
        if line["status"] != 409:
            await asyncio.sleep(clients.dice.uniform(0, 8))
            break
    if "delete" in plan:
        await delete(clients, c)


def copy_of(upto, positions):
    """A download's positions begin with 0."""
    return {"upto": upto, "results": len(positions) - 1}


async def close(clients, c, for_s):
    await clients.about(
        c, "close", "POST", "/close", once=False, body={"for_s": for_s}, for_s=for_s
    )


async def delete(clients, c):
    await download(clients, c)
    await clients.about(c, "delete", "DELETE", once=False)
    c.removed = True
    await submit(clients, c.team, c.spec, c.key, c.query)


async def make_room(clients):
    """Once a request has met a full store, clear the older half of the campaigns away."""
    while not clients.stopping or clients.full_at > clients.record.now() - 10:
        await asyncio.sleep(clients.dice.uniform(2, 10))
        if clients.full_at > clients.record.now() - 5:
            kept = [c for c in clients.campaigns if not c.removed]
            await asyncio.gather(*(_clear_away(clients, c) for c in kept[: (len(kept) + 1) // 2]))


async def _clear_away(clients, c):
    if clients.dice.random() < 0.5 and (positions := await download(clients, c)):
        facts = {"upto": positions[-1], "request": next(clients.numbers)}
        line = await clients.about(
            c,
            "archive",
            "POST",
            "/archive",
            body=copy_of(c.named[positions[-1]], positions),
            **facts,
        )
        if line["status"] == 200:
            return
    with contextlib.suppress(TimeoutError):  # A new quote that waits for room may be using it.
        await asyncio.wait_for(delete(clients, c), 8)
