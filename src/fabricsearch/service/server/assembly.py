"""Put a server together over any store."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import NamedTuple

from fabricsearch.service.common.aside import Aside, in_a_thread
from fabricsearch.service.common.caller import ForCallers
from fabricsearch.service.common.contact import Contact
from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import sole_error
from fabricsearch.service.common.queue import BreederQueue
from fabricsearch.service.common.room import Room
from fabricsearch.service.common.settings import Counters, Settings
from fabricsearch.service.common.timing import Clock, Pace
from fabricsearch.service.common.workers import Workers
from fabricsearch.service.server.api.offload import Offload
from fabricsearch.service.server.breeder.processes import BreederProcesses
from fabricsearch.service.server.breeder.steps import Breeders
from fabricsearch.service.server.campaigns import Campaigns
from fabricsearch.service.server.evaluations import UserEvaluations
from fabricsearch.service.server.hub import Hub
from fabricsearch.service.server.migrations import migrate
from fabricsearch.service.server.ownership.homes import Homes
from fabricsearch.service.server.ownership.manager import OwnershipManager, Silences
from fabricsearch.service.server.reader.view import Views
from fabricsearch.service.server.release_gate import ReleaseGate
from fabricsearch.store.base import Store

_UPKEEP_PROCESSES = 2


class Server(NamedTuple):
    """What the HTTP API serves."""

    campaigns: Campaigns
    hub: Hub
    counters: Counters
    homes: Homes
    contact: Contact | None = None
    """The store as this server's own work uses it."""
    gate: ReleaseGate | None = None
    """The API's own reads and commits go through this."""


def new_context(store: Store, settings: Settings) -> Context:
    workers, room = Workers(settings.name), Room(store, settings.serves_a_folder)
    return Context(settings, store, Clock(), Counters(), workers, room, BreederQueue(), Pace())


@contextlib.asynccontextmanager
async def running(
    store: Store, settings: Settings, breeders: Breeders | None = None, silences: Silences = dict
) -> AsyncIterator[Server]:
    """A server that takes its share of the partitions and campaigns for as long as it is open.

    If it breaks, the body of the `with` is cancelled and the error is raised.
    """
    async with contextlib.AsyncExitStack() as stack:
        if breeders is None:
            breeders = await stack.enter_async_context(contextlib.aclosing(BreederProcesses()))
        aside: Aside = in_a_thread
        if isinstance(breeders, BreederProcesses):
            aside = stack.enter_context(contextlib.closing(Offload(_UPKEEP_PROCESSES))).run
        gate = ReleaseGate(store, settings.name)
        store = ForCallers(contact := Contact(gate))  # No part of a server gets the bare one.
        context = new_context(store, settings)
        views = Views(store, aside)
        ownership, evaluations = (
            OwnershipManager(context, breeders, views, silences),
            UserEvaluations(context),
        )
        campaigns = Campaigns(context, views, evaluations, ownership.hurry)
        with sole_error():
            async with asyncio.TaskGroup() as group:
                parts = context.clock.run(), context.room.run(), _take_part(gate, store, ownership)
                chores = campaigns.closings.run(), evaluations.withdraw_ended()
                tasks = [*map(group.create_task, (*parts, *chores))]
                homes = Homes(
                    settings.url,
                    lambda: (ownership.routes, ownership.peer_urls()),
                    ownership.relieved_urls,
                )
                hub = Hub(context, ownership, evaluations)
                yield Server(campaigns, hub, context.counters, homes, contact, gate)
                for task in tasks:
                    task.cancel()


async def _take_part(gate: ReleaseGate, store: Store, ownership: OwnershipManager) -> None:
    await gate.check()
    async with asyncio.TaskGroup() as group:
        group.create_task(migrate(store))
        await ownership.run()
