"""A changed bit in one store's small tables reaches no other store."""

import os

import pytest

from fabricsearch.service.node.etcd_files.bolt import HISTORY, tree_in
from fabricsearch.service.node.etcd_files.draft import write_store
from fabricsearch.service.node.etcd_files.etcd_log import field
from fabricsearch.service.node.etcd_files.revisions import history_in, name_of
from fabricsearch.service.node.etcd_files.tables import ROLES, flaw_in, flaw_of, tables_in
from tests.service.node.test_backups import back_up as back_up
from tests.service.node.test_backups import priced as priced
from tests.service.node.test_backups import restored
from tests.service.node.test_damage_in_outages import change_a_bit
from tests.service.node.test_fetching import flush, leader_first, store_file, strand_a_write
from tests.service.node.test_fetching_faults import odd as odd
from tests.service.node.test_uncompacted import marks
from tests.waiting import eventually

ROLE = b"~retired/cluster/n2"


async def garble_a_role(nodes, name):
    """In the length of its name. The pause keeps the page where it is.

    A node lists the roles just after it begins to serve, and a garbled one would end its member.
    """
    await nodes.add_roles()
    await eventually((nodes.folder / name / "looked").exists)
    await flush(nodes, name)
    nodes.pause(name)
    with store_file(nodes, name).open("r+b", buffering=0) as file:
        role = next(each for leaf in tree_in(file).nodes(ROLES) for each in leaf.entries)
        os.pwrite(file.fileno(), bytes([role.size - 2 | 0x40]), role.offset + 1)
    nodes.resume(name)


def test_every_changed_bit_of_a_role_shows():
    role = field(1, ROLE)
    assert not flaw_in({ROLES: [(ROLE, role), (b"other", field(1, b"other") + field(2, b"right"))]})
    record = int.from_bytes(ROLE + role)
    for bit in range(8 * len(ROLE + role)):
        changed = (record ^ 1 << bit).to_bytes(len(ROLE + role))
        assert flaw_in({ROLES: [(changed[: len(ROLE)], changed[len(ROLE) :])]})
    assert flaw_in({ROLES: [(ROLE, role + b"\n")]}) and flaw_in({ROLES: [(ROLE, role[:-1])]})


@pytest.mark.parametrize(("scheduled", "finished"), [(0, 0), (9, 0), (9, 8), (9, 9), (9, 10)])
def test_a_compaction_is_begun_before_it_is_finished(scheduled, finished):
    notes = [*marks(scheduled, finished).items()]
    assert bool(flaw_in({b"meta": notes})) == (finished > scheduled)
    assert not flaw_in({b"meta": notes[:1]})


async def test_a_rebooted_node_takes_no_garbled_role(cluster, odd):
    """Both members would end at the same entry of the log, at every start."""
    odd("telling")
    nodes = await cluster()
    await garble_a_role(nodes, "n1")
    nodes.cut_power("n3")
    odd("asking_n1")
    nodes.start("n3")
    await nodes.serving("n3")
    await nodes.save()
    await nodes.check()
    assert "etcd ended" not in nodes.log("n3") + nodes.log("n2")


def shift_revisions(nodes, name, harm):
    with store_file(nodes, name).open("rb") as file:
        pairs, tables = dict(history_in(tree_in(file))), tables_in(tree_in(file))
        *_, entry, _ = (each for leaf in tree_in(file).nodes(HISTORY) for each in leaf.entries)
    if harm == "earlier revision":
        change_a_bit(nodes, name, lambda _: (entry.offset - len(entry.key) + 5, 0x10))
        return
    if harm == "compaction":
        notes = dict(tables[b"meta"]) | {b"finishedCompactRev": name_of(2**20)}
        tables[b"meta"] = sorted(notes.items())
    else:
        pairs[name_of(2**20)] = pairs.popitem()[1]
    write_store(store_file(nodes, name), pairs.items(), pairs, tables)


@pytest.mark.parametrize("harm", ["compaction", "last revision"])
async def test_a_lone_node_refuses_a_store_whose_revisions_would_jump(cluster, harm):
    nodes = await cluster(1)
    await flush(nodes, "n1")
    nodes.kill()
    shift_revisions(nodes, "n1", harm)
    nodes.start()
    await nodes.waits("n1", "cluster restore")
    assert "cannot be used as it is" in nodes.log("n1")


@pytest.mark.parametrize("in_turn", [False, True])
async def test_two_members_that_cannot_open_their_stores_are_mended_from_the_third(
    cluster, in_turn
):
    def in_a_key_s_length(tree):
        entries = (each for leaf in tree.nodes(HISTORY) for each in leaf.entries)
        return next(each for each in entries if b"t/00010" in tree.value(each)).offset + 1, 0x40

    nodes = await cluster()
    for name in nodes.processes:
        await flush(nodes, name)
    nodes.kill("n1", "n2")
    for name in ("n1", "n2"):
        change_a_bit(nodes, name, in_a_key_s_length)
    if in_turn:  # The first is known to have no store before the second has failed.
        store_file(nodes, "n1").unlink()
    nodes.start("n1", "n2")
    await nodes.check()


@pytest.mark.parametrize("harm", ["compaction", "last revision", "earlier revision"])
async def test_a_lagging_node_takes_no_store_whose_revisions_would_jump(cluster, harm):
    nodes = await cluster()
    _, lagging, _ = await leader_first(nodes)
    nodes.cut_power(lagging)
    await nodes.save(100)
    leader, _ = await leader_first(nodes)
    await strand_a_write(nodes, leader)
    nodes.cut_power()
    store_file(nodes, lagging).unlink()  # It cannot keep its own, as if it were far behind.
    shift_revisions(nodes, leader, harm)
    nodes.start()
    await nodes.serving()
    await nodes.save()
    await nodes.check()
    assert max(nodes.saved.values()) < 2**20
    assert "cannot be used as it is" in nodes.log(leader)


async def test_a_backup_with_a_garbled_role_can_be_restored(priced, back_up, odd, tmp_path):
    odd("telling")
    nodes = await priced(1)
    await garble_a_role(nodes, "n1")
    assert await back_up(nodes) == (0, "")
    with restored(tmp_path / "latest.zip") as again:
        await again.serving()
        assert "etcd ended" not in again.log("n1")


@pytest.mark.parametrize(
    ("revisions", "compacted", "is_sound"),
    [
        ([], 0, True),
        ([2], 0, True),
        ([2, 3, 4], 0, True),
        ([2, 9], 8, True),
        ([2, 5], 9, True),
        ([2, 9, 10], 8, True),
        ([2, 9], 7, False),
        ([2, 9, 11], 8, False),
        ([*range(2, 3000), 2**20], 0, False),
    ],
)
def test_the_last_revision_follows_the_one_before(tmp_path, revisions, compacted, is_sound):
    pairs = [(name_of(each, number), bytes(50)) for each in revisions for number in (0, 1)]
    notes = {b"meta": sorted(marks(compacted, compacted).items())}
    write_store(tmp_path / "db", pairs[:-1], dict(pairs), notes)
    with (tmp_path / "db").open("rb") as file:
        assert (flaw_of(tree_in(file)) is None) == is_sound
