"""The drained placement: some hosts are out of use, and a job's ranks skip them.

A rack loses its first trays, which shifts all its ranks. At least two racks do, and one of them
loses two trays. What the ranks do depends on where the spares are:

- In the host's server, as when a job uses 64 GPUs of 72: Skip the host, which moves to the end of
  its server.
- At the end of the cluster: Skip the host, and all later ranks shift. Tensor groups stay within
  servers, as do expert groups that `align_groups` kept there. Other groups may straddle servers,
  and their rings change.
- Too few: Skip the host's whole server, which moves to the end of the cluster and stands for a
  spare one.
"""

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layout import server_layout
from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.campaign.workload import ServerShare
from fabricsearch.simulate.workload.traffic import Gpus

SCREEN_DRAW = 0
"""The draw of each placement that the search sees. Later stages use higher ones."""
_GOLDEN = 0.3819660112501051
_SCREEN_HOSTS, _MOST_SCREEN_DRAWS = 8, 4


def screen_draws(cluster: Cluster) -> range:
    """The screen's drained draws. Where few hosts are out, one draw would be mostly luck."""
    draws = min(_MOST_SCREEN_DRAWS, max(1, _SCREEN_HOSTS // _hosts_drawn(cluster)))
    return range(SCREEN_DRAW, SCREEN_DRAW - draws, -1)


def missing_hosts(cluster: Cluster, draw: int) -> NDArray[np.intp]:
    """At least one, unless `hosts_out` is 0. Where a server has several, the cases are hard ones.

    A server loses its first hosts, so that all its ranks shift, and among at least two that lose
    any, one loses two. Without either rule, picks lose up to 10% to a few missing trays
    (journal/drained-placement.md).
    """
    if not cluster.hosts_out:
        return np.zeros(0, np.intp)
    in_server = cluster.gpus_per_server // cluster.gpus_per_host
    servers = _drawn(cluster, draw) // in_server
    lost = np.bincount(servers)
    lost[servers[0]] = max(2, lost[servers[0]])
    return np.flatnonzero(np.arange(in_server) < lost[:, None])


def _hosts_drawn(cluster: Cluster) -> int:
    count = round(cluster.gpus // cluster.gpus_per_host * cluster.hosts_out)
    return max(2, count - 1) if cluster.gpus_per_server > cluster.gpus_per_host else max(1, count)


def _drawn(cluster: Cluster, draw: int) -> NDArray[np.intp]:
    """All draws but the screen's are uniform.

    The screen has few, which must not be lucky. A job suffers most where missing hosts are close
    together or far apart. So the gaps between them are the expected ones of a uniform draw, from
    its shortest to its longest, in an order and at offsets that share no period with any wiring.
    """
    hosts, count = cluster.gpus // cluster.gpus_per_host, _hosts_drawn(cluster)
    if draw > SCREEN_DRAW:
        # Unlike a Generator's, this stream is the same in every release of NumPy.
        return np.random.RandomState(draw).permutation(hosts)[:count]
    number, places = SCREEN_DRAW - draw, np.arange(count)
    gaps = np.cumsum(1 / (count - places)) / count
    gaps = gaps[np.argsort((places + 1) * (number + 1) * _GOLDEN % 1, kind="stable")]
    first = (number + (number + 1) * _GOLDEN % 1) / len(screen_draws(cluster))
    ahead = places + ((np.cumsum(gaps) - gaps) * (hosts - count)).astype(np.intp)
    return (int(first * hosts) + ahead) % hosts


def shift_unit(workload: AnyWorkload, cluster: Cluster) -> int:
    """A host's GPUs, or a server's if the job can use no server that lacks a host."""
    size, host = cluster.gpus_per_server, cluster.gpus_per_host
    return host if size - host >= server_layout(workload, cluster).block else size


def drained_placement(workload: AnyWorkload, cluster: Cluster, missing: NDArray[np.intp]) -> Gpus:
    """The GPU of each rank. The job keeps its size, and the groups that it kept in servers.

    A missing host moves to the end of its server. Where the job then needs it, the later ranks
    shift towards the spares at the end of the cluster. If those are too few, the job must use the
    missing hosts too, so their servers move to the end of the cluster whole. Each of several
    sites does all this by itself, and keeps the ranks that it has in the packed job. The tenants of
    a mix shift one after another, and never share a server.
    """
    size, tenancy = cluster.gpus_per_server, workload.tenancy
    alone = ServerShare(0, workload.gpus, *server_layout(workload, cluster))
    shares, place = (tenancy.shares, tenancy.place) if tenancy else ((alone,), 0)
    is_out = np.isin(np.arange(cluster.gpus) // cluster.gpus_per_host, missing).reshape(-1, size)
    first, _, used, block = np.array(shares).T
    usable = np.minimum(used, (size - is_out.sum(axis=1))[:, None] // block * block)
    is_out[usable[:, place] == 0] = False  # A spare would replace such a server as it is.
    gpus = np.argsort(is_out, axis=1, kind="stable") + size * np.arange(len(is_out))[:, None]
    ranked = []
    for site in cluster.sites:
        ranks = [_ranks_before(one, site.stop) - _ranks_before(one, site.start) for one in shares]
        if starts := _starts(usable[site], ranks):
            own = slice(site.start + starts[place], site.stop)
            ranked.append(gpus[own][np.arange(size) < usable[own, place, None]][: ranks[place]])
        else:
            order = np.argsort((usable[site] < used).any(axis=1), kind="stable")
            order = order[max(0, first[place] - site.start) :]
            ranked.append(gpus[site][order, : used[place]].ravel()[: ranks[place]])
    return np.concatenate(ranked, dtype=np.int32)


def _ranks_before(share: ServerShare, server: int) -> int:
    return max(0, min(share.gpus, (server - share.first_server) * share.used))


def _starts(usable: NDArray[np.intp], ranks: list[int]) -> list[int]:
    """Each job's first server, if all fit in turn. `usable` is by server and job."""
    starts = [0]
    for job, count in enumerate(ranks):
        held = np.append(0, usable[starts[-1] :, job].cumsum())
        if held[-1] < count:
            return []
        starts.append(starts[-1] + int(np.searchsorted(held, count)))
    return starts
