"""How long the end of a budget takes in virtual time, with and without standbys.

python -m experiments.last_places.tails [none | refills | all] [SEED]
"""

import asyncio
import sys
from unittest import mock

from fabricsearch.service.server.breeder.standbys import Standbys
from tests.service.core.worlds import wirings
from tests.service.simulation.loop import now, run_virtually
from tests.service.simulation.pool import Physics
from tests.service.simulation.world import World, campaign_named

BUDGET, WORKERS, ONE_WAY_S = 20_000, 16, 0.02


class Uneven(Physics):
    """One wiring in twenty is a duplicate, one in ten is refused, and one in 250 takes 3 s."""

    def kind_of(self, key):
        return "over a limit" if int(key[:2], 16) < 26 else "plain"

    def seconds_for(self, key, stage):
        draw = int(key[4:8], 16) / 2**16
        return 3.0 if stage == "screen" and draw < 0.004 else 0.003 * 40**draw


async def run(seed):
    world = World(seed, 4, Uneven(wirings=20 * BUDGET, awkward_share=0, bounded_share=0))
    mishaps = world._mishaps
    world._mishaps = lambda frame: [(s + ONE_WAY_S, data) for s, data in mishaps(frame)]
    world.witness = lambda frame: None
    async with world.running(2, WORKERS, 8):
        began, times = now(), []
        campaign = await world.submit(campaign_named("long", BUDGET, seed))
        for share in (0.9, 0.995, 1):
            while len(wirings(world, campaign)) < share * BUDGET:
                await asyncio.sleep(0.02)
            times.append(round(now() - began, 2))
        await asyncio.sleep(5)
        scored = sum(stage == "screen" for _, stage, _ in world.physics.computations)
        print(sys.argv[1:], "90%, 99.5%, all:", times, len(wirings(world, campaign)), "of", scored)


if __name__ == "__main__":
    if sys.argv[1] == "none":
        mock.patch("fabricsearch.search.explorer.Explorer.allow_standbys").start()
    if sys.argv[1] == "refills":
        mock.patch.object(Standbys, "_overtaken", lambda _: []).start()
    run_virtually(run(int(sys.argv[2])))
