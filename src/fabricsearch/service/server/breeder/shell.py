"""The input and output of a campaign's owner, from its search to its repacking."""

import asyncio
import contextlib
import logging
import math

from msgspec.structs import replace

from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.common.timing import wait
from fabricsearch.service.common.versions import UPGRADE, is_outdated, refusal
from fabricsearch.service.common.wall_clock import timestamp
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import (
    Control,
    Header,
    Progress,
    changed,
    decode,
    encode,
    unchanged,
)
from fabricsearch.service.log.writes import PAUSE_S, until_answered
from fabricsearch.service.server.breeder.bookmark import Bookmark, brought_up_to_date
from fabricsearch.service.server.breeder.compactor import LogCompactor
from fabricsearch.service.server.breeder.driver import Driver
from fabricsearch.service.server.breeder.feed import Feed
from fabricsearch.service.server.breeder.put_off_log import PutOffLog
from fabricsearch.service.server.breeder.segments import Segments
from fabricsearch.service.server.breeder.steps import Breeders, Outcome, Start
from fabricsearch.service.server.breeder.teller import Teller
from fabricsearch.service.server.reader.view import View, Views, read_header
from fabricsearch.service.server.reuse.marks import mark_named
from fabricsearch.service.server.reuse.own import move_names, note_searched, read_proposals
from fabricsearch.service.server.reuse.seeds import read_seeds
from fabricsearch.service.wire.protocol import Ask, Tasks, ToBreeder
from fabricsearch.store.base import Guard, Span, Transaction, Unavailable

log = logging.getLogger(__name__)

BOOKMARKED_RESULTS = 2000
"""A shorter log is read about as soon as a bookmark is."""
_BOOKMARK_S = 2.0
_GIVE_WAY_S = 3.0
"""After a node's death, partitions read their lanes too, and nothing is saved until they have."""
_QUIET_S = 0.25
_IDLE_NOTES_S = 10.0
"""How often notes are written if only the time has changed."""
_LOST = "the process of its search died or was stuck, and a new one is reading its results"
_READING = "a new process of its search is reading its results"
_SILENT_S = 2.0
"""A breeder that reads for longer says so. It may die with its server, and never catch up."""


class BreederShell:
    """Runs one epoch of a campaign's ownership. Every write is guarded by `fence`."""

    def __init__(
        self,
        context: Context,
        campaign: str,
        epoch: int,
        fence: Guard,
        breeders: Breeders,
        views: Views,
    ) -> None:
        self._context = context
        self._store = context.store
        self._campaign = campaign
        self._epoch = epoch
        self._fence = fence
        self._breeders = breeders
        self._views = views
        self._progress_key = layout.named(layout.PROGRESS, campaign)
        self._progress = Progress()
        self._inherited = Progress()
        self._began_at = 0.0
        self._searched: set[str] = set()
        self._driver: Driver | None = None
        self._early_asks: dict[str, Ask] = {}
        """By worker: those that wait for a driver."""
        self._noting: asyncio.Task[None] | None = None
        """Writes the notes, so that the search need not wait for its next results meanwhile."""
        self._bookmarked_at = -math.inf
        self._has_had_its_turn = False
        self._ending_in_doubt = 0
        """The version of the control record that a commit of `done` may yet replace."""

    def receive(self, worker: str, messages: list[ToBreeder]) -> None:
        if self._driver:
            self._driver.receive(worker, messages)
            return
        for ask in messages:
            if isinstance(ask, Ask):
                self._early_asks[worker] = replace(ask, is_patient=True, is_renewal=False)
                if not ask.is_patient:
                    self._context.workers.send(worker, Tasks(self._campaign, "", ask.ask, {}))

    def left(self, worker: str, for_good: bool) -> None:
        self._early_asks.pop(worker, None)
        if self._driver:
            self._driver.left(worker, for_good)

    def stumbled(self, worker: str) -> None:
        if self._driver:
            self._driver.stumbled.add(worker)

    @property
    def is_reading(self) -> bool:
        """Whether its search has yet to catch up with the log."""
        return bool(self._driver and not self._driver.caught_up)

    @property
    def has_wound_down(self) -> bool:
        """Then the campaign needs a new epoch."""
        return bool(self._driver and self._driver.has_wound_down)

    def wind_down(self, is_wanted: bool) -> None:
        """Never while it reads, or a long log might be handed on for ever."""
        if self._driver:
            self._driver.winds_down = is_wanted and self._driver.caught_up

    async def run(self) -> None:
        """Returns when the campaign needs no owner, or has been deleted."""
        with contextlib.suppress(NotFound):
            while not await until_answered(self._take_a_turn):
                await asyncio.sleep(PAUSE_S)

    async def _take_a_turn(self) -> bool:
        header = await read_header(self._store, self._campaign)
        with contextlib.ExitStack() as ending:
            return await self._own(header, ending)

    async def _own(self, header: Header, ending: contextlib.ExitStack) -> bool:
        campaign = self._campaign
        keys = [layout.named(layout.CONTROLS, campaign), self._progress_key]
        keys += [layout.campaign_input(campaign), layout.bookmark(campaign)]
        controls, progress, inputs, bookmarks = (await self._store.read(*map(Span, keys))).spans
        if not controls:
            return True
        self._progress = decode(progress[0], Progress) if progress else Progress()
        control = decode(controls[0], Control)
        if control.state == "running" and is_outdated(header.simulators):
            await self._end_outdated(header, control, unchanged(keys[0], controls))
            return False
        segments = Segments(self._context, campaign, self._fence)
        resumes = control.state == "running" and not self._progress.inheritance
        if resumes := resumes and await segments.exist():
            view = self._views.plain(campaign, header)  # Its readers would open one anyway.
        else:
            view = self._views.new(campaign, header, is_indexed=True)
        ending.callback(self._views.withdraw, view)
        compactor = LogCompactor(self._store, view, self._fence)
        if control.state == "running":
            run = f"{self._epoch}.{control.version}"  # One epoch may see a campaign resume.
            bookmark = (
                None if resumes else await brought_up_to_date(self._store, campaign, bookmarks)
            )
            if not inputs:
                raise Damaged(f"{keys[2]!r} is missing")
            text = decode(inputs[0], bytes)
            sha256 = self._progress.seeds
            seeds = await read_seeds(self._store, campaign, sha256) if sha256 else []
            start = Start(campaign, header.team, run, text, bookmark, seeds)
            start = replace(start, reuse=self._progress.reuse or "")
            start = replace(start, reuse_in_full=self._progress.reuse_in_full)
            start = replace(start, inheritance=self._progress.inheritance)
            self._began_at = self._context.clock.now()
            start = replace(start, limits_used=self._progress.limits_used)
            start = replace(start, tried=self._progress.tried)
            if trust := self._progress.trust:
                start = replace(start, left_out=trust.left_out)
            try:
                await self._breed(view, compactor, start, control, segments)
            except* (EOFError, ConnectionError):
                await self._note_until_caught_up(_LOST)
                raise
        await view.refresh()
        self._views.share(view)
        # Notes land unheard if their commit times out, or the campaign stops just then.
        stored = decode(view.notes[0], Progress) if view.notes else Progress()
        newest = max(self._progress, stored, key=lambda notes: notes.as_of)
        self._progress = replace(newest, meanwhile=None)
        as_read = unchanged(self._progress_key, view.notes)
        if view.control.state == "running" or not view.index:
            return False
        ended = view.control_guard
        await mark_named(self._store, view, self._views, [self._fence])
        may_repack = await self._wait_to_repack(view, compactor, ended)
        return may_repack and await compactor.put_away(self._progress, as_read)

    async def _wait_to_repack(self, view: View, compactor: LogCompactor, control: Guard) -> bool:
        """Until its turn, or until someone archives it. False if it changes meanwhile."""
        context, is_summarised = self._context, False
        while not (
            self._has_had_its_turn
            or self._campaign in context.queue.awaited
            or context.room.take_a_turn_to_repack(view.tally.saved(), context.clock.now())
        ):
            if not is_summarised:
                if not (summarised := await compactor.summarise(control)):
                    return False
                control, is_summarised = summarised, True
            await asyncio.sleep(_QUIET_S)
            [found] = (await self._store.read(Span(control.key))).spans
            if unchanged(control.key, found) != control:
                return False
        self._has_had_its_turn = True
        return view.control_guard == control

    async def _note_slow_reading(self) -> None:
        await asyncio.sleep(_SILENT_S)
        self._progress = replace(self._progress, meanwhile=_READING)  # So the next notes differ.
        await self._note_until_caught_up(_READING)

    async def _note_until_caught_up(self, message: str) -> None:
        with contextlib.suppress(Unavailable):
            revision, [found] = await self._store.read(Span(self._progress_key))
            progress = decode(found[0], Progress) if found else Progress()
            notes = replace(progress, meanwhile=message, screens_per_s=None, as_of=revision)
            guards = [self._fence, unchanged(self._progress_key, found)]
            await self._store.commit(Transaction(guards, [(self._progress_key, encode(notes))]))

    async def _end_outdated(self, header: Header, control: Control, guard: Guard) -> None:
        why = refusal(self._campaign, header.simulators)
        ended = changed(control, state="failed", stopped_because=UPGRADE, finished_at=timestamp())
        notes = replace(self._progress, message=why, as_of=self._epoch)
        puts = [(guard.key, encode(ended)), (self._progress_key, encode(notes))]
        await self._store.commit(Transaction([self._fence, guard], puts))

    async def _breed(
        self,
        view: View,
        compactor: LogCompactor,
        start: Start,
        control: Control,
        segments: Segments,
    ) -> None:
        """Returns when the campaign has stopped, even if it has been resumed since."""
        put_offs = PutOffLog(self._context, self._campaign, self._fence)
        start = replace(start, put_offs=await put_offs.read())
        self._inherited = self._progress
        async with self._breeders(start) as stepper, asyncio.TaskGroup() as group:
            self._driver = driver = Driver(
                self._context, self._campaign, control, stepper, put_offs
            )
            while self._early_asks:
                worker, ask = self._early_asks.popitem()
                driver.receive(worker, [ask])
            helpers = [group.create_task(driver.serve()), group.create_task(compactor.tidy())]
            helpers += group.create_task(put_offs.run()), group.create_task(driver.consult())
            helpers.append(group.create_task(segments.write(stepper)))
            if start.inheritance:
                feed = Feed(self._store, self._campaign, self._fence, start.inheritance, driver)
                helpers.append(group.create_task(feed.run()))
            if self._progress.counts and self._progress.meanwhile != _LOST:
                self._noting = group.create_task(self._note_slow_reading())
            try:
                teller = Teller(view, driver, segments)
                if not view.index:
                    await teller.load()
                elif start.bookmark:
                    await wait(driver.ran_short, _GIVE_WAY_S)
                while True:
                    next_at = self._context.clock.now() + self._context.pace.follow_s
                    if not await until_answered(
                        lambda: self._follow(view, compactor, driver, teller, group)
                    ):
                        break
                    clock = self._context.clock
                    await asyncio.sleep(max(next_at - clock.now(), clock.give_way_s))
                    await wait(driver.wants_results, self._context.pace.bulk_s)
                    await wait(driver.reported, _QUIET_S)
            except NotFound:
                pass
            finally:
                self._driver = view.untold = None
                self._stop_noting()
                for helper in helpers:
                    helper.cancel()
        await until_answered(put_offs.flush)

    async def _follow(
        self,
        view: View,
        compactor: LogCompactor,
        driver: Driver,
        teller: Teller,
        group: asyncio.TaskGroup,
    ) -> bool:
        """Tell the search what is new. Whether the campaign has kept running."""
        if driver.caught_up:
            await view.refresh.at_low_priority()
        else:
            await teller.catch_up()
            self._stop_noting()
            log.info("campaign %s has caught up, at %d screens", self._campaign, view.tally.spent)
        page = await teller.last_page()
        control, guards = view.cursor.control, view.cursor.nothing_newer()
        if control.state != "running" or control.resumed > driver.control.resumed:
            return False
        if guards and control.version != self._ending_in_doubt:
            compactor.told_to = [mark.next_sequence for mark in view.tally.marks]
        driver.caught_up, driver.control = True, control
        self._views.share(view)
        ending = changed(control, final_position=view.tally.position)
        is_due = (not self._noting or self._noting.done()) and driver.progress_is_due()
        bookmark = self._next_bookmark(view) if is_due and guards else None
        outcome = await teller.tell(page, wants_progress=is_due, wants_handover=bool(bookmark))
        while driver.rekeyed:
            if not await move_names(self._store, self._campaign, self._fence, *driver.rekeyed[0]):
                return True
            driver.rekeyed.popleft()
        for key in sorted(outcome.searched.keys() - self._searched):
            genome = outcome.searched[key]
            if await note_searched(self._store, self._campaign, key, genome, self._fence):
                self._searched.add(key)
        if outcome.stopped_because:
            proposals = await read_proposals(self._store, self._campaign)
            outcome = await driver.step(proposals=proposals) if proposals else outcome
        if outcome.error or outcome.stopped_because:
            self._stop_noting()
            if not (guards and await driver.put_offs.flush()):
                return True
            await mark_named(self._store, view, self._views, [self._fence])
            return not await self._finish(view, outcome, ending, guards)
        if outcome.progress:
            bookmark = bookmark and replace(bookmark, handover=outcome.handover)
            self._noting = group.create_task(
                self._write_notes(view, outcome.progress, bookmark, driver.put_offs)
            )
        return True

    def _stop_noting(self) -> None:
        if self._noting:
            self._noting.cancel()

    def _next_bookmark(self, view: View) -> Bookmark | None:
        now = self._context.clock.now()
        if view.tally.saved() < BOOKMARKED_RESULTS or now < self._bookmarked_at + _BOOKMARK_S:
            return None
        if self._progress.inheritance:  # A successor would begin to search.
            return None
        self._bookmarked_at = now
        return Bookmark.at(view.tally)

    def _merged(self, view: View, progress: Progress) -> Progress:
        return replace(
            progress,
            counts=view.tally.counts(),
            reuse=progress.reuse or self._progress.reuse,
            reuse_in_full=progress.reuse_in_full or self._progress.reuse_in_full,
            seeds=self._progress.seeds,
            as_of=self._progress.as_of,
            started_at=self._progress.started_at or timestamp(),
            ran_s=round(self._inherited.ran_s + self._context.clock.now() - self._began_at, 3),
            limits_used=progress.limits_used or self._progress.limits_used,
            trust=progress.trust or self._progress.trust,
            tried=progress.tried or self._progress.tried,
            duplicates=self._inherited.duplicates + progress.duplicates,
            core_seconds=self._inherited.core_seconds
            | {
                use: round(self._inherited.core_seconds.get(use, 0) + seconds, 3)
                for use, seconds in progress.core_seconds.items()
            },
        )

    async def _write_notes(
        self, view: View, progress: Progress, bookmark: Bookmark | None, put_offs: PutOffLog
    ) -> None:
        """Only over the notes last read. A commit that lands late could unname a slow wiring."""
        progress = self._merged(view, progress)
        is_stale = progress.ran_s > self._progress.ran_s + _IDLE_NOTES_S
        if is_stale or replace(progress, ran_s=self._progress.ran_s) != self._progress:
            progress = replace(progress, as_of=view.cursor.revision)
            last = unchanged(self._progress_key, view.notes)
            puts = [(self._progress_key, encode(progress))]
            if bookmark:
                puts.append((layout.bookmark(self._campaign), encode(bookmark)))
            with contextlib.suppress(Unavailable):
                # The notes count the wirings that were put off, so their lines are stored first.
                has_more = progress.trust is not self._progress.trust
                if has_more and not await put_offs.flush():
                    return
                if await self._store.commit(Transaction([self._fence, last], puts)) is not None:
                    self._progress = progress

    async def _finish(
        self, view: View, outcome: Outcome, control: Control, guards: list[Guard]
    ) -> bool:
        """Write `done`, or a larger budget if the search is to carry on. Whether it has ended.

        The guards fail if the log holds something that the search was not told. They look for each
        lane's next batch, so none may be repacked while this could still land.
        """
        failure = Progress(message=outcome.error, inheritance=self._progress.inheritance)
        progress = self._merged(view, outcome.progress or failure)
        progress = replace(progress, as_of=view.cursor.revision)
        if (more := outcome.wants_more) and await self._context.room.takes_new_work():
            budget, added = control.budget + more, control.self_extended + more
            control = replace(control, budget=budget, self_extended=added, final_position=None)
        else:
            control = replace(
                control,
                state="failed" if outcome.error else "done",
                stopped_because=outcome.stopped_because,
                finished_at=timestamp(),
            )
        puts = [(guards[0].key, encode(control)), (self._progress_key, encode(progress))]
        self._progress = progress
        doubted, self._ending_in_doubt = self._ending_in_doubt, control.version - 1
        ending = Transaction([self._fence, *guards], puts)
        is_done = await self._store.commit(ending) is not None
        self._ending_in_doubt = doubted
        return is_done and control.state != "running"
