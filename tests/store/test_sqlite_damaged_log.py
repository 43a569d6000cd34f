"""A damaged write-ahead log may hold the only copy of what was saved."""

import shutil

import pytest

from fabricsearch.store import sqlite
from fabricsearch.store.base import Span, Transaction
from fabricsearch.store.sqlite import Damaged, SqliteStore

A_BYTE_OF_THE_HEADER = 17


@pytest.fixture
async def killed(tmp_path, monkeypatch):
    """A store as a killed run of 0.4.0 leaves it: the last commit is only in the log."""
    path = tmp_path / "live" / "store.sqlite"
    await SqliteStore(path).close()
    monkeypatch.setattr(sqlite, "_PRAGMAS", (*sqlite._PRAGMAS, "wal_autocheckpoint = 0"))
    store = SqliteStore(path)
    await store.commit(Transaction(puts=[(b"key", b"saved")]))
    shutil.copytree(path.parent, tmp_path / "killed")
    await store.close()
    return tmp_path / "killed" / path.name


async def test_a_reader_finds_a_commit_that_is_only_in_the_log(killed):
    store = SqliteStore(killed, read_only=True)
    [[entry]] = (await store.read(Span(b"key"))).spans
    await store.close()
    assert entry.value == b"saved"


@pytest.mark.xfail(
    strict=True, raises=FileNotFoundError, reason="journal/bugs/refused-folder-loses-its-log.md"
)
async def test_a_reader_that_refuses_a_store_leaves_its_log(killed):
    log = killed.with_name(f"{killed.name}-wal")
    damaged = bytearray(log.read_bytes())
    damaged[A_BYTE_OF_THE_HEADER] ^= 1
    log.write_bytes(damaged)
    with pytest.raises(Damaged, match="was saved"):
        SqliteStore(killed, read_only=True)
    assert log.read_bytes() == damaged
