"""How busy 40 simulated workers stay when one campaign allows only 100 tasks in flight.

That is the ratio of 400 workers to a 100,000-evaluation campaign. The losers are a back-off that
doubles whether or not the worker is idle, and a breeder that reads the log at a fixed pace.

    python -m experiments.scarce_tasks.compare

It patches the polling agent of release 0.5.0, so run it at commit cfd486f.
"""

import argparse
import asyncio
import contextlib
from random import Random
from unittest import mock

from benchmarks.service.fleet import screen_seconds
from fabricsearch.service.worker.demand import Demand, Turn
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


def doubling_back_off():
    back_off_s = {}

    def answered(self, campaign, ask, tasks, now):
        self._settle(ask, now)
        supply = self.supplies[campaign]
        wait_s = back_off_s.get(supply, 0.01)
        supply.slow_until = now if tasks else now + wait_s
        back_off_s[supply] = 0.01 if tasks else min(2 * wait_s, 0.25)
        return Turn.FAIR

    return mock.patch.object(Demand, "answered", answered)


def fixed_pace():
    return mock.patch.multiple(
        "fabricsearch.service.breeder.shell", _FOLLOW_CLOSELY_S=0.1, _FOLLOW_S=0
    )


@simulated(servers=3, workers=5, evaluators=8, screen_s=0.1, partitions=16)
async def measure(world):
    random = Random(1)
    world.physics.seconds_for = lambda key, stage: screen_seconds(random, 0.09)
    await world.submit(campaign_named("scarce", 10_000))
    await asyncio.sleep(3)
    before_s = sum(worker.pool.used_s.total() for worker in world.workers)
    await asyncio.sleep(6)
    print(f"{(sum(worker.pool.used_s.total() for worker in world.workers) - before_s) / 240:.1%}")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    for losers in ([doubling_back_off, fixed_pace], [doubling_back_off], [fixed_pace], []):
        print(" and ".join(loser.__name__ for loser in losers) or "the product", end=": ")
        with contextlib.ExitStack() as stack:
            for loser in losers:
                stack.enter_context(loser())
            measure()
