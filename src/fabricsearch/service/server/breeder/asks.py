"""Workers' asks, held until their campaign has tasks for them. It has no clock."""

import math
from collections.abc import Callable, Container
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.service.common.timing import RENEW_S
from fabricsearch.service.wire.protocol import Ask, Tasks

_TERM_S = 1.5 * RENEW_S
"""An ask that is not renewed lapses soon, so that a dead worker is given few tasks."""
_FEW_TASKS = 16
"""What a worker gets at once while others wait, or twice that if there are plenty."""
_TASKS_A_STEP = 192
"""Answers leave when a step ends, so a long one would have workers and breeder take turns."""


class _Held(NamedTuple):
    ask: Ask
    renewed_at: float


class Asks:
    """One for each worker. Those with idle evaluators go first, and then the longest waiting."""

    def __init__(self) -> None:
        self._held: dict[str, _Held] = {}
        self._new: dict[str, Ask] = {}
        """Those that have come since the last answers."""
        self.has_more = False
        """Whether those stopped short of both the asks and the tasks."""

    def __bool__(self) -> bool:
        return bool(self._held)

    def idle(self) -> list[str]:
        """The workers that wait with idle evaluators, and would take any task."""
        return [worker for worker, (ask, _) in self._held.items() if ask.idle and ask.fine]

    def add(self, worker: str, ask: Ask, now: float) -> None:
        """Hold a worker's ask, in place of its last one."""
        self._held[worker], self._new[worker] = _Held(ask, now), ask

    def drop(self, worker: str) -> None:
        self._held.pop(worker, None)
        self._new.pop(worker, None)

    def answers(
        self,
        grant: Callable[[str, Ask, float], Tasks],
        now: float,
        is_choosy: bool = False,
        rechecks: int = 0,
        passed_over: Container[str] = (),
        in_stock: int = 0,
    ) -> list[tuple[str, Tasks]]:
        """For those that get tasks, and empty ones for those that must hear that they wait.

        Unless `grant` is choosy about workers, one that gets nothing shows that the rest would too.
        Scarce tasks are dealt thinly, so that none waits at one worker while another is idle.
        So are the `rechecks` that wait, since each can use all of a machine's idle cores.
        Those that are `in_stock` take no proposing, and so hardly lengthen a step.
        """
        new, self._new, answers = self._new, {}, dict[str, Tasks]()
        for worker in [w for w, held in self._held.items() if now > held.renewed_at + _TERM_S]:
            del self._held[worker]
        is_scarce, few = len(self._held) > len(new), _FEW_TASKS * (1 + self.has_more)
        idle = sum(ask.idle > 0 and ask.fine > 0 for ask, _ in self._held.values())
        rechecks_each = math.ceil(rechecks / max(idle, 1))
        room, has_screens = max(_TASKS_A_STEP, in_stock), True
        for worker, (ask, _) in sorted(self._held.items(), key=lambda each: not each[1].ask.idle):
            if (
                ask.count <= 0
                or worker in passed_over
                or not (has_screens or ask.fine or is_choosy)
            ):
                continue
            if is_scarce and len(self._held) > 1:
                count, fine = max(ask.idle, few), max(min(ask.idle, rechecks_each), 1)
                ask = replace(ask, count=min(ask.count, count), fine=min(ask.fine, fine))
            if (tasks := grant(worker, ask, now)).count:
                answers[worker], room = tasks, room - tasks.count
                del self._held[worker]
            has_screens &= tasks.count > 0
            if room <= 0 or (ask.fine > 0 and not (tasks.count or is_choosy)):
                break
        self.has_more = room <= 0 and bool(self._held)
        for worker, ask in new.items():
            if worker not in answers and not ask.is_patient:
                answers[worker] = grant(worker, replace(ask, count=0), now)
        return list(answers.items())
