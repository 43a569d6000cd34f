"""The cursor against the store's own record, while writes and repacking go on under it."""

import asyncio
import json
from random import Random

import msgspec
import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import Batch, compressed, row_and_line
from fabricsearch.service.log.cursor import Cursor
from fabricsearch.service.log.lane import Lane
from fabricsearch.service.log.records import Control, encode
from fabricsearch.service.log.repack import repack
from fabricsearch.service.server.reader.coalesced import Coalesced
from fabricsearch.service.server.reader.prefix import Prefix
from fabricsearch.service.server.reader.tails import Tails
from fabricsearch.simulate.result import Result
from fabricsearch.store.base import Span, Transaction, Unavailable
from tests.service.simulation.loop import run_virtually
from tests.service.simulation.pool import Physics
from tests.service.simulation.store import MemoryStore, StoreLink

LANES = 5


async def write(link, random):
    sequences = [0] * LANES
    for _ in range(150):
        [lane] = random.choices(range(LANES), weights=[20, 5, 5, 1, 0])
        keys = [random.randbytes(16).hex() for _ in range(random.choice([0, 1, 1, 2, 9]))]
        design = CableList(csv='"position":0,\n')
        pairs = [row_and_line(Physics().result(k, "screen", design, b""), 0) for k in keys]
        sequences[lane] += 1
        rows, lines = b"".join(row for row, _ in pairs), [line for _, line in pairs]
        batch = encode(Batch.of(sequences[lane], rows, compressed(lines)))
        await link.commit(Transaction(puts=[(layout.batch("c", lane, sequences[lane]), batch)]))


async def keep_repacking(link, random):
    for _ in range(25):
        await asyncio.sleep(random.uniform(0, 0.05))
        await repack(link, Lane("c", random.randrange(LANES)), [])


async def keep_reading(store, link, random, begin_s):
    await asyncio.sleep(begin_s)
    cursor, seen = Cursor.at_start(link, "c", LANES), []
    for _ in range(8):
        saved_before = len(store.results["c"])
        async for page in cursor.catch_up():
            seen += map(json.loads, page.lines())
            assert seen == [r for r in store.results["c"] if r["position"] <= seen[-1]["position"]]
        assert len(seen) >= saved_before
        guards = cursor.nothing_newer()
        assert not (guards and all(map(store.holds, guards))) or seen == store.results["c"]
        await asyncio.sleep(random.uniform(0, 0.2))


async def keep_tailing(store, tails, random):
    """Asks from where it, or anyone, had got to. Returns how many results it was spared."""
    given, spared = [Prefix()], 0
    for _ in range(20):
        del given[max(1, len(given) - random.choice([0, 0, 1, 9])) :]
        saved_before, after, new = len(store.results["c"]), given[-1], []
        spared += tails._nearest("c", LANES, after.position)[0].passed
        async for page, steps in tails.pages(
            "c", LANES, after.position, random.choice([after, None])
        ):
            new += map(json.loads, page.lines())
            given += steps
        old = [r for r in store.results["c"] if r["position"] <= after.position]
        assert old + new == store.results["c"][: max(saved_before, len(old + new))]
        assert given[-1] == Prefix().plus_results(msgspec.convert(old + new, list[Result]))
        await asyncio.sleep(random.uniform(0, 0.1))
    return spared


@pytest.mark.parametrize("seed", range(15))
def test_every_page_extends_a_whole_prefix(seed, monkeypatch):
    random = Random(seed)
    monkeypatch.setattr("fabricsearch.service.log.repack.CHUNK_ROWS", random.choice([4, 30, 200]))
    monkeypatch.setattr("fabricsearch.service.log.cursor.PAGE_ROWS", random.choice([3, 1000]))
    monkeypatch.setattr("fabricsearch.service.log.lane._MOST_BATCHES", random.choice([2, 20]))

    async def scenario():
        store, awake = MemoryStore(), asyncio.Event()
        awake.set()
        link = StoreLink(store, random, awake)
        store.apply(
            Transaction(puts=[(b"c/c", encode(Control(version=1, state="running", budget=1)))])
        )
        readers = [keep_reading(store, link, random, begin_s) for begin_s in (0, 0.3, 0.7)]
        tails = Tails(link)
        followers = asyncio.gather(*(keep_tailing(store, tails, random) for _ in range(2)))
        await asyncio.gather(write(link, random), keep_repacking(link, random), *readers)
        assert min(await followers) > len(store.results["c"])

    run_virtually(scenario())


async def test_a_refresh_is_shared_only_with_callers_that_came_before_it_began():
    runs, may_end = [], asyncio.Event()

    async def refresh():
        runs.append("begun")
        await may_end.wait()
        await asyncio.sleep(0.001)
        runs[-1] = "ended"

    async def ended_for_a_caller():
        await coalesced()
        return runs.count("ended")

    coalesced = Coalesced(refresh)
    early = asyncio.gather(ended_for_a_caller(), ended_for_a_caller())
    while not runs:
        await asyncio.sleep(0)
    late = asyncio.gather(ended_for_a_caller(), ended_for_a_caller())
    await asyncio.sleep(0)
    may_end.set()
    assert min(await early) >= 1 and await late == [2, 2]
    assert len(runs) == 2


@pytest.mark.parametrize("from_marks", [False, True])
def test_a_stale_read_is_an_error_and_no_result_comes_twice(from_marks, monkeypatch):
    """A mark that fell back would let a repacked batch hand its old results out again."""

    async def main():
        store, awake = MemoryStore(), asyncio.Event()
        awake.set()
        link = StoreLink(store, Random(0), awake)
        control = encode(Control(version=1, state="running", budget=1))
        await link.commit(Transaction(puts=[(b"c/c", control)]))
        cursor, seen = Cursor.at_start(link, "c", 1), []

        async def save(sequence):
            result = Physics().result(f"{sequence:032x}", "screen", CableList(csv="x\n"), b"")
            row, line = row_and_line(result, 0)
            batch = encode(Batch.of(sequence, row, compressed([line])))
            await link.commit(Transaction(puts=[(layout.batch("c", 0, sequence), batch)]))

        async def follow():
            seen.extend([json.loads(x) async for page in cursor.catch_up() for x in page.lines()])

        async def stale(*_):
            return old

        await save(1)
        old = await link.read(Span(b"c/c"), Span(b"no batch"))
        await save(2)
        await save(3)
        await follow()
        if from_marks:
            cursor = Cursor(link, "c", cursor.marks)
        with monkeypatch.context() as patch, pytest.raises(Unavailable, match="went back"):
            patch.setattr(link, "read", stale)
            await follow()
        await save(4)
        await repack(link, Lane("c", 0), [])
        await follow()
        assert seen == store.results["c"] and len(seen) == 4

    run_virtually(main())
