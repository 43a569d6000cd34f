"""The textbook builds that fit a campaign, and finding one by its name."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import groupby
from typing import NamedTuple

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate, assemble, check_fit
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.space.bounds import Bounds
from fabricsearch.fabric.textbook import FAMILIES, Build, textbook_builds
from fabricsearch.kernels.loops import expect_wirings

_NEEDS = {
    "multi-plane": "two or more ports a GPU",
    "hpn": "two ports a GPU, and a switch that also has ports of twice their speed",
    "zcube": "two ports a GPU, and a switch with twice as many ports as the square root of gpus",
    "bcube": "limits.gpu_forwarding: true, two ports a GPU, and a switch with as many ports as "
    "the square root of gpus",
}


class Baseline(NamedTuple):
    """A textbook build that fits its campaign."""

    family: str
    name: str
    candidate: Candidate


def baselines(campaign: Campaign) -> Iterator[Baseline]:
    """Every textbook wiring that fits, once."""
    keys, builds = set(), list(textbook_builds(campaign))
    expect_wirings(len(builds), campaign.cluster.gpus)
    for baseline in _fitting(builds, campaign):
        if baseline.candidate.wiring.key not in keys:
            keys.add(baseline.candidate.wiring.key)
            yield baseline


def families_that_fit(campaign: Campaign) -> list[str]:
    """The families that have a build within the catalogue and the limits."""
    expect_wirings(len(FAMILIES), campaign.cluster.gpus)
    catalogue = Catalogue(campaign)

    def fits(build: Build) -> bool:
        with suppress(Unbuildable):
            check_fit(build.genome, campaign, catalogue)
            return True
        return False

    return [f for f in FAMILIES if any(map(fits, _hopeful(_small_builds(f, campaign), campaign)))]


def small_baselines(family: str, campaign: Campaign) -> Iterator[Baseline]:
    """A family's builds that fit: the small ones first, and its variants last."""
    return _fitting(_small_builds(family, campaign), campaign)


def family_named(name: str) -> str | None:
    """The family with which a name such as `ZCube` or `hpn:51.2T:2x200G` begins."""
    family = name.partition(":")[0].strip().casefold()
    return family if family in FAMILIES else None


def named_baseline(name: str, campaign: Campaign) -> Baseline:
    """The build that FAMILY or FAMILY:SWITCH:NIC stands for.

    That is the cheapest non-blocking one at the most bandwidth a GPU that the family can have. If
    the limits leave only oversubscribed builds, a bare name means the least oversubscribed. It
    never means a variant.
    """
    if (family := family_named(name)) is None:
        raise InputError(f"{name[:100]!r} is not a textbook design: {', '.join(FAMILIES)}")
    builds = list(textbook_builds(campaign, family))
    if not builds:
        needs = _NEEDS.get(family, "a switch with enough ports at the speed of a NIC and a cable")
        raise Unbuildable("switch_ports", f"{family} does not fit this campaign: it needs {needs}")
    others: list[Build] = []
    if ":" in name:
        builds = _builds_named(name, builds)
    else:
        builds, others = ([b for b in builds if b.variant == odd] for odd in (False, True))
    builds.sort(key=_merit)
    for _, equals in groupby(builds, _merit):
        if fitting := list(_fitting(equals, campaign)):
            return min(fitting, key=lambda baseline: baseline.candidate.bill.cost)
    if other := next(_fitting(sorted(others, key=_merit), campaign), None):
        raise InputError(f"No plain {family} fits this campaign. Name a variant: {other.name}")
    try:
        return Baseline(family, name, assemble([*builds, *others][0].genome, campaign))
    except Unbuildable as error:
        raise Unbuildable(error.limit, f"{name} does not fit this campaign: {error}") from None


def _small_builds(family: str, campaign: Campaign) -> list[Build]:
    return sorted(textbook_builds(campaign, family), key=_thrift)


def _fitting(builds: Iterable[Build], campaign: Campaign) -> Iterator[Baseline]:
    catalogue = Catalogue(campaign)
    for build in _hopeful(builds, campaign):
        try:
            yield Baseline(build.family, build.name, assemble(build.genome, campaign, catalogue))
        except Unbuildable:
            continue


def _hopeful(builds: Iterable[Build], campaign: Campaign) -> Iterator[Build]:
    """Each genome once, but for those that arithmetic alone shows not to fit."""
    tried: set[Genome] = set()
    bounds = Bounds(campaign)
    for build in builds:
        if campaign.limits.survive_any_switch and _dies_with_a_leaf(build.genome, campaign.cluster):
            continue
        if build.genome not in tried and not bounds.broken_limit(build.genome.tiers):
            tried.add(build.genome)
            yield build


def _dies_with_a_leaf(genome: Genome, cluster: Cluster) -> bool:
    """Whether the first server is sure to be lost with the only leaf of its first GPU."""
    leaves, *others = (tier for tier in genome.tiers if isinstance(tier, Attached))
    if others or leaves.copies > 1 or cluster.gpus == cluster.gpus_per_server:
        return False
    has_the_server = leaves.stride == leaves.fold == 1 and leaves.group >= cluster.gpus_per_server
    return has_the_server or cluster.nic_failover == "port"


def _builds_named(name: str, builds: list[Build]) -> list[Build]:
    exact = [build for build in builds if name in (build.name, build.full_name)]
    loose = name.strip().casefold()
    alike = [b for b in builds if loose in (b.name.casefold(), b.full_name.casefold())]
    if not exact and len(spellings := dict.fromkeys(build.name for build in alike)) > 1:
        raise InputError(f"{name[:100]!r} may be {' or '.join(map(repr, spellings))}")
    if named := exact or alike:
        return named
    names = list(dict.fromkeys(build.name for build in builds))
    raise InputError(
        f"{name[:100]!r} is not a build that this catalogue has; give FAMILY:SWITCH:NIC, such as "
        + ", ".join(map(repr, names[:8]))
    )


def _merit(build: Build) -> tuple[int, int]:
    return build.oversubscription, -build.gpu_gbps


def _thrift(build: Build) -> tuple[bool, int, int, int]:
    """Small builds first: they are quickest to assemble, and likeliest to be within the limits."""
    return build.variant, len(build.genome.tiers), build.gpu_gbps, -build.oversubscription
