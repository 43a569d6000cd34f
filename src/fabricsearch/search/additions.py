"""These moves add a part whole, at a size that can help.

Such a part often does harm until it is large enough, so steps from the smallest never get there.
Its sizes follow from the ports, and from the runs of ranks that the jobs' groups take.
"""

from collections.abc import Iterator
from functools import cached_property
from itertools import islice, permutations, product

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.campaign.workload import Workload
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.shape import attached_size, ceil_div
from fabricsearch.fabric.space.values import divisors
from fabricsearch.search.edits import attached_count, side_by_side
from fabricsearch.search.redesigns import Redesigns
from fabricsearch.search.steps import with_dimensions
from fabricsearch.search.tops import Base, spines, times

_PEER_SHARE = 0.6
"""A neighbour's links have this share of a leaf's other bandwidth, where no spare ports decide."""
_KEPT_SHARES = (1, 0.75, 0.4)
"""A leaf keeps these shares of its other links, as its neighbours take some of their traffic."""
_MOST_NEIGHBOURS = 8


class Additions(Redesigns):
    """Most take one network, and `Moves` also makes them in each of several."""

    @cached_property
    def _group_spans(self) -> list[int]:
        return group_spans(self._space.campaign)

    def _thick_sides(self, network: Genome) -> Iterator[Genome]:
        """A few neighbouring leaves are joined by as many links as their traffic needs.

        Shortest paths send all that traffic over such links, so one alone is far worse than none.
        """
        if attached_count(network) > 1 or not (old := self._base(network, 0)):
            return
        for kept in self._some(_KEPT_SHARES):
            wish = network if kept == 1 else self._with_links_times(network, kept)
            for side in self._some(self._sides_for(wish, old)):
                yield with_dimensions(wish, 0, len(wish.tiers[0].dimensions), side)

    def _sides_for(self, network: Genome, base: Base) -> Iterator[Dimension]:
        """Size them by the least switch's spare ports, or in proportion to the other links."""
        leaves, planes = base.leaves, self._planes(base.leaves)
        span = leaves.group // leaves.fold * leaves.stride
        sizes = {2, 3, *(ceil_div(each, span) for each in self._group_spans)}
        sizes = {size for size in sizes if 1 < size <= _MOST_NEIGHBOURS}
        shapes = [Dimension("mesh", 0, size, planes) for size in sorted(sizes) if size <= 4]
        shapes += [Dimension("ring", 0, size, planes) for size in sorted({4, *sizes}) if size >= 4]
        shapes += [Dimension("mesh", 0, 2, planes // 2)] * (planes % 2 == 0)
        for gbps in sorted({leaves.gbps, base.gbps}):
            spares = [
                (self._gpu_room(network, 0, m) - leaves.group) * m[gbps] // m[leaves.gbps]
                for m in self._space.regular.models
                if gbps in m and leaves.gbps in m
            ]
            spare = min([count for count in spares if count >= 0], default=0)
            needed = times(base.links, _PEER_SHARE * base.gbps / gbps)
            for shape in shapes:
                peers = shape.size - 1 if shape.kind == "mesh" else 2
                for links in sorted({needed, min(spare // peers, 3 * needed)} - {0, 1}):
                    yield replace(shape, gbps=gbps, links=links)

    def _thin_cores(self, network: Genome) -> Iterator[Genome]:
        """Above two tiers, a few links join the spines of two rails, or those of all."""
        match network.tiers:
            case (Attached() as leaves, Upper() as top) if not (top.pod_size or network.bundles):
                speeds, spans = {leaves.gbps, top.gbps}, {2 * leaves.copies, top.planes}
                for joined, gbps in product(sorted(spans), sorted(speeds)):
                    if joined > 1 and top.planes % joined == 0:
                        for core in self._cores(top, joined, gbps):
                            yield Genome((leaves, top, core))

    def _cores(self, top: Upper, joined: int, gbps: int) -> Iterator[Upper]:
        """A core serves so many planes, and as many of each one's spines as it can or only one."""
        radix, sets = max(self._radixes(gbps), default=1), top.planes // joined
        for up in 1, 2, 4:
            for parts in divisors(top.switches):
                if (cores := ceil_div(joined * top.switches // parts * up, radix)) <= up:
                    yield Upper(1, gbps, up, cores, 0, sets * parts, joined)
                    break
        yield Upper(1, gbps, 1, 1, 0, sets * top.switches, joined)

    def _slower_twins(self, network: Genome) -> Iterator[Genome]:
        """Its ports run slower, and there are as many or have as much bandwidth, on as full leaves.

        Such a network often pays only with a core, which carries a failed leaf's traffic.
        """
        if not (base := self._base(network, 0)):
            return
        old, ways = base.leaves, self._space.regular.ways(1)
        for gbps in sorted({gbps for ((gbps, _),) in ways if gbps < old.gbps})[-1:]:
            for more in 1, old.gbps // gbps:
                group = old.group * (old.gbps // gbps)
                leaves = replace(old, gbps=gbps, copies=more * old.copies, group=group)
                planes = more * base.planes
                members = ceil_div(attached_size(leaves, self._space.gpus), planes)
                other = base._replace(leaves=leaves, planes=planes, members=members)
                for _, tiers in islice(spines(other), 2):
                    yield (plain := Genome(tiers))
                    yield from islice(self._thin_cores(plain), 2)

    def _round_networks(self, genome: Genome) -> Iterator[Genome]:
        """Add a port or two, on leaves that have no links and that end where jobs' groups do."""
        old, space = genome.tiers[0], self._space
        if attached_count(genome) > 1 or not isinstance(old, Attached) or not space.may_cross:
            return
        for stride in sorted({old.stride, space.server}):
            runs = [divisors(ceil_div(span, stride)) for span in (*self._group_spans, space.gpus)]
            fitting = product(runs, self._radixes(old.gbps))
            groups = {max(n for n in counts if n <= radix) for counts, radix in fitting}
            for group, copies in product(sorted(groups - {1}), (1, 2)):
                yield side_by_side(genome.tiers, (Attached(old.gbps, group, copies, stride),))

    def _shifted_ports(self, genome: Genome) -> Iterator[Genome]:
        """One of a GPU's ports goes from one network to another."""
        leaves = [tier for tier in genome.tiers if isinstance(tier, Attached)]
        for giver, taker in permutations(range(len(leaves)), 2):
            if (old := leaves[giver]).copies > 1:
                new, tiers = leaves[taker], list(leaves)
                tiers[giver] = replace(old, copies=old.copies - 1)
                tiers[taker] = replace(new, copies=new.copies + max(1, old.gbps // new.gbps))
                yield self._with_all_leaves(genome, tiers)


def group_spans(campaign: Campaign) -> list[int]:
    """List the runs of ranks that hold an expert group, a sequence, a stage or a pipeline."""
    spans = set()
    for job in jobs_of(campaign):
        for layout in job.layouts if isinstance(job, Workload) else ():
            inner = layout.pp if layout.stages_side_by_side else 1
            tensor = layout.tp * layout.cp
            spans |= {layout.etp * layout.ep * inner * (layout.ep > 1), tensor, tensor * inner}
            spans.add(tensor * layout.dp * inner)
    return sorted(span for span in spans if span > campaign.cluster.gpus_per_server)
