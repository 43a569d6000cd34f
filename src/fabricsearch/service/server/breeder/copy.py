"""One part of a divided proposer. It runs in a process on a worker, and answers its breeder."""

import select
import time
from collections import deque
from itertools import chain, islice
from typing import BinaryIO

import msgspec
import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.allowances import Proposal
from fabricsearch.search.features import Features
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.share import Share
from fabricsearch.search.surrogate import Ending, Example, Surrogate
from fabricsearch.search.tuning import TUNED
from fabricsearch.service.server.breeder.news import (
    MOST_FAMILIES,
    Beginning,
    Bulletin,
    News,
    Reply,
    Standing,
    packed,
)
from fabricsearch.service.system.frames import frame, read_frame
from fabricsearch.service.system.garbage import keep_survivors
from fabricsearch.service.wire.packing import unpacked

_MOST_EXAMPLES, _MOST_REPLAYS = 2048, 16_384
"""In a later order. A learner that cannot keep up skips bounds and trains less, to be on time."""
_NEWS, _BULLETIN = msgspec.msgpack.Decoder(News), msgspec.msgpack.Decoder(Bulletin)


class _Part(Proposer):
    """It makes one share of the proposals, and ranks its candidates by the learner's lessons."""

    def __init__(self, space: Space, beginning: Beginning, budget: int) -> None:
        super().__init__(space, space.campaign.search.seed, budget=budget)
        self._name = beginning.name
        self._pool.surrogate.is_pupil = True
        self._ahead: list[Proposal] = []
        self._most_ahead = 0
        self._owes_the_list = not (beginning.tried or beginning.is_added)
        """It says unasked when that ends, so that no later copy or breeder owes the list again."""
        if beginning.tried:
            self.go_on_from(beginning.tried)
        if beginning.is_added:
            self.survey.listed = deque()
        assert beginning.share
        self.take_share(beginning.share.index, beginning.share.count)

    def propose_ahead(self) -> bool:
        if len(self._ahead) >= self._most_ahead or not (proposal := self.propose()):
            return False
        self._ahead.append(proposal)
        return True

    def answer(self, news: News) -> Reply:
        self._hear(news)
        self.begin_stint()
        reply = Reply([*islice(chain(self._ahead, iter(self.propose, None)), news.count)])
        del self._ahead[: news.count]
        self._most_ahead = news.count * news.is_urgent
        if news.wants_standing or (self._owes_the_list and self.tried()):
            untried, self._owes_the_list = self.untried(), self._owes_the_list and not self.tried()
            families = untried.families[:MOST_FAMILIES]
            reply.standing = Standing(families, untried.trying, self.tried())
        reply.tries = b"".join(pool.take_tries() for pool in self._pools)
        reply.is_dry, reply.exhausted = self.is_dry and not self._ahead, self.exhausted
        return reply

    def _hear(self, news: News) -> None:
        self._share = self._climber.share = self._sweep.share = Share(
            self._share.index, news.copies
        )
        tries: list[bytes] = []
        for bulletin in map(_BULLETIN.decode, map(unpacked, news.bulletins)):
            self.claim_all(bulletin.marks)
            tries += (each for name, each in bulletin.tries if name != self._name)
            for saved in bulletin.screens:
                self.tell(saved.result())
        self._pool.count(b"".join(tries))
        for saved in news.bounds:
            self.tell(saved.result())
        for ending in news.endings:
            self.ended(*ending)
        if news.lesson:
            self._pool.surrogate.take(news.lesson)
        self.budget, self._spent = news.budget, news.spent


def _is_no_screen(example: Example) -> bool:
    return example.ending != Ending.SCREEN


class _Learner:
    """It hears how every proposal ended, and trains the one surrogate."""

    def __init__(self, space: Space) -> None:
        random = np.random.default_rng(space.campaign.search.seed % 2**64)
        self._surrogate = Surrogate(Features(space), TUNED, random)

    def propose_ahead(self) -> bool:
        return False

    def answer(self, news: News) -> Reply:
        if news.lesson:
            self._surrogate.take(news.lesson)
        most = None if news.beginning else _MOST_EXAMPLES
        for example in sorted(news.examples, key=_is_no_screen)[:most]:
            self._surrogate.tell(example)
        if news.examples:
            self._surrogate.train(min(_MOST_REPLAYS, TUNED.replays * len(news.examples)))
        return Reply(lesson=self._surrogate.lesson() if news.wants_lesson else None)


class Copy:
    """Takes packed `News`, and gives a packed `Reply`. Where genomes are rare, that is short."""

    def __init__(self) -> None:
        self._part: _Part | _Learner
        self._ahead_s = 0.0

    def propose_ahead(self) -> bool:
        """Use a moment between orders. Whether there was anything to do."""
        began_s, has_proposed = time.process_time(), self._part.propose_ahead()
        self._ahead_s += time.process_time() - began_s
        return has_proposed

    def answer(self, data: bytes) -> bytes:
        began_s, news = time.process_time(), _NEWS.decode(unpacked(data))
        if beginning := news.beginning:
            space = Space(Campaign.model_validate_json(beginning.campaign_json))
            self._part = (
                _Part(space, beginning, news.budget) if beginning.share else _Learner(space)
            )
        reply = self._part.answer(news)
        reply.cpu_s, self._ahead_s = time.process_time() - began_s + self._ahead_s, 0.0
        return packed(reply)


def serve(inward: BinaryIO, outward: BinaryIO) -> None:
    keep_survivors()
    copy = Copy()
    while message := read_frame(inward):
        outward.write(frame(copy.answer(msgspec.msgpack.decode(message, type=bytes))))
        outward.flush()
        while not select.select([inward], [], [], 0)[0] and copy.propose_ahead():
            pass
