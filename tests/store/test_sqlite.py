"""The embedded store after crashes and damage: nothing saved is lost without a word."""

import random
import shutil
import sqlite3

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.store.base import StoreFull, Transaction, prefix
from fabricsearch.store.sqlite import Damaged, SqliteStore

VALUES = [random.Random(number).randbytes(700) for number in range(40)]


async def values(path):
    store = SqliteStore(path)
    try:
        return [entry.value for entry in (await store.read(prefix(b"k/"))).spans[0]]
    finally:
        await store.close()


@pytest.fixture
async def folders(tmp_path):
    """The same commits as a crash leaves them, and as a clean exit does."""
    store = SqliteStore(tmp_path / "closed/store.db")
    for number, value in enumerate(VALUES):
        await store.commit(Transaction(puts=[(b"k/%02d" % number, value)]))
    shutil.copytree(tmp_path / "closed", tmp_path / "crashed")
    await store.close()
    return tmp_path


@pytest.mark.parametrize("how", ["closed", "crashed"])
async def test_everything_is_there_after_reopening(folders, how):
    assert await values(folders / how / "store.db") == VALUES


@pytest.mark.parametrize("how", ["closed", "crashed", "only in the log"])
async def test_a_store_is_copied_without_a_change_to_its_files(folders, how):
    folder, saved = folders / how, VALUES
    if how == "only in the log":
        store = SqliteStore(folders / "closed/store.db")
        await store._run(lambda: store._db.execute("PRAGMA wal_autocheckpoint = 0"))
        await store.commit(Transaction(puts=[(b"k/last", b"last")]))
        folder, saved = shutil.copytree(folders / "closed", folders / "a #1?%"), [*VALUES, b"last"]
        await store.close()
    before = {path: path.read_bytes() for path in folder.iterdir()}
    store = SqliteStore(folder / "store.db", read_only=True)
    await store.copy_to(folders / "copy.db")
    await store.close()
    assert await values(folders / "copy.db") == saved
    assert {path: path.read_bytes() for path in folder.iterdir()} == before


@pytest.mark.parametrize("share", [0, 0.5, 0.99])
@pytest.mark.parametrize("harm", ["cut", "flipped", "left behind"])
async def test_no_harm_to_the_log_loses_a_commit_that_returned(folders, harm, share):
    log = folders / "crashed/store.db-wal"
    content = bytearray(log.read_bytes())
    content[at := int(share * len(content))] ^= 1
    log.write_bytes(content[:at] if harm == "cut" else content)
    if harm == "left behind":
        log.unlink()
    (folders / "crashed/store.db-mark").unlink()
    assert await values(folders / "crashed/store.db") == VALUES


async def test_a_database_that_lacks_only_the_last_commit_is_refused(folders):
    path = folders / "closed/store.db"
    before, store = path.read_bytes(), SqliteStore(path)
    await store.commit(Transaction(puts=[(b"k/99", b"last")]))
    await store.close()
    path.write_bytes(before)
    for _ in range(2):
        with pytest.raises(Damaged, match="was saved"):
            SqliteStore(path)


async def test_a_lost_database_is_not_taken_for_a_new_one(folders):
    (folders / "closed/store.db").unlink()
    with pytest.raises(Damaged):
        SqliteStore(folders / "closed/store.db")


async def test_no_flipped_bit_changes_an_answer(folders):
    path = folders / "closed/store.db"
    original, draw, detected = path.read_bytes(), random.Random(1), 0
    page_heads = [page + n for page in range(0, len(original), 4096) for n in range(0, 24, 3)]
    for offset in page_heads + draw.sample(range(len(original)), 200):
        content = bytearray(original)
        content[offset] ^= 1 << draw.randrange(8)
        path.write_bytes(content)
        try:
            assert await values(path) == VALUES
        except InputError:
            detected += 1
    assert detected > 100


async def test_one_opener_at_a_time(tmp_path):
    first = SqliteStore(tmp_path / "store.db")
    with pytest.raises(InputError, match="in use"):
        SqliteStore(tmp_path / "store.db")
    await first.close()
    assert await values(tmp_path / "store.db") == []


async def test_a_later_format_is_refused(folders):
    with sqlite3.connect(folders / "closed/store.db") as database:
        database.execute("PRAGMA user_version = 3")
    database.close()
    with pytest.raises(InputError, match="format 3"):
        SqliteStore(folders / "closed/store.db")


async def test_a_commit_that_does_not_fit_leaves_no_trace(folders):
    store = SqliteStore(folders / "closed/store.db")
    store._db.execute("PRAGMA max_page_count = 1")
    with pytest.raises(StoreFull):
        await store.commit(Transaction(puts=[(b"k/00", b"new"), (b"k/99", bytes(100_000))]))
    await store.close()
    assert await values(folders / "closed/store.db") == VALUES
