"""A backup that is told to end does so in silence, whatever it was doing."""

import signal
import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, signal, sys, weakref
from pathlib import Path
from fabricsearch.cli.local import backup

folder, number, place = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
signal.signal(number, signal.SIG_DFL)

async def told():
    signal.raise_signal(number)

async def task():
    await asyncio.wait([asyncio.create_task(told())])

async def finalizer():
    weakref.finalize(set(), signal.raise_signal, number)

backup.write_backup(lambda _: asyncio.run(globals()[place]()), folder / "backup.zip", folder)
"""


@pytest.mark.parametrize("place", ["task", "finalizer"])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_it_prints_and_leaves_nothing(tmp_path, number, place):
    line = [sys.executable, "-c", PROGRAM, tmp_path, str(number.value), place]
    ended = subprocess.run(line, capture_output=True, text=True)
    assert (ended.returncode, ended.stderr) == (128 + number, "")
    assert not list(tmp_path.iterdir())
