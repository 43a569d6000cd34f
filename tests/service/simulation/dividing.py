"""Have a simulated world's breeders divide their proposing at once, with copies in this process."""

import asyncio
import contextlib
from unittest import mock

from fabricsearch.service.server.breeder.copies import Division
from fabricsearch.service.server.breeder.copy import Copy
from fabricsearch.service.server.breeder.machine import Breeder
from tests.service.simulation.loop import now
from tests.service.simulation.world import World


@contextlib.contextmanager
def dividing():
    """Gives the list of the copies that have been made."""
    made = []

    @contextlib.asynccontextmanager
    async def new_copy():
        async def answer(body):
            await asyncio.sleep(0.02)
            with mock.patch("time.process_time", lambda: next(ticks)):
                ticks = iter([0, 0.02])
                return copy.answer(body)

        made.append(copy := Copy())
        yield answer

    def make_breeder(_, start, campaign, budget):
        division = Division(start.campaign, start.run)
        search = division.search(campaign, budget)
        division.hosts.now = now()  # Its seats count their patience from then.
        search.proposer.divide(2)
        return Breeder(start, search, division)

    with (
        mock.patch("fabricsearch.service.worker.copies._new_copy", new_copy),
        mock.patch("fabricsearch.service.server.breeder.hosts.EVALUATORS_A_COPY", 1),
        mock.patch.object(World, "make_breeder", make_breeder),
    ):
        yield made
