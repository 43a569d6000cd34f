"""The fine stage with no short cut.

Every flow has its own rate and its own latency, every step of a collective is run, and the rates
are solved again over every resource each time that a flow starts or ends.
"""

import heapq
from collections import defaultdict

import numpy as np

from fabricsearch.simulate.fine.plan import COMPUTE, START
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.traffic import Waits
from validation.fine.flows import flows_of_transfers
from validation.fine.max_min import max_min_rates


def twin_s(case, by_transfer=None):
    """The time at which the case's last task ends, with its own flows unless others are given."""
    return _Replay(case, by_transfer or flows_of_transfers(case)).run()


def _uses(flows, host_gbps):
    """The solver's variables, and each resource's bytes a second."""
    number, first, resource, usage = {}, [0], [], []
    for flow in flows:
        parts = defaultdict(float)
        for hop, part in flow.hops:
            parts[hop, hop.gbps] += part
            if (hop.tail[0], hop.head[0]) == ("gpu", "switch"):
                parts[("out of", hop.tail), host_gbps] += part
            if (hop.tail[0], hop.head[0]) == ("switch", "gpu"):
                parts[("into", hop.head), host_gbps] += part
        resource += [number.setdefault(name, len(number)) for name in parts]
        usage += parts.values()
        first.append(len(usage))
    uses = Uses(np.array(first, np.int32), np.array(resource, np.int32), np.array(usage, float))
    return uses, np.array([gbps * 1e9 / 8 for _, gbps in number])


def _overheads_s(job):
    """NCCL's own time in a step of each transfer."""
    found = []
    for one in job.collectives:
        for waits in one.waits or [Waits()] * max(1, len(one.rounds)):
            found += np.broadcast_to(waits.overhead_s, job.workload.parallel.pp).tolist()
    return found


class _Replay:
    def __init__(self, case, by_transfer):
        self._plan, cluster = case.plan, case.campaign.cluster
        flows = [flow for transfer in by_transfer for flow in transfer]
        self._uses, self._capacity = _uses(flows, cluster.host_gbps)
        self._first = np.cumsum([0, *map(len, by_transfer)])
        self._weight = np.array([flow.weight for flow in flows])
        self._size_bytes = np.array([flow.size_bytes for flow in flows])
        links = np.array([flow.fabric_links for flow in flows])
        overhead_s = np.repeat(_overheads_s(case.job)[: len(by_transfer)], np.diff(self._first))
        self._latency_s = links * cluster.hop_latency_us / 1e6 + (links > 0) * overhead_s
        self._left_bytes, self._arrives_s = np.zeros((2, len(flows)))
        self._steps_left, self._waits_for = case.plan.steps.copy(), [2] * len(case.plan.steps)
        self._sending, self._timers, self._now_s = {}, [], 0.0

    def run(self):
        self._advance(START)
        while self._timers or self._sending:
            active = np.flatnonzero(self._left_bytes)
            weight = np.where(self._left_bytes > 0, self._weight, 0.0)
            rate = max_min_rates(self._uses, weight, self._capacity)[active]
            ends_s = self._now_s + self._left_bytes[active] / rate
            next_s = ends_s.min(initial=self._timers[0][0] if self._timers else np.inf)
            self._left_bytes[active] -= rate * (next_s - self._now_s)
            done = active[ends_s <= next_s * (1 + 1e-12)]
            self._left_bytes[done], self._arrives_s[done] = 0, next_s + self._latency_s[done]
            self._now_s = next_s
            for task, flows in list(self._sending.items()):
                if not self._left_bytes[flows].any():
                    heapq.heappush(self._timers, (self._arrives_s[flows].max(), task))
                    del self._sending[task]
            while self._timers and self._timers[0][0] <= next_s:
                self._advance(heapq.heappop(self._timers)[1])
        return self._now_s

    def _advance(self, task):
        """Run the task's next step, or end it."""
        plan, transfer = self._plan, self._plan.transfer[task]
        self._steps_left[task] -= 1
        if self._steps_left[task] < 0:
            for follower in plan.followers[slice(*plan.first_follower[task : task + 2])]:
                self._waits_for[follower] -= 1
                if not self._waits_for[follower]:
                    self._advance(follower)
        elif transfer == COMPUTE:
            heapq.heappush(self._timers, (self._now_s + plan.size[task], task))
        else:
            flows = self._sending[task] = slice(*self._first[transfer : transfer + 2])
            self._left_bytes[flows] = plan.size[task] * self._size_bytes[flows]
