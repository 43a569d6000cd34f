"""The speeds that a file leaves out."""

from collections import Counter, defaultdict
from itertools import islice, product

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.cable_list import Link, some
from fabricsearch.fabric.cable_rows import refusal
from fabricsearch.fabric.cable_speeds import gbps_of
from fabricsearch.fabric.catalogue import Catalogue
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Graph, node_tiers
from fabricsearch.importing.mapping import Mapping, question

UNSTATED = 999_999
"""A link's speed until it is known."""

_MOST_READINGS = 4096

_Needs = frozenset[tuple[int, int]]
"""A device's links, counted by speed. An unstated speed at level n counts as -1 - n."""


def speeds_of(
    links: list[Link], graph: Graph, campaign: Campaign, mapping: Mapping, notes: list[str]
) -> list[int]:
    """Each link's speed. Unstated ones are equal within a level: the tier of their lower end."""
    if all(link.gbps != UNSTATED for link in links):
        return [link.gbps for link in links]
    tiers = np.maximum(node_tiers(graph), 0).tolist()
    speeds = [
        link.gbps if link.gbps != UNSTATED else -1 - min(tiers[link.a], tiers[link.b])
        for link in links
    ]
    levels = sorted({-1 - speed for speed in speeds if speed < 0})
    if mapping.gbps:
        chosen = {at: gbps_of(mapping.gbps[min(at, len(mapping.gbps) - 1)]) for at in levels}
    else:
        needs: dict[int, Counter[int]] = defaultdict(Counter)
        for link, speed in zip(links, speeds, strict=True):
            needs[link.a][speed] += link.quantity
            needs[link.b][speed] += link.quantity
        kinds = {(node < graph.gpus, frozenset(each.items())) for node, each in needs.items()}
        chosen = _only_fit(levels, sorted(kinds, key=str), Catalogue(campaign))
    why = "by the mapping" if mapping.gbps else "since no other speeds fit the catalogue"
    notes.append(f"Speeds that the file lacks: {_said(chosen)}, {why}.")
    return [speed if speed > 0 else chosen[-1 - speed] for speed in speeds]


def _only_fit(
    levels: list[int], kinds: list[tuple[bool, _Needs]], catalogue: Catalogue
) -> dict[int, int]:
    offered = sorted(catalogue.cables, reverse=True)
    readings = (
        dict(zip(levels, each, strict=True)) for each in product(offered, repeat=len(levels))
    )
    fitting = (each for each in islice(readings, _MOST_READINGS) if _fits(each, kinds, catalogue))
    fits = list(islice(fitting, 3))
    tried_all = len(offered) ** len(levels) <= _MOST_READINGS
    if len(fits) == 1 and tried_all:
        return fits[0]
    if not fits and tried_all:
        raise refusal(
            "it lacks speeds, and at none do its devices' ports fit the catalogue's NICs and "
            "switches. Give the speeds, in a column or as a mapping's `gbps`, to learn which do not"
        )
    example = fits[0] if fits else {}
    raise question(
        "it lacks speeds, and the catalogue can build it in more than one way, such as with "
        + some([_said(each) for each in fits[:2]], ", or ")
        + ". What is the speed of the GPUs' links, and then of each tier's uplinks",
        "gbps",
        [example.get(level, offered[0]) for level in range(levels[-1] + 1)],
    )


def _fits(chosen: dict[int, int], kinds: list[tuple[bool, _Needs]], catalogue: Catalogue) -> bool:
    switches = []
    try:
        for is_gpu, needs in kinds:
            ports: Counter[int] = Counter()
            for speed, count in needs:
                ports[speed if speed > 0 else chosen[-1 - speed]] += count
            if is_gpu:
                catalogue.nics_for(tuple(sorted(ports.items())))
            else:
                switches.append(tuple(sorted(ports.items())))
        catalogue.protocols_for(switches)
    except Unbuildable:
        return False
    return True


def _said(chosen: dict[int, int]) -> str:
    names = {0: "GPUs", 1: "leaves", 2: "spines"}
    each = (f"{gbps}G from {names.get(at, f'tier {at}')}" for at, gbps in chosen.items())
    return " and ".join(each)
