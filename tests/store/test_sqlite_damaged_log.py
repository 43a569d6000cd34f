"""A damaged write-ahead log may hold the only copy of what was saved."""

import asyncio
import shutil
import subprocess
import sys

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.file_names import RESULTS, STATUS
from fabricsearch.cli.local.run import run_in
from fabricsearch.store import sqlite
from fabricsearch.store.base import Span, Transaction
from fabricsearch.store.sqlite import SqliteStore
from tests.importing.hall import QUESTION

IN_THE_HEADER, IN_THE_FIRST_FRAME, IN_THE_LAST_FRAME = 17, 100, -100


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


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.name != ".lock"}


async def assert_refused_and_left(folder, option, cause):
    before = files_in(folder)
    out, earlier = (folder, None) if option == "--out" else (folder.with_name("new"), folder)
    with pytest.raises(InputError, match=cause):
        await asyncio.to_thread(run_in, out, QUESTION, 1, earlier)
    assert files_in(folder) == before


@pytest.mark.parametrize("option", ["--out", "--from"])
@pytest.mark.parametrize("byte", [IN_THE_HEADER, IN_THE_FIRST_FRAME, IN_THE_LAST_FRAME])
async def test_a_run_that_refuses_a_damaged_log_leaves_it(killed, byte, option):
    log = killed.with_name(f"{killed.name}-wal")
    damaged = bytearray(log.read_bytes())
    damaged[byte] ^= 1
    log.write_bytes(damaged)
    killed.with_name(STATUS).touch()
    await assert_refused_and_left(killed.parent, option, "was saved")


@pytest.mark.parametrize("option", ["--out", "--from"])
async def test_the_log_of_an_emptied_database_is_left(killed, option):
    killed.write_bytes(b"")
    killed.with_name(STATUS).touch()
    await assert_refused_and_left(killed.parent, option, "was saved")


async def test_the_log_of_a_deleted_database_is_left(killed):
    killed.unlink()
    await assert_refused_and_left(killed.parent, "--out", "no run to resume")


async def test_a_run_that_refuses_a_sound_store_leaves_its_log(killed):
    killed.with_name(RESULTS).write_text("{}\n")
    await assert_refused_and_left(killed.parent, "--out", "lacks results")


def test_a_reader_copies_no_store_that_is_being_written(tmp_path):
    path = tmp_path / "store.sqlite"
    script = (
        f"import pathlib, sys, {sqlite.__name__} as sqlite\n"
        "store = sqlite.SqliteStore(pathlib.Path(sys.argv[1]))\n"
        "print(flush=True), sys.stdin.read()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script, path], **pipes) as writer:
        writer.stdout.readline()
        with pytest.raises(InputError, match="in use"):
            SqliteStore(path, read_only=True)
