"""What `check` derived from a campaign, in words."""

from collections.abc import Iterator

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layouts import in_each_layout, in_words
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import phase_campaigns, weights_of
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.campaign.traffic import AnyWorkload, Mix, PlainTraffic
from fabricsearch.simulate.workload.costs import attention_slowdown, sustained_tflops
from fabricsearch.simulate.workload.summary import Summary

_CARGOES = {
    "all_to_all": "expert all-to-alls",
    "context": "keys and values",
    "sends": "pipeline sends",
    "gradients": "gradients",
    "weights": "the weights' gather",
    "plain": "plain traffic",
}
_DEFAULT_ROUTING = {
    "ecmp": "by default. If the switches route adaptively or spray, state `routing: spray`",
    "spray": "since InfiniBand routes adaptively by default",
}


def cluster_line(campaign: Campaign) -> str:
    """The values that a `gpu` preset or a default may have supplied."""
    cluster = campaign.cluster
    slower = "".join(
        f", or {own.cluster.host_gbps:,} with the NICs of {name}"
        for name, own in campaign.by_offer().items()
        if own.cluster.host_gbps != cluster.host_gbps
    )
    return (
        f"{cluster.gpus:,} GPUs in servers of {cluster.gpus_per_server}. Each sustains "
        f"{cluster.gpu_tflops:,g} TFLOP/s, with {cluster.scale_up_gbps:,} Gbps to its server and "
        f"a host link of {cluster.host_gbps:,} Gbps{slower}."
    )


def routing_lines(campaign: Campaign) -> Iterator[str]:
    """The routing of each offer, or of the campaign if it has none."""
    stated = {offer.name for offer in campaign.offers if "routing" in offer.model_fields_set}
    for name, own in campaign.by_offer().items():
        is_stated = name in stated or "routing" in campaign.model_fields_set
        why = "as stated" if is_stated else _DEFAULT_ROUTING[own.routing]
        yield f"Routing{f' under offer {name}' * bool(name)}: {own.routing}, {why}."


def phase_lines(campaign: Campaign) -> Iterator[str]:
    """Each phase's weight, and the jobs that it is scored with."""
    for index, own in enumerate(phase_campaigns(campaign)):
        jobs = ", ".join(f"{each.name} on {each.gpus:,}" for each in jobs_of(own))
        share = weights_of(campaign).of_time[index]
        yield f"Phase {index + 1}: {own.cluster.gpus:,} GPUs, {share:.1%} of step time; {jobs}."


def workload_lines(workload: AnyWorkload, summary: Summary, cluster: Cluster) -> Iterator[str]:
    """A heading, and the model, layout, traffic and batch indented under it."""
    for number, pair in enumerate(zip(in_each_layout(workload), summary.layouts, strict=False), 1):
        heading, *rest = workload_lines(*pair, cluster)
        place, layout = f"{number} of {len(summary.layouts)}", in_words(pair[1].parallel)
        yield f"{heading}, in layout {place}: {layout}"
        yield from rest
    if summary.layouts:
        return
    used, size = summary.gpus_used_per_server, cluster.gpus_per_server
    yield f"{summary.name}: {summary.gpus:,} GPUs" + (
        f", {used} of each server's {size}" if used < size else ""
    )
    if isinstance(workload, Mix):
        for name, (first, last) in summary.servers.items():
            yield f"  {name}, on servers {first:,} to {last:,} when packed"
        return
    if isinstance(workload, PlainTraffic):
        when = "during" if workload.overlap else "after"
        yield f"  It sends {when} {workload.compute_s:g} s of computation (compute_s)."
        yield from _traffic_lines(summary)
        return
    yield (
        f"  {summary.weights / 1e9:,.4g} billion weights, and {summary.token_flops / 1e9:,.4g}"
        " GFLOP a token"
        + (f", at {workload.gpu_tflops:,g} TFLOP/s a GPU" if workload.gpu_tflops else "")
    )
    if (slowdown := attention_slowdown(workload, cluster)) != 1:
        rate = sustained_tflops(workload, cluster) / slowdown
        yield f"  attention's scores at {rate:,.4g} TFLOP/s (attention_tflops)"
    for name, group in summary.groups.items():
        where = "within a server" if group.servers == 1 else f"across {group.servers:,} servers"
        yield f"  {name} {group.gpus:,}, {where}"
    yield from _traffic_lines(summary)
    schedule = f", under {workload.parallel.schedule}" * (workload.parallel.schedule != "1f1b")
    yield f"  micro-batches in a step: {summary.micro_batches:,}{schedule}"
    if memory := summary.memory:
        yield (
            f"  memory of the fullest GPU: {memory.total_gb:,.1f} GB"
            + (f" of {cluster.memory_gb:g}" if cluster.memory_gb else "")
            + f", with weights {memory.weights_gb:,.1f}, gradients {memory.gradients_gb:,.1f}, "
            f"optimizer state {memory.optimizer_gb:,.1f} and activations "
            f"{memory.activations_gb:,.1f}"
            + f", and gathered layers {memory.gathered_gb:,.1f}"
            * bool(memory.gathered_gb)
        )
    if summary.global_batch != workload.global_batch:
        yield (
            f"  global_batch {workload.global_batch:,} is rounded up to {summary.global_batch:,},"
            " a multiple of dp x micro_batch. Megatron-Core would refuse it."
        )
    parallel = workload.parallel
    plain_pipeline = parallel.pp > 1 and parallel.virtual_stages == 1 and not schedule
    hidden = "all_to_all" in summary.fabric_bytes and workload.ep_overlap
    if hidden and (plain_pipeline or workload.recompute == "full"):
        yield (
            "  All-to-alls overlap computation. Megatron-Core cannot do that in a pipeline without"
            " virtual_stages, or with full recomputation: if you run it so, set ep_overlap: 0."
        )


def _traffic_lines(summary: Summary) -> Iterator[str]:
    for cargo, title in _CARGOES.items():
        if sent := summary.fabric_bytes.get(cargo):
            yield f"  {title}: up to {sent / 1e9:,.3f} GB a GPU over the fabric, each step"
    if not summary.fabric_bytes:
        yield "  Nothing crosses the fabric."
