"""Describe a wiring in plain words."""

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.graph import Integers
from fabricsearch.prose import text
from fabricsearch.report.anatomy import Anatomy, Arcs, Tier, groups

_Floats = NDArray[np.float64]


def describe(anatomy: Anatomy) -> list[str]:
    """The GPUs' ports, the planes and pods, and then each tier of switches."""
    tiers = [_tier(anatomy, tier) for tier in anatomy.tiers[1:]]
    return [*filter(None, [_gpus(anatomy), _planes(anatomy), _pods(anatomy)]), *tiers]


def _gpus(anatomy: Anatomy) -> str:
    gpus = anatomy.tiers[0].nodes
    arcs = anatomy.arcs.where(anatomy.arcs.source < anatomy.gpus)
    switches = text.count(len(anatomy.tier) - anatomy.gpus, "switch")
    sentence = f"Each GPU has {_ports(arcs, gpus)} into a fabric of {switches}."
    if uncabled := anatomy.gpus - len(np.unique(arcs.source)):
        sentence += f" No NIC or cable is priced for {text.count(uncabled, 'GPU')} with no cable."
    return sentence


def _planes(anatomy: Anatomy) -> str:
    planes = int(anatomy.plane.max()) + 1
    if planes == 1:
        return ""
    if planes == len(anatomy.tier) - anatomy.gpus:
        return "No switch is linked to another."
    arcs = anatomy.arcs.where(anatomy.arcs.source < anatomy.gpus)
    pairs = np.unique(arcs.source * planes + anatomy.plane[arcs.target])
    reached = np.bincount(pairs // planes, minlength=anatomy.gpus)
    reach = "every plane" if reached.min() == planes else f"{_span(reached)} of them"
    contents = _contents(anatomy, anatomy.plane)
    return f"They form {planes:,} separate planes of {contents}. Each GPU is on {reach}."


def _pods(anatomy: Anatomy) -> str:
    pods, top = int(anatomy.pod.max()) + 1, anatomy.tiers[-1]
    if top.level < 3 or pods <= anatomy.plane.max() + 1:
        return ""
    return f"Below the {top.plural} are {pods:,} pods of {_contents(anatomy, anatomy.pod)}."


def _contents(anatomy: Anatomy, group: Integers) -> str:
    """What one plane or one pod holds."""
    return text.listed(
        [
            _amount(np.bincount(group[tier.nodes], minlength=group.max() + 1), tier)
            for tier in anatomy.tiers
            if group[tier.nodes[0]] >= 0
        ]
    )


def _tier(anatomy: Anatomy, tier: Tier) -> str:
    arcs = anatomy.arcs.where(np.isin(anatomy.arcs.source, tier.nodes))
    phrases, meshes = [], ""
    down_gbps, up_gbps, side_gbps = np.zeros((3, len(tier.nodes)))
    for index in np.unique(anatomy.tier[arcs.target]).tolist():
        other = anatomy.tiers[index]
        toward = arcs.where(anatomy.tier[arcs.target] == index)
        pairs = np.unique(toward.source * len(anatomy.tier) + toward.target)
        numbers = _each(pairs // len(anatomy.tier), tier.nodes)
        neighbours = _amount(numbers, other, "other " if other is tier else "")
        meshes += _meshes(anatomy, tier, numbers) if other is tier else ""
        pattern = f" ({_pattern(anatomy, toward)})" if index == 0 else ""
        phrases.append(f"{_ports(toward, tier.nodes)} to {neighbours}{pattern}")
        gbps = np.bincount(toward.source, toward.gbps * toward.links, len(anatomy.tier))[tier.nodes]
        if other.level < tier.level:
            down_gbps += gbps
        elif other.level > tier.level:
            up_gbps += gbps
        else:
            side_gbps += gbps
    subject = text.count(len(tier.nodes), tier.noun, tier.plural)
    each = ", each with" if len(tier.nodes) > 1 else ", with"
    return f"{subject}{each} {text.listed(phrases)}.{_taper(down_gbps, up_gbps, side_gbps)}{meshes}"


def _meshes(anatomy: Anatomy, tier: Tier, peers: Integers) -> str:
    """What the links within a tier form. `peers` counts each switch's neighbours in it."""
    group = groups(anatomy.arcs, anatomy.tier == anatomy.tier[tier.nodes[0]])[tier.nodes]
    sizes = np.bincount(group)
    if (peers == sizes[group] - 1).all():
        shape = "full mesh"
    else:
        shape = "ring" if (peers == 2).all() else "partial mesh"
    return f" The links among them form {text.count(len(sizes), shape)} of {_span(sizes)}."


def _taper(down_gbps: _Floats, up_gbps: _Floats, side_gbps: _Floats) -> str:
    """Switch by switch, since spare uplinks on one carry none of another's traffic."""
    if not up_gbps.any() or not down_gbps.any():
        return ""
    linked = up_gbps > 0
    taper, unlinked = _oversubscribed(down_gbps[linked] / up_gbps[linked]), int((~linked).sum())
    if side_gbps[linked].any():
        in_all = _oversubscribed(down_gbps[linked] / (up_gbps + side_gbps)[linked])
        taper += f" upward, and {in_all} counting the links among them" * (in_all != taper)
    subject = f"Links upward are missing on {unlinked:,}. The rest are" if unlinked else "They are"
    return f" {subject} {taper}."


def _oversubscribed(ratios: _Floats) -> str:
    most = f"{ratios.max():,.3g}"
    taper = f"oversubscribed {'' if f'{ratios.min():,.3g}' == most else 'by up to '}{most}:1"
    return taper if ratios.max() > 1 else "not oversubscribed"


def _pattern(anatomy: Anatomy, to_gpus: Arcs) -> str:
    """How the fullest leaf's GPUs lie among the servers."""
    gpus = np.unique(to_gpus.leaving(int(np.bincount(to_gpus.source).argmax())).target)
    servers, taken = np.unique(gpus // anatomy.gpus_per_server, return_counts=True)
    spread = "" if servers[-1] - servers[0] < len(servers) else ", not side by side"
    if taken.min() == anatomy.gpus_per_server:
        return text.count(len(servers), "whole server") + spread
    if len(servers) == 1:
        return "all in one server"
    if len(np.unique(gpus % anatomy.gpus_per_server)) == 1:
        return f"a rail: the same GPU of {len(servers):,} servers{spread}"
    return f"{_span(taken)} in each of {len(servers):,} servers{spread}"


def _ports(arcs: Arcs, nodes: Integers) -> str:
    """Describe the ports that each of the nodes has, as in `2 x 400G`."""
    by_speed = ((gbps, arcs.where(arcs.gbps == gbps)) for gbps in np.unique(arcs.gbps).tolist())
    return " + ".join(
        f"{_span(_each(np.repeat(own.source, own.links), nodes))} x {gbps}G"
        for gbps, own in by_speed
    )


def _each(mentions: Integers, nodes: Integers) -> Integers:
    """How often each of the nodes is mentioned."""
    return np.bincount(mentions, minlength=nodes.max() + 1)[nodes]


def _amount(numbers: Integers, tier: Tier, adjective: str = "") -> str:
    return f"{_span(numbers)} {adjective}{tier.noun if numbers.max() == 1 else tier.plural}"


def _span(numbers: Integers) -> str:
    least, most = int(numbers.min()), int(numbers.max())
    return f"{most:,}" if least == most else f"{least:,}-{most:,}" if least else f"up to {most:,}"
