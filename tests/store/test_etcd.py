"""The etcd store when members fail, or are not who they should be."""

import contextlib
import signal
import ssl

import aiohttp
import msgspec
import pytest

from fabricsearch.cli.commands.cluster import QUOTA_MIB
from fabricsearch.service.node.deploy import layout
from fabricsearch.service.node.host.etcd_command import limit_bytes
from fabricsearch.service.node.policy.address import Address
from fabricsearch.store.base import Guard, Span, StoreFull, Transaction, Unavailable, prefix
from fabricsearch.store.etcd import PAGE_BYTES, EtcdStore
from tests.store.etcd_cluster import EtcdCluster, patiently
from tests.waiting import pause


@pytest.fixture
def start(tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda *args, **settings: stack.enter_context(
            contextlib.closing(EtcdCluster(tmp_path / "cluster", *args, **settings))
        )


async def put(store, key, value=b"1"):
    return await patiently(lambda: store.commit(Transaction(puts=[(key, value)])))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
async def test_writes_go_on_when_the_leader_that_they_went_to_fails(start, fault):
    cluster = start(3, tls=False)
    leader = cluster.members.index(await cluster.leader())
    endpoints = cluster.config.endpoints
    cluster.config = msgspec.structs.replace(
        cluster.config, endpoints=endpoints[leader:] + endpoints[:leader]
    )
    async with cluster.store() as store:
        await put(store, b"k/before")
        cluster.processes[leader].send_signal(fault)
        await put(store, b"k/after")
        snapshot = await patiently(lambda: store.read(prefix(b"k/")))
    assert [entry.key for entry in snapshot.spans[0]] == [b"k/after", b"k/before"]


async def test_without_a_majority_nothing_is_read_or_written(start):
    cluster = start(3, tls=False)
    async with cluster.store() as store:
        await put(store, b"a")
        for process in cluster.processes[1:]:
            process.kill()
            process.wait()
        with pytest.raises(Unavailable, match="no majority"):
            await store.read(Span(b"a"))
        with pytest.raises(Unavailable, match="no majority"):
            await store.commit(Transaction(puts=[(b"b", b"1")]))
        cluster.processes[1] = cluster.start(cluster.members[1])
        assert (await patiently(lambda: store.read(Span(b"a")))).spans[0][0].value == b"1"


async def test_a_commit_with_no_answer_is_never_sent_again(start):
    cluster = start(tls=False)
    cluster.config = msgspec.structs.replace(cluster.config, endpoints=cluster.config.endpoints * 2)
    async with cluster.store() as store:
        before = await put(store, b"a")
        pause(cluster.processes[0].pid)
        with pytest.raises(Unavailable):
            await store.commit(Transaction(puts=[(b"b", b"1")]))
        cluster.processes[0].send_signal(signal.SIGCONT)
        await patiently(lambda: store.commit(Transaction([Guard(b"c", None)], [(b"c", b"1")])))
        assert (await patiently(store.read)).revision <= before + 2


async def test_strangers_are_refused_both_ways(start):
    cluster = start()
    async with cluster.store() as store:
        await put(store, b"a")
    restored = EtcdStore(msgspec.structs.replace(cluster.config, cluster_id=7))
    with pytest.raises(Unavailable, match="another cluster"):
        await restored.read(Span(b"a"))
    await restored.close()
    as_worker = ssl.create_default_context(cafile=cluster.folder / "worker/ca.pem")
    async with aiohttp.ClientSession() as session:
        with pytest.raises(aiohttp.ClientConnectionError):
            await session.post(f"{cluster.config.endpoints[0]}/v3/kv/range", ssl=as_worker)


async def test_no_page_is_huge_and_a_list_that_is_read_often_takes_one(start, monkeypatch):
    async with start(tls=False).store() as store:
        for number in range(40):
            await put(store, b"big/%02d" % number, bytes(250_000))
        small = Transaction(puts=[(b"small/%03d" % number, b"1") for number in range(128)])
        await patiently(lambda: store.commit(small))
        read_pages, pages = store._read_pages, []

        async def counting(*arguments):
            found = await read_pages(*arguments)
            pages.append(sum(len(pair.value) for page in found.pages for pair in page.pairs))
            return found

        monkeypatch.setattr(store, "_read_pages", counting)
        for span, count in [(prefix(b"big/"), 40)] * 2 + [(prefix(b"small/"), 128)] * 2:
            assert len((await patiently(lambda span=span: store.read(span))).spans[0]) == count
    assert pages[0] <= 2 * PAGE_BYTES and max(pages[1:]) <= PAGE_BYTES and pages[-1] == 128


def test_the_default_quota_and_its_reserve_keep_to_etcd_s_advice(tmp_path):
    plan = layout.create(tmp_path, [Address("127.0.0.1", 7400)], layout.Settings(tls=False))
    assert limit_bytes(plan) <= 8 * 2**30 and plan.quota_mib == QUOTA_MIB


async def test_a_full_store_still_reads_and_deletes(start):
    async with start(tls=False, quota_mib=2).store() as store:
        for number in range(100):
            try:
                await store.commit(Transaction(puts=[(b"k/%d" % number, bytes(300_000))]))
            except StoreFull:
                break
            except Unavailable:
                continue
        else:
            pytest.fail("the store never filled")
        assert (await patiently(lambda: store.read(prefix(b"k/")))).spans[0]
        assert await patiently(lambda: store.commit(Transaction(deletes=[prefix(b"k/")])))
