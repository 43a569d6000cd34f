"""A linear model that guesses a child's reward from its parts, learnt as results come in."""

from collections.abc import Hashable

from fabricsearch.fabric.genome import Attached, Genome


def features(genome: Genome) -> list[Hashable]:
    """Facts about the genome, alone and in pairs."""
    found: list[Hashable] = []
    shape = (len(genome.tiers), len(genome.bundles), sum([len(t.dimensions) for t in genome.tiers]))
    patterns: list[tuple[int, ...]] = []
    pattern: tuple[int, ...]
    for index, tier in enumerate(genome.tiers):
        if isinstance(tier, Attached):
            pattern = (tier.gbps, tier.stride, tier.fold, tier.group)
            found += (
                pattern,
                (0, tier.stride, tier.fold),
                (1, tier.gbps, tier.group, shape),
                (2, tier.gbps, tier.copies, shape),
            )
        else:
            below = patterns[tier.parent]
            pattern = (tier.pod_size, tier.planes, tier.plane_stride)
            up = (tier.uplinks * tier.gbps).bit_length()
            found += (
                (3, below, pattern),
                (4, below, tier.gbps, tier.uplinks),
                (5, index, tier.uplinks % tier.switches == 0, tier.switches.bit_length()),
                (6, index, up, shape),
                (7, tier.gbps, tier.uplinks, tier.switches, tier.planes),
            )
        patterns.append(pattern)
        for d in tier.dimensions:
            found += (
                (8, pattern, d.kind, d.size, d.stride),
                (9, d.kind, d.gbps, d.links),
                (10, index, d.kind, d.size, d.stride),
            )
    for b in genome.bundles:
        found += (
            (11, b.pod_size, b.planes, b.plane_stride, b.upper_plane_stride),
            (12, patterns[b.lower], b.gbps, b.uplinks),
            (13, b.lower, b.upper, shape),
        )
    found += (shape, tuple(patterns))
    return found


class Surrogate:
    """One weight for each feature, moved a little toward each reward."""

    def __init__(self, rate: float) -> None:
        self._weights: dict[Hashable, float] = {}
        self._rate = rate

    def guess(self, found: list[Hashable]) -> float:
        get = self._weights.get
        return sum([get(feature, 0.0) for feature in found])

    def learn(self, found: list[Hashable], reward: float) -> None:
        change = self._rate * (reward - self.guess(found)) / len(found)
        weights = self._weights
        for feature in found:
            weights[feature] = weights.get(feature, 0.0) + change
