"""An entry that one peer has lost is kept, however far each store has been compacted."""

import contextlib
import random
from types import SimpleNamespace

import pytest

from fabricsearch.service.node.catch_up.fetch import Fetcher
from fabricsearch.service.node.catch_up.own_store import OwnStore
from fabricsearch.service.node.catch_up.second_opinion import Disputed
from fabricsearch.service.node.catch_up.uncompacted import unreplaced
from fabricsearch.service.node.etcd_files.bolt import tree_in
from fabricsearch.service.node.etcd_files.contents import contents_of, keys_of, sums_of, values_in
from fabricsearch.service.node.etcd_files.draft import write_store
from fabricsearch.service.node.etcd_files.etcd_log import Snapshot, store_file
from fabricsearch.service.node.etcd_files.revisions import (
    KeyValue,
    history_in,
    is_deletion,
    name_of,
    revision_in,
)
from fabricsearch.service.node.etcd_files.tables import tables_in
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.policy.report import LogEnd
from tests.service.node.test_audit import BLAME
from tests.service.node.test_fetching import flush, holds_itself, leader_first, strand_a_write

END, GOAL = 60, 50


def history(dice):
    """Writes and deletions of a few keys, among keys that are written once."""
    pairs, live = [], set()
    for revision in range(2, END + 1):
        key = b"~%d" % (dice.randrange(6) if revision % 5 else 100 + revision)
        deletes = key in live and dice.random() < 0.4
        live = live - {key} if deletes else live | {key}
        written = {} if deletes else {"mod_revision": revision, "version": 2}
        data = KeyValue(key=key, **written).SerializeToString()
        pairs.append((name_of(revision, deletes=deletes), data))
    return pairs


def dropped(pairs, goal):
    """By a compaction, in its order."""
    keys = [(name, key) for name, key in keys_of(pairs) if revision_in(name) <= goal]
    newest = {key: name for name, key in keys}
    return [name for name, key in keys if newest[key] != name or is_deletion(name)]


def marks(scheduled, finished):
    return {b"scheduledCompactRev": name_of(scheduled), b"finishedCompactRev": name_of(finished)}


def store(folder, pairs, end=END, finished=0, scheduled=0, steps=0, hidden=()):
    """It has taken so many steps of the compaction that is scheduled."""
    gone = {*dropped(pairs, finished), *dropped(pairs, scheduled)[:steps], *hidden}
    kept = {name: data for name, data in pairs if revision_in(name) <= end and name not in gone}
    meta = marks(max(scheduled, finished), finished) | {b"consistent_index": end.to_bytes(8)}
    store_file(folder).parent.mkdir(parents=True)
    write_store(store_file(folder), kept.items(), kept, {b"meta": sorted(meta.items())})
    return store_file(folder)


def peers():
    """Their addresses are their files. No log reaches back to a store that is at all behind."""

    async def fetch(path, part, names, *_, **__):
        if part == "log":
            raise Withheld(part)
        with path.open("rb") as file:
            if part == "contents":
                return contents_of(tree_in(file), Snapshot(LogEnd(1, END), b""))
            return {"values": list, "keys": keys_of, "sums": sums_of}[part](
                values_in(tree_in(file), names)
            )

    return SimpleNamespace(fetch=fetch)


async def fetched(folder, pairs, own, donor, witness):
    original = OwnStore(store(folder / "own", pairs, **own))
    draft = store(folder / "draft", pairs, **own)
    given, other = (
        store(folder / "donor", pairs, **donor),
        store(folder / "other", pairs, **witness),
    )
    with contextlib.closing(Fetcher(peers(), folder / "draft", original)) as fetcher:
        for _ in range(2):
            await fetcher.go_round(given, [other])
    return OwnStore(draft).contents.sizes.keys()


def left(pairs, goal=GOAL):
    return {name for name, _ in pairs} - {*dropped(pairs, goal)}


@pytest.mark.parametrize("seed", range(40))
async def test_sound_stores_are_never_in_dispute(tmp_path, seed):
    dice = random.Random(seed)
    pairs = history(dice)

    def shape(end):
        finished, scheduled = sorted(dice.randrange(end) for _ in range(2))
        return {
            "end": end,
            "finished": finished,
            "scheduled": scheduled,
            "steps": dice.randrange(30),
        }

    own, witness = (shape(dice.choice([END - 1, dice.randrange(5, END)])) for _ in range(2))
    names = await fetched(tmp_path, pairs, own, shape(END), witness)
    assert names == OwnStore(store_file(tmp_path / "donor")).contents.sizes.keys()


@pytest.mark.parametrize(
    "witness", [{"finished": GOAL}, {"finished": 20, "scheduled": GOAL, "steps": 20}, {}]
)
async def test_a_lagging_node_keeps_what_the_donor_hides(tmp_path, witness):
    pairs, donor = history(random.Random(1)), {"finished": GOAL, "hidden": [name_of(10)]}
    assert await fetched(tmp_path, pairs, {"end": 12}, donor, witness) == left(pairs)


async def test_a_node_that_never_had_it_takes_no_side(tmp_path):
    donor = {"finished": GOAL, "hidden": [name_of(10)]}
    with pytest.raises(Disputed):
        await fetched(tmp_path, history(random.Random(1)), {"end": 8}, donor, {})


@pytest.mark.parametrize("revision", [10, 55])
@pytest.mark.parametrize("witness_end", [8, 12])
async def test_a_node_a_little_behind_is_its_own_witness(tmp_path, witness_end, revision):
    pairs, donor = history(random.Random(1)), {"finished": GOAL, "hidden": [name_of(revision)]}
    names = await fetched(tmp_path, pairs, {"end": END - 1}, donor, {"end": witness_end})
    assert names == left(pairs)


@pytest.mark.parametrize("steps", range(0, 40, 3))
async def test_a_compaction_while_the_keys_are_read_is_no_loss(tmp_path, monkeypatch, steps):
    monkeypatch.setattr("fabricsearch.service.node.catch_up.uncompacted._AT_ONCE", 3)
    pairs, gone = history(random.Random(1)), []
    holder = OwnStore(store(tmp_path / "holder", pairs)).contents
    other = OwnStore(store(tmp_path / "other", pairs, finished=GOAL)).contents

    async def keys(names):
        found = keys_of([pair for pair in pairs if pair[0] in names and pair[0] not in gone])
        gone.extend(dropped(pairs, GOAL)[len(gone) :][:steps])
        return found

    assert not await unreplaced(holder, keys, other)


async def test_power_fails_when_only_the_damaged_node_has_compacted(cluster):
    nodes, key = await cluster(), b"t/00003"
    _, lagging, _ = await leader_first(nodes)
    await flush(nodes, lagging)
    nodes.cut_power(lagging)
    await nodes.save(100)
    leader, other = await leader_first(nodes)
    for name in leader, other:
        await flush(nodes, name)
    await strand_a_write(nodes, leader)
    nodes.cut_power()
    path, goal = store_file(nodes.data(leader) / "etcd"), max(nodes.saved.values()) - 1
    with path.open("rb") as file:
        pairs, tables = list(history_in(tree_in(file))), tables_in(tree_in(file))
    tables[b"meta"] = sorted((dict(tables[b"meta"]) | marks(goal, goal)).items())
    hidden = {name for name, written in keys_of(pairs) if written == key}
    write_store(path, [], sorted(left(pairs, goal) - hidden), tables)
    nodes.start()
    await nodes.check()
    for name in nodes.processes:
        await holds_itself(nodes, name, key, [key])
    assert BLAME not in nodes.log(lagging) + nodes.log(other)
