"""Unlike jobs that share the fabric. Each member of a mix is simulated as a job, its *tenant*."""

from collections import Counter
from collections.abc import Iterator
from difflib import get_close_matches
from itertools import accumulate, groupby
from typing import NamedTuple

from fabricsearch.campaign.checks import check_workload
from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layout import server_layout
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import AnyWorkload, Mix
from fabricsearch.campaign.workload import ServerShare, Tenancy, Workload

MAX_TENANTS = 48


class _Run(NamedTuple):
    """A tenant that is not yet placed."""

    job: AnyWorkload
    names: dict[str, str]
    """The members that it stands for, by their names in a result."""


def jobs_of(campaign: Campaign) -> tuple[AnyWorkload, ...]:
    """Its workloads, with the tenants of each mix in the place of that mix."""
    each = (tenants_of(w, campaign) if isinstance(w, Mix) else [w] for w in campaign.workloads)
    return tuple(job for own in each for job in own)


def with_tenants(campaign: Campaign) -> Campaign:
    """The campaign as it is simulated, and never stored. Its workloads are `jobs_of` this one."""
    if not any(isinstance(each, Mix) for each in campaign.workloads):
        return campaign
    return campaign.with_derived(workloads=jobs_of(campaign))


def tenants_of(mix: Mix, campaign: Campaign) -> list[AnyWorkload]:
    """They take whole servers in turn, and share the mix's weight by their GPUs.

    A stored mix with no room for that was accepted with equal neighbours that share servers, as
    one job with `copies`. It keeps them so.
    """
    cluster, runs = campaign.cluster, _runs(mix, campaign, may_straddle=False)
    if _all_needed(runs, cluster) > _all_servers(cluster):
        runs = _runs(mix, campaign, may_straddle=True)
    jobs = [run.job for run in runs]
    firsts = accumulate((_servers(job, cluster) for job in jobs), initial=0)
    shares = tuple(ServerShare(next(firsts), j.gpus, *server_layout(j, cluster)) for j in jobs)
    gpus, kinds, tenants = sum(j.gpus for j in jobs), [*map(_kind, jobs)], list[AnyWorkload]()
    for place, (job, names) in enumerate(runs):
        tenant = job.with_derived(name=next(iter(names)), weight=mix.weight * (job.gpus / gpus))
        alike = tuple(other for other, kind in enumerate(kinds) if kind == kinds[place])
        tenants.append(tenant.as_tenant(Tenancy(mix.name, names, place, shares, alike)))
    return tenants


def servers_needed(mix: Mix, campaign: Campaign) -> int:
    """By all its tenants. It fits if the cluster has so many."""
    return _all_needed(_runs(mix, campaign, may_straddle=False), campaign.cluster)


def fits(mix: Mix, campaign: Campaign, may_straddle: bool = False) -> bool:
    """Whether its tenants have room, and each one's groups fit its servers."""
    cluster, runs = campaign.cluster, _runs(mix, campaign, may_straddle)
    return _all_needed(runs, cluster) <= _all_servers(cluster) and not any(
        any(check_workload(0, run.job, cluster)) for run in runs
    )


def check_members(campaign: Campaign) -> Iterator[Problem]:
    """Every mix names other workloads, which are no mixes."""
    jobs = [each.name for each in campaign.workloads if not isinstance(each, Mix)]
    names, count = {each.name for each in campaign.workloads}, 0
    for index, mix in _mixes(campaign):
        path = "workloads", index, "together"
        for place, name in enumerate(mix.together):
            if name in names and name not in jobs:
                yield Problem((*path, place), f"{name!r} is a mix; name the jobs themselves")
            elif name not in jobs:
                near = " or ".join(map(repr, get_close_matches(name, jobs)))
                hint = f"did you mean {near}?" if near else "list it under workloads"
                yield Problem((*path, place), f"there is no workload {name!r}; {hint}")
        if count <= MAX_TENANTS < (count := count + len(mix.together)):
            yield Problem(path, f"all mixes together may name {MAX_TENANTS} jobs; name fewer")


def check_room(campaign: Campaign) -> Iterator[Problem]:
    """Every mix fits the cluster, and its tenants' names are free. Its members must be sound."""
    cluster, names = campaign.cluster, Counter(each.name for each in campaign.workloads)
    for index, mix in _mixes(campaign):
        path = "workloads", index, "together"
        names.update(own := [name for run in _named(mix, campaign, False) for name in run.names])
        for name in (name for name in own if names[name] > 1):
            yield Problem(path, f"results would call two things {name!r}; rename one of them")
        if (servers := servers_needed(mix, campaign)) > _all_servers(cluster):
            text = f"these need {servers:,} servers, and the cluster has {_all_servers(cluster):,}"
            yield Problem(path, f"{text}; state fewer gpus in each, since each takes whole servers")
        elif not fits(mix, campaign):
            text = "these leave no room for the spares that a tensor group needs in each server"
            yield Problem(path, f"{text}; state fewer gpus in each")


def _mixes(campaign: Campaign) -> list[tuple[int, Mix]]:
    return [(index, each) for index, each in enumerate(campaign.workloads) if isinstance(each, Mix)]


def _runs(mix: Mix, campaign: Campaign, may_straddle: bool) -> list[_Run]:
    """Groups are aligned only if the servers suffice for that."""
    cluster, runs = campaign.cluster, list(_named(mix, campaign, may_straddle))
    if _all_needed(runs, cluster) > _all_servers(cluster):
        runs = [_Run(_on_whole_servers(job, cluster), names) for job, names in runs]
    return runs


def _named(mix: Mix, campaign: Campaign, may_straddle: bool) -> Iterator[_Run]:
    """Equal neighbours that may straddle servers are one tenant."""
    named, seen = {each.name: each for each in campaign.workloads}, Counter[str]()

    def kind(member: tuple[int, str]) -> object:
        job = named[member[1]]
        return _kind(job) if may_straddle and isinstance(job, Workload) else member

    for _, equal in groupby(enumerate(mix.together), kind):
        jobs = [named[name] for _, name in equal]
        seen.update(unlike := [*dict.fromkeys(each.name for each in jobs)])
        names = {f"{mix.name}: {n}" + f" ({seen[n]})" * (seen[n] > 1): n for n in unlike}
        yield _Run(_as_copies(jobs), names)


def _kind(job: AnyWorkload) -> object:
    return job.model_dump(exclude={"name", "weight"})


def _as_copies(equal: list[AnyWorkload]) -> AnyWorkload:
    job, count = equal[0], len(equal)
    return job.with_derived(gpus=count * job.gpus, copies=count * job.copies) if equal[1:] else job


def _all_needed(runs: list[_Run], cluster: Cluster) -> int:
    return sum(_servers(run.job, cluster) for run in runs)


def _on_whole_servers(job: AnyWorkload, cluster: Cluster) -> AnyWorkload:
    is_whole = server_layout(job, cluster).used == cluster.gpus_per_server
    return job if is_whole else job.with_derived(align_groups=False)


def _servers(job: AnyWorkload, cluster: Cluster) -> int:
    return -(-job.gpus // server_layout(job, cluster).used)


def _all_servers(cluster: Cluster) -> int:
    return cluster.gpus // cluster.gpus_per_server
