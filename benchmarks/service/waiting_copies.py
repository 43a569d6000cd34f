"""Copies of a proposer that wait instead of working, so that one machine can hold all 48.

They hear and say as much as real ones do. Their genomes are real ones with a restart at some rank.
"""

import asyncio
import contextlib
from itertools import islice
from random import Random

import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from benchmarks.service.synthetic import genomes
from fabricsearch.search.tried import Tried
from fabricsearch.service.server.breeder.news import Reply, Standing, packed
from fabricsearch.service.wire.packing import unpacked
from fabricsearch.service.worker import copies

START_S = 0.6
"""A real one takes so long to fork, and to make its part of the list."""


class _Order(Struct):
    beginning: Raw
    count: int
    wants_standing: bool
    is_urgent: bool


def _proposals(random):
    plain = [each for each in genomes() if each.tiers[0].fold == 1]
    while True:
        genome = random.choice(plain)
        first = replace(genome.tiers[0], restarts=(random.randrange(1, 16_384),))
        yield replace(genome, tiers=(first, *genome.tiers[1:])), 0.125


def install(proposal_s):
    """For this process's agents. Each proposal takes so long."""

    @contextlib.asynccontextmanager
    async def new_copy():
        proposals, clock = _proposals(Random()), asyncio.get_running_loop().time
        ahead, idle_at = 0, 0

        async def answer(body):
            nonlocal ahead, idle_at
            order = msgspec.msgpack.decode(unpacked(body), type=_Order)
            made = min(ahead, (clock() - idle_at) / proposal_s)
            seconds = max(0, order.count - made) * proposal_s
            await asyncio.sleep(seconds + START_S * (len(order.beginning) > 1))
            ahead, idle_at = order.count * order.is_urgent, clock()
            standing = Standing(tried=Tried()) if order.wants_standing else None
            reply = Reply([*islice(proposals, order.count)], bytes(8 * order.count))
            return packed(replace(reply, standing=standing, cpu_s=order.count * proposal_s))

        yield answer

    genomes()
    copies._new_copy = new_copy
