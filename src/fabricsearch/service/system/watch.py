"""Tell a process that is stuck from one that is slow, whatever state it is in."""

import asyncio
import contextlib

import psutil

from fabricsearch.service.system.frames import receive_frame

LOOK_S = 0.3
_STOPPED = {psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP}
_STOPPED_LOOKS = 3
_IDLE_LOOKS = 50
_STARVED = 8
"""A process that is ready to run, and gets no processor, is given so many times as long."""


class Watch:
    """Counts the looks in a row at which neither a process nor its children had computed.

    Counting looks and not seconds means that pausing the watcher too, or changing the clock, costs
    nothing.
    """

    def __init__(self, process: psutil.Process) -> None:
        self.idle_looks = 0.0
        self.status = ""
        self._process = process
        self._cpu_s: list[float] = []

    def is_stopped(self) -> bool:
        with contextlib.suppress(psutil.NoSuchProcess):
            return self._process.status() in _STOPPED
        return False

    def cpu_s(self) -> float:
        return sum(self._process.cpu_times()[:2])

    def look(self, with_children: bool = False) -> None:
        """Raises NoSuchProcess if it has ended."""
        self.status, cpu_s = self._process.status(), [self.cpu_s()]
        is_idle = cpu_s == self._cpu_s[:1]  # Finding children means reading about every process.
        for child in self._process.children() if with_children and is_idle else ():
            with contextlib.suppress(psutil.NoSuchProcess):
                cpu_s.append(sum(child.cpu_times()[:2]))
        if cpu_s != self._cpu_s:
            self.idle_looks, self._cpu_s = 0, cpu_s
        else:
            self.idle_looks += 1 / _STARVED if self.status == psutil.STATUS_RUNNING else 1


async def answer_of(
    process: psutil.Process, reader: asyncio.StreamReader, with_children: bool = False
) -> bytes:
    """Its next frame. If it is stuck it is killed, and this raises ConnectionError.

    The wait ends even if the process cannot die, as when it is waiting for a disk.
    """
    watch, loop, stopped_looks = Watch(process), asyncio.get_running_loop(), 0
    timer: asyncio.TimerHandle

    def look() -> None:
        nonlocal stopped_looks, timer
        try:
            watch.look(with_children)
            stopped_looks = stopped_looks + 1 if watch.status in _STOPPED else 0
            if stopped_looks < _STOPPED_LOOKS and watch.idle_looks < _IDLE_LOOKS:
                timer = loop.call_later(LOOK_S, look)
                return
            process.kill()
        except psutil.NoSuchProcess:
            return
        reader.set_exception(ConnectionAbortedError(f"it was stuck ({watch.status})"))

    timer = loop.call_later(LOOK_S, look)
    try:
        return await receive_frame(reader)
    finally:
        timer.cancel()
