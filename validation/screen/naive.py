"""The screen, written plainly: route every message, and start afresh for every failed switch.

It shares with the product only the workload model, and the formula that turns each link's moments
into an expected maximum.
"""

from collections import defaultdict, deque
from functools import cache
from itertools import pairwise, permutations, product, repeat
from math import inf
from typing import NamedTuple

import numpy as np

from fabricsearch.simulate.screen.sums import Deviation, Links, Sum
from validation.screen.peaks import expected_peaks, peak_deviations
from validation.screen.rules import Spraying, carriers, ports_in_order, shares_by_position


class Loaded(NamedTuple):
    moments: dict
    between: dict
    """For two leaves, the stages that have traffic between them."""
    inside: list
    longest: int


class NaiveFabric:
    """A graph with at most one switch down. A link is (tail, head, gbps, which parallel one)."""

    def __init__(self, graph, cluster, forwarding, failed=None, weighs=False):
        self.graph, self.cluster, self.forwarding = graph, cluster, forwarding
        self.links_from, self.weighs = defaultdict(list), weighs
        for a, b, gbps, links in zip(*(column.tolist() for column in graph[2:]), strict=True):
            for copy in range(links if failed not in (a, b) else 0):
                self.links_from[a].append((a, b, gbps, copy))
                self.links_from[b].append((b, a, gbps, copy))
        self.failed, by_position = failed, cluster.port_pairing == "position" and not forwarding
        self.ports = ports_in_order(graph) if by_position else defaultdict(list)
        self.distance_to = cache(self._distance_to)
        self.chances = cache(self._chances)
        self.route = cache(self._route)
        self.apart = cache(self._apart)
        self.onward = cache(self._onward)
        rows = zip(*(column.tolist() for column in graph[2:]), strict=True)
        every = [
            (a, b, gbps * links) for a, b, gbps, links in rows if forwarding or a >= graph.gpus
        ]
        every += [(b, a, gbps) for a, b, gbps in every]
        self.spraying = Spraying(
            self.onward, self.distance_to, every, set(graph.b[graph.a < graph.gpus].tolist())
        )

    def _onward(self, node):
        """The links by which a switch or a forwarding GPU may pass traffic on."""
        links = self.links_from[node]
        return [link for link in links if self.forwarding or link[1] >= self.graph.gpus]

    def _distance_to(self, leaf):
        distance, queue = defaultdict(lambda: inf, {leaf: 0}), deque([leaf])
        while queue:
            node = queue.popleft()
            for _, head, _, _ in self.onward(node):
                if distance[head] == inf:
                    distance[head] = distance[node] + 1
                    queue.append(head)
        return distance

    def _chances(self, start, end):
        """For each link: the chance of crossing it, the sum of its paths' squared chances, and
        whether there was no choice on the way there."""
        distance, found = self.distance_to(end), {}
        reached, certain = {start: (1.0, 1.0)}, True
        while reached:
            onward = defaultdict(lambda: [0.0, 0.0])
            for node, (chance, squared) in reached.items():
                nearer = [link for link in self.onward(node) if distance[link[1]] < distance[node]]
                weights = [link[2] for link in nearer]
                if self.weighs:
                    weights = self.spraying.weights(node, end)
                certain = certain and len(nearer) == 1
                for link, weight in zip(nearer, weights, strict=True):
                    share = weight / sum(weights)
                    found[link] = chance * share, squared * share**2, certain
                    onward[link[1]][0] += found[link][0]
                    onward[link[1]][1] += found[link][1] * self._parallel(link)
            reached = onward
        return found

    def _parallel(self, link):
        """Paths that differ only in which of a leaf's parallel links they take count as one."""
        ends = (end for node in link[:2] for _, end, _, _ in self.links_from[node])
        if min(ends) >= self.graph.gpus:
            return 1
        return sum(other[:3] == link[:3] for other in self.links_from[link[0]])

    def _apart(self, sender, receiver):
        ends = self._in_position(sender, receiver)
        ends = ends or product(self.links_from[sender], self.links_from[receiver])
        return min((self.distance_to(into[1])[out[1]] for out, into in ends), default=inf)

    def _route(self, sender, receiver, group):
        """The GPUs whose ports are used, and the chance of each pair of links and its share."""
        size, live = self.cluster.gpus_per_server, self.links_from.__getitem__
        out, into = carriers(self.apart, live, size, (sender, receiver), group)
        shares = {(*pair, share): 1.0 for pair, share in self._in_position(out, into).items()}
        return out, into, shares or self._pairing(self.links_from[out], self.links_from[into])

    def _in_position(self, sender, receiver):
        def joined(out, into):
            return self.failed != into[1] and self.distance_to(into[1])[out[1]] < inf

        return shares_by_position(self.ports[sender], self.ports[receiver], joined)

    def _pairing(self, outs, intos):
        ranked = defaultdict(list)
        for order in permutations(intos + [None] * (len(outs) - len(intos)), len(outs)):
            pairs = [(a, b) for a, b in zip(outs, order, strict=True) if b]
            pairs = [(a, b) for a, b in pairs if self.distance_to(b[1])[a[1]] < inf]
            lengths = [self.distance_to(b[1])[a[1]] for a, b in pairs]
            unevenness = sum(n * n for n in lengths) * (-1 if self.forwarding else 1)
            gbps = sum(min(a[2], b[2]) for a, b in pairs)
            ranked[-gbps, sum(lengths), unevenness].append(pairs)
        best = min(ranked)
        shares = defaultdict(float)
        for pairs in ranked[best]:
            for a, b in pairs:
                shares[a, b, min(a[2], b[2]) / -best[0]] += 1 / len(ranked[best])
        return shares

    def loads(self, messages, masks, only=None, repeats=None):
        """Each link's four moments and stages, and each (load a Gbps, stages) within servers.

        Between leaves, `only` may say which links to load. A message may be sent at several sizes:
        `repeats` then has the sums of those and of their squares, for each.
        """
        moments, scale_up, longest = defaultdict(lambda: [0.0] * 4), defaultdict(float), 0
        size, between = self.cluster.gpus_per_server, defaultdict(int)
        for message, (times, square) in zip(messages, repeats or repeat((1, 1)), strict=False):
            sender, receiver, amount, group, flow_size = message
            amount, each = amount * times, flow_size * square / times
            hops, shares = [(sender, receiver)], {}
            if sender // size != receiver // size:
                out, into, shares = self.route(sender, receiver, group)
                hops = [(a, b) for a, b in ((sender, out), (into, receiver)) if a != b]
            for a, b in hops:
                scale_up[a, "out"] += amount
                scale_up[b, "in"] += amount
            for (port, (gpu, leaf, *rest), share), taken in shares.items():
                whole, flow = each * share, amount * share * taken
                longest = max(longest, self.distance_to(leaf)[port[1]] + 2 + len(hops))
                between[port[1], leaf] |= masks[sender // size][0] & masks[receiver // size][1]
                moments[port][0] += flow
                moments[leaf, gpu, *rest][0] += flow
                for link, (chance, squared, certain) in self.chances(port[1], leaf).items():
                    if only is not None and link not in only:
                        continue
                    row = moments[link]
                    if certain:
                        row[0] += flow
                    else:
                        row[1] += flow * chance
                        row[2] += flow * whole * chance
                        row[3] += flow * whole * squared
        return Loaded(moments, between, list(self._inside(moments, scale_up, masks)), longest)

    def _inside(self, moments, scale_up, masks):
        cluster, host = self.cluster, defaultdict(float)
        for (tail, head, gbps, _), row in moments.items():
            if (gpu := min(tail, head)) < self.graph.gpus:
                host[gpu, head == gpu] += row[0] + row[1]
                yield (row[0] + row[1]) / gbps, masks[gpu // cluster.gpus_per_server][head == gpu]
        gpu_gbps = np.bincount(self.graph.a, self.graph.gbps * self.graph.links)[: self.graph.gpus]
        for (gpu, way), load in host.items() if cluster.host_gbps < gpu_gbps.max() else ():
            stages = -1 if self.forwarding else masks[gpu // cluster.gpus_per_server][way]
            yield load / cluster.host_gbps, stages
        for (gpu, _), load in scale_up.items():
            sends, receives = masks[gpu // cluster.gpus_per_server]
            yield load / cluster.scale_up_gbps, sends | receives

    def mark_stages(self, between, stages):
        """Mark every link between two leaves with the stages that have traffic between them."""
        for (start, end), mask in between.items():
            for link in self.chances(start, end) if self.distance_to(end)[start] < inf else ():
                stages[link] |= mask


def batches_of(motif):
    """The senders and the receivers of each batch, the lowest senders first."""
    sides = np.split(np.asarray(motif.gpus), np.asarray(motif.first)[1:-1])
    return list(zip(sides[::2], sides[1::2], strict=True))[::-1]


def messages_of(load, gpus_per_server):
    """Every (sender, receiver, size, group) of a load."""
    return [message[:4] for message in flows_of(load, gpus_per_server)]


def flows_of(load, gpus_per_server):
    """Every (sender, receiver, size, group, flow size) of a load.

    The group has the GPUs of the message's all-to-all that are in its two servers.
    """
    seats, messages = load.pattern.seats[["server", "role"]].tolist(), []
    for first, end in pairwise(load.pattern.first_seat.tolist()):
        for (source, one), (target, other) in product(seats[first:end], repeat=2):
            motif = load.motif(one) if source == target else load.motif(one, other)
            for senders, receivers in batches_of(motif) if motif else ():
                senders = (source * gpus_per_server + senders).tolist()
                receivers = (target * gpus_per_server + receivers).tolist()
                group = frozenset(senders + receivers if motif.relays else ())
                ends = product(senders, receivers)
                messages += [(a, b, motif.size, group, motif.flow_size) for a, b in ends if a != b]
    return messages


def masks_of(load):
    """For each server, the stages that it sends for and those that it receives for."""
    return list(zip(load.pattern.sends.tolist(), load.pattern.receives.tolist(), strict=True))


def naive_paces(graph, cluster, forwarding, loads, switches):
    """Each load's pace with nothing down (key None), and with each of `switches` down."""
    weighs = any(base.weighs for load in loads for base in load.bases)
    healthy = NaiveFabric(graph, cluster, forwarding, None, weighs)
    leaf_gbps = np.full(graph.gpus + graph.switches, inf)
    for leaf in set(graph.b[graph.a < graph.gpus].tolist()):
        leaf_gbps[leaf] = sum(link[2] for link in healthy.onward(leaf)) or inf
    fabrics = {each: NaiveFabric(graph, cluster, forwarding, each, weighs) for each in switches}
    paces = {failed: {} for failed in (None, *switches)}
    for load in loads:
        if isinstance(load, Sum):
            paces[None][load] = _pace(healthy, *_summed(healthy, load), leaf_gbps, load, 0.0)[1]
            continue
        messages = flows_of(load, cluster.gpus_per_server)
        masks, usual_stages = masks_of(load), defaultdict(int)
        usual = healthy.loads(messages, masks)
        healthy.mark_stages(usual.between, usual_stages)
        floor, paces[None][load] = _pace(healthy, usual, usual_stages, leaf_gbps, load, 0.0)
        for failed, fabric in fabrics.items():
            loaded, stages = fabric.loads(messages, masks), usual_stages.copy()
            fabric.mark_stages(usual.between, stages)
            fabric.mark_stages(loaded.between, stages)
            pace = _pace(fabric, loaded, stages, leaf_gbps, load, floor)[1]
            paces[failed][load] = np.maximum(pace, paces[None][load])
    return paces


def _summed(fabric, load):
    """A sum's loads, and the stages of each link. Its background only adds to the others' links."""
    messages, repeats, stages = [], [], defaultdict(int)
    for part, size, square, background, _ in (part for part in load.parts if not part.foreign):
        messages += (own := flows_of(part, fabric.cluster.gpus_per_server))
        repeats += [(size, square)] * len(own)
        if not background:
            fabric.mark_stages(fabric.loads(own, masks_of(part)).between, stages)
    loaded = fabric.loads(messages, masks_of(load), set(stages), repeats)
    for part, size, square, *_ in (part for part in load.parts if part.foreign):
        own, sharing = flows_of(part, fabric.cluster.gpus_per_server), stages.copy()
        added = fabric.loads(own, masks_of(part), set(stages), [(size, square)] * len(own))
        fabric.mark_stages(added.between, sharing)
        loaded = loaded._replace(longest=max(loaded.longest, added.longest))
        between = {link for link in stages if stages[link] and min(link[:2]) >= fabric.graph.gpus}
        for link in added.moments.keys() & between:
            share = 1 - 1 / sharing[link].bit_count()
            loaded.moments[link] = loaded.moments[link] + share * np.array(added.moments[link])
    return loaded, stages


def _pace(fabric, loaded, stages, leaf_gbps, load, floor):
    """The sure peaks, which a failure does not lower, and the pace."""
    size, masks, links = fabric.cluster.gpus_per_server, masks_of(load), []
    for link, moments in loaded.moments.items():
        (tail, head, gbps, _), mask = link, stages[link]
        if min(tail, head) < fabric.graph.gpus:
            mask |= masks[min(tail, head) // size][head < tail]
            spread = moments[2] - max(moments[3], moments[2] * gbps / leaf_gbps[head])
            if isinstance(load, Links) and not (load.flows and spread > 1e-9 * moments[2]):
                continue
        links.append([*moments, mask, 1, gbps, gbps / leaf_gbps[head]])
    sure = [
        max((peak for peak, mask in loaded.inside if mask >> lane & 1), default=0.0)
        for lane in range(load.lanes)
    ]
    if isinstance(load, Links):
        return floor, np.append(expected_peaks(links, np.zeros(load.lanes), load.flows)[1], 0)
    if isinstance(load, Deviation):
        return floor, np.append(peak_deviations(links, sure, load.flows), 0)
    floor, peaks = expected_peaks(links, np.maximum(sure, floor), load.flows)
    return floor, np.append(peaks, loaded.longest)
