"""Three ways to find more of the front early, beside the production breeder.

python -m experiments.quicker_start.compare 1k --first 3000 --out DIR \\
    --methods production surrogate lifting sweeping
python -m benchmarks.search.figures DIR
"""

import math
from contextlib import closing
from itertools import islice

import numpy as np
from msgspec.structs import asdict, replace
from scipy.spatial import KDTree

from benchmarks.search import methods, run
from benchmarks.search.drive import Cluster
from benchmarks.search.scorer import Scorer
from experiments.learned_breeding.compare import method_of
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.shape import dimension_ports, tier_sizes
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import LiveFront, front_of, point_of
from fabricsearch.search.proposer import Proposer

SHRINK, SMALL_EVALUATIONS, SWEEP_FROM = 4, 600, 2000


def features(genome, gpus):
    """Port arithmetic: bandwidth a GPU at each level, and how the GPUs are grouped."""
    sizes = tier_sizes(genome.tiers, gpus)
    nic = up = side = 0.0
    for tier, size in zip(genome.tiers, sizes, strict=True):
        if isinstance(tier, Attached):
            nic += tier.gbps * tier.copies
        else:
            up += sizes[tier.parent] * tier.uplinks * tier.gbps / gpus
        side += sum(size * dimension_ports(d, size) * d.gbps for d in tier.dimensions) / gpus
    side += sum(2 * sizes[b.lower] * b.uplinks * b.gbps for b in genome.bundles) / gpus
    attached = [tier for tier in genome.tiers if isinstance(tier, Attached)]
    found = [3 * math.log(nic), math.log(1 + up) / 2, math.log(1 + side) / 2, len(attached)]
    found += [2 * math.log(1 + up + side), 2 * math.log(sum(sizes))]
    for tier in (attached[0], attached[-1]):
        found += [math.log(tier.group), math.log(tier.stride), math.log(tier.fold)]
    return found


class Surrogate(Proposer):
    """Of three children, proposes the one whose scored neighbours came nearest the front."""

    def __init__(self, setting):
        super().__init__(setting.space, setting.seed)
        self.rows, self.points, self.tree = [], [], None

    def tell(self, result):
        super().tell(result)
        self.rows.append(features(result.design, self._space.gpus))
        self.points.append(self._archive._in_tolerances(point_of(result)))
        if len(self.rows) % 50 == 0:
            self.tree = KDTree(self.rows)

    def _breed(self):
        tries = (Proposer._breed(self) for _ in range(30))
        children = list(islice(filter(None, tries), 3 if self.tree else 1))
        if len(children) < 2:
            return next(iter(children), None)
        self._wished.clear()
        _, nearest = self.tree.query([features(c, self._space.gpus) for c in children], 3)
        gaps = [
            sum(math.log1p(max(0, self._archive.gap(self.points[i]))) for i in row)
            for row in nearest
        ]
        return children[np.argmin(gaps)]


class Scripted(Proposer):
    """Proposes what `script` holds before it breeds."""

    def __init__(self, setting):
        super().__init__(setting.space, setting.seed)
        self.script = []

    def propose(self):
        while self.script:
            if (genome := self._space.snap(self.script.pop())) and genome not in self._seen:
                self._seen.add(genome)
                return self._allowances.first(genome, self.budget)
        return super().propose()


class Sweeping(Scripted):
    """Late in the run, tries every neighbour of every front member that differs in one gene."""

    def __init__(self, setting):
        super().__init__(setting)
        self.front, self.swept = LiveFront(), set()

    def tell(self, result):
        super().tell(result)
        self.front.add(result)
        if self.scored > SWEEP_FROM and not self.script:
            members = {member.design for member in self.front.members()} - self.swept
            self.swept |= members
            self.script = [wish for g in sorted(members, key=repr) for wish in neighbours(g)]
            self._random.shuffle(self.script)


def neighbours(part):
    """The part with one gene changed, at any depth."""
    for name, value in asdict(part).items():
        if isinstance(value, tuple):
            for place, inner in enumerate(value):
                for other in neighbours(inner):
                    yield replace(part, **{name: (*value[:place], other, *value[place + 1 :])})
        elif name in ("uplinks", "switches", "links", "size"):
            yield from (replace(part, **{name: n}) for n in (value - 1, value + 1) if n)
        elif name in ("gbps", "group", "stride", "planes", "copies"):
            yield from (replace(part, **{name: n}) for n in (value // 2, value * 2) if n)


def shrunk(campaign):
    """The campaign with fewer GPUs, and so fewer data-parallel replicas."""
    document = campaign.model_dump(mode="json")
    document["cluster"]["gpus"] //= SHRINK
    for workload in document["workloads"]:
        workload["gpus"] //= SHRINK
        workload["global_batch"] //= SHRINK
        workload["parallel"]["dp"] //= SHRINK
    return Campaign.model_validate(document)


def lifted(genome, longer):
    """More top switches, and either longer or equally long dimensions."""
    tiers = []
    for tier in genome.tiers:
        dimensions = tuple(replace(d, size=d.size * longer) for d in tier.dimensions)
        more = {"switches": tier.switches * SHRINK} if isinstance(tier, Upper) else {}
        tiers.append(replace(tier, dimensions=dimensions, **more))
    return Genome(tuple(tiers), genome.bundles)


def lifting(setting):
    """Starts from the front of a smaller cluster, whose evaluations count but cannot match."""
    small = shrunk(setting.campaign)
    with closing(Scorer(small)) as scorer:
        first = setting._replace(campaign=small, space=Space(small), scorer=scorer)
        found = list(islice(methods.production(first), SMALL_EVALUATIONS))
    for result, cpu_s in found:
        yield replace(result, cost=1e15, step_time_s=1e9, resilience=-1), cpu_s
    proposer = Scripted(setting)
    members = front_of(result for result, _ in found)
    proposer.script = [lifted(m.design, longer) for m in members for longer in (1, SHRINK)]
    with closing(Scorer(setting.campaign)) as scorer:
        explorer = Explorer(setting.campaign, setting.budget, proposer=proposer)
        yield from Cluster(scorer, workers=1000).run(explorer)


if __name__ == "__main__":
    methods.METHODS.update(
        surrogate=method_of(Surrogate), sweeping=method_of(Sweeping), lifting=lifting
    )
    run.main()
