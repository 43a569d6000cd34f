"""What each transfer asks of the fabric's resources, under any hash seed.

Resources are the physical links between switches, and after them each GPU's own.
"""

from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.model import Routing
from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.blocks import Blocks
from fabricsearch.simulate.fine.contention import Loads
from fabricsearch.simulate.fine.ends import HOST_IN, HOST_OUT, PORT_IN, PORT_OUT, EndRouter, Routed
from fabricsearch.simulate.fine.fixed import Fixed, FixedLoads
from fabricsearch.simulate.fine.legs import no_routes
from fabricsearch.simulate.fine.paths import (
    Bundles,
    Paths,
    hash_flows,
    shortest_paths,
    spray_flows,
)
from fabricsearch.simulate.maxmin import Uses
from fabricsearch.simulate.routing.network import NONE, Indices, Network, distances
from fabricsearch.simulate.routing.ports import Ports, host_gbps
from fabricsearch.simulate.workload.costs import BYTES_PER_S_PER_GBPS, Floats

HASHED_FLOWS_PER_PORT = 256
"""Beyond this many flows from a port in one transfer, fewer flows stand in for them."""
_KEPT_BUNDLES = 4_000_000
_BATCH_BUNDLES = 200_000
"""One call hashes a batch. Its bundles are copied, so a large one would be held twice over."""
_SCANNED_AT_ONCE = 16


class _Batch(NamedTuple):
    """Transfer `start` + i hashes the bundles from first[i] to first[i + 1] - 1."""

    start: int
    first: Indices
    bundles: Bundles


class RoutedFabric:
    """A fabric with its routes, healthy or with one node down."""

    def __init__(
        self, network: Network, ports: Ports, cluster: Cluster, failed: int = NONE
    ) -> None:
        distance = distances(network, failed)
        self.ends = EndRouter(ports, distance)
        self.paths = shortest_paths(network, distance)
        self.hop_latency_s = cluster.hop_latency_us / 1e6
        within = [cluster.scale_up_gbps] * 2 + [host_gbps(ports, cluster)] * 2
        gpu_gbps = np.hstack([np.tile(within, (len(ports.gbps), 1)), ports.gbps.repeat(2, axis=1)])
        self.bytes_per_s = np.append(self.paths.links.gbps, gpu_gbps) * BYTES_PER_S_PER_GBPS
        self.gpus, self.links = len(ports.leaf), len(self.paths.links.head)
        self.varying = len(self.bytes_per_s) if ports.forwarding else self.links
        """Resources below this number may carry hashed flows."""
        self.bundles = 0
        """Made so far for hashing. Past a limit they are not kept, but made again for each seed."""
        self.forwarded = self._forwarded(ports, gpu_gbps.shape[1])
        """Rows of: a link of a forwarding GPU, and the port and the host link that go with it."""

    def _forwarded(self, ports: Ports, resources_of_a_gpu: int) -> Indices:
        if not ports.forwarding:
            return np.empty((0, 3), np.int32)
        first, head, _ = self.paths.links
        gpu, port = np.nonzero(ports.leaf != NONE)
        own = self.links + gpu * resources_of_a_gpu
        outward = np.arange(first[-1] - len(gpu), first[-1])
        inward = np.argsort(head, kind="stable")[-len(gpu) :]
        sending = outward, own + PORT_OUT + 2 * port, own + HOST_OUT
        receiving = inward, own + PORT_IN + 2 * port, own + HOST_IN
        return np.hstack([sending, receiving]).T.astype(np.int32, order="C")


class RoutedJob:
    """A job's transfers on a fabric. All that no seed changes is worked out once."""

    def __init__(
        self,
        fabric: RoutedFabric,
        transfers: Sequence[Blocks],
        routing: Routing,
        flows_per_pair: int,
    ) -> None:
        self.fabric, self.transfers, self._flows_per_pair = fabric, transfers, flows_per_pair
        self._sender_bytes = np.array([b.message_bytes * b.messages_per_sender for b in transfers])
        self._message_bytes = np.array([blocks.message_bytes for blocks in transfers])
        self._batches: list[_Batch] = []
        self._batched = 0
        self.hashed_flows = 0
        """Flows that a seed must hash. With none, every seed gives the same loads."""
        self.servers = fabric.ends.servers(routing == "ecmp")
        self.routes = no_routes(self.servers)
        self.bundles: list[int] = []
        """How many each transfer hashes."""
        self.longest: list[int] = []
        """The links on each transfer's longest path."""
        self.flows_per_pair: list[int] = []
        """For each transfer. It is 0 if any part of its messages is sprayed."""
        self.scanned_resources = len(transfers) * fabric.varying
        fixed = FixedLoads(fabric.bytes_per_s, fabric.links, len(self.servers.leaf))
        waiting: list[Bundles] = []
        for blocks in transfers:
            routed = fabric.ends.route(blocks, routing == "ecmp")
            hashed, sprayed = self._split(routed, routing)
            on_links = np.zeros(fabric.links if len(sprayed.flows) else 0)
            if len(sprayed.flows):
                spray_flows(fabric.paths, sprayed, on_links)
            fixed.add(on_links, routed.row, routed.messages)
            self.longest.append(routed.longest)
            self.hashed_flows += int(hashed.flows.sum())
            self.bundles.append(len(hashed.flows))
            self.flows_per_pair.append(0 if len(sprayed.flows) else flows_per_pair)
            fabric.bundles += len(hashed.flows)
            if fabric.bundles <= _KEPT_BUNDLES:
                waiting.append(hashed)
                if sum(self.bundles[self._batched :]) > _BATCH_BUNDLES:
                    self._keep(waiting)
        self._keep(waiting)
        self._latency_s = np.array(self.longest) * fabric.hop_latency_s
        self._varying = fabric.varying if self.hashed_flows or len(fabric.forwarded) else 0
        self._fixed = fixed.merged(self._varying)
        self.alike = self._fixed.alike
        """For each resource, its number in the loads."""

    def loads(self, seed: int) -> Loads:
        """Hash every flow."""
        fabric, fixed, transfers = self.fabric, self._fixed, len(self.transfers)
        most = len(fixed.messages.resource) + transfers * self._varying + _SCANNED_AT_ONCE
        busy_s = Uses(np.zeros(transfers + 1, np.int32), np.empty(most, np.int32), np.empty(most))
        on_fabric = fabric.paths, fabric.forwarded, self._varying
        for batch in chain(self._batches, map(self._routed_again, range(self._batched, transfers))):
            _load(*on_fabric, batch, seed, fixed, self._message_bytes, busy_s)
        return Loads(busy_s, len(fixed.bytes_per_s), self._sender_bytes, self._latency_s)

    def _keep(self, waiting: list[Bundles]) -> None:
        """Move the next transfers' bundles to a batch."""
        if waiting:
            self._batches.append(_batch(self._batched, waiting))
            self._batched += len(waiting)
            waiting.clear()

    def _routed_again(self, index: int) -> _Batch:
        routed = self.fabric.ends.route(self.transfers[index], True)
        return _batch(index, [self._split(routed, "ecmp")[0]])

    def _split(self, routed: Routed, routing: Routing) -> tuple[Bundles, Bundles]:
        """The bundles to hash, and those to spray.

        If m flows stand in for n, they carry sqrt(m / n) of the bytes and the rest is sprayed.
        Every link's load then has the mean and the variance that it would with all n hashed.
        """
        source, target, legs, share = bundles = routed.bundles
        nothing = Bundles(source[:0], target[:0], legs[:0], share[:0])
        if routing == "spray" or not len(legs):
            return nothing, bundles
        flows = legs * self._flows_per_pair
        thinning = int(flows.sum()) // (HASHED_FLOWS_PER_PORT * routed.sending_ports)
        if thinning < 2:
            return Bundles(source, target, flows, share / self._flows_per_pair), nothing
        fewer = -(-flows // thinning)
        hashed = np.sqrt(fewer / flows)
        return (
            Bundles(source, target, fewer, hashed * share * legs / fewer),
            Bundles(source, target, legs, (1 - hashed) * share),
        )


def _batch(start: int, transfers: list[Bundles]) -> _Batch:
    first = np.cumsum([0, *(len(bundles.flows) for bundles in transfers)], dtype=np.int32)
    return _Batch(start, first, Bundles(*map(np.concatenate, zip(*transfers, strict=True))))


@kernel
def _load(
    paths: Paths,
    forwarded: Indices,
    varying: int,
    batch: _Batch,
    seed: int,
    fixed: Fixed,
    message_bytes: Floats,
    busy_s: Uses,
) -> None:
    """Write the batch's transfers to `busy_s`, which has those before them."""
    messages = np.zeros(-(-varying // _SCANNED_AT_ONCE) * _SCANNED_AT_ONCE)
    sources, targets, flows, shares = batch.bundles
    for place in range(len(batch.first) - 1):
        transfer, own = batch.start + place, slice(batch.first[place], batch.first[place + 1])
        bundles = Bundles(sources[own], targets[own], flows[own], shares[own])
        hash_flows(paths, bundles, seed, transfer, messages)
        _append_uses(messages, varying, forwarded, fixed, transfer, message_bytes[transfer], busy_s)


@inner_kernel
def _append_uses(
    messages: Floats,
    varying: int,
    forwarded: Indices,
    fixed: Fixed,
    transfer: int,
    message_bytes: float,
    out: Uses,
) -> None:
    """Write a transfer's hashed and fixed messages to `out`, and clear `messages`."""
    (first, resources, amounts), start = fixed.messages, out.first[transfer]
    use = first[transfer] + 0
    while use < first[transfer + 1] and resources[use] < varying:
        messages[resources[use]] += amounts[use]
        use += 1
    for row in range(len(forwarded)):
        link = np.uint32(forwarded[row, 0])
        messages[np.uint32(forwarded[row, 1])] += messages[link]
        messages[np.uint32(forwarded[row, 2])] += messages[link]
        messages[link] = 0
    end = _take_nonzero(messages, out, start)
    for rest in range(use, first[transfer + 1]):
        out.resource[end], out.usage[end] = resources[rest], amounts[rest]
        end += 1
    for written in range(start, end):
        bytes_per_s = fixed.bytes_per_s[np.uint32(out.resource[np.uint32(written)])]
        out.usage[np.uint32(written)] *= message_bytes / bytes_per_s
    out.first[transfer + 1] = end


@inner_kernel
def _take_nonzero(messages: Floats, out: Uses, start: int) -> int:
    """A packed job leaves long runs of links idle. Within a run, branches would be mispredicted."""
    end = np.uint64(start)
    for run in range(len(messages) // _SCANNED_AT_ONCE):
        first, bits = np.uint64(run * _SCANNED_AT_ONCE), np.int64(0)
        for place in range(_SCANNED_AT_ONCE):
            bits |= np.float64(messages[first + np.uint64(place)]).view(np.int64)
        if bits:
            for place in range(_SCANNED_AT_ONCE):
                index = first + np.uint64(place)
                amount, messages[index] = messages[index], 0
                out.resource[end], out.usage[end] = index, amount
                end += np.uint64(np.float64(amount).view(np.int64) != 0)
    return int(np.int64(end))
