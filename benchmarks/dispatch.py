"""How work reaches cores, in virtual time: the real service, with evaluators that only wait.

    python -m benchmarks.dispatch [straggler|tail|frames ...]

Servers cost no time here, so these are the limits of the protocol and not of any machine.
"""

import argparse
import asyncio
from collections import Counter
from random import Random
from unittest import mock

import msgspec

from benchmarks.service.fleet import screen_seconds
from fabricsearch.service.pool.queues import Seat
from fabricsearch.service.wire.protocol import Tasks
from tests.service.core.test_pieces import evaluation, finished_campaign, make_slow, used_s
from tests.service.core.worlds import simulated
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named


def straggler():
    """The cores that one long score gets beside three busy teams. Its share is 16."""
    for rounds in (20,) * 12, (6,) * 12, (240,):

        @simulated(servers=3, workers=8, evaluators=8, screen_s=0.08)
        async def run(world, rounds=rounds):
            make_slow(world.physics, rounds)
            campaign = await finished_campaign(world)
            for team in "abc":
                await world.submit(campaign_named(team, 10**5), team)
            await asyncio.sleep(2)
            began = now()
            await evaluation(world, campaign)
            cores = sum(rounds) * world.physics.piece_s / (now() - began)
            print(f"{len(rounds)} rounds of {rounds[0]}: {now() - began:.1f} s, {cores:.1f} cores")

        run()


def tail(budget=5000):
    """The last 1% of a campaign, as 30% of the workers vanish."""
    for fault in "none", "killed", "silent":

        @simulated(servers=3, workers=10, evaluators=8, screen_s=0.08)
        async def run(world, fault=fault):
            campaign = await world.submit(campaign_named("tail", budget))

            def screens():
                return sum(r["stage"] in ("screen", "bound") for r in world.store.results[campaign])

            await world.until(lambda: screens() >= 0.97 * budget)
            for worker in world.workers[: 3 * (fault != "none")]:
                worker.kill() if fault == "killed" else worker.awake.clear()
            began = now()
            await world.until(lambda: screens() >= budget)
            screens_s = now() - began
            await world.finished(campaign)
            print(f"{fault}: the last screen after {screens_s:.1f} s, done {now() - began:.1f} s")

        run()


@mock.patch("fabricsearch.service.common.timing._AGENTS_A_STEP", 1)
def frames(seconds=6):
    """Frames for each result, on four agents that speak as seldom as 125 would.

    A frame takes 5 ms, and a quarter of a task is its key. One screen in 200 is 30 times as long.
    """
    for campaigns, screen_s in (10, 0.02), (3, 0.08):

        @simulated(servers=22, workers=4, evaluators=8, partitions=12, screen_s=2.5 * screen_s)
        async def run(world, campaigns=campaigns, screen_s=screen_s):
            random, counts = Random(1), Counter()

            def witness(frame):
                answers = [each for each in frame.messages if isinstance(each, Tasks)]
                counts.update(frames=1, answers=len(answers))
                counts.update(empty=sum(not each.tasks() for each in answers))

            def saved():
                return sum(map(len, world.store.results.values()))

            def give(seat, task, give=Seat.give):
                counts.update(rebuilt=task.job.step == "screen" and task.home is not seat)
                give(seat, task)

            world.physics.seconds_for = lambda key, stage: screen_seconds(
                random, 0.65 * screen_s * (1, 30)[random.random() < 0.005]
            )
            world._mishaps = lambda frame: [(0.005, msgspec.json.encode(frame))]
            for number in range(campaigns):
                await world.submit(campaign_named(f"c{number}", 10**5), f"team-{number}")
            await asyncio.sleep(5)
            world.witness, before, before_s = witness, saved(), used_s(world)
            with mock.patch.object(Seat, "give", give):
                await asyncio.sleep(seconds)
            print(
                f"{campaigns} campaigns: {(saved() - before) / seconds:.0f} results a second,"
                f" {counts['frames'] / (saved() - before):.2f} frames each,"
                f" {counts['empty'] / counts['answers']:.0%} of answers empty,"
                f" {(used_s(world) - before_s) / seconds / 32:.1%} busy,"
                f" {counts['rebuilt'] / (saved() - before):.0%} of wirings built twice"
            )

        run()


if __name__ == "__main__":
    cases = {case.__name__: case for case in (straggler, tail, frames)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(cases))
    for name in parser.parse_args().names:
        cases[name]()
