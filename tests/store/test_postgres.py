"""What PostgreSQL itself does not promise: that all it shows is on a standby, and is current."""

import asyncio
import contextlib
import itertools
from asyncio import to_thread
from random import Random
from typing import get_args

import psutil
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.store.base import Guard, Span, StoreFull, Transaction, Unavailable, prefix
from fabricsearch.store.postgres import whole
from fabricsearch.store.postgres.database import Database, Storage
from fabricsearch.store.postgres.session import Session
from fabricsearch.store.postgres.standbys import Report, Standbys
from fabricsearch.store.tasks import begin, drop
from tests.store.postgres_cluster import PASSWORD, PostgresCluster, free_port, proxy, url_of
from tests.waiting import eventually

_WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
_OWN = "FROM pg_stat_activity WHERE usename = 'service'"
_STREAMING = "SELECT pid FROM pg_stat_replication WHERE state = 'streaming'"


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
    """The old primary still lists its standbys, so the first try waits in its barrier."""
    database = cluster()
    leads_to, old = [database.ports[0]], database.primary
    await eventually(lambda: len(database.sql(_STREAMING)) == 2)
    database.await_replay()
    for (pid,) in database.sql(_STREAMING):
        psutil.Process(pid).suspend()
    await to_thread(database.fail_over)
    async with proxy(lambda: leads_to[0]) as url, database.store(url=url) as store:
        await eventually(lambda: database.sql(f"SELECT {_WAITING}", old))
        leads_to[0] = database.ports[database.primary]
        assert await patiently(store.commit, put(b"key"))


async def saved_since_a_copy(database, keys=20):
    """Copy the primary's disk, and then save keys that the copy lacks."""
    await to_thread(database.copy_disk, 0)
    async with database.store() as store:
        for number in range(keys):
            await patiently(store.commit, put(b"saved-%02d" % number, bytes(1000)))
    database.await_replay()


async def assert_no_answer(store):
    calls = store.read(Span(b"a")), store.commit(put(b"unsaved"))
    for outcome in await asyncio.gather(*calls, return_exceptions=True):
        assert isinstance(outcome, Unavailable)


@pytest.mark.parametrize("lists_standbys", [True, False])
async def test_a_primary_on_an_old_disk_gives_no_answer(cluster, caplog, lists_standbys):
    """Its standbys report their own, later positions as flushed, so its commits do not wait."""
    database = cluster()
    await saved_since_a_copy(database)
    await to_thread(database.roll_back, 0)
    url = database.url if lists_standbys else url_of(database.ports[0])
    async with database.store(url=url) as store:
        await eventually(lambda: "its disk is an old one" in caplog.text)
        await assert_no_answer(store)
    with pytest.raises(InputError, match="promote the standby"):
        await settings_at(url)
    database.kill(0)
    await to_thread(database.fail_over)
    async with database.store() as store:
        assert len(await keys_in(store)) == 20


async def test_an_old_disk_gives_no_answer_once_its_log_is_longer_than_its_standby_s(cluster):
    """The standby flushes that log, but never replays it. Here it is held before it tries to."""
    database = cluster(standbys=1)
    await saved_since_a_copy(database)
    await to_thread(database.roll_back, 0)
    await eventually(lambda: database.sql(f"{_STREAMING} AND flush_lsn IS NOT NULL"))
    [(pid,)] = database.sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'", 1)
    psutil.Process(pid).suspend()
    database.sql("CREATE TABLE others AS SELECT generate_series(1, 50000)")
    async with database.store(url=url_of(database.ports[0])) as store:
        for _ in range(2):
            await assert_no_answer(store)


async def test_a_standby_that_lags_does_not_vouch_for_an_old_disk(cluster, caplog):
    """The standby that has the commits is not connected, so only it can tell of them."""
    database = cluster()
    database.detach(1)
    await saved_since_a_copy(database)
    database.detach(2)
    await to_thread(database.roll_back, 0)
    database.attach(1)
    async with database.store() as store:
        said = f"lacks commits that 127.0.0.1:{database.ports[2]} has"
        await eventually(lambda: said in caplog.text)
        await assert_no_answer(store)


async def test_nor_does_it_while_the_standby_that_has_the_commits_replays_nothing(cluster, caplog):
    database = cluster()
    database.detach(1)
    async with database.store() as store:
        await patiently(store.commit, put(b"first"))
        database.await_replay()
        database.sql("SELECT pg_wal_replay_pause()", 2)
        await to_thread(database.copy_disk, 0)
        for number in range(2):  # A standby that is a segment ahead cannot connect.
            database.sql("SELECT pg_switch_wal()")
            await patiently(store.commit, put(b"saved-%d" % number))
    await to_thread(database.roll_back, 0)
    database.attach(1)
    async with database.store() as store:
        await assert_refused_for(store, database.ports[2], caplog)


async def test_nor_does_it_if_the_disk_is_from_just_after_a_promotion(cluster, caplog):
    database = cluster()
    database.kill(0)
    await to_thread(database.fail_over)
    primary, (witness,) = database.primary, {1, 2} - {database.primary}
    await to_thread(database.copy_disk, primary)
    async with database.store() as store:
        await patiently(store.commit, put(b"saved"))
    database.await_replay()
    database.detach(witness)
    await to_thread(database.roll_back, primary)
    await to_thread(database.rebuild, 0)
    async with database.store() as store:
        await assert_refused_for(store, database.ports[witness], caplog)


async def assert_refused_for(store, port, caplog):
    while f"lacks commits that 127.0.0.1:{port} has" not in caplog.text:
        await assert_no_answer(store)
    await assert_no_answer(store)


async def test_tables_whose_entries_are_not_restored_yet_are_neither_served_nor_copied(cluster):
    """`pg_restore` fills the small tables first, and `entries` in one late transaction."""
    database = cluster(standbys=1)
    async with database.store() as store:
        await patiently(store.commit, put(b"saved"))
    async with whole.primary(Database.at(database.url, "standby")) as session:
        database.sql("TRUNCATE fabricsearch.entries", database="fabric")
        with pytest.raises(Unavailable, match="restored"):
            async with whole.snapshot(session) as copy:
                [each async for each in copy.entries]
    async with database.store() as store:
        for _ in range(3):
            await assert_no_answer(store)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/what-counts-as-a-standby.md")
async def test_nor_does_it_while_the_standby_that_has_the_commits_is_down(cluster):
    database = cluster()
    database.detach(1)
    await saved_since_a_copy(database)
    database.kill(2)
    await to_thread(database.roll_back, 0)
    database.attach(1)
    async with database.store() as store:
        for _ in range(40):
            await assert_no_answer(store)


async def test_a_standby_that_has_diverged_is_no_copy_and_blocks_nothing(cluster):
    """It reports the old primary's longer log until it hangs up, which a proxy puts off here."""
    database = cluster()
    database.detach(1)
    await saved_since_a_copy(database, keys=99)
    database.kill(0)
    database.promote(1)
    copy_done = b"c\0\0\0\4"
    async with (
        proxy(lambda: database.ports[1], lambda data: data.removesuffix(copy_done)) as url,
        database.store() as store,
    ):
        database.set("primary_conninfo", url.replace("service", "admin"), 2)
        await eventually(lambda: database.sql(f"{_STREAMING} AND flush_lsn > pg_current_wal_lsn()"))
        await assert_no_answer(store)
        await to_thread(database.rebuild, 0)
        await patiently(store.commit, put(b"later"))
    await to_thread(lambda: [database.kill(1), database.start(1)])
    async with database.store() as store:
        assert await keys_in(store) == [b"later"]


def test_only_a_standby_that_was_sent_a_position_and_has_replayed_since_is_a_copy():
    def copies(sent, flushed, replayed, pid=1):
        return standbys.copies([Report("db", pid, None, True, sent, flushed, replayed, 900)], 500)

    standbys = Standbys()
    assert copies(sent=600, flushed=600, replayed=100) == 0
    assert copies(sent=600, flushed=600, replayed=101) == 1
    assert copies(sent=600, flushed=499, replayed=101) == 0
    assert copies(sent=400, flushed=600, replayed=101) == 0
    assert copies(sent=600, flushed=600, replayed=102, pid=2) == 0


async def test_a_known_standby_counts_while_its_replay_is_held(cluster):
    """A dump on a standby may hold it. The connection is made anew meanwhile."""
    database = cluster(standbys=1)
    async with database.store() as store:
        await patiently(store.commit, put(b"before"))
        database.sql("SELECT pg_wal_replay_pause()", 1)
        database.sql(f"SELECT pg_terminate_backend(pid) {_OWN}")
        await patiently(store.commit, put(b"after"))


async def test_a_replaced_primary_that_is_listed_first_blocks_no_command(cluster):
    database = cluster()
    await to_thread(database.fail_over)
    database.set("synchronous_standby_names", "", 0)
    assert await settings_at(database.url + "?target_session_attrs=read-write") == "{}"


async def test_a_server_that_vanishes_in_a_commit_holds_no_lock(cluster):
    """All of the call arrives but the protocol's Sync, at which a function would commit."""
    database, is_cut = cluster(standbys=1), asyncio.Event()

    def passes(data):
        if b"vanishing" in data and data.endswith(sync := b"S\0\0\0\4"):
            is_cut.set()
            return data.removesuffix(sync)
        return data

    async with proxy(lambda: database.ports[0], passes) as url, database.store() as other:
        async with database.store(url=url) as lost:
            await patiently(lost.commit, put(b"before"))
            committing = begin(lost.commit(put(b"vanishing")))
            await is_cut.wait()
        drop([committing])
        stuck = f"SELECT {_OWN} AND state = 'active' AND wait_event = 'ClientRead'"
        await eventually(lambda: database.sql(stuck))
        await patiently(other.commit, put(b"after"))
        assert database.sql(stuck)


async def test_a_slow_barrier_is_waited_for_however_many_quick_reads_share_it(cluster, monkeypatch):
    database, barrier, cuts = cluster(standbys=0), Session.barrier, []

    async def slow_barrier(session):
        cuts.append(session)
        await session.rows("SELECT pg_sleep(1)")
        cuts.remove(session)
        await barrier(session)

    async def keep_reading(store):
        while True:
            with contextlib.suppress(Unavailable):
                return await store.read(Span(b"key"))

    monkeypatch.setattr("fabricsearch.store.postgres.store.PATIENCE_S", 0.1)
    async with database.store("one-copy") as store:
        for _ in range(300):
            await keys_in(store)
        monkeypatch.setattr(Session, "barrier", slow_barrier)
        await asyncio.gather(*(keep_reading(store) for _ in range(100)))
    assert len(cuts) <= 10  # Each doubles the limit, which ends at 300 times the first.


async def test_a_publication_of_all_tables_stops_nothing(cluster):
    database = cluster(standbys=0, settings="wal_level = logical")
    database.sql("CREATE PUBLICATION everything FOR ALL TABLES", database="fabric")
    await to_thread(lambda: [database.kill(0), database.start(0)])  # A new era changes the head.
    async with database.store("one-copy") as store:
        for value in b"old", b"new":
            await patiently(store.commit, put(b"key", value))
        assert (await patiently(store.read, Span(b"key"))).spans[0][0].value == b"new"


async def test_a_read_only_primary_answers_reads_and_is_not_ready(cluster):
    database = cluster(standbys=1)
    async with database.store() as store:
        await patiently(store.commit, put(b"saved"))
        await eventually(store.can_commit)
        database.set("default_transaction_read_only", "on")
        for _ in range(2):
            with pytest.raises(Unavailable):
                await store.commit(put(b"refused"))
            assert await keys_in(store) == [b"saved"]
            assert not await store.can_commit()
            await to_thread(lambda: [database.kill(0), database.start(0)])
        database.set("default_transaction_read_only", "off")
        await patiently(store.commit, put(b"later"))
        await eventually(store.can_commit)


async def test_a_full_database_reads_and_deletes_and_is_not_ready(cluster):
    database = cluster(standbys=1)
    async with database.store() as store:
        await patiently(store.commit, put(b"saved"))
        database.sql(
            "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS"
            " $$ BEGIN RAISE disk_full; END $$; CREATE TRIGGER is_full BEFORE INSERT"
            " ON fabricsearch.entries FOR EACH ROW EXECUTE FUNCTION refuse()",
            database="fabric",
        )
        assert await keys_in(store) == [b"saved"]
        deletion = patiently(store.commit, Transaction(deletes=[Span(b"saved")]))
        with pytest.raises(StoreFull):
            await asyncio.gather(deleting := begin(deletion), store.commit(put(b"refused")))
        assert await deleting
        assert await keys_in(store) == []
        assert not await store.can_commit()


async def test_the_head_needs_no_more_room_so_that_a_full_disk_takes_deletions(cluster):
    database = cluster(standbys=0, settings="autovacuum = off")
    size = "SELECT pg_relation_size('fabricsearch.head'), pg_indexes_size('fabricsearch.head')"
    before = database.sql(size, database="fabric")
    async with database.store("one-copy") as store:
        for _ in range(1000):
            await patiently(store.commit, put(b"key"))
    assert database.sql(size, database="fabric") == before


async def test_a_long_snapshot_makes_no_call_read_more(cluster):
    database = cluster(standbys=0)

    async def blocks_read_by(calls):
        """A backend reports its counts as it ends."""
        counts = "SELECT sum(heap_blks_hit + heap_blks_read)::int FROM pg_statio_user_tables"
        [(before,)] = database.sql(counts, database="fabric")
        async with database.store("one-copy") as store:
            for _ in range(calls):
                await patiently(store.commit, put(b"hot", bytes(500)))
                assert await keys_in(store) == [b"hot"]
        await eventually(lambda: not database.sql(f"SELECT {_OWN}"))
        return database.sql(counts, database="fabric")[0][0] - before

    with database.connect(database="fabric") as dump:
        dump.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM fabricsearch.head")
        early, _, late = [await blocks_read_by(calls) for calls in (50, 500, 50)]
    assert late < 1.5 * early


async def test_why_the_database_refuses_is_logged_and_not_told(cluster, caplog):
    database = cluster(standbys=1)
    async with database.store() as store:
        await keys_in(store)
        database.sql("ALTER ROLE service NOLOGIN")
        database.sql(f"SELECT pg_terminate_backend(pid) {_OWN}")
        for _ in range(2):
            with pytest.raises(Unavailable) as raised:
                await store.read(Span(b"key"))
            assert str(raised.value).endswith("do not answer: the server's log says why")
        await eventually(lambda: "not permitted to log in" in caplog.text)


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
        assert revision > lost + 10**9  # Workers take only routes of a later revision.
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


async def test_a_database_with_no_standby_needs_the_operator_s_word(cluster):
    database = cluster(standbys=0)
    with pytest.raises(InputError, match="no synchronous standby") as raised:
        await settings_at(database.url)
    assert "--storage" not in str(raised.value)  # It may be a primary that was replaced.
    assert await settings_at(database.url, "replicated") == "{}"


async def test_no_kind_of_storage_waives_fsync(cluster):
    database = cluster(standbys=1)
    database.set("fsync", "off")
    for storage in get_args(Storage):
        with pytest.raises(InputError, match="fsync off") as raised:
            await settings_at(database.url, storage)
        assert "--storage" not in str(raised.value)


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
        is_unreachable = said in ("refused", "password authentication failed", "does not exist")
        with pytest.raises(Unavailable if is_unreachable else InputError, match=said) as raised:
            await settings_at(wrong, "one-copy")
        assert PASSWORD not in str(raised.value)
