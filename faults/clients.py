"""Users of the HTTP API: teams that keep campaigns running, and readers. All keep a record."""

import asyncio
import gzip
import itertools
import random
import secrets
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

import aiohttp
import msgspec
import zstandard

from faults import record as events
from faults.access import NETWORK_ERRORS, REQUEST_TIMEOUT_S
from faults.fronts import with_changes
from faults.outsider import try_other_token
from faults.record import Json, Recorder, Row

Answer = TypeVar("Answer")
POLL_S = 0.3
WATCH_S, CROWD, PAGE_SHARE = 0.1, 4, 0.05
CANCEL_WITHIN_S = 5
ENDLESS_BUDGET = 1_000_000
WHILE_FLOWING = aiohttp.ClientTimeout(connect=3, sock_read=REQUEST_TIMEOUT_S)
"""A whole log takes as long as it is large."""
WHILE_CHANGING = aiohttp.ClientTimeout(total=120, connect=3, sock_read=REQUEST_TIMEOUT_S)
STAGES = ("screen", "fine", "final")
"""Those that have fronts, and that a user can ask for."""
GPU_PRICES, BUDGETS = (10**4, 10**8), (10**6, 8 * 10**9, 15 * 10**9)
CODINGS = ("identity", "gzip", "zstd")


def _decoded(body: bytes, coding: str | None) -> bytes:
    """As much as has arrived, if it is a stream."""
    if coding == "zstd":
        return zstandard.ZstdDecompressor().decompressobj().decompress(body)
    return gzip.decompress(body) if coding == "gzip" else body


@dataclass(frozen=True)
class Reply:
    when: tuple[float, float, str, str]
    """The fields that every exchange begins with."""
    status: int
    body: bytes
    whole: bool
    etag: str

    def json(self) -> Any:
        return msgspec.json.decode(self.body)


@dataclass
class Api:
    """Each method makes one request to one server and records it. None means that it failed."""

    session: aiohttp.ClientSession
    record: Recorder
    refused_at: float = 0.0
    """When the latest request that got a 503 was sent."""
    spent: Counter[str] = field(default_factory=Counter)
    """The screens of each campaign, by its latest status."""
    fronts: dict[tuple[str, str], tuple[str, events.Front]] = field(default_factory=dict)
    """The ETag and the front that were last read, by campaign and stage."""
    cursors: dict[str, dict[int, str]] = field(default_factory=lambda: defaultdict(dict))
    """Those that fronts and streams have given, by campaign and position."""

    async def call(
        self, server: str, campaign: str, request: str, accept: int = 200, **options: Any
    ) -> Reply | None:
        """`request` is a method and what follows the campaign in the path.

        `accept` is a further status that counts as an answer. A team waits for its change for as
        long as the server says that it is at work, up to two minutes.
        """
        method, _, tail = request.partition(" ")
        url = "/".join(
            filter(None, (server, options.pop("root", "v1"), "campaigns", campaign, tail))
        )
        sent, status, body, whole = time.time(), 0, bytearray(), True
        options["headers"] = options.get("headers", {}) | {
            "Accept-Encoding": random.choice(CODINGS)
        }
        is_a_change = method != "GET" and tail not in ("evaluations", "question")
        if options.pop("is_patient", is_a_change):
            options["headers"]["Prefer"] = "processing"
            options["timeout"] = WHILE_CHANGING if is_a_change else WHILE_FLOWING
        if method == "GET" and random.random() < 0.5:
            options["headers"]["X-Relayed"] = "1"  # The server then answers by itself.
        try:
            async with self.session.request(
                method, url, auto_decompress=False, **options
            ) as response:
                status, headers = response.status, response.headers
                async for chunk in response.content.iter_any():
                    body += chunk
        except NETWORK_ERRORS:
            if (status, tail) != (200, "results"):
                return None
            whole = False
        content = _decoded(bytes(body), headers.get("Content-Encoding"))
        when = sent, time.time(), server, campaign
        reply = Reply(when, status, content, whole, headers.get("ETag", ""))
        if status in (200, 204, 304, accept):
            return reply
        reason = reply.json().get("error", "") if content.startswith(b"{") else ""
        self.record(events.Refusal(*reply.when, request, status, reason))
        self.refused_at = max(self.refused_at, sent if status == 503 else 0)
        return None

    async def submit(self, server: str, campaign: Json, earlier: str, gone: str = "") -> str | None:
        """`gone` is the deleted campaign that this submission made before."""
        headers, query = {"Idempotency-Key": campaign["name"]}, {"from": earlier} if earlier else {}
        options: Json = {"json": campaign, "headers": headers, "params": query}
        if not (reply := await self.call(server, "", "POST", 409 if gone else 200, **options)):
            return None
        if reply.status == 409:
            self.record(events.Refusal(*reply.when[:3], gone, "POST", 409, reply.json()["error"]))
            return gone
        request = campaign["name"], earlier, campaign["search"]["start_from_known"]
        created = events.Created(*reply.when[:3], reply.json()["id"], *request)
        self.record(created)
        return created.campaign

    async def status(self, server: str, campaign: str) -> events.Status | None:
        if not (reply := await self.call(server, campaign, "GET")):
            return None
        return self._record_status(reply, reply.json())

    async def listing(self, server: str) -> Reply | None:
        """Only a running campaign's counts may lag, so the others' are recorded as statuses."""
        if reply := await self.call(server, "", "GET"):
            for listed in reply.json():
                if listed["state"] not in ("queued", "running"):
                    self._record_status(reply, listed)
        return reply

    def _record_status(self, reply: Reply, fields: Json) -> events.Status:
        when = *reply.when[:3], fields["id"]
        context = dict(zip(events.Exchange.__struct_fields__, when, strict=True))
        status = msgspec.convert(fields | context, events.Status)
        self.record(status)
        self.spent[status.campaign] = status.spent
        return status

    async def extend(self, server: str, campaign: str, budget: int) -> Reply | None:
        if reply := await self.call(server, campaign, "POST extend", json={"budget": budget}):
            self.record(events.Extended(*reply.when, budget))
        return reply

    async def front(
        self, server: str, campaign: str, stage: str, upto: int | None = None
    ) -> Reply | None:
        """Some requests name the last front read, by its ETag or cursor."""
        query = {"stage": stage} | ({"upto": self.cursors[campaign][upto]} if upto else {})
        etag, held = self.fronts.get((campaign, stage), ("", None))
        headers = {"If-None-Match": etag} if etag and random.random() < 0.5 else {}
        if held and not upto and random.random() < 0.5:
            query["after"] = self._place(campaign, held.upto)
        reply = await self.call(server, campaign, "GET front", params=query, headers=headers)
        if not reply:
            return None
        if held and reply.status == 304:
            counts, members = (held.upto, held.saved, held.failed), held.members
        else:
            fields = reply.json()
            counts = fields["upto"], fields["saved"], fields["failed"]
            members = [Row.of(member) for member in fields["members"]]
            self._record_cursors(reply, {fields["upto"]: fields["cursor"]})
            if held and "after" in query and held.upto:
                is_partial = bool(fields["after"])
                members = with_changes(held.members, members) if is_partial else members
                self._record_offer(reply, query["after"], is_partial, fields["upto"])
        front = events.Front(*reply.when, stage, upto, *counts, members)
        self.record(front)
        self.fronts[campaign, stage] = reply.etag, front
        return reply

    async def poll_page(self, server: str, campaign: str, stage: str) -> None:
        query = {"stage": stage, "poll": "true"}
        if reply := await self.call(server, campaign, "GET", root="ui", params=query):
            page = reply.json()
            keys = [mark["key"] for mark in page["marks"] if mark["on_front"]]
            self.record(events.Page(*reply.when, page["stage"], keys))

    async def marked(self, server: str, campaign: str, stage: str) -> None:
        if reply := await self.call(server, campaign, "GET marked", params={"stage": stage}):
            self.record(events.Marked(*reply.when, stage, [Row.of(row) for row in reply.json()]))

    async def results(
        self, server: str, campaign: str, after: int = 0, final: bool = False
    ) -> list[Json] | None:
        """Requests name their place by its cursor, and a few by a wrong one."""
        place, every_stage = self._place(campaign, after), final or random.random() < 0.7
        query = {"after": place} | ({"stage": "all"} if every_stage else {})
        options: Json = {"params": query} | ({"timeout": WHILE_FLOWING} if final else {})
        options["accept"] = 200 if place.isdecimal() else 409
        if not (reply := await self.call(server, campaign, "GET results", **options)):
            return None
        if reply.whole or reply.body:
            self._record_offer(reply, place, reply.status == 200)
        if reply.status != 200:
            return None
        results = [msgspec.json.decode(line) for line in reply.body.split(b"\n")[:-1]]
        self._record_cursors(reply, {each["position"]: each["cursor"] for each in results})
        rows = [Row.of(result) for result in results]
        if final and reply.whole:
            self.record(events.FinalLog(*reply.when, rows))
        else:
            self.record(events.Stream(*reply.when, after, rows, reply.whole, every_stage))
        return results if reply.whole else None

    def _place(self, campaign: str, position: int) -> str:
        cursor, kind = self.cursors[campaign].get(position), random.random()
        if not (position and cursor):
            return "0"
        return cursor if kind < 0.95 else cursor[:-1] + "01"[cursor[-1] == "0"]

    def _record_offer(self, reply: Reply, place: str, accepted: bool, upto: int = 0) -> None:
        if not place.isdecimal():
            self.record(events.Offered(*reply.when, place, accepted, front_upto=upto))

    def _record_cursors(self, reply: Reply, given: dict[int, str]) -> None:
        known = self.cursors[reply.when[3]]
        for upto, cursor in given.items():
            if known.get(upto) != cursor:
                known[upto] = cursor
                self.record(events.Named(*reply.when, cursor, upto))

    async def lookup(self, server: str, campaign: str, stage: str, key: str) -> None:
        request, query = f"GET results/{key}", {"stage": stage}
        if reply := await self.call(server, campaign, request, 404, params=query):
            row = Row.of(reply.json()) if reply.status == 200 else None
            self.record(events.Lookup(*reply.when, stage, key, row))

    async def evaluate(
        self, server: str, campaign: str, stage: str, result: Json, is_long: bool = False
    ) -> Reply | None:
        """Asks for the design of a result, which may be another campaign's, or of a bare design."""
        options: Json = {"json": {"design": result["design"], "stage": stage}}
        options["is_patient"] = is_long
        if reply := await self.call(server, campaign, "POST evaluations", **options):
            row = Row.of(reply.json())
            asked = events.digest_of(result["design"]), stage, result.get("key", row.key)
            self.record(events.Evaluation(*reply.when, *asked, row))
        return reply

    async def settle(self, server: str, campaign: str, gpus: int) -> None:
        """Asks a later question, whose challengers are saved as users' evaluations."""
        price, budget = random.choice(GPU_PRICES), random.choice(BUDGETS)
        query = {"gpu_price": price, "max_cost": budget}
        if reply := await self.call(server, campaign, "POST question", params=query):
            last = msgspec.json.decode(reply.body.splitlines()[-1])
            if last["settled"]:
                self.record(events.Settled(*reply.when, gpus * price, budget, last["upto"]))

    async def input(self, server: str, campaign: str) -> None:
        if reply := await self.call(server, campaign, "GET campaign"):
            text = reply.json()
            parts = text["name"], text["search"]["start_from_known"]
            self.record(events.Input(*reply.when, events.digest_of(text), *parts))


@dataclass(frozen=True)
class Load:
    campaign: Json
    """A campaign file, whose name, seed and budget are replaced."""
    budget: int
    teams: int = 10
    reads_per_s: float = 30
    seed: int = 1
    endless_teams: int = 0
    """The first teams' budgets are out of reach, so their campaigns are cancelled at the end."""
    watchers: int = 0
    """Crowds that each read one team's front so often that a spare server takes over."""


@dataclass
class Clients:
    api: Api
    servers: list[str]
    load: Load
    ending: asyncio.Event = field(default_factory=asyncio.Event)
    """Once it is set, teams start nothing new."""
    ended: asyncio.Event = field(default_factory=asyncio.Event)
    campaigns: list[str] = field(default_factory=list)
    is_awaited: Callable[[str, str], bool] | None = None
    """While it is set, a user has wirings screened for whose campaign and key it holds."""

    def __post_init__(self) -> None:
        self._dice = random.Random(self.load.seed)
        self._seen: dict[str, deque[Json]] = defaultdict(lambda: deque(maxlen=50))
        self._current: dict[int, str] = {}

    @property
    def current(self) -> list[str]:
        """Each team's newest campaign."""
        return list(self._current.values())

    @property
    def endless(self) -> list[str]:
        return [name for team, name in self._current.items() if team < self.load.endless_teams]

    async def run(self) -> None:
        """Loads the cluster until the last campaign has ended."""
        async with asyncio.TaskGroup() as tasks:
            teams = [tasks.create_task(self._team(team)) for team in range(self.load.teams)]
            tasks.create_task(self._try_other_tokens())
            tasks.create_task(self._supply_work())
            for team in range(self.load.watchers):
                tasks.create_task(self._watch(team, teams[team], tasks))
            while not all(team.done() for team in teams):
                if self.campaigns:
                    tasks.create_task(self._read())
                await asyncio.sleep(self._dice.expovariate(self.load.reads_per_s))
        self.ended.set()

    async def abandon(self) -> None:
        """Cancels all campaigns, also any whose submission has had no answer yet."""
        listing = await self.persist(self.api.listing)
        self.campaigns = [status["id"] for status in listing.json()]
        self.ending.set()
        for campaign in self.campaigns:
            await self._await_end(campaign, cancel=True)

    async def read_everything(self) -> None:
        """The final log of each campaign, and what every server then says of it."""
        listing = await self.persist(self.api.listing)
        names = {status["id"]: status["name"] for status in listing.json()}
        for campaign in names:
            if not (await self.persist(self.api.status, campaign)).archived:
                await self.persist(self.api.results, campaign, 0, True)
                await self.persist(self.api.status, campaign)
            await asyncio.gather(
                self.api.results(self._server(), campaign),
                self.api.input(self._server(), campaign),
                *(
                    self.api.front(server, campaign, stage)
                    for server, stage in itertools.product(self.servers, STAGES)
                ),
            )
        self.api.record(events.Listing(*listing.when[:2], names))

    async def _team(self, team: int) -> None:
        """Submits each campaign twice at once, and cancels, extends, reuses or removes some.

        Few start from the textbook designs, whose keys are always the same and miss partitions.
        """
        endless, earlier = team < self.load.endless_teams, ""
        budget = ENDLESS_BUDGET if endless else self.load.budget
        for number in itertools.count(team):
            search = {"evaluations": budget, "seed": self.load.seed + 100 * team + number}
            search["start_from_known"] = number % 4 == 0
            name = secrets.token_hex(8)
            text = self.load.campaign | {"name": name, "search": search}
            campaign, _ = await asyncio.gather(
                *(self.persist(self.api.submit, text, earlier) for _ in range(2))
            )
            self.campaigns.append(campaign)
            self._current[team] = campaign
            if earlier and number % 8 == 4:
                await self._remove(earlier, deleting=False)
            if number > team and number % 5 == 0:
                await asyncio.sleep(self._dice.uniform(0, CANCEL_WITHIN_S))
                await self.persist(self.api.call, campaign, "POST cancel")
            await self._await_end(campaign, endless)
            if not endless:
                gpus = self.load.campaign["cluster"]["gpus"]
                await asyncio.gather(
                    *(self.api.settle(self._server(), campaign, gpus) for _ in "ab")
                )
            if number % 3 == 0 and not self.ending.is_set():
                await self.persist(self.api.extend, campaign, 2 * budget)
                await self._await_end(campaign, endless)
            if self.ending.is_set():
                return
            earlier = campaign if number % 4 == 3 else ""
            if number % 4 in (1, 2):
                await self._remove(campaign, deleting=False)
            if number % 4 == 2:
                await self._remove(campaign, deleting=True)
                await self.persist(self.api.submit, text, "", campaign)

    async def _remove(self, campaign: str, deleting: bool) -> None:
        """Readers carry on meanwhile. If one's result comes after a download, it is closed."""
        self.api.record(events.Removal(time.time(), time.time(), campaign, deleting, False))
        if deleting:
            await self.persist(self.api.call, campaign, "DELETE", 404)
        else:
            while not (await self.persist(self.api.status, campaign)).archived:
                results = await self.api.results(self._server(), campaign, final=True)
                if results is not None:  # It may have been cancelled before its first result.
                    upto = results[-1]["cursor"] if results else "0"
                    body = {"upto": upto, "results": len(results)}
                    if not await self.api.call(self._server(), campaign, "POST archive", json=body):
                        await self.persist(partial(self.api.call, json={}), campaign, "POST close")
                await asyncio.sleep(POLL_S)
        self.api.record(events.Removal(time.time(), time.time(), campaign, deleting, True))

    async def _await_end(self, campaign: str, cancel: bool) -> None:
        while (await self.persist(self.api.status, campaign)).state in ("queued", "running"):
            if cancel and self.ending.is_set():
                await self.persist(self.api.call, campaign, "POST cancel")
            await asyncio.sleep(POLL_S)

    async def _try_other_tokens(self) -> None:
        while not self.ending.is_set():
            await asyncio.sleep(POLL_S)
            if self._current:
                campaign = self._dice.choice(list(self._current.values()))
                with suppress(*NETWORK_ERRORS):
                    await try_other_token(self.api.session, self._server, campaign, self.api.record)

    async def _supply_work(self) -> None:
        while not self.ending.is_set():
            await asyncio.sleep(POLL_S)
            if is_awaited := self.is_awaited:
                known = (r for seen in self._seen.values() for r in seen if r.get("cost"))
                pairs = itertools.product(self.current, known)
                if wanted := [pair for pair in pairs if is_awaited(pair[0], pair[1]["key"])]:
                    campaign, result = self._dice.choice(wanted)
                    await self.api.evaluate(self._server(), campaign, "screen", result)

    async def _watch(self, team: int, work: asyncio.Task[None], tasks: asyncio.TaskGroup) -> None:
        """A few readers come to one server nearly at once, so that they may share an answer."""
        while not work.done():
            server, stage = self._server(), self._dice.choice(("screen", "screen", "fine"))
            for _ in range(CROWD):
                await asyncio.sleep(self._dice.expovariate(CROWD / WATCH_S))
                if campaign := self._current.get(team):
                    is_poll = self._dice.random() < PAGE_SHARE
                    read = self.api.poll_page if is_poll else self.api.front
                    tasks.create_task(read(server, campaign, stage))

    async def _read(self) -> None:
        """One request to any server, mostly about a team's latest campaign."""
        dice, server = self._dice, self._server()
        recent = list(self._current.values())
        campaign = dice.choice(recent if dice.random() < 0.9 else self.campaigns)
        seen, stage, kind = self._seen[campaign], dice.choice(STAGES), dice.random()
        if kind < 0.5:
            await self.api.front(server, campaign, stage)
            if kind < 0.1:
                await self.api.marked(self._server(), campaign, stage)
                await self.api.status(self._server(), campaign)
            if kind < 0.02:
                await self.api.listing(self._server())
                await self.api.input(self._server(), campaign)
        elif kind < 0.75 or not seen:
            after = seen[-1]["position"] if seen else 0
            seen.extend(await self.api.results(server, campaign, after) or ())
        elif kind < 0.85:
            await self.api.front(server, campaign, stage, dice.choice(seen)["position"])
        elif kind < 0.97:
            await self.api.lookup(server, campaign, stage, (known := dice.choice(seen))["key"])
            if known["stage"] == "bound":
                await self.api.lookup(server, campaign, "bound", known["key"])
        elif scored := [result for result in seen if result["outcome"] == "scored"]:
            result, target = dice.choice(scored), dice.choice(recent)
            await asyncio.gather(
                *(self.api.evaluate(self._server(), target, stage, result) for _ in range(2))
            )

    async def persist(
        self, request: Callable[..., Coroutine[Any, Any, Answer | None]], *arguments: object
    ) -> Answer:
        while (answer := await request(self._server(), *arguments)) is None:
            await asyncio.sleep(POLL_S)
        return answer

    def _server(self) -> str:
        return self._dice.choice(self.servers)
