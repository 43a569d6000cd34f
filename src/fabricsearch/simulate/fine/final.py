"""The final stage: many draws, replays that follow the flows, and every suspect failure.

It has two rounds. The first makes a few draws of each job, and paces each failure. The second adds
draws where their spread asks for them, and runs the worst failures in full under fresh seeds.
A third adds more of either, if the second found a much wider spread. A job whose first check
corrects much gets more of those.
"""

import math
from collections.abc import Mapping, Sequence
from itertools import count, islice
from typing import NamedTuple

from fabricsearch.simulate.fine.allocation import Kind, further_draws, kinds_of, lacking_draws
from fabricsearch.simulate.fine.details import FULL
from fabricsearch.simulate.fine.estimates import mean
from fabricsearch.simulate.fine.means import Draws, FineTimes, fine_times
from fabricsearch.simulate.fine.runs import Aim
from fabricsearch.simulate.fine.stage import Outcome, Part, PlacedJob, Recheck
from fabricsearch.simulate.pieces import PIECE_S
from fabricsearch.simulate.routing.network import NONE

FIRST_DRAW, DRAWS = 2000, 1000
"""It uses none but so many from that one on, for the first workload and for packed jobs."""
_WORKLOADS_APART = 1_000_000
"""Each further workload is placed so many draws later, since errors add as independent ones."""
ERROR = 0.001
"""The aim for the step time's error from draws and seeds. Two wirings that differ by 0.5% are then
3.5 errors apart. Short cuts do not loosen it, since they move like wirings alike."""
_FAILURE_ERROR, _OF_SHORT_CUTS = 0.0025, 0.5
"""The aim for a failure, of which a job of weight w may have 1 / sqrt(w). See `_aim`."""
_FIRST_DRAWS = {"packed": 1, "drained": 12, "scattered": 4}
"""The first of each is replayed. Workloads share them by the roots of their weights."""
_FIRST_CHECK = 0.6
"""The effort of a job's first check, if it had all the weight. Further ones have full effort."""
_LEAST_LIMIT, _MOST_PACED, _PACED_A_REPLAY = 48, 928, 16
"""A job gets at most one paced draw for each GPU of the cluster, within the first two numbers.
On a small cluster most of a draw's time is not counted, and its few placements soon repeat."""
_MOST_BLOCKS, _MOST_FAILURES, _MOST_CHECKS = 4, 3, 4
_DRAWS_S, _FAILURES_S = 4.0, 2.0
"""The most counted work: for all draws, the first ones included, and for the worst failures."""
_NOISY, _NOISY_WORK = 1.5, 3
"""Draws may take the second times that work, to come within the first times the aim's variance."""
_USUAL_S, _CHANCY_S = 0.2, 1.0
"""The work for a job's draws whatever their spread. It is the second if a rare draw may be far
slower than the rest, or have no route."""
_SUSPECTS_S, _LEAST_SUSPECTS = 2.5, 7
"""The first suspects are paced, within so much likely work, or else so many."""
_BLOCK, _LOOK = Aim(ERROR, 0.25, 0.25, least_replays=3), Aim(0.004, 0.03, 0.03)
"""For the seeds of a packed job's run, and of any other that has more than one."""
_LOOKS_A_BLOCK = 8
_DOUBT, _OF_DELAY = 2, 0.1
"""A failure may be the worst if it is within so many errors of the slowest. One that was only paced
may be a further share of that one's delay away."""
_FULL_PIECE_GPUS = 16_384
"""From so many, a run may take a piece's time."""


class _Failures(NamedTuple):
    """One workload's, by node."""

    looks: dict[int, Outcome]
    """Every suspect, paced."""
    full: dict[int, Outcome]


class Finalist:
    """One wiring in the final stage. Any method may raise NoRoute.

    `suspects` has the nodes to fail for each workload, the likeliest first. None may cut GPUs off.
    Resilience rests on the worst only if the wiring `survives` any switch, and otherwise that gets
    less work.
    """

    def __init__(
        self,
        site: Recheck,
        suspects: Sequence[Sequence[int]],
        survives: bool = True,
        first_draw: int = FIRST_DRAW,
    ) -> None:
        self._site, self._stage, self._suspects = site, site.stage, suspects
        self._survives, self._first = survives, first_draw

    def times(self) -> FineTimes:
        """Its scores."""
        found, failures = self._run(list(self._stage.weights))
        worst = {workload: max(own.full.values()) for workload, own in failures.items()}
        return fine_times(self._stage, found, worst)

    def slowdowns(self) -> dict[int, dict[int, float]]:
        """By workload and suspect. The worst is that of the scores, to the last bit.

        A failure that was only paced is corrected as those that were run in full.
        """
        found, failures = self._run([PlacedJob(index) for index in range(len(self._suspects))])
        slowdowns = {}
        for workload, (looks, full) in failures.items():
            packed_s = Draws(found, PlacedJob(workload)).outcome().step_s
            worst_s = max(full.values()).step_s
            correction = mean([one.step_s / one.paced_s for one in full.values()])
            steps_s = {node: min(worst_s, correction * one.paced_s) for node, one in looks.items()}
            steps_s |= {node: one.step_s for node, one in full.items()}
            slowdowns[workload] = {node: max(1.0, s / packed_s) for node, s in steps_s.items()}
        return slowdowns

    def _run(self, jobs: list[PlacedJob]) -> tuple[dict[Part, Outcome], dict[int, _Failures]]:
        each_s = PIECE_S * min(1.0, self._stage.campaign.cluster.gpus / _FULL_PIECE_GPUS)
        pilots = [part for job, own in enumerate(self._suspects) for part in self._pilots(job, own)]
        first = [part for job in jobs for part in self._first_draws(job)]
        likely_s = {p: self._site.likely_s(p.job) / (1 if p.aim else 2) for p in first + pilots}
        short_s = {part: work_s for part, work_s in likely_s.items() if not part.replay}
        found, failures = self._site.outcomes(likely_s, each_s, short_s), dict[int, _Failures]()
        for part in pilots:
            own = failures.setdefault(part.job.workload, _Failures({}, {}))
            own.looks[part.node] = found.pop(part)
        worst: list[Part] = []
        for workload, own in failures.items():
            packed = Draws(found, PlacedJob(workload)).outcome()
            worst += self._failures(workload, own.looks, packed)
        for _ in range(2):
            draws = self._more_draws(jobs, found)
            found |= self._site.outcomes([*draws, *worst], each_s, draws)
            for node, job, *_ in worst:
                failures[job.workload].full[node] = Draws(found, job, node).outcome()
            worst = [part for job, own in failures.items() for part in self._rough(job, own.full)]
        return found, failures

    def _pilots(self, workload: int, nodes: Sequence[int]) -> list[Part]:
        """Their seeds are used by no full run, so choosing by them biases none."""
        job, weight = PlacedJob(workload), self._stage.workload_weights[workload]
        most = max(_LEAST_SUSPECTS, int(_SUSPECTS_S * math.sqrt(weight) / self._site.likely_s(job)))
        return [
            Part(node, job, self._first + DRAWS - 1, 0.0, _LOOK, weight) for node in nodes[:most]
        ]

    def _first_draws(self, job: PlacedJob) -> list[Part]:
        checked = _FIRST_CHECK * math.sqrt(self._stage.importance(job))
        further = (self._draw(job, draw, False) for draw in range(1, self._first_count(job)))
        return [self._draw(job, 0, True, checked), *further]

    def _first_count(self, job: PlacedJob) -> int:
        share = math.sqrt(self._stage.workload_weights[job.workload])
        return math.ceil(_FIRST_DRAWS[job.placement] * max(share, self._site.may_strand(job)))

    def _more_draws(
        self, jobs: list[PlacedJob], found: Mapping[Part, Outcome]
    ) -> dict[Part, float]:
        """Each with its expected work.

        Packed jobs get theirs without regard to the others, which `slowdowns` does not run.
        """
        stage, parts, left_s = self._stage, dict[Part, float](), _DRAWS_S
        further_s = (_NOISY_WORK - 1) * _DRAWS_S
        paced = min(max(_LEAST_LIMIT, stage.campaign.cluster.gpus), _MOST_PACED)
        most = {False: paced, True: paced // _PACED_A_REPLAY}
        for is_packed in True, False:
            own = {j: Draws(found, j) for j in jobs if (j.placement == "packed") == is_packed}
            kinds = [k for j in own for k in kinds_of(j, own[j], stage.importance(j), most)]
            weight = math.fsum(map(stage.importance, own))
            aim, share = weight * ERROR * ERROR, weight if is_packed else 1
            usual = further_draws(kinds, aim, share * left_s)
            noisy = further_draws(kinds, _NOISY * aim, share * (left_s + further_s))
            more = {k: max(usual.get(k, 0), noisy.get(k, 0), self._lacking(k)) for k in kinds}
            left_s -= math.fsum(kind.work_s * (kind.done + more[kind]) for kind in kinds)
            unused = {job: count(len(draws.all)) for job, draws in own.items()}
            for kind, wanted in more.items():
                for draw in islice(unused[kind.job], wanted):
                    parts[self._draw(kind.job, draw, kind.replayed)] = kind.work_s
            for job, draws in own.items():
                if stage.importance(job) * draws.check().error > ERROR:
                    tried = sum(part.checked > 0 for part in found if part.job == job)
                    for draw in islice(unused[job], _MOST_CHECKS - tried):
                        parts[self._draw(job, draw, True, FULL)] = math.inf
        return parts

    def _lacking(self, kind: Kind) -> int:
        is_chancy = self._stage.is_chancy(kind.job) or self._site.may_strand(kind.job)
        return lacking_draws(kind, _CHANCY_S if is_chancy else _USUAL_S)

    def _failures(self, workload: int, looks: Mapping[int, Outcome], packed: Outcome) -> list[Part]:
        """Blocks of seeds for those that may be the worst. Of equal ones, the first stands for all.

        Where replays correct pacing by much, it may also rank failures wrongly.
        """
        job, weight = PlacedJob(workload), self._stage.workload_weights[workload]
        unlike = {look.paced_s: node for node, look in reversed([*looks.items()])}
        misjudged = abs(packed.step_s / packed.paced_s - 1) / 2
        misjudged += _OF_DELAY * max(0.0, 1 - packed.paced_s / max(unlike))
        close = [
            node
            for paced_s, node in sorted(unlike.items(), reverse=True)
            if paced_s * (1 + _DOUBT * looks[node].error + misjudged) >= max(unlike)
        ]
        if not self._survives:
            return [Part(close[0], job, self._first, FULL, _LOOK, weight)]
        runs = 1 + int(weight * _FAILURES_S / packed.work_s)
        close, parts = close[: min(runs, _MOST_FAILURES)], []
        aim = _aim(packed, weight)
        for node in close:
            ratio = looks[node].error / aim
            wanted = math.ceil(weight * ratio * ratio / _LOOKS_A_BLOCK)
            draws = range(max(1, min(wanted, runs // len(close), _MOST_BLOCKS)))
            block = _BLOCK._replace(error=aim)
            parts += [Part(node, job, self._first + draw, FULL, block, weight) for draw in draws]
        return parts

    def _rough(self, workload: int, full: Mapping[int, Outcome]) -> list[Part]:
        """More blocks for failures whose replays vary as pacing did not, if those are short."""
        weight, worst_s = self._stage.workload_weights[workload], max(full.values()).step_s
        job, block = PlacedJob(workload), _BLOCK._replace(error=_FAILURE_ERROR)
        return [
            Part(node, job, self._first + draw, FULL, block, weight)
            for node, one in full.items()
            if self._survives and one.work_s < PIECE_S
            if one.error * math.sqrt(weight) > _DOUBT * _aim(one, weight)
            if one.step_s * (1 + _DOUBT * one.error) >= worst_s
            for draw in range(_MOST_BLOCKS, 2 * _MOST_BLOCKS)
        ]

    def _draw(self, job: PlacedJob, draw: int, replayed: bool, checked: float = 0.0) -> Part:
        draw += self._first + _WORKLOADS_APART * job.workload * (job.placement != "packed")
        if not replayed:
            return Part(NONE, job, draw)
        weight = self._stage.importance(job) / self._first_count(job)
        aim = _BLOCK if job.placement == "packed" else _LOOK
        return Part(NONE, job, draw, FULL, aim, weight, checked)


def _aim(like: Outcome, weight: float) -> float:
    """A failure gets no seeds for an error that is small beside that of a run's short cuts."""
    return max(_FAILURE_ERROR, _OF_SHORT_CUTS * like.short_cut_error * math.sqrt(weight))
