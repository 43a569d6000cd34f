"""Find a message that has no route when only an all-to-all's own members may relay."""

from collections.abc import Iterable
from itertools import combinations
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.compact import Compact, compact_of
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.reach import reach_of
from fabricsearch.kernels.arena import release
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, zeros
from fabricsearch.kernels.structs import Int32, Struct, Vector, dtype_of
from fabricsearch.kernels.workspace import Lease, Workspace
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.routing.ports import lend_ports
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.loads.circles import circles_of
from fabricsearch.simulate.screen.pattern import Motif, Pattern
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.wiring.servers import ServerClass, Servers
from fabricsearch.simulate.workload.drained import shift_unit

_ROUTED: WeakKeyDictionary[ScreenedJob, set[int]] = WeakKeyDictionary()
"""Keys for the ways of touching islands under which a job has all its routes. Few ways recur."""
_ON_RAILS: WeakKeyDictionary[ScreenedJob, bool] = WeakKeyDictionary()
_MOST_REMEMBERED = 1000
_WHERE = {
    "packed": "",
    "scattered": ", on scattered servers,",
    "drained": ", with hosts out of use,",
}


class Stranded(NamedTuple):
    """A message with no route."""

    job: ScreenedJob
    traffic: str
    sender: int
    receiver: int

    def problem(self) -> str:
        """A message that tells the designer which traffic has no route."""
        job = self.job
        cause = (
            "NCCL relays only through a GPU of the same communicator in the sender's server. Join "
            "their rails, or size the job's groups in whole servers"
        )
        if not job.relays and self.traffic == "all-to-all":
            cause = "no GPU relays for another, since cluster.pxn is false. Join their rails"
        return (
            f"the {self.traffic} of workload {job.workload.name!r}"
            f"{_WHERE[job.placement]} has no route from "
            f"gpu{self.sender} to gpu{self.receiver}: no switches join their ports, and {cause}, "
            "or set cluster.nic_failover: server if your library can relay through any GPU"
        )


def check_routed(wiring: Compact, placed: Placed, forwarding: bool) -> None:
    """Raise Unbuildable if a job has no route, or if some hosts could not stand in for others."""
    cluster = placed.campaign.cluster
    if not (islands := _unjoined(wiring, cluster, forwarding)):
        return
    if found := _stranded_on(*islands, placed.packed + placed.moved):
        raise Unbuildable("connectivity", found.problem())
    units = [shift_unit(job.workload, cluster) for job in placed.drained if job.loads]
    if units and (pair := _unlike_hosts(*islands, min(units))):
        raise Unbuildable(
            "connectivity",
            f"no switches join gpu{pair[0]} and gpu{pair[1]}, which have the same place in their "
            "hosts, so a job can have no route once a host is out of use and its ranks shift. "
            "Join them, or set cluster.drained_share: 0 if ranks never shift",
        )


def stranded(
    wiring: Compact | Graph, cluster: Cluster, forwarding: bool, jobs: Iterable[ScreenedJob]
) -> Stranded | None:
    """The first such message of some jobs. There is none under `nic_failover: server`."""
    islands = _unjoined(wiring, cluster, forwarding)
    return _stranded_on(*islands, jobs) if islands else None


def _unjoined(
    wiring: Compact | Graph, cluster: Cluster, forwarding: bool
) -> tuple[Int32s, Int32s] | None:
    """`Reach.gpu_islands`, if some message could lack a route."""
    if cluster.nic_failover == "server":
        return None
    reach = reach_of(compact_of(wiring, cluster.gpus_per_server), forwarding)
    return None if reach.of_gpus.spanning else reach.gpu_islands()


def _unlike_hosts(class_of: Int32s, touched: Int32s, host: int) -> list[int]:
    """Two GPUs that have the same place in their hosts and share no island, or none.

    A ring that joins two such GPUs is one missing host away, whatever the screen's draw shows.
    """
    size = touched.shape[1]
    by_host = _with_stand_ins(touched).reshape(-1, host, touched.shape[2])
    for place in _unshared(by_host.ravel(), host, touched.shape[2]).tolist():
        rows, first = np.unique(by_host[:, place], axis=0, return_index=True)
        sets = [set(row) - {NONE} for row in rows.tolist()]
        for one, other in combinations(range(len(sets)), 2):
            if sets[one].isdisjoint(sets[other]):
                kinds, slots = np.divmod(first[[one, other]] * host + place, size)
                servers = (class_of == kinds[:, None]).argmax(axis=1)
                return sorted((servers * size + slots).tolist())
    return []


@loop
def _unshared(touched: Int32s, host: int, width: int) -> Int32s:
    """The places in a host whose GPUs do not all share one island."""
    places: Int32s = zeros(host)
    count = 0
    for place in range(host):
        is_shared = False
        for own in range(place * width, (place + 1) * width):
            has_all = touched[own] != NONE
            for first in range(place * width, len(touched), host * width):
                has = False
                for at in range(first, first + width):
                    has |= touched[at] == touched[own]
                has_all &= has
            is_shared |= has_all
        places[count], count = place, count + (not is_shared)
    return places[:count]


def _stranded_on(class_of: Int32s, touched: Int32s, jobs: Iterable[ScreenedJob]) -> Stranded | None:
    """A job that needs only rails has its routes wherever those are joined, as they mostly are."""
    _, size, width = (touched := _with_stand_ins(touched)).shape
    has_rails = not len(_unshared(touched.ravel(), size, width))
    key = hash((touched.shape, class_of.tobytes(), touched.tobytes()))
    for job in jobs:
        if has_rails and _needs_only_rails(job, len(class_of), size):
            continue
        if key not in (routed := _ROUTED.setdefault(job, set())):
            if found := _first_stranded(job, class_of, touched):
                return found
            if len(routed) < _MOST_REMEMBERED:
                routed.add(key)
    return None


def _needs_only_rails(job: ScreenedJob, servers: int, size: int) -> bool:
    if job not in _ON_RAILS:
        rails = np.arange(size, dtype=np.int32).reshape(1, size, 1)
        _ON_RAILS[job] = not _first_stranded(job, np.zeros(servers, np.int32), rails)
    return _ON_RAILS[job]


def _first_stranded(job: ScreenedJob, class_of: Int32s, touched: Int32s) -> Stranded | None:
    (classes, gpus, width), lease = touched.shape, Lease()
    servers = Servers(class_of=class_of, classes=np.zeros(classes, dtype_of(ServerClass)))
    islands = _Islands(servers=servers, gpus=gpus, width=width, touched=touched[class_of].ravel())
    for title, load in job.named_loads:
        if (ends := _unrouted(lease.workspace, islands, load.pattern))[0] != NONE:
            return Stranded(job, title, *ends)
    return None


def _with_stand_ins(touched: Int32s) -> Int32s:
    """A GPU with no cable takes the islands of the one whose ports it borrows."""
    if (cabled := touched[:, :, 0] >= 0).all():
        return touched
    stand_in = np.where(cabled, np.arange(cabled.shape[1]), NONE).astype(np.int32, order="C")
    for own in stand_in:
        lend_ports(own)
    return np.take_along_axis(touched, stand_in[:, :, None], axis=1)


class _Islands(Struct):
    """The components of switches that each GPU touches."""

    servers: Servers
    """Only `class_of` and `classes` are set. Servers of a class touch the same ones."""
    gpus: int
    width: int
    touched: Vector[Int32]
    """By server and GPU, so many. The last may be -1."""


@kernel
def _unrouted(workspace: Workspace, islands: _Islands, pattern: Pattern) -> tuple[int, int]:
    """The sender and the receiver of a message with no route, or NONE."""
    top, found = workspace.scratch.top, (NONE, NONE)
    circles = circles_of(workspace.scratch, workspace.scratch, pattern, islands.servers)
    for receiver in circles.members:
        circle, roles = circles.listed[receiver.circle], len(pattern.local_motif)
        for sender in circles.members[circle.first : circle.end]:
            motif = pattern.motif_to[receiver.role * roles + sender.role]
            if (
                motif != NONE
                and found[0] == NONE
                and sender.servers > (sender.seat == receiver.seat)
            ):
                seat = receiver.seat + (sender.seat == receiver.seat)
                while circles.member_at[seat] != circles.member_at[receiver.seat]:
                    seat += 1
                source, target = pattern.seats[sender.seat].server, pattern.seats[seat].server
                found = _lost_message(islands, pattern.motifs[motif], source, target)
    release(workspace.scratch, top)
    return found


@helper
def _lost_message(islands: _Islands, motif: Motif, source: int, target: int) -> tuple[int, int]:
    """If it `relays`, any sender of a batch may carry the others'. The lowest senders' is last."""
    source, target = source * islands.gpus, target * islands.gpus
    for batch in range(len(motif.first) - 3, -1, -2):
        senders = motif.gpus[motif.first[batch] : motif.first[batch + 1]]
        team = len(senders) if motif.relays else 1
        for receiver in motif.gpus[motif.first[batch + 1] : motif.first[batch + 2]]:
            for first in range(0, len(senders), team):
                if not _any_joined(islands, source, senders[first:][:team], target + receiver):
                    return source + senders[first], target + receiver
    return NONE, NONE


@helper
def _any_joined(islands: _Islands, first: int, senders: Vector[Int32], receiver: int) -> bool:
    touched, width = islands.touched, islands.width
    for sender in senders:
        for island in touched[(first + sender) * width : (first + sender + 1) * width]:
            for other in touched[receiver * width : (receiver + 1) * width]:
                if island == other >= 0:
                    return True
    return False
