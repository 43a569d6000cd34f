"""Everything that a user can do with campaigns. The HTTP API is a thin layer over this."""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import MAX_EVALUATIONS, Campaign
from fabricsearch.decision.records import FUTURE_MARK, Status
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.search.task import Task
from fabricsearch.service.common import versions
from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import Conflict, Damaged, NotFound, NoWorker
from fabricsearch.service.common.wall_clock import timestamp
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import Blob
from fabricsearch.service.log.cable_lists import INLINE_BYTES, stored_form
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.log.first_finds import keep_first_find
from fabricsearch.service.log.leaks import drop_leaked_summaries
from fabricsearch.service.log.naming import new_id
from fabricsearch.service.log.records import (
    Assignment,
    Control,
    Header,
    Inheritance,
    Progress,
    changed,
    decode,
    encode,
    unchanged,
)
from fabricsearch.service.log.writes import PAUSE_S, Ratchet, landed
from fabricsearch.service.server.archiving import Copy, Unfinished, try_archiving
from fabricsearch.service.server.closings import Closings
from fabricsearch.service.server.evaluations import UserEvaluations
from fabricsearch.service.server.extension import check_budget, extended
from fabricsearch.service.server.reader.index import Wanted
from fabricsearch.service.server.reader.readers import AskHome, Readers
from fabricsearch.service.server.reader.view import Views, read_header
from fabricsearch.service.server.receipts import Once
from fabricsearch.service.server.reuse.heirs import hand_down_names, naming_an_heir, no_running_heir
from fabricsearch.service.server.reuse.seeds import blob_of_seeds
from fabricsearch.service.server.submissions import Sent, is_unversioned
from fabricsearch.simulate.result import SCREENS, SIMULATOR, Result, Stage
from fabricsearch.store.base import (
    MAX_COMMIT_BYTES,
    MAX_OPERATIONS,
    Guard,
    Span,
    StoreFull,
    Transaction,
    Unavailable,
    prefix,
)

_REPACK_WAIT_S = 60
"""On slow disks repacking takes most of this, and a refused caller must download again."""
_CREATION_TRIES = 8
"""Heirs of one campaign are created one at a time."""
_MOST_CREATION_BYTES = MAX_COMMIT_BYTES - 16 * 1024
"""The guards on its server and its token come on top."""
_MOST_GUARDED = MAX_OPERATIONS // 2
"""A deletion guards the heirs of so many of a family. A late heir of another is cut short."""


class _Deleted(Conflict):
    """An idempotency key made a campaign that has since been deleted."""


class Origin(NamedTuple):
    """What a campaign takes from an earlier one."""

    note: str | None = None
    """The status's `reuse`, if it inherits no results."""
    seeds: Sequence[Task] = ()
    inheritance: Inheritance | None = None


class Campaigns(Readers):
    """The changes, on top of the reads. Each is safe to repeat after an unknown outcome."""

    def __init__(
        self, context: Context, views: Views, evaluations: UserEvaluations, assigned: asyncio.Event
    ) -> None:
        super().__init__(context, views)
        self._evaluations = evaluations
        self._assigned = assigned
        self._unfinished = Unfinished(self._store)
        self.closings = Closings(self._store)
        self._creating = Ratchet(self._store, context.settings.name)
        self._requests = itertools.count()

    async def submit(
        self,
        team: str,
        campaign: Campaign,
        idempotency_key: str | None = None,
        origin: Origin | None = None,
        earlier: str = "",
        sent: Sent | None = None,
        digest: str = "",
        name: str = "",
    ) -> Status:
        """Create a campaign. `origin` is what it takes from the campaign `earlier`.

        With a `digest`, it is a future of that campaign, whose status has that `name`.
        """
        sent = Sent(digest.encode()) if digest else sent or Sent.of(campaign)
        made, has_room = await asyncio.gather(
            self.submitted(team, sent, idempotency_key, earlier),
            self._context.room.takes_new_work(),
        )
        if made:
            return made
        if not has_room:
            await self._context.room.check_for_new_work()
        header = Header(
            name=name or campaign.name,
            team=team,
            simulators=dict(SIMULATOR),
            partitions=layout.lanes_for(self._context.settings.partitions),
            submitted_at=timestamp(),
            request=None if idempotency_key is None else layout.request(team, idempotency_key),
        )
        for _ in range(_CREATION_TRIES):
            start = earlier + FUTURE_MARK if digest else ""
            new = await new_id(self._store, self._context.settings.partitions, start)
            once = _submission(new, team, idempotency_key, earlier)
            if made := await self._create(once, header, campaign, origin, sent.digest):
                self._assigned.set()
                return made
            if made := await self.submitted(team, sent, idempotency_key, earlier):
                return made
        raise Unavailable("the campaign was not created: submit it again")

    async def submitted(
        self, team: str, sent: Sent, idempotency_key: str | None, earlier: str = ""
    ) -> Status | None:
        """The campaign that an earlier request with the same idempotency key created."""
        if idempotency_key is None:
            return None
        [entries] = (await self._store.read(Span(layout.request(team, idempotency_key)))).spans
        if not entries:
            return None
        campaign, digest = decode(entries[0], tuple[str, bytes])
        if not await self._repeats(sent, campaign, digest):
            raise Conflict(f"this Idempotency-Key was used for a different campaign, {campaign}")
        once = _submission(campaign, team, idempotency_key, earlier)
        try:  # Together, since on a slow store a repeat must take less time than the first try.
            _, status = await asyncio.gather(once.is_done(self._store), self.status(team, campaign))
        except NotFound:
            raise _Deleted(
                f"this Idempotency-Key created campaign {campaign}, which has been deleted:"
                " send a new key to run it again"
            ) from None
        return status

    async def future_of(self, today: Status, digest: str) -> tuple[Status | None, str]:
        """The campaign's future with that digest, if it has one, and the key to submit it with.

        One that was deleted or archived is made again under the next key. An archived campaign can
        make none, so its last archived one still answers.
        """
        number, archived = 0, None
        while True:
            key = f"future\n{today.id}\n{digest}\n{(number := number + 1)}"
            with contextlib.suppress(_Deleted):
                status = await self.submitted(today.team, Sent(digest.encode()), key, today.id)
                if not (status and status.archived):
                    return status or archived, key
                archived = status if today.archived else None

    async def futures(self, campaign: str) -> list[str]:
        """Return the IDs of all that derives from a campaign, oldest first. It checks no team."""
        span = prefix(layout.named(layout.HEADERS, campaign + FUTURE_MARK))
        [headers] = (await self._store.read(span)).spans
        return [layout.name_in(each.key) for each in sorted(headers, key=lambda e: e.revision)]

    async def digest_of(self, future: str) -> str:
        """Return the digest with which a future was submitted."""
        request = (await self.header(None, future)).request
        [entries] = (await self._store.read(Span(request))).spans if request else [[]]
        return "".join(decode(entry, tuple[str, bytes])[1].decode() for entry in entries)

    async def store_design(self, team: str | None, campaign: str, design: Design) -> Design:
        """The design as a result holds it: a long cable list is stored, and named by its hash."""
        header = await self.header(team, campaign)
        await self.takes_room(team, campaign, design)
        return await stored_form(self._store, campaign, header.exists(campaign), design)

    async def takes_room(self, team: str | None, campaign: str, design: Design) -> bool:
        """Whether it is a long cable list that has yet to be stored. Raises if it may not be."""
        if not isinstance(design, CableList) or len(data := design.csv.encode()) <= INLINE_BYTES:
            return False
        await self.header(team, campaign)
        puts = (await Blob.of(data)).puts(campaign)
        keys = puts[0][0], layout.named(layout.CONTROLS, campaign)
        first_parts, controls = (await self._store.read(*map(Span, keys))).spans
        if first_parts:
            return False
        if not controls or decode(controls[0], Control).archived:
            await read_header(self._store, campaign)  # It raises if the campaign has been deleted.
            raise Archived(campaign)
        await self._context.room.check_fits(sum(len(part) for _, part in puts))
        return True

    def check_room(self) -> None:
        """Raise StoreFull if all that is left is kept for making room."""
        self._context.room.check()

    async def note_evaluation(
        self, team: str | None, campaign: str, idempotency_key: str, digest: str
    ) -> None:
        """Refuse a key that came with other details. A name has a receipt of its own."""
        once = Once(campaign, team or "", f"{idempotency_key}\nevaluation", digest)
        await self.header(team, campaign)
        with contextlib.suppress(StoreFull):  # It still gives a saved score.
            while not await once.is_done(self._store):
                self.check_room()
                exists = (await read_header(self._store, campaign)).exists(campaign)
                if await self._note_no_change(once, [exists]):
                    break

    async def evaluate(
        self, team: str | None, campaign: str, design: Design, stage: Stage
    ) -> bytes:
        """The design's result as JSON. If it is new, a worker scores it and it is saved first.

        So is its order, if its price is only a floor, or a front could hold that floor for good.
        """
        await self.header(team, campaign)
        if isinstance(design, CableList) and design.csv:
            design = await self.store_design(team, campaign, design)
        found = await self._find(campaign, Wanted.design(stage, design))
        found = found or await self._score_anew(team, campaign, design, stage)
        if (result := msgspec.json.decode(found, type=Result)).is_own:
            await self._keep_first_finds(campaign, result)
        if result.may_cost_more and result.simulator == SIMULATOR[stage]:
            with contextlib.suppress(Conflict, NoWorker, StoreFull):  # It still gives the score.
                await self.order(campaign, result)
        return found

    async def _keep_first_finds(self, campaign: str, own: Result) -> None:
        """A full store, or a damaged log, still gives a saved score."""
        with contextlib.suppress(Archived, Damaged, StoreFull):
            for stage in (stage for stage in SCREENS if stage != own.stage):
                line = await self.saved(campaign, stage, own.key)
                if line and not msgspec.json.decode(line, type=Result).is_own:
                    self.check_room()
                    await keep_first_find(self._store, campaign, stage, own.key, line)
                    break

    async def _score_anew(
        self, team: str | None, campaign: str, design: Design, stage: Stage
    ) -> bytes:
        if stage == "final":  # Plots and verdicts know a wiring by its fine scores.
            await self.evaluate(team, campaign, design, "fine")
        key = await self.score(campaign, Task(stage, design, "user"))
        if found := await self._find(campaign, Wanted.key(stage, key)):
            return found
        raise await self._closed(campaign)

    async def order(self, campaign: str, scored: Result) -> bytes:
        """The order of a saved result's wiring as JSON, once it is saved. It checks no team.

        It waits for no worker to come, since an export can do without.
        """
        if found := await self.saved(campaign, "order", scored.key):
            return found
        if not self._context.workers.serving(team := (await self.header(None, campaign)).team):
            self._context.workers.found_none(team, self._context.clock.now())
            raise NoWorker("no worker is there to solve the order")
        await self.score(campaign, Task.for_a_question("order", scored))
        if found := await self.saved(campaign, "order", scored.key):
            return found
        raise await self._closed(campaign)

    async def score(self, campaign: str, task: Task) -> str:
        """Have a user's task scored and saved, and return its key. It checks no team."""
        header, workers = await self.header(None, campaign), self._context.workers
        workers.evaluating[campaign] += 1
        try:
            key = await self._evaluations.run(campaign, header, task)
            if not key:
                control = (await self._fresh_view(None, campaign)).control
                if await self.closings.reopen(campaign, control):
                    key = await self._evaluations.run(campaign, header, task)
        finally:
            workers.evaluating -= Counter([campaign])
        if not key:
            raise await self._closed(campaign)
        return key

    def evaluators(self) -> int:
        """How many the workers of this server have."""
        return sum(each.hello.evaluators for each in self._context.workers.connections.values())

    async def saved(self, campaign: str, stage: Stage, key: str) -> bytes | None:
        """A wiring's result as JSON, in a campaign that the caller is known to have access to."""
        return await self._find(campaign, Wanted.key(stage, key))

    async def extend(
        self,
        team: str | None,
        campaign: str,
        budget: int,
        idempotency_key: str | None = None,
        ask_home: AskHome | None = None,
    ) -> Status:
        """Set a larger total budget, and search on.

        A cancelled or failed campaign resumes, and may be finished on as little as it has spent.
        """

        def total(_: Control, spent: int) -> int:
            check_budget(budget, max(spent, MAX_EVALUATIONS))  # A fault may have taken it past.
            return budget

        once = Once(campaign, team or "", idempotency_key, f"extend to {budget}")
        return await self._extend(team, once, total, ask_home, budget)

    async def extend_by(
        self,
        team: str | None,
        campaign: str,
        more: int,
        idempotency_key: str | None = None,
        ask_home: AskHome | None = None,
    ) -> Status:
        """Add to the budget, or to what is spent: textbook builds may have passed a small one.

        Any budget can be doubled. Beyond the largest, that raises only its minutes and core-hours.
        """

        def total(control: Control, spent: int) -> int:
            base = max(control.budget, spent)
            check_budget(base + more, max(2 * base, MAX_EVALUATIONS))
            return base + more

        # Only a receipt shows whether an unanswered commit has added it.
        key = idempotency_key or f"{self._context.settings.run}-{next(self._requests)}"
        once = Once(campaign, team or "", key, f"extend by {more}")
        return await self._extend(team, once, total, ask_home)

    async def _extend(
        self,
        team: str | None,
        once: Once,
        total: Callable[[Control, int], int],
        ask_home: AskHome | None,
        budget: int | None = None,
    ) -> Status:
        """`budget` is the total, if that is known before anything is read."""
        campaign = once.campaign
        simulators = (await self.header(team, campaign)).simulators

        async def change(control: Control) -> Control | None:
            if budget == control.budget and control.state in ("running", "done"):
                return None  # A repeat needs no read of what is spent.
            if control.archived:
                raise Archived(campaign)
            if versions.is_outdated(simulators):
                raise Conflict(versions.refusal(campaign, simulators))
            spent = (await self._status_soon(team, campaign, ask_home)).spent
            return extended(campaign, control, total(control, spent), spent, timestamp())

        if not await once.is_done(self._store):
            try:
                await self._context.room.check_for_new_work()
            except StoreFull:
                await self.status(team, campaign)  # Making room would not bring back a deleted one.
                raise
        await self._change(team, once, change)
        return await self._status_soon(team, campaign, ask_home)

    async def cancel(
        self,
        team: str | None,
        campaign: str,
        idempotency_key: str | None = None,
        ask_home: AskHome | None = None,
    ) -> Status:
        """Stop its search and its futures', and keep the results. What has ended stays as it is."""

        async def cancelled(control: Control) -> Control | None:
            if control.state != "running":
                return None
            return changed(control, state="cancelled", finished_at=timestamp())

        once = Once(campaign, team or "", idempotency_key, "cancel")
        await self.header(team, campaign)
        if (futures := await self.futures(campaign)) and not await once.is_done(self._store):
            for future in futures:
                with contextlib.suppress(Damaged, NotFound):
                    await self._change(None, once._replace(campaign=future), cancelled)
        await self._change(team, once, cancelled)
        return await self._status_soon(team, campaign, ask_home)

    async def close(self, team: str | None, campaign: str, for_s: float) -> Status:
        """Take no new evaluations for so long, unless it is running. 0 opens it again."""
        await self.header(team, campaign)
        with contextlib.suppress(StoreFull):  # Then it takes none anyway.
            await self.closings.close(campaign, for_s)
        return await self.status(team, campaign)

    async def archive(self, team: str | None, campaign: str, copy: Copy) -> Status:
        """Drop the results, of which the caller has a copy. The fronts stay."""
        header = await self.header(team, campaign)
        deadline = self._context.clock.now() + _REPACK_WAIT_S
        with self._unfinished.view(campaign, header) as view:
            while not await try_archiving(self._context, view, copy):
                if self._context.clock.now() > deadline:
                    raise Unavailable(f"campaign {campaign} is still being repacked")
                await asyncio.sleep(4 * PAUSE_S)
        await drop_leaked_summaries(self._store, campaign)
        return self._status_of(view, changed(view.control, archived=True))

    async def delete(self, team: str | None, campaign: str) -> None:
        """It goes with all its futures in one commit, which works even in a full or damaged store.

        Only the record of each idempotency key stays, so that a late retry creates nothing.
        """
        if team is not None:
            await self.header(team, campaign)
        kinds = (layout.HEADERS, layout.CONTROLS, layout.PROGRESS, layout.BREEDERS, layout.ADDED_TO)
        records = [Span(layout.named(kind, campaign)) for kind in kinds]
        of_futures = [
            prefix(layout.named(k, campaign + FUTURE_MARK)) for k in (*kinds, layout.DATA)
        ]
        [headers] = (await self._store.read(records[0])).spans
        if not headers:
            raise NotFound(f"there is no campaign {campaign}")
        everything = [*records, prefix(layout.data(campaign)), *of_futures]
        while headers:
            family = [campaign, *reversed(await self.futures(campaign))]
            unused = [await no_running_heir(self._store, each, family) for each in family]
            guards = [unchanged(records[0].start, headers), *unused[:_MOST_GUARDED]]
            for each in family:
                await hand_down_names(self._store, each, family)
            if await landed(self._store, Transaction(guards, deletes=everything)):
                return
            [headers] = (await self._store.read(records[0])).spans

    async def _repeats(self, sent: Sent, campaign: str, digest: bytes) -> bool:
        if not (sent.states and is_unversioned(digest)):
            return digest == sent.digest
        [inputs] = (await self._store.read(Span(layout.campaign_input(campaign)))).spans
        return not inputs or await sent.states(decode(inputs[0], bytes))  # It may be deleted.

    async def _closed(self, campaign: str) -> Conflict:
        await self._fresh_view(None, campaign)  # It raises if the campaign has been deleted.
        return Conflict(f"campaign {campaign} takes no more results")

    async def _create(
        self, once: Once, header: Header, campaign: Campaign, origin: Origin | None, digest: bytes
    ) -> Status | None:
        """Return its status as of the commit, if that lands. Reading it would take four calls."""
        name, notes = once.campaign, Progress()
        guards, puts = creation(name, header, campaign, digest)
        if origin:
            seeds = await blob_of_seeds(origin.seeds) if origin.seeds else None
            sha256 = seeds.sha256 if seeds else None
            notes = Progress(reuse=origin.note, seeds=sha256, inheritance=origin.inheritance)
            puts.append((layout.named(layout.PROGRESS, name), encode(notes)))
            puts += seeds.puts(name) if seeds else []
        if FUTURE_MARK in name:
            today = name.rpartition(FUTURE_MARK)[0]
            guards.append((await read_header(self._store, today)).exists(today))
        if origin and origin.inheritance:
            still_there, heirs = await naming_an_heir(self._store, name, origin.inheritance)
            guards, puts = guards + still_there, puts + heirs
        creating = once.with_receipt(Transaction(guards, puts))
        if (size_bytes := creating.size_bytes()) > _MOST_CREATION_BYTES:
            raise InputError(
                "the campaign is too large: with its defaults and any wirings that it starts from,"
                f" it takes {size_bytes:,} bytes, and at most {_MOST_CREATION_BYTES:,} are stored"
            )
        if not await self._creating.landed(creating):
            return None
        return self._status(name, header, _first_control(campaign), notes)

    async def _change(
        self, team: str | None, once: Once, change: Callable[[Control], Awaitable[Control | None]]
    ) -> None:
        """Change the control record, and see that the campaign then has an assignment."""
        campaign = once.campaign
        header = await self.header(team, campaign)
        key, post = (layout.named(kind, campaign) for kind in (layout.CONTROLS, layout.BREEDERS))
        spans = Span(key), Span(post), Span(layout.stand_in(campaign))
        while not await once.is_done(self._store):
            controls, posts, stand_ins = (await self._store.read(*spans)).spans
            if not (found := controls or stand_ins):
                break
            guards = [unchanged(key, controls), header.exists(campaign)]
            try:
                control = await change(decode(found[0], Control))
            except Conflict as refusal:
                if await self._note_no_change(once, guards, str(refusal)):
                    raise
                continue
            if control is None:
                if await self._note_no_change(once, guards):
                    break
                continue
            # `landed` goes by the first write, and another request may write the same record.
            receipt = once.with_receipt(Transaction(guards))
            puts = [*receipt.puts, (key, encode(control))]
            if not posts:
                puts.append(_vacancy(campaign, header, control))
            if await landed(self._store, Transaction(receipt.guards, puts, [spans[-1]])):
                self._assigned.set()
                break

    async def _status_soon(
        self, team: str | None, campaign: str, ask_home: AskHome | None
    ) -> Status:
        """Its home follows its log already, where this server might take seconds to open it."""
        return (ask_home and await ask_home(campaign)) or await self.status(team, campaign)

    async def _note_no_change(self, once: Once, guards: list[Guard], refusal: str = "") -> bool:
        """Or a late copy of the request would find another state, and change that."""
        if once.key is None:
            return True
        return await landed(self._store, once.with_receipt(Transaction(guards), refusal))


def _submission(campaign: str, team: str, idempotency_key: str | None, earlier: str) -> Once:
    """Campaigns of release 0.4.0 and earlier have no receipt, so only their file is compared."""
    return Once(campaign, team, idempotency_key, f"submit from {earlier}")


def _vacancy(campaign: str, header: Header, control: Control) -> tuple[bytes, bytes]:
    assignment = Assignment("", control.version, header.team, header.simulators)
    return layout.named(layout.BREEDERS, campaign), encode(assignment)


def _first_control(campaign: Campaign) -> Control:
    return Control(version=1, state="running", budget=campaign.search.evaluations)


def creation(
    name: str, header: Header, campaign: Campaign, digest: bytes = b""
) -> tuple[list[Guard], list[tuple[bytes, bytes]]]:
    """The guards and the writes that make a campaign."""
    control = _first_control(campaign)
    header_key = layout.named(layout.HEADERS, name)
    guards = [Guard(header_key, None)]
    puts = [
        (header_key, encode(header)),
        (layout.named(layout.CONTROLS, name), encode(control)),
        (layout.campaign_input(name), encode(campaign.model_dump_json().encode())),
        _vacancy(name, header, control),
    ]
    if header.request:
        guards.append(Guard(header.request, None))
        puts.append((header.request, encode((name, digest))))
    return guards, puts
