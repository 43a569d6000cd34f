"""A server's side of the worker protocol: connections, and where each message goes."""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import partial
from itertools import takewhile

import msgspec
from aiohttp import web

from fabricsearch import __version__
from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.common.workers import Connection
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import read_part
from fabricsearch.service.log.damage import note_damage
from fabricsearch.service.log.records import decode
from fabricsearch.service.server.evaluations import UserEvaluations
from fabricsearch.service.server.ownership.manager import OwnershipManager
from fabricsearch.service.server.reader.view import read_header
from fabricsearch.service.system.rationed_log import RationedLog
from fabricsearch.service.wire.channel import Channel
from fabricsearch.service.wire.outbox import Outbox
from fabricsearch.service.wire.packing import packed, unpacked
from fabricsearch.service.wire.protocol import (
    USER_LEASE,
    VERSION,
    Ask,
    Busy,
    CablePart,
    Claim,
    Closed,
    Echo,
    Hello,
    Hold,
    Leave,
    Need,
    Proposed,
    Relay,
    Release,
    Renew,
    Report,
    Routes,
    ServerFrame,
    Submit,
    Text,
    ToBreeder,
    ToPartition,
    ToServer,
    ToWorker,
)
from fabricsearch.service.wire.route_changes import RouteEncoder
from fabricsearch.service.wire.turnstile import Turnstile
from fabricsearch.store.base import Guard, Span, Unavailable

log = logging.getLogger(__name__)

IS_TRUSTED = web.RequestKey[Callable[[float], bool]]("is trusted")
"""Whether the worker's token is known to have been valid then. If not, it cannot save or read."""
ONLY_TEAMS = web.RequestKey[tuple[str, ...]]("only teams")
"""Those to which the worker's token is limited, if it is."""
TOKEN = web.RequestKey[Callable[[], Guard]]("token")
"""As in `Connection`."""
MOST_HELD = 256
_MOST_TEAMS_KNOWN = 4096
_HELD_S = 0.05

_ABOUT_KEYS = (Claim, Submit, Hold, Release)
_ABOUT_LEASES = (Report, Ask, Renew, Proposed)
_Guarded = Submit | Need | Ask | Proposed | Echo
"""These save something, or lead to an answer with a campaign's data. An echo may not pass them."""
_EARLY_S = 0.1
"""A worker may hear that this server has taken a campaign just before the server reads that."""
_STALE_S = 10
_FRAME = msgspec.json.Decoder(ServerFrame)


class Hub:
    """A message for something that this server does not own is dropped, or answered Busy."""

    def __init__(
        self, context: Context, ownership: OwnershipManager, evaluations: UserEvaluations
    ) -> None:
        self._context = context
        self._ownership = ownership
        self._evaluations = evaluations
        self.turnstile = Turnstile()
        self.route_encoder = RouteEncoder()
        self.refusals = RationedLog(log, "workers that were refused")
        self._fetches: dict[Need, tuple[asyncio.Task[None], list[str]]] = {}
        self._teams: dict[str, str] = {}
        """By campaign."""
        self._lookups: set[asyncio.Task[None]] = set()
        self._open: dict[str, list[Connection]] = {}
        """By worker, the oldest first. One that calls by two addresses soon closes either."""
        self._kills: dict[str, int] = {}
        self._refused: dict[tuple[str, str], float] = {}

    async def serve(self, request: web.Request) -> web.WebSocketResponse:
        """One worker's WebSocket."""
        socket = web.WebSocketResponse(compress=False)
        await socket.prepare(request)
        if request.transport:
            is_trusted = request.get(IS_TRUSTED, lambda _: True)
            rights = is_trusted, request.get(ONLY_TEAMS, ()), request.get(TOKEN)
            await _Conversation(self, self._context, request.transport, *rights).run()
        return socket

    @contextlib.contextmanager
    def connected(
        self,
        hello: Hello,
        send: Callable[[list[ToWorker]], None],
        only_teams: Collection[str] = (),
        token: Callable[[], Guard] | None = None,
    ) -> Iterator[Connection]:
        """Raises ValidationError for a worker of another release."""
        if (hello.release, hello.version) != (__version__, VERSION):
            why = (
                f"the server is of release {__version__} and the worker of {hello.release:.20}:"
                " install the same release of fabricsearch on both"
            )
            self._context.workers.refused(why, self._context.clock.now())
            raise msgspec.ValidationError(why)
        connections = self._context.workers.connections
        if teams := frozenset(only_teams):  # So that it cannot take another worker's name.
            hello = msgspec.structs.replace(hello, worker=f"{sorted(teams)}/{hello.worker}")
        connection = Connection(hello, Outbox(send), teams, token)
        (links := self._open.setdefault(hello.worker, [])).append(connection)
        self._use(connection)
        self._context.counters.workers_connected += 1
        try:
            yield connection
        finally:
            self._context.counters.workers_connected -= 1
            links.remove(connection)
            if not links:
                del self._open[hello.worker]
            if connections.get(hello.worker) is connection:
                del connections[hello.worker]
                self._left(hello.worker)  # What was last sent to it may be lost.
                if links:
                    self._use(links[-1])

    def _use(self, connection: Connection) -> None:
        """Only a worker's present connection is sent routes, so this one may have missed some."""
        if self._context.workers.connections.get(connection.hello.worker) is not connection:
            self._context.workers.connections[connection.hello.worker] = connection
            connection.send_routes(self._ownership.routes)

    def receive(self, connection: Connection, frame: ServerFrame) -> None:
        """Each partition and breeder gets its messages together, in their order."""
        if frame.cluster != self._context.settings.cluster:
            return
        worker, partitions = connection.hello.worker, self._context.settings.partitions
        self._use(connection)
        if frame.kills > self._kills.get(worker, 0):
            self._kills[worker] = frame.kills
            self._stumbled(worker)
        by_partition: dict[int, list[ToPartition]] = defaultdict(list)
        by_campaign: dict[str, list[ToBreeder]] = defaultdict(list)
        messages = self._allowed(connection, frame) if connection.only_teams else frame.messages
        waited_s = None
        for message in messages:
            if isinstance(message, _ABOUT_KEYS):
                number = layout.partition_of(message.campaign, message.key, partitions)
                by_partition[number].append(message)
                if isinstance(message, Submit) and message.waited_s is not None:
                    waited_s = message.waited_s
            elif isinstance(message, Report) and message.lease.startswith(USER_LEASE):
                self._evaluations.receive(worker, message)
            elif isinstance(message, _ABOUT_LEASES):
                by_campaign[message.campaign].append(message)
                if isinstance(message, Renew):
                    self._evaluations.receive(worker, message)
            elif isinstance(message, Relay):
                self._context.workers.relay(worker, message)
            elif isinstance(message, Need):
                self._need(worker, message)
            elif isinstance(message, Echo):
                connection.outbox.put(message)
        if waited_s is not None:
            self._context.workers.note_wait(waited_s, self._context.clock.now())
        token = connection.token() if connection.token else None
        for number, about_keys in by_partition.items():
            if partition := self._ownership.partitions.shells.get(number):
                partition.receive(worker, about_keys, token)
            else:
                _say_later(connection, about_keys)
        for campaign, about_leases in by_campaign.items():
            if breeder := self._ownership.campaigns.shells.get(campaign):
                breeder.receive(worker, about_leases)
            elif asks := [message for message in about_leases if isinstance(message, Ask)]:
                asyncio.get_running_loop().call_later(
                    _EARLY_S, self._ask_again, connection, asks[-1]
                )
        if frame.messages and isinstance(frame.messages[-1], Leave):
            del self._context.workers.connections[worker]
            self._left(worker, for_good=True)

    def _ask_again(self, connection: Connection, ask: Ask) -> None:
        worker, breeder = (
            connection.hello.worker,
            self._ownership.campaigns.shells.get(ask.campaign),
        )
        if breeder and self._context.workers.connections.get(worker) is connection:
            breeder.receive(worker, [ask])

    def _allowed(self, connection: Connection, frame: ServerFrame) -> Iterator[ToServer]:
        """For a worker that is limited to some teams. To it, other campaigns do not exist."""
        unknown: dict[str, list[ToServer]] = defaultdict(list)
        for message in frame.messages:
            if isinstance(message, Relay | Leave | Echo):
                yield message
            elif message.campaign not in self._teams:
                unknown[message.campaign].append(message)
            elif connection.serves(self._teams[message.campaign]):
                yield message
            else:
                _say_it_is_gone(connection, message)
        for campaign, messages in unknown.items():
            looking = self._look_up(connection, campaign, ServerFrame(frame.cluster, messages))
            self._lookups.add(task := asyncio.create_task(looking))
            task.add_done_callback(self._lookups.discard)

    async def _look_up(self, connection: Connection, campaign: str, frame: ServerFrame) -> None:
        """Find the campaign's team, which never changes, and then take the frame again."""
        try:
            team = (await read_header(self._context.store, campaign)).team
        except (NotFound, Damaged):
            for message in frame.messages:
                _say_it_is_gone(connection, message)
        except Unavailable:
            _say_later(connection, frame.messages)
        else:
            if len(self._teams) >= _MOST_TEAMS_KNOWN:
                del self._teams[next(iter(self._teams))]
            self._teams[campaign] = team
            if self._context.workers.connections.get(connection.hello.worker) is connection:
                self.receive(connection, frame)

    def _need(self, worker: str, need: Need) -> None:
        if need not in self._fetches:
            self._fetches[need] = (asyncio.create_task(self._fetch(need)), [])
        if worker not in self._fetches[need][1]:
            self._fetches[need][1].append(worker)

    def _stumbled(self, worker: str) -> None:
        self._evaluations.stumbled(worker)
        for breeder in self._ownership.campaigns.shells.values():
            breeder.stumbled(worker)

    def _left(self, worker: str, for_good: bool = False) -> None:
        self._kills.pop(worker, None)
        self._evaluations.left(worker, for_good)
        for partition in self._ownership.partitions.shells.values():
            partition.left(worker)
        for breeder in self._ownership.campaigns.shells.values():
            breeder.left(worker, for_good)

    async def _fetch(self, need: Need) -> None:
        try:
            answer = await self._read(need)
        except Unavailable:
            return
        except Damaged as error:
            await note_damage(self._context.store, need.campaign, error)
            answer = Text(need.campaign, need.sha256, None)
        finally:
            _, workers = self._fetches.pop(need)
        is_gone = isinstance(answer, Text) and answer.text is None
        for worker in workers:
            if is_gone or self._has_work(need.campaign):
                self._context.workers.send(worker, answer)
            elif self._keeps_asking(worker, need.campaign):
                self._context.workers.send(worker, Text(need.campaign, need.sha256, None))

    def _has_work(self, campaign: str) -> bool:
        """Workers may read no other campaign."""
        is_searching = campaign in self._ownership.routes.campaigns
        return is_searching or campaign in self._context.workers.evaluating

    def _keeps_asking(self, worker: str, campaign: str) -> bool:
        """Then its tasks are stale. At first, it may only be that its routes or ours are."""
        now_s = self._context.clock.now()
        self._refused = {who: s for who, s in self._refused.items() if now_s < s + 2 * _STALE_S}
        return now_s > self._refused.setdefault((worker, campaign), now_s) + _STALE_S

    async def _read(self, need: Need) -> Text | CablePart:
        store, campaign, sha256 = self._context.store, need.campaign, need.sha256
        if sha256:
            with contextlib.suppress(NotFound):
                part, is_last = await read_part(store, campaign, sha256, need.part)
                return CablePart(campaign, sha256, need.part, part, is_last)
            return Text(campaign, sha256, None)
        [entries] = (await store.read(Span(layout.campaign_input(campaign)))).spans
        return Text(campaign, "", decode(entries[0], bytes).decode() if entries else None)


class _Conversation:
    """One connection: a Hello, and then frames."""

    def __init__(
        self,
        hub: Hub,
        context: Context,
        transport: asyncio.Transport,
        is_trusted: Callable[[float], bool],
        only_teams: Collection[str] = (),
        token: Callable[[], Guard] | None = None,
    ) -> None:
        self._only_teams, self._token = only_teams, token
        self._hub = hub
        self._is_trusted = is_trusted
        self._context = context
        self._cluster = context.settings.cluster
        self._channel = Channel(transport, self._take, is_client=False)
        self._leaving = contextlib.ExitStack()
        self._connection: Connection | None = None
        self._held: dict[object, tuple[float, _Guarded]] = {}
        """Messages that wait for a look at the token, with the times at which they came."""
        self._releasing: asyncio.Task[None] | None = None
        self._routes: Routes | None = None
        """The last that were sent, if the worker takes changes."""

    async def run(self) -> None:
        with self._leaving:
            try:
                await self._channel.run()
            except msgspec.MsgspecError as error:
                self._hub.refusals.warning("closed a worker's connection: %s", error)

    def _take(self, data: bytes) -> None:
        if self._connection is None:
            hello = msgspec.json.decode(data, type=Hello)
            greeting = self._hub.connected(hello, self._send, self._only_teams, self._token)
            self._connection = self._leaving.enter_context(greeting)
            return
        frame = _FRAME.decode(unpacked(data))
        if self._hub.turnstile.passes(len(frame.messages)):
            self._context.workers.lag_s = 0
            self._pass_on(self._connection, frame)
        else:
            self._channel.hold()
            admit = partial(self._admit, self._connection, frame, self._context.clock.now())
            self._hub.turnstile.wait(len(frame.messages), admit)

    def _admit(self, connection: Connection, frame: ServerFrame, came_at: float) -> None:
        self._context.workers.lag_s = self._context.clock.now() - came_at
        self._channel.release()
        if self._channel.is_open:
            self._pass_on(connection, frame)

    def _pass_on(self, connection: Connection, frame: ServerFrame) -> None:
        """On a slow store no look at the token is ever recent, so messages wait for the next."""
        if not self._is_trusted(now := time.monotonic()):
            kept = frame.messages[:0]
            for message in frame.messages:
                if not isinstance(message, _Guarded):
                    kept.append(message)
                elif frame.cluster == self._cluster and len(self._held) < MOST_HELD:
                    self._held.setdefault(_subject_of(message), (now, message))
                else:
                    _say_later(connection, [message])
            frame = msgspec.structs.replace(frame, messages=kept)
            if self._held and not self._releasing:
                self._releasing = asyncio.create_task(self._release(connection))
        self._hub.receive(connection, frame)

    async def _release(self, connection: Connection) -> None:
        while self._held and self._channel.is_open:
            if due := [*takewhile(lambda each: self._is_trusted(self._held[each][0]), self._held)]:
                messages = [self._held.pop(subject)[1] for subject in due]
                self._hub.receive(connection, ServerFrame(self._cluster, [*messages]))
            await asyncio.sleep(_HELD_S)
        self._releasing = None

    def _send(self, messages: list[ToWorker]) -> None:
        sent = [self._step_to(each) if type(each) is Routes else each for each in messages]
        self._channel.send(packed({"cluster": self._cluster, "messages": sent}))

    def _step_to(self, routes: Routes) -> msgspec.Raw:
        step = self._hub.route_encoder.step(self._routes, routes)
        if self._connection and self._connection.hello.takes_changes:
            self._routes = routes
        return step


def _say_later(connection: Connection, dropped: Iterable[ToServer]) -> None:
    for message in dropped:
        if isinstance(message, Claim | Submit):
            connection.outbox.put(Busy(message.attempt))


def _say_it_is_gone(connection: Connection, message: ToServer) -> None:
    if isinstance(message, Claim | Submit):
        connection.outbox.put(Closed(message.attempt))
    elif isinstance(message, Need):
        connection.outbox.put(Text(message.campaign, message.sha256, None))


def _subject_of(message: _Guarded) -> object:
    """A worker repeats what has no answer. So only the first is held, and the rest may drop."""
    if isinstance(message, Submit):
        return message.campaign, message.attempt
    if isinstance(message, Echo):
        return Echo
    return message.campaign if isinstance(message, Ask) else message
