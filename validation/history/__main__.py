"""Run teams' load on a real cluster under faults, and hold the record against the promises."""

import argparse
import asyncio
import signal
import sys
import traceback
from pathlib import Path

from validation.history.checks.verdict import LIES, judge, missed_lies
from validation.history.faults.schedule import BY_NAME, USUAL, Schedule
from validation.history.faults.striker import Striker
from validation.history.load import backups, tour, whole
from validation.history.load.clients import Clients
from validation.history.record import Record, read
from validation.history.rig.cluster import EVALUATORS, Cluster
from validation.history.rig.network import enter_private_network


def parse():
    parser = argparse.ArgumentParser(prog="python -m validation.history", description=__doc__)
    add = parser.add_argument
    add("folder", type=Path, help="a new folder for the run, or an earlier run's to judge again")
    add("--seed", type=int, default=1, help="fixes the choices, but not the timing")
    add("--seconds", type=float, default=90)
    add("--faults", default=USUAL, help=f"'none', or with commas: {', '.join(BY_NAME)}")
    add(
        "--load",
        choices=["usual", "many", "large", "features", "busy", "futures"],
        default="usual",
        help="many: 70 tiny campaigns at once; large: one has 60,000 screens; features: with"
        " offers, sites, phases and shuffles; busy: those too, and two at a time have 12,000"
        " screens; futures: also capped picks, what-ifs and diffs",
    )
    add("--nodes", type=int, choices=[1, 3, 5], default=3)
    add("--servers", type=int, default=2)
    add("--evaluators", type=int, nargs="+", default=EVALUATORS, help="of each worker")
    add("--partitions", type=int, default=3)
    add("--quota-mib", type=int, help="8 makes a store that fills up again and again")
    add("--upgrade-from", metavar="COMMAND", help="begin with this earlier `fabricsearch`")
    add("--port", type=int, default=15000, help="the first port; each node ever made takes 20")
    add("--lies", action="store_true", help="then plant lies in a record, to test the checks")
    options = parser.parse_args()
    options.faults = [] if options.faults == "none" else options.faults.split(",")
    if unknown := set(options.faults) - set(BY_NAME):
        parser.error(f"there is no fault {', '.join(unknown)}")
    return options


async def drive(cluster, record, options):
    async with Clients(cluster, record, options.seed, options.load) as clients:
        schedule = Schedule(Striker(cluster, record, options.seed), options.faults)
        whole.begin(clients)
        await schedule.run(options.seconds)
        await whole.end(clients, 10 if schedule.stalled else 60)
    if options.lies and not schedule.stalled:
        own = Record(cluster.folder / "tour.jsonl")
        with own.file:
            async with Clients(cluster, own, options.seed) as visitors:
                await tour.take(visitors)
    return clients


def catches_all(clean):
    """Whether the tour kept every promise, and each lie that is planted in it is caught."""
    if (history := judge(clean)).broken:
        print(history.report(), f"The tour: {history.sentence()}", sep="\n")
        return False
    missed = list(missed_lies(clean))
    for lie in missed:
        print(f"A lie was missed under {lie}")
    print(f"{len(LIES) - len(missed)} of {len(LIES)} lies were caught.")
    return not missed


def main():
    options = parse()
    folder = options.folder.resolve()
    if not folder.exists():
        private = enter_private_network()
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        folder.mkdir(parents=True)
        record = Record(folder / "record.jsonl", bool(options.upgrade_from))
        if options.quota_mib:
            record.add({"op": "small_quota", "t0": 0, "t1": 0})
        with record.file:
            with Cluster(folder, options, private) as cluster:
                clients = asyncio.run(drive(cluster, record, options))
            backups.restore_some(clients, options)
    history = judge(read(folder / "record.jsonl"))
    print(history.report(), history.sentence(), sep="\n")
    if history.broken or (options.lies and not catches_all(read(folder / "tour.jsonl"))):
        return 1
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
