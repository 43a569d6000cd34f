"""A store in memory, which remembers all that was ever saved, and faulty connections to it."""

import asyncio
import bisect
from collections import defaultdict

import msgspec

from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import Batch
from fabricsearch.service.log.records import Control, Header, decode
from fabricsearch.store.base import Entry, Snapshot, Span, StoreFull, Unavailable, Usage
from tests.service.simulation.echoes import Echoes
from tests.service.simulation.promises import Broken


class MemoryStore:
    """`results` is the truth: each campaign's results in the order in which they were committed."""

    def __init__(self):
        self.entries = {}
        self.revision = 1
        self.results = defaultdict(list)
        self.states = {}
        self.problems = []
        self.has_majority = True
        self.is_full = False
        self.room = Usage(0, 2**33, 2**40)
        self.echoes = Echoes(self)
        self.commits_on_their_way = 0
        self._keys = []
        self._saved = set()
        self._requests = set()

    def select(self, span):
        start = bisect.bisect_left(self._keys, span.start)
        end = bisect.bisect_left(self._keys, span.end or span.start + b"\0")
        return [self.entries[key] for key in self._keys[start:end][: span.limit or None]]

    def holds(self, guard):
        entry = next(iter(self.select(Span(guard.key, guard.end, 1))), None)
        return (entry and entry.value) == guard.value

    def apply(self, transaction):
        transaction.check()
        if not all(map(self.holds, transaction.guards)):
            return None
        self.revision += 1
        deleted = []
        for span in transaction.deletes:
            for entry in self.select(span):
                del self.entries[entry.key]
                self._keys.remove(entry.key)
                deleted.append(entry.key)
        for key, value in transaction.puts:
            if key not in self.entries:
                bisect.insort(self._keys, key)
            self.entries[key] = entry = Entry(key, value, self.revision)
            self._witness(entry)
        self.echoes.landed(transaction, deleted)
        return self.revision

    def _witness(self, entry):
        if entry.key.startswith(layout.CONTROLS):
            self.states[layout.name_in(entry.key)] = decode(entry, Control).state
        elif entry.key.startswith(layout.HEADERS) and (request := decode(entry, Header).request):
            self._first_time(self._requests, request, "one_campaign")
        elif b"/b/" in entry.key and not (batch := decode(entry, Batch)).position:
            campaign = entry.key.split(b"/")[1].decode()
            exists = layout.named(layout.CONTROLS, campaign) in self.entries
            for result in map(msgspec.json.decode, batch.lines()):
                self.results[campaign].append(result | {"position": entry.revision})
                identity = campaign, result["stage"], result["key"]
                self._first_time(self._saved, identity, "saved_once")
                if result["stage"] == "bound" and (campaign, "screen", identity[2]) in self._saved:
                    self.problems.append(Broken("bounds_beaten", f"{identity} follows its screen"))
                if campaign not in self.states:
                    continue
                if not exists or (
                    self.states[campaign] != "running" and result["source"] != "user"
                ):
                    self.problems.append(Broken("complete", f"{campaign} took a result too late"))

    def _first_time(self, seen, thing, promise):
        if thing in seen:
            self.problems.append(Broken(promise, f"{thing} came twice"))
        seen.add(thing)


class StoreLink:
    """One server's connection. `trouble` is the chance that a call has no answer."""

    def __init__(self, store, random, awake):
        self.trouble = 0.0
        self.is_cut = False
        self.reaches_one_member = False
        """Its commits then land, but no answer has a second copy to confirm it."""
        self._store = store
        self._random = random
        self._awake = awake

    async def read(self, *spans):
        await self._travel()
        if self._is_down() or self.reaches_one_member or self._is_unlucky():
            await self._time_out()
        snapshot = Snapshot(self._store.revision, [self._store.select(span) for span in spans])
        await self._travel()
        return snapshot

    async def commit(self, transaction):
        self._store.echoes.sent[id(transaction)] = transaction
        self._store.commits_on_their_way += 1
        try:
            await self._travel()
        finally:
            self._store.commits_on_their_way -= 1
        if self._is_down():
            await self._time_out()
        if self._store.is_full and transaction.puts:
            if self._is_unlucky():  # etcd may apply the write that crosses its quota.
                self._store.apply(transaction)
            raise StoreFull("the store is full")
        if self._is_unlucky():
            self._store.echoes.in_doubt(transaction)
            lands_in_s = self._random.choice([None, 0, 0.4, self._random.uniform(0, 6)])
            if lands_in_s is not None:
                asyncio.get_running_loop().call_later(lands_in_s, self._store.apply, transaction)
            await self._time_out()
        revision = self._store.apply(transaction)
        if self.reaches_one_member and not (revision and transaction.is_advisory):
            await self._time_out()
        await self._travel()
        return revision

    async def usage(self):
        await self._travel()
        return self._store.room

    def _is_down(self):
        return self.is_cut or not self._store.has_majority

    def _is_unlucky(self):
        return self._random.random() < self.trouble

    async def _travel(self):
        await asyncio.sleep(self._random.uniform(0.0005, 0.004))
        await self._awake.wait()

    async def _time_out(self):
        await asyncio.sleep(self._random.uniform(0.05, 0.5))
        raise Unavailable("no majority of the nodes answered")
