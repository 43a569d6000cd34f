"""A blind local search, whose finds keep a reference front from sharing the search's blind spots.

It has none of the search's moves, niches or surrogate. It changes genes and parts of the front's
members by chance, one to three at a time, and keeps whatever the front does not dominate.

python -m benchmarks.search.blind wide-groups --tries 50000 --cores 8 --keep

It starts from the campaign's wirings in benchmarks/fronts, and `--keep` adds its finds to those.
"""

import argparse
import gzip
from collections.abc import Callable
from contextlib import closing
from itertools import islice
from pathlib import Path
from random import Random
from typing import TypeVar

from msgspec import json, structs

from benchmarks.fine import file_of, frozen_designs
from benchmarks.search.scorer import Scorer
from benchmarks.search.suite import SUITE
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.space.space import DIMENSION_KINDS, Space, plane_count, rearranged
from fabricsearch.search.edits import networks_of, side_by_side, swapped
from fabricsearch.search.front import front_of, points_of
from fabricsearch.search.match import matched
from fabricsearch.search.mating import is_lean
from fabricsearch.search.rivals import rivals_of
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import Result, Rivals
from validation.judging import cover

Part = TypeVar("Part", bound=Attached | Upper | Dimension)
_FIXED = ("parent", "dimensions", "restarts", "kind")
_BROOD, _ALLOWANCE_S = 3000, 1.0


class Blind:
    """Makes children of a front's members."""

    def __init__(self, space: Space, random: Random) -> None:
        self._space, self._random = space, random

    def child(self, members: list[Genome]) -> Genome | None:
        """None after a dead end."""
        random = self._random
        edits: dict[Callable[[Genome], Genome], float] = {
            self._tier_gene: 10,
            self._side_gene: 4,
            self._added_side: 2,
            self._added_tier: 1,
            self._dropped: 1,
            lambda genome: self._with_network(genome, random.choice(members)): 3,
        }
        genome: Genome | None
        genome = mother = random.choice(members)
        for edit in random.choices([*edits], [*edits.values()], k=random.choice((1, 1, 2, 2, 3))):
            genome = genome and self._space.snap(edit(genome))
        return genome if genome and is_lean(self._space, genome, mother) else None

    def _count(self, most: int) -> int:
        return round(float(most ** self._random.random()))

    def _changed(self, part: Part) -> Part:
        random = self._random
        name = random.choice([each for each in part.__struct_fields__ if each not in _FIXED])
        old = getattr(part, name) or self._count(self._space.gpus // 8)
        values = old - 1, old + 1, old // 2, 2 * old, round(old * random.lognormvariate(0, 0.4))
        new = random.choice(self._space.speeds if name == "gbps" else values)
        return structs.replace(part, **{name: max(1, new)})

    def _tier_gene(self, genome: Genome) -> Genome:
        tier = self._changed(genome.tiers[index := self._random.randrange(len(genome.tiers))])
        if isinstance(tier, Upper) and self._random.random() < 0.4:
            tier = structs.replace(tier, switches=self._random.choice((1, tier.uplinks)))
        return swapped(genome, index, tier)

    def _side_gene(self, genome: Genome) -> Genome:
        if not (linked := [n for n, tier in enumerate(genome.tiers) if tier.dimensions]):
            return self._tier_gene(genome)
        tier = genome.tiers[index := self._random.choice(linked)]
        sides = list(tier.dimensions)
        place = self._random.randrange(len(sides))
        sides[place] = self._changed(sides[place])
        return swapped(genome, index, structs.replace(tier, dimensions=tuple(sides)))

    def _added_side(self, genome: Genome) -> Genome:
        pick = self._random.choice
        tier = genome.tiers[index := self._random.randrange(len(genome.tiers))]
        stride = max(1, plane_count(tier) * pick((1, 2, 2, 2, 4)) // 2)
        kind, gbps = pick(DIMENSION_KINDS), pick(self._space.speeds)
        side = Dimension(kind, gbps, 1 + self._count(16), stride, self._count(32))
        return swapped(genome, index, structs.replace(tier, dimensions=(*tier.dimensions, side)))

    def _added_tier(self, genome: Genome) -> Genome:
        pick, parent = self._random.choice, self._random.randrange(len(genome.tiers))
        stride = pick((1, 2, 4))
        planes = max(1, plane_count(genome.tiers[parent]) // pick((1, stride, 2 * stride)))
        tier = Upper(parent, pick(self._space.speeds), self._count(16), 1, 0, planes, stride)
        return Genome((*genome.tiers, tier), genome.bundles)

    def _dropped(self, genome: Genome) -> Genome:
        tier = genome.tiers[index := self._random.randrange(len(genome.tiers))]
        if tier.dimensions:
            return swapped(genome, index, structs.replace(tier, dimensions=tier.dimensions[:-1]))
        rest = rearranged(genome, [n for n in range(len(genome.tiers)) if n != index])
        return rest if rest.tiers else genome

    def _with_network(self, genome: Genome, other: Genome) -> Genome:
        """One network of each, or the other's leaves alone."""
        pick = self._random.choice
        ours, theirs = pick(networks_of(genome)).tiers, pick(networks_of(other)).tiers
        bare = (structs.replace(theirs[0], dimensions=()),)
        return side_by_side(ours, pick((theirs, theirs, bare)))


def _screens(scorer: Scorer, designs: list[Design], rivals: Rivals | None) -> list[Result]:
    allowance_s = _ALLOWANCE_S if rivals else None
    tasks = [Task("screen", each, rivals=rivals, allowance_s=allowance_s) for each in designs]
    scores = zip(tasks, scorer.score_all(tasks), strict=True)
    return [score.result(task) for task, score in scores if not (score.limit or score.is_bound)]


def main() -> None:
    """Say how much of the front that it ends with the known wirings had matched."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", choices=SUITE)
    parser.add_argument("--tries", type=int, default=50_000)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", action="store_true", help="add its finds to benchmarks/fronts")
    options = parser.parse_args()
    campaign, file = SUITE[options.campaign].load(), Path(SUITE[options.campaign].file)
    blind, known = Blind(Space(campaign), Random(options.seed)), frozen_designs(file)
    with closing(Scorer(campaign, options.cores)) as scorer:
        front = first = front_of(_screens(scorer, known, None))
        seen = set(known)
        for done in range(0, options.tries, _BROOD):
            members = [each.design for each in front if isinstance(each.design, Genome)]
            children = (blind.child(members) for _ in range(100 * _BROOD))
            new = (each for each in children if each and each not in seen)
            brood: list[Design] = [*dict.fromkeys(islice(new, min(_BROOD, options.tries - done)))]
            seen.update(brood)
            front = front_of(front + _screens(scorer, brood, rivals_of(points_of(front))))
    is_matched = matched(points_of(first), points_of(front))
    print(f"The known wirings match {is_matched.mean():.1%} of {len(front):,}.")
    if options.keep:
        designs = dict.fromkeys([*known, *(each.design for each in cover(front))])
        file_of(file).write_bytes(gzip.compress(json.Encoder().encode_lines(designs), mtime=0))


if __name__ == "__main__":
    main()
