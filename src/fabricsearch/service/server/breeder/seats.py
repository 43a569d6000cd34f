"""What a breeder keeps for each part of its divided proposer. It outlives the part's process."""

from collections import deque
from collections.abc import Iterable
from itertools import islice

import msgspec

from fabricsearch.search.share import Share
from fabricsearch.search.surrogate import Example, Lesson, Timings
from fabricsearch.service.server.breeder.hosts import Channel, Hosts
from fabricsearch.service.server.breeder.news import (
    Beginning,
    Bulletin,
    News,
    Reply,
    Standing,
    packed,
)
from fabricsearch.service.wire.packing import unpacked
from fabricsearch.service.wire.protocol import COPY_IDLE_S

_WITHOUT_A_COPY_S, _MOST_STARTS = 30.0, 8
"""An error in proposing would end copy after copy. A new breeder meets it, and can report it."""
_ITEMS_A_BULLETIN, _MARKS_A_BULLETIN, _BYTES_AN_ORDER = 2048, 8192, 400_000
_LEAST_EXAMPLES, _EXAMPLES_KEPT = 256, 16_384
_LESSON_GROWTH, _EXAMPLES_A_LESSON = 0.1, 4000
"""Every copy gets each lesson's 70 kB, so the next waits for that share more examples, or these."""
_REPLY = msgspec.msgpack.Decoder(Reply)


class Bulletins:
    """All that every copy must hear, in order."""

    def __init__(self) -> None:
        self.draft = Bulletin()
        self.issued: list[bytes] = []

    def issue(self, least: int = 1) -> None:
        """Pack the draft if it has so many items."""
        if len(self.draft) >= least:
            self.issued.append(packed(self.draft))
            self.draft = Bulletin()

    def add_marks(self, marks: Iterable[bytes]) -> None:
        """Issue many at once."""
        each = iter(marks)
        while some := list(islice(each, _MARKS_A_BULLETIN)):
            self.issued.append(packed(Bulletin(marks=some)))

    def limit(self) -> None:
        """Keep each one short enough for an order."""
        self.issue(_ITEMS_A_BULLETIN)


class Seat:
    """A place for one process after another."""

    def __init__(self, hosts: Hosts) -> None:
        self.hosts, self.ready_at = hosts, hosts.now
        self.channel: Channel | None = None
        self.starts = 0
        """Of processes, since one last did any of its work."""

    @property
    def is_hopeless(self) -> bool:
        return self.hosts.now > self.ready_at + _WITHOUT_A_COPY_S or self.starts > _MOST_STARTS

    @property
    def is_empty(self) -> bool:
        return not self.channel or self.channel.is_lost

    @property
    def is_idle(self) -> bool:
        """Whether it has a process that can take an order."""
        return bool(self.channel and not (self.channel.is_lost or self.channel.is_awaited))

    @property
    def sent_at(self) -> float:
        return self.channel.sent_at if self.channel else 0

    @property
    def needs_an_order(self) -> bool:
        """Whether its worker would soon end the process."""
        return self.hosts.now > self.sent_at + COPY_IDLE_S / 3

    def take_reply(self) -> Reply | None:
        """A process that talks nonsense is given up."""
        if not (self.channel and (data := self.channel.reply)):
            return None
        self.channel.reply = b""
        try:
            reply = _REPLY.decode(unpacked(data))
        except msgspec.DecodeError:
            reply = None
        # No result would ever end the task of a genome with an offer.
        if not reply or len(reply.tries) % 4 or any(g.offer for g, _ in reply.proposals):
            self.close()
            return None
        return reply

    def close(self) -> None:
        if self.channel:
            self.hosts.close(self.channel)


class CopySeat(Seat):
    """One copy's share of the proposing."""

    def __init__(self, hosts: Hosts, share: Share, bulletins: Bulletins, is_added: bool) -> None:
        super().__init__(hosts)
        self.share, self._bulletins, self.is_added = share, bulletins, is_added
        self.standing = Standing()
        self.clear()

    def clear(self) -> None:
        """Forget what its last process was told."""
        self.news, self.ordered, self._heard = News(), 0, 0
        self._lesson: Lesson | None = None
        self.is_ready = False
        """Whether its copy has been told the history."""
        self.has_history = True
        """Whether its last order could not hold all the bulletins."""
        self.is_dry = self.is_current = False
        """The second is whether it was asked for the `standing` after the last news it got."""
        self._is_kept_alive = False
        """Whether its last order was only a keep-alive, whose answer nothing waits for."""

    @property
    def has_news(self) -> bool:
        """Whether its copy has yet to be sent anything that it must hear."""
        bulletins, news = self._bulletins, self.news
        is_unheard = self._heard < len(bulletins.issued) or len(bulletins.draft) > 0
        return is_unheard or bool(news.bounds or news.endings)

    @property
    def is_behind(self) -> bool:
        """Whether its copy has yet to hear or to answer anything."""
        is_awaited = self.channel and self.channel.is_awaited and not self._is_kept_alive
        return bool(is_awaited or self.has_news)

    def ask_for_standing(self) -> None:
        """Unless the last one still holds, since a campaign cannot end while a copy is asked."""
        self.news.wants_standing |= self.has_news or not self.is_current

    def send(self, lesson: Lesson | None) -> None:
        """Its news, with as many bulletins as one order holds."""
        assert self.channel
        news, has_news, room = self.news, self.has_news, _BYTES_AN_ORDER
        self._bulletins.issue()
        while self._heard < len(issued := self._bulletins.issued) and room > 0:
            news.bulletins.append(issued[self._heard])
            self._heard, room = self._heard + 1, room - len(issued[self._heard])
        self.news, self.has_history = News(), self._heard < len(issued)
        if news.count and lesson is not self._lesson:
            news.lesson = self._lesson = lesson
        self.ordered = news.count
        self._is_kept_alive = self.is_ready and not (news.count or news.wants_standing or has_news)
        if not self._is_kept_alive:
            self.is_current = news.wants_standing
        self.hosts.send(self.channel, msgspec.msgpack.encode(news))


class LearnerSeat(Seat):
    """A new learner goes on from the last lesson, with the latest examples."""

    def __init__(self, hosts: Hosts) -> None:
        super().__init__(hosts)
        self.lesson: Lesson | None = None
        self.timings = Timings()
        self._examples: deque[Example] = deque(maxlen=_EXAMPLES_KEPT)
        self._told = self._sent = 0
        self._lesson_due = 0.0

    def tell(self, example: Example) -> None:
        self._examples.append(example)
        self._told += 1

    def keep_up(self, campaign_json: str) -> float:
        """Take its reply, or replace it, and give its next order. Returns the time that it used."""
        news, reply = News(), self.take_reply()
        if reply:
            self.ready_at, self.lesson = self.hosts.now, reply.lesson or self.lesson
            self.starts = 0 if reply.lesson else self.starts
        if self.is_empty and (channel := self.hosts.open(is_light=True)):
            self.channel, self.starts, self._sent = channel, self.starts + 1, 0
            news = News(Beginning(campaign_json, channel.name, None), lesson=self.lesson)
        new = min(self._told - self._sent, len(self._examples))
        if self.is_idle and (news.beginning or new >= _LEAST_EXAMPLES or self.needs_an_order):
            news.examples = list(map(self.timings.add_to, islice(reversed(self._examples), new)))
            self._sent, news.wants_lesson = self._told, self._told >= self._lesson_due
            if news.wants_lesson and self.lesson:
                self._lesson_due = self._told + min(_EXAMPLES_A_LESSON, _LESSON_GROWTH * self._told)
            assert self.channel
            self.hosts.send(self.channel, packed(news))
        return reply.cpu_s if reply else 0
