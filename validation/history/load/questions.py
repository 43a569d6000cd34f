"""Buyers, who ask for picks at prices and within filters of their own, and have them settled."""

import asyncio
from urllib.parse import urlencode

from validation.history.record import UNKNOWN

PRICES = (None, 0, 500, 5000, 35_000)
FILTERS = {
    "max_cost": "cost",
    "max_step_time_s": "step_time_s",
    "min_resilience": "resilience",
}


def a_question(dice, c):
    """Limits lie a hair off a saved result's scores, so that none is a figure as it is shown."""
    if dice.random() < 0.2:
        return {}
    question = {} if (price := dice.choice(PRICES)) is None else {"gpu_price": price}
    if scored := [r for r in c.seen[-100:] if r["step_time_s"] is not None]:
        for name in dice.sample(list(FILTERS), dice.choice([0, 1, 1, 2])):
            question[name] = dice.choice(scored)[FILTERS[name]] * dice.uniform(1, 1.001)
    return question


async def put(clients, c, op, question, **options):
    """`op` is `standing`, `settle` or `pick`."""
    query = urlencode({name: f"{value:.17e}" for name, value in question.items()})
    method, path = "POST" if op == "settle" else "GET", "pick" if op == "pick" else "question"
    return await clients.about(c, op, method, f"/{path}?{query}", question=question, **options)


async def buy_on(clients):
    """Readers mostly meet running campaigns, whose questions cannot be settled."""
    while not clients.stopping:
        await asyncio.sleep(clients.dice.uniform(0.2, 1))
        ended = [c for c in clients.campaigns if c.state in ("done", "cancelled") and not c.removed]
        if ended:
            await buy(clients, clients.dice.choice(ended), tries=5)


async def buy(clients, c, tries):
    dice = clients.dice
    question = a_question(dice, c)
    for _ in range(tries):
        line = await put(clients, c, "settle", question, patience=dice.choice([0.3, 3, 12]))
        if line["status"] not in UNKNOWN:
            break
    await put(clients, c, "standing", question)
    if key := (await put(clients, c, "pick", question)).get("key"):
        await clients.about(c, "bill", "GET", f"/results/{key}/bill", key=key)
    op = dice.choice(["verdicts", "contenders"])
    await clients.about(c, op, "GET", f"/{op}")
