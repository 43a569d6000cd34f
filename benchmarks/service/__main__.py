"""Benchmarks of the service alone, on synthetic results. Each prints a line of JSON.

    python -m benchmarks.service table [ROW ...]

starts its own clusters on this machine, which should have 32 idle cores and 25 GB of disk.

ten         40,000 results a second from ten real searches, with TLS, and each role's time for one
one         8,000 a second from one search
quick_disks, slow_disks, slowest_disks
            `done_s` of one campaign on unlimited evaluators, with syncs of 0, 50 and 200 ms
many_agents     the same on 2,000 agents, and the share of answers that are empty
many_campaigns  200 campaigns of ten teams, and the longest that a team saves nothing
ten_with_reads  ten campaigns at 17,000 results a second, beside 400 reads a second
ten_with_a_death, ten_with_a_silence
            the same, while the node of the store's leader is killed, or is stopped with its
            connections open. Readers avoid that node.
saturated, saturated_starved, saturated_silence, saturated_vanishing
            `done_s` of `ten` with cheap proposals: with no fault, with a node that loses 60% of its
            time, with the leader's node stopped, and with 30% of the agents frozen
small       a 256-GPU campaign of 5,000 beside those ten
rate        50,000 durable results a second over ten campaigns, and the time to acknowledge them
single      20,000 a second into one campaign
reads       500 front, status and score requests a second, and what they do to saving
leader      acknowledgement across the death of the store's leader and its node
growth      one campaign's greatest rate with 1, 3, 6, 12 and 21 servers, beside Optuna's
stored      `rate`, `reads` and a restart, with 200 finished campaigns and 50 running ones
cold        the first front of a running campaign of a million results, after a restart
million     past fronts, contenders and a takeover of a real search that has nearly so many
breeding    how busy one campaign keeps 400 workers, from submission to its final front
stragglers  the same for ten campaigns and 1,000 workers, beside a model of a generation barrier
fairness    a team with 40 campaigns, and a small campaign on a full cluster

The other commands load a cluster that is already running, and take its folder as --data.

throughput  as `ten`, with this machine's share of the agents
agents      another machine's share of them. Give every machine the same --at and --seconds.
node-time   on each node's machine, with no --data: its cores by role
flood       as `rate`. From several machines, give each the same --name and --at, and a share.
busy        as `stragglers`
fairness    as above
delete      remove the campaigns of this --name
"""

import argparse
import json
import resource
import time
from pathlib import Path

import uvloop

from benchmarks.service import fleet, throughput
from benchmarks.service.cluster import Cluster
from benchmarks.service.flood import SET_UP_S, flooding
from benchmarks.service.table import ROWS, table


def _flood(cluster, options):
    campaigns = uvloop.run(cluster.campaigns(options.name, options.campaigns))
    with flooding(cluster, campaigns, options) as figures:
        return figures


async def _delete(cluster, options):
    async with cluster.api() as api:
        statuses = await api.json("GET", "/v1/campaigns")
        campaigns = [status["id"] for status in statuses if status["name"].startswith(options.name)]
        for campaign in campaigns:
            await api.request("DELETE", f"/v1/campaigns/{campaign}")
    return {"deleted": len(campaigns)}


COMMANDS = {
    "throughput": throughput.throughput,
    "agents": throughput.agents,
    "node-time": throughput.node_time,
    "flood": _flood,
    "busy": fleet.busy,
    "fairness": fleet.fairness,
    "delete": lambda cluster, options: uvloop.run(_delete(cluster, options)),
}


def _parser():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("command", choices=["table", *COMMANDS])
    parser.add_argument("rows", nargs="*", help="of the table; all of them by default")
    parser.add_argument("--scale", type=float, default=1, help="shrinks the table's loads")
    parser.add_argument(
        "--beside", type=int, nargs="+", default=[5000, 20_000], help="results a second, in `reads`"
    )
    parser.add_argument(
        "--set",
        nargs="+",
        default=[],
        metavar="NAME=NUMBER",
        help="overrules a row with real searches: nodes, servers, partitions, sync_ms or an option",
    )
    parser.set_defaults(reads=0, death=None, starved=0, vanished=0, teams=10**6, set_up_s=SET_UP_S)
    parser.add_argument("--data", type=Path, help="the cluster's folder")
    parser.add_argument("--name", default="benchmark", help="names the campaigns")
    parser.add_argument("--campaigns", type=int, default=10)
    parser.add_argument("--processes", type=int, default=4, help="that make the load")
    parser.add_argument("--agents", type=int, default=125)
    parser.add_argument("--evaluators", type=int, default=8, help="under each agent")
    parser.add_argument("--rate", type=int, default=500, help="results a second")
    parser.add_argument("--in-flight", type=int, default=10**9, help="the most unanswered results")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--at", type=float, help="the Unix time at which to begin")
    parser.add_argument("--evaluations", type=int, default=100_000, help="in each campaign")
    parser.add_argument("--example", default="16k", help="the campaigns' file, in examples/")
    parser.add_argument("--small-at", type=int, nargs="*", default=[], help="seconds after --at")
    parser.add_argument("--linger", type=int, default=1, help="seconds to work after the window")
    parser.add_argument("--screen-s", type=float, default=0.1, help="a screen's mean time")
    parser.add_argument("--fine-s", type=float, default=2, help="a re-check's mean time")
    parser.add_argument("--bounds", type=float, default=0.93, help="their share of the screens")
    parser.add_argument("--heavy", nargs="*", default=[], help="how slower campaigns' names begin")
    parser.add_argument("--proposal-s", type=float, default=0, help="copies wait so long for each")
    parser.add_argument("--uneven", action="store_true", help="read as beside the whole job")
    parser.add_argument("--load-s", type=float, default=0, help="of a campaign, by an evaluator")
    return parser


def main():
    parser = _parser()
    options = parser.parse_args()
    if unknown := set(options.rows) - {row.__name__ for row in ROWS}:
        parser.error(f"no such rows: {', '.join(unknown)}")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    if options.command == "table":
        table(options)
    else:
        options.at = options.at or time.time() + SET_UP_S
        cluster = options.data and Cluster(options.data)
        print(json.dumps(COMMANDS[options.command](cluster, options)))


if __name__ == "__main__":
    main()
