"""The final stage: many draws, replays that follow the flows, and every suspect failure.

It has two rounds. The first makes a few draws of each job, and paces each failure. The second adds
draws where their spread asks for them, and runs the worst failures in full under fresh seeds.
Seldom, a third gives those more seeds.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fabricsearch.simulate.fine.details import FULL
from fabricsearch.simulate.fine.estimates import mean
from fabricsearch.simulate.fine.means import Draws, FineTimes, fine_times
from fabricsearch.simulate.fine.runs import Aim
from fabricsearch.simulate.fine.stage import Outcome, Part, PlacedJob, Recheck
from fabricsearch.simulate.pieces import PIECE_S
from fabricsearch.simulate.routing.network import NONE

FIRST_DRAW, DRAWS = 2000, 1000
"""It uses none but so many from that one on."""
ERROR, _FAILURE_ERROR, _OF_SHORT_CUTS = 0.0007, 0.0015, 0.5
"""The aims, of which a job of weight w may have 1 / sqrt(w). See `_aim` for the last."""
_FIRST_DRAWS = {"packed": 1, "drained": 12, "scattered": 4}
"""The first of each is replayed."""
_MOST_PACED, _MOST_REPLAYED, _MOST_FAILURES = 64, 4, 3
_MORE_S = 4.0
"""Counted work, which the jobs share by weight: for further paced draws, as much for further
replays, and as much again for the worst failures."""
_BLOCK, _LOOK = Aim(0.001, 0.3, 0.3), Aim(0.004, 0.05, 0.05)
"""For the seeds of a packed job's run, and of any other that has more than one."""
_LOOKS_A_BLOCK = 6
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

    `suspects` has the nodes to fail for each workload. None may cut GPUs off. Resilience rests on
    the worst only if the wiring `survives` any switch, and otherwise that gets less work.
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
        pilots = [self._pilot(job, node) for job, own in enumerate(self._suspects) for node in own]
        first = [part for job in jobs for part in self._first_draws(job)]
        found, failures = self._site.outcomes(first + pilots, each_s), dict[int, _Failures]()
        for part in pilots:
            own = failures.setdefault(part.job.workload, _Failures({}, {}))
            own.looks[part.node] = found.pop(part)
        more = [part for job in jobs for part in self._more_draws(job, Draws(found, job))]
        for workload, own in failures.items():
            more += self._failures(workload, own.looks, Draws(found, PlacedJob(workload)).outcome())
        for _ in range(2):
            found |= self._site.outcomes(more, each_s)
            for node, job, *_ in more:
                if node != NONE:
                    failures[job.workload].full[node] = Draws(found, job, node).outcome()
            more = [part for job, own in failures.items() for part in self._rough(job, own.full)]
        return found, failures

    def _pilot(self, workload: int, node: int) -> Part:
        """Its seeds are used by no full run, so choosing by it biases none."""
        weight = self._stage.workload_weights[workload]
        return Part(node, PlacedJob(workload), self._first + DRAWS - 1, 0.0, _LOOK, weight)

    def _first_draws(self, job: PlacedJob) -> list[Part]:
        return [self._draw(job, draw, draw == 0) for draw in range(_FIRST_DRAWS[job.placement])]

    def _more_draws(self, job: PlacedJob, draws: Draws) -> list[Part]:
        """As many of either kind as would bring its variance to the aim, within their work."""
        weight, (mean_s, variances) = self._stage.importance(job), draws.estimate()
        [first], done = draws.replayed, len(draws.all)
        aim_s = mean_s * _aim(ERROR, first, weight)
        paced, replayed = (weight * variance / (aim_s * aim_s) for variance in variances)
        most = min(_MOST_REPLAYED, 1 + int(weight * _MORE_S / first.work_s))
        if job.placement == "packed":
            count = min(most, math.ceil(paced + replayed))
            return [self._draw(job, draw, True) for draw in range(done, count)]
        replays = max(1, min(most, math.ceil(2 * replayed))) - 1
        most = done + int(weight * _MORE_S / mean([one.work_s for one in draws.all[1:]]))
        count = max(done + replays, min(_MOST_PACED, most, math.ceil(done * paced)))
        return [self._draw(job, draw, draw < done + replays) for draw in range(done, count)]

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
        runs = 1 + int(weight * _MORE_S / packed.work_s)
        close, parts = close[: min(runs, _MOST_FAILURES)], []
        aim = _aim(_FAILURE_ERROR, packed, weight)
        for node in close:
            ratio = looks[node].error / aim
            wanted = math.ceil(weight * ratio * ratio / _LOOKS_A_BLOCK)
            draws = range(max(1, min(wanted, runs // len(close), _MOST_REPLAYED)))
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
            if one.error * math.sqrt(weight) > _DOUBT * _aim(_FAILURE_ERROR, one, weight)
            if one.step_s * (1 + _DOUBT * one.error) >= worst_s
            for draw in range(_MOST_REPLAYED, 2 * _MOST_REPLAYED)
        ]

    def _draw(self, job: PlacedJob, draw: int, replayed: bool) -> Part:
        if not replayed:
            return Part(NONE, job, self._first + draw)
        weight = self._stage.importance(job) / _FIRST_DRAWS[job.placement]
        aim = _BLOCK if job.placement == "packed" else _LOOK
        return Part(NONE, job, self._first + draw, FULL, aim, weight)


def _aim(error: float, like: Outcome, weight: float) -> float:
    """No draws are spent on an error that is small beside that of a run's short cuts."""
    return max(error, _OF_SHORT_CUTS * like.short_cut_error * math.sqrt(weight))
