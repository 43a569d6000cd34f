"""Nodes and workers as real processes, and what can be done to their disks and clocks."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import psutil

from faults.disks import Disk

FABRICSEARCH = [sys.executable, "-m", "fabricsearch"]
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
STRACE = shutil.which("strace")
MEMORY = Path("/dev/shm")
_HALTED = {psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP, psutil.STATUS_ZOMBIE}


def send(processes: Iterable[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _is_halted(process: psutil.Process) -> bool:
    """One that waits for a child to begin its program can do nothing until that child does."""
    try:
        states = {psutil.Process(thread.id).status() for thread in process.threads()}
        if states <= _HALTED:
            return True
        command = process.cmdline()
        is_forking = any(child.cmdline() == command for child in process.children())
    except psutil.NoSuchProcess:
        return not process.is_running()
    return is_forking and states <= {*_HALTED, psutil.STATUS_DISK_SLEEP}


class Program:
    """A command and all that it starts, in a process group of its own."""

    def __init__(self, command: list[str], log: Path) -> None:
        self.command, self.log = command, log
        self.environment = dict(os.environ)
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        """Starts it, unless it is running."""
        if self._process is None:
            with self.log.open("ab") as log:
                self._process = subprocess.Popen(
                    self.command, stdout=log, stderr=log, env=self.environment, process_group=0
                )

    def processes(self, word: str = "") -> list[psutil.Process]:
        """Its live processes whose command line contains a word."""
        found = []
        for process in psutil.process_iter():
            with suppress(psutil.NoSuchProcess, ProcessLookupError):
                ours = self._process and os.getpgid(process.pid) == self._process.pid
                if ours and (line := " ".join(process.cmdline())) and word in line:
                    found.append(process)
        return found

    def signal(self, number: signal.Signals) -> None:
        if self._process:
            os.killpg(self._process.pid, number)

    async def pause(self) -> None:
        """A stop signal wakes one thread, and the others go on until that one has had a core."""
        self.signal(signal.SIGSTOP)
        while not all(map(_is_halted, self.processes())):
            await asyncio.sleep(0.005)

    async def kill(self) -> None:
        self.signal(signal.SIGKILL)
        while self.processes():
            await asyncio.sleep(0.02)
        if self._process:
            await asyncio.to_thread(self._process.wait)
        self._process = None


class Node(Program):
    def __init__(
        self, host: str, prefix: list[str], folder: Path, log: Path, own_disk: bool, crowd: Program
    ) -> None:
        super().__init__([*prefix, *FABRICSEARCH, "node", str(folder)], log)
        self.host, self.name, self.crowd = host, folder.name, crowd
        self.disk = Disk(folder) if own_disk else None
        self._data, self._copy = folder / "data", folder.with_suffix(".old")
        self._marks, self._clock = MEMORY / f"{self.name}-marks", folder.with_suffix(".clock")
        self._seeds = {seed: seed.read_bytes() for seed in folder.glob("seed")}
        self.environment["FABRICSEARCH_MARKS"] = str(self._marks)

    async def reboot(self) -> None:
        """Kills it and clears its memory. On a disk of its own, unsynced writes are lost too.

        Its crowd then calls until it serves again.
        """
        if self.disk:
            await self.pause()
            await asyncio.to_thread(self.disk.cut_power)
        await self.kill()
        if self.disk:
            await asyncio.to_thread(self.disk.restore_power)
        shutil.rmtree(self._marks, ignore_errors=True)
        await self.crowd.kill()
        self.crowd.start()

    def empty_disk(self) -> None:
        """As after a new disk, onto which the folder from `cluster init` is copied again."""
        shutil.rmtree(self._data, ignore_errors=True)
        for seed, content in self._seeds.items():
            seed.write_bytes(content)
        self._sync()

    async def copy_disk(self) -> None:
        shutil.rmtree(self._copy, ignore_errors=True)
        await self.pause()
        await _copy_over(self._data, self._copy)
        self.signal(signal.SIGCONT)

    async def roll_back_disk(self) -> None:
        """Files that still exist keep their inodes, as when a volume's snapshot is restored."""
        for path in list(self._data.rglob("*")):
            if path.is_file() and not (self._copy / path.relative_to(self._data)).exists():
                path.unlink()
        await _copy_over(self._copy, self._data)
        self._sync()

    def fake_clock(self) -> None:
        """From its next start, its Python processes follow `set_clock`. etcd does not."""
        self.set_clock(0)
        self.environment |= false_clock(self._clock, self.environment.get("PYTHONPATH"))

    def set_clock(self, offset_s: int) -> None:
        draft = self._clock.with_suffix(".draft")
        draft.write_text(f"{offset_s:+d}\n")
        draft.replace(self._clock)

    def _sync(self) -> None:
        if self.disk:
            self.disk.sync()


def false_clock(offset_file: Path, python_path: str | None = None) -> dict[str, str]:
    """The environment in which Python's date is off by the signed seconds in that file."""
    paths = str(Path(__file__).with_name("faked")), python_path
    return {
        "PYTHONPATH": os.pathsep.join(filter(None, paths)),
        "LD_PRELOAD": str(FAKETIME),
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


@asynccontextmanager
async def slow_syncs(processes: list[psutil.Process], delay_s: float) -> AsyncIterator[None]:
    """Meanwhile each `fsync` of these processes waits before it begins."""
    calls = "fsync,fdatasync"
    tracer = await asyncio.create_subprocess_exec(
        *(str(STRACE), "--follow-forks", "--quiet=all", "--signal=none", f"--trace={calls}"),
        f"--inject={calls}:delay_enter={delay_s}s",
        *(f"--attach={process.pid}" for process in processes),
        stderr=subprocess.PIPE,
    )
    assert tracer.stderr
    while b"DELAYED" not in (line := await tracer.stderr.readline()):
        assert line, "strace could not delay a sync"
    draining = asyncio.create_task(tracer.communicate())
    try:
        yield
    finally:
        with suppress(ProcessLookupError):
            tracer.kill()
        await draining


async def _copy_over(source: Path, target: Path) -> None:
    command = ["cp", "--archive", "--sparse=always", "--no-target-directory"]
    await asyncio.to_thread(subprocess.check_call, [*command, str(source), str(target)])
