"""Recognise a wiring as a textbook build, and name its family."""

from collections import defaultdict
from contextlib import suppress

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.build import build_compact
from fabricsearch.fabric.canonical import Wiring, canonical_wiring
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.shape import tier_sizes
from fabricsearch.fabric.textbook import Build, textbook_builds


class KnownWirings:
    """Tells which textbook family a wiring is. It keys only builds that look the same, and once."""

    def __init__(self, campaign: Campaign) -> None:
        self._unbuilt: dict[tuple[int, ...], list[Build]] = defaultdict(list)
        self._unkeyed: dict[tuple[int, ...], list[Build]] = defaultdict(list)
        self._families: dict[str, str] = {}
        distinct: dict[Genome, Build] = {}
        for build in textbook_builds(campaign):
            distinct.setdefault(build.genome, build)
        for genome, build in distinct.items():
            self._unbuilt[_shape(genome, campaign.cluster.gpus)].append(build)
        self.builds = [(genome, build.family) for genome, build in distinct.items()]
        """Where these are equal, so is every wiring's family."""
        self._offer = campaign.offer_named()
        self._cluster, self._shapes = campaign.cluster, frozenset(self._unbuilt)

    def family_of_genome(self, genome: Genome, key: str, switches: int) -> str | None:
        """For a wiring that was keyed before. It is built only if a textbook one has its shape."""
        gpus, size = self._cluster.gpus, self._cluster.gpus_per_server
        _, *leaves_and_speeds = _shape(genome, gpus)  # It counts unused switches too.
        if (switches, *leaves_and_speeds) not in self._shapes:
            return None
        return self._family(key, build_compact(genome, gpus, size))

    def family_of(self, wiring: Wiring) -> str | None:
        """The first family that has this wiring, which must fit the campaign, among its builds."""
        return self._family(wiring.key, wiring.compact)

    def _family(self, key: str, compact: Compact) -> str | None:
        gpus, size, _, servers, _ = compact
        speeds = sorted(servers.gbps[: servers.first_row[1]].tolist())
        if (shape := (compact.switch_count, compact.leaves, *speeds)) not in self._shapes:
            return None
        for build in self._unbuilt.pop(shape, []):
            with suppress(Unbuildable):
                self._unkeyed[_outline(build_compact(build.genome, gpus, size))].append(build)
        for build in self._unkeyed.pop(_outline(compact), []):
            built = canonical_wiring(build_compact(build.genome, gpus, size), self._offer)
            self._families.setdefault(built.key, build.family)
        return self._families.get(key)


def _shape(genome: Genome, gpus: int) -> tuple[int, ...]:
    """Its switches, its leaves, and the speeds of a GPU's ports."""
    sizes = tier_sizes(genome.tiers, gpus)
    attached = [tier for tier in genome.tiers if isinstance(tier, Attached)]
    speeds = sorted(tier.gbps for tier in attached for _ in range(tier.copies))
    return sum(sizes), sum(sizes[: len(attached)]), *speeds


def _outline(compact: Compact) -> tuple[int, ...]:
    """Equal for equal wirings, and much quicker to find than a key."""
    _, _, tier, servers, switches = compact
    sums = (int(each.sum()) for each in (switches.links, switches.gbps, servers.gbps))
    return len(tier), len(servers.leaf), len(servers.place_leaf), len(switches.peer), *sums
