"""What each class of a job's flows asks of the hot spots."""

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.fine.replay.hot_spots import HotSpots
from fabricsearch.simulate.fine.replay.legs import Map, messages_of
from fabricsearch.simulate.fine.replay.pools import Flows, merged
from fabricsearch.simulate.fine.replay.sorting import Classes, sort_flows
from fabricsearch.simulate.fine.routes.loads import RoutedBatch, RoutedJob
from fabricsearch.simulate.fine.routes.resources import RoutedFabric
from fabricsearch.simulate.fine.routes.spraying import spray_keys
from fabricsearch.simulate.routing.keys import firsts_of, numbered, scrambled, spelled_out
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.costs import Floats

_LEAST_LINKS = 2


class Classifier:
    """Sorts the flows of the `used` transfers by their spots. `spot` has each resource's."""

    def __init__(
        self,
        job: RoutedJob,
        spot: Indices,
        seed: int,
        used: NDArray[np.bool_],
        sampled: bool = True,
    ) -> None:
        fabric, self._seed, self._used, self._sampled = job.fabric, seed, used, sampled
        self._job, self._where, self._spots = job, _map(fabric, spot), int(spot.max()) + 1
        self._server_gpus = fabric.servers.ports.gpus_per_server
        self._sorted: list[Classes] = []

    def classes(self, routed: RoutedBatch, most_uses: int) -> Classes | None:
        """None if a transfer of the batch would have over `most_uses` uses of spots."""
        flows = routed.batch.flows_per_pair if self._where.hashed else 1
        messages = messages_of(routed, self._server_gpus, flows, self._sampled)
        messages = messages._replace(copies=messages.copies * self._used[routed.batch.transfers])
        return sort_flows(routed, messages, self._where, self._spots, self._seed, most_uses)

    def flows(self, usage: Floats, most_uses: int) -> Flows | None:
        """The same for all batches, with the spots' true `usage` shared out.

        Batches that fit are kept, so a further try with more room goes on where this one stopped.
        """
        if any(np.diff(one.uses.first.take(one.first)).max() > most_uses for one in self._sorted):
            return None
        for routed in self._job.batches(first=len(self._sorted)):
            if not (classes := self.classes(routed, most_uses)):
                return None
            self._sorted.append(classes)
        return _shared_out(self._sorted, usage * self._used[:, None], self._job)


def hot_flows(
    job: RoutedJob,
    spots: HotSpots,
    seed: int,
    used: NDArray[np.bool_],
    most_uses: int,
    sampled: bool = True,
) -> Flows | None:
    """None if one of the transfers that are `used` would have over `most_uses` uses of spots."""
    return Classifier(job, spots.of_resource, seed, used, sampled).flows(spots.usage, most_uses)


def _map(fabric: RoutedFabric, spot: Indices) -> Map:
    of_link, leaf = spot.take(fabric.resource_of_link), fabric.servers.leaf
    keys = np.empty((0, 0), np.int32)
    if not fabric.hashed and of_link.max(initial=NONE) != NONE:
        keys = spray_keys(fabric.paths, (scrambled(of_link) * (of_link != NONE)).sum(axis=0))
    shape = len(leaf), fabric.servers.ports.gpus_per_server, -1
    of_gpu = spot[fabric.first_own :].reshape(shape)
    return Map(fabric.paths, leaf, of_gpu, of_link, fabric.hashed, keys)


def _shared_out(batches: list[Classes], usage: Floats, job: RoutedJob) -> Flows:
    """Share each transfer's true `usage` of each spot between the classes that meet it.

    A spot that no sampled flow met gets a class of its own. Classes with the same spots are merged.
    """
    transfer = spelled_out(np.concatenate([np.diff(one.first) for one in batches]))[0]
    flow = spelled_out(np.concatenate([np.diff(one.uses.first) for one in batches]))[0]
    columns = ((*one.uses[1:], one.messages, one.links) for one in batches)
    spot, amount, messages, links = map(np.concatenate, zip(*columns, strict=True))
    cell = transfer.take(flow).astype(np.intp) * usage.shape[1] + spot
    amount = amount * messages.take(flow)
    total = np.bincount(cell, amount, usage.size)
    amount *= usage.take(cell) / total.take(cell)
    kept = np.flatnonzero(amount)
    lacking, missed = np.nonzero((usage > 0) & (total.reshape(usage.shape) == 0))
    usual_links = np.full(len(usage), _LEAST_LINKS)
    usual_links[transfer] = links
    counts = np.append(np.bincount(flow.take(kept), minlength=len(links)), np.ones_like(missed))
    spot = np.append(spot.take(kept), missed.astype(np.int32))
    uses = Uses(
        firsts_of(counts[counts > 0]), spot, np.append(amount.take(kept), usage[lacking, missed])
    )
    transfer = np.append(transfer, lacking.astype(np.int32))[counts > 0]
    latency_s = job.latency_s(transfer, np.append(links, usual_links[lacking])[counts > 0])
    keys = np.add.reduceat(scrambled(spot), uses.first[:-1])
    flows = Flows(transfer, uses, usage.shape[1], latency_s)
    return merged(flows, numbered(keys, transfer), np.arange(flows.spots, dtype=np.int32))
