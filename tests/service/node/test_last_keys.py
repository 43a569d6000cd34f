"""The entries that have no note are made again from the log of a real member."""

import random
import shutil
from functools import partial

import pytest

from fabricsearch.service.node.etcd_files.bolt import HISTORY, Tree, newest_meta, tree_in
from fabricsearch.service.node.etcd_files.etcd_log import field, segments, store_file
from fabricsearch.service.node.scrub.lone_keys import LoneKeys
from fabricsearch.store.base import Guard, Span, StoreFull, Transaction, prefix
from tests.store.etcd_cluster import EtcdCluster, patiently

NEVER = [Guard(b"absent", b"present")]
ALARM, REFUSED = "the no-space alarm is raised", "a write is refused"


def puts(*keys, value=b"same", guards=()):
    return Transaction(guards, puts=[(key, value) for key in keys])


def deletes(span):
    return Transaction(deletes=[span])


async def unnoted(tmp_path, *transactions, last_noted=()):
    """The folder of a stopped member that has no note of these, and its store's bytes."""
    etcd = EtcdCluster(tmp_path / "cluster", tls=False)
    [member], folder = etcd.members, etcd.folder / "n1/etcd"

    async def save_and_stop(stretch):
        async with etcd.store() as store, etcd.remote() as remote:
            for each in stretch:
                if each is ALARM:
                    status = await patiently(partial(remote.status, member.address))
                    await remote.raise_alarm(member.address, status.header.member_id)
                elif each is REFUSED:
                    with pytest.raises(StoreFull):
                        await store.commit(puts(b"not/0"))
                else:
                    await patiently(partial(store.commit, each))
        etcd.processes[0].terminate()
        etcd.processes[0].wait()

    try:
        await save_and_stop([puts(b"old/0", b"old/1", b"old/2"), *last_noted])
        LoneKeys(folder).note_new()
        etcd.processes = [etcd.start(member)]
        await save_and_stop(transactions)
    finally:
        etcd.close()
    return folder, store_file(folder).read_bytes()


def mended(folder, data, changes):
    """The store's bytes after a start on `data` with those keys changed. The notes are kept."""
    notes = (folder / "keys").read_bytes()
    for key, other in changes.items():
        assert field(1, key) in data
        data = data.replace(field(1, key), field(1, other))
    store_file(folder).write_bytes(data)
    LoneKeys(folder).mend(is_lone=True)
    (folder / "keys").write_bytes(notes)
    return store_file(folder).read_bytes()


def keys_in(data):
    """Its free pages hold stale copies, which nothing mends."""
    tree = Tree(read := lambda size, at: data[at : at + size], newest_meta(read))
    return tree.pairs(HISTORY)


async def test_the_order_of_the_log_tells_keys_of_one_value_apart(tmp_path):
    folder, sound = await unnoted(
        tmp_path,
        puts(b"new/0"),
        puts(b"new/1", b"new/2"),
        puts(b"new/3"),
        puts(b"not/0", guards=NEVER),
        puts(b"new/4", value=b"other"),
        deletes(Span(b"old/1")),
    )
    for changes in (
        {b"new/0": b"old/0"},
        {b"new/1": b"new/9"},
        {b"new/1": b"new/3"},
        {b"new/0": b"new/8", b"new/2": b"nuw/2", b"new/4": b"new/5"},
        {b"old/1": b"old/3"},
    ):
        assert keys_in(mended(folder, sound, changes)) == keys_in(sound)


async def test_a_sound_store_stays_as_it_is_whatever_is_lost_of_the_notes_or_the_log(tmp_path):
    folder, sound = await unnoted(
        tmp_path,
        puts(b"not/0", guards=NEVER),
        puts(b"new/0"),
        deletes(Span(b"not/1")),
        deletes(prefix(b"old/")),
        puts(b"not/2", guards=NEVER),
        puts(b"new/1"),
    )
    notes, [path] = (folder / "keys").read_bytes(), segments(folder)
    with path.open("rb") as file:
        log = file.read(2**20).rstrip(b"\0")
    for size in range(len(log) + 8, log.index(b"old/0"), -40):
        path.write_bytes(log.ljust(size, b"\0")[:size])
        assert mended(folder, sound, {}) == sound
    path.write_bytes(log + bytes(64))
    for at in range(len(notes) - 48, len(notes)):
        for left in (notes[:at], notes[:at] + bytes([notes[at] ^ 1]) + notes[at + 1 :]):
            (folder / "keys").write_bytes(left)
            assert mended(folder, sound, {}) == sound
    (folder / "keys").write_bytes(notes)
    shutil.rmtree(path.parent)
    assert mended(folder, sound, {}) == sound


async def test_a_key_beside_a_failed_write_of_the_same_value(tmp_path):
    folder, sound = await unnoted(tmp_path, puts(b"not/0", guards=NEVER), puts(b"new/0"))
    assert keys_in(mended(folder, sound, {b"new/0": b"new/1"})) == keys_in(sound)


@pytest.mark.parametrize("seed", range(3))
async def test_any_changed_bit_is_put_back_among_refused_commits_and_deleted_ranges(tmp_path, seed):
    dice = random.Random(seed)

    def transaction():
        guarded, key = (b"old/%d" % dice.randrange(20) for _ in range(2))
        guards = [Guard(guarded, dice.choice([None, b"same"]))]
        span = Span(key, key + b"~" if dice.random() < 0.3 else b"")
        guards += [Guard(key + b"\0", None, key + b"~")]
        return (
            puts(key, guards=guards) if dice.random() < 0.7 else Transaction(guards, deletes=[span])
        )

    folder, sound = await unnoted(tmp_path, *(transaction() for _ in range(150)))
    with store_file(folder).open("rb") as file:
        entries = [each for node in tree_in(file).nodes(HISTORY) for each in node.entries]
    assert len(entries) > 40
    for count in (1, 1, 1, 5, len(entries)):
        changed = bytearray(sound)
        for entry in dice.sample(entries[3:], min(count, len(entries) - 3)):
            changed[entry.offset + dice.randrange(entry.size)] ^= 1 << dice.randrange(8)
        assert mended(folder, bytes(changed), {}) == sound


@pytest.mark.parametrize("lost", ["keys", "member/wal"])
async def test_without_its_notes_or_its_log_it_starts_only_on_trust(tmp_path, lost):
    folder, _ = await unnoted(tmp_path, puts(b"new/0"))
    (folder / lost).rename(tmp_path / "lost")
    for _ in range(2):
        assert "cannot check its last keys" in LoneKeys(folder).mend(is_lone=True)
    assert LoneKeys(folder).mend(is_lone=True, is_trusted=True) is None
    assert LoneKeys(folder).mend(is_lone=True) is None


@pytest.mark.parametrize("stood", [False, True])
async def test_writes_that_a_full_store_refused_are_left_out(tmp_path, stood):
    """The log looks the same whether its alarm is the first, or had stood already."""
    folder, sound = await unnoted(
        tmp_path,
        *(REFUSED if stood else puts(b"new/0"), ALARM, REFUSED, deletes(Span(b"old/1"))),
        last_noted=[ALARM, deletes(Span(b"old/0"))] * stood,
    )
    assert keys_in(mended(folder, sound, {b"old/1": b"old/3"})) == keys_in(sound)
