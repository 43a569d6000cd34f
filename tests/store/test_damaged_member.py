"""One member's file changes while it runs, and no answer is wrong, even through that member."""

import contextlib
import os
import random
import re
from functools import partial
from itertools import product
from unittest.mock import AsyncMock

import pytest

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import ROW, Batch
from fabricsearch.service.log.integrity import is_whole
from fabricsearch.service.log.lane import Lane
from fabricsearch.service.log.records import encode
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.policy.address import ETCD
from fabricsearch.store.base import Entry, Guard, Span, Transaction, Unavailable
from fabricsearch.store.etcd import EtcdStore
from fabricsearch.store.etcd_grpc import snapshot_of
from tests.store.damage import PARTS, flip_a_bit, one_of_each_kind
from tests.store.etcd_cluster import EtcdCluster, patiently

EVERYTHING = Span(b"\x00", b"~")
PADDING = b"~padding", bytes(2**16)
"""etcd may answer from a copy of a tiny table, and so not meet the damage."""
LAST = b"~last", b""
"""etcd 3.4 may answer for the first key of its last commit from memory. That must be this one."""


class Stocked(EtcdCluster):
    async def stock(self, values):
        async with self.store() as store:
            for put in [PADDING, *values.items()]:
                await patiently(lambda put=put: store.commit(Transaction(puts=[put])))
            [self.entries] = (await patiently(lambda: store.read(EVERYTHING))).spans
            for member in self.members:
                await self.flush(member)
            await patiently(lambda: store.commit(Transaction(puts=[LAST])))
        for member in self.members:
            await self.flush(member)

    async def flush(self, member):
        """Have it commit to its file all that was saved, as it does for a snapshot."""
        endpoint = member.address.url(ETCD, tls=False)
        async with self.store(member), snapshot_of(endpoint, None, 30) as read_more:
            await read_more()

    def damage(self, number, entries, part, seed=1):
        path, dice = store_file(self.folder / f"n{number}/etcd"), random.Random(seed)
        for key, value, _ in entries:
            assert flip_a_bit(path, key, value, part, dice)

    def through(self, *numbers):
        """A new store, which knows of no damage and asks them in this order."""
        addresses = [self.members[number - 1].address for number in numbers]
        store = EtcdStore(self.config_for(*addresses), is_whole)
        return _closing(store)


class Covering:
    """Stands in for the supervisors, whose marks all cover one point."""

    def __init__(self, point):
        self.poll, self.holders = AsyncMock(return_value=point), lambda _: set()
        self.ask_for = self.wait_for = self.close = AsyncMock()


@contextlib.asynccontextmanager
async def _closing(store):
    try:
        yield store
    finally:
        await store.close()


@pytest.fixture
async def cluster(tmp_path):
    with contextlib.closing(Stocked(tmp_path / "cluster", 3, tls=False)) as cluster:
        await cluster.stock(await one_of_each_kind(tmp_path / "fixture"))
        assert len(cluster.entries) >= 20
        yield cluster


@pytest.mark.parametrize("part", PARTS)
async def test_a_changed_bit_in_any_kind_of_record_changes_no_read(cluster, part):
    cluster.damage(1, cluster.entries, part)
    for entry in cluster.entries:
        for order in (1, 2, 3), (2, 1, 3):
            for by_marks in False, True:
                async with cluster.through(*order) as store:
                    await patiently(store.read)
                    if by_marks:
                        store._marks = Covering(
                            (await patiently(partial(store._read_pages, []))).point
                        )
                    found = await patiently(partial(store.read, Span(entry.key)))
                    assert found.spans == [[entry]]


@pytest.mark.parametrize("writes", [True, False])
async def test_a_commit_is_never_said_to_have_ended_as_on_the_damaged_member_alone(cluster, writes):
    cluster.damage(1, cluster.entries, "value")
    for key, value, _ in cluster.entries:
        change = {"puts": [(key, b"new")]} if writes else {"deletes": [Span(key)]}
        async with cluster.through(1, 2, 3) as store, cluster.through(2, 3) as sound:
            revision = "unknown"
            with contextlib.suppress(Unavailable):
                revision = await store.commit(Transaction([Guard(key, value)], **change))
            [found] = (await patiently(lambda key=key, sound=sound: sound.read(Span(key)))).spans
            assert revision is not None
            assert revision == "unknown" or found == [Entry(key, b"new", revision)][: int(writes)]
            assert (await patiently(lambda k=key, s=store: s.read(Span(k)))).spans == [found]


async def test_a_member_that_alone_refused_a_deletion_neither_reads_nor_numbers_alone(cluster):
    key, value, _ = entry = cluster.entries[0]
    cluster.damage(1, [entry], "value")
    async with cluster.through(2, 3) as sound:
        deletion = Transaction([Guard(key, value)], deletes=[EVERYTHING])
        await patiently(lambda: sound.commit(deletion))
        async with cluster.through(1, 2, 3) as store:
            other = Span(cluster.entries[-1].key)
            assert (await patiently(lambda: store.read(other))).spans == [[]]
        async with cluster.through(1, 2, 3) as store:
            revision = await patiently(lambda: store.commit(Transaction(puts=[(b"k", b"")])))
        assert (await patiently(lambda: sound.read(Span(b"k")))).spans == [[(b"k", b"", revision)]]


async def test_one_whole_copy_outranks_two_that_fail_their_checksum(cluster):
    entries = [entry for entry in cluster.entries if not entry.key.startswith(b"tokens/")]
    for number in 1, 2:
        cluster.damage(number, entries, "value")
    async with cluster.through(1, 2, 3) as store:
        assert (await patiently(lambda: store.read(EVERYTHING))).spans == [cluster.entries]


async def test_of_two_copies_a_checksum_decides_and_nothing_else_does(cluster):
    first, second = cluster.entries[:2]
    cluster.damage(1, [first], "value")
    cluster.damage(1, [second], "revision")
    cluster.processes[2].kill()
    async with cluster.through(1, 2) as store:
        assert (await patiently(lambda: store.read(Span(first.key)))).spans == [[first]]
        with pytest.raises(Unavailable):
            await store.read(Span(second.key))


async def test_a_lone_member_gives_no_result_at_a_changed_position(tmp_path):
    put = Batch.of(1, bytes(ROW.itemsize), b"").stored_at(layout.batch("campaign", 0, 1))
    with contextlib.closing(Stocked(tmp_path / "cluster", 1, tls=False)) as cluster:
        await cluster.stock(dict([put]))
        async with cluster.through(1) as store:

            async def positions():
                lane = Lane("campaign", 0)
                [entries] = (await patiently(lambda: store.read(lane.span()))).spans
                return [each.position for each in lane.take(entries)]

            for seed in range(8):
                assert await positions() == [cluster.entries[0].revision]
                cluster.damage(1, cluster.entries, "revision", seed)
                with pytest.raises(Damaged, match="position"):
                    await positions()
                cluster.damage(1, cluster.entries, "revision", seed)


async def test_a_lone_member_gives_no_changed_key(tmp_path):
    """Some of the changes give another key that is stored."""
    keys = [layout.named(layout.HEADERS, name) for name in "0123"]
    headers = Span(layout.HEADERS, layout.HEADERS + b"~")
    with contextlib.closing(Stocked(tmp_path / "cluster", 1, tls=False)) as cluster:
        await cluster.stock({key: encode(key) for key in keys})
        path = store_file(cluster.folder / "n1/etcd")
        async with cluster.through(1) as store:
            for key, bit in product(keys, range(8 * len(keys[0]))):
                record = re.compile(re.escape(b"\n%c%b\x10" % (len(key), key)))
                places = [
                    each.start() + 2 + bit // 8 for each in record.finditer(path.read_bytes())
                ]
                spans = headers, Span(key), headers._replace(limit=keys.index(key) + 1)
                with flipped(path, places, 1 << bit % 8):
                    for span in spans:
                        with pytest.raises(Unavailable, match="key has changed"):
                            await past_other_trouble(partial(store.read, span))
            assert (await patiently(lambda: store.read(headers))).spans == [cluster.entries]


@contextlib.contextmanager
def flipped(path, places, mask):
    def flip():
        with path.open("r+b", buffering=0) as file:
            for at in places:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ mask]), at)

    flip()
    yield
    flip()


async def past_other_trouble(call):
    while True:
        try:
            return await call()
        except Unavailable as error:
            if "no majority" not in str(error):
                raise
