"""A draft's connectors and assemblies, which are all that its devices need know of their links."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.laying.bundles import Bundles, is_bundled
from fabricsearch.fabric.laying.columns import distinct, kinds_in, places
from fabricsearch.fabric.laying.draft import Draft, Runs
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.ways import Line
from fabricsearch.fabric.sorting import sorted_rows


class Connected(NamedTuple):
    """Link i is a `lines[line[i]]`. An assembly, or a cable, has the number of one of its links."""

    lines: list[Line]
    line: Integers
    assembly: Integers
    connector: Integers
    """Two rows, with a number from 0 for each connector in a switch or a host."""
    leg: Integers
    """Two rows. The ends of a cable have -1."""


def connected(draft: Draft, runs: Runs, bundles: Bundles, catalogue: Catalogue) -> Connected:
    """A splitter in a switch takes any of that switch's links, the earliest phase's first."""
    ways, count = draft.ways, len(draft.way)
    links, is_fixed = np.arange(count), draft.column([*map(is_bundled, ways)]).astype(bool)
    connector = np.where(is_fixed, bundles.connector, np.array([links, links + count]))
    is_wide = draft.column([way.widths[0] > 1 for way in ways])[: len(draft.cage)]
    hosts = kinds_in(draft.cage, draft.slot // np.where(is_wide, draft.width, 1))
    connector[0, : len(draft.cage)] = hosts.example[hosts.of]
    width = np.array([draft.column([way.widths[side] for way in ways]) for side in (0, 1)])
    side, link = np.nonzero((width > 1) & ~is_fixed & (runs.ends >= 0))
    if len(link):
        lines = [way.line for way in ways]
        fibre, size = draft.column([*map(lines.index, lines)])[link], width[side, link]
        kind = kinds_in(runs.ends[side, link], fibre, runs.gbps[link], size).of
        in_turn = sorted_rows(kind, runs.phase[link], runs.ends[1 - side, link])
        side, link, place = side[in_turn], link[in_turn], places(kind[in_turn]) % size[in_turn]
        connector[side, link] = (side * count + link)[np.arange(len(link)) - place]
    centre = np.where(width[1] > 1, connector[1], connector[0]) % count
    assembly = np.where(is_fixed, bundles.bundle, centre)
    kinds = kinds_in(connector.ravel())
    is_metered = draft.column([bool(way.line.part.cost_per_step) for way in ways])
    lines = [way.line for way in ways]
    line, table = distinct(draft.column([*map(lines.index, lines)]), runs.steps * is_metered)
    bought = [lines[at]._replace(steps=steps or lines[at].steps) for at, steps in table]
    side, link = np.divmod(kinds.example, count)
    side ^= (bundles.is_turned * is_fixed)[link]
    leg = _legs(draft, assembly[link], draft.way[link], side, catalogue).take(kinds.of)
    return Connected(bought, line.of, assembly, kinds.of.reshape(2, -1), leg.reshape(2, -1))


def _legs(
    draft: Draft, assembly: Integers, way: Integers, side: Integers, catalogue: Catalogue
) -> Integers:
    """Each connector's, from its columns. They count on from the first leg of their side."""
    shapes, firsts = {part: fibre.ends for part, fibre in catalogue.fibres}, []
    cables = {part: cable.ends for part, cable in catalogue.splitters if cable.ends}
    for each in draft.ways:
        known = cables if each.medium.is_splitter_cable else shapes
        ends = (-1, -1) if each.medium.is_cable else known[each.line.part]
        firsts.append(ends if ends[0] < 0 else (0, ends[0])[:: 1 if each.legs == ends else -1])
    first = np.array(firsts)[way, side]
    in_turn = sorted_rows(assembly, first)
    leg = first.copy()
    leg[in_turn] += places((assembly * (first.max() + 2) + first)[in_turn])
    return np.where(first < 0, -1, leg)
