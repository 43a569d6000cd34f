"""What PostgreSQL itself does not promise: that all it shows is on a standby, and is current."""

import asyncio
import contextlib
import itertools
from asyncio import to_thread
from random import Random

import psutil
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.store.base import Guard, Span, Transaction, Unavailable, prefix
from fabricsearch.store.postgres import whole
from fabricsearch.store.postgres.database import Database
from fabricsearch.store.postgres.store import PostgresStore
from tests.store.postgres_cluster import PASSWORD, PostgresCluster, free_port
from tests.waiting import eventually

_WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


@pytest.fixture
def cluster():
    with contextlib.ExitStack() as stack:

        def start(standbys=2, settings=""):
            started = stack.enter_context(contextlib.closing(PostgresCluster(standbys, settings)))
            started.create_schema()
            return started

        yield start


def put(key, value=b""):
    return Transaction(puts=[(key, value)])


async def patiently(call, *arguments):
    async def attempt():
        with contextlib.suppress(Unavailable):
            return [await call(*arguments)]

    return (await eventually(attempt))[0]


async def keys_in(store):
    return [entry.key for entry in (await patiently(store.read, Span(b"a", b"z"))).spans[0]]


@pytest.mark.parametrize("release", ["cancel", "terminate", "no standby is asked for", "restart"])
async def test_a_commit_that_no_standby_has_is_neither_acknowledged_nor_shown(cluster, release):
    database = cluster(standbys=1)

    async def keep_releasing():
        while True:
            await to_thread(database.sql, f"SELECT pg_{release}_backend(pid) {_WAITING}")

    async with database.store() as writer, database.store() as reader:
        await patiently(writer.commit, put(b"saved"))
        await keys_in(reader)
        database.kill(1)
        committing = asyncio.create_task(writer.commit(put(b"unsaved")))
        await eventually(lambda: database.sql(f"SELECT {_WAITING}"))
        releasing = asyncio.create_task(asyncio.sleep(0))
        if release == "restart":
            await to_thread(lambda: [database.kill(0), database.start(0)])
        elif " " in release:
            database.set("synchronous_standby_names", "")
        else:
            releasing = asyncio.create_task(keep_releasing())
        assert len(database.sql("SELECT FROM fabricsearch.entries", database="fabric")) == 2
        calls = committing, reader.read(Span(b"unsaved")), reader.usage()
        calls += (reader.commit(Transaction([Guard(b"unsaved", None)])),)
        for outcome in await asyncio.gather(*calls, return_exceptions=True):
            assert isinstance(outcome, Unavailable)
        releasing.cancel()
        database.set("synchronous_standby_names", "*")
        database.start(1)
        assert await keys_in(reader) == [b"saved", b"unsaved"]


@pytest.mark.parametrize(("standbys", "names"), [(0, "s"), (1, "ANY 2 (*)"), (1, "2 (*)")])
async def test_too_few_standbys_confirm_nothing_before_the_primary_begins_to_wait(
    cluster, standbys, names
):
    """It shows a reloaded setting at once, but waits by it only once its checkpointer has."""
    database = cluster(standbys)
    [(pid,)] = database.sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
    database.set("synchronous_standby_names", "")
    database.sql("CHECKPOINT")
    psutil.Process(pid).suspend()
    database.set("synchronous_standby_names", names)
    async with database.store() as store:
        with pytest.raises(Unavailable, match="standbys"):
            await store.commit(put(b"unsaved"))


async def test_a_role_that_cannot_see_the_standbys_is_told_what_to_grant(cluster):
    database = cluster(standbys=1)
    database.sql("REVOKE pg_read_all_stats FROM service")
    with pytest.raises(InputError, match="GRANT pg_read_all_stats"):
        async with whole.primary(Database.at(database.url)):
            pass


async def test_a_primary_that_was_replaced_gives_no_old_value(cluster):
    database = cluster()
    async with database.store() as early, database.store() as late:
        await patiently(early.commit, put(b"key", b"old"))
        await keys_in(early)
        await to_thread(database.fail_over)
        await patiently(late.commit, put(b"key", b"new"))
        assert (await patiently(early.read, Span(b"key"))).spans[0][0].value == b"new"
        assert not early.has_gone_back.is_set()


async def test_one_address_that_follows_the_primary_is_dialled_again(cluster):
    database = cluster()

    async def pipe(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(65536):
                writer.write(data)

    async def forward(reader, writer):
        theirs, to_them = await asyncio.open_connection("127.0.0.1", leads_to[0])
        await asyncio.gather(pipe(reader, to_them), pipe(theirs, writer))

    leads_to, old = [database.ports[0]], database.primary
    await to_thread(database.fail_over)
    async with await asyncio.start_server(forward, "127.0.0.1") as proxy:
        url = (
            f"postgresql://service:{PASSWORD}@127.0.0.1:{proxy.sockets[0].getsockname()[1]}/fabric"
        )
        store = PostgresStore(Database.at(url), 2**30)
        await eventually(lambda: database.sql(f"SELECT {_WAITING}", old))
        leads_to[0] = database.ports[database.primary]
        assert await patiently(store.commit, put(b"key"))
        await store.close()


async def test_a_store_that_has_seen_lost_commits_answers_nothing_more(cluster):
    database = cluster()
    async with database.store() as earlier, database.store() as witness:
        await patiently(earlier.commit, put(b"kept"))
        await eventually(
            lambda: all(
                database.sql("SELECT FROM fabricsearch.entries", n, "fabric") for n in (1, 2)
            )
        )
        database.kill(1)
        lost = await patiently(witness.commit, put(b"lost"))
        database.kill(0)
        database.kill(2)
        database.start(1)
        database.promote(1)  # It lags, so nobody should.
        database.rebuild(2)
        for number in range(3):
            revision = await patiently(earlier.commit, put(b"later-%d" % number))
        assert revision > lost
        while not witness.has_gone_back.is_set():
            with pytest.raises(Unavailable):
                await witness.commit(put(b"more"))
        with pytest.raises(Unavailable):
            await witness.read(Span(b"lost"))
        assert await keys_in(earlier) == [b"kept", b"later-0", b"later-1", b"later-2"]


async def test_a_counter_is_linearizable_through_kills_pauses_and_promotions(cluster):
    database, random, confirmed, ended = cluster(), Random(0), [0], asyncio.Event()

    async def keep_counting(name):
        async with database.store() as store:
            for turn in itertools.takewhile(lambda _: not ended.is_set(), itertools.count()):
                with contextlib.suppress(Unavailable):
                    least = max(confirmed)
                    [found] = (await store.read(Span(b"count"))).spans
                    held = found[0].value if found else None
                    count = int(held or 0)
                    assert count >= least
                    puts = [(b"count", b"%d" % (count + 1)), (b"n/%d/%d" % (name, turn), b"")]
                    if await store.commit(Transaction([Guard(b"count", held)], puts)):
                        assert count + 1 not in confirmed
                        confirmed.append(count + 1)
            assert not store.has_gone_back.is_set()

    def replace_the_primary(end):
        end(old := database.primary)
        database.fail_over()
        database.rebuild(old)

    def restart(number):
        database.kill(number)
        database.start(number)

    faults = [
        *(lambda end=end: replace_the_primary(end) for end in (database.kill, database.pause, int)),
        lambda: restart(database.primary),
        lambda: restart((database.primary + 1) % 3),
    ]
    async with asyncio.TaskGroup() as group:
        for name in range(4):
            group.create_task(keep_counting(name))
        for fault in [*random.sample(faults, len(faults)), int]:
            before = len(confirmed)
            await eventually(lambda before=before: len(confirmed) > before + 20)
            await to_thread(fault)
        ended.set()
    async with database.store() as store:
        [count], notes = (await patiently(store.read, Span(b"count"), prefix(b"n/"))).spans
    assert len(notes) == int(count.value) >= max(confirmed)


async def test_usage_follows_what_is_held(cluster):
    async with cluster(standbys=0).store("one-copy") as store:
        await patiently(store.commit, Transaction(puts=[(b"a", bytes(100_000)), (b"b", b"xy")]))
        assert (await patiently(store.usage)).used_bytes == 100_004
        await store.commit(Transaction(puts=[(b"b", b"")], deletes=[Span(b"a")]))
        assert (await store.usage()).used_bytes == 1


async def settings_at(url, storage="standby"):
    async with whole.primary(Database.at(url, storage)) as session:
        return await whole.settings_in(session)


@pytest.mark.parametrize(
    ("standbys", "settings", "said"),
    [(0, "", "no synchronous standby"), (1, "fsync = off", "fsync off")],
)
async def test_a_weak_database_needs_the_operator_s_word(cluster, standbys, settings, said):
    database = cluster(standbys, settings)
    with pytest.raises(InputError, match=said):
        await settings_at(database.url)
    assert await settings_at(database.url, "replicated") == "{}"


async def test_a_command_that_starts_during_a_failover_waits_for_it(cluster):
    database = cluster()
    database.kill(0)
    reading = asyncio.create_task(settings_at(database.url))
    assert not (await asyncio.wait([reading], timeout=1))[0]
    await to_thread(database.fail_over)
    assert await reading == "{}"


async def test_a_wrong_address_password_or_schema_is_named_without_the_password(cluster):
    database = cluster(standbys=0)
    url, port = database.url, str(database.ports[0])
    database.sql("UPDATE fabricsearch.cluster SET format = 99", database="fabric")
    for wrong, said in {
        url.replace(port, str(free_port())): "refused",
        url.replace(PASSWORD, PASSWORD + "x"): "password authentication failed",
        url.replace("/fabric", "/other"): "does not exist",
        url.replace("/fabric", "/postgres"): "no fabricsearch schema",
        url: "version 99",
        url.replace(PASSWORD, f"{PASSWORD}%zz"): "not a URL",
        url.replace(PASSWORD, f"a@{PASSWORD}"): "not a URL",
        url.replace(PASSWORD, f"{PASSWORD}/a"): "not a URL",
        url.replace("postgresql", "mysql"): "not a URL",
    }.items():
        with pytest.raises(InputError, match=said) as raised:
            await settings_at(wrong, "one-copy")
        assert PASSWORD not in str(raised.value)
