"""Every figure of the service, each on a fresh cluster on this machine."""

import contextlib
import json
import os
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

import uvloop

from benchmarks.service import fleet, rig, waiting_copies
from benchmarks.service.barrier import barrier
from benchmarks.service.flood import SET_UP_S, WARM_UP_S, flooding
from benchmarks.service.long_log import long_log
from benchmarks.service.reads import reading
from benchmarks.service.stock import stock
from benchmarks.service.synthetic import genomes
from benchmarks.service.throughput import throughput


def _with(options, **changes):
    return Namespace(**vars(options) | changes)


def _scaled(options, number):
    return max(1, round(number * options.scale))


def _under_load(cluster, options, campaigns, rate, *, finished=(), fault=None, **changes):
    """A flood from 1,000 agents, each connected to every server, and perhaps reads beside it."""
    ids = uvloop.run(cluster.campaigns(options.name, campaigns))
    sizes = {"agents": _scaled(options, 1000), "processes": _scaled(options, 8), "reads": 0}
    options = _with(
        options, **sizes | changes, rate=rate * options.scale, at=time.time() + SET_UP_S
    )
    with contextlib.ExitStack() as stack:
        reads = {}
        if options.reads:
            first = options.at + WARM_UP_S
            window = first, first + options.seconds
            reads = stack.enter_context(reading(cluster, options.reads, window, ids, finished))
        saving = stack.enter_context(flooding(cluster, ids, options))
        time.sleep(max(0, options.at + WARM_UP_S - time.time()))
        if fault:
            fault()
        cores = rig.cores_used(options.seconds)
    return saving | reads | {"cores": cores}


def _largest_share(cluster):
    saved = uvloop.run(cluster.metrics("fabricsearch_results_saved_total"))
    return {"largest_over_equal_share": round(max(saved) * len(saved) / sum(saved), 2)}


def _searching(options, campaigns, **changes):
    """1,000 evaluators could screen 50,000 a second. `--scale` shrinks agents and campaigns."""
    sizes = {"agents": 125, "processes": 32, "campaigns": campaigns}
    sizes = {name: _scaled(options, changes.pop(name, size)) for name, size in sizes.items()}
    shape = {"nodes": 5 if options.scale >= 1 else 3, "servers": 7, "partitions": 12, "sync_ms": 0}
    given = {name: json.loads(value) for name, value in (x.split("=") for x in options.set)}
    options = _with(options, **shape | sizes | {"screen_s": 0.02, "fine_s": 0.05} | changes | given)
    with rig.local_cluster(tls=True, **{name: vars(options)[name] for name in shape}) as cluster:
        return throughput(cluster, _with(options, at=time.time() + options.set_up_s))


def ten(options):
    return _searching(options, 10)


def one(options):
    return _searching(options, 1, seconds=5, linger=10)


def _unlimited(options, sync_ms):
    """One campaign, from its submission until it is done."""
    sizes = {"agents": 16, "processes": 16, "evaluators": round(256 / options.scale)}
    return _searching(options, 1, sync_ms=sync_ms, seconds=5, linger=180, **sizes)


def quick_disks(options):
    return _unlimited(options, 0)


def slow_disks(options):
    return _unlimited(options, 50)


def slowest_disks(options):
    return _unlimited(options, 200)


def many_agents(options):
    return _searching(options, 1, agents=2000, seconds=5, linger=120, set_up_s=40)


def many_campaigns(options):
    return _searching(options, 200, teams=10, seconds=30)


def ten_with_reads(options, **changes):
    """At the job's pace of 17,000 results a second."""
    return _searching(options, 10, reads=_scaled(options, 400), screen_s=0.058, **changes)


def ten_with_a_death(options):
    return ten_with_reads(options, death="SIGKILL")


def ten_with_a_silence(options):
    return ten_with_reads(options, death="SIGSTOP")


def saturated(options, **fault):
    folders = [str(Path(__file__).with_name("cheap_search")), os.environ.get("PYTHONPATH")]
    with patch.dict(os.environ, PYTHONPATH=os.pathsep.join(filter(None, folders))):
        return _searching(options, 10, linger=100, **fault)


def saturated_starved(options):
    return saturated(options, starved=0.6)


def saturated_silence(options):
    return saturated(options, death="SIGSTOP")


def saturated_vanishing(options):
    return saturated(options, vanished=0.3)


def small(options):
    return _searching(options, 10, small_at=[7])


def rate(options):
    with rig.local_cluster() as cluster:
        return _under_load(cluster, options, 10, 50_000) | _largest_share(cluster)


def single(options):
    with rig.local_cluster() as cluster:
        return _under_load(cluster, options, 1, 20_000) | _largest_share(cluster)


def _with_and_without_reads(cluster, options, finished=()):
    """At each rate of saving, a flood alone and then the same beside 500 reads a second."""
    return {
        f"{rate}, {name}": _under_load(cluster, options, 10, rate, finished=finished, reads=reads)
        for rate in options.beside
        for name, reads in (("alone", 0), ("with reads", _scaled(options, 500)))
    }


def reads(options):
    """A first flood gives the campaigns fronts of full size."""
    with rig.local_cluster() as cluster:
        _under_load(cluster, options, 10, 50_000)
        return _with_and_without_reads(cluster, options)


def leader(options):
    with rig.local_cluster() as cluster:
        figures = _under_load(
            cluster, options, 10, 20_000, fault=lambda: rig.kill_leader(cluster.folder)
        )
    return {name: figures[name] for name in ("saved_per_s", "acknowledgement_ms", "unanswered")}


def growth(options):
    """One campaign's greatest rate, by the number of servers, and Optuna's in the same run."""
    from benchmarks.service.optuna_peer import optuna_rates

    rates = {}
    for nodes, servers in ((1, 1), (3, 1), (3, 2), (3, 4), (3, 7)):
        with rig.local_cluster(nodes, servers=servers) as cluster:
            in_flight = _scaled(options, 1000 * min(12, nodes * servers))
            figures = _under_load(cluster, options, 1, 10**6, in_flight=in_flight)
            rates[nodes * servers] = figures["saved_per_s"]
    peer = optuna_rates(_with(options, seconds=min(options.seconds, 5)))
    return {"by_servers": rates, "optuna": peer, "times": round(rates[21] / max(peer.values()))}


def stored(options):
    """200 finished campaigns and 50 running ones, of which ten are flooded."""
    with rig.local_cluster() as cluster, ThreadPoolExecutor() as threads:
        finished = stock(cluster, _with(options, campaigns=_scaled(options, 200)))
        figures = {"store_gb": round(uvloop.run(cluster.used_bytes()) / 1e9, 2)}
        uvloop.run(cluster.campaigns("idle", _scaled(options, 40)))
        figures["rate"] = _under_load(cluster, options, 10, 50_000)
        figures["reads"] = _with_and_without_reads(cluster, options, finished)
        urls = rig.kill_leader(cluster.folder)
        time.sleep(1)
        began, starting = time.monotonic(), threads.submit(rig.start, cluster.folder)
        rig.wait_until_healthy(urls)
        figures["restart_s"] = round(time.monotonic() - began, 1)
        starting.result()
        return figures


def cold(options):
    """The first front of a running campaign of a million results, after every node's restart."""

    async def first_front(cluster):
        [campaign] = await cluster.campaigns(options.name, 1)
        async with cluster.api() as api:
            began = time.monotonic()
            front = await api.json("GET", f"/v1/campaigns/{campaign}/front?stage=screen")
        return {"saved": front["saved"], "first_front_s": round(time.monotonic() - began, 2)}

    with rig.local_cluster() as cluster:
        _under_load(cluster, options, 1, 25_000, seconds=40 - WARM_UP_S)
        rig.restart(cluster.folder)
        return uvloop.run(first_front(cluster))


def million(options):
    sizes = {"agents": _scaled(options, 125), "processes": _scaled(options, 12)}
    options = _with(options, **sizes, screen_s=0.02, fine_s=0.05)
    waiting_copies.install(options.proposal_s or 0.003)
    with rig.local_cluster() as cluster:
        scenario = partial(long_log, results=_scaled(options, 950_000))
        return fleet.with_fleet(cluster, options, scenario)[0]


def _fleet(options, scenario, agents, **changes):
    sizes = {"agents": _scaled(options, agents), "processes": _scaled(options, 10)}
    options = _with(options, **sizes, **changes, evaluations=_scaled(options, options.evaluations))
    with rig.local_cluster() as cluster:
        return scenario(cluster, options)


def breeding(options):
    return _fleet(options, fleet.busy, 50, campaigns=1)


def stragglers(options):
    model = barrier(_with(options, evaluations=_scaled(options, options.evaluations)))
    return _fleet(options, fleet.busy, 125) | {"barrier": model}


def fairness(options):
    return _fleet(options, fleet.fairness, 125)


ROWS = (ten, one, quick_disks, slow_disks, slowest_disks, many_agents, many_campaigns)
ROWS += (ten_with_reads, ten_with_a_death, ten_with_a_silence, small)
ROWS += (saturated, saturated_starved, saturated_silence, saturated_vanishing)
ROWS += (rate, single, reads, leader, growth, stored, cold, million, breeding, stragglers, fairness)


def table(options):
    genomes()  # Once, for all the processes that are forked to make the load.
    for row in ROWS:
        if row.__name__ in options.rows or not options.rows:
            print(row.__name__, json.dumps(row(options), separators=(",", ":")), flush=True)
