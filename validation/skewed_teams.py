"""The benchmark's teams search at once, on five real nodes whose clocks differ by hours.

    python -m validation.skewed_teams out/teams --campaigns 8 --evaluations 5000 --evaluators 9 9

Midway bits change in one node's store, and then the leader reboots. It exits with 0 if every
campaign is done, every audit is exact and the clients' record keeps every promise, and with 1 if
not. The new folder keeps the logs and the record, which `validation.history` can judge again.
etcd keeps the true time, since libfaketime does not reach Go.
"""

import argparse
import asyncio
import json
import signal
import sys
from pathlib import Path

import yaml

from faults.machines import FAKETIME, false_clock
from validation.history.checks.campaign import is_running
from validation.history.checks.verdict import judge
from validation.history.faults.disks import flip_bits
from validation.history.faults.schedule import Schedule
from validation.history.faults.striker import Striker
from validation.history.load import commands, owners, readers, whole
from validation.history.load.clients import Campaign, Clients
from validation.history.record import Record, read
from validation.history.rig.cluster import EVALUATORS, Cluster
from validation.history.rig.network import enter_private_network
from validation.history.rig.programs import until

CLOCKS_H = 0, 7, -5, 2, -9
PATIENCE_S = 300
"""For any campaign to save anything."""


def parse():
    parser = argparse.ArgumentParser(prog="python -m validation.skewed_teams", description=__doc__)
    add = parser.add_argument
    add("folder", type=Path, help="a new folder for the run")
    add("--files", type=Path, default=Path("benchmarks/teams"), help="a folder of campaigns")
    add("--campaigns", type=int, default=8, help="the first so many, each of a team of its own")
    add("--evaluations", type=int, default=5000, help="of each campaign")
    add("--evaluators", type=int, nargs="+", default=EVALUATORS, help="of each worker")
    add("--seed", type=int, default=1, help="fixes the choices, but not the timing")
    add("--port", type=int, default=15000, help="the first of 100")
    parser.set_defaults(nodes=5, servers=1, partitions=5, quota_mib=None, upgrade_from=None)
    if not FAKETIME:
        parser.error("clocks cannot differ without libfaketime: install faketime")
    return parser.parse_args()


async def submit(clients, file, budget):
    spec, team = yaml.safe_load(file.read_text()), file.stem
    spec["search"] = spec.get("search", {}) | {"evaluations": budget}
    scores = f"{spec['cluster']['gpus']} {team}"
    line = await owners.submit(clients, team, spec, team, "", scores=scores)
    if line["status"] != 200:
        sys.exit(f"{file} was refused: {line['error']}")
    facts = line["got"]["id"], team, spec, team, "", budget, clients.record.now()
    clients.campaigns.append(Campaign(*facts, is_from_a_file=True))


async def watch(clients, until_spent=float("inf")):
    """The statuses, once so much is spent in all, or nothing runs or moves any more."""
    last, moved_at, now = None, clients.record.now(), clients.record.now
    while True:
        statuses = (await clients.insist("list", "GET", "/v1/campaigns", "admin"))["got"]
        spent, saved = sum(s["spent"] for s in statuses), [s["saved"] for s in statuses]
        last, moved_at = saved, moved_at if saved == last else now()
        is_over = not any(map(is_running, statuses)) or now() > moved_at + PATIENCE_S
        if spent >= until_spent or is_over:
            print(f"{spent:,} evaluations are spent after {now():.0f} s.", flush=True)
            return statuses
        await asyncio.sleep(0.5)


async def leader_of(cluster):
    return await asyncio.to_thread(until, "a leader", cluster.leader)


async def reboot_the_leader(striker):
    return await striker.down([await leader_of(striker.cluster)], reboot=True)


async def change_bits(striker):
    """Under a running follower. Unlike `rot`, this excuses no error."""
    leader = await leader_of(striker.cluster)
    node = striker.dice.choice([each for each in striker.cluster.nodes if each is not leader])
    if not flip_bits(striker.dice, node):
        sys.exit(f"{node.name} stores no results whose bits could change.")
    return {"on": [node.name]}


async def drive(cluster, record, options):
    """What went wrong, beside what the record shows."""
    files = sorted(options.files.glob("*.yaml"))[: options.campaigns]
    clients, problems = Clients(cluster, record, options.seed, reads_per_s=8), []
    clients.teams |= {file.stem: (1, 1) for file in files}
    schedule = Schedule(Striker(cluster, record, options.seed), [])
    async with clients:
        await asyncio.gather(*(submit(clients, file, options.evaluations) for file in files))
        clients.spawn(readers.read_on(clients))
        clients.spawn(commands.use_commands(clients))
        for share, fault in (0.4, change_bits), (0.5, reboot_the_leader):
            statuses = await watch(clients, share * len(files) * options.evaluations)
            if not any(map(is_running, statuses)):
                problems.append(f"No campaign was running at {fault.__name__}.")
            await schedule.strike(fault, waits=fault is reboot_the_leader)
        for status in await watch(clients):
            if status["state"] != "done":
                problems.append(f"A campaign is not done: {json.dumps(status)}")
        await whole.end(clients, PATIENCE_S)
        for c in clients.campaigns:
            done = await commands.audit(clients, c)
            print(f"{c.team}: {done.stdout}{done.stderr}", end="", flush=True)
            if done.returncode:
                problems.append(f"The audit of {c.team} failed.")
    return problems


def main():
    options = parse()
    folder, private = options.folder.resolve(), enter_private_network()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder.mkdir(parents=True)
    cluster, record = Cluster(folder, options, private), Record(folder / "record.jsonl")
    for node, hours in zip(cluster.nodes, CLOCKS_H, strict=True):
        (clock := folder / f"{node.name}.clock").write_text(f"{3600 * hours:+d}\n")
        node.environment |= false_clock(clock)
    with record.file, cluster:
        problems = asyncio.run(drive(cluster, record, options))
    history = judge(read(folder / "record.jsonl"))
    print(history.report(), history.sentence(), *problems, sep="\n")
    return int(bool(history.broken or problems))


if __name__ == "__main__":
    sys.exit(main())
