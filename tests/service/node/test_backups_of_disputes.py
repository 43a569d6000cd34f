"""A node that takes neither side of a dispute advises a backup, so that must work then."""

import pytest

from fabricsearch.service.log.records import encode
from fabricsearch.service.node.deploy.history import Copy, Spool, agree
from fabricsearch.service.node.etcd_files.revisions import KeyValue, name_of


def test_an_entry_with_another_key_on_each_of_two_nodes_is_kept_under_both(tmp_path):
    with (tmp_path / "spool").open("w+b") as file:
        spool = Spool(file)

        def copy(node, key):
            entries = (2, 0, key), (2, 1, b"n/same"), (3, 0, b"n/later")
            changes = []
            for at, number, name in entries:
                stored = KeyValue(key=name, mod_revision=at, value=encode("header"))
                changes.append(spool.add(name_of(at, number), stored.SerializeToString()))
            return Copy(node, changes, {})

        agreed = agree([copy("n1", b"n/a"), copy("n2", b"n/b")])
    names = [change.name for change in agreed.changes]
    assert names == sorted({*names})
    assert {(change.key, change.revision) for change in agreed.changes} == {
        (b"n/a", 2),
        (b"n/b", 2),
        (b"n/same", 2),
        (b"n/later", 3),
    }
    assert agreed.doubts == [f"the nodes differ on the record {key!r}" for key in (b"n/a", b"n/b")]


@pytest.mark.parametrize("damaged", [0, 1])
@pytest.mark.parametrize("changed_key", [b"n/c", b"n/b"])
def test_a_changed_key_leaves_each_record_its_last_value(tmp_path, damaged, changed_key):
    """The second value of `n/a` has gone to a key of its own, or over the value of `n/b`."""
    with (tmp_path / "spool").open("w+b") as file:
        spool = Spool(file)

        def copy(node, key):
            entries = (2, b"n/a", 2, 1), (3, b"n/b", 3, 1), (4, key, 2, 2), (5, b"n/later", 5, 1)
            changes = []
            for at, name, created, version in entries:
                stored = KeyValue(key=name, value=encode(at), version=version)
                stored.create_revision, stored.mod_revision = created, at
                changes.append(spool.add(name_of(at), stored.SerializeToString()))
            return Copy(node, changes, {})

        copies = [copy("sound", b"n/a")]
        copies.insert(damaged, copy("damaged", changed_key))
        agreed = agree(copies)
    last = {change.key: change.revision for change in agreed.changes}
    assert (last[b"n/a"], last[b"n/b"]) == (4, 3)
    assert agreed.doubts == [f"the nodes differ on the record {x!r}" for x in (b"n/a", changed_key)]


@pytest.fixture
def copies(tmp_path):
    """One commit made both keys, so each store is just what a sound one might hold."""
    with (tmp_path / "spool").open("w+b") as file:
        spool = Spool(file)

        def copy(node, key):
            entries = (2, 0, b"n/b", 1), (2, 1, b"n/c", 1), (3, 0, key, 2), (4, 0, b"n/later", 1)
            changes = []
            for at, number, name, version in entries:
                stored = KeyValue(key=name, value=encode(at), version=version)
                stored.create_revision, stored.mod_revision = at - version + 1, at
                changes.append(spool.add(name_of(at, number), stored.SerializeToString()))
            return Copy(node, changes, {})

        return [copy("n1", b"n/b"), copy("n2", b"n/c")]


def test_a_value_that_either_of_two_records_may_own_puts_both_in_doubt(copies):
    assert not any(agree([each, each]).doubts for each in copies)
    doubts = [f"the nodes differ on the record {key!r}" for key in (b"n/b", b"n/c")]
    assert agree(copies).doubts == doubts


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/disputed-owner-stays-undecided.md"
)
def test_the_backup_of_such_a_dispute_is_the_sound_store_in_either_order(copies):
    sound = agree(copies[:1]).changes
    assert agree(copies).changes == agree(copies[::-1]).changes == sound
