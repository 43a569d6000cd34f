"""Show a campaign's progress on standard error."""

import time
from datetime import timedelta
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn

from fabricsearch.cli.output import note
from fabricsearch.report.records import Status
from fabricsearch.report.text import printable

_PLAIN_LINE_S = 5


class LiveProgress:
    """A bar on a terminal, and a plain line every few seconds anywhere else."""

    def __init__(self) -> None:
        console = Console(stderr=True)
        self._plain = not console.is_interactive
        self._bar = Progress(
            BarColumn(bar_width=20),
            TextColumn("{task.description}", markup=False),
            console=console,
            disable=self._plain,
        )
        self._task = self._bar.add_task("starting", total=None)
        self._next_line_at_s = 0.0
        self._counting = False

    def __enter__(self) -> Self:
        if not self._plain:
            self._bar.start()
        return self

    def __exit__(self, *exception: object) -> None:
        if not self._plain:
            self._bar.stop()

    def update(self, status: Status) -> None:
        """Show the latest status. The time left comes from the recent rate, even after resuming."""
        screened = min(status.saved["screen"], status.budget)
        if not self._counting:
            self._bar.reset(self._task, total=status.budget, completed=screened)
            self._counting = True
        self._bar.update(self._task, total=status.budget, completed=screened)
        line = (
            f"{status.saved['screen']:,} of {status.budget:,} screened,"
            f" {status.saved['fine']:,} re-checked, {self._outlook(status)}"
        )
        self._bar.update(self._task, description=printable(line))
        finished = status.state not in ("queued", "running")
        if self._plain and (finished or time.monotonic() >= self._next_line_at_s):
            self._next_line_at_s = time.monotonic() + _PLAIN_LINE_S
            note(line)

    def _outlook(self, status: Status) -> str:
        if status.state != "running" or status.message:
            return f"{status.state}: {status.message}" if status.message else status.state
        if status.saved["screen"] >= status.budget:
            return "finishing the re-checks"
        left_s = self._bar.tasks[0].time_remaining
        return "starting" if left_s is None else f"about {timedelta(seconds=left_s)} left"
