"""Hold sprayed loads against the best split over shortest paths, which a linear programme finds.

python -m validation.fine.best_split --cases 400
"""

import argparse
from collections import Counter, defaultdict
from itertools import permutations, product
from random import Random

import numpy as np
from highspy import Highs

from fabricsearch.simulate.fine.routes.balancing import Demand, balance
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.evenness import like_links
from fabricsearch.simulate.fine.routes.paths import shortest_paths
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE, network_of_edges
from validation.fine.distances import distances
from validation.fine.flows import sprayed_link_loads

GBPS = 400


def two_tiers(random, is_intact):
    leaves, spines = random.randint(3, 12), random.randint(2, 6)
    trunks = [2] if is_intact else [1, 2, 4, 4, 4]
    ends = product(range(leaves), range(leaves, leaves + spines))
    return leaves, Counter({pair: random.choice(trunks) for pair in ends})


def three_tiers(random, is_intact):
    pods, each, spines, cores = (random.randint(least, 4) for least in (2, 2, 2, 1))
    leaves, in_planes, cables = pods * each, random.random() < 0.5, Counter()
    for pod, plane in product(range(pods), range(spines)):
        spine, first_core = leaves + pod * spines + plane, leaves + pods * spines
        cables.update({(pod * each + leaf, spine): 3 for leaf in range(each)})
        cables.update(
            {(spine, first_core + c + cores * plane * in_planes): 2 for c in range(cores)}
        )
    for _ in range(0 if is_intact else random.randint(1, 10)):
        cables -= Counter([random.choice(list(cables))])
    return leaves, cables


def mesh(random, _):
    """A ring of leaves with some chords, whose longer paths pass up to eight links."""
    leaves = random.randint(8, 32)
    ring = [(leaf, (leaf + 1) % leaves) for leaf in range(leaves)]
    chords = [random.sample(range(leaves), 2) for _ in range(random.randint(4, 2 * leaves))]
    return leaves, Counter(tuple(sorted(ends)) for ends in ring + chords)


KINDS = two_tiers, three_tiers, mesh


class Sprayed:
    """Random traffic on a random small fabric. Each time is a link's load over its speed."""

    def __init__(self, seed, is_intact=False, fails=False):
        random = Random(seed)
        leaves, cables = KINDS[seed % len(KINDS)](random, is_intact)
        (a, b), links = np.array(list(cables), np.int32).T, np.array([*cables.values()], np.int32)
        nodes, gbps = np.arange(b.max() + 1, dtype=np.int32), np.full(2 * len(a), GBPS, np.int32)
        edges = np.append(a, b), np.append(b, a), gbps, np.tile(links, 2)
        network = network_of_edges(leaves, len(nodes), nodes, *edges)
        self.failed = random.randrange(len(nodes)) if fails else NONE
        self.paths = shortest_paths(network, self.failed, weighs=True)
        self._distance = distances(network, self.failed).astype(int)
        self.tail = nodes.repeat(np.diff(self.paths.links.first))
        pairs, order = [*permutations(range(leaves), 2)], random.sample(range(leaves), leaves)
        ring = list(zip(order, order[1:] + order[:1], strict=True))
        pairs = random.choice([pairs, ring, random.sample(pairs, 2 * leaves)])
        pairs = [pair for pair in pairs if self._distance[pair[::-1]] < UNREACHABLE]
        pairs.sort(key=lambda pair: self.paths.twins.place[pair[1]])
        most = random.choice([1, 4])
        self.sent = {pair: float(GBPS * random.randint(1, most)) for pair in pairs}
        source, target = np.array(pairs, np.int32).reshape(-1, 2).T.copy()
        first, sizes = np.array([0, len(pairs)], np.int32), np.array([*self.sent.values()])
        self.bundles = Bundles(first, source, target, np.ones_like(source), sizes)

    def usual(self):
        """Each link's time under weights that ignore the traffic."""
        _, source, target, _, sizes = self.bundles
        return sprayed_link_loads(self.paths, source, target, sizes) / GBPS

    def balanced(self):
        """The same under weights that follow the loads."""
        links = np.arange(len(self.tail), dtype=np.int32)
        resources = links[None], np.full(len(links), 1 / GBPS), links, np.zeros((1, len(links)))
        demand = Demand(self.bundles, np.ones(1), *resources)
        found = balance(self.paths, like_links(self.paths, self.failed), demand).messages
        return (
            np.bincount(found.resource, found.usage, len(links)) / GBPS if found else self.usual()
        )

    def least_time(self):
        """The programme has a flow for each target on each link that leads nearer to it."""
        highs, on_link = Highs(), defaultdict(list)
        highs.silent()
        highs.setOptionValue("threads", 1)  # A process has one scheduler, and pricing needs this.
        time = highs.addVariable()
        for target in {target for _, target in self.sent}:
            away, surplus = self._distance[target], defaultdict(list)
            for link, (tail, head) in enumerate(zip(self.tail, self.paths.links.head, strict=True)):
                if away[head] == away[tail] - 1:
                    on_link[link].append(flow := highs.addVariable())
                    surplus[tail].append(1 * flow)
                    surplus[head].append(-1 * flow)
            for node in surplus.keys() - {target}:
                highs.addConstr(highs.qsum(surplus[node]) == self.sent.get((node, target), 0))
        for flows in on_link.values():
            highs.addConstr(highs.qsum(flows) <= GBPS * time)
        highs.minimize(time)
        return highs.val(time)


def main(cases):
    print("Fabric | Weights | Mean excess | 90th percentile | Most")
    for first, kind in enumerate(KINDS):
        own = [Sprayed(seed, fails=seed % 2) for seed in range(first, cases, len(KINDS))]
        times = np.array([[one.usual().max(), one.balanced().max()] for one in own]).T
        excesses = times / [one.least_time() for one in own] - 1
        for name, excess in zip(("usual", "by the loads"), excesses, strict=True):
            figures = excess.mean(), np.quantile(excess, 0.9), excess.max()
            print(kind.__name__, name, *(f"{figure:.3%}" for figure in figures), sep=" | ")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", type=int, default=400)
    main(parser.parse_args().cases)
