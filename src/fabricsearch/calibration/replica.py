"""A measured run as a campaign of its own, which can be simulated under other values."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

from fabricsearch.calibration.nccl_tests import AllReduce, read_all_reduce
from fabricsearch.campaign.checks import check_cluster, check_workload
from fabricsearch.campaign.derive import derive_job
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.hardware import MAX_GPUS, Hardware
from fabricsearch.campaign.measurement import Measurement
from fabricsearch.campaign.model import Campaign, Limits
from fabricsearch.campaign.workload import Model, Parallel, Workload
from fabricsearch.fabric.baselines import family_named, named_baseline
from fabricsearch.fabric.shape import MAX_GPU_PORTS, ceil_div
from fabricsearch.importing.files import text_of
from fabricsearch.importing.resolve import design_from_json, read_design, read_file, split_offer
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.workload.costs import workload_costs

_WIDTH, _MOST_SPEEDS = 2**16, 16
_USUAL_GBPS = {25, 50, 100, 200, 400, 800, 1600}


class Replica:
    """One job, packed on the first servers of a fabric that is bound by no site and no limit."""

    def __init__(
        self, campaign: Campaign, given: Measurement, job: Workload, folder: Path | None
    ) -> None:
        name, offer = split_offer(given.design, campaign)
        offers = [campaign.for_offer(each) for each in ([offer] if offer else campaign.by_offer())]
        nics = {(nic.ports, nic.gbps) for each in offers for nic in each.hardware.nics}
        campaign = offers[0]
        server = campaign.cluster.gpus_per_server
        gpus = given.design_gpus or max(2, ceil_div(job.gpus, server) * server)
        packed = {"gpus": gpus, "phases": (), "scattered_share": 0, "drained_share": 0}
        cluster = campaign.cluster.model_copy(update=packed)
        if problems := [*check_cluster(cluster), *check_workload(0, job, cluster)]:
            raise InputError(*(f"in this run, {path[-1]}: {text}" for path, text in problems))
        kept = campaign.limits.model_dump(include={"max_nics_per_gpu", "gpu_forwarding"})
        own = {"cluster": cluster, "workloads": (job,), "site": None}
        if not family_named(name):
            own["hardware"], kept["max_nics_per_gpu"] = _any_parts(campaign), MAX_GPU_PORTS
        own |= {"limits": Limits(max_tiers=4, lossless_classes=0, **kept)}
        campaign = campaign.model_copy(update=own | {"routing": given.routing or campaign.routing})
        self.name = "its cable list"
        if family_named(name):
            build = named_baseline(name, campaign)
            self.name, design = build.name, build.candidate.design
            if ":" not in name and len(nics) * campaign.limits.max_nics_per_gpu > 1:
                raise InputError(
                    f"{name} can be built with different NICs; name the build that was measured, "
                    f"as FAMILY:SWITCH:NIC, such as {build.name}"
                )
        elif "\n" in name:
            design = design_from_json(name, campaign)
        else:
            design = read_design(str(_path(name, folder)), campaign)
        self._campaign, self._job = campaign, job
        self._candidate = Evaluator(campaign).prepare(design)

    def step_s(self, link_efficiency: float, fields: Mapping[str, Any] = {}) -> float:
        """By the fine stage, with these fields of the job."""
        cluster = self._campaign.cluster.model_copy(update={"link_efficiency": link_efficiency})
        varied = {"cluster": cluster, "workloads": (self._job.model_copy(update=fields),)}
        result = Evaluator(self._campaign.model_copy(update=varied)).score(self._candidate, "fine")
        return result.workloads[self._job.name].packed_s


def job_as_run(workload: Workload, given: Measurement) -> Workload:
    """The workload with what the measurement states."""
    stated = given.model_dump(include={"gpus", "global_batch", "micro_batch"}, exclude_none=True)
    if given.gpus and not given.global_batch:
        raise InputError("state the run's global_batch beside its gpus")
    parallel = workload.parallel.model_dump(exclude={"dp"})
    parallel |= given.parallel.model_dump(exclude_unset=True) if given.parallel else {}
    stated |= {"parallel": Parallel(**parallel), "copies": 1 if given.gpus else workload.copies}
    return derive_job(workload.model_copy(update=stated), workload.gpus)


def all_reduce_in(given: Measurement, folder: Path | None) -> AllReduce:
    """Parse a measurement's nccl-tests output, given as text or as a file's name."""
    text = given.nccl_tests or ""
    if "\n" not in text:
        text = text_of(read_file(_path(text, folder), otherwise=""), text)
    return read_all_reduce(text)


def job_of_test(test: AllReduce, campaign: Campaign) -> tuple[Workload, float]:
    """A job whose step is that all-reduce, and the bytes that bus bandwidth counts in one.

    If a host had fewer ranks than GPUs, its other GPUs reduce in groups of their own.
    """
    cluster = campaign.cluster
    gpus = test.hosts * cluster.gpus_per_host
    if gpus % test.ranks or not cluster.gpus_per_server < gpus <= MAX_GPUS:
        raise InputError(
            f"its {test.ranks:,} ranks must be spread evenly over hosts of {cluster.gpus_per_host} "
            f"GPUs, and over two or more servers of {cluster.gpus_per_server}, to cross the fabric"
        )
    groups = gpus // test.ranks
    rows = min(10**7, ceil_div(test.message_bytes * groups, 8 * _WIDTH))
    model = Model(layers=1, hidden=_WIDTH, seq_len=1, ffn_hidden=1, attention_hidden=1, vocab=rows)
    job = Workload(
        name="all-reduce",
        model=model,
        parallel=Parallel(tp=groups),
        global_batch=test.ranks,
        gpu_tflops=1e6,
        dp_overlap=0,
        distributed_optimizer=False,
    )
    job = derive_job(job, gpus)
    reduced = float(workload_costs(job, cluster).dense_gradient_bytes[0])
    return job, reduced * 2 * (test.ranks - 1) / test.ranks


def _any_parts(campaign: Campaign) -> Hardware:
    """A fabric that is there already need not be made of what is now on offer."""
    speeds = sorted(_USUAL_GBPS | campaign.hardware.link_speeds)[-_MOST_SPEEDS:]
    parts = [{"name": f"{gbps}G", "gbps": gbps, "price": 0} for gbps in speeds]
    switch = {"name": "switch", "price": 0, "ports": dict.fromkeys(speeds, 4096)}
    nics, cables = ([part | own for part in parts] for own in ({"ports": 1}, {"max_m": 100_000}))
    return Hardware.model_validate({"switches": [switch], "nics": nics, "cables": cables})


def _path(name: str, folder: Path | None) -> Path:
    if folder is None:
        raise InputError(
            f"a server opens no files, such as {name[:100]!r}; use `fabricsearch submit`, or put "
            "the file's text here"
        )
    return folder / name
