"""A few good layouts for `parallel: auto`, chosen without a wiring.

A rough estimate of the step ranks every layout that can run. The best ones that fit in memory are
taken on a full fabric and on thinner ones, since each wiring then has one that suits it.
"""

import math
from collections.abc import Iterator
from itertools import product

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.checks import check_workload
from fabricsearch.campaign.derive import derive_job
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layout import gpus_used_per_server
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import check_phases
from fabricsearch.campaign.workload import USUAL_SEQ_LEN, Parallel, Workload
from fabricsearch.fabric.feasibility import wide_expert_groups
from fabricsearch.simulate.workload.algorithms.nccl import Call
from fabricsearch.simulate.workload.algorithms.ring import Ring
from fabricsearch.simulate.workload.costs import BYTES_PER_S_PER_GBPS, Floats, workload_costs
from fabricsearch.simulate.workload.memory import needed_gb
from fabricsearch.simulate.workload.parallelism.experts import busiest_message

USABLE_MEMORY = 0.9
"""The rest is for what the estimate of memory leaves out."""
_SHARES_OF_A_NIC = np.array([1, 1 / 2, 1 / 4, 1 / 8])
_MOST_TP, _MOST_PP, _VIRTUAL_STAGES = 8, 64, (1, 2, 4)
_HEAD_WIDTH = 128
"""A model does not state its heads. Nearly all are this wide, or half as wide and twice as many."""


def derived_layouts(campaign: Campaign, job: Workload, most: int) -> list[Parallel]:
    """The best that fit at each bandwidth in turn. No two have the same sizes of groups."""
    cluster = campaign.cluster
    gbps = campaign.fastest_nic_gbps * campaign.limits.max_nics_per_gpu
    rates = min(gbps, cluster.host_gbps) * BYTES_PER_S_PER_GBPS * _SHARES_OF_A_NIC
    if not (jobs := list(_that_can_run(job, cluster))):
        return []
    steps_s = np.array([_rough_step_s(each, cluster, rates) for each in jobs])
    orders = [iter(np.argsort(column, kind="stable").tolist()) for column in steps_s.T]
    tried, chosen = set[int](), dict[tuple[int, ...], Parallel]()
    for turn in range(most):
        for place in (each for each in orders[turn % len(orders)] if each not in tried):
            tried.add(place)
            own = jobs[place].parallel
            sizes = own.tp, own.pp, own.cp, own.ep, own.fsdp
            if sizes not in chosen and _fits(campaign, jobs[place]):
                chosen[sizes] = own
                break
    return [*chosen.values()]


def _that_can_run(job: Workload, cluster: Cluster) -> Iterator[Workload]:
    """Under 1F1B and in the usual order. Only a long sequence is cut up."""
    gpus, model = job.gpus // job.copies, job.model
    tensors = _divisors(math.gcd(gpus, cluster.gpus_per_server), _MOST_TP)
    contexts = _divisors(math.gcd(gpus, model.seq_len), 2 * model.seq_len // USUAL_SEQ_LEN)
    experts = _divisors(math.gcd(gpus, model.experts or 1), gpus)
    stages = _divisors(gpus, min(_MOST_PP, model.layers))
    for tp, cp, pp, ep in product(tensors, contexts, stages, experts):
        dp, rest = divmod(gpus, tp * cp * pp)
        if rest or tp * cp * dp % ep or job.global_batch % (dp * job.micro_batch):
            continue
        ways = [{"virtual_stages": count} for count in _VIRTUAL_STAGES]
        shared = (1, tp) if model.experts and tp > 1 else (1,)
        for etp, more in product(shared, ways if pp > 1 else [{}, {"fsdp": cp * dp}]):
            sizes = {"tp": tp, "cp": cp, "pp": pp, "ep": ep, "etp": etp}
            own = derive_job(job.varied(parallel=Parallel.model_validate(sizes | more)), job.gpus)
            if _suits_megatron(own) and not any(check_workload(0, own, cluster)):
                yield own


def _suits_megatron(job: Workload) -> bool:
    """Whether Megatron-Core would start it, given a `--pipeline-model-parallel-layout`."""
    parallel, model = job.parallel, job.model
    heads = model.attention_hidden / _HEAD_WIDTH
    counts = heads, round(heads * model.kv_ratio, 2), model.ffn_hidden, model.seq_len / parallel.cp
    if parallel.tp > 1 and any(count % parallel.tp for count in counts):
        return False
    if model.expert_hidden % parallel.etp or (
        parallel.cp > 1 and model.seq_len % (2 * parallel.cp)
    ):
        return False
    if parallel.virtual_stages > 1:
        return job.micro_batches % parallel.pp == 0 and (job.pp_overlap or parallel.pp > 2)
    hides_experts = parallel.ep > 1 and job.ep_overlap and "ep_overlap" in job.model_fields_set
    return parallel.pp == 1 or not hides_experts


def _fits(campaign: Campaign, job: Workload) -> bool:
    alone = campaign.with_derived(workloads=(job,))
    if any(wide_expert_groups(alone)) or any(check_phases(alone)):
        return False
    return needed_gb(campaign, job) <= USABLE_MEMORY * (campaign.cluster.memory_gb or 0)


def _rough_step_s(job: Workload, cluster: Cluster, rates: Floats) -> Floats:
    """If each GPU can send so many bytes a second to other servers, and nothing contends."""
    parallel, costs = job.parallel, workload_costs(job, cluster)
    within = cluster.scale_up_gbps * BYTES_PER_S_PER_GBPS
    server, runs = gpus_used_per_server(job, cluster), 2 + costs.recomputed
    is_sharded, virtual = parallel.fsdp > 1, parallel.virtual_stages

    def of_a_stage(by_chunk: Floats | NDArray[np.int64]) -> float:
        return float(by_chunk.reshape(-1, parallel.pp).cumsum(axis=0)[-1].max())

    def ring_s(size: float, members: int, apart: int) -> Floats:
        """Of a scatter or a gather. The members in one server share their NICs."""
        near = max(1, min(members, server // apart))
        rate = np.minimum(within, rates * near) if near < members else within + 0 * rates
        calls = layers if is_sharded else virtual
        overhead_s = Ring().overhead_s(Call(members, -(-members // near), near, size / calls))
        latency_s = cluster.nccl_latency * calls * overhead_s * (size > 0 and members > 1)
        return size * (members - 1) / members / rate + latency_s

    compute_s, layers = of_a_stage(costs.forward_s + costs.backward_s), of_a_stage(costs.layers)
    tensor_bytes = runs * layers * 4 * (parallel.tp - 1) * costs.activation_bytes
    compute_s += (1 - job.tp_overlap) * tensor_bytes / within
    apart = parallel.etp * parallel.ep
    near = min(1.0, server / apart)
    kept = busiest_message(job, near)
    routed = 2 * runs * of_a_stage(costs.moe_layers) * costs.routed_bytes
    compute_s += routed * (parallel.etp - 1) / within
    experts_s = routed * np.maximum(kept * (1 - near) / rates, (near - 1 / parallel.ep) / within)
    lap_rate = rates if parallel.cp * parallel.tp > server else within
    laps_s = (1 + runs) * layers * (parallel.cp - 1) * costs.key_value_bytes / lap_rate
    replicas = parallel.cp * parallel.dp
    reduce_s = 2 * ring_s(costs.dense_gradient_bytes.max(), replicas, parallel.tp)
    reduce_s += 2 * ring_s(
        costs.expert_gradient_bytes.max(), replicas * parallel.tp // apart, apart
    )
    shards_s = reduce_s * 3 / 2 * is_sharded
    hidden_s = job.ep_overlap * experts_s + job.dp_overlap * shards_s
    pass_s = np.maximum(compute_s, hidden_s) + experts_s + shards_s - hidden_s
    pass_s += np.maximum(0, laps_s - 3 * layers * costs.scores_s)
    sends_s = 2 * costs.activation_bytes / rates * (parallel.pp > 1)
    pass_s = np.maximum(pass_s, virtual * sends_s) if job.pp_overlap else pass_s + virtual * sends_s
    beside_s = (
        job.dp_overlap * pass_s * (min(parallel.pp, job.micro_batches) * (1 - 1 / virtual) or 1)
    )
    exposed_s = np.maximum(reduce_s / (virtual if parallel.pp > 1 else 10), reduce_s - beside_s)
    idle = max(parallel.pp - 1, parallel.pp * virtual - job.micro_batches * (virtual - 1) - 1)
    passes_s = (job.micro_batches + idle / virtual) * pass_s + (parallel.pp - 1) * sends_s
    return np.asarray(passes_s + exposed_s * (not is_sharded))


def _divisors(number: int, most: int) -> list[int]:
    return [each for each in range(1, max(1, min(number, most)) + 1) if number % each == 0]
