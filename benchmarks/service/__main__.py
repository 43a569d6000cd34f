"""Benchmarks of the service alone, on synthetic results. Each prints one line of JSON.

    fabricsearch cluster up --data DIR --workers 0 --servers 4
    python -m benchmarks.service flood --data DIR --rate 50000 --campaigns 10 --agents 1000

flood     durable results a second, and the time to acknowledge them
reads     front, status and score requests; run it beside a second flood of a --name
stock     store --campaigns finished campaigns of --evaluations results
busy      how busy campaigns keep the workers, with a 40-fold spread of times
fairness  a team with 40 campaigns, and a small campaign on a full cluster
barrier   a model of `busy` with a generation barrier
optuna    Optuna with durable storage
load      each server's saved results and processor seconds so far
cancel    end the campaigns of this --name, which are then repacked
delete    remove them

To flood from several machines, give each the same --name and --at, and a share of the rate.
"""

import argparse
import json
import resource
from pathlib import Path

import uvloop

from benchmarks.service import fleet
from benchmarks.service.barrier import barrier
from benchmarks.service.cluster import Cluster
from benchmarks.service.flood import flood
from benchmarks.service.reads import reads
from benchmarks.service.stock import stock
from fabricsearch.campaign.model import MAX_EVALUATIONS


async def _campaigns(cluster, options):
    async with cluster.api() as api:
        names = [f"{options.name}-{number}" for number in range(options.campaigns)]
        known = {status["name"]: status["id"] for status in await api.json("GET", "/v1/campaigns")}
        return [known.get(name) or await api.submit(name, MAX_EVALUATIONS) for name in names]


async def _end(cluster, options):
    method, suffix = ("POST", "/cancel") if options.command == "cancel" else ("DELETE", "")
    async with cluster.api() as api:
        statuses = await api.json("GET", "/v1/campaigns")
        campaigns = [status["id"] for status in statuses if status["name"].startswith(options.name)]
        for campaign in campaigns:
            await api.request(method, f"/v1/campaigns/{campaign}{suffix}")
    return {options.command: len(campaigns)}


async def _load(cluster):
    names = (
        "fabricsearch_results_saved_total",
        "fabricsearch_takeovers_total",
        "process_cpu_seconds_total",
    )
    async with cluster.api() as api:
        loads = {name: [await api.metric(url, name) for url in cluster.servers] for name in names}
        used_bytes = await api.metric(None, "fabricsearch_store_used_bytes")
    return loads | {"store_used_bytes": used_bytes}


def _optuna(cluster, options):
    from benchmarks.service.optuna_peer import optuna_rates

    return optuna_rates(options)


COMMANDS = {
    "flood": lambda c, options: flood(c, uvloop.run(_campaigns(c, options)), options),
    "reads": lambda c, options: reads(c, uvloop.run(_campaigns(c, options)), options),
    "stock": stock,
    "busy": fleet.busy,
    "fairness": fleet.fairness,
    "barrier": lambda _, options: barrier(options),
    "optuna": _optuna,
    "load": lambda cluster, _: uvloop.run(_load(cluster)),
    "cancel": lambda cluster, options: uvloop.run(_end(cluster, options)),
    "delete": lambda cluster, options: uvloop.run(_end(cluster, options)),
}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("command", choices=COMMANDS)
    parser.add_argument("--data", type=Path, help="the cluster's folder")
    parser.add_argument("--name", default="benchmark", help="names the campaigns")
    parser.add_argument("--campaigns", type=int, default=10)
    parser.add_argument("--processes", type=int, default=4, help="that make the load")
    parser.add_argument("--agents", type=int, default=125)
    parser.add_argument("--evaluators", type=int, default=8, help="under each agent")
    parser.add_argument("--rate", type=int, default=500, help="results or requests a second")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--at", type=float, help="the Unix time at which to begin")
    parser.add_argument("--evaluations", type=int, default=100_000, help="in each campaign")
    parser.add_argument("--screen-s", type=float, default=0.1, help="a screen's mean time")
    parser.add_argument("--fine-s", type=float, default=2, help="a re-check's mean time")
    parser.add_argument("--cut-short", action="store_true", help="end `busy` after --seconds")
    options = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    print(json.dumps(COMMANDS[options.command](options.data and Cluster(options.data), options)))


if __name__ == "__main__":
    main()
