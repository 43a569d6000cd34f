"""A step's time under one hash seed: paced, and then replayed flow by flow over its hot spots."""

import math
from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import islice

import numpy as np

from fabricsearch.simulate.fine.details import (
    BUSIEST,
    CHECK,
    EACH,
    LOADS,
    POOLS,
    Choice,
    Detail,
    checks,
)
from fabricsearch.simulate.fine.lengths import Lengths
from fabricsearch.simulate.fine.pacing.events import Paced, Pacer
from fabricsearch.simulate.fine.plan import TaskGraph
from fabricsearch.simulate.fine.replay.classes import Classifier, hot_flows
from fabricsearch.simulate.fine.replay.events import Replayed, replay
from fabricsearch.simulate.fine.replay.hot_spots import HotSpotFinder, volumes_s, with_fullest
from fabricsearch.simulate.fine.replay.pools import Flows, refined_pools
from fabricsearch.simulate.fine.replay.queues import replay_queues
from fabricsearch.simulate.fine.replay.steps import steps_of
from fabricsearch.simulate.fine.replay.stragglers import stragglers_apart
from fabricsearch.simulate.fine.routes.loads import RoutedJob
from fabricsearch.simulate.fine.timers import TOGETHER
from fabricsearch.simulate.workload.costs import Floats

CLOSE_STEP, CLOSE_EXPOSED = 0.001, 0.01
"""Pacing stands if it is this near a lower bound, on the step and on exposed communication."""


_UNPOOLED_USES, _FIRST_ROUND_WORK = 0.2, 3
"""As shares of a detail's work: the uses to sort before pooling, and all that coarse pools get."""
_UNEVEN = 4
"""Sorting stops at a transfer that has so many times its even share of the uses."""
_MOST_CELLS, _MOST_LISTED = 1 << 24, 1 << 22
"""For memory's sake: of transfers times spots, and of the uses that are shared out so."""
_DOUBT_OF_FEWER = 0.5
"""The least of a replay that has fewer micro-batches."""
_OVERRUN = 2.0
"""A check is given up at so many times the reads that it was chosen for."""
_READS_A_USE = 200
"""A replay takes at least about so many, so more uses than its reads allow are not listed."""
_UNFOLLOWED_PEAK, _HEAD_START = 0.9, 0.15
"""A replay that followed no flows is checked over the resources from this load on. Nothing
foretells that check's reads, so it is given up once it is this share ahead of its course."""

# What each thing costs a typical core. Work is counted, so that every machine does the same.
_CALLS_S, _HOP_S, _USE_S, _TASK_S, _READ_S = 2e-4, 2.5e-9, 1e-8, 1.5e-7, 4e-9
_REPLAYED_READ_S, _SORTING_S, _IDLE_S = 8e-9, 0.01, 2e-10
_SCANS = 5
"""Of all resources for a seed, besides one for each transfer."""


class Trial:
    """A job under one seed. `work_s` counts what it has cost so far."""

    def __init__(
        self,
        lengths: Lengths,
        job: RoutedJob,
        seed: int,
        effort: float = 1.0,
        wanted: np.ndarray | None = None,
        named: bool = True,
    ) -> None:
        """Only the transfers that are `wanted` are loaded, if that is given. A replay needs
        flows that are `named`.
        """
        self._lengths, self._job, self._seed = lengths, job, seed
        self.pacer = Pacer(job.loads(seed, wanted, named), effort)
        self._paced: dict[tuple[int, bool], Paced] = {}
        self._bounds: dict[int, tuple[TaskGraph, float]] = {}
        self.work_s = self._loading_s(wanted)
        self.choice: Choice | None = None
        """Of its replay, once it has had one."""
        self.doubt = 0.0
        """That one's error, as a share of a coarse replay's."""
        self.reads_left = math.inf
        """A replay that would take more is given up."""
        self._pooled: tuple[Detail, Flows | None] | None = None
        self._classifier: tuple[object, Classifier] | None = None
        self._spots, self._reads, self._head_start = 0, 0, 1.0

    def paced_s(self, peaks: bool = False) -> float:
        """Micro-batches that are not run expose as much communication as the last ones that are.

        `peaks` spares a replay from pacing again.
        """
        lengths, longest_s = self._lengths, self._pace(0, peaks).step_s
        if not lengths.beyond:
            return longest_s
        exposed_s = longest_s - lengths.halvings[0].least_s
        gained_s = exposed_s - (self._pace(1, False).step_s - lengths.halvings[1].least_s)
        return lengths.least_s + exposed_s + lengths.beyond * max(0.0, gained_s)

    def ends(self) -> Floats:
        """By task of its longest plan: how often that ends under pacing, and when it last does."""
        return self._pace(0, False).ends

    def replayed_s(
        self,
        among: Sequence[Choice],
        slack: float = 0.0,
        getting_on: Callable[[], None] = lambda: None,
    ) -> float:
        """By the first choice that is within its work. With none, or no need, it is the paced time.

        A replay of fewer micro-batches scales the whole step's exposed communication like its own.
        There is also no need if pacing is within the share `slack` of a lower bound.
        It is never less than the time that the busiest resource needs for its bytes.
        """
        lengths, whole_s = self._lengths, self.paced_s(peaks=True)
        for choice in () if self._is_near_bound(slack) else among:
            if self.reads_left <= 0:
                break
            length = lengths.halvings[choice.length]
            if (flows := self._flows(length.plan, self._hot, choice.detail)) is not None:
                paced = self._pace(choice.length, False)
                found = self._replay(length.plan, flows, choice.detail, getting_on)
                self.reads_left -= found.reads
                if math.isinf(found.step_s):
                    self.choice, self.doubt = None, 1.0
                    continue
                self.doubt = max(self.doubt, _DOUBT_OF_FEWER * (choice.length > 0))
                self._spots = flows.spots if isinstance(flows, Flows) else 0
                self._reads = found.reads
                self.work_s += _REPLAYED_READ_S * found.reads + _TASK_S * len(length.plan.size)
                exposed_s, self.choice = paced.step_s - length.least_s, choice
                change = (found.step_s - paced.step_s) / max(exposed_s, TOGETHER * whole_s)
                floor_s = float(self._volume_s.max())
                return max(floor_s, whole_s + change * (whole_s - lengths.least_s))
        return whole_s

    def checked_s(self, reads: float, getting_on: Callable[[], None]) -> float | None:
        """After a coarse replay, the time in a closer one, if that fits in about so many reads."""
        assert self.choice
        usual, length = self.choice
        if usual.follows <= POOLS:
            # Reads grow with a power of the spots from 1.2 to 1.9, for which 1.6 is taken.
            root = math.sqrt(reads / self._reads)
            spots = int(self._spots * root * math.sqrt(math.sqrt(root)))
            least_peak = self._finder.peak_of_pool(self._hot.peak, CHECK.least_peak, spots)
            if least_peak > usual.least_peak:
                return None
            among, self.reads_left = (
                checks(self._lengths, least_peak)[length:][:1],
                _OVERRUN * reads,
            )
        else:
            among, self.reads_left = checks(self._lengths, _UNFOLLOWED_PEAK), reads
            self._head_start = _HEAD_START
        closer_s = self.replayed_s(among, getting_on=getting_on)
        return closer_s if self.choice in among else None

    def collision_s(self, among: np.ndarray, repeats: bool) -> float:
        """What a step would lose to one more flow on the busiest link of each of some transfers.

        It is found on the fewest micro-batches, and scaled if each `repeats` the transfers.
        """
        job, alone_s = self._job, self.pacer.contention.alone_s
        if not (among := among & (job.hashed_hops > 0)).any():
            return 0.0
        links, transfers = job.fabric.bytes_per_s[: job.fabric.first_own - 1], job.transfers
        flow_s = transfers.message_bytes / transfers.flows_per_pair / links[links > 0].min()
        (plan, least_s), added_s = self._lengths.halvings[-1], among * np.minimum(flow_s, alone_s)
        lost_s = self.pacer.bound_s(plan, added_s) - self._bound_s(plan)
        return lost_s * (self._lengths.least_s / least_s if repeats else 1)

    def likely_s(self, plan: TaskGraph, wanted: np.ndarray) -> float:
        """The work of a seed that loads only some of its transfers, and paces that plan."""
        return self._loading_s(wanted) + _TASK_S * len(plan.size)

    def _loading_s(self, wanted: np.ndarray | None) -> float:
        loads, among = self.pacer.loads, slice(None) if wanted is None else wanted
        hops, uses = self._job.hashed_hops[among], np.diff(loads.busy_s.first)[among].sum()
        scanned = (len(hops) + _SCANS) * loads.resources
        return float(_CALLS_S + _HOP_S * hops.sum() + _USE_S * uses + _IDLE_S * scanned)

    def _pace(self, place: int, peaks: bool) -> Paced:
        paced = self._paced.get((place, True)) or self._paced.get((place, peaks))
        if not paced:
            plan, least_s = self._lengths.halvings[place]
            paced = self._paced[place, peaks] = self.pacer.pace(plan, least_s, peaks)
            self.work_s += _TASK_S * len(plan.size) + _READ_S * paced.reads
        return paced

    def _bound_s(self, plan: TaskGraph) -> float:
        if id(plan) not in self._bounds:
            self._bounds[id(plan)] = plan, self.pacer.bound_s(plan)
        return self._bounds[id(plan)][1]

    @property
    def slack(self) -> float:
        """The share by which pacing is above a lower bound on the step."""
        return self._pace(0, True).step_s / self._bound_s(self._lengths.halvings[0].plan) - 1

    def _is_near_bound(self, slack: float) -> bool:
        plan, least_s = self._lengths.halvings[0]
        bound_s = self._bound_s(plan)
        close_s = min(CLOSE_STEP * bound_s, CLOSE_EXPOSED * (bound_s - least_s))
        close_s = max(close_s, slack * bound_s)
        return self._pace(0, True).step_s - bound_s <= close_s + TOGETHER * bound_s

    def _replay(
        self, plan: TaskGraph, flows: Flows | Floats, detail: Detail, getting_on: Callable[[], None]
    ) -> Replayed:
        _, _, sender_bytes, latency_s = self.pacer.loads
        if isinstance(flows, Flows):
            limits = self.reads_left, getting_on, self._head_start
            return replay(plan, flows, sender_bytes, detail.window, detail.bunching, *limits)
        step_s, reads = replay_queues(plan, flows, sender_bytes, latency_s, detail.bunching)
        return Replayed(step_s, 0, reads)

    def _flows(self, plan: TaskGraph, paced: Paced, detail: Detail) -> Flows | Floats | None:
        """If they are not followed, only the spots' usage."""
        steps = steps_of(plan, len(self._job.hashed_hops))
        most_uses, pooled = (
            int(detail.most_work / (paced.crowd * steps.sum())),
            detail.follows != EACH,
        )
        self.doubt = detail.doubt

        def fits(some: Flows, share: float = 1) -> bool:
            uses = int(steps.take(some.transfer) @ np.diff(some.uses.first))
            return uses * paced.crowd <= share * detail.most_work

        if detail.follows == POOLS and detail.stragglers:
            if not self._pooled or self._pooled[0] != detail:
                self._pooled = detail, self._with_stragglers(paced, detail)
            return flows if (flows := self._pooled[1]) and fits(flows) else None
        if not pooled:
            most_uses = int(_UNPOOLED_USES * detail.most_work / np.count_nonzero(steps))
        if detail.follows == BUSIEST:
            return self._finder.busiest(paced.peak, detail.least_peak, most_uses)
        if not (spots := self._finder.find(paced.peak, detail.least_peak, pooled, most_uses)):
            return None
        if detail.follows == LOADS:
            return spots.usage
        self.work_s += _SORTING_S
        case = detail.least_peak, pooled, (steps > 0).tobytes()
        if not self._classifier or self._classifier[0] != case:
            self._classifier = case, Classifier(self._job, spots.of_resource, self._seed, steps > 0)
        flows = self._classifier[1].flows(spots.usage, most_uses)
        if not flows or pooled:
            return flows
        if fits(flows):
            return flows
        coarse, fine = islice(refined_pools(flows), 2)
        if fits(fine):
            return fine
        if detail.stragglers:
            return None
        self.doubt = 1.0
        return coarse if fits(coarse, _FIRST_ROUND_WORK) else None

    def _with_stragglers(self, paced: Paced, detail: Detail) -> Flows | None:
        """They serve every length. None if even the shortest must be beyond the detail's work."""
        job, seed = self._job, self._seed
        steps = steps_of(self._lengths.halvings[-1].plan, len(job.hashed_hops))
        most_uses, used = detail.most_work / paced.crowd, steps > 0
        listed = min(most_uses / steps[used].mean(), _MOST_LISTED, self.reads_left / _READS_A_USE)
        each = int(listed * _UNEVEN / used.sum())
        spots = self._finder.find(
            paced.peak, detail.least_peak, True, each, _MOST_CELLS // len(steps)
        )
        if not spots or steps @ np.count_nonzero(spots.usage, axis=1) > most_uses:
            return None
        self.work_s += 2 * _SORTING_S
        return hot_flows(job, stragglers_apart(job, spots, seed, used) or spots, seed, used, each)

    @cached_property
    def _volume_s(self) -> Floats:
        return volumes_s(self.pacer.loads, self._lengths.halvings[0].plan)

    @cached_property
    def _hot(self) -> Paced:
        """The paced step, with the peaks by which hot spots are chosen."""
        paced, least_s = self._pace(0, True), self._lengths.halvings[0].least_s
        return paced._replace(peak=with_fullest(paced.peak, self._volume_s, least_s))

    @cached_property
    def _finder(self) -> HotSpotFinder:
        return HotSpotFinder(self.pacer.loads, self._job.alike)
