"""Buyers ask what-ifs, capped questions, outages and diffs while nodes fail, and all is recorded.

PYTHONPATH=. python experiments/buyers_under_faults/buyers.py FOLDER SEED SECONDS NODES

It prints how often each rule was kept or BROKEN.
"""

import asyncio
import collections
import json
import random
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import aiohttp

from tests.cli.test_features_together import DOWN, mixed
from validation.history.faults.schedule import Schedule
from validation.history.faults.striker import Striker
from validation.history.record import Record
from validation.history.rig.cluster import Cluster
from validation.history.rig.network import enter_private_network

FAULTS = "workers processes kill_node pause_node reboot_all isolate_node old_disk empty_disk"
FUTURE = {"offers": [{"name": "twin", "link_efficiency": 0.6}], "failures": {"flaps": {}}}


class Buyers:
    def __init__(self, cluster, session, log, seed):
        self.cluster, self.session, self.log = cluster, session, log
        self.dice, self.counts, self.first = random.Random(seed), collections.Counter(), {}

    def expect(self, rule, holds, *evidence):
        self.counts["kept" if holds else "BROKEN", rule] += 1
        if not holds:
            print("BROKEN", rule, time.time(), str(evidence)[:1500], flush=True)

    def same(self, rule, name, value):
        if (rule, name) in self.first:
            self.expect(rule, self.first[rule, name] == value, name, self.first[rule, name], value)
        self.first.setdefault((rule, name), value)

    async def ask(self, op, method, path, token, body=None, key=None, allowed=(200,)):
        """Repeat it at any server until the outcome is known. A stream gives its last line."""
        headers = {"Authorization": f"Bearer {token}"} | ({"Idempotency-Key": key} if key else {})
        data = None if body is None else json.dumps(body)
        while True:
            url, began = self.dice.choice(self.cluster.urls) + path, time.time()
            try:
                async with (
                    asyncio.timeout(self.dice.choice([2, 15, 60])),
                    self.session.request(method, url, headers=headers, data=data) as answer,
                ):
                    status, text = answer.status, (await answer.text()).strip()
            except (aiohttp.ClientError, OSError) as error:
                status, text = 0, repr(error)
            text = text.splitlines()[-1] if text else "null"
            print(json.dumps([op, method, url, began, time.time(), status, text]), file=self.log)
            self.counts[status, op] += 1
            if status not in (0, 503):
                self.expect("statuses", status in allowed, op, url, status, text)
                return json.loads(text) if status < 300 else None
            await asyncio.sleep(0.3)

    async def settle(self, op, path, token, body=None):
        while (got := await self.ask(op, "POST", path, token, body)) and not got["settled"]:
            self.counts[f"unsettled: {str(got['problem'])[:70]}", op] += 1
            await asyncio.sleep(1)
        return got

    async def buy(self, team, seed):
        made = await self.ask("token", "POST", "/v1/tokens", self.cluster.admin, {"team": team})
        token, key = made["secret"], f"{team}-{seed}"
        body = {"team": team, "role": "viewer"}
        viewer = await self.ask("token", "POST", "/v1/tokens", token, body, key + "v")
        status = await self.ask("submit", "POST", "/v1/campaigns", token, mixed(seed), key)
        path = f"/v1/campaigns/{status['id']}"
        while status["state"] in ("queued", "running"):
            await asyncio.sleep(1)
            status = await self.ask("status", "GET", path, viewer["secret"])
        self.expect("finishes", status["state"] == "done", status)
        body = {"files": [{"filename": "f.yaml", "text": json.dumps(FUTURE)}]}
        what_if = await self.settle("whatif", path + "/whatif", token, body)
        await self.settle("question", path + "/question", token)
        pick = (await self.ask("pick", "GET", path + "/pick", token))["pick"]
        self.expect("a what-if has the pick", what_if["pick"]["key"] == pick["key"], path)
        most = int(pick["order_cost"]) - 100
        capping = f"/question?max_order={most}"
        standing = await self.settle("capped question", path + capping, token)
        for _ in range(4):
            await self.read(path, viewer["secret"], what_if, pick, most, standing["campaign"])
            again = await self.settle("capped question", path + capping, token)
            self.expect("one copy", again["campaign"] == standing["campaign"], standing, again)
        for tail in "/whatif", capping, "/cancel":
            sent = body if tail == "/whatif" else None
            await self.ask("viewer", "POST", path + tail, viewer["secret"], sent, allowed=[403])
        revoking = f"/v1/tokens/{viewer['id']}"
        await self.ask("revoke", "DELETE", revoking, token, allowed=[200, 204, 404])
        for _ in range(4):
            await self.ask("revoked", "GET", path + "/whatif", viewer["secret"], allowed=[401])
        self.counts["whole", "buyer"] += 1

    async def read(self, path, token, what_if, pick, most, copy):
        last = await self.ask("last whatif", "GET", path + "/whatif", token)
        names = "pick", "futures", "safest", "worst_regret"
        is_kept = last and all(last[name] == what_if[name] for name in names)
        self.expect("a what-if is kept", is_kept, path, last, what_if)
        capped = await self.ask("capped pick", "GET", f"{path}/pick?max_order={most}", token)
        self.expect("stays settled", capped["settled"], path, capped["notes"])
        self.same("a capped pick is kept", path, capped["pick"])
        if capped["pick"]:
            home = f"/v1/campaigns/{capped['capped_copy']}" if capped["capped_copy"] else path
            tail = f"/results/{capped['pick']['key']}/bill"
            bill = await self.ask("bill", "GET", home + tail, token)
            paid = float(bill["order_cost"])
            self.expect("the cap", paid == capped["pick"]["order_cost"] <= most, path, paid, most)
        tail = f"/results/{pick['key']}/outage?down={self.dice.choice(DOWN[:2])[0]}"
        tail = tail.replace("%", "%25")
        self.same("outages", path + tail, await self.ask("outage", "GET", path + tail, token))
        if copy:
            self.counts["made", "copy"] += 1
            diff = await self.ask("diff", "GET", f"{path}/diff?other={copy}", token)
            self.same("diffs", path, diff)

    async def keep_buying(self, team):
        while True:
            try:
                await self.buy(team, self.dice.randrange(10**6))
            except (TypeError, KeyError) as error:
                self.expect(
                    "answers can be read", False, repr(error), error.__traceback__.tb_next.tb_lineno
                )


async def drive(cluster, record, seed, seconds):
    connector = aiohttp.TCPConnector(ssl=cluster.tls or True)
    with (cluster.folder / "buyers.jsonl").open("w", buffering=1) as log:
        async with aiohttp.ClientSession(connector=connector) as session:
            buyers = Buyers(cluster, session, log, seed)
            tasks = [asyncio.create_task(buyers.keep_buying(f"team{n}")) for n in range(3)]
            schedule = Schedule(Striker(cluster, record, seed), FAULTS.split())
            await schedule.run(seconds)
            buyers.expect("the nodes serve again", not schedule.stalled)
            await asyncio.wait(tasks, timeout=45)
            for task in tasks:
                task.cancel()
            print(await asyncio.gather(*tasks, return_exceptions=True))
    for (outcome, what), count in sorted(buyers.counts.items(), key=str):
        print(outcome, what, count, sep="\t")


def main():
    folder, (seed, seconds, nodes) = Path(sys.argv[1]).resolve(), map(int, sys.argv[2:])
    private = enter_private_network()
    folder.mkdir(parents=True)
    options = SimpleNamespace(
        port=16900, nodes=nodes, servers=2, partitions=3, quota_mib=None, upgrade_from=None
    )
    record = Record(folder / "faults.jsonl")
    with record.file, Cluster(folder, options, private) as cluster:
        asyncio.run(drive(cluster, record, seed, seconds))


if __name__ == "__main__":
    main()
