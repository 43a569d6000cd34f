"""What it costs to store each proposal before it is leased, in the simulation's virtual time.

Only the writing is built: no successor reads these lines. See
journal/bugs/put-off-dies-with-its-worker-and-breeder.md.
"""

import asyncio
from unittest import mock

import msgspec

from fabricsearch.service.log.writes import until_answered
from fabricsearch.service.server.breeder.driver import Driver
from tests.service.core.worlds import simulated
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

CAMPAIGNS, BUDGET = 4, 1500


def writing_ahead(pace_s):
    """A campaign writes at most once in that time, and its leases wait for the write."""
    make = Driver.__init__

    def make_gated(driver, context, control, stepper, put_offs):
        async def step(events):
            outcome = await stepper(events)
            genomes = [x for _, tasks in outcome.answers for x in tasks.screens.values()]
            if genomes:
                await asyncio.sleep(written_at[0] + pace_s - now())
                put_offs.add([msgspec.json.encode((each, None)) for each in genomes], [])
                await until_answered(put_offs.flush)
                written_at[0] = now()
            return outcome

        written_at = [0.0]
        make(driver, context, control, step, put_offs)

    return mock.patch.object(Driver, "__init__", make_gated)


def measure(name):
    @simulated(servers=3, workers=8, evaluators=8, partitions=12)
    async def run(world):
        began, revision = now(), world.store.revision
        inputs = (campaign_named(f"c{n}", BUDGET, seed=n) for n in range(CAMPAIGNS))
        campaigns = [await world.submit(each, team=each.name) for each in inputs]
        for campaign in campaigns:
            await world.until(lambda c=campaign: len(world.store.results[c]) >= BUDGET, 600)
        took_s, commits = now() - began, world.store.revision - revision
        print(f"{name}: {took_s:.1f} s, {commits} commits, {commits / took_s:.0f} a second")

    run()


if __name__ == "__main__":
    measure("as it is")
    for pace_s in (0, 0.25):
        with writing_ahead(pace_s):
            measure(f"written ahead, {pace_s} s apart")
