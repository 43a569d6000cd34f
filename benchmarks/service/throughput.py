"""Results a second with the real search, what they cost each role, and how soon they are confirmed.

All parts measure the same window, which opens WARM_UP_S after `--at`, when campaigns are submitted.
"""

import asyncio
import contextlib
import copy
import logging
import multiprocessing
import os
import secrets
import signal
import time
import zlib
from collections import Counter
from functools import partial
from threading import Thread, Timer

import aiohttp
import numpy as np
import uvloop

from benchmarks.service import rig, waiting_copies
from benchmarks.service.cluster import milliseconds, sleep_until, spread
from benchmarks.service.fleet import WaitingPool
from benchmarks.service.reads import reading
from benchmarks.uneven_reads import uneven_reading
from fabricsearch.service.log.layout import MOST_LANES
from fabricsearch.service.pool.events import Scored
from fabricsearch.service.wire.protocol import Stored, Tasks
from fabricsearch.service.worker.agent import Agent
from fabricsearch.service.worker.link import Links

WARM_UP_S = 7
SMALL_EVALUATIONS = 5000
_WATCH_S = 0.2
_PHASES = "waiting", "keying", "claiming", "scoring"
_DEATH_S = 5
"""Into the window."""
_ended_at = multiprocessing.Value("d", 0.0)
"""When the teams last had all their campaigns done. Agents then need not linger."""


class TimedAgent(Agent):
    """Notes when each result is confirmed, and how long after it was ready. Counts its frames."""

    def __init__(self, cluster, options, busy_s, confirmed, counts):
        pool = WaitingPool(options.evaluators, self.evaluated, options, busy_s)
        super().__init__(pool, cluster.servers, secrets.randbits(62))
        self._ready, self._confirmed, self._counts = {}, confirmed, counts

    def evaluated(self, event):
        if isinstance(event, Scored):
            job = self._worker._runs.jobs[event.task]
            lane = zlib.crc32(event.result.key.encode()) % MOST_LANES
            self._ready[job.attempt] = time.time(), int(job.campaign, 16), lane
        super().evaluated(event)

    def receive(self, url, frame):
        now = time.time()
        self._counts[int(now), "frames"] += 1
        self._count_by_kind(frame.messages)
        for message in frame.messages:
            if isinstance(message, Stored) and (ready := self._ready.pop(message.attempt, None)):
                self._confirmed += now, *ready
            elif isinstance(message, Tasks):
                self._counts[int(now), "answers"] += 1
                self._counts[int(now), "empty"] += not (message.leases or message.screens)
        super().receive(url, frame)

    def frame(self, messages):
        self._count_by_kind(messages)
        return super().frame(messages)

    def _count_by_kind(self, messages):
        """By its last message, which is usually the one that could not wait."""
        for last in messages[-1:]:
            self._counts[int(time.time()), type(last)] += 1

    async def watch(self):
        """Adds up the seconds that tasks spend in each phase."""
        while True:
            await asyncio.sleep(_WATCH_S)
            for job in self._worker._jobs.values():
                self._counts[int(time.time()), job.phase.name.lower()] += _WATCH_S


def _window(options):
    first = int(options.at) + WARM_UP_S
    return range(first, first + options.seconds)


def _goes_on(options):
    return time.time() < _window(options).stop + options.linger and _ended_at.value < options.at


async def _agents(number, cluster, options):
    logging.disable(logging.WARNING)
    window, busy_s, confirmed, counts = _window(options), Counter(), [], Counter()

    if options.proposal_s:
        waiting_copies.install(options.proposal_s)

    async def work():
        agent = TimedAgent(cluster, options, busy_s, confirmed, counts)
        config = cluster.worker_config(options.evaluators)
        async with contextlib.aclosing(Links(agent, config)) as links:
            await asyncio.gather(agent.run(links.converse), agent.watch())

    mine = range(number, options.agents, options.processes)
    tasks = [asyncio.create_task(work()) for _ in mine]
    await sleep_until(window.start)
    cpu_s = -time.process_time()
    if number < round(options.vanished * options.processes):
        await sleep_until(window.start + _DEATH_S)
        while _goes_on(options):  # Its connections stay open, as a lost machine's do.
            time.sleep(_WATCH_S)
    await sleep_until(window.stop)
    cpu_s += time.process_time()
    while _goes_on(options):
        await asyncio.sleep(_WATCH_S)
    for task in tasks:
        task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.wait(tasks)
        await asyncio.gather(*tasks)  # An agent that failed would pass for a slow service.
    totals = Counter(cpu_s=cpu_s)
    for (second, name), count in counts.items():
        totals[name] += count * (second in window)
    totals["busy_s"] = sum(seconds for (second, _), seconds in busy_s.items() if second in window)
    return np.reshape(confirmed, (-1, 4)), totals


def _longest_pause_s(at, groups, names, window):
    """The longest in the window for which one of these groups saved nothing."""
    times = ([window.start, *np.sort(at[groups == name]), window.stop] for name in names)
    return round(max((np.diff(each).max() for each in times), default=0), 1)


@contextlib.contextmanager
def working(cluster, options, team_of):
    """This machine's agents. Gives a dictionary that is filled in at the end.

    By then, `team_of` has a number for each campaign's team, if that is known.
    """
    figures, window = {}, _window(options)
    with spread(options.processes, _agents, cluster, options) as futures:
        yield figures
        pairs, totals = zip(*(future.result() for future in futures), strict=True)
    (at, ready_at, campaigns, lanes), total = np.concatenate(pairs).T, sum(totals, Counter())
    inside = (window.start <= at) & (at < window.stop)
    taken_s = (at - ready_at)[inside]
    teams = np.array([team_of.get(campaign, 0) for campaign in campaigns[inside].tolist()])
    lanes = (MOST_LANES * campaigns + lanes)[inside]
    saved = max(1, len(taken_s))
    figures |= {
        "saved_per_s": round(saved / options.seconds),
        "acknowledgement_ms": milliseconds(taken_s),
        "team_pause_s": _longest_pause_s(at[inside], teams, set(team_of.values()), window),
        "lane_pause_s": _longest_pause_s(at[inside], lanes, set(lanes), window),
        "campaigns_saving": len(set(campaigns[inside])),
        "busy_share": round(
            total["busy_s"] / options.seconds / options.agents / options.evaluators, 3
        ),
        "frames_in_a_result": round(total["frames"] / saved, 2),
        "frames_per_s": {
            kind.__name__: count // options.seconds
            for kind, count in total.most_common()
            if isinstance(kind, type) and count >= options.seconds
        },
        "empty_answers": round(total["empty"] / max(1, total["answers"]), 2),
        "phase_ms": {name: round(1000 * total[name] / saved) for name in _PHASES},
        "agent_us": round(1e6 * total["cpu_s"] / saved),
        "by_second": " ".join(map(str, np.bincount((at - options.at).astype(int).clip(0)))),
        "by_quarter": " ".join(map(str, 4 * np.bincount((4 * (at - options.at)).astype(int))[:24])),
    }


async def _insist(call, *arguments):
    """A node may have died."""
    while True:
        with contextlib.suppress(aiohttp.ClientError):
            return await call(*arguments)
        await asyncio.sleep(0.1)


async def _teams(_, cluster, options):
    """With `--small-at`, one more team submits a 256-GPU campaign so many seconds in."""

    async def run(name, team, evaluations, example, after_s):
        await sleep_until(options.at + after_s)
        began = time.time()
        campaign = await api.submit(f"{name} {options.at}", evaluations, example, tokens[team])
        team_of[int(campaign, 16)] = team
        submissions_s.append(time.time() - began)
        status = {"finished_at": None}
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_window(options).stop + options.linger - time.time()):
                status = await _insist(api.finished, campaign)
        await sleep_until(_window(options).stop + 1)
        repeated = (await _insist(api.json, "GET", f"/v1/campaigns/{campaign}"))["repeated"]
        await _insist(api.request, "DELETE", f"/v1/campaigns/{campaign}")
        ended_at = status["finished_at"]
        return ended_at and round(ended_at - began, 1), repeated

    runs = [
        (f"team-{number}", number % options.teams, options.evaluations, options.example, 0)
        for number in range(options.campaigns)
    ]
    runs += [(f"small-{at}", -1 - at, SMALL_EVALUATIONS, "256", at) for at in options.small_at]
    team_of, submissions_s = {}, []
    async with cluster.api() as api:
        tokens = {team: await api.team(f"team{team}") for team in {each[1] for each in runs}}
        done_s, repeated = zip(*await asyncio.gather(*(run(*each) for each in runs)), strict=True)
    _ended_at.value = time.time()
    figures = {"done_s": done_s[-12:], "repeated": sum(repeated)}
    return figures | {"submission_ms": milliseconds(submissions_s)["p50"]}, team_of


def agents(cluster, options):
    with working(cluster, options, {}) as figures:
        return figures


def node_time(_, options):
    """On a node's own machine: each role's cores in all, and those of its busiest process."""
    uvloop.run(sleep_until(_window(options).start))
    return rig.cores_used(options.seconds, everyones=True)


def throughput(cluster, options):
    """Node time is that of the nodes which this process started, if any."""
    window, team_of, reads, survivors = _window(options), {}, {}, copy.copy(cluster)
    with contextlib.ExitStack() as stack:
        if options.death:
            leader = rig.leader(cluster.folder)
            survivors.servers = [url for url in cluster.servers if url not in leader.servers]
            stack.callback(os.killpg, leader.pid, signal.SIGKILL)
        figures = stack.enter_context(working(cluster, options, team_of))
        [teams] = stack.enter_context(spread(1, _teams, survivors, options))
        if options.reads:
            times = window.start, window.stop
            read = uneven_reading if options.uneven else reading
            reads = stack.enter_context(read(survivors, options.reads, times))
        uvloop.run(sleep_until(window.start))
        if options.death:
            Timer(_DEATH_S, os.killpg, [leader.pid, signal.Signals[options.death]]).start()
        if options.starved:
            node, goes_on = rig.follower(cluster.folder), partial(_goes_on, options)
            (host := Thread(target=rig.starve, args=(node.pid, options.starved, goes_on))).start()
            stack.callback(host.join)
        cores = rig.cores_used(options.seconds)
        outcome, known_teams = teams.result()
        team_of |= known_teams
    node_us = {
        role: round(1e6 * cores[role][0] / max(1, figures["saved_per_s"]))
        for role in rig.NODE_ROLES
        if role in cores
    }
    return figures | outcome | reads | {"node_us": node_us, "cores": cores}
