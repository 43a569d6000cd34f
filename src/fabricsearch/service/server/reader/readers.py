"""The reads that users make of their campaigns."""

import contextlib
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable
from functools import lru_cache
from weakref import WeakValueDictionary

import msgspec
import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.records import Front, Status
from fabricsearch.search.evidence import Trust
from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.common.versions import is_older, is_outdated
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import read_blob
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.log.damage import note_damage, why_failed
from fabricsearch.service.log.first_finds import kept_first_find
from fabricsearch.service.log.records import Control, Header, Inheritance, Progress, decode
from fabricsearch.service.log.segments import read_segments
from fabricsearch.service.log.validation import is_key
from fabricsearch.service.server.reader.edition import Edition
from fabricsearch.service.server.reader.index import StoredIndexes, Wanted
from fabricsearch.service.server.reader.past import Past
from fabricsearch.service.server.reader.prefix import START, Prefix, check_same, with_cursor
from fabricsearch.service.server.reader.tails import Tails
from fabricsearch.service.server.reader.tally import Tally
from fabricsearch.service.server.reader.view import View, Views, read_header
from fabricsearch.simulate.result import (
    ALL_STAGES,
    EXTRA_STAGES,
    RECHECKS,
    SCORED_STAGES,
    STAGES,
    Selection,
    Stage,
    selected,
)
from fabricsearch.store.base import Entry, Span, Unavailable, prefix

AskHome = Callable[[str], Awaitable[Status | None]]

_START_S = 3.0
"""A campaign that has been queued for longer says why."""
_RECORDS = (layout.CONTROLS, layout.PROGRESS, layout.ADDED_TO)

_parsed: Callable[[bytes], Campaign] = lru_cache(64)(Campaign.model_validate_json)


class Readers:
    """Each read covers everything that was acknowledged before it began.

    `team` is the caller's, or None for one who may see every team's campaigns.
    """

    def __init__(self, context: Context, views: Views) -> None:
        self._context = context
        self._store = context.store
        self._headers: dict[str, Header] = {}
        self._inputs = WeakValueDictionary[str, Campaign]()
        """Those that `_parsed` still holds."""
        self._views = views
        self._indexes = StoredIndexes(self._store)
        self._tails, self._past = Tails(self._store), Past(self._store)
        self._queued_since: dict[str, float] = {}
        """When this server first saw each so."""

    def is_following(self, campaign: str) -> bool:
        """Whether this server could answer for it without reading much of its log."""
        return self._views.is_following(campaign)

    async def note_a_reader(self, campaign: str) -> None:
        """One whom another server has answered."""
        with contextlib.suppress(NotFound, Damaged, Unavailable):
            self._views.note_a_reader(campaign, await self.header(None, campaign))

    async def header(self, team: str | None, campaign: str) -> Header:
        """Raises NotFound if the campaign is another team's."""
        if campaign not in self._headers:
            self._headers[campaign] = await read_header(self._store, campaign)
        if team not in (None, self._headers[campaign].team):
            raise NotFound(f"there is no campaign {campaign}")
        return self._headers[campaign]

    async def extent(self, team: str | None, campaign: str) -> tuple[int, int]:
        """The newest position, and how many results other than orders there are up to it."""
        tally = (await self._fresh_view(team, campaign)).tally
        return tally.position, tally.saved() - tally.stages["order"].saved

    async def statuses(self, team: str | None, ask_home: AskHome | None = None) -> list[Status]:
        """Oldest first. A running campaign's counts are from its breeder's notes, and may lag.

        `ask_home` saves reading the log of one that has only just ended.
        A damaged campaign is listed as failed. If its header is damaged, its team is unknown.
        """
        spans = (await self._store.read(*map(prefix, (layout.HEADERS, *_RECORDS)))).spans
        headers, *records = ({layout.name_in(e.key): [e] for e in span} for span in spans)
        statuses = []
        for campaign, [entry] in sorted(headers.items(), key=lambda item: item[1][0].revision):
            header = Header(name=campaign, team="", simulators={}, partitions=0, submitted_at=0)
            try:
                header = decode(entry, Header)
                if team in (None, header.team):
                    found = (kind.get(campaign, []) for kind in records)
                    with contextlib.suppress(NotFound):
                        statuses.append(await self._listed(campaign, header, ask_home, *found))
            except Damaged as error:
                if team in (None, header.team):
                    statuses.append(self._damaged(campaign, header, error))
        return statuses

    async def status(self, team: str | None, campaign: str) -> Status:
        header = await self.header(team, campaign)
        try:
            return await self._exact_status(campaign, header)
        except Damaged as error:
            return self._damaged(campaign, header, error)

    async def campaign(self, team: str | None, campaign: str) -> Campaign:
        await self.header(team, campaign)
        [entries] = (await self._store.read(Span(layout.campaign_input(campaign)))).spans
        if not entries:
            raise NotFound(f"there is no campaign {campaign}")
        async with self._noting_damage(campaign):
            return _parsed(decode(entries[0], bytes))

    async def campaign_as_known(self, team: str | None, campaign: str) -> Campaign:
        """The same from memory, for a caller whose next read shows whether it has been deleted."""
        await self.header(team, campaign)
        if not (known := self._inputs.get(campaign)):
            known = self._inputs[campaign] = await self.campaign(team, campaign)
        return known

    async def front(
        self, team: str | None, campaign: str, stage: Stage, upto: Prefix | None = None
    ) -> bytes:
        """A `Front` as JSON: of the whole log, or of its prefix `upto`."""
        return (await self.edition(team, campaign, stage, upto)).whole()

    async def edition(
        self,
        team: str | None,
        campaign: str,
        stage: Stage,
        upto: Prefix | None = None,
        after: Prefix = START,
    ) -> Edition:
        """The same, less the members that were saved by `after`, unless that is a wrong cursor.

        A member was one in every shorter prefix that holds it, so the front at `after` had those.
        That does not hold past an order that overrules a price, so the front is then whole.
        """
        view = await self._fresh_view(team, campaign)
        async with self._noting_damage(campaign):
            held = after.position
            held = held if held and after == await view.prefix_at(held) else 0
        tally = view.tally
        last = upto.position if upto else tally.position
        if upto and last < tally.position:
            async with self._noting_damage(campaign):
                tally = await self._past.tally(campaign, view.header.partitions, upto)
        if upto:
            check_same(upto, tally.prefix)
        part, cursor = tally.stages[stage], tally.prefix.cursor if tally.prefix else None
        orders = view.tally.overruling(last)
        held = held if held >= orders.position else 0
        front = Front(
            campaign=campaign,
            stage=stage,
            simulator=view.header.simulators.get(stage, ""),
            upto=last,
            cursor=cursor,
            after=held,
            saved=part.saved,
            failed=part.failed,
            members=[],
        )
        head, _, tail = msgspec.json.encode(front).partition(b"[]")
        if orders.by_key and stage in SCORED_STAGES:
            try:
                async with self._noting_damage(campaign):
                    lines = await view.payable_front(stage, tally, orders)
            except Archived:
                if upto or tally is view.tally:
                    raise
                return await self.edition(team, campaign, stage, after=after)  # It has grown.
            members = view.shown["front", stage].parts(lines, orders, held)
        else:
            members = part.members_after(held) if held else part.members()
        return Edition(campaign, stage, last, [head + b"[", *members, b"]" + tail], cursor)

    async def marked(self, team: str | None, campaign: str, stage: Stage) -> bytes:
        """The textbook designs and users' own wirings, as a JSON list of results."""
        view = await self._fresh_view(team, campaign)
        lines = view.tally.stages[stage].marked
        return b"[%b]" % b",".join(line for line in lines if _is_named(line))

    async def verdicts(self, team: str | None, campaign: str) -> bytes:
        """Every final result and every failed re-check, as a JSON list."""
        stages = (await self._fresh_view(team, campaign)).tally.stages
        lines = (
            line
            for stage in RECHECKS
            for line in stages[stage].marked
            if stage == "final" or b'"outcome":"failed"' in line
        )
        return b"[%b]" % b",".join(lines)

    async def orders(self, team: str | None, campaign: str, whole: bool = False) -> bytes:
        """Every order as a JSON list, with its layout if they are wanted `whole`."""
        lines = (await self._fresh_view(team, campaign)).tally.stages["order"].marked
        return b"[%b]" % b",".join(lines if whole else map(_without_layout, lines))

    async def contenders(self, team: str | None, campaign: str, stage: Stage) -> list[bytes]:
        """The results that some filters or some GPU price could make the pick, each as JSON."""
        view = await self._fresh_view(team, campaign)
        async with self._noting_damage(campaign):
            orders = view.tally.overruling(view.tally.position)
            lines = await view.contenders(stage)
        return view.shown["contenders", stage].lines(lines, orders) if orders.by_key else lines

    async def segments(self, team: str | None, campaign: str) -> list[tuple[int, str]]:
        """The last position and the digest of each that a new breeder would start from."""
        await self.campaign(team, campaign)
        each = read_segments(self._store, campaign)
        return [(segment.end.position, segment.digest) async for segment in each]

    async def results(
        self, team: str | None, campaign: str, stage: Selection, after: Prefix = START
    ) -> AsyncGenerator[bytes, None]:
        """JSON lines with cursors, in position order, in pages that end at whole positions."""
        await self.header(team, campaign)
        pages = self.results_after(campaign, stage, after.position, after)
        async with contextlib.aclosing(pages):
            async for page in pages:
                yield page

    async def results_after(
        self, campaign: str, stage: Selection, position: int, named: Prefix | None = None
    ) -> AsyncGenerator[bytes, None]:
        """The same, for a caller that has read up to there in this very log. It checks no team."""
        header = await self.header(None, campaign)
        numbers = list(map(ALL_STAGES.index, selected(stage)))
        async with self._noting_damage(campaign):
            async for page, steps in self._tails.pages(
                campaign, header.partitions, position, named
            ):
                if page := page[np.isin(page.rows["stage"], numbers)]:
                    cursors = {step.position: step.cursor for step in steps}
                    each = map(cursors.__getitem__, page.rows["position"].tolist())
                    yield b"\n".join([*map(with_cursor, page.lines(), each), b""])

    async def lookup(self, team: str | None, campaign: str, stage: Stage, key: str) -> bytes | None:
        """The saved result as JSON."""
        await self.header(team, campaign)
        try:
            return await self._find(campaign, Wanted.key(stage, key)) if is_key(key) else None
        except Archived:
            if found := await kept_first_find(self._store, campaign, stage, key):
                return found
            raise

    async def lookup_first(
        self, team: str | None, campaign: str, stages: Iterable[Stage], key: str
    ) -> bytes | None:
        """That of the first of those stages which has one. Raises Archived only if none is kept."""
        gone = None
        for stage in stages:
            try:
                if found := await self.lookup(team, campaign, stage, key):
                    return found
            except Archived as error:
                gone = error
        if gone:
            raise gone
        return None

    async def cable_list(self, team: str | None, campaign: str, sha256: str) -> str:
        await self.header(team, campaign)
        async with self._noting_damage(campaign):
            return (await read_blob(self._store, campaign, sha256)).decode(errors="replace")

    @contextlib.asynccontextmanager
    async def _noting_damage(self, campaign: str) -> AsyncIterator[None]:
        try:
            yield
        except Damaged as error:
            await note_damage(self._store, campaign, error)
            raise

    async def _exact_status(self, campaign: str, header: Header) -> Status:
        is_open = self.is_following(campaign) or self._views.was_running_lately(campaign)
        if not is_open:  # Opening a view means reading its fronts.
            keys = (layout.named(kind, campaign) for kind in _RECORDS)
            controls, notes, added_to = (await self._store.read(*map(Span, keys))).spans
            for entry in controls:
                control, progress = decode(entry, Control), _progress(notes)
                if _is_final(control, progress, bool(added_to)) and not _lacks_cursor(progress):
                    with contextlib.suppress(Damaged):
                        if progress.damage:  # Its notes lag behind a log that may be sound.
                            view = await self._fresh_view(None, campaign)
                            return self._status_of(view, view.control)
                    return self._status(campaign, header, control, progress)
        view = await self._fresh_view(None, campaign)
        return self._status_of(view, view.control)

    def _status_of(self, view: View, control: Control) -> Status:
        progress = msgspec.structs.replace(
            _progress(view.notes), counts=view.tally.counts(), searched_to=view.tally.searched_to
        )
        return self._status(view.campaign, view.header, control, progress)

    def _damaged(self, campaign: str, header: Header, error: Damaged) -> Status:
        control = Control(version=0, state="failed", budget=0)
        return self._status(campaign, header, control, Progress(damage=str(error)))

    async def _listed(
        self,
        campaign: str,
        header: Header,
        ask_home: AskHome | None,
        controls: list[Entry],
        notes: list[Entry],
        added_to: list[Entry],
    ) -> Status:
        if not controls:
            if (await self._store.read(Span(layout.stand_in(campaign)))).spans[0]:
                return await self.status(None, campaign)
            raise Damaged(f"the control record of campaign {campaign} is missing")
        control, progress = decode(controls[0], Control), _progress(notes)
        if control.state == "running" or _is_final(control, progress, bool(added_to)):
            return self._status(campaign, header, control, progress)
        return (ask_home and await ask_home(campaign)) or await self.status(None, campaign)

    async def _fresh_view(self, team: str | None, campaign: str) -> View:
        view = self._views.of(campaign, await self.header(team, campaign))
        async with self._noting_damage(campaign):
            await view.refresh()
        return view

    async def _find(self, campaign: str, wanted: Wanted) -> bytes | None:
        """A result never changes, so one that an index already leads to needs no refresh."""
        async with self._noting_damage(campaign):
            view = self._views.held(campaign)
            if view and wanted.among(view.tally.stages[wanted.stage].marked):
                found = None  # Only a refresh shows that the campaign is still there.
            elif index := self._views.index_held(campaign):
                found = await index.find_known(wanted)
            else:
                found = await self._indexes.find(campaign, wanted)
            return found or await self._find_afresh(campaign, wanted)

    async def _find_afresh(self, campaign: str, wanted: Wanted) -> bytes | None:
        view = await self._fresh_view(None, campaign)
        part = view.tally.stages[wanted.stage]
        if found := wanted.among(part.marked) or wanted.among(part.kept()):
            return found
        if view.control.repacked:
            if found := await self._indexes.find(campaign, wanted):
                return found
            await view.refresh()  # It may have been archived or deleted meanwhile.
        if not view.control.repacked:
            index = await self._views.fresh_index(campaign, view.header)
            if found := await index.find_known(wanted):
                return found
            await view.refresh()  # Here too, its batch may have gone since the index saw it.
        if view.control.archived:
            raise Archived(view.campaign)
        return None

    def _queued_s(self, campaign: str) -> float:
        now = self._context.clock.now()
        return now - self._queued_since.setdefault(campaign, now)

    def _status(
        self, campaign: str, header: Header, control: Control, progress: Progress
    ) -> Status:
        counts = progress.counts or Tally.empty(0).counts()
        running = control.state == "running"
        final_position = control.final_position
        if final_position is None and not running:
            final_position = progress.searched_to
        context, has_pace = self._context, False
        problems = [progress.message]
        if running:
            stall = context.room.problem or context.queue.problem(campaign)
            problems = [
                stall or context.workers.problem(header.team, context.clock.now()),
                progress.message,
            ]
            has_pace = not stall and bool(context.workers.serving(header.team))
            is_late = progress.started_at is None and self._queued_s(campaign) > _START_S
            waiting = "waiting for a server to start its search" if is_late else progress.waiting
            problems.append(progress.meanwhile or (None if problems[0] else waiting))
        elif progress.damage:
            problems = [why_failed(progress.damage)]
            control = msgspec.structs.replace(control, state="failed")
        is_out_of_time = control.stopped_because in ("minutes", "core_hours")
        if is_out_of_time and control.earlier_budget > control.budget:
            problems.append(f"it gets more time only with a budget over {control.earlier_budget:,}")
        if counts.disagreements:
            problems.append(
                f"{counts.disagreements} repeated computations disagreed: check the workers"
            )
        can_resume = not control.archived and not is_outdated(header.simulators)
        return Status(
            id=campaign,
            name=header.name,
            team=header.team,
            state="queued" if running and progress.started_at is None else control.state,
            stopped_because=control.stopped_because,
            message="; ".join(filter(None, problems)) or None,
            reuse=progress.reuse or _reusing(progress.inheritance, running, can_resume),
            reusing=progress.inheritance.saved_in_all if progress.inheritance else 0,
            budget=control.budget,
            spent=counts.spent,
            wirings=counts.saved["screen"] + counts.saved.get("bound", 0) - counts.confirmed,
            saved={stage: counts.saved[stage] for stage in STAGES},
            also_saved={
                stage: counts.saved.get(stage, 0)
                for stage in EXTRA_STAGES
                if stage != "order" or stage in header.simulators
            },
            failed=sum(counts.failed[stage] for stage in STAGES),
            duplicates=progress.duplicates,
            repeated=counts.repeated,
            disagreements=counts.disagreements,
            rechecks_pending=progress.rechecks_pending if running else 0,
            screens_per_s=progress.screens_per_s if running and not stall else None,
            rechecks_per_s=progress.rechecks_per_s if running and not stall else None,
            limit_share=progress.limit_share if running else 0,
            limit_left_s=progress.limit_left_s if running and not stall else None,
            left_s=progress.left_s if has_pace else None,
            core_seconds=progress.core_seconds,
            cursor=counts.cursor,
            final_position=final_position,
            archived=control.archived,
            ran_s=progress.ran_s,
            idle_s=control.idle_s,
            submitted_at=header.submitted_at,
            started_at=progress.started_at,
            finished_at=control.finished_at,
            search=_trust(header, control, progress),
        )


def _without_layout(line: bytes) -> bytes:
    """Text escapes its quotes, so no user's can match."""
    before, name, rest = line.partition(b'"layout":"')
    return before + name + rest[rest.find(b'"') :] if name else line


def _is_named(line: bytes) -> bool:
    """Whether it is a textbook design or a user's own. A quote in users' text would be escaped."""
    is_own = b'"source":"user"' in line and b'"challenger":true' not in line
    return is_own or b'"known_as":"' in line


def _progress(notes: list[Entry]) -> Progress:
    return decode(notes[0], Progress) if notes else Progress()


def _trust(header: Header, control: Control, progress: Progress) -> Trust | None:
    """An extension leaves the notes of the earlier end, until its breeder has read the log.

    Releases before 0.8.0 could call a search `settled` before its end, and those keep their word.
    """
    trust = progress.trust
    is_judged = control.state == "done" or is_older(header.simulators, {"screen": "screen-7"})
    if trust and trust.verdict == "settled" and not is_judged:
        return msgspec.structs.replace(trust, verdict="moving")
    return trust


def _reusing(inheritance: Inheritance | None, running: bool, can_resume: bool) -> str | None:
    if inheritance is None:
        return None
    results = f"the earlier campaign's {inheritance.saved_in_all:,} results"
    if running:
        return f"It prices {results} again, and then searches on."
    return (
        f"It stopped before it had reused all of {results}." + " Extend it to go on." * can_resume
    )


def _lacks_cursor(progress: Progress) -> bool:
    """Whether they are notes from before 0.6.0, of a log that can be read."""
    return not progress.damage and progress.counts is not None and progress.counts.cursor is None


def _is_final(control: Control, progress: Progress, added_to: bool) -> bool:
    """Whether the notes count all that the log holds, or all that can be told of it."""
    if progress.damage and control.state != "running":
        return True
    return control.repacked and progress.searched_to is not None and not added_to
