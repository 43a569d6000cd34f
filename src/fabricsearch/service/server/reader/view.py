"""A campaign's tally, kept up with its log."""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable, Sequence
from functools import partial

from fabricsearch.decision.orders import Orders
from fabricsearch.service.common.aside import Aside, in_a_thread
from fabricsearch.service.common.errors import TRANSIENT, Damaged, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import read_blob
from fabricsearch.service.log.cursor import Archived, Cursor, Page
from fabricsearch.service.log.records import Control, Header, decode, encode
from fabricsearch.service.log.summaries import Draft, write_draft
from fabricsearch.service.log.writes import landed
from fabricsearch.service.server.reader.coalesced import Coalesced
from fabricsearch.service.server.reader.contenders import Weigher
from fabricsearch.service.server.reader.index import Index, Wanted, find_all_in_store
from fabricsearch.service.server.reader.milestones import milestone_before, milestone_of
from fabricsearch.service.server.reader.payable import Scored, Shown, contenders_among, front_among
from fabricsearch.service.server.reader.prefix import Prefix, Prefixes
from fabricsearch.service.server.reader.tally import Tally
from fabricsearch.simulate.result import SCORED_STAGES, SCREENS, Stage
from fabricsearch.store.base import Entry, Guard, Span, Store, Transaction
from fabricsearch.store.tasks import begin

log = logging.getLogger(__name__)

_PLAIN_VIEWS = 64
_INDEXED_VIEWS = 16
_RECENT_S = 1.0
_SHORT_LOG = 5000
"""Its upkeep takes less time than a child process takes to start."""
_FAR_BEHIND = 75_000
"""A view that lacks more results goes on from the newest checkpoint, as a new one would."""
_LATELY_S = 30.0
_CROWD_S = 0.1
"""Two reads so close together are worth following a log for. One who polls is not."""


class View:
    """After `refresh`, the tally covers everything that was saved before the call.

    With an index it reads the whole log. Without, it starts from a stored tally if there is one.
    """

    def __init__(
        self,
        store: Store,
        campaign: str,
        header: Header,
        index: Index | None = None,
        aside: Aside = in_a_thread,
    ) -> None:
        self.campaign = campaign
        self.header = header
        self.index = index
        self.tally = Tally.empty(header.partitions)
        self.cursor = Cursor(store, campaign, self.tally.marks, passed=0)
        self.refresh = Coalesced(self._refresh)
        self.control: Control
        self.control_guard: Guard
        self.notes: list[Entry] = []
        """The breeder's progress notes, if there were any at the last refresh."""
        self.untold: deque[Page] | None = None
        """If set, each new page is left here, whoever refreshed."""
        self.current_at_s = -math.inf
        """When the last complete refresh began."""
        self.wanted_at_s = -math.inf
        self._store, self._aside = store, aside
        self._summary: str | None = None
        self._prefixes = Prefixes(Prefix())
        """Since the summary that it started from."""
        self._earlier = Prefixes(Prefix())
        """Those of the stretch before the summary that was read last."""
        self._earlier_span, self._reading_earlier = range(0), asyncio.Lock()
        self._weighers = {stage: Weigher(store, campaign, stage) for stage in SCORED_STAGES}
        self.shown = defaultdict[tuple[str, Stage], Shown](Shown)
        """For each stage's `front` and its `contenders`, once orders overrule prices."""
        self._scored = self._nothing_scored()

    @property
    def aside(self) -> Aside:
        """Where to work on its log."""
        return self._aside if self.tally.saved() > _SHORT_LOG else in_a_thread

    async def follow(self) -> AsyncGenerator[None, None]:
        """A refresh that pauses after each page, for a view that nobody else has."""
        async for page in self.cursor.catch_up():
            for scored in self._scored.values():
                scored.follow(page, after=self.tally.position)
            self._prefixes.extend(self.tally.add(page))
            if self.index:
                self.index.add(page)
            if self.untold is not None:
                self.untold.append(page)
            yield
        self.control, self.control_guard = self.cursor.control, self.cursor.control_guard
        self.notes = self.cursor.notes

    async def nothing_newer(self) -> list[Guard]:
        """Tally all that has been read. Returns guards that hold while the log ends there."""
        while (guards := self.cursor.nothing_newer()) is None:
            await self.refresh()
        return guards

    async def prefix_at(self, position: int) -> Prefix | None:
        """That of the tallied results up to a position. None if it went with an archived log."""
        if self.tally.prefix is None:
            return None
        return self._prefixes.at(position) or await self._earlier_prefix(position)

    async def payable_front(self, stage: Stage, tally: Tally, orders: Orders) -> list[bytes]:
        """The saved lines of the front of its tally, or of a past one, under those orders.

        Once the log has gone, only the archive's own front is kept: any other raises Archived.
        An archive from before 0.9.0 may lack some that belong there.
        """
        part = tally.stages[stage]
        if part.payable_of == (stamp := (part.saved, orders.position)):
            return part.payable_lines
        try:
            lines = await self._scored[stage].front(orders, tally.position)
        except Archived:
            await self.refresh()  # Only the archive's tally has those that orders brought back.
            last = self.tally.stages[stage]
            if (last.saved, self.tally.overruling(self.tally.position).position) != stamp:
                raise
            lines = front_among(last.kept(), orders)
        part.payable_lines, part.payable_of = lines, stamp
        return lines

    async def contenders(self, stage: Stage) -> list[bytes]:
        """Those that could be the pick. Empty if a release that kept none has archived them."""
        orders = self.tally.overruling(self.tally.position)
        if orders.by_key and stage in self._weighers:
            return await self._payable_contenders(stage, orders)
        if stage in self._weighers and not self.control.archived:
            try:
                await self._weighers[stage].catch_up(tally := self.tally, self.aside)
                return tally.stages[stage].contenders
            except Archived:
                await self.refresh()
        part = self.tally.stages[stage]
        if stage not in self._weighers or part.weighed_to < self.tally.searched_to:
            return []
        await self._weighers[stage].add_marked(self.tally, self.aside)
        return part.contenders

    async def _payable_contenders(self, stage: Stage, orders: Orders) -> list[bytes]:
        part, upto = self.tally.stages[stage], self.tally.position
        if part.contenders_of == (stamp := (part.saved, orders.position)):
            return part.contenders
        kept, campaign = part.kept(), begin(self._weighers[stage].question())
        try:
            scored = await self._scored[stage].lines(upto)
        except Archived:
            await self.refresh()
            if self.tally.stages[stage] is not part:  # It was archived meanwhile.
                return await self.contenders(stage)
            if part.weighed_to < self.tally.searched_to:
                return []
            scored = kept
        lines = await self.aside(contenders_among, scored, orders, await campaign)
        if stamp > (part.contenders_of or (0, 0)):  # A later request may have been quicker.
            part.contenders, part.contenders_of, part.weighed_to = lines, stamp, upto
            part.contender_rows, part.weighed_by = b"", ""
        return lines

    async def write_last_summary(self, guards: Sequence[Guard]) -> Draft | None:
        """One that can outlive the log. The campaign has ended."""
        await self.nothing_newer()
        await self._weigh()
        with contextlib.suppress(Damaged):
            for stage in SCORED_STAGES:
                if (orders := self.tally.overruling(self.tally.position)).by_key:
                    await self.payable_front(stage, self.tally, orders)
            await self._keep_first_finds()
        return await self.write_summary(guards)

    async def write_checkpoint(self, guards: Sequence[Guard]) -> Draft | None:
        """A summary of a running campaign, and a milestone, which stays when that is replaced."""
        if not self.tally.overruling(self.tally.position).by_key:  # Or the next order undoes it.
            await self._weigh()
        data = encode(tally := await self._settled_tally())
        milestone = await milestone_of(self.campaign, tally)
        if draft := await write_draft(self._store, self.campaign, guards, data):
            for put in milestone:
                if not await landed(self._store, Transaction(draft.guards, [put])):
                    return None
        return draft

    async def _weigh(self) -> None:
        for outcome in await asyncio.gather(
            *map(self.contenders, SCORED_STAGES), return_exceptions=True
        ):
            if isinstance(outcome, TRANSIENT) or not isinstance(outcome, Exception | list):
                raise outcome
            if isinstance(outcome, Exception):  # Its fronts are worth keeping alone.
                log.warning("campaign %s keeps no contenders: %r", self.campaign, outcome)

    async def _keep_first_finds(self) -> None:
        """Only those show that a wiring which a user has had scored is the search's too."""
        stages = self.tally.stages
        own = self.tally.own_found_earlier()
        wanted = [  # An earlier summary or an interrupted request may have found some.
            Wanted.key(stage, key)
            for stage in SCREENS
            for key in sorted(own - self.tally.first_finds([stage]))
        ]
        if self.index:  # Its owner has yet to store it.
            for each in wanted:
                if line := await self.index.find_known(each):
                    stages[each.stage].found_first.append(line)
        else:
            async for stage, line in find_all_in_store(self._store, self.campaign, wanted):
                stages[stage].found_first.append(line)

    async def write_summary(self, guards: Sequence[Guard]) -> Draft | None:
        """Store the tally, unless a guard fails."""
        data = encode(await self._settled_tally())
        return await write_draft(self._store, self.campaign, guards, data)

    async def _settled_tally(self) -> Tally:
        await self.nothing_newer()
        for stage in self.tally.stages.values():
            stage.settle()
        return self.tally

    async def _refresh(self) -> None:
        began_s = time.monotonic()
        if not (self.cursor.revision or self.index):
            # A checkpoint may just have been replaced. The log can stand in for any summary.
            with contextlib.suppress(NotFound, Damaged):
                await self._start_from(await self._newest_summary())
        try:
            if not await self._read_on_if_near():
                await self._skip_ahead()
                await self._read_on()
        except Archived:
            self._scored = self._nothing_scored()  # Every server then knows the same.
            await self._start_from(self.cursor.control.summary)
            self.cursor.is_past_summary = True
            await self._read_on()
        self.current_at_s = began_s

    def _nothing_scored(self) -> dict[Stage, Scored]:
        source = self._store, self.campaign, self.header.partitions
        return {stage: Scored(*source, stage) for stage in SCORED_STAGES}

    async def _read_on(self) -> None:
        async for _ in self.follow():
            pass

    async def _read_on_if_near(self) -> bool:
        """Return whether it has caught up. One that must see every page always does."""
        async with contextlib.aclosing(self.follow()) as pages:
            async for _ in pages:
                if self._may_skip and self.cursor.noted() > self.tally.saved() + _FAR_BEHIND:
                    return False
        return True

    @property
    def _may_skip(self) -> bool:
        return not self.index and self.untold is None

    async def _skip_ahead(self) -> None:
        with contextlib.suppress(NotFound, Damaged):
            if (summary := await self._newest_summary()) and summary != self._summary:
                tally = await self._tally_in(summary)
                if self._may_skip and tally.position > self.tally.position:
                    self._adopt(summary, tally)

    async def _newest_summary(self) -> str | None:
        keys = layout.named(layout.CONTROLS, self.campaign), layout.checkpoint(self.campaign)
        controls, checkpoints = (await self._store.read(*map(Span, keys))).spans
        if checkpoints:
            return decode(checkpoints[0], str)
        return decode(controls[0], Control).summary if controls else None

    async def _start_from(self, summary: str | None) -> None:
        if summary is not None and summary != self._summary:
            self._adopt(summary, await self._tally_in(summary))

    async def _tally_in(self, summary: str) -> Tally:
        data = await read_blob(self._store, self.campaign, summary)
        tally = decode(Entry(summary.encode(), data, 0), Tally)
        with contextlib.suppress(Damaged):  # Its fronts are worth keeping alone.
            tally.prefix = tally.prefix or await self._earlier_prefix(tally.position)
        return tally

    def _adopt(self, summary: str, tally: Tally) -> None:
        self.tally, self._prefixes = tally, Prefixes(tally.prefix or Prefix())
        self.cursor = Cursor(self._store, self.campaign, tally.marks, tally.saved())
        self._summary = summary
        for weigher in self._weighers.values():
            weigher.start_at(tally)

    async def _earlier_prefix(self, position: int) -> Prefix | None:
        """A summary holds only its own, so the log is read from the milestone before."""
        async with self._reading_earlier:
            if position not in self._earlier_span:
                try:
                    await self._read_earlier(position)
                except Archived:
                    return None
            return self._earlier.at(position)

    async def _read_earlier(self, position: int) -> None:
        start = await milestone_before(self._store, self.campaign, position)
        marks, passed, first = start or (Tally.empty(self.header.partitions).marks, 0, Prefix())
        cursor = Cursor(self._store, self.campaign, marks, passed)
        earlier, prefix = Prefixes(first), first
        async with contextlib.aclosing(cursor.catch_up()) as pages:
            async for page in pages:
                earlier.extend(steps := prefix.steps(page.rows))
                if position <= (prefix := steps[-1]).position < self.tally.position:
                    break
        self._earlier, self._earlier_span = earlier, range(first.position, prefix.position + 1)


class Views:
    """A server's views. Readers use a breeder's own, so that the log is followed only once."""

    def __init__(self, store: Store, aside: Aside = in_a_thread) -> None:
        self._store, self._aside = store, aside
        self._shared: dict[str, View] = {}
        self._indexed: dict[str, View] = {}
        self._plain: dict[str, View] = {}

    def held(self, campaign: str) -> View | None:
        """The best that there is already."""
        return self._shared.get(campaign) or self._plain.get(campaign)

    def is_following(self, campaign: str) -> bool:
        """Whether a refresh would have little to read."""
        view = self.held(campaign)
        return view is not None and time.monotonic() < view.current_at_s + _RECENT_S

    def was_running_lately(self, campaign: str) -> bool:
        """On a slow store a refresh takes so long that no view counts as following."""
        view = self.held(campaign)
        if view is None or time.monotonic() > view.current_at_s + _LATELY_S:
            return False
        return view.control.state == "running"

    def note_a_reader(self, campaign: str, header: Header) -> None:
        """Another server answered it. If they come often, catch up, to answer the next ones."""
        view, now_s = self.of(campaign, header), time.monotonic()
        if now_s < view.wanted_at_s + _CROWD_S:
            view.refresh.begin()
        view.wanted_at_s = now_s

    def index_held(self, campaign: str) -> Index | None:
        view = self._shared_with_index(campaign) or self._indexed.get(campaign)
        return view.index if view else None

    def new(self, campaign: str, header: Header, is_indexed: bool = False) -> View:
        """One that nobody else has."""
        index = Index(self._store, campaign) if is_indexed else None
        return View(self._store, campaign, header, index, self._aside)

    def of(self, campaign: str, header: Header) -> View:
        return self._shared.get(campaign) or self.plain(campaign, header)

    def plain(self, campaign: str, header: Header) -> View:
        """Return the view that readers have while no breeder shares its own. It has no index."""
        return _kept(self._plain, _PLAIN_VIEWS, campaign, partial(self.new, campaign, header))

    async def fresh_index(self, campaign: str, header: Header) -> Index:
        """Return an index of all that was saved before the call.

        A breeder's view loses its index when it is withdrawn, which may be during the refresh.
        """
        new = partial(self.new, campaign, header, is_indexed=True)
        while True:
            shared = self._shared_with_index(campaign)
            view = shared or _kept(self._indexed, _INDEXED_VIEWS, campaign, new)
            await view.refresh()
            if view.index:
                return view.index

    def share(self, view: View) -> None:
        """Offer a view to all readers. It must have caught up."""
        self._shared[view.campaign] = view
        self._plain.pop(view.campaign, None)
        if view.index:
            self._indexed.pop(view.campaign, None)

    def withdraw(self, view: View) -> None:
        """Readers keep it, since a campaign is read most just after its end."""
        if self._shared.get(view.campaign) is view:
            del self._shared[view.campaign]
            view.index = None
            _kept(self._plain, _PLAIN_VIEWS, view.campaign, lambda: view)

    def _shared_with_index(self, campaign: str) -> View | None:
        view = self._shared.get(campaign)
        return view if view and view.index else None


def _kept(views: dict[str, View], most: int, campaign: str, new: Callable[[], View]) -> View:
    """Those used least recently make room."""
    view = views[campaign] = views.pop(campaign) if campaign in views else new()
    if len(views) > most:
        del views[next(iter(views))]
    return view


async def read_header(store: Store, campaign: str) -> Header:
    [entries] = (await store.read(Span(layout.named(layout.HEADERS, campaign)))).spans
    if not entries:
        raise NotFound(f"there is no campaign {campaign}")
    return decode(entries[0], Header)
