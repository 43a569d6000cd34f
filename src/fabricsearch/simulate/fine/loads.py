"""What each transfer asks of the fabric's resources, under any hash seed.

Resources are the physical links between switches, and after them each GPU's own.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.model import Routing
from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.fine.blocks import Blocks
from fabricsearch.simulate.fine.contention import Loads
from fabricsearch.simulate.fine.ends import HOST_IN, HOST_OUT, PORT_IN, PORT_OUT, EndRouter
from fabricsearch.simulate.fine.paths import (
    Bundles,
    hash_flows,
    mix,
    shortest_paths,
    spray_flows,
)
from fabricsearch.simulate.maxmin import Uses
from fabricsearch.simulate.routing.network import NONE, Indices, Network, distances
from fabricsearch.simulate.routing.ports import Ports, host_gbps
from fabricsearch.simulate.screen.keys import number_keys
from fabricsearch.simulate.workload.costs import BYTES_PER_S_PER_GBPS, Floats

HASHED_FLOWS_PER_PORT = 256
"""Beyond this many flows from a port in one transfer, fewer flows stand in for them."""
_KEPT_BUNDLES = 4_000_000
_PLAIN_USES = 3_000_000


class _Sparse(NamedTuple):
    resource: Indices
    amount: Floats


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
        self._latency_s = np.zeros(len(transfers))
        fixed = _FixedLoads(fabric.bytes_per_s)
        self._hashed: list[Bundles | None] = []
        self.hashed_flows = 0
        """Flows that a seed must hash. With none, every seed gives the same loads."""
        self.servers = fabric.ends.servers(routing == "ecmp")
        self.bundles: list[int] = []
        """How many each transfer hashes."""
        self.flows_per_pair: list[int] = []
        """For each transfer. It is 0 if any part of its messages is sprayed."""
        self.scanned_resources = len(transfers) * fabric.varying
        for index, blocks in enumerate(transfers):
            gpu_messages, bundles, longest = fabric.ends.route(blocks, routing == "ecmp")
            hashed, sprayed = self._split(gpu_messages, bundles, routing)
            messages = np.append(np.zeros(fabric.links), gpu_messages)
            spray_flows(fabric.paths, sprayed, messages)
            fixed.add(messages)
            self._latency_s[index] = longest * fabric.hop_latency_s
            self.hashed_flows += int(hashed.flows.sum())
            self.bundles.append(len(hashed.flows))
            self.flows_per_pair.append(0 if len(sprayed.flows) else flows_per_pair)
            fabric.bundles += len(hashed.flows)
            self._hashed.append(hashed if fabric.bundles <= _KEPT_BUNDLES else None)
        varying = fabric.varying if self.hashed_flows or len(fabric.forwarded) else 0
        self.alike = fixed.first_alike(varying)
        """For each resource, the one that stands for it in the loads."""
        self._fixed = fixed.of(self.alike == np.arange(len(self.alike)))

    def loads(self, seed: int) -> Loads:
        """Hash every flow."""
        fabric = self.fabric
        most = sum(len(fixed.resource) + fabric.varying for fixed in self._fixed)
        first = np.zeros(len(self._fixed) + 1, np.int32)
        busy_s = Uses(first, np.empty(most, np.int32), np.empty(most))
        messages = np.zeros(fabric.varying)
        for index, hashed in enumerate(self._hashed):
            if hashed is None:
                hashed = self._split(*fabric.ends.route(self.transfers[index], True)[:2], "ecmp")[0]
            hash_flows(fabric.paths, hashed, seed, index, messages)
            first[index + 1] = _append_uses(
                messages,
                self._fixed[index],
                fabric.forwarded,
                fabric.bytes_per_s,
                self.transfers[index].message_bytes,
                busy_s,
                first[index],
            )
        return Loads(busy_s, len(fabric.bytes_per_s), self._sender_bytes, self._latency_s)

    def _split(
        self, gpu_messages: Floats, bundles: Bundles, routing: Routing
    ) -> tuple[Bundles, Bundles]:
        """The bundles to hash, and those to spray.

        If m flows stand in for n, they carry sqrt(m / n) of the bytes and the rest is sprayed.
        Every link's load then has the mean and the variance that it would with all n hashed.
        """
        source, target, legs, share = bundles
        nothing = Bundles(source[:0], target[:0], legs[:0], share[:0])
        if routing == "spray" or not len(legs):
            return nothing, bundles
        flows = legs * self._flows_per_pair
        by_gpu = gpu_messages.reshape(self.fabric.gpus, -1)
        most = HASHED_FLOWS_PER_PORT * np.count_nonzero(by_gpu[:, PORT_OUT::2])
        thinning = int(flows.sum()) // most
        if thinning < 2:
            return Bundles(source, target, flows, share / self._flows_per_pair), nothing
        fewer = -(-flows // thinning)
        hashed = np.sqrt(fewer / flows)
        return (
            Bundles(source, target, fewer, hashed * share * legs / fewer),
            Bundles(source, target, legs, (1 - hashed) * share),
        )


class _FixedLoads:
    """Each transfer's messages that no seed moves, until it is known which resources are alike."""

    def __init__(self, bytes_per_s: Floats) -> None:
        self._bytes_per_s, self._signature = bytes_per_s, np.zeros(len(bytes_per_s), np.uint64)
        self._transfers: list[tuple[Indices, Floats, Indices | None]] = []
        self._uses = 0

    def add(self, messages: Floats) -> None:
        """Past a limit, each distinct amount is kept once, and each use has only its number."""
        resource, number = np.flatnonzero(messages != 0).astype(np.int32), None
        amount = messages[resource]
        bits = (amount / self._bytes_per_s[resource]).view(np.int64)
        _sign(self._signature, resource, bits, len(self._transfers))
        self._uses += len(resource)
        if self._uses > _PLAIN_USES:
            number, example = number_keys(amount.view(np.int64))
            amount, number = amount[example], number.astype(np.min_scalar_type(len(example)))
        self._transfers.append((resource, amount, number))

    def first_alike(self, varying: int) -> Indices:
        """For each resource from `varying` on, the first that every transfer loads as it does."""
        kind, example = number_keys(self._signature[varying:].view(np.int64))
        return np.append(np.arange(varying, dtype=np.int32), varying + example[kind])

    def of(self, kept: NDArray[np.bool_]) -> list[_Sparse]:
        """For each transfer, the amounts on the resources that are kept."""
        loads = []
        for resource, amount, number in self._transfers:
            uses = kept[resource]
            loads.append(_Sparse(resource[uses], amount[uses if number is None else number[uses]]))
        return loads


@kernel
def _sign(signature: np.ndarray, resource: Indices, bits: np.ndarray, index: int) -> None:
    for use in range(len(resource)):
        signature[resource[use]] = mix(mix(signature[resource[use]], index), bits[use] >> 16)


@kernel
def _append_uses(
    messages: Floats,
    fixed: _Sparse,
    forwarded: Indices,
    bytes_per_s: Floats,
    message_bytes: float,
    out: Uses,
    end: int,
) -> int:
    """Write the hashed and the fixed messages to `out` from `end` on, and clear `messages`."""
    resource, usage = out.resource, out.usage
    start, use = end, 0
    while use < len(fixed.resource) and fixed.resource[use] < len(messages):
        messages[fixed.resource[use]] += fixed.amount[use]
        use += 1
    for row in range(len(forwarded)):
        link = forwarded[row, 0]
        messages[forwarded[row, 1]] += messages[link]
        messages[forwarded[row, 2]] += messages[link]
        messages[link] = 0
    for index in range(len(messages)):  # A branch here would be mispredicted half the time.
        resource[np.uint32(end)], usage[np.uint32(end)] = index, messages[index]
        end += messages[index] != 0
    messages.fill(0)
    for rest in range(use, len(fixed.resource)):
        resource[end], usage[end] = fixed.resource[rest], fixed.amount[rest]
        end += 1
    resource, usage = resource[start:end], usage[start:end]
    for written in range(len(usage)):
        usage[written] *= message_bytes / bytes_per_s[np.uint32(resource[written])]
    return end
