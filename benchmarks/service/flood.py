"""Claim and submit synthetic results at a set rate, by default with no cap on those in flight."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections import defaultdict
from random import Random

import msgspec
import numpy as np

from benchmarks.service.cluster import milliseconds, sleep_until, spread
from benchmarks.service.synthetic import Bodies
from fabricsearch.service.common.timing import TERM_S
from fabricsearch.service.log.layout import partition_of
from fabricsearch.service.wire.protocol import Busy, Claim, Go, Routes, ServerFrame, Stored, Submit
from fabricsearch.service.worker.link import Links

SET_UP_S = 6
WARM_UP_S = 3


class Flooder:
    """Stands in for one agent, with a connection to each server."""

    def __init__(self, bodies, acknowledged):
        self.cluster = ""
        self.routes = Routes(0, [], [], {})
        self.unanswered = {}
        """By attempt: the message, and when it was first and last sent."""
        self._bodies, self._acknowledged = bodies, acknowledged
        self._senders, self._unsent = {}, defaultdict(list)
        self._exchanged_at = 0

    @contextlib.contextmanager
    def connected(self, url, send):
        self._senders[url] = send
        try:
            yield
        finally:
            del self._senders[url]

    def frame(self, messages):
        return ServerFrame(self.cluster, messages)

    def receive(self, url, frame):
        self.cluster, now = frame.cluster, time.time()
        for message in frame.messages:
            if isinstance(message, Routes):
                self._take_routes(message, now)
            elif sent := self.unanswered.get(getattr(message, "attempt", None)):
                self._take_answer(sent[0], sent[1], message, now)

    def send(self, message, first_at, now):
        self.unanswered[message.attempt] = (message, first_at, now)
        partitions = self.routes.partitions
        owner = partitions[partition_of(message.campaign, message.key, len(partitions))]
        self._unsent[owner.url].append(message)

    def exchange(self, now):
        if self._unsent and now >= self._exchanged_at + self.routes.exchange_s:
            for url in self._unsent.keys() & self._senders.keys():
                self._senders[url](self._unsent[url])
            self._unsent.clear()
            self._exchanged_at = now

    def retry(self, now, age_s=TERM_S):
        for message, first_at, last_at in list(self.unanswered.values()):
            if now >= last_at + age_s:
                self.send(message, first_at, now)

    def _take_routes(self, routes, now):
        if routes.revision > self.routes.revision:
            moved, self.routes = routes.partitions != self.routes.partitions, routes
            if moved:
                self.retry(now, 0)

    def _take_answer(self, sent, first_at, answer, now):
        if isinstance(answer, Go) and isinstance(sent, Claim):
            body = msgspec.Raw(self._bodies.make(sent.key))
            self.send(Submit(sent.campaign, sent.stage, sent.key, sent.attempt, body), now, now)
        elif isinstance(answer, Busy):
            self.unanswered[sent.attempt] = (sent, first_at, 0)
        elif isinstance(answer, Stored):
            del self.unanswered[sent.attempt]
            self._acknowledged.append((now, now - first_at))


async def _keep(links, url):
    while True:
        await links.converse(url)
        await asyncio.sleep(0.5)


async def _flood(number, cluster, campaigns, agents, pace, begin_at, end_at):
    logging.disable(logging.WARNING)
    random, acknowledged = Random(), []
    bodies = Bodies(random)
    flooders = [Flooder(bodies, acknowledged) for _ in range(agents)]
    async with contextlib.AsyncExitStack() as stack:
        for flooder in flooders:
            links = Links(flooder, cluster.worker_config(1))
            stack.push_async_callback(links.aclose)
            for url in cluster.servers:
                stack.callback(asyncio.create_task(_keep(links, url)).cancel)
        await sleep_until(begin_at)
        while not all(flooder.routes.partitions for flooder in flooders):
            await asyncio.sleep(0.05)
        await _offer(flooders, campaigns, acknowledged, *pace, end_at)
    return np.reshape(acknowledged, (-1, 2)), sum(len(flooder.unanswered) for flooder in flooders)


async def _offer(flooders, campaigns, acknowledged, rate, in_flight, end_at):
    random = Random()
    attempts, turns = itertools.count(random.getrandbits(62)), itertools.cycle(flooders)
    began = retried_at = time.time()
    offered = 0
    while (now := time.time()) < end_at or (
        now < end_at + 10 and any(f.unanswered for f in flooders)
    ):
        due = min((now - began) * rate, len(acknowledged) + in_flight) if now < end_at else 0
        while offered < due:
            key = random.randbytes(16).hex()
            next(turns).send(
                Claim(random.choice(campaigns), "screen", key, next(attempts)), now, now
            )
            offered += 1
        if now > retried_at + 0.2:
            retried_at = now
            for flooder in flooders:
                flooder.retry(now)
        for flooder in flooders:
            flooder.exchange(now)
        await asyncio.sleep(0.002)


@contextlib.contextmanager
def flooding(cluster, campaigns, options):
    """Gives a dictionary that is filled in at the end.

    It has the rate of acknowledgements after a warm-up, and the time from submission to each.
    """
    figures, first = {}, options.at + WARM_UP_S
    last, processes = first + options.seconds, options.processes
    share = options.agents // processes, (options.rate / processes, options.in_flight / processes)
    with spread(processes, _flood, cluster, campaigns, *share, options.at, last) as futures:
        yield figures
        outcomes = [future.result() for future in futures]
    at, taken_s = np.concatenate([pairs for pairs, _ in outcomes]).T
    figures["saved_per_s"] = round(np.count_nonzero((first <= at) & (at < last)) / options.seconds)
    figures["acknowledgement_ms"] = milliseconds(taken_s[at >= first])
    figures["unanswered"] = sum(count for _, count in outcomes)
