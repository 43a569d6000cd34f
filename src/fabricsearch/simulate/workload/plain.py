"""Plain traffic as a step of one stage. Its messages of each size are one collective."""

from collections import defaultdict

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.traffic import Messages, PlainTraffic, ranks_in
from fabricsearch.simulate.workload.step import START, Draft, Moment, Send, Step, Stretch, Work
from fabricsearch.simulate.workload.traffic import (
    Collective,
    Gpus,
    Timing,
    one_round,
    random_order,
    traffic_between,
)

CARGO = "plain"


def plain_collectives(
    workload: PlainTraffic, cluster: Cluster, gpus: Gpus
) -> tuple[Collective, ...]:
    """Plain traffic as collectives. `gpus` gives each rank's GPU.

    The first ends the step as an all-reduce does, so the screen mixes all the others with it.
    """
    by_size: dict[float, list[Gpus]] = defaultdict(list)
    for index, entry in enumerate(workload.traffic):
        ends = gpus[pairs_of(entry, cluster.gpus_per_host, index)]
        by_size[entry.bytes].append(ends[:, ends[0] != ends[1]])
    collectives: list[Collective] = []
    for size, pairs in sorted(by_size.items(), reverse=True):
        senders, receivers = np.hstack(pairs)[:, None, :, None]
        rounds = one_round(traffic_between(senders, receivers, np.array([size])))
        timing = Timing.BETWEEN_PASSES if collectives else Timing.AFTER_PASSES
        collectives.append(Collective(f"{CARGO}-{len(collectives)}", "traffic", rounds, timing))
    return tuple(collectives)


def plain_step(workload: PlainTraffic, collectives: list[str]) -> Step:
    """The named collectives all begin together."""
    draft = Draft()
    computed = draft.add(draft.numbers([Work(0, (Stretch(workload.compute_s),))]), START)
    sends = (Stretch(0.0, Send(name, CARGO, moment=Moment.LAST)) for name in collectives)
    works = draft.numbers(Work(0, (send,)) for send in sends)
    draft.add(works, START if workload.overlap else computed)
    return draft.step(computed)


def pairs_of(entry: Messages, host_gpus: int, draw: int) -> Gpus:
    """The ranks of its senders, and of its receivers. The smaller set is used over and over.

    A shuffle moves every receiver, or whole host of them, in one cycle. A broadcast goes to as many
    receivers as it has senders, and each of those passes it on to the next so many.
    """
    senders, receivers = (np.array(ranks_in(side)) for side in (entry.senders, entry.receivers))
    count = max(len(senders), len(receivers))
    if (unit := entry.shuffled_gpus(host_gpus)) and (whole := len(receivers) // unit):
        hosts, order = receivers[: whole * unit].reshape(whole, -1), random_order(whole, ~draw)
        hosts[order] = hosts[np.roll(order, 1)]
    elif entry.pattern == "broadcast":
        senders = np.append(senders, receivers)
    return np.array([np.resize(senders, count), np.resize(receivers, count)], np.int32)
