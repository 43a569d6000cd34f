"""Show a campaign's progress on standard error."""

import time
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn

from fabricsearch.cli.output import note
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.decision.records import Standing, Status
from fabricsearch.prose.text import printable
from fabricsearch.report.progress import progress_line, share_done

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
            transient=True,
        )
        self._task = self._bar.add_task("starting", total=None)
        self._next_line_at_s = 0.0

    def __enter__(self) -> Self:
        if not self._plain:
            self._bar.start()
        return self

    def __exit__(self, *exception: object) -> None:
        if not self._plain:
            self._bar.stop()

    def begin(self, step: str) -> None:
        """Name a step whose length is not known."""
        self._bar.remove_task(self._task)
        self._task = self._bar.add_task(step, total=None)
        if self._plain:
            note(step)

    def update(self, status: Status) -> None:
        """Show the latest status."""
        line = progress_line(status) + (f" ({printable(status.message)})" if status.message else "")
        self._show(line, share_done(status), is_last=not status.active)

    def settling(self, standing: Standing) -> None:
        """Show how far a question has got."""
        if standing.left and not standing.problem:
            what = {"final": "finalists", "order": "orders"}.get(
                standing.stage or "", "challengers"
            )
            what = "results to price under the cap" if standing.needs_copy else what
            line = f"settling the pick: {standing.scored:,} scored, {standing.left:,} {what} left"
            self._show(line, standing.scored / (standing.scored + standing.left))

    def comparing(self, progress: WhatIf) -> None:
        """Show how far a what-if has got."""
        if progress.doing:
            self._show(printable(progress.doing), None)

    def _show(self, line: str, share: float | None, is_last: bool = False) -> None:
        self._bar.update(
            self._task, total=None if share is None else 1, completed=share, description=line
        )
        if self._plain and (is_last or time.monotonic() >= self._next_line_at_s):
            self._next_line_at_s = time.monotonic() + _PLAIN_LINE_S
            note(line)
