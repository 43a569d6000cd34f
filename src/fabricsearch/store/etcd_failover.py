"""Calls to an etcd cluster, through whichever member works.

A call that is late may be lost, or the machines may be busy. Sending it again would make busy
machines busier. So lateness only starts a search for a working member. Calls are given up if that
finds another member or leader.
"""

import asyncio
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fabricsearch.store.base import Overdue, StoreFull, Unavailable, WentBack
from fabricsearch.store.etcd_grpc import Members, Method
from fabricsearch.store.etcd_member import NotSent, Outlived
from fabricsearch.store.etcd_messages import Message

LATE_S = 0.4
"""The least wait before a search. It is longer while answers are slow."""
LONGEST_S = 6.0
"""The wait for any answer, unless answers are slow."""
STARVED_S = 120.0
"""The most that it grows to. Raft's own share of a call has a limit too, as `Overdue` says."""
CALLS_AHEAD = 32
"""On starved machines, a call may wait behind this many others."""
PATIENCE_S = 2.5
"""No new attempt starts after this long. It outlasts an election."""
PAUSE_S = 0.03
LONGEST_PAUSE_S = 0.25
ANSWERS_TO_MOVE = 3
"""What another member must give in a row, before the one in use gives one."""
SHUNNED_S = 10.0
"""Time for a node whose store has parted from the others' to stop, and fetch theirs."""
_ANY_READ = {"success": [{"request_range": {"key": b"~"}}]}


class _Route(NamedTuple):
    """A request that went to a hung member, or on to a deposed leader, is never answered."""

    endpoint: str
    term: int


class Failover:
    """Make it inside a running event loop. The first endpoint is used until it fails."""

    def __init__(self, members: Members, endpoints: Sequence[str], follows: bool = False) -> None:
        self._members, self._follows = members, follows
        self._endpoints = self._given = endpoints
        self._loop = asyncio.get_running_loop()
        self._route = _Route(endpoints[0], 0)
        self._found = asyncio.Event()
        self._found.set()
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._in_flight: dict[asyncio.Timeout, _Route] = {}
        self.slowest_s = 0.0
        """The longest that an answer has taken lately."""
        self._probed_s = 0.0
        """How long the answer took that ended the last search. It fades as `slowest_s` does."""
        self._trouble = ""
        self._late_call: asyncio.Timeout | None = None
        """The one whose lateness is the only reason for the search."""
        self.confirmed = 0
        """The newest revision that a caller has been given. One member's word could be damage."""
        self._members_at: dict[str, int] = {}
        self._shunned_until: dict[str, float] = {}
        self._detour_until = 0.0
        """No call goes straight to the leader until then, since one has failed."""

    async def call(
        self, method: Method, request: Mapping[str, object], *, repeatable: bool, leader: str = ""
    ) -> Message:
        """What is not `repeatable` is sent again only if it was never taken.

        While all is well, the first try goes to `leader`. A follower would pass the request on, and
        hear of its outcome, only between its own syncs.
        """
        give_up_at = self._loop.time() + PATIENCE_S
        if not self._route.term:
            self._search(f"{self._route.endpoint} has not answered yet")
        is_well = self._found.is_set() and self._loop.time() > self._detour_until
        if not is_well or self._is_shunned(leader):
            leader = ""
        failure = Unavailable
        while await self._has_route(give_up_at):
            try:
                return await self._attempt(method, request, leader)
            except (StoreFull, Outlived):
                raise
            except Unavailable as error:
                if leader:
                    self._detour_until, leader = self._loop.time() + SHUNNED_S, ""
                self._search(str(error))
                failure = Overdue if isinstance(error, Overdue) else Unavailable
                if not (repeatable or isinstance(error, NotSent)) or self._loop.time() > give_up_at:
                    break
                await asyncio.sleep(PAUSE_S)
        raise failure(f"no majority of the nodes answered ({self._trouble})")

    @property
    def endpoint(self) -> str:
        """The one in use."""
        return self._route.endpoint

    @property
    def member(self) -> int:
        """The id of the one in use, or 0 if it has yet to answer."""
        return self._members_at.get(self._route.endpoint, 0)

    @property
    def late_s(self) -> float:
        """When a call is in doubt."""
        return max(LATE_S, min(4 * self.slowest_s, LONGEST_S + self.slowest_s))

    @property
    def limit_s(self) -> float:
        """When a call is given up. A fixed time would let no call through on slower machines."""
        return min(max(LONGEST_S, CALLS_AHEAD * self.slowest_s, 2 * self._probed_s), STARVED_S)

    def hear_of(self, voters: Sequence[str]) -> None:
        """Their endpoints, as just listed."""
        if self._follows:
            self._endpoints = [*dict.fromkeys([*self._given, self.endpoint, *filter(None, voters)])]

    def confirm(self, revision: int) -> None:
        """From now on, a member that answers with an earlier one has failed."""
        self.confirmed = max(self.confirmed, revision)

    def shun(self, member: int) -> None:
        """Leave a member whose store is not the others'."""
        for endpoint in [at for at, each in self._members_at.items() if each == member]:
            self._shunned_until[endpoint] = self._loop.time() + SHUNNED_S
            if endpoint == self._route.endpoint:
                self._search(f"the store at {endpoint} differs from the other nodes'")

    async def close(self) -> None:
        """End the search, and close every connection."""
        for probe in self._probes.values():
            probe.cancel()
        await asyncio.gather(*self._probes.values(), return_exceptions=True)
        await self._members.close()

    def _is_shunned(self, endpoint: str) -> bool:
        return self._loop.time() < self._shunned_until.get(endpoint, 0)

    async def _has_route(self, give_up_at: float) -> bool:
        if self._found.is_set():
            return True
        try:
            async with asyncio.timeout_at(give_up_at):
                return await self._found.wait()
        except TimeoutError:
            return False

    async def _attempt(self, method: Method, request: Mapping[str, object], leader: str) -> Message:
        route, sent_at, limit = self._route, self._loop.time(), asyncio.timeout(None)
        late = self._loop.call_later(self.late_s, self._search_beside, limit)
        try:
            async with limit:
                self._in_flight[limit] = route
                reply = await self._ask(leader or route.endpoint, method, request, self.limit_s)
        except TimeoutError:
            raise Unavailable(f"{route.endpoint} or its leader failed") from None
        finally:
            late.cancel()
            self._in_flight.pop(limit, None)
        if reply.header.raft_term == route.term:  # A wait for an election says nothing of speed.
            self.slowest_s = max(self._loop.time() - sent_at, 0.9 * self.slowest_s)
            self._probed_s *= 0.9
            if self._late_call is limit and method == "Txn" and route == self._route:
                self._found.set()  # It was only slow, and further probes would make it slower.
        elif route == self._route:
            self._route = _Route(route.endpoint, reply.header.raft_term)
        return reply

    async def _ask(
        self, endpoint: str, method: Method, request: Mapping[str, object], timeout_s: float
    ) -> Message:
        """A member whose revision has fallen counts as failed, so no further call goes to it."""
        seen = self.confirmed
        reply = await self._members.call(endpoint, method, request, timeout_s)
        self._members_at[endpoint] = reply.header.member_id
        if method == "Txn" and reply.header.revision < seen:  # A status may lag.
            raise WentBack(seen, reply.header.revision)
        return reply

    def _search_beside(self, late_call: asyncio.Timeout) -> None:
        if self._found.is_set():
            self._search(f"{self._route.endpoint} is slow to answer")
            self._late_call = late_call

    def _search(self, trouble: str) -> None:
        """Hold new calls back, and ask each member, one question at a time for all the callers."""
        self._late_call = None
        if self._found.is_set():
            self._found.clear()
            self._trouble = trouble
            for endpoint in self._endpoints:
                if endpoint not in self._probes or self._probes[endpoint].done():
                    self._probes[endpoint] = asyncio.create_task(self._probe(endpoint))

    async def _probe(self, endpoint: str) -> None:
        """A linearizable read is answered only by a member that is part of a majority.

        One that gives no answer gets twice as long for the next, as all may be slow.
        """
        answers, pause_s, took_s = 0, PAUSE_S, 0.0
        if endpoint != self._route.endpoint:
            await asyncio.sleep(PAUSE_S)
        while not self._found.is_set():
            if self._is_shunned(endpoint):
                await asyncio.sleep(LONGEST_PAUSE_S)
                continue
            sent_at, limit_s = self._loop.time(), max(self.limit_s, min(2 * took_s, STARVED_S))
            try:
                reply = await self._ask(endpoint, "Txn", _ANY_READ, limit_s)
            except Unavailable as error:
                took_s = self._loop.time() - sent_at
                if endpoint == self._route.endpoint:
                    self._trouble = str(error)
                await asyncio.sleep(pause_s)
                answers, pause_s = 0, min(1.1 * pause_s, LONGEST_PAUSE_S)
                continue
            took_s = self._loop.time() - sent_at
            answers += ANSWERS_TO_MOVE if endpoint == self._route.endpoint else 1
            if answers >= ANSWERS_TO_MOVE and not self._found.is_set():
                self._probed_s = took_s
                self._take(_Route(endpoint, reply.header.raft_term))

    def _take(self, route: _Route) -> None:
        """Go this way from now on, and give up the calls that went another."""
        self._route = route
        self._found.set()
        for limit, taken in self._in_flight.items():
            if taken != route and not limit.expired():
                limit.reschedule(0)
