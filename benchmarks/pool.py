"""Replay the ten teams' frozen proposals through a real pool, and say where its time goes.

python -m benchmarks.pool [CAMPAIGN...] [--processes 2] [--tasks 500] [--run 8]

Campaigns take turns, with a run of so many tasks each. A first pass sets them up, and is timed
apart. Times are processor time. Linux only.
"""

import argparse
import asyncio
import itertools
import json
import random
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from benchmarks.evaluator import TEAMS, sample_of
from benchmarks.resident import peak_and_present_mb
from fabricsearch.campaign.load import load_campaign
from fabricsearch.service.pool.events import Keyed, Refused, Scored
from fabricsearch.service.pool.pool import EvaluatorPool

FIRST_TASKS, LONGEST_S = 20, 0.25


def tasks_of(teams, count, run, seed):
    """Each with its campaign's text. Those that might pause are left out."""
    runs = []
    for team in teams:
        text = load_campaign(team).model_dump_json().encode()
        sample = [one for one in sample_of(team) if one.cpu_s < LONGEST_S]
        drawn = random.Random(seed).choices(sample, [one.weight for one in sample], k=count)
        runs.append([[(text, one) for one in drawn[at : at + run]] for at in range(0, count, run)])
    return [task for turn in zip(*runs, strict=True) for own in turn for task in own]


def evaluators():
    [template] = psutil.Process().children()
    return template.children()


def used_s():
    """By the evaluators in user mode and in the kernel, and by this process."""
    [template] = psutil.Process().children()
    times = [template.cpu_times()[2:4], *(each.cpu_times()[:2] for each in evaluators())]
    return np.array([*np.sum(times, axis=0), time.process_time()])


async def replay(pool, events, tasks):
    """Milliseconds a task."""
    waiting, left, counted_s = enumerate(tasks), len(tasks), 0.0
    before_s, began = used_s(), time.monotonic()
    while left:
        for task, (text, proposal) in itertools.islice(waiting, max(0, pool.room)):
            pool.key(task, text, proposal.design)
        event = await events.get()
        counted_s, (_, proposal) = counted_s + event.cpu_s, tasks[event.task]
        if isinstance(event, Keyed) and proposal.outcome != "duplicate":
            pool.score(event.task, "screen", proposal.rivals)
            continue
        if not isinstance(event, Scored | Refused):
            pool.drop(event.task)
        left -= 1
    elapsed_s = pool.processes * (time.monotonic() - began)
    names, times_s = ("user", "kernel", "pool", "counted", "elapsed"), used_s() - before_s
    each_ms = np.round(1000 * np.append(times_s, [counted_s, elapsed_s]) / len(tasks), 2)
    return dict(zip(names, each_ms.tolist(), strict=True))


async def measure(options):
    first = tasks_of(options.teams, FIRST_TASKS * options.processes, options.run, 0)
    later = tasks_of(options.teams, options.tasks, options.run, 1)
    events, began = asyncio.Queue(), time.monotonic()
    pool = EvaluatorPool(options.processes, events.put_nowait)
    await pool.start()
    try:
        return {
            "start_s": round(time.monotonic() - began, 2),
            "first_ms": await replay(pool, events, first),
            "later_ms": await replay(pool, events, later),
            "peak_mb": max(peak_and_present_mb(each.pid)[0] for each in evaluators()),
            "unshared_mb": max(each.memory_full_info().uss for each in evaluators()) // 10**6,
        }
    finally:
        await pool.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("teams", type=Path, nargs="*", default=TEAMS)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--tasks", type=int, default=500, help="of each campaign")
    parser.add_argument("--run", type=int, default=8)
    print(json.dumps(uvloop.run(measure(parser.parse_args()))))


if __name__ == "__main__":
    main()
