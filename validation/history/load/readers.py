"""Readers of fronts, results and pages, who also score designs of their own."""

import asyncio

from validation.history.load.cursors import use_cursor
from validation.history.load.inputs import cable_list, feature_of
from validation.history.load.owners import submit
from validation.history.load.questions import buy
from validation.history.record import FUTURE, STAGES


async def read_on(clients):
    while not clients.stopping:
        await asyncio.sleep(clients.dice.expovariate(clients.reads_per_s))
        if clients.campaigns and len(clients.tasks) < 300:
            now = clients.record.now()
            weights = [
                clients.teams[c.team][0] / (1 + (now - c.born) / 10) ** 2 / (1 + 3 * c.removed)
                for c in clients.campaigns
            ]
            [c] = clients.dice.choices(clients.campaigns, weights)
            if clients.dice.random() < 0.01:  # A crowd at one server makes a mirror follow the log.
                clients.spawn(crowd(clients, c, clients.dice.choice(clients.cluster.urls)))
            clients.spawn(read(clients, c))


async def crowd(clients, c, server):
    for _ in range(25):
        clients.spawn(
            front(
                clients,
                c,
                clients.dice.choice(STAGES),
                clients.dice.choice(["now", "now", "etag"]),
                server=server,
            )
        )
        await asyncio.sleep(0.03)


async def read(clients, c):
    dice = clients.dice
    stage, known = dice.choice(STAGES), dice.choice(c.seen) if c.seen else None
    kinds = {
        "front": 30,
        "status": 12,
        "list": 5,
        "stream": 10,
        "lookup": 12,
        "evaluate": 8,
        "marked": 5,
        "proposals": 2,
        "input": 2,
        "page": 4,
        "outsider": 3,
        "resubmit": 1,
        "early_archive": 0.3,
        "cursor": 12,
        "buy": 0 if clients.record.spans_an_upgrade else 4,
        "order": 0 if clients.record.spans_an_upgrade else 3,
    }
    [kind] = dice.choices(list(kinds), list(kinds.values()))
    if kind == "front":
        await front(
            clients,
            c,
            stage,
            dice.choice(
                ["now", "now", "upto", "after", "etag", "both", "now", "after", "upto", "future"]
            ),
        )
    elif kind == "cursor":
        await use_cursor(clients, c)
    elif kind == "buy":
        await buy(clients, c, tries=dice.choice([0, 1]))
    elif kind == "order" and known:
        await order(clients, c, dice.choice([known, *c.seen[:3]])["key"])
    elif kind == "status":
        await clients.about(c, "status", "GET")
    elif kind == "list":
        await clients.ask("list", "GET", "/v1/campaigns", dice.choice([c.team, c.team, "admin"]))
    elif kind == "stream":
        after = dice.choice(
            [0, FUTURE, *[c.followed_to] * 8, *[known["position"] if known else 0] * 2]
        )
        after, stage = c.nearest(after), dice.choice([None, None, stage])
        line = await clients.about(
            c,
            "stream",
            "GET",
            f"/results?after={c.named[after]}&stage={stage or 'all'}",
            stage=stage,
            **c.resuming(after),
        )
        if line.get("whole") and line.get("results") and not stage:
            c.followed_to = max(c.followed_to, line["results"][-1]["position"])
    elif kind == "lookup":
        known = dice.choice([known, c.seen[-1]]) if known else {"key": "0" * 32, "stage": stage}
        stage = dice.choice([known["stage"], known["stage"], stage])
        await clients.about(
            c,
            "lookup",
            "GET",
            f"/results/{known['key']}?stage={stage}",
            key=known["key"],
            stage=stage,
        )
    elif kind == "evaluate":
        await evaluate(clients, c)
    elif kind == "marked":
        await clients.about(c, "marked", "GET", f"/marked?stage={stage}", stage=stage)
    elif kind == "proposals":
        await clients.about(c, "proposals", "GET", "/proposals")
    elif kind == "input":
        await clients.about(c, "input", "GET", "/campaign")
    elif kind == "page":
        poll = dice.random() < 0.7
        await clients.ask(
            "page",
            "GET",
            f"/ui/campaigns/{c.id}?stage={stage}&poll={str(poll).lower()}",
            c.team,
            campaign=c.id,
            poll=poll,
        )
    elif kind == "resubmit":
        await submit(clients, c.team, c.spec, c.key, c.query, once=True)
    elif kind == "early_archive" and known:
        await clients.about(
            c,
            "archive",
            "POST",
            "/archive",
            body={"upto": 0, "results": 0},
            upto=0,
            request=next(clients.numbers),
        )
    elif kind == "outsider":
        method, tail = dice.choice(
            [
                ("GET", ""),
                ("GET", "/front"),
                ("GET", "/results"),
                ("GET", "/campaign"),
                ("GET", "/marked"),
                ("GET", "/proposals"),
                ("POST", "/cancel"),
                ("DELETE", ""),
            ]
        )
        await clients.about(
            c,
            "outsider",
            method,
            tail,
            team=dice.choice([t for t in clients.teams if t != c.team]),
            what=method + tail,
        )


async def front(clients, c, stage, how, **options):
    held, etag, since = c.fronts.get(stage, (0, None, 0))
    past = (
        max(0, clients.dice.choice(c.seen)["position"] - clients.dice.choice([0, 0, 1]))
        if c.seen
        else 0
    )
    held, past = (held if how == "etag" else c.nearest(held)), c.nearest(past)
    facts = {
        "now": {},
        "etag": {},
        "upto": {"upto": past},
        "after": {"after": held},
        "both": {"upto": max(held, past), "after": min(held, past)},
        "future": {clients.dice.choice(["upto", "after"]): FUTURE},
    }[how]
    query = "".join(f"&{name}={c.named[value]}" for name, value in facts.items())
    facts |= c.resuming(facts["after"]) if "after" in facts else {}
    if how == "etag" and etag:
        facts, options["headers"] = {"held": held, "held_since": since}, {"If-None-Match": etag}
    line = await clients.about(
        c, "front", "GET", f"/front?stage={stage}{query}", stage=stage, **facts, **options
    )
    if "got" in line and "upto" not in facts:
        c.fronts[stage] = line["got"]["upto"], line.get("etag"), line["t0"]


async def order(clients, c, key):
    """Two servers are asked at once, so that two workers may solve it."""
    path = f"/results/{key}/order"
    await asyncio.gather(
        *(clients.about(c, "order", "POST", path, key=key, patience=20) for _ in range(2))
    )
    await clients.about(c, "orders", "GET", "/orders")


async def evaluate(clients, c):
    dice, gpus = clients.dice, c.spec["cluster"]["gpus"]
    alike = [o for o in clients.campaigns if o.seen and o.spec["cluster"]["gpus"] == gpus]
    alike = [o for o in alike if feature_of(o.spec) == feature_of(c.spec)]
    kind, expected = (
        dice.choice(["saved", "saved", "other", "other", "other", "textbook", "cables"]),
        None,
    )
    kind = "saved" if c.is_from_a_file else kind
    source = c if kind == "saved" or not alike else dice.choice(alike)
    genomes = [r for r in source.seen[-200:] if r["design"]["kind"] == "genome"]
    is_particular = c.is_from_a_file or feature_of(c.spec) in ("offers", "site", "shuffles")
    if is_particular and (kind in ("cables", "textbook") or not genomes):
        return  # These name no offer, and may not fit the halls or the limit.
    if kind == "cables":
        text, label = cable_list(dice, gpus)
        design = {"kind": "cables", "csv": text}
    elif kind == "textbook" or not genomes:
        design = label = dice.choice(["fat-tree", "rail-optimized"])
    else:
        result = dice.choice(genomes)
        design, label, expected = result["design"], result["key"], result["key"]
    stage, name = (
        dice.choice(["screen"] * 6 + ["fine"] * 2 + ["final"]),
        dice.choice(["", "", f"offer {next(clients.numbers)}"]),
    )
    lines = await asyncio.gather(
        *(
            clients.about(
                c,
                "evaluate",
                "POST",
                "/evaluations",
                body={"design": design, "stage": stage, "name": name},
                stage=stage,
                design=label,
                expected=expected,
                name=name,
                cables=kind == "cables",
                patience=dice.choice([0.1, 20, 20, 20]),
            )
            for _ in range(dice.choice([1, 1, 2]))
        )
    )
    for result in (r for line in lines for r in line.get("results", [])):
        if (sha256 := result["design"].get("sha256")) and not result["design"].get("csv"):
            await clients.about(c, "cables", "GET", f"/cables/{sha256}", sha256=sha256)
