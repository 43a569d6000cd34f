"""Wait until a majority of the nodes' marks cover an answer, before anyone is given it.

A node's mark says, in its memory, how far its log has come. A disk that goes back behind its mark
may not vote. So every later majority has a member that holds what a majority's marks have covered.
Marks are moved on demand and need no disk, so their cost does not grow with what is written.

It follows that a poll of any majority's marks finds all that anyone has been given. So a read needs
neither Raft nor a sync to be linearizable. See journal/quorum-reads.md.
"""

import asyncio
from collections.abc import Mapping, Sequence

from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_failover import STARVED_S, Failover
from fabricsearch.store.etcd_links import ASK_AGAIN_S, LATE_S, Dialler, Link, Links, Marked, Point
from fabricsearch.store.etcd_member import EtcdConfig
from fabricsearch.store.etcd_witnesses import Witnesses

_REMEMBERED_S = 30.0
_STRAGGLERS_S = 0.005
"""The wait for more answers to a poll than it needs. They may spare moving the marks."""


class Overtaken(Unavailable):
    """A later leader came first, whose log may lack what the answer rests on."""


def covered_by(marks: Mapping[int, Marked]) -> Point | None:
    """The furthest that a majority's marks cover, of the voters as they were then or later."""
    reached = []
    for mark in marks.values():
        points = [marks[voter].point for voter in mark.voters if voter in marks]
        if 2 * sum(point.covers(mark.point) for point in points) > len(mark.voters):
            reached.append(mark.point)
    return max(reached, default=None)


def newest_shown(answers: Sequence[Marked]) -> Point | None:
    """The furthest that a majority's marks can have covered before these answers to one poll.

    None unless they come from a majority, and name the same voters. A majority from before or
    after a change of those still includes half of them.
    """
    if len({frozenset(answer.voters) for answer in answers}) != 1:
        return None
    voters = answers[0].voters
    points = sorted({a.member: a.point for a in answers if a.member in voters}.values())
    if 2 * len(points) <= len(voters):
        return None
    *earlier, newest = points[: len(voters) // 2 + 1]
    # A mark's term is read after its revision, so a later term does not prove a later revision.
    return newest if all(each.revision <= newest.revision for each in earlier) else None


class Marks:
    """Servers poll all of the voters' nodes. They have the same majority move, and more if late."""

    def __init__(self, config: EtcdConfig, failover: Failover, witnesses: Witnesses) -> None:
        assert config.marks
        self._failover, self._witnesses = failover, witnesses
        self._loop = asyncio.get_running_loop()
        self._wanted = self._covered = Point(0, 0)
        self._waiting: dict[asyncio.Future[None], Point | int] = {}
        self._polls = 0
        self._slowest_poll_s = self._slowest_poll_at = 0.0
        self._polled_at = 0.0
        """When the last poll began that a majority answered."""
        self._links = Links(Dialler(config.marks, config.tls), self._heard, self._limit_s)

    async def poll(self) -> Point | None:
        """A point that includes all that any server had been given before the call.

        None if a majority does not soon vouch for one.
        """
        await self._link()
        self._polls = number = self._polls + 1
        began = self._loop.time()
        give_up_at = began + self._failover.late_s
        for link in self._links.open.values():
            await link.poll(number)
        while True:
            point, is_final = self._outcome(number)
            if point:
                self._polled_at = max(self._polled_at, began)
                give_up_at = min(give_up_at, self._loop.time() + _STRAGGLERS_S)
            if is_final or (left_s := give_up_at - self._loop.time()) <= 0:
                return point
            await self._until_news(number, left_s)

    async def wait_for(self, point: Point) -> None:
        """Raises Unavailable if they do not come to cover it."""
        began = self._loop.time()
        while not self._covered.covers(point):
            if any(mark.point.term > point.term for mark in self._marks().values()):
                raise Overtaken("the store's leader has changed: try again")
            if (waited_s := self._loop.time() - began) > self._limit_s():
                raise Unavailable("no majority of the nodes answered (too few noted an answer)")
            if waited_s > ASK_AGAIN_S:
                self._witnesses.list_soon()
            await self._link()
            await self.ask_for(point)
            if not self._covered.covers(point):
                await self._until_news(point, min(LATE_S + waited_s, ASK_AGAIN_S))

    async def ask_for(self, point: Point) -> None:
        """Set the marks moving, while the caller has other things to wait for."""
        if self._covered.covers(point):
            return
        self._wanted = max([point, *(p for p in self._waiting.values() if isinstance(p, Point))])
        needed = self._links.majority
        for link in self._links.open.values():
            if needed:
                needed -= link.is_prompt()
                await link.ask(self._wanted)

    def holders(self, point: Point) -> set[int]:
        """The members nearby that are known to have applied it."""
        return {mark.member for mark in self._nearby().values() if mark.point.covers(point)}

    def leader(self) -> str:
        """The endpoint of the member that leads, if it is known and nearby."""
        for endpoint, mark in self._nearby().items():
            if mark.leader == mark.member and mark.point.term == self._covered.term:
                return endpoint
        return ""

    def silences(self) -> dict[str, float]:
        """By name, for how many seconds nodes have been silent while a majority answered.

        Where answers have lately been slow, twice that delay does not count.
        """
        until = self._polled_at - 2 * self._slow_poll_s()
        return {node: until - at for node, at in self._links.silent_since().items() if at < until}

    async def close(self) -> None:
        """Close every connection."""
        await self._links.close()

    async def _link(self) -> None:
        self._links.link_to({voter.endpoint for voter in await self._witnesses.others(0)})

    def _outcome(self, poll: int) -> tuple[Point | None, bool]:
        """By the answers so far, and whether further ones could not better it."""
        links = self._links.open.values()
        answers = [link.polled for link in links if link.polled.poll >= poll]
        awaited = [link for link in links if link.polled.poll < poll]
        if point := newest_shown([answer for answer in answers if answer.voters]):
            return point, self._covered.covers(point) or not any(map(Link.is_near, awaited))
        return None, not awaited or len(links) < self._links.majority

    async def _until_news(self, question: Point | int, timeout_s: float) -> None:
        self._waiting[news := self._loop.create_future()] = question
        timer = self._loop.call_later(timeout_s, _wake, news)
        try:
            await news
        finally:
            timer.cancel()
            del self._waiting[news]

    def _slow_poll_s(self) -> float:
        age_s = self._loop.time() - self._slowest_poll_at
        return self._slowest_poll_s * max(0, 1 - age_s / _REMEMBERED_S)

    def _limit_s(self) -> float:
        """Supervisors may be starved while their members are not."""
        slowest_s = max((link.took_s for link in self._links.open.values()), default=0)
        return max(self._failover.limit_s, min(4 * slowest_s, STARVED_S))

    def _marks(self) -> dict[int, Marked]:
        return {link.mark.member: link.mark for link in self._links.open.values() if link.mark}

    def _nearby(self) -> dict[str, Marked]:
        links = self._links.open.items()
        return {
            at: link.mark for at, link in links if link.mark and link.is_direct and link.is_near()
        }

    async def _heard(self, link: Link) -> None:
        if (took_s := min(link.poll_took_s, 1)) > self._slow_poll_s():
            self._slowest_poll_s, self._slowest_poll_at = took_s, self._loop.time()
        is_news = link.mark and not self._covered.covers(link.mark.point)
        if is_news and (reached := covered_by(self._marks())) and not self._covered.covers(reached):
            self._covered = reached
        term = link.mark.point.term if link.mark else 0
        for news, question in self._waiting.items():
            if isinstance(question, int):
                if any(self._outcome(question)):
                    _wake(news)
            elif self._covered.covers(question) or term > question.term:
                _wake(news)
        if any(isinstance(question, int) for question in self._waiting.values()):
            await link.poll(self._polls)
        if self._wanted > self._covered:
            await self.ask_for(self._wanted)


def _wake(news: asyncio.Future[None]) -> None:
    if not news.done():
        news.set_result(None)
