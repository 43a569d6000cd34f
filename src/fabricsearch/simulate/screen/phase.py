"""How long one pattern takes on one wiring, healthy and with a switch down.

When each flow's max-min weight is its size, the first link to fill is the one with the most load a
Gbps. Its flows are the slowest and keep it full until they end together, so that ratio is the time.
"""

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.bench import Bench
from fabricsearch.simulate.screen.collisions import Tally, expected_peaks, retallied
from fabricsearch.simulate.screen.folding import Folding
from fabricsearch.simulate.screen.held import Held, lent
from fabricsearch.simulate.screen.loading import Loaded, Sent, keep, route
from fabricsearch.simulate.screen.outage import Detours
from fabricsearch.simulate.screen.plans import LONGEST
from fabricsearch.simulate.screen.rerouting import failed_paces
from fabricsearch.simulate.screen.rows import clear
from fabricsearch.simulate.workload.costs import Floats

Pace = Floats
"""For each stage's lane, the messages for each Gbps of its busiest resource; then the links on the
longest route. It gives a pattern's time for messages of any size."""


class Phase:
    """The loads of one pattern. `proxies` is as in `class_pairs`.

    Switches can be failed only under one that is `kept`, and whose `folding` has no orbits.
    Otherwise only its pace and its needs are of use.
    """

    def __init__(
        self, bench: Held[Bench], sent: Held[Sent], proxies: int, folding: Folding, kept: bool
    ) -> None:
        self._bench, self._sent = bench, sent
        routed, self.healthy, self.needs = route(bench, sent, proxies, folding)
        if kept:
            self.loaded = keep(bench, routed)

    def pooled(self) -> Pace:
        """Its healthy pace if all its stages were one."""
        return np.array([_pooled(self._bench, self._sent, self.loaded), self.needs[LONGEST]])

    def bound(self, growth: float) -> Pace:
        """The most that it can take if loads between switches grow by at most this factor."""
        return _bound(self._bench, self._sent, self.loaded, self.healthy, float(growth))

    def during(self, failures: Detours, chosen: Indices, put_off: bool) -> tuple[Floats, int]:
        """The pace under each `chosen` failure, never better than healthy; and the work done.

        If they are `put_off`, it is UNKNOWN for those that may change it. Places past the last of
        the failures get no pace.
        """
        state = self._bench, self._sent, self.loaded, self.healthy
        return failed_paces(*state, failures, chosen, put_off)


@kernel
def _pooled(bench: Held[Bench], sent: Held[Sent], loaded: Held[Loaded]) -> float:
    (core, scratch), (floor, keys, stages, sums, kind_of) = lent(bench), lent(loaded).routed.tally
    highest, lane = np.zeros(1), np.empty_like(stages)
    for peak in floor:
        highest[0] = max(highest[0], peak)
    for kind in range(len(stages)):
        lane[kind] = stages[kind] != 0
    clear(scratch.links)
    tally, flows = Tally(highest, keys, lane, sums, kind_of), lent(sent).flows
    tally, _ = retallied(
        tally, core.network, core.leaf_gbps, scratch.no_links, scratch.links, flows
    )
    return float(expected_peaks(tally, len(highest), 1.0)[0])


@kernel
def _bound(
    bench: Held[Bench], sent: Held[Sent], loaded: Held[Loaded], healthy: Pace, growth: float
) -> Pace:
    (floor, keys, stages, sums, kind_of), pace = lent(loaded).routed.tally, healthy.copy()
    if lent(bench)[0].ports.forwarding:
        for lane in range(len(floor)):
            pace[lane] *= growth
        return pace
    floor, link_floor = floor.copy(), lent(loaded).routed.link_floor
    for lane in range(0 if lent(sent).flows else len(floor)):
        floor[lane] = max(floor[lane], growth * link_floor[lane])
    every_lane = (1 << len(floor)) - 1
    peaks = expected_peaks(Tally(floor, keys, stages, sums, kind_of), every_lane, growth)
    for lane, peak in enumerate(peaks):
        pace[lane] = max(pace[lane], peak)
    return pace
