"""Commands that create, run and look after a cluster."""

import contextlib
import os
import shlex
import signal
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.arguments import file_to_write
from fabricsearch.cli.commands import database
from fabricsearch.cli.commands.database import Names, StorageOption, StoreOption
from fabricsearch.cli.errors import Failure, failing_if_unavailable
from fabricsearch.cli.output import JsonOption, note, print_json, say, show

if TYPE_CHECKING:
    from fabricsearch.service.node.deploy.admin import Admin
    from fabricsearch.service.node.host.bundle import ClusterPlan
    from fabricsearch.service.node.policy.address import Address

app = typer.Typer()
cluster = typer.Typer(help="Create, run and look after a cluster.", no_args_is_help=True)
app.add_typer(cluster, name="cluster")
app.command()(database.server)

Data = Annotated[Path, typer.Option("--data", metavar="DIR", help="The cluster's folder.")]
Name = Annotated[str, typer.Argument(help="A node's name, such as n2.")]
NewHost = Annotated[
    str | None, typer.Argument(metavar="[HOST[:PORT]]", help="Not needed after `cluster up`.")
]
Nodes = Annotated[int | None, typer.Option(help="1, 3 or 5.  [default: 3]")]
Port = Annotated[int | None, typer.Option(help="The first of the ports.  [default: any free]")]
Servers = Annotated[int, typer.Option(min=1, max=16, help="Server processes on each node.")]
Partitions = Annotated[int, typer.Option(min=1, max=64, help="Fixed for the cluster's life.")]
Quota = Annotated[int, typer.Option(min=8, help="The most that the store may hold.")]
Workers = Annotated[int | None, typer.Option(min=0, help="Evaluators.  [default: one a core]")]
QUOTA_MIB = 7168
EitherQuota = Annotated[
    int | None,
    typer.Option(
        min=8,
        help=f"The most that the store may hold.  [default: {QUOTA_MIB}, or 102400 in --store]",
    ),
]


@cluster.command()
def up(
    context: typer.Context,
    data: Data,
    nodes: Nodes = None,
    workers: Workers = None,
    port: Port = None,
    servers: Servers = 2,
    partitions: Partitions = 12,
    quota_mib: Quota = QUOTA_MIB,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait for it.")] = 90,
    as_json: JsonOption = False,
) -> None:
    """Start a cluster on this machine, or whatever of it has died.

    Only --workers can change once the cluster exists.
    """
    from fabricsearch.service.node.deploy import layout, local

    settings = layout.Settings(
        local=True, servers=servers, partitions=partitions, quota_mib=quota_mib
    )
    plan = local.prepare(data, nodes, port, settings)
    for name in ("servers", "partitions", "quota_mib"):
        source, kept = context.get_parameter_source(name), getattr(plan, name)
        if source and source.name != "DEFAULT" and getattr(settings, name) != kept:
            option = name.replace("_", "-")
            note(f"The cluster keeps its --{option} {kept}: only --workers can change.")
    with failing_if_unavailable():
        running = local.up(data, plan, workers, timeout)
    with _admin(data) as admin:
        for node in admin.status().nodes:
            if node.state != "serving":
                note(f"{node.name} is not serving: {node.awaiting or 'it does not answer'}")
    if as_json:
        print_json(running)
        return
    evaluators = sum(agent.evaluators for agent in running.workers)
    say(f"Nodes: {len(running.nodes)}. Evaluators: {evaluators}. Web pages: {running.servers[0]}")
    say(f"To use it from this shell: . {_quoted(data.resolve() / layout.CLIENT_FILE)}")


@cluster.command()
def down(data: Data) -> None:
    """Stop a cluster on this machine, and keep its data."""
    from fabricsearch.service.node.deploy import local

    with failing_if_unavailable():
        local.down(data)


@cluster.command()
def init(
    hosts: Annotated[
        list[str],
        typer.Argument(
            metavar="HOST[:PORT]...", help="1, 3 or 5 nodes. With --store, any servers."
        ),
    ],
    data: Data,
    servers: Servers = 7,
    partitions: Partitions = 12,
    quota_mib: EitherQuota = None,
    tls: Annotated[bool, typer.Option(help="Only loopback addresses can do without.")] = True,
    store: StoreOption = None,
    storage: StorageOption = "standby",
    names: Names = None,
) -> None:
    """Write the configuration, certificates and tokens of a cluster of several machines."""
    from fabricsearch.service.node.deploy import layout
    from fabricsearch.service.node.policy.address import Address

    if store:
        database.create(store, storage, data, hosts, names, quota_mib, tls, partitions)
        return
    quota_mib = quota_mib or QUOTA_MIB
    settings = layout.Settings(tls=tls, servers=servers, partitions=partitions, quota_mib=quota_mib)
    _say_how_to_start(data, layout.create(data, list(map(Address.parse, hosts)), settings))


@cluster.command()
def status(data: Data, as_json: JsonOption = False) -> None:
    """Show each node, and what it is waiting for. Exit status 1 means no majority."""
    from rich.table import Table

    with _admin(data) as admin:
        found = admin.status()
    if as_json:
        print_json(found)
    else:
        table = Table("node", "address", "state", "position", "store", "waiting for", box=None)
        for node in found.nodes:
            state = node.state + ", leader" * node.leader + ", disk full" * node.short_of_disk
            used = f"{node.used_bytes / found.quota_bytes:.1%} full" if node.used_bytes else ""
            table.add_row(
                node.name, node.address, state, str(node.position or ""), used, node.awaiting
            )
        show(table)
    if not found.available:
        raise Failure("no majority of the nodes is working")


@cluster.command()
def can_stop(data: Data, name: Name) -> None:
    """Exit with 0 only if the other nodes would keep serving without this one."""
    with _admin(data) as admin:
        if why := admin.why_needed(name):
            raise Failure(f"{name} cannot stop now: {why}")
    say(f"{name} can stop.")


@cluster.command()
def add(data: Data, host: NewHost = None) -> None:
    """Write the folder of one more node, which joins when it is started."""
    with _admin(data) as admin:
        name = admin.add(_new_address(admin.plan, host))
    _say_how_to_start(data, admin.plan, name)


@cluster.command()
def remove(data: Data, name: Name) -> None:
    """Take a node out of the cluster for good."""
    with _admin(data) as admin:
        before = admin.plan
        admin.remove(name)
    say(f"Removed {name}. Its folders can be deleted.")
    _name_tokens_left_on(name, before)


@cluster.command()
def replace(data: Data, name: Name, host: NewHost = None) -> None:
    """Remove a node, and write the folder of one to take its place."""
    with _admin(data) as admin:
        before = admin.plan
        new_name = admin.replace(name, _new_address(before, host))
    _say_how_to_start(data, admin.plan, new_name)
    _name_tokens_left_on(name, before)
    stays = name in admin.plan.replaced
    say(f"{name} keeps its vote until {new_name} has one." if stays else f"Removed {name} at once.")
    absent, awaited = admin.absent()
    say(f"{len(absent)} of the {len(admin.plan.nodes)} nodes missing: {', '.join(absent)}.")
    if awaited:
        say(f"{new_name} votes only once you start, remove or replace {', '.join(awaited)}.")


@cluster.command()
def trust(data: Data, name: Name) -> None:
    """Start a waiting node on its disk as it is. If the disk is old, saved results can be lost."""
    with _admin(data) as admin:
        note(f"Trusting the present disks of {', '.join(admin.trust(name))}.")
        admin.await_trusted(name)
    say("A majority of the nodes is working again.")


@cluster.command()
def backup(
    out: Annotated[str, typer.Option(metavar="FILE", help="The backup to write.")],
    data: Annotated[
        Path | None, typer.Option("--data", metavar="DIR", help="The cluster's folder.")
    ] = None,
    from_disk: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="With no majority left: a stopped node's data folder."),
    ] = None,
    store: StoreOption = None,
    storage: StorageOption = "standby",
) -> None:
    """Copy all that is saved to one file, while the cluster runs."""
    from fabricsearch.cli.local.backup import write_backup
    from fabricsearch.service.node.deploy.backup import back_up, salvage

    if store and not from_disk:
        database.back_up(store, storage, file_to_write(out), data)
    elif data and not store:
        with _admin(data) as admin:
            make = partial(salvage, admin, from_disk) if from_disk else partial(back_up, admin)
            write_backup(make, file_to_write(out), admin.folder, bool(from_disk))
    else:
        raise InputError("Give --data for a cluster of nodes, or --store without --from-disk.")


@cluster.command()
def restore(
    file: Annotated[Path, typer.Argument(help="A backup.")],
    data: Data,
    hosts: Annotated[
        list[str] | None,
        typer.Argument(metavar="[HOST[:PORT]]...", help="Leave out for `cluster up`."),
    ] = None,
    nodes: Nodes = None,
    port: Port = None,
    servers: Servers = 7,
    quota_mib: EitherQuota = None,
    store: StoreOption = None,
    storage: StorageOption = "standby",
    names: Names = None,
) -> None:
    """Write a new cluster, with new certificates and tokens, that starts from a backup."""
    from fabricsearch.cli.local.backup import doubts_in
    from fabricsearch.service.node.deploy import backup, layout, local
    from fabricsearch.service.node.policy.address import Address

    if hosts and (port is not None or nodes not in (None, len(hosts))):
        raise InputError("With hosts, leave out --nodes and --port: write each node as HOST:PORT.")
    if store:
        database.create(store, storage, data, hosts or [], names, quota_mib, backup=file)
    else:
        quota_mib = quota_mib or QUOTA_MIB
        settings = layout.Settings(local=not hosts, servers=servers, quota_mib=quota_mib)
        addresses = list(map(Address.parse, hosts or ())) or local.first_addresses(
            nodes, servers, port
        )
        _say_how_to_start(data, backup.restore(file, data, addresses, settings))
        if hosts:
            say(f"Once all nodes run: fabricsearch cluster found --data {_quoted(data)}")
    if (manifest := backup.read_manifest(file)).doubts:
        note(f"When {file} was made, it was noted that {doubts_in(manifest)}")


@cluster.command()
def found(
    data: Data,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait for it.")] = 600,
    # It founds a cluster from a folder that cannot prove that it is unused. It is off because an
    # old backup could then replace newer results. Turn it on only if you know that the cluster
    # never served. See journal/bugs/safe-copy-founds-an-old-backup-again.md.
    never_ran: Annotated[
        bool,
        typer.Option("--never-ran", help="Your word, where the folder cannot show that."),
    ] = False,
) -> None:
    """Start a restored cluster from its backup, once all of its nodes run."""
    with _admin(data) as admin:
        backup = admin.found(timeout, never_ran=never_ran)
    say(f"The cluster has formed, from {backup}." if backup else "The cluster has formed.")


@app.command()
def node(
    folder: Annotated[Path, typer.Argument(help="This node's folder, from `cluster init`.")],
    data: Annotated[
        Path | None, typer.Option(metavar="DIR", help="What it stores.  [default: FOLDER/data]")
    ] = None,
    listen: Annotated[
        str | None,
        typer.Option(metavar="HOST[:PORT]", help="Where to bind, if not at its own address."),
    ] = None,
) -> None:
    """Run one of a cluster's nodes: an etcd member and its servers."""
    from fabricsearch.service.node.host.site import Site
    from fabricsearch.service.node.supervise.supervisor import run_node
    from fabricsearch.service.system.json_logs import configure_logging

    site = Site.load(folder, data, listen)
    configure_logging(f"node {site.name}")
    run_node(site)


@app.command()
def worker(
    folder: Annotated[Path, typer.Argument(help="The `worker` folder from `cluster init`.")],
    workers: Annotated[int | None, typer.Option(min=1, help="[default: one a core]")] = None,
    # It gives a pool's machine back. It is off because nothing may start the worker again. Turn it
    # on under a batch scheduler or an autoscaler. See journal/shared-pools.md.
    idle_exit_s: Annotated[
        float | None,
        typer.Option(min=0, help="Exit with 0 after so many seconds with no work."),
    ] = None,
) -> None:
    """Score wirings for a cluster, on this machine's cores. SIGTERM hands its work back."""
    before = signal.signal(signal.SIGTERM, lambda *_: os._exit(0))  # It has no work yet.
    from msgspec.structs import replace

    from fabricsearch.service.node.host.bundle import WorkerBundle
    from fabricsearch.service.system.resources import usable_cores
    from fabricsearch.service.worker.main import run_agent

    try:
        config = WorkerBundle.load(folder).config(folder, workers or usable_cores())
    except Exception:
        signal.signal(signal.SIGTERM, before)
        raise
    run_agent(replace(config, idle_exit_s=idle_exit_s))


@app.command()
def warm() -> None:
    """Compile the kernels into the cache, for every kind of processor in a pool."""
    from fabricsearch.kernels.jit import cache_is_writable, cache_root
    from fabricsearch.service.pool.warm import warm

    if not cache_is_writable():
        raise InputError(f"{cache_root()} cannot be written. Set FABRICSEARCH_CACHE to a folder.")
    if not warm(note):
        raise Failure("The kernels could not be compiled.")
    say(f"The kernels are in {cache_root()}.")


@contextlib.contextmanager
def _admin(data: Path) -> Iterator["Admin"]:
    from fabricsearch.service.node.deploy.admin import Admin

    with failing_if_unavailable():
        yield Admin(data)


def _new_address(plan: "ClusterPlan", host: str | None) -> "Address":
    from fabricsearch.service.node.deploy.local import free_addresses
    from fabricsearch.service.node.policy.address import Address

    if host:
        return Address.parse(host)
    if not plan.local:
        raise typer.BadParameter("give the new node's HOST or HOST:PORT")
    return free_addresses(1, plan.servers, taken=plan.nodes.values())[0]


def _say_how_to_start(data: Path, plan: "ClusterPlan", only: str | None = None) -> None:
    from fabricsearch.service.node.deploy.layout import CLIENT_FILE, WORKER_FOLDER

    if plan.local:
        say(f"To start {only or 'it'}: fabricsearch cluster up --data {_quoted(data)}")
        return
    for name in [only] if only else plan.nodes:
        say(f"Copy {data / name} to {plan.nodes[name].host}, and run: fabricsearch node {name}")
    if not only:
        say(f"Copy {data / WORKER_FOLDER} to each worker, and run: fabricsearch worker worker")
        settings = _quoted(data / CLIENT_FILE)
        say(f"Keep {data} private. To use the cluster from this shell: . {settings}")


def _quoted(path: Path) -> str:
    return shlex.quote(str(path))


def _name_tokens_left_on(name: str, plan: "ClusterPlan") -> None:
    from fabricsearch.service.common.credentials import ID_DIGITS

    if name in plan.nodes_given_tokens:
        first = plan.first_tokens
        note(
            f"An earlier release wrote the first admin and worker tokens into {name}'s folder, so"
            " its disk or a copy may still hold them. If `fabricsearch token list` still shows"
            f" {first.admin[:ID_DIGITS]} or {first.worker[:ID_DIGITS]}, create others in their"
            " place and revoke those."
        )
