"""How busy one real agent keeps its evaluator processes, when screens are short.

fabricsearch cluster up --data DIR --workers 0
python -m benchmarks.agent DIR [--evaluators 8] [--screen-ms 20] [--seconds 10] [--compute]

The evaluators sleep instead of computing, so that the figure needs no idle cores. With --compute,
on a machine of as many cores, it also counts the time that the agent takes from them.
"""

import argparse
import asyncio
import json
import os
import time
from pathlib import Path
from random import Random
from types import SimpleNamespace

import uvloop

from benchmarks.service.cluster import Cluster
from benchmarks.service.fleet import KEY_SHARE, screen_seconds
from benchmarks.service.synthetic import key_of, result_for
from fabricsearch.service.pool import evaluator
from fabricsearch.service.pool.pool import EvaluatorPool
from fabricsearch.service.worker.link import work


def _compute(seconds):
    until_s = time.thread_time() + seconds
    while time.thread_time() < until_s:
        pass


class SleepingEngine:
    """Reports the time that a step slept as its processor time."""

    def __init__(self, spread):
        self._mean_s, self._random = float(os.environ["SCREEN_S"]), Random()
        self._spend = _compute if os.environ["COMPUTE"] else self._sleep
        self._slept_s = 0.0

    def _sleep(self, seconds):
        began = time.monotonic()
        time.sleep(seconds)
        self._slept_s += time.monotonic() - began

    def prove(self):
        if self._spend is not _compute:
            evaluator.used_s = lambda: self._slept_s

    def cpu_limit_s(self, job):
        return 60

    def build(self, job):
        self._spend(KEY_SHARE * self._mean_s)
        return SimpleNamespace(wiring=SimpleNamespace(key=key_of(job.design)))

    def score(self, job, candidate, stage):
        self._spend(screen_seconds(self._random, (1 - KEY_SHARE) * self._mean_s))
        return result_for(candidate.wiring.key, stage, job.design)


async def measure(cluster, options):
    steps_s = []

    def make_pool(on_event):
        def note(event):
            steps_s.append(event.cpu_s)
            on_event(event)

        return EvaluatorPool(options.evaluators, note, engine="benchmarks.agent:SleepingEngine")

    working = asyncio.create_task(work(cluster.worker_config(options.evaluators), make_pool))
    async with cluster.api() as api:
        campaigns = [
            await api.submit(f"agent-{time.time()}-{number}", 100_000) for number in range(2)
        ]
        while len(steps_s) < 4000:  # Until then the searches allow too few tasks in flight.
            await asyncio.sleep(0.1)
        steps_s.clear()
        started_s = time.process_time()
        await asyncio.sleep(options.seconds)
        figures = {
            "busy_share": round(sum(steps_s) / options.seconds / options.evaluators, 3),
            "agent_cores": round((time.process_time() - started_s) / options.seconds, 2),
        }
        for campaign in campaigns:
            await api.request("DELETE", f"/v1/campaigns/{campaign}")
    working.cancel()
    await asyncio.wait([working])
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--evaluators", type=int, default=8)
    parser.add_argument("--screen-ms", type=float, default=20)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--compute", action="store_true")
    options = parser.parse_args()
    os.environ["SCREEN_S"] = str(options.screen_ms / 1000)
    os.environ["COMPUTE"] = "yes" * options.compute
    print(json.dumps(uvloop.run(measure(Cluster(options.data), options))))


if __name__ == "__main__":
    main()
