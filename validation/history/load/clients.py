"""What all callers share: the teams' tokens and campaigns, and requests that are recorded."""

import asyncio
import gzip
import hashlib
import io
import itertools
import json
import math
import random
from dataclasses import dataclass, field

import aiohttp
import zstandard

from validation.history.record import FULL, FUTURE, UNKNOWN

TEAMS = {"atlas": (16, 2), "birch": (6, 1), "cedar": (3, 1), "dune": (1, 1)}
"""Each team's share of the reads, and how many campaigns it runs at once."""
QUITTERS = 0.15
"""The share of readers who hang up soon. Others may be waiting for the same work."""


@dataclass(eq=False)
class Campaign:
    id: str
    team: str
    spec: dict
    key: str
    query: str
    budget: int
    born: float
    removed: bool = False
    state: str = "queued"
    seen: list = field(default_factory=list)
    fronts: dict = field(default_factory=dict)
    followed_to: int = 0
    cursors: list = field(default_factory=list)
    named: dict = field(default_factory=lambda: {0: "0", FUTURE: str(FUTURE)})
    """The cursor of each position that has been shown. The bare future one must be refused."""
    is_from_a_file: bool = False
    """Then only its own designs are known to fit it."""

    def nearest(self, position):
        """The last position up to that one whose cursor is known."""
        is_known = position in self.named
        return position if is_known else max(each for each in self.named if each < position)

    def resuming(self, after):
        """What a line records of a read from there."""
        return {"after": after} | ({"cursor": self.named[after]} if 0 < after < FUTURE else {})

    @property
    def path(self):
        return f"/v1/campaigns/{self.id}"


class Clients:
    def __init__(self, cluster, record, seed, shape="usual", reads_per_s=40):
        self.cluster, self.record, self.dice, self.reads_per_s = (
            cluster,
            record,
            random.Random(seed),
            reads_per_s,
        )
        self.tokens, self.campaigns, self.numbers = {"admin": cluster.admin}, [], itertools.count(1)
        self.shape, self.stopping, self.tasks, self.backups = shape, False, set(), []
        self.teams, self.full_at = dict(TEAMS), -math.inf

    async def __aenter__(self):
        connector = aiohttp.TCPConnector(limit=0, ssl=self.cluster.tls or True)
        self.session = aiohttp.ClientSession(connector=connector, auto_decompress=False)
        for team in self.teams:
            made = await self.insist(
                "token_create", "POST", "/v1/tokens", "admin", body={"team": team}, role="team"
            )
            self.tokens[team] = made["secret"]
        return self

    async def __aexit__(self, *_):
        await self.session.close()

    async def ask(
        self,
        op,
        method,
        path,
        team,
        *,
        server=None,
        body=None,
        headers=None,
        patience=8,
        secret=None,
        **facts,
    ):
        server = server or self.dice.choice(self.cluster.urls)
        coding = self.dice.choice(["identity", "gzip", "zstd"])
        headers = {
            "Authorization": f"Bearer {secret or self.tokens[team]}",
            "Accept-Encoding": coding,
            **self.dice.choice([{}, {"Prefer": "processing"}]),
            **(headers or {}),
        }
        line = {
            "op": op,
            "server": server,
            "team": team,
            **facts,
            "coding": coding,
            "t0": self.record.now(),
            "status": 0,
        }
        if method == "GET" and self.dice.random() < QUITTERS:
            patience = min(patience, self.dice.choice([0.01, 0.1, 0.5, 1.2]))
        data, whole, answer = b"", False, None
        try:
            async with (
                asyncio.timeout(patience),
                self.session.request(
                    method,
                    server + path,
                    headers=headers,
                    data=None if body is None else json.dumps(body),
                ) as answer,
            ):
                async for chunk in answer.content.iter_any():
                    data += chunk
                whole = True
        except (aiohttp.ClientError, OSError) as error:
            line["error"] = type(error).__name__
        except asyncio.CancelledError:
            self.record.add(line | {"t1": self.record.now()})
            raise
        line["t1"] = self.record.now()
        extra = {}
        if answer is not None and (whole or (op == "stream" and answer.status == 200)):
            line |= {
                "status": answer.status,
                "whole": whole,
                "coded": answer.headers.get("Content-Encoding"),
            }
            if "ETag" in answer.headers:
                line["etag"] = answer.headers["ETag"]
            try:
                extra = self.digest(line, data)
            except Exception as error:
                line["garbled"] = repr(error)
        if line["status"] == FULL:
            self.full_at = line["t1"]
        return self.record.add(line) | extra

    def digest(self, line, data):
        """Put the answer into the line. Returns what the caller needs but the record does not."""
        op, number = line["op"], self.record.number
        if line["coded"] == "gzip":
            data = gzip.decompress(data)
        elif line["coded"] == "zstd":
            data = (
                zstandard.ZstdDecompressor()
                .stream_reader(io.BytesIO(data), read_across_frames=True)
                .read()
            )
        line["bytes"] = len(data)
        if line["status"] in (204, 304):
            return {}
        if line["status"] != 200:
            body = json.loads(data)
            line |= {"error": body["error"], "in_use": body.get("in_use", False)}
            return {}
        if op == "stream":
            rows = data.splitlines() if line["whole"] else data.split(b"\n")[:-1]
            results = [json.loads(row) for row in rows]
            line["got"] = list(map(number, results))
            named = {(r["position"], r["cursor"]) for r in results if "cursor" in r}
            line["cursors"] = sorted(named)
            return {"results": results}
        if op == "weigh":
            return {"rows": [json.loads(row) for row in data.splitlines()]}
        if op == "settle":
            data = data.splitlines()[-1]
        if op in ("forged", "bare") and not line.get("forgiving"):
            return {}
        if op == "cables":
            line["got"] = hashlib.sha256(data).hexdigest()
            return {}
        got = line["got"] = json.loads(data)
        if op in ("lookup", "evaluate", "order"):
            got.pop("inferred", None)
            line["got"] = number(got)
            return {"results": [got]}
        if op == "pick":
            shown = [got["pick"], *(each["result"] for each in got["choices"] + got["shortlist"])]
            line |= {name: got[name] for name in ("settled", "gpu_price")}
            line["got"] = list(map(number, shown)) if got["pick"] else []
            line["training_cost"] = got["pick"] and got["choices"][0]["training_cost"]
            return {"key": got["pick"] and got["pick"]["key"]}
        if op in ("marked", "verdicts", "contenders"):
            line["got"] = list(map(number, got))
        elif op == "forged":
            line["got"] = {"after": got.get("after")}
        elif op == "front":
            members, got["members"] = got["members"], list(map(number, got["members"]))
            return {"results": members}
        elif op == "page":
            line["got"] = [mark["key"] for mark in got["marks"] if mark["on_front"]]
            line["stage"] = got["stage"]
        elif op == "input":
            got = self.record.comparable_input(line["campaign"], got)
            line["got"] = hashlib.sha256(json.dumps(got, sort_keys=True).encode()).hexdigest()
            line["name"] = got["name"]
        elif op == "token_create":
            return {"secret": got.pop("secret")}
        elif op in ("list", "status", "submit", "cancel", "extend", "archive", "close"):
            for status in got if op == "list" else [got]:
                search = status.pop("search", None) or {}
                status |= {name: search.get(name) for name in ("left_out", "too_slow", "verdict")}
        return {}

    async def insist(self, op, *arguments, **options):
        """Repeat a request, at any server, until its outcome is known."""
        options.setdefault("request", next(self.numbers))
        while True:
            patience = self.dice.choice([0.05, 5, 5, 5, 5, 25])  # Some callers hang up at once.
            line = await self.ask(op, *arguments, **{"patience": patience} | options)
            if line["status"] not in UNKNOWN:
                return line
            await asyncio.sleep(self.dice.uniform(0.05, 0.5))

    async def about(self, c, op, method, tail="", *, once=True, team=None, **options):
        send = self.ask if once else self.insist
        line = await send(op, method, c.path + tail, team or c.team, campaign=c.id, **options)
        if (results := line.get("results")) and len(c.seen) < 3000:
            c.seen += self.dice.sample(results, min(5, len(results)))
        if op in ("status", "archive") and line["status"] == 200 and "got" in line:
            c.state = "archived" if line["got"]["archived"] else line["got"]["state"]
        if cursors := line.get("cursors"):
            c.cursors += [self.dice.choice(cursors), *cursors[-2:]]
            c.named |= cursors
        if op == "front" and (cursor := line.get("got", {}).get("cursor")):
            c.named[line["got"]["upto"]] = cursor
        return line

    def spawn(self, work):
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(
            lambda task: (task.cancelled() or not task.exception()) and self.tasks.discard(task)
        )
        return task
