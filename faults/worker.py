"""A worker that speaks the documented protocol, and makes scores up instead of simulating.

It is harder on the service than a real agent. It sends its submissions to every server, so that
a deposed owner hears them too. For a share of its keys a rival attempt submits other scores at the
same moment, an earlier key is claimed again, and a result that is unfit to save is sent first.
It finds some wirings dear, and hands those back or gives them up as a real one would. It saves
bounds for others, even where no rival beats them, and puts some proposals off for good.

For large campaigns it submits only to a partition's past and present owners, and its scores do not
tie. Otherwise its own traffic, and fronts that are mostly ties, would outweigh a real load.
"""

import asyncio
import base64
import itertools
import random
import secrets
import struct
import time
from collections import defaultdict
from contextlib import suppress

import aiohttp

from faults.access import NETWORK_ERRORS, WORKER_PATH, Access
from faults.record import Json, PutOff, Recorder, Unscored, digest_of, frame_content, partition_of
from faults.witness import Witness

REPEAT_S = 1.0
SLOTS = 16
TASK_S = 0.1
RIVAL_SHARE = 0.1
SLOW_SHARE = 0.03
BOUND_SHARE = 0.5
FLOOR_SHARE, REFUSED_SHARE = 0.25, 0.2
"""So many prices are only floors, and so many of those wirings' orders fail."""
UNBEATABLE = {"cost": 1, "step_time_s": 1.0, "resilience": 1.0, "work_s": 1e6}
UNFIT_ATTEMPT = 0
STEP_S = {"screen": 1000.0, "fine": 1001.0, "final": 1002.0, "bound": 990.0}
FLAWS: tuple[Json, ...] = (
    {"simulator": "another"}, {"resilience": 1.5}, {"step_time_s": 0.0}, {"step_time_s": None},
)  # fmt: skip
ORDERS_FLAWS: tuple[Json, ...] = (
    {"simulator": "another"}, {"watts": None}, {"step_time_s": 1.0}, {"order": None},
)  # fmt: skip


def invented_result(key: str, task: Json, simulator: str, ties: bool) -> Json:
    """Scores that are too poor for a bound to prune by. For ties, they lie on a coarse grid."""
    digits = bytes.fromhex(key)
    slowness, toughness, waste = (
        digits[axis] % steps + (0 if ties else digits[5 + axis] / 256)
        for axis, steps in enumerate((8, 4, 32))
    )
    result = {name: task.get(name) for name in ("stage", "design", "source", "known_as")}
    result |= {"key": key, "simulator": simulator, "challenger": task.get("challenger", False)}
    if digits[3] < (16 if task["stage"] == "final" else 4):
        return result | {"outcome": "failed", "reason": "an invented failure"}
    cost = round((8 - slowness + toughness + waste) * 10**9)
    is_floor = digits[9] < 256 * FLOOR_SHARE
    if task["stage"] == "order" and is_floor and digits[10] < 256 * REFUSED_SHARE:
        return result | {"outcome": "failed", "reason": "an invented lack of cages"}
    if task["stage"] == "order":
        paid, watts = cost + is_floor * (digits[11] % 4) * 2 * 10**9, 1 + is_floor
        order = {"floor": cost, "is_optimal": paid == cost, "paid": [paid], "layout": ""}
        order["installed"] = [{"watts": watts, "copper_links": 0, "optics": None}]
        order["is_as_priced"] = not is_floor
        return result | {"outcome": "scored", "cost": paid, "watts": watts, "order": order}
    return result | {
        "outcome": "scored",
        "step_time_s": (1 + slowness) * STEP_S[task["stage"]],
        "resilience": toughness / 4,
        "cost": cost,
        "may_cost_more": is_floor,
        **dict.fromkeys(("switches", "links", "watts"), 1),
    }


def bounded(result: Json, simulator: str) -> Json:
    """For a share of the keys, a bound in place of the screen."""
    if result["outcome"] != "scored" or bytes.fromhex(result["key"])[8] >= 256 * BOUND_SHARE:
        return result
    step_time_s = result["step_time_s"] * STEP_S["bound"] / STEP_S["screen"]
    return result | {"stage": "bound", "simulator": simulator, "step_time_s": step_time_s}


def refusal(task: Json, result: Json) -> str | None:
    """The limit under which a wiring is left unscored, if it is. A tie does not beat it."""
    is_dear = bytes.fromhex(result["key"])[4] < 256 * SLOW_SHARE
    if not is_dear or task.get("rivals") is None or result["outcome"] != "scored":
        return None
    cost, step_time_s, resilience = result["cost"], result["step_time_s"], result["resilience"]
    front = struct.iter_unpack("<3d", base64.b64decode(task["rivals"]["front"]))
    rivals = [each for each in front if each != (cost, step_time_s, resilience)]
    if any(c <= cost and s <= step_time_s and r >= resilience for c, s, r in rivals):
        return "beaten"
    return None if task["rivals"].get("most_s") is None else "effort"


def is_put_off(task: Json, key: str) -> bool:
    is_dear = bytes.fromhex(key)[4] >= 256 * (1 - SLOW_SHARE)
    return is_dear and 0 < (task.get("allowance_s") or 0) < UNBEATABLE["work_s"]


async def _release_of(session: aiohttp.ClientSession, server: str) -> str:
    async with session.get(server + "/openapi.json", raise_for_status=True) as answer:
        return str((await answer.json())["info"]["version"])


class Worker:
    def __init__(self, record: Recorder, large: bool, slots: int) -> None:
        self._witness, self._large, self._slots = Witness(record), large, slots
        self._record = record
        self._past_owners: dict[int, set[str]] = defaultdict(set)
        self._name, self._cluster, self._release = secrets.token_hex(8), "", ""
        self._simulators: dict[str, str] = defaultdict(lambda: "unknown")
        self._routes: Json = {"revision": -1, "partitions": [], "campaigns": {}}
        self._outboxes: dict[str, asyncio.Queue[Json]] = {}
        self._answers: dict[int, asyncio.Queue[Json]] = {}
        self._leases: dict[tuple[str, str], set[str]] = defaultdict(set)
        self._asks = itertools.count()
        self._asked: dict[str, float] = {}
        self._finished: list[Json] = []
        self._unrecorded: dict[tuple[str, str], Json] = {}
        self._tasks = asyncio.TaskGroup()

    async def run(self, access: Access) -> None:
        async with access.session() as session, self._tasks:
            for server in access.servers:
                self._tasks.create_task(self._stay_connected(session, server))
            self._tasks.create_task(self._renew())
            while True:
                self._ask()
                await asyncio.sleep(TASK_S / 10)

    async def _stay_connected(self, session: aiohttp.ClientSession, server: str) -> None:
        while True:
            with suppress(*NETWORK_ERRORS):
                async with asyncio.timeout(5):
                    self._release = self._release or await _release_of(session, server)
                    socket = await session.ws_connect(server + WORKER_PATH, heartbeat=6)
                async with socket:
                    await self._converse(server, socket)
            await asyncio.sleep(0.3)

    async def _converse(self, server: str, socket: aiohttp.ClientWebSocketResponse) -> None:
        hello = {"version": 3, "worker": self._name, "evaluators": self._slots}
        await socket.send_json(hello | {"release": self._release})
        outbox = self._outboxes[server] = asyncio.Queue()
        writer = asyncio.create_task(self._write(outbox, socket))
        try:
            async for frame in socket:
                if frame.type is not aiohttp.WSMsgType.BINARY:
                    return
                content = frame_content(frame.data)
                self._cluster = content["cluster"]
                for message in content["messages"]:
                    self._receive(server, message)
        finally:
            writer.cancel()
            del self._outboxes[server]

    async def _write(
        self, outbox: asyncio.Queue[Json], socket: aiohttp.ClientWebSocketResponse
    ) -> None:
        with suppress(*NETWORK_ERRORS):
            while True:
                messages = [await outbox.get()]
                messages += [outbox.get_nowait() for _ in range(outbox.qsize())]
                await socket.send_json({"cluster": self._cluster, "messages": messages})

    def _send(self, server: str, message: Json) -> None:
        if message.get("attempt") != UNFIT_ATTEMPT:
            self._witness.sending(server, message)
        if server in self._outboxes:
            self._outboxes[server].put_nowait(message)

    def _receive(self, server: str, message: Json) -> None:
        if message.get("attempt") != UNFIT_ATTEMPT:
            self._witness.received(server, message)
        if message["type"] == "routes":
            if message["partitions"] and message["revision"] >= self._routes["revision"]:
                self._routes = message
            for partition, owner in enumerate(message["partitions"]):
                self._past_owners[partition].add(owner["url"])
            for campaign in message["campaigns"].values():
                self._simulators = campaign["simulators"]
        elif message["type"] == "tasks":
            campaign, held = message["campaign"], self._leases[server, message["campaign"]]
            usual = {"stage": "screen", "source": "search", "rivals": message["rivals"]}
            screens = zip(message["screens"].items(), message["allowances_s"], strict=True)
            tasks = {
                lease: usual | {"design": design, "allowance_s": allowance_s}
                for (lease, design), allowance_s in screens
            }
            tasks |= message["leases"] | message.get("reused", {})
            if tasks:
                self._asked.pop(campaign, None)
            for lease in tasks.keys() - held:
                held.add(lease)
                self._tasks.create_task(self._do(server, campaign, lease, tasks[lease]))
        elif message["type"] == "recorded":
            for lease in message["leases"]:
                if report := self._unrecorded.pop((message["campaign"], lease), None):
                    key = digest_of(report["genome"])
                    self._record(PutOff(time.time(), time.time(), message["campaign"], key))
        elif message.get("attempt") in self._answers:
            self._answers[message["attempt"]].put_nowait(message)

    def _ask(self) -> None:
        """Asks one campaign for work. One that gives none is left alone for a while."""
        now = asyncio.get_running_loop().time()
        free = self._slots - sum(map(len, self._leases.values()))
        ready = [name for name in self._routes["campaigns"] if self._asked.get(name, 0) < now]
        if free > 0 and ready:
            name, count = random.choice(ready), min(free, 1 + self._slots // 4)
            self._asked[name] = now + 0.3
            ask = {"type": "ask", "ask": next(self._asks), "count": count, "fine": count}
            self._send(self._routes["campaigns"][name]["breeder"]["url"], ask | {"campaign": name})

    async def _renew(self) -> None:
        while True:
            for (server, campaign), held in self._leases.items():
                if held:
                    self._send(server, {"type": "renew", "campaign": campaign, "leases": [*held]})
            for (campaign, _), report in self._unrecorded.items():
                if running := self._routes["campaigns"].get(campaign):
                    self._send(running["breeder"]["url"], report)
            await asyncio.sleep(REPEAT_S)

    async def _do(self, server: str, campaign: str, lease: str, task: Json) -> None:
        """A task with an outcome is an earlier campaign's result, and prices never change here."""
        key = task.get("key") or digest_of(task["design"])
        result = invented_result(key, task, self._simulators[task["stage"]], not self._large)
        report = {"type": "report", "campaign": campaign, "lease": lease}
        if "outcome" in task:
            outcome = await self._save(campaign, task, task)
        elif limit := refusal(task, result):
            scores = result["step_time_s"], result["resilience"], result["cost"]
            self._record(Unscored(time.time(), time.time(), campaign, key, scores))
            outcome = {"limit": limit, "problem": "invented slowness"}
        elif is_put_off(task, key):
            outcome = {"limit": "effort", "best_case": UNBEATABLE, "genome": task["design"]}
            self._unrecorded[campaign, lease] = report | outcome
        else:
            outcome = await self._save(campaign, task, result)
        self._send(server, report | outcome)
        self._leases[server, campaign].remove(lease)

    async def _save(self, campaign: str, task: Json, result: Json) -> Json:
        """Returns what to report."""
        key = result["key"]
        subject = {"campaign": campaign, "stage": task["stage"], "key": key}
        if task.get("rivals") is not None:
            subject["stage"], result = "bound", bounded(result, self._simulators["bound"])
        claim = subject | {"type": "claim", "user": task["source"] == "user"}
        attempt = secrets.randbits(63)
        answer = await self._insist(claim, attempt)
        if answer == "go":
            await asyncio.sleep(TASK_S * random.uniform(0.5, 1.5))
            submit = subject | {"type": "submit", "stage": result["stage"], "result": result}
            if (
                result is not task
                and result["outcome"] == "scored"
                and random.random() < RIVAL_SHARE
            ):
                self._provoke(submit)
            answer = await self._insist(submit, attempt)
            self._finished.append(claim)
        return {"key": key} if answer == "stored" else {"limit": "closed", "problem": answer}

    def _provoke(self, submit: Json) -> None:
        """The unfit result is kept out of the record, so it would break `genuine` if saved."""
        flaw = random.choice(ORDERS_FLAWS if submit["stage"] == "order" else FLAWS)
        unfit = submit["result"] | {"cost": submit["result"]["cost"] + 2} | flaw
        for server in self._addressees(submit, claiming=False):
            self._send(server, submit | {"result": unfit, "attempt": UNFIT_ATTEMPT})
        result = submit["result"] | {"cost": submit["result"]["cost"] + 1}
        again = random.choices(self._finished[-100:]) if self._finished else []
        for message in [submit | {"result": result}, *again]:
            self._tasks.create_task(self._insist(message, secrets.randbits(63)))

    def _addressees(self, message: Json, claiming: bool) -> list[str]:
        if not (claiming or self._large):
            return list(self._outboxes)
        if not (owners := self._routes["partitions"]):
            return []
        partition = partition_of(message["campaign"], message["key"], len(owners))
        return [owners[partition]["url"]] if claiming else list(self._past_owners[partition])

    async def _insist(self, message: Json, attempt: int) -> str:
        """Repeats a claim or a submission until it is settled, and returns the answer's type."""
        message = message | {"attempt": attempt}
        claiming = message["type"] == "claim"
        settling = {"stored", "closed", "invalid"} | ({"go"} if claiming else set())
        answers = self._answers[attempt] = asyncio.Queue()
        while True:
            for server in self._addressees(message, claiming):
                self._send(server, message)
            with suppress(TimeoutError):
                async with asyncio.timeout(REPEAT_S):
                    while (answer := (await answers.get())["type"]) not in settling:
                        pass
                    del self._answers[attempt]
                    return str(answer)
