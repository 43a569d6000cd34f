"""The fabric of a measurement, in a campaign of its own."""

from collections import defaultdict
from pathlib import Path

import numpy as np

from fabricsearch.campaign.checks import check_cluster, check_workload
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.fields import Routing
from fabricsearch.campaign.hardware import MAX_GPUS, Hardware
from fabricsearch.campaign.measurement import Measurement
from fabricsearch.campaign.model import Campaign, Limits
from fabricsearch.campaign.parts import Cable
from fabricsearch.campaign.presets import PCIE5_GBPS
from fabricsearch.campaign.workload import Workload
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import family_named, named_baseline
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Graph, gpu_rows
from fabricsearch.fabric.shape import MAX_GPU_PORTS
from fabricsearch.importing.resolve import design_from_json, read_design, split_offer

_MOST_SPEEDS = 16
_USUAL_GBPS = {25, 50, 100, 200, 400, 800, 1600}


class Replica:
    """A `campaign` with one job, no offers, no site and no limits, and its `candidate`."""

    def __init__(
        self, planned: Campaign, given: Measurement, job: Workload, gpus: int, folder: Path | None
    ) -> None:
        """The fabric joins so many `gpus`, unless the measurement says otherwise."""
        name, offer = split_offer(given.design, planned)
        if (gpus := given.design_gpus or max(2, gpus)) > MAX_GPUS:
            raise InputError(f"its servers have {gpus:,} GPUs, and the limit is {MAX_GPUS:,}")
        claims = next((each.of_the_cluster for each in planned.offers if each.name == offer), {})
        self.claimed_efficiency: float | None = claims.get("link_efficiency")
        """That of the measured offer, if it states its own."""
        kept = planned.limits.model_dump(include={"max_nics_per_gpu", "gpu_forwarding"})
        self.campaign = planned.varied(
            cluster={"gpus": gpus, "phases": None, "scattered_share": 0, "drained_share": 0}
            | claims,
            site=None,
            offers=None,
            workloads=[job],
            routing=given.routing or _routing(planned, offer),
            limits=Limits(max_tiers=4, lossless_classes=0, **kept),
        )
        cluster, [workload] = self.campaign.cluster, self.campaign.workloads
        if problems := [*check_cluster(cluster), *check_workload(0, workload, cluster)]:
            raise InputError(*(f"in this run, {path[-1]}: {text}" for path, text in problems))
        quoted = planned.for_offer(offer) if offer else planned
        if family_named(name):
            self._build(name, quoted)
        else:
            self._read(name if "\n" in name else file_in(folder, name), quoted, given)
        self.name += f" under {self.campaign.routing}"

    def _build(self, name: str, quoted: Campaign) -> None:
        if any(offer.hardware != Hardware() for offer in quoted.offers):
            quoted = quoted.for_offer()
        self.campaign = campaign = self.campaign.varied(hardware=quoted.hardware)
        build = named_baseline(name, campaign)
        self.name, self.candidate = build.name, build.candidate
        nics = {(nic.ports, nic.gbps) for nic in campaign.hardware.nics}
        # The radix of a non-blocking build matters only where hashed flows collide.
        switches = campaign.hardware.switches if campaign.routing == "ecmp" else ()
        radices = {each.ports[gbps] for each in switches for _, gbps in nics if gbps in each.ports}
        choices = {"NICs": len(nics) * campaign.limits.max_nics_per_gpu, "switches": len(radices)}
        parts = " and ".join(kind for kind, count in choices.items() if count > 1)
        if parts and ":" not in name:
            raise InputError(
                f"{name} can be built with different {parts}; name the build that was measured, "
                f"as FAMILY:SWITCH:NIC, such as {build.name}"
            )
        graph, (ports, _) = build.candidate.wiring.graph, max(nics)
        used = int(graph.links[: gpu_rows(graph)].sum()) // campaign.cluster.gpus
        if used < ports and ":" not in name:
            raise InputError(
                f"{name} cables {used} of the NIC's {ports} ports; name it {build.name} if that "
                "was measured, or else give multi-plane or a cable list"
            )

    def _read(self, cables: str | Path, quoted: Campaign, given: Measurement) -> None:
        limits = {"max_nics_per_gpu": MAX_GPU_PORTS}
        self.campaign = campaign = self.campaign.varied(hardware=_any_parts(quoted), limits=limits)
        try:
            if isinstance(cables, Path):
                design = read_design(str(cables), campaign)
            else:
                design = design_from_json(cables, campaign)
            self.name, self.candidate = "its cable list", assemble(design, campaign)
        except Unbuildable as error:
            size = (
                f"its design was read as a fabric of {campaign.cluster.gpus:,} GPUs, those of the "
                "run's servers; if it joins others, state design_gpus"
            )
            raise InputError(*error.problems, *[size] * (not given.design_gpus)) from None
        _check_host_link(self.candidate.wiring.graph, quoted)


def _routing(planned: Campaign, offer: str) -> Routing:
    """That of a measurement which states none. A bid does not route a fabric that is there."""
    if offer:
        return planned.for_offer(offer).routing
    differs = any(each.routing not in (None, planned.routing) for each in planned.offers)
    if differs and "routing" not in planned.model_fields_set:
        raise InputError("state its routing (ecmp or spray), since only offers state theirs")
    return planned.routing


def _check_host_link(graph: Graph, quoted: Campaign) -> None:
    """The default follows the NICs on offer, which says nothing of a GPU that has more."""
    if "host_gbps" in quoted.cluster.model_fields_set:
        return
    rows = slice(gpu_rows(graph))
    total = int(np.bincount(graph.a[rows], graph.gbps[rows] * graph.links[rows]).max())
    least = min(own.cluster.host_gbps for own in quoted.by_offer().values())
    if total > max(least, min(graph.gbps[rows].max(), PCIE5_GBPS)):
        raise InputError(
            f"a GPU of its design has links of {total:,} Gbps, which its host link may not have "
            "filled; state cluster.gpu, or cluster.host_gbps"
        )


def _any_parts(quoted: Campaign) -> Hardware:
    """A fabric that is there already need not be made of what is now on offer.

    Its list may name cables that are, and a name that has one speed in all offers gives that speed.
    """
    quotes, speeds_of = [own.hardware for own in quoted.by_offer().values()], defaultdict(set)
    speeds = sorted(_USUAL_GBPS.union(*(each.link_speeds for each in quotes)))[-_MOST_SPEEDS:]
    for cable in (cable for each in quotes for cable in each.cables):
        speeds_of[cable.name].add(cable.gbps)
    named = {f"{gbps}G": gbps for gbps in speeds}
    nics = [{"name": name, "gbps": gbps, "price": 0, "ports": 1} for name, gbps in named.items()]
    named |= {name: min(own) for name, own in sorted(speeds_of.items()) if len(own) == 1}
    cables = (Cable(name=name, gbps=gbps, price=0, max_m=100_000) for name, gbps in named.items())
    switch = {"name": "switch", "price": 0, "ports": dict.fromkeys(speeds, 4096)}
    devices = Hardware.model_validate({"switches": [switch], "nics": nics})
    return devices.with_derived(cables=tuple(cables))


def file_in(folder: Path | None, name: str) -> Path:
    """A file that a measurement names. A server has no folder."""
    if folder is None:
        raise InputError(
            f"a server opens no files, such as {name[:100]!r}; use `fabricsearch submit`, or put "
            "the file's text here"
        )
    return folder / name
