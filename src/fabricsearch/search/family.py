"""Name the structural family of a design."""

from collections import Counter

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.space.space import tier_depths


def family_of(design: Design) -> str:
    """A coarse description, such as `2x200G a GPU, rails, 2 tiers`."""
    if not isinstance(design, Genome):
        return "cable list"
    attached = [tier for tier in design.tiers if isinstance(tier, Attached)]
    ports: Counter[int] = Counter()
    for tier in attached:
        ports[tier.gbps] += tier.copies
    speeds = " + ".join(f"{count}x{gbps}G" for gbps, count in sorted(ports.items()))
    patterns = {"rails" if tier.stride > 1 else "top-of-rack" for tier in attached}
    parts = [f"{speeds} a GPU", " and ".join(sorted(patterns))]
    depth = max(tier_depths(design))
    parts.append("1 tier" if depth == 1 else f"{depth} tiers")
    if design.bundles or any(tier.dimensions for tier in design.tiers):
        parts.append("side links")
    return ", ".join(parts)
