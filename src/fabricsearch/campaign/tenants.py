"""Unlike jobs that share the fabric. Each member of a mix is simulated as a job, its *tenant*."""

from collections import Counter
from collections.abc import Iterator
from difflib import get_close_matches
from itertools import accumulate, groupby

from fabricsearch.campaign.checks import check_workload
from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layout import server_layout
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import AnyWorkload, Mix
from fabricsearch.campaign.workload import ServerShare, Tenancy, Workload

MAX_TENANTS = 48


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

    Equal neighbours in the list are one tenant with `copies`, if each copy then begins a server.
    A stored mix with no room for that was accepted with copies that share servers, and keeps them.
    """
    cluster, (jobs, names) = campaign.cluster, _laid_out(mix, campaign, may_straddle=False)
    if sum(_servers(job, cluster) for job in jobs) > _all_servers(cluster):
        jobs, names = _laid_out(mix, campaign, may_straddle=True)
    firsts = accumulate((_servers(job, cluster) for job in jobs), initial=0)
    shares = tuple(
        ServerShare(first, job.gpus, *server_layout(job, cluster))
        for first, job in zip(firsts, jobs, strict=False)
    )
    gpus, tenants = sum(job.gpus for job in jobs), list[AnyWorkload]()
    for place, (job, own) in enumerate(zip(jobs, names, strict=True)):
        tenant = job.with_derived(name=next(iter(own)), weight=mix.weight * (job.gpus / gpus))
        tenants.append(tenant.as_tenant(Tenancy(mix.name, own, place, shares)))
    return tenants


def servers_needed(mix: Mix, campaign: Campaign) -> int:
    """By all its tenants. It fits if the cluster has so many."""
    jobs, _ = _laid_out(mix, campaign, may_straddle=False)
    return sum(_servers(each, campaign.cluster) for each in jobs)


def fits(mix: Mix, campaign: Campaign, may_straddle: bool = False) -> bool:
    """Whether its tenants have room, and each one's groups fit its servers."""
    cluster, (jobs, _) = campaign.cluster, _laid_out(mix, campaign, may_straddle)
    return sum(_servers(job, cluster) for job in jobs) <= _all_servers(cluster) and not any(
        any(check_workload(0, job, cluster)) for job in jobs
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
        names.update(own := [name for each in _laid_out(mix, campaign, False)[1] for name in each])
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


def _laid_out(
    mix: Mix, campaign: Campaign, may_straddle: bool
) -> tuple[tuple[AnyWorkload, ...], tuple[dict[str, str], ...]]:
    """Each tenant's job, and by their names in a result the members that it stands for.

    Groups are aligned only if the servers suffice for that.
    """
    cluster, named = campaign.cluster, {each.name: each for each in campaign.workloads}
    members = [named[name] for name in mix.together]
    jobs, names = zip(*_merged(mix.name, members, cluster, may_straddle), strict=True)
    if sum(_servers(job, cluster) for job in jobs) > _all_servers(cluster):
        members = [_on_whole_servers(job, cluster) for job in members]
        jobs, names = zip(*_merged(mix.name, members, cluster, may_straddle), strict=True)
    return jobs, names


def _merged(
    mix: str, members: list[AnyWorkload], cluster: Cluster, may_straddle: bool
) -> Iterator[tuple[AnyWorkload, dict[str, str]]]:
    seen = Counter[str]()

    def kind(member: tuple[int, AnyWorkload]) -> object:
        place, job = member
        return job.model_dump(exclude={"name", "weight"}) if isinstance(job, Workload) else place

    for _, run in groupby(enumerate(members), kind):
        equal = [job for _, job in run]
        is_one = may_straddle or _begin_servers(equal, cluster)
        for own in [equal] if is_one else [[job] for job in equal]:
            seen.update(unlike := [*dict.fromkeys(each.name for each in own)])
            names = {f"{mix}: {n}" + f" ({seen[n]})" * (seen[n] > 1): n for n in unlike}
            yield _as_copies(own), names


def _as_copies(equal: list[AnyWorkload]) -> AnyWorkload:
    job, count = equal[0], len(equal)
    return job.with_derived(gpus=count * job.gpus, copies=count * job.copies) if equal[1:] else job


def _begin_servers(equal: list[AnyWorkload], cluster: Cluster) -> bool:
    """Whether each of some equal jobs would begin a server as a copy, even with hosts out."""
    used, block = layout = server_layout(equal[0], cluster)
    may_shift = block < used and cluster.gpus_per_host < cluster.gpus_per_server
    is_whole = equal[0].gpus % used == 0 and not may_shift
    return is_whole and server_layout(_as_copies(equal), cluster) == layout


def _on_whole_servers(job: AnyWorkload, cluster: Cluster) -> AnyWorkload:
    is_whole = server_layout(job, cluster).used == cluster.gpus_per_server
    return job if is_whole else job.with_derived(align_groups=False)


def _servers(job: AnyWorkload, cluster: Cluster) -> int:
    return -(-job.gpus // server_layout(job, cluster).used)


def _all_servers(cluster: Cluster) -> int:
    return cluster.gpus // cluster.gpus_per_server
