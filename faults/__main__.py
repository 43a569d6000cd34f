"""The commands. README.md in this folder shows how they fit together."""

import asyncio
import gc
import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer
from ruamel.yaml import YAML

from faults import relay as relaying
from faults.access import REQUEST_TIMEOUT_S, Access
from faults.checker import PROMISES, no_waste, same_scores, violations
from faults.clients import Api, Clients, Load
from faults.crowd import CALLERS
from faults.figures import summary
from faults.history import History
from faults.needs import lacking
from faults.network import Network, isolated
from faults.record import Json, Recorder, pack, read_record
from faults.rig import HARNESS, PARTITIONS, Rig, Shape, StalledError
from faults.scenarios import GROUPS, SCENARIOS
from faults.trial import run_trial, small_campaign
from faults.worker import SLOTS, Worker

LARGE_RESULTS = 5000

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
Record = Annotated[Path, typer.Option(help="The .jsonl file to append to.")]
Budget = Annotated[int, typer.Option(help="Of each campaign that is not endless.")]
Endless = Annotated[int, typer.Option(help="Teams whose campaigns run until the end, for timing.")]


def _text(campaign: Path | None) -> Json:
    return YAML(typ="safe").load(campaign) if campaign else small_campaign()


@app.command()
def run(
    scenarios: Annotated[list[str], typer.Argument(help=", ".join(SCENARIOS))],
    out: Annotated[Path, typer.Option(help="A new folder for the record and the logs.")],
    nodes: int = 3,
    servers: int = 1,
    partitions: int = PARTITIONS,
    workers: int = 2,
    slots: Annotated[int, typer.Option(help="Tasks that a recording worker holds.")] = SLOTS,
    real_agents: bool = False,
    budget: Budget = 150,
    teams: int = 10,
    endless: Endless = 0,
    fill: Annotated[int, typer.Option(help="Results of each endless one before any fault.")] = 0,
    watchers: Annotated[int, typer.Option(help="Crowds that keep reading one front.")] = 0,
    campaign: Path | None = None,
    hold_s: float = 0.0,
    callers: Annotated[int, typer.Option(help="That keep calling a rebooted node.")] = CALLERS,
    seed: int = 1,
    inside: Annotated[bool, typer.Option(hidden=True)] = False,
) -> None:
    """Run faults against a cluster on this machine, and check the record."""
    if unknown := set(scenarios) - set(SCENARIOS):
        raise typer.BadParameter(f"no such scenario: {', '.join(unknown)}")
    steps = [step for name in scenarios for step in SCENARIOS[name]]
    clocks, power = (not set(steps).isdisjoint(GROUPS[name]) for name in ("clocks", "power"))
    if not real_agents and not set(steps).isdisjoint(GROUPS["pieces"]):
        raise typer.BadParameter("only real agents divide a score: add --real-agents")
    if not inside:
        if need := lacking(steps):
            raise typer.BadParameter(need)
        os.execvp("unshare", [*isolated(privileged=power), *HARNESS, *sys.argv[1:], "--inside"])
    large = max(fill, budget) >= LARGE_RESULTS
    shape = Shape(
        nodes,
        servers,
        partitions,
        workers,
        slots,
        real_agents,
        clocks,
        power,
        large,
        hold_s,
        callers,
    )
    rig = Rig(out.resolve(), shape, seed, Network(nodes))
    work = Load(_text(campaign), budget, teams, seed=seed, endless_teams=endless, watchers=watchers)
    with suppress(StalledError):
        asyncio.run(run_trial(rig, work, steps, fill))
    asyncio.run(rig.dismantle())
    check(rig.records, real_agents=real_agents, faultless=real_agents and scenarios == ["calm"])


@app.command()
def load(
    servers: Annotated[str, typer.Option(envvar="FABRICSEARCH_SERVERS")],
    token: Annotated[str, typer.Option(envvar="FABRICSEARCH_TOKEN")],
    record: Record,
    seconds: Annotated[float, typer.Option(help="After this, no campaign is started.")],
    ca: Annotated[Path | None, typer.Option(envvar="FABRICSEARCH_CA")] = None,
    budget: Budget = 5000,
    teams: int = 10,
    endless: Endless = 0,
    campaign: Path | None = None,
    seed: int = 1,
) -> None:
    """Keep each team's campaigns running on a cluster and read them. Then record the final logs."""
    work = Load(_text(campaign), budget, teams, seed=seed, endless_teams=endless)

    async def drive(access: Access) -> None:
        async with access.session(REQUEST_TIMEOUT_S) as session:
            api = Api(session, Recorder(record))
            clients = Clients(api, access.servers, work)
            asyncio.get_running_loop().call_later(seconds, clients.ending.set)
            await clients.run()
            await clients.read_everything()

    asyncio.run(drive(Access(servers.split(","), token, ca)))


@app.command()
def relay(folder: Path, relayed_folder: Path, record: Record) -> None:
    """Record the real agents that are run as `fabricsearch worker RELAYED_FOLDER`."""
    asyncio.run(relaying.relay(folder, relayed_folder, Recorder(record)))


@app.command()
def worker(folder: Path, record: Record, large: bool = False, slots: int = SLOTS) -> None:
    """Be a recording worker with invented scores. Never point it at a cluster that is in use."""
    asyncio.run(Worker(Recorder(record), large, slots).run(Access.of_worker(folder)))


app.command()(pack)


@app.command()
def check(
    folder: Path, skew_s: float = 0.0, real_agents: bool = False, faultless: bool = False
) -> None:
    """Hold the records under a folder against the promises. Exit status 1 if one is broken."""
    gc.disable()  # Millions of events, and no cycle among them.
    history = History(read_record(folder), skew_s)
    print(*summary(history), sep="\n")
    history = history.without_unread_campaigns()
    applies = {same_scores: real_agents, no_waste: faultless}
    broken = violations(history, [*PROMISES, *filter(applies.get, applies)])
    for promise, evidence in broken.items():
        print(f"BROKEN {promise}, {len(evidence)} times:", *evidence[:5], sep="\n  ")
    if broken:
        raise typer.Exit(1)
    print("every promise was kept")


app()
