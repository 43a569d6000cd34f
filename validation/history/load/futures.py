"""A buyer who asks for capped picks, what-ifs and diffs, before and after an extension.

The campaigns are this buyer's alone, and their quotes let a checker price a wiring under any cap or
future. Each answer is recorded as one line, with the re-checked results that were known before it.
"""

import asyncio
import json
from urllib.parse import urlencode

from validation.history.load.inputs import make_spec

TEAM, GPUS, GPU_PRICE = "birch", 32, 35_000
SAVING, WASTE = 3000, 3000
"""A hot switch in place of a cool one takes this off the order, and adds this to the cost."""
TIMES = 200
"""In the future `dear`, every part costs so many times as much."""
_PATIENCE_S = 300


class _Refused(Exception):
    """The check of answers judges the refusal."""


def _spec(name, gpu_price, has_running_costs):
    spec = make_spec(name, 1, gpus=GPUS)
    spec["cluster"]["gpu_price"] = gpu_price
    if has_running_costs:
        hot = [switch | {"watts": 900} for switch in spec["hardware"]["switches"]]
        cool = [
            each | {"name": f"cool-{each['name']}", "watts": 300, "price": each["price"] + SAVING}
            for each in hot
        ]
        spec["hardware"] |= {"switches": hot + cool, "price_per_watt": (SAVING + WASTE) / 600}
    return spec


class _Buyer:
    def __init__(self, clients):
        self._clients = clients

    async def send(self, method, path="", body=None, headers=None, **query):
        """Return the lines of the answer."""
        path = f"/v1/campaigns{path}?{urlencode(query)}"
        options = {"body": body, "headers": headers, "patience": _PATIENCE_S}
        line = await self._clients.insist("weigh", method, path, TEAM, **options)
        if "rows" not in line:
            raise _Refused
        return line["rows"]

    async def get(self, path="", **query):
        return (await self.send("GET", path, **query))[0]

    async def finished(self, name, gpu_price, has_running_costs):
        name = f"{name}-{next(self._clients.numbers)}"
        spec = _spec(name, gpu_price, has_running_costs)
        [status] = await self.send("POST", "", spec, {"Idempotency-Key": name})
        await self.wait(path := f"/{status['id']}")
        return path

    async def wait(self, path):
        while (await self.get(path))["state"] in ("queued", "running"):
            await asyncio.sleep(0.3)

    async def rechecked(self, path):
        results = await self.send("GET", f"{path}/results", stage="all")
        return [r for r in results if r["stage"] in ("fine", "final") and r["outcome"] == "scored"]

    def note(self, op, question, got, **facts):
        now = self._clients.record.now()
        line = {"op": op, "t0": now, "t1": now, "question": question, "got": got}
        self._clients.record.add(line | facts)

    async def capped_pick(self, path, question):
        known = await self.rechecked(path)
        await self.send("POST", f"{path}/question", **question)
        got = await self.get(f"{path}/pick", **question)
        holder = f"/{got['capped_copy']}" if got["capped_copy"] else path
        bill = got["pick"] and await self.get(f"{holder}/results/{got['pick']['key']}/bill")
        self.note("capped_pick", question, got, known=known, bill=bill)

    async def what_if(self, path, question, futures):
        known = await self.rechecked(path)
        files = [{"filename": name, "text": json.dumps(each)} for name, each in futures.items()]
        *_, got = await self.send("POST", f"{path}/whatif", {"files": files}, **question)
        self.note("what_if", question, got, known=known, futures=futures)

    async def diff(self, paths, question):
        known = [await self.rechecked(path) for path in paths]
        for path in paths:
            await self.send("POST", f"{path}/question", **question)
        got = await self.get(f"{paths[0]}/diff", other=paths[1][1:], **question)
        self.note("diff", question, got, known=known, ids=[path[1:] for path in paths])

    async def listing(self):
        plain, whole = [[s["id"] for s in await self.get(futures=f)] for f in ("false", "true")]
        self.note("family", {}, plain, whole=whole)

    async def weigh(self):
        plain = await self.finished("plain", GPU_PRICE, has_running_costs=False)
        both = [await self.finished("hot", price, has_running_costs=True) for price in (0, 10**6)]
        hardware = _spec("", 0, has_running_costs=False)["hardware"]
        dear = {
            kind: [{"name": part["name"], "price": part["price"] * TIMES} for part in parts]
            for kind, parts in hardware.items()
        }
        futures = {"dear": {"hardware": dear}, "list": {"cluster": {"gpu_price": GPU_PRICE}}}
        for budget in 1, 40:
            for path in plain, both[1]:
                await self.send("POST", f"{path}/extend", {"budget": budget})
                await self.wait(path)
            order = (await self.get(f"{both[1]}/pick"))["pick"]["order_cost"]
            capped = {"max_order": int(order) - self._clients.dice.choice([1, 2000]) + 0.5}
            await self.capped_pick(both[1], capped)
            await self.what_if(plain, {"gpu_price": 500_000}, futures)
        await self.what_if(plain, {"max_cost": 10**6}, futures)  # Nothing passes in `dear`.
        await self.what_if(both[1], capped, {"list": futures["list"]})
        await self.diff(both, capped)
        await self.listing()


async def weigh(clients):
    """Ask each kind of question once. Returns whether every request was answered."""
    try:
        await _Buyer(clients).weigh()
    except _Refused:
        return False
    return True


async def weigh_on(clients):
    while not clients.stopping and await weigh(clients):
        pass
