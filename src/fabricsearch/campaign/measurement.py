"""What a team has measured on a cluster that it has."""

from typing import Annotated

from pydantic import Field, field_serializer

from fabricsearch.campaign.fields import AnyCase, Count, Name, Routing, Section
from fabricsearch.campaign.hardware import MAX_GPUS
from fabricsearch.campaign.workload import Parallel

MAX_MEASUREMENTS = 24


class Measurement(Section):
    """A training step's time, or the output of nccl-tests. Fields left out are the campaign's."""

    design: Annotated[str, Field(min_length=1)]
    """The fabric: a textbook design's name, or a cable list's path or text."""
    design_gpus: Annotated[int, Field(ge=2, le=MAX_GPUS)] | None = None
    """The GPUs that it joins. Default: those of the run, in whole servers."""
    routing: Annotated[Routing, AnyCase] | None = None
    nccl_tests: str | None = None
    """The path or the text of all_reduce_perf's output."""
    gpus_per_server: Annotated[int, Field(ge=1, le=1024)] | None = None
    """The GPUs of that test's hosts in each NVLink domain. Its output does not tell."""
    gpus_per_machine: Annotated[int, Field(ge=1, le=1024)] | None = None
    """The cards in each of that test's hosts, used or not, if a host holds several servers."""
    step_s: Annotated[float, Field(gt=0, le=1e6)] | None = None
    workload: Name | None = None
    """The one whose step it is. A lone workload needs no name."""
    gpus: Annotated[int, Field(ge=1, le=MAX_GPUS)] | None = None
    """Those of the run. State its global_batch too."""
    global_batch: Count | None = None
    micro_batch: Count | None = None
    seq_len: Count | None = None
    parallel: Parallel | None = None
    """Only the fields that differed, and any in which the workload's layouts differ."""

    @field_serializer("parallel")
    def _as_stated(self, parallel: Parallel | None) -> dict[str, object] | None:
        return parallel.model_dump(exclude_unset=True) if parallel else None
