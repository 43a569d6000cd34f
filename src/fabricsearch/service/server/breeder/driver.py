"""Feed a breeder its events, and send its answers."""

import asyncio
import math
from collections import deque
from collections.abc import Sequence
from typing import cast

from msgspec import Raw
from msgspec.structs import replace

from fabricsearch.decision.records import Proposal
from fabricsearch.service.common.context import Context
from fabricsearch.service.common.timing import TERM_S
from fabricsearch.service.common.workers import ALL_BUSY, TASKS_ARE_OUT
from fabricsearch.service.log.records import Control
from fabricsearch.service.server.breeder.briefs import Advice
from fabricsearch.service.server.breeder.put_off_log import PutOffLog
from fabricsearch.service.server.breeder.steps import EarlierPart, Outcome, Step, Stepper
from fabricsearch.service.wire.protocol import (
    DROPPED,
    Ask,
    Placed,
    Proposed,
    Report,
    Revoke,
    Tasks,
    ToBreeder,
)

_WAITING_S = 4.0
"""A campaign that has saved nothing for so long says why."""
_STEP_S = 0.008
"""A step costs as much as ten tasks, so asks are gathered for this long from the start of one."""


class Driver:
    """Takes the breeder through its steps, one at a time."""

    def __init__(
        self,
        context: Context,
        campaign: str,
        control: Control,
        stepper: Stepper,
        put_offs: PutOffLog,
    ) -> None:
        self.control = control
        self.caught_up = self.winds_down = False
        self.has_wound_down = False
        """Then it has no leases, and never grants another."""
        self.wants_results = asyncio.Event()
        """Set while a worker waits. Each result frees a task."""
        self.ran_short = asyncio.Event()
        self.wants_earlier = asyncio.Event()
        self.stumbled: set[str] = set()
        self.reported = asyncio.Event()
        self.put_offs = put_offs
        self.rekeyed: deque[tuple[str, list[str]]] = deque()
        """Users' wirings whose names have yet to move from their old keys to their new ones."""
        self._context, self._campaign = context, campaign
        self._stepper = stepper
        self._messages: list[tuple[str, ToBreeder]] = []
        self._left: list[tuple[str, bool]] = []
        self._asked = asyncio.Event()
        self._briefed = asyncio.Event()
        self._advice: Advice | None = None
        self._turn = asyncio.Lock()
        self._progress_at = -math.inf
        self._saved_at = context.clock.now()
        self._failure: Outcome | None = None
        self._slowest_s = self._slowest_at = 0.0
        """Of the recent steps. A step's leases and orders are that old as they leave."""

    def receive(self, worker: str, messages: list[ToBreeder]) -> None:
        self._messages += [(worker, message) for message in messages]
        for message in messages:
            if isinstance(message, Report):
                self.reported.set()
            if _is_pressing(message):
                self._asked.set()

    def left(self, worker: str, for_good: bool) -> None:
        self._left.append((worker, for_good))
        self._asked.set()

    def progress_is_due(self) -> bool:
        now = self._context.clock.now()
        if now < self._progress_at + self._context.pace.notes_s:
            return False
        self._progress_at = now
        return True

    async def serve(self) -> None:
        while True:
            await self._asked.wait()
            began_at = self._context.clock.now()
            await self.step()
            await asyncio.sleep(max(0, began_at + _STEP_S - self._context.clock.now()))

    async def consult(self) -> None:
        """Pass on the planner's advice as it comes. It may end the campaign, so the log is read."""
        while True:
            await self._briefed.wait()
            self._briefed.clear()
            advice = self._advice = await self._stepper.advice()
            if advice.error:
                self._failure = Outcome(error=advice.error)
            self._asked.set()
            if advice.error or advice.is_settled:
                self.wants_results.set()
                self.reported.set()

    async def step(
        self,
        results: bytes = b"",
        *,
        wants_progress: bool = False,
        wants_handover: bool = False,
        wants_cut: bool = False,
        segment: tuple[bytes, bytes] | None = None,
        resumes: bool = False,
        earlier: EarlierPart | None = None,
        proposals: Sequence[Proposal] = (),
    ) -> Outcome:
        async with self._turn:
            self._asked.clear()
            step = Step(
                now=self._context.clock.now(),
                budget=self.control.budget,
                limits_budget=self.control.limits_budget,
                is_capped=self.control.is_capped,
                version=self.control.version,
                results=results,
                messages=self._messages,
                left=self._left,
                lag_s=self._context.workers.lag_s + self._slowest_s,
                stumbled=sorted(self.stumbled),
                caught_up=self.caught_up,
                wants_progress=wants_progress,
                wants_handover=wants_handover,
                wants_cut=wants_cut,
                segment=segment,
                resumes=resumes,
                winds_down=self.winds_down or self.has_wound_down,
                earlier=earlier,
                proposals=list(proposals),
                advice=self._advice,
            )
            self._advice = None
            self._messages, self._left, self.stumbled = [], [], set()
            outcome = self._failure or await self._stepper(step)
            if outcome.brief:
                self._stepper.brief(outcome.brief)
                self._briefed.set()
            self._note_pace(step.now)
            self.has_wound_down |= step.winds_down and not outcome.has_leases
            self.put_offs.add(outcome.put_off_lines, outcome.put_off_reports)
            self.rekeyed += outcome.rekeyed.items()
            if outcome.error:
                self._failure = replace(outcome, put_off_lines=[], put_off_reports=[], cut=b"")
        (self.wants_earlier.set if outcome.wants_earlier else self.wants_earlier.clear)()
        for worker, encoded in outcome.encoded:
            self._context.workers.send(worker, cast(Tasks, Raw(encoded)))
        for worker, answer in outcome.answers:
            self._context.workers.send(worker, answer)
        for worker, leases in outcome.revoked.items():
            self._context.workers.send(worker, Revoke(leases, self._campaign))
        for worker, leases in outcome.placed.items():
            self._context.workers.send(worker, Placed(self._campaign, leases))
        for worker, order in outcome.orders:
            self._context.workers.send(worker, order)
        if outcome.has_more:
            self._asked.set()
        elif outcome.is_short:
            self.ran_short.set()
            if outcome.awaits_results:
                self.wants_results.set()
        if results or outcome.stopped_because:
            self._saved_at = step.now
        if outcome.progress and step.now > self._saved_at + _WAITING_S:
            return replace(outcome, progress=replace(outcome.progress, waiting=self._why(outcome)))
        return outcome

    def _note_pace(self, began_at: float) -> None:
        now = self._context.clock.now()
        if now - began_at >= self._slowest_s or now > self._slowest_at + TERM_S:
            self._slowest_s, self._slowest_at = now - began_at, now

    def _why(self, outcome: Outcome) -> str:
        if self._context.clock.give_way_s:
            return "waiting for the servers, which are overloaded"
        return TASKS_ARE_OUT if outcome.is_short else ALL_BUSY


def _is_pressing(message: ToBreeder) -> bool:
    """Whether it calls for a step. The others wait for the next."""
    if isinstance(message, Ask):
        return not message.is_renewal
    if isinstance(message, Report):
        return message.limit == DROPPED
    return isinstance(message, Proposed) or message.are_ready
