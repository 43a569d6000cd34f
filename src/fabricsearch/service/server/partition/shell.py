"""The input and output of a partition."""

import asyncio
from itertools import chain

import msgspec

from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.common.timing import TICK_S, wait
from fabricsearch.service.common.versions import is_outdated
from fabricsearch.service.log import layout
from fabricsearch.service.log.damage import note_damage
from fabricsearch.service.log.lane import Lane
from fabricsearch.service.log.records import Control, Header, Progress, decode, unchanged
from fabricsearch.service.log.writes import revision_of_first_write, until_answered
from fabricsearch.service.server.partition.machine import GRACE_S, Partition
from fabricsearch.service.server.partition.state import ControlGuard, Unchecked
from fabricsearch.service.wire.protocol import Busy, Submit, ToPartition
from fabricsearch.store.base import Guard, Overdue, Span, Transaction, Unavailable

_READ_BYTES = 2 * 2**20
"""Nothing is saved in a lane until it is read, and on a busy server each read takes long."""


class _Offer(msgspec.Struct):
    name: str


class _Input(msgspec.Struct):
    """This is all that a partition reads of a campaign's input."""

    offers: list[_Offer] = []


class PartitionShell:
    """Runs one epoch of a partition, which no other shell may ever run."""

    def __init__(self, context: Context, number: int, epoch: int) -> None:
        self._context = context
        opens_at, partitions = context.clock.now() + GRACE_S, context.settings.partitions
        self._machine = Partition(number, partitions, epoch, opens_at, context.counters)
        self._submitted = asyncio.Event()
        self._awaited = asyncio.Event()
        self._to_read = asyncio.Event()

    def receive(self, worker: str, messages: list[ToPartition], token: Guard | None) -> None:
        now, receive = self._context.clock.now(), self._machine.receive
        self._machine.terms.lag_s = self._context.workers.lag_s
        for message in messages:
            receive(worker, message, now, token)
        if can_wait := {each.can_wait for each in messages if isinstance(each, Submit)}:
            self._submitted.set()
            if not all(can_wait):
                self._awaited.set()
        self._flush()

    def left(self, worker: str) -> None:
        self._machine.terms.left(worker, self._context.clock.now())

    async def run(self) -> None:
        """Returns when another epoch has begun."""
        async with asyncio.TaskGroup() as group:
            upkeep = group.create_task(self._keep_up())
            while await self._commit_next():
                pass
            upkeep.cancel()

    def _flush(self) -> None:
        machine = self._machine
        for worker, answer in machine.answers:
            self._context.workers.send(worker, answer)
        machine.answers.clear()
        if machine.to_read or machine.to_check:
            self._to_read.set()

    async def _keep_up(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                await wait(self._to_read, TICK_S)
                self._machine.tick(self._context.clock.now())
                while self._machine.to_read:
                    group.create_task(self._read(*self._machine.to_read.pop()))
                while self._machine.to_check:
                    group.create_task(self._check(self._machine.to_check.pop()))
                self._flush()

    async def _read(self, campaign: str, with_lane: bool) -> None:
        control = None
        try:
            control = await until_answered(lambda: self._read_control(campaign, with_lane))
            if with_lane and control:
                lane = Lane(campaign, self._machine.lane_of(campaign), read_bytes=_READ_BYTES)
                await until_answered(lambda: self._read_lane(lane))
        except Damaged as error:
            guards = [control.guard] if control else []  # Archiving may have left the gap.
            await note_damage(self._context.store, campaign, error, *guards)
            control = None
        self._machine.control_read(campaign, control, self._context.clock.now())
        self._submitted.set()
        self._awaited.set()
        self._flush()

    async def _check(self, result: Unchecked) -> None:
        try:
            [found] = (await self._context.store.read(Span(result.key))).spans
        except Unavailable:
            self._context.workers.send(result.worker, Busy(result.submit.attempt))
        else:
            self._machine.checked(result, result.admits(found), self._context.clock.now())
            self._submitted.set()
            self._awaited.set()
            self._flush()

    async def _read_control(self, campaign: str, is_first: bool) -> ControlGuard | None:
        kinds = layout.CONTROLS, layout.HEADERS, layout.PROGRESS
        keys = [layout.named(kind, campaign) for kind in kinds]
        keys += [layout.campaign_input(campaign)] * is_first
        controls, headers, notes, *inputs = (await self._context.store.read(*map(Span, keys))).spans
        header = decode(headers[0], Header) if controls and headers else None
        lanes = layout.lanes_for(self._context.settings.partitions)
        if not header or is_outdated(header.simulators) or header.partitions != lanes:
            return None
        control, guard = decode(controls[0], Control), Guard(controls[0].key, controls[0].value)
        if control.state != "running" and notes and decode(notes[0], Progress).damage:
            return None
        for entry in chain(*inputs):
            offers = msgspec.json.decode(decode(entry, bytes), type=_Input).offers
            self._machine.offers_read(campaign, [offer.name for offer in offers])
        return ControlGuard(control, guard)

    async def _read_lane(self, lane: Lane) -> None:
        async for landed in lane.read_on(self._context.store):
            self._machine.lane_read(lane.campaign, landed)

    async def _commit_next(self) -> bool:
        """Whether the partition is still ours."""
        await self._context.room.until_results_fit()
        transaction = self._machine.begin_commit()
        if transaction is None:
            await wait(self._submitted, 1)
            return True
        self._awaited.clear()
        loop, counters = asyncio.get_running_loop(), self._context.counters
        began = loop.time()
        ours = await until_answered(lambda: self._commit(transaction))
        self._flush()
        counters.commits += 1
        counters.commit_seconds += loop.time() - began
        if not self._machine.has_backlog:
            await asyncio.sleep(began + self._context.pace.commit_s - loop.time())
            await wait(self._awaited, began + self._context.pace.bulk_s - loop.time())
        return ours

    async def _commit(self, transaction: Transaction) -> bool:
        try:
            position = await self._context.store.commit(transaction)
        except Overdue:
            if not (position := await revision_of_first_write(self._context.store, transaction)):
                raise
        if position is None:
            key, next_head = transaction.puts[0]
            tokens = self._machine.tokens
            doubted = [each for each in transaction.guards if each.value is None or each in tokens]
            spans = (Span(guard.key) for guard in doubted)
            [head], *found = (await self._context.store.read(Span(key), *spans)).spans
            if head.value == transaction.guards[0].value:
                failed = {
                    g for g, now in zip(doubted, found, strict=True) if g != unchanged(g.key, now)
                }
                self._machine.refused(failed & tokens)
                return failed <= tokens  # Or a batch's key is taken: a new epoch reads the lanes.
            if head.value != next_head:
                return False
            position = head.revision  # An earlier try landed.
        self._machine.committed(position)
        return True
