"""The memory of a real agent's evaluators, while they work for all ten teams.

fabricsearch cluster up --data DIR --workers 0
python -m benchmarks.memory DIR [--evaluators 2] [--seconds 600]

Each evaluator notes its peak during every step, and what it holds before the next. Linux only.
"""

import argparse
import asyncio
import json
import os
from functools import partial
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.resident import forget_peak, peak_and_present_mb
from benchmarks.service.cluster import Cluster
from fabricsearch.client import Client
from fabricsearch.service.pool.engine import ScoringEngine
from fabricsearch.service.pool.pool import EvaluatorPool
from fabricsearch.service.worker.link import work

TEAMS = sorted(Path(__file__).with_name("teams").glob("*.yaml"))


class MeasuringEngine(ScoringEngine):
    """Is asked for a limit before each step, which is when it notes the step before."""

    last = None

    def cpu_limit_s(self, job):
        if self.last:
            with Path(os.environ["MEMORY_NOTES"]).open("a") as notes:
                print(json.dumps([*self.last, *peak_and_present_mb()]), file=notes)
        forget_peak()
        self.last = json.loads(job.campaign_json)["name"], job.step
        return super().cpu_limit_s(job)


async def work_for(cluster, options):
    pool = partial(EvaluatorPool, options.evaluators, engine="benchmarks.memory:MeasuringEngine")
    working = asyncio.create_task(work(cluster.worker_config(options.evaluators), pool))
    await asyncio.wait([working], timeout=options.seconds)
    working.cancel()
    await asyncio.wait([working])


def describe(name, sizes_mb):
    median, p99, most = np.percentile(sizes_mb, [50, 99, 100])
    over = sum(size > 500 for size in sizes_mb)
    figures = f"median {median:.0f}, p99 {p99:.0f}, most {most:.0f} MB"
    print(f"{name}: {figures}; {over} of {len(sizes_mb)} over 500")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--evaluators", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=600)
    options = parser.parse_args()
    cluster, notes = Cluster(options.data), options.data / "memory.jsonl"
    notes.write_text("")
    os.environ["MEMORY_NOTES"] = str(notes)
    client = Client(cluster.servers, cluster.admin_token, cluster.ca)
    campaigns = [client.submit(path) for path in TEAMS]
    try:
        uvloop.run(work_for(cluster, options))
    finally:
        for campaign in campaigns:
            campaign.delete()
    rows = [json.loads(line) for line in notes.read_text().splitlines()]
    for step in sorted({row[1] for row in rows}):
        describe(f"peak in a {step} step", [peak for _, kind, peak, _ in rows if kind == step])
    for quarter, held in enumerate(np.array_split([row[3] for row in rows], 4), 1):
        describe(f"held between steps, quarter {quarter}", held)


if __name__ == "__main__":
    main()
