"""A lone node puts back the keys and positions that have changed on its disk."""

import contextlib
import random

import pytest

from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.etcd_files.draft import write_store
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.etcd_files.revisions import KeyValue, name_of
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.scrub.lone_keys import LoneKeys
from fabricsearch.store.base import Span, Transaction, Unavailable, prefix
from fabricsearch.store.etcd_gateway import Reply
from tests.service.node.test_audit import damage, stock
from tests.service.node.test_fetching import flush
from tests.service.node.test_fetching_faults import odd as odd
from tests.service.node.test_upkeep import is_compacted
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


async def all_in(nodes):
    async with nodes.store() as store:
        [entries] = (await patiently(lambda: store.read(Span(b"\0", b"~")))).spans
    return entries


async def noted(nodes, keys):
    path = nodes.data("n1") / "etcd/keys"
    await eventually(lambda: path.exists() and all(key in path.read_bytes() for key in keys))


@pytest.mark.parametrize("part", ["key", "revision"])
async def test_before_it_serves_again(cluster, tmp_path, part):
    nodes = await cluster(1)
    values = await stock(nodes, tmp_path / "fixture")
    saved = await all_in(nodes)
    await noted(nodes, values)
    nodes.cut_power()
    for seed, (key, value) in enumerate(values.items()):
        damage(nodes, "n1", key, value, part, seed)
    nodes.start()
    assert await all_in(nodes) == saved
    assert nodes.log("n1").count("is put back") >= len(values)


async def test_while_it_runs(cluster, tmp_path, odd):
    odd("watchful")
    nodes = await cluster(1)
    values = await stock(nodes, tmp_path / "fixture")
    saved = await all_in(nodes)
    await noted(nodes, values)
    damage(nodes, "n1", *min(values.items()), "key")

    async def is_mended():
        with contextlib.suppress(Unavailable):
            return await all_in(nodes) == saved

    await eventually(is_mended)


def write(folder, key, value):
    path, names = store_file(folder), [name_of(at) for at in range(2, 100)]
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    stored = (KeyValue(key=key + name, version=1, value=value) for name in names)
    write_store(path, zip(names, (x.SerializeToString() for x in stored), strict=True), names, {})
    return path.read_bytes()


def test_notes_that_are_damaged_or_of_another_history_change_nothing(tmp_path):
    whole, dice = write(tmp_path, b"one", b"value"), random.Random(1)
    LoneKeys(tmp_path).note_new()
    notes = (tmp_path / "keys").read_bytes()
    for _ in range(100):
        garbled = bytearray(notes[: dice.randrange(1, len(notes))])
        garbled[dice.randrange(len(garbled))] ^= 1 << dice.randrange(8)
        (tmp_path / "keys").write_bytes(garbled)
        LoneKeys(tmp_path).mend(is_lone=True)
        assert store_file(tmp_path).read_bytes() == whole
    other = write(tmp_path, b"two", b"other")
    LoneKeys(tmp_path).mend(is_lone=True)
    assert store_file(tmp_path).read_bytes() == other


async def test_a_key_that_the_crash_left_without_a_note(cluster):
    nodes = await cluster(1)
    notes = nodes.data("n1") / "etcd/keys"
    earlier = notes.read_bytes()
    await nodes.save(1)
    await flush(nodes, "n1")
    nodes.cut_power()
    notes.write_bytes(earlier)
    key = max(nodes.saved)
    damage(nodes, "n1", key, key, "key")
    nodes.start()
    await nodes.check()
    assert "is put back from the log" in nodes.log("n1")


async def test_it_waits_for_trust_if_its_notes_are_lost(cluster):
    nodes = await cluster(1)
    nodes.cut_power()
    (nodes.data("n1") / "etcd/keys").unlink()
    nodes.start()
    await nodes.waits("n1", "its notes of them are lost")
    await nodes.trust("n1")
    await nodes.check()


async def test_a_crash_as_the_store_fills_or_empties_needs_no_trust(cluster):
    nodes = await cluster(1, quota_mib=8)
    notes = nodes.data("n1") / "etcd/keys"

    async def empty():
        async with nodes.store() as store:
            await patiently(lambda: store.commit(Transaction(deletes=[prefix(b"big/")])))

    for work in (nodes.fill, empty, nodes.save):
        await work()
        nodes.cut_power()
        assert notes.exists()
        nodes.start()
        assert (await nodes.reaches("n1", lambda x: x.serving or "trust" in x.awaiting)).serving
    await nodes.check()


async def fill_until_compacted(nodes):
    await nodes.fill()
    await eventually(lambda: is_compacted(nodes, min(nodes.saved.values())))


async def reboot_without_trust(nodes, *names):
    nodes.cut_power()
    nodes.start(*names)
    report = await nodes.reaches("n1", lambda x: x.serving or "its last keys" in x.awaiting)
    assert report.serving, report.awaiting
    await nodes.check()


async def test_it_notes_its_keys_before_it_compacts(cluster, odd):
    odd("late_to_note")
    nodes = await cluster(1, quota_mib=8)
    await fill_until_compacted(nodes)
    await reboot_without_trust(nodes, "n1")


async def test_it_notes_its_keys_before_it_counts_as_lone_again(cluster, odd):
    odd("late_to_note")
    nodes = await cluster(1, quota_mib=8)
    await nodes.grow(1)
    await nodes.reaches("n1", lambda report: len(report.roster.voters) == 2)
    await fill_until_compacted(nodes)
    await nodes.admin(Admin.remove, "n2")
    await nodes.reaches("n1", lambda report: len(report.roster.members) == 1)
    await reboot_without_trust(nodes, "n1")


async def test_a_compaction_sent_before_it_was_left_alone_may_land_afterwards(cluster, odd):
    odd("late_to_note")
    nodes = await cluster(1)
    await nodes.grow(1)
    await nodes.reaches("n1", lambda report: len(report.roster.voters) == 2)
    await nodes.save()
    await nodes.admin(Admin.remove, "n2")
    await nodes.reaches("n1", lambda report: len(report.roster.members) == 1)
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        late = {"revision": max(nodes.saved.values()) - 1, "physical": True}
        await remote.etcd(nodes.plan.nodes["n1"], "kv/compaction", late, Reply, 60)
    await reboot_without_trust(nodes, "n1")


async def test_it_needs_no_trust_if_only_its_log_shows_a_second_voter(cluster, odd):
    odd("late_to_see_growth")
    nodes = await cluster(1, quota_mib=8)
    odd("none")
    await nodes.grow(1)
    await fill_until_compacted(nodes)
    nodes.kill("n2")  # It keeps its proof, which one of two voters must have.
    await reboot_without_trust(nodes, "n1", "n2")
