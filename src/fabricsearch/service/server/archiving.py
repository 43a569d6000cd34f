"""Drop a finished campaign's results, and keep its input and summary, even in a full store."""

import asyncio
import contextlib
from collections.abc import Iterator
from typing import NamedTuple

from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import Conflict, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import read_blob
from fabricsearch.service.log.first_finds import batches_to_spare
from fabricsearch.service.log.records import (
    Header,
    Progress,
    decode,
)
from fabricsearch.service.log.summaries import has_stand_in
from fabricsearch.service.log.writes import landed
from fabricsearch.service.server.reader.prefix import Prefix, check_same
from fabricsearch.service.server.reader.tally import Tally
from fabricsearch.service.server.reader.view import View
from fabricsearch.service.server.reuse.heirs import no_running_heir
from fabricsearch.simulate.result import SCORED_STAGES, SCREENS
from fabricsearch.store.base import (
    MAX_OPERATIONS,
    Entry,
    Guard,
    Span,
    Store,
    StoreFull,
    Transaction,
    Unavailable,
)
from fabricsearch.store.tasks import begin

_VIEWS_KEPT = 4


class Copy(NamedTuple):
    """What a caller has downloaded. A stream of some stages can end where the whole log does, so
    only the number of results shows that none was left out."""

    upto: Prefix
    results: int


class Unfinished:
    """What interrupted requests had read, so that a repeat does not begin a long log again."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._views: dict[str, View] = {}

    @contextlib.contextmanager
    def view(self, campaign: str, header: Header) -> Iterator[View]:
        """One that no other request has meanwhile."""
        view = self._views.pop(campaign, None) or View(self._store, campaign, header)
        try:
            yield view
        except (Unavailable, asyncio.CancelledError):
            rival = self._views.pop(campaign, view)
            self._views[campaign] = max(view, rival, key=_progress)
            if len(self._views) > _VIEWS_KEPT:
                del self._views[next(iter(self._views))]
            raise


def _progress(view: View) -> tuple[int, int]:
    return view.tally.position, sum(stage.weighed_to for stage in view.tally.stages.values())


async def try_archiving(context: Context, view: View, copy: Copy) -> bool:
    """False if the campaign has yet to be repacked, or has changed meanwhile."""
    no_heir = begin(no_running_heir(context.store, view.campaign))
    await view.refresh()
    control, campaign = view.control, view.campaign
    if control.archived:
        _check_copied(view, copy)
        return True
    if control.state == "running":
        raise Conflict(f"campaign {campaign} is still running: cancel it or let it finish")
    if not control.repacked:
        if view.notes and (damage := decode(view.notes[0], Progress).damage):
            raise Conflict(
                f"campaign {campaign} could not be repacked ({damage}): keep a copy of its results,"
                " and delete it"
            )
        if not context.room.refuses_writes:
            context.queue.to_archive.add(campaign)
            context.queue.to_announce.add(campaign)
            return False
    guards = [*await view.nothing_newer(), await no_heir]
    _check_copied(view, copy)
    if view.control != control:
        return False
    if control.repacked:
        with contextlib.suppress(StoreFull):
            return await _under_a_new_summary(context.store, view, guards)
    return await _by_deleting_alone(context.store, view, guards)


def _check_copied(view: View, copy: Copy) -> None:
    """Refuse a copy that lacks results, or that was not read from this log."""
    upto, tally = copy.upto.position, view.tally
    if upto > max(tally.position, view.cursor.revision):
        raise Conflict(
            f"this cluster has not given out position {upto}, so that copy is of another's results:"
            " archive again"
        )
    advice = "download them with stage=all, and archive again"
    advice = "another's archive has them" if view.control.archived else advice
    if tally.position > upto:
        raise Conflict(
            f"campaign {view.campaign} has results after position {upto}, which that copy lacks:"
            f" {advice}"
        )
    if tally.prefix or not view.control.archived:
        check_same(copy.upto, tally.prefix)
    if copy.results != tally.saved():
        raise Conflict(
            f"campaign {view.campaign} has {tally.saved():,} results of all stages, but that copy"
            f" has {copy.results:,}: {advice}"
        )


async def _under_a_new_summary(store: Store, view: View, guards: list[Guard]) -> bool:
    if not (draft := await view.write_last_summary(guards)):
        return False
    adoption = draft.as_summary(archived=True)
    deletes = [*adoption.deletes, layout.batches(view.campaign), layout.index(view.campaign)]
    deletes += [layout.put_offs(view.campaign), layout.first_finds(view.campaign)]
    deletes.append(layout.past(view.campaign))
    return await landed(store, adoption._replace(deletes=deletes))


async def _by_deleting_alone(store: Store, view: View, guards: list[Guard]) -> bool:
    """The control record goes, which fails every commit under way. Its stand-in then holds.

    Users' results that are newer than the summary stay in their lanes, and so does a batch that
    alone shows that the search found such a wiring too.
    """
    campaign, control, own = view.campaign, view.control, view.tally.own_found_earlier()
    if not (control.summary and await has_stand_in(store, campaign, control)):
        raise _no_room(campaign)
    try:
        summary = await read_blob(store, campaign, control.summary)
    except NotFound:  # Another has just replaced it.
        return False
    tally = decode(Entry(control.summary.encode(), summary, 0), Tally)
    if await _lacks_what_orders_brought_back(tally, view):
        raise _no_room(campaign)
    own -= tally.first_finds(SCREENS)
    spared = await batches_to_spare(store, campaign, len(tally.marks), own)
    summarised: list[Span] = []
    for lane, mark in enumerate(tally.marks):
        start, end = (layout.batch(campaign, lane, at) for at in (0, mark.next_sequence))
        holes = sorted(key for key in spared if start <= key < end)
        summarised += map(Span, [start, *(key + b"\0" for key in holes)], [*holes, end])
    deletes = [Span(layout.named(layout.CONTROLS, campaign)), layout.index(campaign), *summarised]
    owners = layout.named(layout.BREEDERS, campaign), layout.bookmark(campaign)
    deletes += [layout.put_offs(campaign), layout.past(campaign), *map(Span, owners)]
    if len(deletes) > MAX_OPERATIONS:
        raise _no_room(campaign)
    return await landed(store, Transaction(guards, deletes=deletes))


async def _lacks_what_orders_brought_back(summary: Tally, view: View) -> bool:
    """An order that the summary has not weighed can make a member of a result that it dropped.

    The summary may even hold that order, if it came while the summary was being written.
    """
    tally = view.tally
    orders = tally.overruling(tally.position)
    for stage in SCORED_STAGES:
        part = summary.stages[stage]
        stamps = part.payable_of, part.contenders_of
        if all((stamp[1] if stamp else 0) == orders.position for stamp in stamps):
            continue
        kept = {*part.kept(), *tally.stages[stage].marked}
        needed = *await view.payable_front(stage, tally, orders), *await view.contenders(stage)
        if not kept.issuperset(needed):
            return True
    return False


def _no_room(campaign: str) -> StoreFull:
    return StoreFull(
        f"the store is full, and campaign {campaign} needs a little room before it can be archived:"
        " first archive or delete another, or free disk space"
    )
