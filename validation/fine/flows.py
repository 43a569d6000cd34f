"""Every flow of a case, spelled out message by message and hop by hop.

Only the pairing of ports, the hash, and the loads on links of traffic whose split follows them come
from the product. `best_split` checks the last. Nothing is merged.
"""

from collections import Counter, defaultdict
from functools import cache
from itertools import product
from math import inf
from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.plan import transfers
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.hashing import empty_counter, hash_flows, salt_of
from fabricsearch.simulate.fine.routes.tally import sprayed_loads
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.routing.ports import pair_ports, turns_of
from validation.fine.distances import distances
from validation.screen.rules import Spraying, carriers


class Hop(NamedTuple):
    """One direction of one cable. A node is ("gpu", g), ("switch", s) or ("server", s)."""

    tail: tuple
    head: tuple
    gbps: int
    parallel: int = 0


class Flow(NamedTuple):
    weight: float
    """Its share of all that its sender sends in this transfer."""
    size_bytes: float
    hops: list
    """Each hop in order, with the part of the flow that takes it: 1 unless it is sprayed."""
    fabric_links: int
    between: slice = slice(0)
    """Its hops from leaf to leaf."""


def flows_of_transfers(case):
    """The flows of each transfer that the case's plan uses."""
    speller, used = _Speller(case), set(case.plan.transfer.tolist())
    return [
        speller.adapted(index, traffic) if index in used else []
        for index, traffic in enumerate(transfers(case.job))
    ]


def one_bundle(source, target, flows, share):
    ends = np.array([[source], [target], [flows]], np.int32)
    return Bundles(np.arange(2, dtype=np.int32), *ends, np.array([share]))


def hashed_loads(paths, bundles, seed, transfer, deals=False):
    """The messages that some bundles put on each link."""
    links = np.arange(len(paths.links.head), dtype=np.int32)
    counter = empty_counter(paths, links[None], NONE, len(links))
    _hash(counter, bundles, seed, transfer, deals)
    return counter.messages[: len(links)]


def sprayed_link_loads(paths, source, target, messages):
    """What the product's spraying puts on each link, for some messages between pairs of leaves."""
    ends = np.array([source, target, np.ones_like(source)], np.int32).reshape(3, -1)
    first, links = np.array([0, ends.shape[1]], np.int32), len(paths.links.head)
    bundles = Bundles(first, *ends, np.array(messages, np.float64).reshape(-1))
    uses, _ = sprayed_loads(paths, np.arange(links, dtype=np.int32)[None], bundles)
    return np.bincount(uses.resource, uses.usage, links)


@kernel
def _hash(counter, bundles, seed, transfer, deals):
    hash_flows(counter, bundles, 0, salt_of(seed, transfer), deals)


class _Speller:
    def __init__(self, case):
        self._case, self._paths = case, case.fabric.paths
        self._distance = distances(case.network, case.failed)
        gpu_at = {node: g for g, node in enumerate(case.network.node_of[: len(case.ports.leaf)])}
        nodes = range(len(case.network.first) - 1)
        self._name = [("gpu", gpu_at[n]) if n in gpu_at else ("switch", n) for n in nodes]
        first, head, gbps = (part.tolist() for part in self._paths.links)
        seen, self._hop = Counter(), []
        for node in nodes:
            for link in range(first[node], first[node + 1]):
                ends = self._name[node], self._name[head[link]], gbps[link]
                self._hop.append(Hop(*ends, seen[ends]))
                seen[ends] += 1
        tails = np.repeat(nodes, np.diff(first)).tolist()
        every = list(zip(tails, head, gbps, strict=True))
        self._spraying = Spraying(
            lambda node: every[first[node] : first[node + 1]],
            self._distance.__getitem__,
            every,
            range(case.network.leaves),
        )
        self._sprayed = cache(self._sprayed)
        self._apart = cache(self._apart)

    def adapted(self, index, traffic):
        """Where the split follows the loads, all that a link usually has is scaled alike."""
        flows, routed = list(self.flows(index, traffic)), self._case.routed
        if index not in routed.adapted.sprayed:
            return flows
        messages, usual = dict(zip(*routed.adapted.sprayed[index], strict=True)), Counter()
        links = zip(self._hop, self._case.fabric.resource_of_link[0], strict=True)
        each_bytes = routed.transfers.message_bytes[index]
        sent = {hop: messages.get(resource, 0) * each_bytes for hop, resource in links}
        for flow in flows:
            for hop, part in flow.hops[flow.between]:
                usual[hop] += part * flow.size_bytes
        surplus = Counter()
        for hop, size_bytes in sent.items():
            surplus[hop[0]] += size_bytes - usual[hop]
            surplus[hop[1]] -= size_bytes - usual[hop]
        worst = max(map(abs, surplus.values()), default=0)
        assert worst <= 1e-6 * usual.total(), "the adapted split loses or invents bytes at a switch"
        for flow in flows:
            between = flow.hops[flow.between]
            flow.hops[flow.between] = [(h, p * sent[h] / usual[h]) for h, p in between if sent[h]]
        return flows

    def flows(self, index, traffic):
        """Each sender starts with the receiver after itself, as NCCL's all-to-all does."""
        numbered = Counter()
        for senders, receivers, _, size_bytes in zip(*(p.tolist() for p in traffic), strict=True):
            flows, wide_flows, relays = self._case.job.transport
            group = set(senders) if len(senders) > 1 and relays else set()
            flows = wide_flows if len(senders) > 1 else flows
            for (place, sender), ahead in product(enumerate(senders), range(len(receivers))):
                if sender != (receiver := receivers[(place + ahead) % len(receivers)]):
                    legs = self._message(sender, receiver, group, flows, index, numbered)
                    for share, *route in legs:
                        weight = share / max(1, len(receivers) - 1)
                        yield Flow(weight, share * size_bytes, *route)

    def _apart(self, sender, receiver):
        outs, intos = self._case.ports.leaf[[sender, receiver]].tolist()
        in_position = zip(outs, intos, strict=True) if self._case.ports.by_position else ()
        for ends in in_position, product(outs, intos):
            lengths = [int(self._distance[pair]) for pair in ends if NONE not in pair]
            if (length := min(lengths, default=UNREACHABLE)) < UNREACHABLE:
                return length
        return inf

    def _is_live(self, gpu):
        return self._apart(gpu, gpu) == 0

    def _is_twinned(self, server):
        size, row = self._case.ports.gpus_per_server, self._paths.twins.row

        def twins(leaf):
            return row[leaf] if leaf != NONE and self._distance[leaf, leaf] == 0 else NONE

        gpus = self._case.ports.leaf[server * size : (server + 1) * size].tolist()
        return all(len(set(map(twins, leaves))) == 1 for leaves in gpus)

    def _message(self, sender, receiver, group, flows, index, numbered):
        case, distance = self._case, self._distance
        size, width = case.ports.gpus_per_server, case.ports.leaf.shape[1]
        if sender // size == receiver // size:
            yield 1.0, self._scale_up(sender, receiver), 0
            return
        out, into = carriers(self._apart, self._is_live, size, (sender, receiver), group)
        shares = np.empty((width, width))
        turn, count = NONE, 1
        if case.campaign.routing == "ecmp":
            turn = sum(int(turns_of(place + 1, width)[place]) for place in divmod(out, size))
            twinned = self._is_twinned(out // size) and self._is_twinned(into // size)
            turn *= int(self._apart(out, into) == 1 or not twinned)
            count = flows
        pair_ports(case.ports, distance, out, into, turn, shares)
        for i, j in np.argwhere(shares).tolist() * count:
            source, target = int(case.ports.leaf[out, i]), int(case.ports.leaf[into, j])
            share, up, down = shares[i, j] / count, self._port(out, i), self._port(into, j)
            if case.campaign.routing == "ecmp":
                numbered[source, target, share] += 1
                middle = self._hashed(source, target, share, numbered[source, target, share], index)
            else:
                middle = self._sprayed(source, target)
            hops = [(up, 1.0), *middle, (down._replace(tail=down.head, head=down.tail), 1.0)]
            before, after = self._scale_up(sender, out), self._scale_up(into, receiver)
            between = slice(len(before) + 1, len(before) + 1 + len(middle))
            yield share, before + hops + after, int(distance[target, source]) + 2, between

    def _scale_up(self, sender, receiver):
        cluster = self._case.campaign.cluster
        server = "server", sender // cluster.gpus_per_server
        ends = [(("gpu", sender), server), (server, ("gpu", receiver))] * (sender != receiver)
        return [(Hop(*pair, cluster.scale_up_gbps), 1.0) for pair in ends]

    def _port(self, gpu, port):
        ports = list(zip(self._case.ports.leaf[gpu], self._case.ports.gbps[gpu], strict=True))
        leaf, gbps = ports[port]
        return Hop(("gpu", gpu), self._name[leaf], int(gbps), ports[:port].count(ports[port]))

    def _hashed(self, source, target, share, number, index):
        """The path of a bundle's last flow is what that flow adds to the others' loads."""
        if source == target:
            return []
        bundles = (one_bundle(source, target, flows, share) for flows in (number - 1, number))
        loads = [hashed_loads(self._paths, one, self._case.seed, index) for one in bundles]
        links = np.flatnonzero(loads[1] > loads[0])
        order = np.argsort(-self._distance[target, self._paths.links.head[links]])
        return [(self._hop[link], 1.0) for link in links[order]]

    def _sprayed(self, node, target):
        first, head, _ = self._paths.links
        distance = self._distance[target]
        links = range(first[node], first[node + 1]) if node != target else ()
        links = [link for link in links if distance[head[link]] == distance[node] - 1]
        parts, weights = defaultdict(float), self._spraying.weights(node, target)
        for link, weight in zip(links, weights, strict=True):
            parts[self._hop[link]] = part = weight / sum(weights)
            for hop, later in self._sprayed(int(head[link]), target):
                parts[hop] += part * later
        return list(parts.items())
