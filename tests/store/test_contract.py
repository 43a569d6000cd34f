"""What every store promises, held against each."""

import asyncio
import contextlib
import random

import pytest

from fabricsearch.store import etcd
from fabricsearch.store import etcd_failover as failover
from fabricsearch.store.base import (
    MAX_COMMIT_BYTES,
    MAX_OPERATIONS,
    Entry,
    Guard,
    Span,
    Transaction,
    prefix,
)
from fabricsearch.store.sqlite import SqliteStore
from tests.store.etcd_cluster import EtcdCluster
from tests.store.postgres_cluster import PostgresCluster

EVERYTHING = Span(b"\x01", b"\xff\xff")


@pytest.fixture(scope="module")
def member(tmp_path_factory):
    with contextlib.closing(EtcdCluster(tmp_path_factory.mktemp("etcd"))) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def database():
    with contextlib.closing(PostgresCluster(standbys=1)) as cluster:
        cluster.create_schema()
        yield cluster


@pytest.fixture(params=["sqlite", "etcd", "postgres"])
async def store(request, tmp_path, monkeypatch):
    if request.param == "sqlite":
        store = SqliteStore(tmp_path / "store.db")
        yield store
        await store.close()
        return
    for module, name in [(etcd, "PATIENCE_S"), (failover, "PATIENCE_S"), (failover, "LONGEST_S")]:
        monkeypatch.setattr(module, name, 60.0)  # A busy machine is not a fault.
    monkeypatch.setattr("fabricsearch.store.postgres.store.PATIENCE_S", 30.0)
    cluster = request.getfixturevalue("member" if request.param == "etcd" else "database")
    async with cluster.store() as store:
        await store.commit(Transaction(deletes=[EVERYTHING]))
        yield store


async def test_a_commit_lands_whole_at_one_revision(store):
    revision = await store.commit(Transaction(puts=[(b"b", b"\x00\xff"), (b"a", b"")]))
    snapshot = await store.read(EVERYTHING, Span(b"b"), Span(b"missing"))
    a, b = Entry(b"a", b"", revision), Entry(b"b", b"\x00\xff", revision)
    assert snapshot == (revision, [[a, b], [b], []])


@pytest.mark.parametrize(
    ("guard", "holds"),
    [
        (Guard(b"set", b"1"), True),
        (Guard(b"set", b"2"), False),
        (Guard(b"set", b""), False),
        (Guard(b"set", None), False),
        (Guard(b"empty", b""), True),
        (Guard(b"empty", None), False),
        (Guard(b"missing", None), True),
        (Guard(b"missing", b""), False),
        (Guard(b"missing", None, end=b"set"), True),
        (Guard(b"missing", None, end=b"seu"), False),
    ],
)
async def test_guards_tell_empty_from_missing(store, guard, holds):
    before = await store.commit(Transaction(puts=[(b"set", b"1"), (b"empty", b"")]))
    revision = await store.commit(Transaction([guard], [(b"out", b"x")]))
    assert revision == (before + 1 if holds else None)
    assert bool((await store.read(Span(b"out"))).spans[0]) == holds


async def test_one_of_many_racing_writers_wins(store):
    claims = [Transaction([Guard(b"head", None)], [(b"head", b"%d" % n)]) for n in range(40)]
    outcomes = await asyncio.gather(*map(store.commit, claims))
    (winner,) = [n for n, revision in enumerate(outcomes) if revision]
    assert (await store.read(Span(b"head"))).spans[0][0].value == b"%d" % winner


async def test_a_commit_that_changes_nothing_takes_no_revision(store):
    revision = await store.commit(Transaction(puts=[(b"a", b"1")]))
    assert await store.commit(Transaction(deletes=[prefix(b"z")])) == revision
    assert await store.commit(Transaction([Guard(b"a", b"1")])) == revision
    assert await store.read() == (revision, [])


@pytest.mark.parametrize("limit", [0, 1, 256, 257, 1500, 5000])
async def test_a_long_span_comes_whole_and_in_order(store, limit):
    keys = [b"k/%05d" % n for n in range(2000)]
    for start in range(0, len(keys), 125):
        await store.commit(Transaction(puts=[(key, key) for key in keys[start : start + 125]]))
    (entries,) = (await store.read(prefix(b"k/", limit))).spans
    assert [entry.value for entry in entries] == keys[: limit or None]


async def test_a_paged_read_sees_one_revision_while_writes_go_on(store):
    for start in range(0, 1280, 128):
        await store.commit(Transaction(puts=[(b"k/%05d" % (start + n), b"0") for n in range(128)]))

    async def rewrite_both_ends():
        for count in range(10**9):
            await store.commit(
                Transaction(puts=[(b"k/00000", b"%d" % count), (b"k/01279", b"%d" % count)])
            )

    writer = asyncio.create_task(rewrite_both_ends())
    for _ in range(15):
        revision, (entries,) = await store.read(prefix(b"k/"))
        assert entries[0].value == entries[-1].value
        assert max(entry.revision for entry in entries) <= revision
    writer.cancel()


async def test_the_stated_limits_are_usable(store):
    size = MAX_COMMIT_BYTES // MAX_OPERATIONS - 8
    keys = [b"%04d" % n for n in range(MAX_OPERATIONS)]
    guards = [Guard(key, None) for key in keys]
    assert await store.commit(Transaction(guards, [(key, bytes(size)) for key in keys]))
    assert [len(found) for found in (await store.read(*map(Span, keys))).spans] == [1] * len(keys)
    for n in range(8):  # More in one answer than gRPC's default limit of 4 MiB.
        await store.commit(Transaction(puts=[(b"big/%d" % n, bytes(MAX_COMMIT_BYTES - 5))]))
    assert len((await store.read(prefix(b"big/"))).spans[0]) == 8


@pytest.mark.parametrize(
    "transaction",
    [
        Transaction(puts=[(b"%d" % n, b"") for n in range(MAX_OPERATIONS + 1)]),
        Transaction(puts=[(b"a", bytes(MAX_COMMIT_BYTES))]),
        Transaction(puts=[(b"a", b"1"), (b"a", b"2")]),
        Transaction(puts=[(b"ab", b"1")], deletes=[prefix(b"a")]),
    ],
)
async def test_what_etcd_would_refuse_is_a_programming_error(store, transaction):
    with pytest.raises(ValueError, match="a transaction"):
        await store.commit(transaction)


async def test_random_commits_agree_with_a_dictionary(store):
    draw = random.Random(1)
    keys = [bytes(draw.choices(b"ab\xfe", k=draw.randint(1, 3))) for _ in range(30)]
    model, revision = {}, (await store.read()).revision
    for step in range(150):
        guarded, written, (start, end) = draw.choice(keys), draw.choice(keys), draw.sample(keys, 2)
        held = model[guarded].value if guarded in model else None
        guard = Guard(guarded, held if draw.random() < 0.8 else b"other")
        deletes = (
            [Span(start, end)]
            if step % 5 == 0 and not start <= written < end and start < end
            else []
        )
        outcome = await store.commit(Transaction([guard], [(written, b"%d" % step)], deletes))
        if guard.value == held:
            revision += 1
            model = {k: entry for k, entry in model.items() if not (deletes and start <= k < end)}
            model[written] = Entry(written, b"%d" % step, revision)
        assert outcome == (revision if guard.value == held else None)
        assert await store.read(EVERYTHING) == (revision, [sorted(model.values())])


async def test_usage_has_real_figures(store):
    await store.commit(Transaction(puts=[(b"a", b"")]))
    usage = await store.usage()
    assert 0 < usage.used_bytes < usage.quota_bytes
    assert usage.disk_free_bytes > 0


async def test_reads_of_long_keys_that_share_a_call_are_all_answered(store):
    long = [prefix(b"%d" % number + b"a" * 8000) for number in range(2 * MAX_OPERATIONS)]
    async with asyncio.timeout(20):
        reads = await asyncio.gather(*map(store.read, [*long, Span(b"short")]))
    assert all(read.spans == [[]] for read in reads)


async def test_a_call_whose_keys_are_too_long_is_refused_unsent(store):
    long = prefix(b"a" * MAX_COMMIT_BYTES)
    with pytest.raises(ValueError, match="bytes"):
        await asyncio.wait_for(store.read(long), 5)
    with pytest.raises(ValueError, match="bytes"):
        await store.commit(Transaction(deletes=[long]))
