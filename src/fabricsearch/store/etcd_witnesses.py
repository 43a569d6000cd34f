"""Check one member's answer against the other voters' copies.

Raft makes the members' logs equal, but each applies the log to its own file, judges guards on that
file, and answers alone. So one changed bit can give a wrong read, or a commit that no other made.
"""

import asyncio
import contextlib
import math
from collections.abc import Collection, Sequence
from functools import partial
from typing import NamedTuple

from fabricsearch.store.base import Span, Unavailable
from fabricsearch.store.etcd_copies import Copy, IsWhole, Verdict, broken, judge
from fabricsearch.store.etcd_failover import CALLS_AHEAD, PATIENCE_S, PAUSE_S, Failover
from fabricsearch.store.etcd_grpc import Members
from fabricsearch.store.etcd_member import NotReached, Outlived
from fabricsearch.store.etcd_messages import reading
from fabricsearch.store.tasks import begin, drop

LIST_S = 2.0
"""How long a list of the voters is used, while one of them answers."""
LATE_S = 0.05
"""The least wait before a further voter is asked. It is longer while answers are slow."""
POLL_S = 1.5
"""The wait for a voter that would only add to a verdict."""
_LOOK_S, _ASK_AGAIN_S = 1.0, 0.25
_PAUSES_S = 0.001, 0.003, 0.01, 0.03, 0.06, 0.1, 0.1
_Asked = set[asyncio.Task[Copy]]


class Voter(NamedTuple):
    id: int
    endpoint: str


class Witnesses:
    """For answers that came through `failover`. Make it inside a running event loop."""

    def __init__(self, members: Members, failover: Failover, is_whole: IsWhole) -> None:
        self.is_whole = is_whole
        self.listing_s = math.inf
        """How long the last list of the voters took. That needs neither a disk nor a majority."""
        self._members = members
        self._failover = failover
        self._loop = asyncio.get_running_loop()
        self._voters: list[Voter] = []
        """The last to answer first comes first, unless it was slow."""
        self._listed_at = self._timed_at = -math.inf
        """When the last list was asked for, and when the last that came was."""
        self._listings: dict[str, asyncio.Task[None]] = {}
        """By the endpoint that was asked, so that one which hangs holds up no other."""
        self._slowest_s = 0.0

    async def others(self, member: int) -> list[Voter]:
        """The voters besides that one. One that has never run has no endpoint."""
        if not self._voters:
            await asyncio.shield(self._listing())
        elif self._loop.time() > self._listed_at + LIST_S:
            listing = self._listing()
            if len(self._voters) == 1:  # Otherwise the old list gives a witness meanwhile.
                await asyncio.wait([listing])
        return [voter for voter in self._voters if voter.id != member]

    def list_soon(self) -> None:
        """The list of the voters may be why a call gets nowhere."""
        self._listed_at = min(self._listed_at, self._loop.time() - LIST_S + 4 * PAUSE_S)

    async def two(
        self, spans: Sequence[Span], revision: int, holders: Collection[int]
    ) -> tuple[Copy | None, Copy | None]:
        """Two copies of a revision, read at once. If one voter fails, both may be another's."""
        own = self._failover.member
        voters = [voter.id for voter in await self.others(0)]
        one, other, *_ = *sorted(voters, key=lambda id: (id not in holders, id != own)), 0
        if not other:
            return await self.second(0, spans, revision), None
        beside = asyncio.create_task(self.second(one, spans, revision, [other]))
        try:
            return await self.second(other, spans, revision, [one]), await beside
        finally:
            drop([beside])

    async def second(
        self, member: int, spans: Sequence[Span], revision: int, holders: Collection[int] = ()
    ) -> Copy | None:
        """Another voter's copy, at that revision or else the newest. None if there is no other.

        Those that are known to hold the revision are asked first.
        """
        give_up_at = self._loop.time() + PATIENCE_S
        while others := await self.others(member):
            others.sort(key=lambda voter: voter.id not in holders)
            try:
                return await self._first_of(others, spans, revision)
            except Outlived:
                raise
            except Unavailable as error:
                if self._loop.time() > give_up_at:
                    why = f"no majority of the nodes answered (none confirmed an answer: {error})"
                    raise Unavailable(why) from error
                self.list_soon()
                await asyncio.sleep(PAUSE_S)
        return None

    async def poll(
        self,
        known: Sequence[Copy],
        spans: Sequence[Span],
        revision: int,
        *,
        hears_all: bool = False,
    ) -> list[Copy]:
        """Those copies, and other voters' until a verdict that is whole."""
        copies, heard = list(known), {copy.member for copy in known}
        unheard = [voter for voter in await self.others(0) if voter.id not in heard]
        asked = {asyncio.create_task(self.ask(voter, spans, revision)) for voter in unheard}
        try:
            while asked:
                verdict = judge(copies, self.is_whole)
                if verdict and not hears_all and not broken(verdict.pages, self.is_whole):
                    break
                done, asked = await _next_done(asked, POLL_S if verdict else None)
                copies += [task.result() for task in done if not task.exception()]
                if not done:
                    break
        finally:
            drop(asked)
        return copies

    async def verdict(self, known: Sequence[Copy], spans: Sequence[Span], revision: int) -> Verdict:
        """For copies that differ or fail their checksums. Those that differ are asked last."""
        if not (verdict := judge(await self.poll(known, spans, revision), self.is_whole)):
            raise Unavailable("two nodes' stores differ, and no majority says which is right")
        self._voters.sort(key=lambda voter: voter.id in verdict.differing)
        return verdict

    async def ask(self, voter: Voter, spans: Sequence[Span], revision: int) -> Copy:
        """A member that lags is asked again, at last in the slow way that makes it catch up."""
        if not voter.endpoint:
            raise Unavailable("a new node has yet to start")
        call = partial(self._members.call, voter.endpoint, "Txn", timeout_s=self._failover.limit_s)
        for pause_s in (*_PAUSES_S, 0) if revision else (0,):
            with contextlib.suppress(NotReached):
                copy = Copy.of(await call(reading(spans, revision, bool(pause_s))), revision)
                if copy.member != voter.id:
                    raise Unavailable(f"another member answers at {voter.endpoint}")
                return copy
            await asyncio.sleep(pause_s)
        return Copy(voter.id, revision, None)

    async def close(self) -> None:
        """End the calls that nobody waits for."""
        drop(self._listings.values())
        await asyncio.gather(*self._listings.values(), return_exceptions=True)

    def _listing(self) -> asyncio.Task[None]:
        endpoint = self._failover.endpoint
        if endpoint not in self._listings or self._listings[endpoint].done():
            self._listed_at = self._loop.time()
            self._listings[endpoint] = begin(self._list(endpoint))
        return self._listings[endpoint]

    async def _list(self, endpoint: str) -> None:
        began = self._loop.time()
        reply = await self._members.call(endpoint, "MemberList", {}, self._failover.limit_s)
        self.listing_s, self._timed_at = self._loop.time() - began, began
        listed = [each for each in reply.members if not each.is_learner]
        voters = [Voter(each.id, next(iter(each.client_urls), "")) for each in listed]
        self._failover.hear_of([voter.endpoint for voter in voters])
        ranks = {voter: rank for rank, voter in enumerate(self._voters)}
        self._voters = sorted(voters, key=lambda voter: ranks.get(voter, len(ranks)))

    async def _first_of(
        self, voters: Sequence[Voter], spans: Sequence[Span], revision: int
    ) -> Copy:
        """The next is asked when one fails or is late.

        One that has failed is asked again while another has yet to answer its first call. During
        an election all others refuse, and the one that is left may be silent for good.
        """
        waiting, failed, unheard, trouble = list(voters), list[Voter](), set(voters), None
        asked: dict[asyncio.Task[Copy], tuple[Voter, float]] = {}

        def ask(voter: Voter) -> None:
            asked[asyncio.create_task(self.ask(voter, spans, revision))] = voter, self._loop.time()

        try:
            while unheard:
                if waiting:
                    ask(waiting.pop(0))
                done, _ = await (
                    self._until_late({*asked})
                    if waiting
                    else _next_done({*asked}, _ASK_AGAIN_S if failed else None)
                )
                for task, error in [(task, task.exception()) for task in done]:
                    voter, sent_at = asked.pop(task)
                    if not (trouble := error):
                        return self._note(task.result(), sent_at)
                    unheard.discard(voter)
                    failed.append(voter)
                while failed and not (done or waiting):
                    ask(failed.pop())
        finally:
            drop(asked)
        assert trouble
        raise trouble

    async def _until_late(self, asked: _Asked) -> tuple[_Asked, _Asked]:
        """Each that is under way doubles the wait. It is cut short once a slow spell has ended.

        A list of the voters that comes quickly shows that.
        """
        began, left_s = self._loop.time(), self._late_s() * 2 ** (len(asked) - 1)
        while True:
            done, asked = await _next_done(asked, min(left_s, _LOOK_S))
            left_s, waited_s = left_s - _LOOK_S, self._loop.time() - began
            is_quick = self._timed_at >= began and CALLS_AHEAD * self.listing_s < waited_s
            if done or left_s <= 0 or is_quick:
                return done, asked
            if self._loop.time() > self._listed_at + LIST_S:
                self._listing()

    def _late_s(self) -> float:
        """Asking further voters makes busy machines busier."""
        return max(LATE_S, 4 * self._slowest_s, 4 * self._failover.slowest_s)

    def _note(self, copy: Copy, sent_at: float) -> Copy:
        """The member in use waits for a majority. So if it is far quicker, another voter is too."""
        took_s = self._loop.time() - sent_at
        is_quick = took_s <= max(LATE_S, 2 * self._failover.slowest_s)
        self._slowest_s = max(took_s, 0.9 * self._slowest_s)
        self._voters.sort(key=lambda voter: (voter.id == copy.member) != is_quick)
        return copy


async def _next_done(asked: _Asked, timeout_s: float | None) -> tuple[_Asked, _Asked]:
    return await asyncio.wait(asked, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
