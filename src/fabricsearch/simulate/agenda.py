"""The order in which a search's screen routes a campaign's loads, and what work they promise."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.layout import Placement
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.placed import Placed

_PAIRS_A_SEAT = 32
"""A rough weight in a load's size."""


class Kind(NamedTuple):
    """On a dear wiring the work goes by the leaves that a load reaches, far more than by its size.

    So loads of one kind are expected to take the same.
    """

    placement: Placement
    all_to_all: bool


class Errand(NamedTuple):
    """A load to route."""

    load: Load
    kind: Kind
    jobs: list[int]
    """Those whose bounds it can raise, among the packed and then the moved."""
    pooled: list[Load]
    """Those whose paces follow from its routing."""


class Agenda:
    """The smallest loads come first. The `telling` ones set most of a step, and come twice."""

    def __init__(self, placed: Placed) -> None:
        self.placed, self.jobs = placed, placed.packed + placed.moved
        errands: dict[Load, Errand] = {}
        for index, job in enumerate(self.jobs):
            for load in dict.fromkeys(k.of_stages or k for k in job.loads + job.healthy):
                errand = Errand(load, Kind(job.placement, load.relays), [], [])
                errands.setdefault(load, errand).jobs.append(index)
            for transfer in job.transfers:
                if transfer.pooled:
                    errands[transfer.load].pooled.append(transfer.pooled)
        every = [errands[load] for load in sorted(errands, key=_size)]
        telling = {load for job in self.jobs for load in _telling(job)}
        self.packed = [each for each in every if each.kind.placement == "packed"]
        self.moved = [each for each in every if each.kind.placement != "packed"]
        self.telling_packed = [each for each in self.packed if each.load in telling]
        self.telling_moved = [each for each in self.moved if each.load in telling]
        self.counts = Counter(each.kind for each in every)


class Forecast:
    """The counted work of one wiring's loads, by what those that were tried have shown."""

    def __init__(self, agenda: Agenda) -> None:
        self.done_s = 0.0
        self._counts, self._left = agenda.counts, dict(agenda.counts)
        self._tried: dict[Kind, tuple[float, int]] = {}
        """Their work and their number."""
        self._all_s, self._all = 0.0, 0

    def knows(self, kind: Kind) -> bool:
        """Whether any load of that kind has been tried."""
        return kind in self._tried

    def each_s(self, kind: Kind) -> float:
        """For one load."""
        work_s, count = self._tried.get(kind) or (self._all_s, self._all or 1)
        return work_s / count

    def left_s(self, failures: float) -> float:
        """For the rest, and for failures that take so many times the packed loads."""
        return sum(
            self.each_s(kind)
            * (left + failures * self._counts[kind] * (kind.placement == "packed"))
            for kind, left in self._left.items()
        )

    def learn(self, kind: Kind, work_s: float, is_done: bool) -> None:
        """From one load, whose work has been done or only estimated."""
        before_s, count = self._tried.get(kind, (0.0, 0))
        self._tried[kind] = before_s + work_s, count + 1
        self._all_s, self._all = self._all_s + work_s, self._all + 1
        self._left[kind] -= is_done
        self.done_s += work_s * is_done


def _telling(job: ScreenedJob) -> list[Load]:
    """One slow stage holds up a whole pipeline, so the busiest says nearly as much as all."""
    sent = [each for each in job.transfers if each.collective < len(job.collectives)]
    return [each.load for each in sent] + [one.load for each in sent for one in each.alone[:1]]


def _size(load: Load) -> float:
    seats = np.diff(np.asarray(load.pattern.first_seat)).astype(np.int64)
    return float(seats.sum() + (seats * (seats - 1)).sum() / _PAIRS_A_SEAT)
