"""What follows from a workload before any wiring is chosen, for a person to check."""

from collections import defaultdict

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layout import gpus_used_per_server
from fabricsearch.campaign.layouts import Stated, in_each_layout, stated
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.tenants import tenants_of
from fabricsearch.campaign.traffic import AnyWorkload, Mix
from fabricsearch.campaign.workload import Workload
from fabricsearch.simulate.workload.costs import Floats, model_weights, token_flops
from fabricsearch.simulate.workload.job import Job, place_job
from fabricsearch.simulate.workload.memory import Memory, fullest
from fabricsearch.simulate.workload.traffic import Gpus, Traffic, most_sent, placement


class Group(Struct, frozen=True):
    """The groups of one kind of parallelism, in the packed job."""

    gpus: int
    servers: int
    """The most that one group spans."""


class Summary(Struct, frozen=True):
    """One workload's model, layout, traffic and batch."""

    name: str
    gpus: int
    weights: int
    token_flops: float
    """Forward and backward, with nothing computed again."""
    gpus_used_per_server: int
    groups: dict[str, Group]
    """By field of `parallel`, for those above 1. The tightest come first."""
    fabric_bytes: dict[str, float]
    """By cargo: the most that one GPU sends to other servers in a step."""
    micro_batches: int
    global_batch: int
    """As simulated: rounded up to fill every replica's last micro-batch."""
    memory: Memory | None = None
    """That of its fullest GPU. Plain traffic has none."""
    parallel: Stated = {}
    layouts: list["Summary"] = []
    """If it has several, each one's. The other fields are then the first's."""
    servers: dict[str, tuple[int, int]] = {}
    """A mix has little else than this: by tenant, its first server and its last when packed."""


def summaries(campaign: Campaign) -> list[Summary]:
    """One for each workload."""
    return [
        _of_mix(each, campaign) if isinstance(each, Mix) else summarize(each, campaign.cluster)
        for each in campaign.workloads
    ]


def _of_mix(mix: Mix, campaign: Campaign) -> Summary:
    tenants, size = tenants_of(mix, campaign), campaign.cluster.gpus_per_server
    servers: dict[str, tuple[int, int]] = {}
    for tenant in tenants:
        assert tenant.tenancy
        last = int(placement(tenant, campaign.cluster)[tenant.gpus - 1]) // size
        servers |= dict.fromkeys(tenant.tenancy.members, (tenant.first_server, last))
    gpus = sum(tenant.gpus for tenant in tenants)
    return Summary(mix.name, gpus, 0, 0, size, {}, {}, 0, 0, servers=servers)


def summarize(workload: AnyWorkload, cluster: Cluster) -> Summary:
    """The summary of the packed job."""
    if len(layouts := in_each_layout(workload)) > 1:
        each = [summarize(own, cluster) for own in layouts]
        return replace(each[0], layouts=each)
    job = place_job(workload, cluster)
    if not isinstance(workload, Workload):
        sent = _fabric_bytes(job)
        return Summary(workload.name, workload.gpus, 0, 0, cluster.gpus_per_server, {}, sent, 0, 0)
    return Summary(
        name=workload.name,
        gpus=workload.gpus,
        weights=model_weights(workload.model),
        token_flops=token_flops(workload.model),
        gpus_used_per_server=gpus_used_per_server(workload, cluster),
        groups=_groups(job),
        fabric_bytes=_fabric_bytes(job),
        micro_batches=workload.micro_batches,
        global_batch=workload.micro_batches * workload.parallel.dp * workload.micro_batch,
        memory=fullest(workload, cluster),
        parallel=stated(workload.parallel),
    )


def _groups(job: Job) -> dict[str, Group]:
    every = (each for kind in job.program.kinds for each in kind.groups().items())
    members = {name: gpus for name, gpus in every if gpus.shape[-1] > 1}
    return {
        name: Group(gpus.shape[-1], _most_servers(gpus // job.cluster.gpus_per_server))
        for name, gpus in sorted(members.items(), key=lambda each: int(each[1].flat[1]))
    }


def _most_servers(servers: Gpus) -> int:
    return 1 + int(np.count_nonzero(np.diff(servers), axis=-1).max())


def _fabric_bytes(job: Job) -> dict[str, float]:
    step = job.program.step
    times: dict[tuple[str, str], Floats] = defaultdict(lambda: np.zeros(step.stages))
    for stage, _, send, count in step.sends():
        for cargo, share in ("weights", send.weights), (send.cargo, 1 - send.weights):
            if share:
                times[cargo, send.collective][stage] += count * share
    parts: dict[str, list[tuple[Traffic, Floats]]] = defaultdict(list)
    for (cargo, name), counts in times.items():
        parts[cargo] += [
            (traffic, steps * counts) for traffic, steps in job.collective(name).rounds
        ]
    sent = {cargo: most_sent(own, job.cluster) for cargo, own in parts.items()}
    return {cargo: size for cargo, size in sent.items() if size}
