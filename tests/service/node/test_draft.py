"""Writing etcd's file, against a dictionary and against bbolt's own check."""

import contextlib
import json
import os
from functools import partial
from random import Random

import pytest

from fabricsearch.service.node.etcd_files import bolt
from fabricsearch.service.node.etcd_files.bolt import HISTORY, Tree
from fabricsearch.service.node.etcd_files.draft import Draft
from fabricsearch.service.node.host.etcd_command import find_program, run_tool

TABLES = {b"alarm": [], b"meta": [(b"consistent_index", bytes(8))]}


def key(revision):
    return revision.to_bytes(8) + b"_" + bytes(8)


def values(random, first, count):
    sizes = (random.choice((0, 30, 30, 3000, 4064, 70_000)) for _ in range(count))
    return {key(first + at): random.randbytes(size) for at, size in enumerate(sizes)}


def bring_up_to(draft, wanted, random, tables=TABLES):
    """In pieces and out of order, as from several peers. Returns the keys that were lacking."""
    lacking = draft.lacking({name: len(value) for name, value in wanted.items()})
    pieces = [lacking[at : at + 40] for at in range(0, len(lacking), 40)]
    for piece in random.sample(pieces, len(pieces)):
        draft.add((name, wanted[name]) for name in piece)
    draft.save(wanted, tables)
    return lacking


@contextlib.contextmanager
def tree_of(path):
    with path.open("rb") as file:
        read = partial(os.pread, file.fileno())
        yield Tree(read, bolt.newest_meta(read))


def check(path, wanted, tables=TABLES):
    with tree_of(path) as tree:
        assert {name: tree.pairs(name) for name in tree.tables} == tables | {
            HISTORY: [*wanted.items()]
        }
    tool = find_program("etcdutl", "etcdctl")
    status = json.loads(run_tool([tool, "snapshot", "status", str(path), "--write-out=json"]))
    assert status["revision"] == int.from_bytes(max(wanted, default=b"")[:8])


@pytest.mark.parametrize("seed", range(4))
def test_a_draft_holds_what_it_is_told_and_asks_only_for_what_is_new(tmp_path, seed):
    random, wanted, newest = Random(seed), {}, 1
    for _ in range(6):
        share, count = random.choice((0, 0.5, 0.97, 1)), random.choice((0, 1, 50, 700))
        new, newest = values(random, newest, count), newest + count
        wanted = {name: each for name, each in wanted.items() if random.random() < share} | new
        tables = TABLES | {b"members": [(b"%04d" % at, bytes(90)) for at in range(count)]}
        with contextlib.closing(Draft(tmp_path / "db")) as draft:
            assert bring_up_to(draft, wanted, random, tables) == [*new]
        check(tmp_path / "db", wanted, tables)


def test_a_part_of_the_history_is_found_without_the_rest(tmp_path):
    random = Random(1)
    wanted = values(random, 1, 900)
    with contextlib.closing(Draft(tmp_path / "db")) as draft:
        bring_up_to(draft, wanted, random)
    with tree_of(tmp_path / "db") as tree:
        for first in range(0, 910, 7):
            nodes = tree.nodes(HISTORY, key(first), key(first + 9))
            found = {entry.key for node in nodes for entry in node.entries}
            assert {key(at) for at in range(first, first + 10)} & {*wanted} <= found
            assert len(found) < 100


def test_a_draft_that_is_cut_short_goes_on_from_its_last_save(tmp_path):
    random = Random(2)
    first, second = values(random, 1, 300), values(random, 301, 300)
    with contextlib.closing(Draft(tmp_path / "db")) as draft:
        draft.add(first.items())
        draft.save(first | second, TABLES)
        draft.add(second.items())
    check(tmp_path / "db", first)
    with contextlib.closing(Draft(tmp_path / "db")) as draft:
        assert bring_up_to(draft, first | second, random) == [*second]
    check(tmp_path / "db", first | second)


def test_new_values_take_the_place_of_dead_ones(tmp_path):
    random, sizes = Random(3), []
    with contextlib.closing(Draft(tmp_path / "db")) as draft:
        for first in range(1, 3000, 500):
            wanted = values(random, first, 500)
            draft.save(wanted, TABLES)
            bring_up_to(draft, wanted, random)
            sizes.append((tmp_path / "db").stat().st_size / sum(map(len, wanted.values())))
    assert max(sizes) < 1.3


@pytest.mark.parametrize("seed", range(30))
def test_a_file_with_a_garbled_or_missing_page_is_mended_or_begun_again(tmp_path, seed):
    """Damage inside a value cannot be seen here. The comparison with a voter finds that."""
    random, path = Random(seed), tmp_path / "db"
    wanted = {key(at): bytes(random.randrange(900)) for at in range(1, 300)}
    with contextlib.closing(Draft(path)) as draft:
        bring_up_to(draft, wanted, random)
    with tree_of(path) as tree:
        pages = [0, *(node.page for node in (*tree.top, *tree.nodes(HISTORY)))]
        offset = random.choice(pages) * tree.meta.page_bytes
    with path.open("r+b") as file:
        file.seek(offset + random.choice((0, 8, 16)))
        file.write(random.randbytes(48))
        if seed % 5 == 0:
            file.truncate()
    with contextlib.closing(Draft(path)) as draft:
        bring_up_to(draft, wanted, random)
    check(path, wanted)
