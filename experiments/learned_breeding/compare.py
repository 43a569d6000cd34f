"""Two ways to learn which children to breed, beside the production breeder. Neither paid.

python -m experiments.learned_breeding.compare 256 --methods production ranking adapting --out DIR
python -m benchmarks.search.figures DIR
"""

import math
from bisect import bisect
from collections import Counter
from itertools import accumulate, pairwise

from benchmarks.search import methods, run
from benchmarks.search.drive import Cluster
from fabricsearch.fabric.genome import Attached
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import point_of
from fabricsearch.search.proposer import Proposer


class Learning(Proposer):
    """Calls `learn` with each child's gap to the front, and whatever was noted at its birth."""

    def __init__(self, setting):
        super().__init__(setting.space, setting.seed)
        self.notes = {}

    def tell(self, result):
        if (note := self.notes.pop(result.design, None)) is not None:
            gap = self._archive.gap(self._archive._in_tolerances(point_of(result)))
            self.learn(note, max(0, gap))
        super().tell(result)


class Ranking(Learning):
    """Breeds three children and proposes the one that an online linear model likes best."""

    def __init__(self, setting):
        super().__init__(setting)
        self.weights = Counter()

    def propose(self):
        children = [each.genome for _ in range(3) if (each := Proposer.propose(self))]
        if not children:
            return None
        best = max(children, key=lambda child: self.guess(features(child)))
        self._seen -= set(children) - {best}
        self._wished.clear()
        self.notes[best] = features(best)
        return best and self._allowances.first(best, self.budget)

    def guess(self, found):
        return sum(self.weights[feature] for feature in found)

    def learn(self, found, gap):
        change = 0.3 * (2 - math.log1p(gap) - self.guess(found)) / len(found)
        for feature in found:
            self.weights[feature] += change


def features(genome):
    """Each part, and each part's pattern beside the structure."""
    shape = tuple((type(tier), len(tier.dimensions)) for tier in genome.tiers), len(genome.bundles)
    found = [shape, *genome.tiers, *genome.bundles]
    for tier in genome.tiers:
        if isinstance(tier, Attached):
            found += [(tier.stride, tier.fold), (tier.gbps, tier.group, shape)]
        else:
            found += [(tier.pod_size, tier.planes, shape), (tier.uplinks * tier.gbps, shape)]
        found += [(d.kind, d.size, d.stride) for d in tier.dimensions]
    return found


class Adapting(Learning):
    """Weighs each operator by the mean reward of its children, within a factor of three."""

    def __init__(self, setting):
        super().__init__(setting)
        self.tries, self.rewards, self.trail = Counter(), Counter(), []
        self._dice.spin = self.spin

    def spin(self, wheel):
        mean = (self.rewards.total() + 1) / (self.tries.total() + 1)
        odds = []
        for index, (low, high) in enumerate(pairwise([0, *wheel.edges])):
            merit = (self.rewards[wheel, index] / mean + 50) / (self.tries[wheel, index] + 50)
            odds.append((high - low) * min(3, max(1 / 3, merit)))
        index = bisect(list(accumulate(odds)), self._dice.random() * sum(odds))
        self.trail.append((wheel, index))
        return wheel.options[index]

    def _breed(self):
        self.trail = []
        if child := super()._breed():
            self.notes[child] = self.trail
        return child

    def learn(self, trail, gap):
        for option in trail:
            self.tries[option] += 1
            self.rewards[option] += 1 / (1 + 2 * gap)


def method_of(proposer):
    def method(setting):
        explorer = Explorer(setting.campaign, setting.budget, proposer=proposer(setting))
        return Cluster(setting.scorer, workers=1000).run(explorer)

    return method


if __name__ == "__main__":
    methods.METHODS.update(ranking=method_of(Ranking), adapting=method_of(Adapting))
    run.main()
