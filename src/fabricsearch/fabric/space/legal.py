"""For each gene, the values that the catalogue and the genes before it leave legal."""

from collections.abc import Iterator
from functools import cache

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Catalogue, Ports, free_ports
from fabricsearch.fabric.shape import MAX_SWITCHES, ceil_div, tier_sizes
from fabricsearch.fabric.space.values import Values, between, counts, divisors
from fabricsearch.fabric.textbook import textbook_builds

_FEW_SWITCHES = 16


@cache
def with_ports(load: Ports, gbps: int, ports: int) -> Ports:
    """The load with more ports of one speed."""
    counts = dict(load)
    counts[gbps] = counts.get(gbps, 0) + ports
    return tuple(sorted(counts.items()))


def _pods_of(genome: Genome, gpus: int) -> Iterator[tuple[int, int, int]]:
    """The size and the unit of each tier that has another above it, and the size of its pods."""
    sizes = tier_sizes(genome.tiers, gpus)
    for tier in genome.tiers:
        if isinstance(tier, Upper):
            yield sizes[tier.parent], unit_of(genome.tiers[tier.parent]), tier.pod_size


def unit_of(tier: Attached | Upper) -> int:
    """The number of switches after which a tier's pattern moves to other GPUs."""
    return tier.stride * tier.copies if isinstance(tier, Attached) else tier.planes * tier.switches


class Legal:
    """Legal values under one campaign. Every answer is remembered, as few questions differ."""

    def __init__(self, campaign: Campaign) -> None:
        hardware, cluster = campaign.hardware, campaign.cluster
        self._catalogue = Catalogue(campaign)
        self.floor = self._catalogue.floor
        self._models = hardware.switches
        self._gpus = gpus = cluster.gpus
        cabled = hardware.link_speeds
        self.speeds = tuple(sorted(cabled & {s for model in self._models for s in model.ports}))
        self._most_nic_ports = campaign.limits.max_nics_per_gpu * max(
            n.ports for n in hardware.nics
        )
        doublings = [1 << power for power in range(gpus.bit_length())]
        self._folds = between(1, gpus, divisors(gpus), doublings)
        jobs = [job.gpus // job.copies for job in jobs_of(campaign)]
        self._spans = between(
            1,
            gpus,
            [cluster.gpus_per_server * times for times in doublings],
            *map(divisors, [gpus, *jobs]),
        )
        # With few GPUs or few ports, a textbook build may break the rules below. It stays legal.
        builds = [build.genome for build in textbook_builds(campaign)]
        leaves = [tier for build in builds for tier in build.tiers if isinstance(tier, Attached)]
        self._pods = {pods for build in builds for pods in _pods_of(build, gpus)}
        self._largest_build = max((sum(tier_sizes(b.tiers, gpus)) for b in builds), default=0)
        self._wide_strides = between(gpus // 2 + 1, gpus, (tier.stride for tier in leaves))
        self._lone = {(tier.gbps, tier.stride, tier.fold) for tier in leaves if tier.group == 1}
        for name in vars(Legal):
            if not name.startswith("_"):
                setattr(self, name, cache(getattr(self, name)))

    def free_ports(self, load: Ports, gbps: int) -> int:
        """How many more ports of this speed the roomiest switch has."""
        return max([free_ports(model, load, gbps) for model in self._models])

    def link_speeds(self, *loads: Ports) -> Values:
        """Speeds at which each of these switches has a port left."""
        return tuple(s for s in self.speeds if all(self.free_ports(load, s) for load in loads))

    def copies(self, gpu_load: Ports, gbps: int) -> Values:
        """Numbers of further ports that a GPU's NICs can have at this speed."""
        more = range(1, self._most_nic_ports + 1)
        return tuple(n for n in more if self._nics_fit(with_ports(gpu_load, gbps, n)))

    def _nics_fit(self, gpu_load: Ports) -> bool:
        try:
            return bool(self._catalogue.nics_for(gpu_load))
        except Unbuildable:
            return False

    def nics_cost(self, networks: tuple[tuple[int, int], ...]) -> float:
        """What NICs cost that give every GPU so many ports of each speed."""
        load: Ports = ()
        for gbps, ports in networks:
            load = with_ports(load, gbps, ports)
        return self._gpus * sum(nic.cost for nic in self._catalogue.nics_for(load)) / MONEY_UNITS

    def nic_speeds(self, gpu_load: Ports) -> Values:
        """Speeds at which a GPU can have another port."""
        return tuple(gbps for gbps in self.speeds if self.copies(gpu_load, gbps))

    def most_gpu_gbps(self) -> int:
        """The most bandwidth that one GPU can have."""
        return max(gbps * max(self.copies((), gbps)) for gbps in self.nic_speeds(()))

    def strides(self, earlier_spans: Values) -> Values:
        """Strides that fit the servers or the jobs, or that cross an earlier tier's groups."""
        strides = between(1, self._gpus // 2, self._spans, earlier_spans) + self._wide_strides
        return tuple(filter(self.floor.keeps_leaves, strides))

    def folds(self, gbps: int, stride: int) -> Values:
        """Folds that leave at least two runs of two in a period. Any other repeats a stride."""
        most = min(self.free_ports((), gbps) // 2, (self._gpus - 1) // (2 * stride))
        return between(1, max(1, most * self.floor.keeps_leaves(self._gpus)), self._folds)

    def runs(self, gbps: int, stride: int, fold: int) -> Values:
        """GPUs that a switch takes from each fold. It takes one only where a textbook's does."""
        whole = ceil_div(self.floor.leaf_span, stride * fold)
        most = min(self.free_ports((), gbps) // fold, whole - (fold > 1))
        return counts(1 if (gbps, stride, fold) in self._lone else 2, most)

    def pod_sizes(self, size: int, unit: int) -> Values:
        """Whole units, equal parts of one, or a textbook's. The last value is the whole tier."""
        whole = ceil_div(size, unit) * unit
        known = (pod for *tier, pod in self._pods if tier == [size, unit])
        return between(2, whole, divisors(unit), range(unit, whole + 1, unit), known)

    def planes(self, pod_size: int, width: int) -> Values:
        """Plane counts that leave two switches in a block, and repeat within `width` switches."""
        return between(1, max(1, min(width, pod_size // 2)), divisors(pod_size))

    def plane_strides(self, pod_size: int, planes: int, width: int) -> Values:
        """Strides that interleave the planes. Planes that don't interleave are pods."""
        if planes == 1:
            return (1,)
        most = min(width, pod_size // 2) // planes
        return between(1, most, divisors(pod_size // planes))

    def most_switches(self) -> int:
        """Half as many again as the largest four-tier Clos of the catalogue would have.

        Switches of one GPU come on top of that, and every textbook build has room.
        """
        gpu_ports = [
            (gbps, self._gpus * max(self.copies((), gbps))) for gbps in self.nic_speeds(())
        ]
        largest = max(
            ports // model.ports[gbps]
            for gbps, ports in gpu_ports
            for model in self._models
            if gbps in model.ports
        )
        room = _FEW_SWITCHES + 11 * largest + self._gpus * bool(self._lone)
        return min(MAX_SWITCHES, max(room, self._largest_build))

    def upper_switches(self, gbps: int, block: int, uplinks: int) -> Values:
        """Switches above a block: enough for its links, and so few that any two below share one.

        With more, healthy traffic would bounce down and up again, or the block would fall apart
        into planes.
        """
        links = block * uplinks
        return counts(ceil_div(links, self.free_ports((), gbps)), min(2 * uplinks - 1, links // 2))

    def dimension_strides(self, tier_size: int, unit: int) -> Values:
        """Distances between the members of a dimension."""
        return between(1, tier_size // 2, divisors(tier_size), divisors(unit))
