"""Score designs for one campaign. This is the way into `simulate`."""

from collections.abc import Sequence
from functools import cached_property, partial

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate, assemble
from fabricsearch.fabric.baselines import KnownWirings
from fabricsearch.fabric.catalogue import Catalogue
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.lifelines import lifelines
from fabricsearch.fabric.reach import Connectivity, connectivity
from fabricsearch.simulate.agenda import Agenda
from fabricsearch.simulate.explanation import Explanation, Stress
from fabricsearch.simulate.fine.stage import FineStage, FineTimes, Recheck
from fabricsearch.simulate.giving_up import Race
from fabricsearch.simulate.memory import free_spares
from fabricsearch.simulate.pieces import Spread, in_turn
from fabricsearch.simulate.result import SIMULATOR, Result, Rivals, Stage, WorkloadScore
from fabricsearch.simulate.routing.fabric import Fabric
from fabricsearch.simulate.scores import mean_step_s, over_workloads
from fabricsearch.simulate.screen.explain import explain_job, routing_needs
from fabricsearch.simulate.screen.failures.jobs import MOST_LISTED, Failure
from fabricsearch.simulate.screen.failures.worst import worst_failures
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.stranded import check_routed
from fabricsearch.simulate.stress import StressTest
from fabricsearch.simulate.survival import relays
from fabricsearch.simulate.suspects import suspects


class Evaluator:
    """Keep one for each campaign: it holds all that does not depend on the wiring.

    Each part of that is made on first use. Long work is handed to `spread`.
    """

    def __init__(self, campaign: Campaign, spread: Spread = in_turn) -> None:
        self.campaign, self._spread, self._catalogue = campaign, spread, Catalogue(campaign)

    def prepare(self, design: Design) -> Candidate:
        """Build, check, key and price a design. Raises Unbuildable, also if a job has no route."""
        campaign, candidate = self.campaign, assemble(design, self.campaign, self._catalogue)
        # Where GPUs may forward, they do so if that joins any two.
        check_routed(candidate.wiring.compact, self.placed, campaign.limits.gpu_forwarding)
        return candidate

    def score(self, candidate: Candidate, stage: Stage, rivals: Rivals | None = None) -> Result:
        """The candidate's result, which depends on its key and the campaign alone.

        A search passes `rivals` with a screen, even if it has none yet. A dear wiring may then be
        given up with Unbuildable, as `giving_up` says.
        """
        reach = connectivity(candidate.wiring.compact, self.campaign)
        if stage != "screen":
            return self._result(candidate, stage, reach, *self._recheck(candidate, reach))
        return self._result(candidate, stage, reach, self._screened(candidate, reach, rivals))

    def explain(self, candidate: Candidate) -> Explanation:
        """The breakdown of the candidate's screen scores."""
        reach = connectivity(candidate.wiring.compact, self.campaign)
        screen, jobs, failures = self._listed_failures(candidate, reach)
        workloads = {
            job.workload.name: explain_job(screen, job, found, reach.gpus_cut_off)
            for job, found in zip(jobs, failures, strict=True)
        }
        return Explanation(workloads, routing_needs(screen, jobs + self.placed.moved))

    def stress(self, candidate: Candidate) -> Stress:
        """Screen it under other scattered placements, the other routing, and with links down."""
        other = self._with_other_routing
        ours, theirs = self.score(candidate, "screen"), other.score(candidate, "screen")
        return self._stress.of(candidate.wiring, ours, theirs, other.campaign.routing)

    def site(self, candidate: Candidate, kind: type) -> object:
        """What runs the pieces of a score of the candidate that was begun elsewhere."""
        reach = connectivity(candidate.wiring.compact, self.campaign)
        if kind is Recheck:
            free_spares()
            fabric = self._fabric(candidate, reach)
            return Recheck(self._fine, fabric.network, fabric.ports, candidate.wiring.key)
        return self._screen(candidate, reach, in_turn)

    def _screened(
        self, candidate: Candidate, reach: Connectivity, rivals: Rivals | None
    ) -> list[WorkloadScore]:
        """Every switch is failed that cuts no GPU off."""
        lost = int(reach.gpus_cut_off.max()) / self.campaign.cluster.gpus
        race = Race(self.agenda, rivals, candidate.bill.cost, lost, self._spread)
        screen = self._screen(candidate, reach, race.spread)
        if not race.may_give_up:
            screen.route(load for job in self.agenda.jobs for load in job.loads)
        race.before_failures(screen)
        jobs = [job.on(screen.pace) for job in self.placed.packed]
        warn = partial(race.during_failures, screen) if race.may_give_up else None
        failures = worst_failures(screen, jobs, warn, cut_off=reach.gpus_cut_off)
        failed_s = [found[0].step_s for found in failures if found]
        race.after_failures(screen, failed_s)
        packed_s = [job.healthy_s for job in jobs]
        moved_s = [job.on(screen.pace).healthy_s for job in self.placed.moved]
        return self.placed.scores(packed_s, moved_s, failed_s)

    def _recheck(self, candidate: Candidate, reach: Connectivity) -> FineTimes:
        """The screen chooses the switches to fail."""
        screen, jobs, failures = self._listed_failures(candidate, reach)
        nodes = list(map(partial(suspects, screen, reach.gpus_cut_off), jobs, failures))
        fabric = screen.fabric
        del screen  # Its tables can be large.
        free_spares()
        key, survives = candidate.wiring.key, not reach.gpus_cut_off.any()
        return self._fine.times(fabric.network, fabric.ports, key, nodes, survives)

    def _listed_failures(
        self, candidate: Candidate, reach: Connectivity
    ) -> tuple[Screen, list[ScreenedJob], list[list[Failure]]]:
        screen = self._screen(candidate, reach, self._spread)
        screen.route(load for job in self.placed.packed for load in job.loads)
        jobs = [job.on(screen.pace) for job in self.placed.packed]
        return screen, jobs, worst_failures(screen, jobs, None, MOST_LISTED, reach.gpus_cut_off)

    def _screen(self, candidate: Candidate, reach: Connectivity, spread: Spread) -> Screen:
        fabric = self._fabric(candidate, reach)
        return Screen(fabric, self.campaign.cluster, spread, self.placed.loads.by_key)

    def _fabric(self, candidate: Candidate, reach: Connectivity) -> Fabric:
        pairing = self.campaign.cluster.port_pairing
        return Fabric(candidate.wiring.compact, reach.forwarding, pairing)

    def _result(
        self,
        candidate: Candidate,
        stage: Stage,
        reach: Connectivity,
        scores: Sequence[WorkloadScore],
        relative_error: float | None = None,
        failure_error: float = 0.0,
    ) -> Result:
        campaign, bill, cut_off = self.campaign, candidate.bill, int(reach.gpus_cut_off.max())
        step_s = mean_step_s(campaign, scores)
        resilience, slowdown = -cut_off / campaign.cluster.gpus, None
        if any(score.failure_s for score in scores):
            failure_s = over_workloads(campaign, (s.failure_s or s.packed_s for s in scores))
            resilience = resilience if cut_off else min(1.0, self.placed.ideal_s / failure_s)
            slowdown = failure_s / over_workloads(campaign, (s.packed_s for s in scores))
        fatal = lifelines(candidate.wiring.compact, reach, relays(campaign))
        return Result(
            key=candidate.wiring.key,
            stage=stage,
            simulator=SIMULATOR[stage],
            step_time_s=step_s,
            step_time_error_s=None if relative_error is None else relative_error * step_s,
            resilience=resilience,
            cost=bill.cost,
            failure_slowdown=slowdown,
            failure_error=round(failure_error, 6) or None,
            gpus_cut_off=cut_off,
            lifelines=fatal,
            workloads={w.name: s for w, s in zip(campaign.workloads, scores, strict=True)},
            switches=bill.switches,
            links=bill.links,
            copper_links=bill.copper_links,
            watts=bill.watts,
            known_as=self._known.family_of(candidate.wiring),
            design=candidate.design,
            needs=bill.needs,
        )

    @cached_property
    def placed(self) -> Placed:
        """The campaign's jobs, as the screen uses them."""
        return Placed(self.campaign)

    @cached_property
    def agenda(self) -> Agenda:
        """The order in which a search's screen routes their loads."""
        return Agenda(self.placed)

    @cached_property
    def _fine(self) -> FineStage:
        return FineStage(self.campaign, spread=self._spread)

    @cached_property
    def _known(self) -> KnownWirings:
        return KnownWirings(self.campaign)

    @cached_property
    def _stress(self) -> StressTest:
        return StressTest(self.placed)

    @cached_property
    def _with_other_routing(self) -> "Evaluator":
        routing = "spray" if self.campaign.routing == "ecmp" else "ecmp"
        return Evaluator(self.campaign.model_copy(update={"routing": routing}))
