"""Screen the likeliest worst failures again as outages, so that a score agrees with `--down`.

The search for the worst switch times each failure by a table, which keeps what the healthy step
owes to its stages' timing, to unlucky hashes and to neighbours. A failure changes all three. So the
worst is screened again on what is left of the fabric, as are the switches that crowd a tenant most.
A step is never lowered by that, since bounds rest on the table.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.damage import without_switch
from fabricsearch.simulate.pieces import Outcome, Spread
from fabricsearch.simulate.result import WorkloadScore
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.jobs import Failure
from fabricsearch.simulate.screen.worst.search import worst_failures

_MILD = 1.02
"""A failure that slows a job or crowds its links by less than this factor is not screened again."""
_MOST_OF_A_MIX, _MIX_S = 8, 0.1
"""A mix has at most so many outages, and no further one after so much counted work."""


def confirmed(
    screen: Screen,
    placed: Placed,
    jobs: Sequence[ScreenedJob],
    failures: Sequence[list[Failure]],
    cut_off: Integers,
) -> list[list[Failure]]:
    """The `worst_failures` of the packed jobs on a screen's wiring, with those outages' steps."""
    steps_s = [{node: step_s for step_s, node in own} for own in failures]

    def take_down(node: int, indices: Sequence[int]) -> float:
        outage = _without(screen, node)
        for index in indices:
            step_s = outage.sketch(placed.packed[index]).finished(outage.pace).healthy_s
            if step_s > steps_s[index].get(node, failures[index][0].step_s):
                steps_s[index][node] = step_s
        return outage.spent_s

    worst = {
        n: (own[0].step_s / jobs[n].healthy_s, own[0].node) for n, own in enumerate(failures) if own
    }
    for mix in placed.crowdings if worst else ():
        fitted = [one.on(screen.pace) for one in mix.values()]
        crowded = zip(fitted, worst_failures(screen, fitted, cut_off=cut_off), strict=True)
        likely = [(own[0].step_s / one.healthy_s, own[0].node) for one, own in crowded]
        likely += map(worst.pop, mix)
        nodes = dict.fromkeys(
            node for factor, node in sorted(likely, reverse=True) if factor > _MILD
        )
        work_s = 0.0
        for node in [*nodes][:_MOST_OF_A_MIX]:
            work_s += take_down(node, [*mix]) if work_s < _MIX_S else 0
    slowed = defaultdict(list)
    for index, (factor, node) in worst.items():
        if factor > _MILD:
            slowed[node].append(index)
    for node, indices in slowed.items():
        take_down(node, indices)
    return [
        [Failure(own[node], node) for node in sorted(own, key=own.__getitem__, reverse=True)]
        for own in steps_s
    ]


def with_worst(
    scores: Sequence[WorkloadScore], failures: Sequence[list[Failure]]
) -> list[WorkloadScore]:
    """Give each workload's scores the first of its failures, if it has any."""
    return [
        replace(score, failure_s=own[0].step_s, worst_node=int(own[0].node))
        if own
        else replace(score, failure_s=None)
        for score, own in zip(scores, failures, strict=True)
    ]


def _without(screen: Screen, node: int) -> Screen:
    damaged = without_switch(screen.fabric, node)
    return Screen(damaged, screen.cluster, partial(_here, screen.spread))


def _here(
    spread: Spread,
    work: Callable[..., Outcome],
    parts: Sequence[Any],
    each_s: float = 0,
    /,
    *given: Any,
) -> Iterator[Outcome]:
    """No other machine has the damaged fabric, but each part's end shows that the score gets on."""
    return spread(lambda part: work(part, *given), parts, each_s)
