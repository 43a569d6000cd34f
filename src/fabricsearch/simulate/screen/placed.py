"""A campaign's workloads in each placement, ready for the screen."""

from collections.abc import Mapping, Sequence
from itertools import zip_longest
from statistics import fmean

from fabricsearch.campaign.layout import Placement
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.tenants import with_tenants
from fabricsearch.simulate.result import WorkloadScore
from fabricsearch.simulate.scores import mean_step_s, over_workloads, placement_shares
from fabricsearch.simulate.screen.crowding import crowdings
from fabricsearch.simulate.screen.jobs import Loads, ScreenedJob
from fabricsearch.simulate.screen.tenants import Member, among_neighbours
from fabricsearch.simulate.screen.worst.guesses import Guesses
from fabricsearch.simulate.workload.drained import SCREEN_DRAW, screen_draws
from fabricsearch.simulate.workload.job import Job, place_job

_MARGIN, _OF_DELAY = 0.02, 0.2
"""A lone drained draw counts as at most so much slower than a second one: a share of that one's
step, or of its delay. On side links one draw in dozens can be a third slower than the rest, and a
screen that is too slow hides a wiring."""


class Placed:
    """Each list has a job for each workload, or none if its placement has no weight.

    A workload has a drained job for each of the screen's draws, and those stand together. Its
    `campaign` has the tenants of each mix as workloads.
    """

    def __init__(self, campaign: Campaign, only_packed: bool = False) -> None:
        """With `only_packed` it is made far sooner, but gives no scores."""
        self.campaign = campaign = with_tenants(campaign)
        self.loads = Loads(campaign)
        jobs: dict[Placement, list[Member]] = {"packed": [], "scattered": [], "drained": []}
        seconds: list[Member] = []
        tenants: dict[int, Job] = {}
        for index, workload in enumerate(campaign.workloads):
            job = place_job(workload, campaign.cluster)
            tenants |= {index: job} if workload.tenancy else {}
            for kind in [*placement_shares(campaign.cluster)][: 1 if only_packed else None]:
                draws = screen_draws(campaign.cluster) if kind == "drained" else [SCREEN_DRAW]
                jobs[kind] += [self._member(job.placed(kind, draw)) for draw in draws]
                if kind == "drained" and len(draws) == 1:
                    seconds.append(self._member(job.placed(kind, SCREEN_DRAW - 1)))
        self.packed, self.scattered, self.drained = (
            among_neighbours(own, len(own) // len(campaign.workloads)) for own in jobs.values()
        )
        self._members = jobs["packed"]
        self.guesses = Guesses(self.packed, campaign.cluster)
        self.crowdings = crowdings(tenants, self.loads)
        self.seconds = among_neighbours(seconds)
        """If there is only one drained draw, these are the jobs under another."""
        self.moved = self.scattered + self.drained + self.seconds
        """The jobs under which no switch is failed."""
        self.ideal_s = over_workloads(campaign, (job.program.least_s for job in self.packed))
        """The step time on an infinitely fast fabric."""

    def finish_loads(self) -> None:
        """Work out now what the first screens would ask of the loads."""
        for job in self.packed + self.moved:
            for load in (each for one in job.healthy for each in (one, *one.bases)):
                _ = load.turns, load.shuffled and load.by_server
        _ = [load.rotations for job in self.packed for load in job.loads]
        _ = [one.loads[0].rotations for mix in self.crowdings for one in mix.values()]

    def only(self, workloads: Sequence[int]) -> list[ScreenedJob]:
        """Some of the packed jobs, if the others do not run."""
        if len(workloads) == len(self.packed):
            return self.packed
        return among_neighbours([self._members[index] for index in workloads])

    def drawn(self, kind: Placement, draw: int) -> list[ScreenedJob]:
        """The jobs under any draw of a placement."""
        packed = (place_job(one, self.campaign.cluster) for one in self.campaign.workloads)
        return among_neighbours([self._member(job.placed(kind, draw)) for job in packed])

    def scores(
        self, packed_s: Sequence[float], moved_s: Sequence[float], failed_s: Sequence[float] = ()
    ) -> list[WorkloadScore]:
        """From each job's step. A drained mean never counts as faster than the packed one."""
        first, end = len(self.scattered), len(self.scattered) + len(self.drained)
        scattered_s, drained_s = moved_s[:first], moved_s[first:end]
        if most_s := [*map(_confirmed_s, self.seconds, map(max, moved_s[end:], packed_s))]:
            drained_s = [*map(min, drained_s, most_s)]
        if (draws := len(drained_s) // len(packed_s)) > 1:
            drained_s = [
                fmean(drained_s[at : at + draws]) for at in range(0, len(drained_s), draws)
            ]
        rows = zip_longest(packed_s, scattered_s, failed_s, map(max, drained_s, packed_s))
        return [WorkloadScore(*row) for row in rows]

    def deciding(self, steps_s: Mapping[ScreenedJob, float]) -> list[ScreenedJob]:
        """Those of the `seconds` whose steps can change a score, given the other jobs'."""
        rows = zip(self.packed, self.drained, self.seconds, strict=False)
        return [job for own, first, job in rows if steps_s[first] > _confirmed_s(job, steps_s[own])]

    def objectives(self, scores: Sequence[WorkloadScore], gpus_cut_off: int) -> tuple[float, float]:
        """The step time and the resilience, given the most GPUs that one switch cuts off."""
        step_s = mean_step_s(self.campaign, scores)
        if gpus_cut_off or not any(score.failure_s for score in scores):
            return step_s, -gpus_cut_off / self.campaign.cluster.gpus
        return step_s, min(1.0, self.ideal_s / self._failure_s(scores))

    def slowdown(self, scores: Sequence[WorkloadScore]) -> float | None:
        """Under the worst failures that cut no GPU off, if there are any."""
        if not any(score.failure_s for score in scores):
            return None
        return self._failure_s(scores) / over_workloads(self.campaign, (s.packed_s for s in scores))

    def _member(self, job: Job) -> Member:
        return Member.of(job, self.loads.screened(job))

    def _failure_s(self, scores: Sequence[WorkloadScore]) -> float:
        return over_workloads(self.campaign, (s.failure_s or s.packed_s for s in scores))


def _confirmed_s(job: ScreenedJob, step_s: float) -> float:
    """The longest step that a job's own confirms."""
    return step_s + max(_MARGIN * step_s, _OF_DELAY * (step_s - job.program.least_s))
