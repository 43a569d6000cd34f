"""Our genome as a vector of integers, for optimisers that know nothing of its structure."""

from itertools import combinations

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.space.space import DIMENSION_KINDS, Space

_ATTACHED, _UPPERS, _DIMENSIONS, _BUNDLES = 3, 3, 2, 2
_STEPS = 8
"""Steps an octave, for genes that count ports. The others go by whole octaves."""


class FlatEncoding:
    """Decodes a vector to a wish, which the production space snaps to a legal genome."""

    def __init__(self, space: Space, most_ports: int) -> None:
        self._space = space
        octaves = space.gpus.bit_length() - 1
        speed, ports = (0, len(space.speeds) - 1), (0, _STEPS * (most_ports.bit_length() - 1))
        links = [speed, ports, (1, octaves), (-4, 6), (-2, 4)]
        self._parts = [
            *[[(0, 1), speed, (0, 2), ports, (0, octaves - 1), (-4, 4)]] * _ATTACHED,
            *[[(0, 1), (0, 2), ports, *links]] * _UPPERS,
            *[[(-2, 1), (0, 3), (0, 2), speed, ports, (-2, 6), (0, 4 * _STEPS)]] * _DIMENSIONS,
            *[[(-1, 1), (0, 5), (-2, 4), *links]] * _BUNDLES,
        ]
        self.bounds = [bound for part in self._parts for bound in part]

    def decode(self, vector: list[int]) -> Genome | None:
        """The legal genome that a vector stands for. Each part's first gene turns it on."""
        genes = iter(vector)
        parts = iter([[next(genes) for _ in part] for part in self._parts])
        speeds = self._space.speeds
        tiers: list[Attached | Upper] = []
        for _ in range(_ATTACHED):
            on, speed, copies, group, stride, fold = next(parts)
            wish = Attached(speeds[speed], _count(group), 1 << copies, 1 << stride, _power(fold))
            if not tiers or (on and self._space.allows(Genome((*tiers, wish)))):
                tiers.append(wish)
        for _ in range(_UPPERS):
            on, back, switches, speed, uplinks, *cut = next(parts)
            parent = max(0, len(tiers) - 1 - back)
            upper = Upper(
                parent, speeds[speed], _count(uplinks), _count(switches), *map(_power, cut)
            )
            if on and self._space.allows(Genome((*tiers, upper))):
                tiers.append(upper)
        for _ in range(_DIMENSIONS):
            on, index, kind, speed, size, stride, links = next(parts)
            tier = tiers[index % len(tiers)]
            added = Dimension(
                DIMENSION_KINDS[kind], speeds[speed], _count(size), _power(stride), _count(links)
            )
            if on > 0:
                tiers[index % len(tiers)] = replace(tier, dimensions=(*tier.dimensions, added))
        pairs = list(combinations(range(len(tiers)), 2))
        bundles = [
            Bundle(*pairs[pair % len(pairs)], speeds[speed], _count(up), *map(_power, [*cut, far]))
            for on, pair, far, speed, up, *cut in parts
            if on > 0 and pairs
        ]
        return self._space.snap(Genome(tuple(tiers), tuple(bundles)))


def _count(steps: int) -> int:
    return round(2 ** (steps / _STEPS))


def _power(octaves: int) -> int:
    return 1 << max(0, octaves)
