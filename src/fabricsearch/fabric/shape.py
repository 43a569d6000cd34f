"""The sizes that a genome implies, by arithmetic alone, and the checks on its genes."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise

from msgspec.structs import asdict

from fabricsearch.campaign.site import MAX_HALLS
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper

MAX_TIERS = 8
MAX_BUNDLES = 8
MAX_DIMENSIONS = 4
MAX_GPU_PORTS = 8
MAX_GENE = 1_000_000
MAX_SWITCHES = 65_536
MAX_LINKS = 4_194_304

_MAY_BE_ZERO = {"parent", "lower", "upper", "pod_size"}


def ceil_div(dividend: int, divisor: int) -> int:
    """The quotient, rounded up."""
    return -(-dividend // divisor)


def stretches(restarts: tuple[int, ...], size: int) -> list[range]:
    """So many GPUs or switches, cut at each restart among them."""
    return [range(*ends) for ends in pairwise((0, *(at for at in restarts if at < size), size))]


def fold_period(tier: Attached, gpus: int) -> int:
    """The number of ranks after which an attached tier's pattern starts again."""
    return ceil_div(gpus, tier.fold * tier.stride) * tier.stride


def attached_size(tier: Attached, gpus: int) -> int:
    """Switches in an attached tier. Every one of them has a GPU."""
    period, size = min(gpus, fold_period(tier, gpus)), 0
    for ranks in map(len, stretches(tier.restarts, period)) if tier.restarts else (period,):
        full_blocks, rest = divmod(ranks, tier.group // tier.fold * tier.stride)
        size += (full_blocks * tier.stride + min(rest, tier.stride)) * tier.copies
    return size


def pod_count(pod_size: int, lower_size: int, restarts: tuple[int, ...] = ()) -> int:
    """Pods in a tier of `lower_size` switches."""
    if restarts:
        return sum(pod_count(pod_size, len(each)) for each in stretches(restarts, lower_size))
    return ceil_div(lower_size, pod_size or lower_size)


def upper_size(tier: Upper, parent_size: int) -> int:
    """Switches in an upper tier. A partly filled pod has as many as a full one."""
    return pod_count(tier.pod_size, parent_size, tier.restarts) * tier.planes * tier.switches


def pod_restarts(pod_size: int, lower_size: int, hall_starts: tuple[int, ...]) -> tuple[int, ...]:
    """Pods that fit in some hall begin again with each, unless they would do so anyway."""
    if not (pod_size and any(start % pod_size for start in hall_starts)):
        return ()
    return hall_starts * (pod_size <= max(map(len, stretches(hall_starts, lower_size))))


def tier_sizes(tiers: Sequence[Attached | Upper], gpus: int) -> list[int]:
    """Switches in each tier, counting any that end up with no link."""
    sizes: list[int] = []
    for tier in tiers:
        if isinstance(tier, Attached):
            sizes.append(attached_size(tier, gpus))
        else:
            sizes.append(upper_size(tier, sizes[tier.parent]))
    return sizes


def tier_depths(genome: Genome) -> list[int]:
    """Each tier's height above the GPUs, along its parents."""
    depths: list[int] = []
    for tier in genome.tiers:
        depths.append(1 if isinstance(tier, Attached) else depths[tier.parent] + 1)
    return depths


def dimension_ports(dimension: Dimension, tier_size: int) -> int:
    """The most ports that a dimension takes on one switch."""
    members = ceil_div(tier_size, dimension.stride)
    if dimension.kind == "global":
        return dimension.links if members > dimension.size else 0
    others = min(dimension.size, members) - 1
    return dimension.links * (others if dimension.kind == "mesh" else min(others, 2))


def check_genome(genome: Genome, gpus: int) -> None:
    """Refuse a genome whose genes have no meaning, or that is too large to build."""
    if not 1 <= len(genome.tiers) <= MAX_TIERS or len(genome.bundles) > MAX_BUNDLES:
        raise _refusal("genome", f"give 1 to {MAX_TIERS} tiers and at most {MAX_BUNDLES} bundles")
    for index, tier in enumerate(genome.tiers):
        _check_tier(tier, index)
    for index, bundle in enumerate(genome.bundles):
        _check_genes(bundle, f"bundles[{index}]")
        if bundle.lower == bundle.upper or max(bundle.lower, bundle.upper) >= len(genome.tiers):
            raise _refusal(f"bundles[{index}]", "lower and upper must be two different tiers")
    sizes = tier_sizes(genome.tiers, gpus)
    check_size(sum(sizes), _most_links(genome, sizes, gpus))


def check_size(switches: int, links: int) -> None:
    """Refuse a wiring that is larger than any that can be scored."""
    if switches > MAX_SWITCHES or links > MAX_LINKS:
        raise Unbuildable(
            "size",
            f"the design has {switches:,} switches and {links:,} links; "
            f"the limits are {MAX_SWITCHES:,} and {MAX_LINKS:,}",
        )


@lru_cache(4096)
def _check_tier(tier: Attached | Upper, index: int) -> None:
    where = f"tiers[{index}]"
    _check_genes(tier, where)
    if isinstance(tier, Attached) and tier.group % tier.fold:
        raise _refusal(where, "fold must divide group")
    if isinstance(tier, Upper) and tier.parent >= index:
        raise _refusal(where, "parent must be the index of an earlier tier")
    if tier.restarts:
        _check_restarts(tier, f"{where}.restarts")
    if len(tier.dimensions) > MAX_DIMENSIONS:
        raise _refusal(where, f"give at most {MAX_DIMENSIONS} dimensions")
    for number, dimension in enumerate(tier.dimensions):
        _check_genes(dimension, f"{where}.dimensions[{number}]")


def _check_restarts(tier: Attached | Upper, where: str) -> None:
    is_rising = all(a < b for a, b in pairwise((0, *tier.restarts, MAX_GENE + 1)))
    if len(tier.restarts) >= MAX_HALLS or not is_rising:
        raise _refusal(where, f"give up to {MAX_HALLS - 1} rising numbers from 1 to {MAX_GENE:,}")
    if isinstance(tier, Attached) and tier.fold > 1:
        raise _refusal(where, "a tier with a fold can have none")


def _check_genes(part: Attached | Upper | Bundle | Dimension, where: str) -> None:
    for name, value in asdict(part).items():
        least = 0 if name in _MAY_BE_ZERO else 1
        if isinstance(value, int) and not least <= value <= MAX_GENE:
            raise _refusal(f"{where}.{name}", f"must be from {least} to {MAX_GENE:,}")


def _most_links(genome: Genome, sizes: list[int], gpus: int) -> int:
    links = sum(sizes[bundle.lower] * bundle.uplinks for bundle in genome.bundles)
    for tier, size in zip(genome.tiers, sizes, strict=True):
        links += (
            gpus * tier.copies if isinstance(tier, Attached) else sizes[tier.parent] * tier.uplinks
        )
        links += sum(size * dimension_ports(d, size) // 2 for d in tier.dimensions)
    return links


def _refusal(where: str, problem: str) -> Unbuildable:
    return Unbuildable("genome", f"design: {where}: {problem}")
