"""Random jobs with every kind of parallelism and much traffic, on random sprayed wirings."""

from random import Random

import numpy as np

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.workload.job import place_job
from tests.fabric.campaigns import cable_list
from validation.screen.cases import Case, campaign_of, has_routes, random_case


def heavy_case(seed):
    random, (plain, graph) = Random(seed), random_case(seed)
    forwarding, limits = connectivity(graph, plain).forwarding, plain.limits.model_dump()
    cluster = plain.cluster.model_dump() | {
        "gpu_tflops": random.choice([500, 2000, 8000]),
        "scale_up_gbps": random.choice([900, 3600, 14400]),
        "scattered_share": 0,
        "drained_share": 0,
    }
    while True:
        try:
            workload = _workload(random, plain.cluster)
            campaign = campaign_of(cluster, workload, routing="spray", limits=limits)
        except InputError:
            continue
        if has_routes(campaign, graph, forwarding):
            return Case(campaign, graph)


def _workload(random, cluster):
    pp, tp = random.choice([1, 1, 2, 3, 4]), random.choice([1, 2, cluster.gpus_per_server])
    ep, cp = random.choice([1, 1, 4, 8, 16]), random.choice([1, 1, 1, 2, 4])
    replicas = max(1, cluster.gpus // (tp * pp * cp))
    parallel = {"tp": tp, "pp": pp, "ep": ep, "cp": cp, "virtual_stages": random.choice([1, 1, 2])}
    parallel["fsdp"] = random.choice([1, 1, 1, 4, replicas * cp])
    parallel["order"] = random.choice([["tp", "dp", "pp"]] * 2 + [["tp", "pp", "dp"]])
    model = {"layers": random.choice([8, 24]), "hidden": 2048}
    model["seq_len"] = random.choice([1024, 8192])
    return {
        "name": "job",
        "gpus": replicas * tp * pp * cp,
        "model": model | ({"experts": 2 * ep, "top_k": 2} if ep > 1 else {}),
        "parallel": parallel,
        "global_batch": replicas * pp * random.choice([1, 1, 2, 8]),
        "dp_overlap": random.choice([0, 0.6, 1]),
        "ep_overlap": random.choice([0, 0.5, 1]),
        "pp_overlap": random.random() < 0.8,
        "distributed_optimizer": random.random() < 0.8,
    }


def with_cluster(campaign, **changes):
    return campaign.model_copy(update={"cluster": campaign.cluster.model_copy(update=changes)})


def scored(campaign, graph, stage):
    evaluator = Evaluator(campaign)
    return evaluator.score(evaluator.prepare(CableList(cable_list(graph))), stage)


def leaving_gigabits(campaign, size, shuffle=None):
    """All that each block of so many GPUs sends to the others in a step."""
    job = place_job(campaign.workloads[0], campaign.cluster, shuffle)
    sent_bytes = np.zeros(-(-campaign.cluster.gpus // size))
    for stage, _, send, times in job.program.step.sends():
        for traffic, steps in job.collective(send.collective).rounds:
            own = traffic.of_stage(stage)
            for senders, receivers, message_bytes in zip(
                own.senders // size, own.receivers // size, own.message_bytes, strict=True
            ):
                leaving = (senders[:, None] != receivers).sum(axis=1)
                np.add.at(sent_bytes, senders, leaving * message_bytes * steps * times)
    return 8e-9 * sent_bytes


def through_ports_s(campaign, graph, shuffle=None):
    """The longest that a server's ports need for all that it sends in a step."""
    cluster, size = campaign.cluster, campaign.cluster.gpus_per_server
    gbps = np.bincount(graph.a, graph.gbps * graph.links)[: cluster.gpus]
    server_gbps = np.minimum(gbps, cluster.host_gbps).reshape(-1, size).sum(axis=1)
    return float((leaving_gigabits(campaign, size, shuffle) / server_gbps).max())
