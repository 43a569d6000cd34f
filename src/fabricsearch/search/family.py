"""Name the structural family of a design."""

from collections import Counter
from functools import cache

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.shape import tier_depths


def family_of(design: Design) -> str:
    """A coarse description, such as `2x200G a GPU, rails, 2 tiers`."""
    if not isinstance(design, Genome):
        return "cable list"
    attached = []
    depths = tier_depths(design)
    side_links = any(depths[each.lower] == depths[each.upper] for each in design.bundles)
    for tier in design.tiers:
        if isinstance(tier, Attached):
            attached.append((tier.gbps, tier.copies, tier.stride > 1))
        if tier.dimensions:
            side_links = True
    name = _name(tuple(attached), max(depths), side_links)
    return name + ", further uplinks" if design.bundles and not side_links else name


@cache
def _name(attached: tuple[tuple[int, int, bool], ...], depth: int, side_links: bool) -> str:
    ports: Counter[int] = Counter()
    for gbps, copies, _ in attached:
        ports[gbps] += copies
    speeds = " + ".join(f"{count}x{gbps}G" for gbps, count in sorted(ports.items()))
    patterns = sorted({"rails" if on_rails else "top-of-rack" for _, _, on_rails in attached})
    tiers = "1 tier" if depth == 1 else f"{depth} tiers"
    return f"{speeds} a GPU, {' and '.join(patterns)}, {tiers}" + ", side links" * side_links
