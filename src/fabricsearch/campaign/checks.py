"""Find numbers in a campaign that don't agree with one another."""

from collections.abc import Iterable, Iterator

from fabricsearch.campaign.errors import FieldPath, Problem
from fabricsearch.campaign.hardware import Cluster, Hardware
from fabricsearch.campaign.layout import gpus_used_per_server
from fabricsearch.campaign.presets import GPUS, PCIE5_GBPS
from fabricsearch.campaign.traffic import AnyWorkload, PlainTraffic, check_traffic
from fabricsearch.campaign.workload import MAX_PASSES, Model, Workload

_OF_EXPERTS = "top_k", "moe_layers", "shared_experts", "node_limit", "moe_latent"


def check_cluster(cluster: Cluster) -> Iterator[Problem]:
    """The cluster is made of whole servers and hosts, and its placements' weights add up."""
    size = cluster.gpus_per_server
    if cluster.gpus % size:
        above = (cluster.gpus // size + 1) * size
        text = f"{cluster.gpus} is not a multiple of gpus_per_server ({size}); the next is {above}"
        yield Problem(("cluster", "gpus"), text)
    if size % cluster.gpus_per_host:
        text = f"{cluster.gpus_per_host} must divide gpus_per_server ({size})"
        yield Problem(("cluster", "gpus_per_host"), text)
    if cluster.drained_share + cluster.scattered_share > 1 + 1e-9:
        text = (
            f"{cluster.drained_share:g} and scattered_share ({cluster.scattered_share:g}) add up "
            "to more than 1; lower one of them"
        )
        yield Problem(("cluster", "drained_share"), text)


def check_host_link(cluster: Cluster, hardware: Hardware) -> Iterator[Problem]:
    """A NIC that PCIe 5 cannot fill is worth its price only on some hosts, so say which."""
    if not hardware.nics:
        return
    fastest = max(hardware.nics, key=lambda nic: nic.ports * nic.gbps)
    gbps = fastest.ports * fastest.gbps
    if gbps > PCIE5_GBPS and "host_gbps" not in cluster.model_fields_set:
        text = (
            f"the NIC {fastest.name!r} has {gbps} Gbps, but PCIe 5 carries about {PCIE5_GBPS}; add "
            f"gpu ({', '.join(GPUS)}), or host_gbps ({PCIE5_GBPS} for PCIe 5, {2 * PCIE5_GBPS} for "
            "PCIe 6)"
        )
        yield Problem(("cluster",), text)


def check_names(path: FieldPath, names: Iterable[str | None]) -> Iterator[Problem]:
    """No two entries of the list at `path` share a name."""
    seen: set[str | None] = set()
    for index, name in enumerate(names):
        if name is not None and name in seen:
            yield Problem((*path, index, "name"), f"{name!r} is used twice; rename one of them")
        seen.add(name)


def check_workload(index: int, workload: AnyWorkload, cluster: Cluster) -> Iterator[Problem]:
    """The workload, with its defaults filled in, fits the cluster and itself in every layout."""
    problems = [*check_traffic(workload, cluster)] if isinstance(workload, PlainTraffic) else []
    for job in workload.in_each_layout() if isinstance(workload, Workload) else ():
        problems += *_tensor_groups(job, cluster), *_ranks(job, cluster)
        problems += *_schedule(job), *_split_passes(job), *_experts(job.model), *_imbalance(job)
    for path, text in problems:
        yield Problem(("workloads", index, *path), text)


def _tensor_groups(workload: Workload, cluster: Cluster) -> Iterator[Problem]:
    parallel, used = workload.parallel, gpus_used_per_server(workload, cluster)
    for name, size in (("tp", parallel.tp), ("etp", parallel.etp)):
        if used % size:
            text = f"{size} must divide gpus_per_server ({cluster.gpus_per_server})"
            if size < cluster.gpus_per_server and workload.align_groups:
                most = cluster.gpus_per_server // size * size * (cluster.gpus // used)
                text += f", or the workload's gpus be at most {most}, to leave each server spares"
            yield Problem(("parallel", name), text)
    if parallel.etp > 1 and not workload.model.experts:
        yield Problem(("parallel", "etp"), "needs a model with experts; leave it out")
    elif parallel.stages_side_by_side and parallel.tp % parallel.etp:
        text = f"{parallel.etp} must divide tp ({parallel.tp}) if pp comes before dp in order"
        yield Problem(("parallel", "etp"), text)


def _ranks(workload: Workload, cluster: Cluster) -> Iterator[Problem]:
    tp, pp, dp = workload.parallel.tp, workload.parallel.pp, workload.parallel.dp
    ep, etp, experts = workload.parallel.ep, workload.parallel.etp, workload.model.experts
    cp, fsdp = workload.parallel.cp, workload.parallel.fsdp
    gpus, leftover = divmod(workload.gpus, workload.copies)
    inner, words = tp * cp, "tp x cp" if cp > 1 else "tp"
    if workload.gpus > cluster.gpus:
        yield Problem(("gpus",), f"{workload.gpus} is more than the cluster's {cluster.gpus} GPUs")
    if sorted(workload.parallel.order) != ["dp", "pp", "tp"]:
        yield Problem(("parallel", "order"), "must name each of tp, dp and pp once")
    elif tp > 1 and workload.parallel.order[0] != "tp":
        yield Problem(("parallel", "order"), "must start with tp, which stays inside a server")
    if ep > 1 and (not experts or experts % ep):
        yield Problem(("parallel", "ep"), f"{ep} must divide the model's experts ({experts})")
    if leftover:
        yield Problem(("copies",), f"{workload.copies} must divide the {workload.gpus} GPUs")
    elif gpus % (inner * pp):
        sizes = f"{tp} x {cp} x {pp}" if cp > 1 else f"{tp} x {pp}"
        text = (
            f"{words} x pp = {sizes} = {inner * pp} must divide the job's {gpus} GPUs; "
            "change them, or set the workload's gpus to leave spares"
        )
        yield Problem(("parallel", "pp"), text)
    elif inner * pp * dp != gpus:
        text = f"{words} x pp x dp = {inner * pp * dp}, but the job has {gpus} GPUs"
        yield Problem(("parallel", "dp"), f"{text}; use {gpus // inner // pp}")
    elif inner * dp % ep:
        yield Problem(("parallel", "ep"), f"{ep} must divide {words} x dp ({inner * dp})")
    elif inner * dp % (etp * ep):
        text = f"etp x ep = {etp * ep} must divide {words} x dp ({inner * dp})"
        yield Problem(("parallel", "etp"), text)
    elif cp * dp % fsdp:
        yield Problem(("parallel", "fsdp"), f"{fsdp} must divide cp x dp ({cp * dp})")
    if cp > workload.model.seq_len:
        yield Problem(("parallel", "cp"), f"{cp} is more than seq_len ({workload.model.seq_len})")


def _schedule(workload: Workload) -> Iterator[Problem]:
    parallel, layers = workload.parallel, workload.model.layers
    least_batch = parallel.dp * workload.micro_batch
    if workload.global_batch < least_batch:
        text = f"{workload.global_batch} must be at least dp x micro_batch ({least_batch})"
        yield Problem(("global_batch",), text)
    chunks = parallel.pp * parallel.virtual_stages
    if parallel.virtual_stages > 1 and parallel.pp == 1:
        yield Problem(("parallel", "virtual_stages"), "needs a pipeline; raise pp, or leave it out")
    if chunks > layers + 2:  # The embedding and the output layer may each fill a chunk.
        text = f"pp x virtual_stages = {chunks} chunks is too many for {layers} layers; lower one"
        yield Problem(("parallel", "pp"), text)
    if (passes := workload.passes) > MAX_PASSES:
        text = (
            f"a step has {passes:,} passes (micro-batches x chunks, or x layers that send), and "
            f"the limit is {MAX_PASSES:,}; lower it, or raise micro_batch"
        )
        yield Problem(("global_batch",), text)


def _split_passes(workload: Workload) -> Iterator[Problem]:
    parallel, path = workload.parallel, ("parallel", "schedule")
    if (name := parallel.schedule) == "1f1b":
        return
    if parallel.pp == 1 or parallel.pp % parallel.ways:
        needed = "an even number of stages" if parallel.pp > 1 else "a pipeline"
        yield Problem(path, f"{name} needs {needed}; change pp, or use 1f1b")
    for field in "virtual_stages", "fsdp":
        if getattr(parallel, field) > 1:
            yield Problem(
                ("parallel", field), f"is modelled only under 1f1b, not {name}; remove it"
            )
    count = workload.micro_batches
    if name == "dualpipe" and (count % 2 or count < 2 * parallel.pp):
        least = max(2 * parallel.pp, count + count % 2) * parallel.dp * workload.micro_batch
        text = (
            f"gives {count} micro-batches, and dualpipe needs an even number of at least 2 x pp; "
            f"the next batch that does is {least}"
        )
        yield Problem(("global_batch",), text)


def _imbalance(workload: Workload) -> Iterator[Problem]:
    model, imbalance = workload.model, workload.expert_imbalance
    if imbalance > 1 and not model.experts:
        yield Problem(("expert_imbalance",), "needs a model with experts; leave it out")
    elif imbalance > 1 and imbalance * model.top_k > model.experts:
        text = f"an expert that gets every token has only {model.experts / model.top_k:g} times"
        yield Problem(("expert_imbalance",), f"{text} the mean load; lower it")


def _experts(model: Model) -> Iterator[Problem]:
    if not model.experts:
        stated = [name for name in _OF_EXPERTS if getattr(model, name)]
        if stated := stated + ["expert_groups"] * (model.expert_groups > 1):
            yield Problem(("model", "experts"), f"is needed with {' and '.join(stated)}; add it")
        return
    if not 1 <= model.top_k <= model.experts:
        yield Problem(("model", "top_k"), f"must be given, from 1 to experts ({model.experts})")
    if model.top_groups > model.expert_groups:
        text = f"{model.top_groups} is more than expert_groups ({model.expert_groups})"
        yield Problem(("model", "top_groups"), text)
    elif (kept := model.experts * model.top_groups // model.expert_groups) < model.top_k:
        text = f"{model.top_groups} of {model.expert_groups} groups have only {kept} experts"
        if model.top_k <= model.experts:
            yield Problem(("model", "top_groups"), f"{text}, and top_k is {model.top_k}")
    if model.moe_layers > model.layers:
        text = f"{model.moe_layers} is more than the {model.layers} layers"
        yield Problem(("model", "moe_layers"), text)
