"""A measured training step, which can be simulated under other values."""

from collections.abc import Mapping
from pathlib import Path

from fabricsearch.calibration.replica import Replica
from fabricsearch.campaign.derive import derive_job
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.hardware import MAX_GPUS, Cluster
from fabricsearch.campaign.layout import experts_leave_servers, gpus_used_per_server
from fabricsearch.campaign.measurement import Measurement
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.workload import Workload
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.simulate.evaluator import Evaluator


class TrainingRun:
    """A workload with what its measurement states, packed on the first servers of its fabric."""

    def __init__(
        self, planned: Campaign, workload: Workload, given: Measurement, folder: Path | None
    ) -> None:
        self.given = given
        self.job, self.measured_s = _job_as_run(workload, given), given.step_s or 0
        gpus = given.design_gpus or _fabric_gpus(self.job, given, planned.cluster)
        self.replica = Replica(planned, given, self.job, gpus, folder)
        Evaluator(self.replica.campaign).check_routes(self.replica.candidate)

    @property
    def experts_cross_the_fabric(self) -> bool:
        """If not, its time says nothing of how their traffic overlaps there."""
        campaign = self.replica.campaign
        return bool(self.job.model.moe_layers) and experts_leave_servers(self.job, campaign.cluster)

    def step_s(self, link_efficiency: float, fields: Mapping[str, float]) -> float:
        """By the fine stage, with these fields of the job."""
        link_efficiency = self.replica.claimed_efficiency or link_efficiency
        campaign = self.replica.campaign.varied(
            cluster={"link_efficiency": link_efficiency}, workloads=[self.job.varied(**fields)]
        )
        result = Evaluator(campaign).score(self.replica.candidate, "fine")
        return result.workloads[self.job.name].packed_s


def _job_as_run(workload: Workload, given: Measurement) -> Workload:
    if given.gpus and not given.global_batch:
        raise InputError("state the run's global_batch beside its gpus")
    edits = given.model_dump(include={"global_batch", "micro_batch", "parallel"}, exclude_none=True)
    edits["parallel"] = {"dp": None} | edits.get("parallel", {})
    edits |= {"gpus": given.gpus, "copies": 1} if given.gpus else {"gpus": workload.gpus}
    job, *others = derive_job(workload.varied(**edits), workload.gpus).in_each_layout()
    if unsaid := [
        name
        for name, value in job.parallel
        if name != "dp" and any(getattr(other.parallel, name) != value for other in others)
    ]:
        raise InputError(
            f"{workload.name!r} lists several layouts, so say which ran: state "
            f"{' and '.join(unsaid)} under this measurement's parallel"
        )
    return job


def _fabric_gpus(job: Workload, given: Measurement, cluster: Cluster) -> int:
    """Those of the run's servers. How many it had is open if spares would keep its groups whole."""
    server = cluster.gpus_per_server
    aligned = gpus_used_per_server(job, cluster.varied(gpus=MAX_GPUS))
    tight, roomy = (ceil_div(job.gpus, used) * server for used in (server, aligned))
    if not given.gpus and cluster.gpus in (tight, roomy):
        return cluster.gpus
    if tight != roomy:
        raise InputError(
            f"state design_gpus: {roomy} if the run used {aligned} GPUs of each server, or {tight} "
            f"if it used all {server}"
        )
    return tight
