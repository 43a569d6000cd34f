"""New campaigns take turns, so that their lanes are spread over the partitions."""

import asyncio

from fabricsearch.service.log.naming import new_id
from fabricsearch.store.base import Snapshot
from tests.service.simulation.loop import now, run_virtually
from tests.service.simulation.store import MemoryStore


class SlowStore(MemoryStore):
    async def read(self, *spans):
        await asyncio.sleep(1)
        return Snapshot(self.revision, [self.select(span) for span in spans])

    async def commit(self, transaction):
        await asyncio.sleep(2)
        return self.apply(transaction)


def test_submissions_to_a_slow_store_do_not_wait_for_each_other_s_turns():
    async def submit_together():
        store = SlowStore()
        assert len(set(await asyncio.gather(*(new_id(store, 16) for _ in range(20))))) == 20
        assert now() < 5

    run_virtually(submit_together())
