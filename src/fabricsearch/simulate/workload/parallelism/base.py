"""What a kind of parallelism says about a job."""

from typing import NamedTuple

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.workload import Workload
from fabricsearch.simulate.workload.costs import Costs
from fabricsearch.simulate.workload.schedules.base import Schedule
from fabricsearch.simulate.workload.step import Draft, Nodes, Stretch
from fabricsearch.simulate.workload.traffic import Collective, Gpus


class Passes(NamedTuple):
    """A draft's passes. Each waits for the one before it on its stage, as its first of two."""

    schedule: Schedule
    node: Nodes
    """By stage and turn."""
    last: Nodes
    """By stage: the node after which it is free. A kind that keeps it busy longer changes this."""


class Parallelism:
    """One kind, in one packed job. `grid` is the job's `rank_grid`."""

    def __init__(self, workload: Workload, cluster: Cluster, costs: Costs, grid: Gpus) -> None:
        self.workload, self.cluster, self.costs, self.grid = workload, cluster, costs, grid

    def groups(self) -> dict[str, Gpus]:
        """By field of `parallel`: its groups, whose members lie along the last axis."""
        raise NotImplementedError

    def collectives(self) -> tuple[Collective, ...]:
        """Those that this job lacks are left out, or have no rounds."""
        return ()

    def note(self, collectives: tuple[Collective, ...]) -> None:
        """Keep what `in_pass` needs to know of all the job's collectives."""

    def in_pass(self, stretches: list[Stretch], chunk: int, backward: bool) -> list[Stretch]:
        """A pass with its part added. The first stretch has the computation that is still free."""
        return stretches

    def around_passes(self, draft: Draft, passes: Passes) -> None:
        """Add its nodes outside the passes."""
