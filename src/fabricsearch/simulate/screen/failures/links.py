"""Tally the new loads of the links that a failure changes, in place of their old ones."""

import math

import numpy as np

from fabricsearch.kernels.arena import Arena, empty, new, nones, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.moments import Moments, moments, same
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    Numbering,
    bits_of,
    lowest_bit,
    mix,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.convoy import Spreader
from fabricsearch.simulate.screen.peaks.loaded import Loaded, link_load
from fabricsearch.simulate.screen.peaks.tally import Tally, count_links, raise_floor
from fabricsearch.simulate.screen.wiring.slots import Styles

_DEVIATIONS, _FLOWS = 7.5, 9
"""A hashed load is almost never above its mean by so many deviations and then so many flows."""
_SLOT_NS, _CHANGE_NS = 5, 12
_FIRST_ROOM = 128
_ODD = 0x2545F4914F6CDD1D


class _Sort(Struct):
    """Slots that have the same links and the same healthy load."""

    load: Moments
    stages: Int32
    links: Int32
    """Of each slot."""
    per_link: float
    per_gbps: float
    least_chance: float
    changed: int
    """The links that the failure in hand has changed."""


class HealthyLinks(Struct):
    """One load's, sorted as failures come upon them. The sorts are few, and stay in the cache."""

    loaded: Loaded
    sort_of: Vector[Int32]
    """By unfolded slot, or NONE."""
    sorts: Vector[_Sort]
    numbering: Numbering
    styles: Styles
    ceilings: Vector[float]
    """By two lanes: a load that no link of both is likely ever to have. """
    has_ceilings: int


@helper
def healthy_links(arena: Arena, loaded: Loaded, styles: Styles, slots: int) -> HealthyLinks:
    """For so many unfolded slots. The styles are those of the load's own."""
    links, lanes = new(arena, HealthyLinks), len(loaded.tally.floor)
    links.loaded, links.sort_of = loaded, nones(arena, np.int32, slots)
    links.sorts, links.numbering = (
        empty(arena, _Sort, _FIRST_ROOM),
        new_numbering(arena, _FIRST_ROOM),
    )
    links.styles, links.ceilings = styles, zeros(arena, np.float64, lanes * lanes)
    return links


@helper
def stay_below(healthy: HealthyLinks, stages: int, growth: float, floor: Vector[float]) -> bool:
    """Whether the links of some stages cannot set a pace, if their loads grow by a factor."""
    if growth == np.inf:
        return False
    if not healthy.has_ceilings:
        _find_ceilings(healthy)
    while stages:
        ceilings, stages = healthy.ceilings[lowest_bit(stages) * len(floor) :], stages & stages - 1
        for lane, least in enumerate(floor):
            if max(1.0, growth) * ceilings[lane] > least:
                return False
    return True


@helper
def _find_ceilings(healthy: HealthyLinks) -> None:
    loaded, most = healthy.loaded, 0.0
    share, tally, healthy.has_ceilings = loaded.share, loaded.tally, 1
    for row, slot in enumerate(share.slots):
        load, stages, spread = share.loads[row], share.stages[row], 0.0
        if tally.flows and load.mean > 0:
            square = load.square * tally.per_flow
            spread = _DEVIATIONS * math.sqrt(square) + _FLOWS * square / load.mean
        per_gbps = healthy.styles.listed[loaded.folding.slots[slot].style].per_gbps
        most = max(most, (load.certain + load.mean + spread) * per_gbps)
        if row + 1 == len(share.slots) or share.stages[row + 1] != stages:
            for one in range(len(tally.floor)):
                ceilings = healthy.ceilings[one * len(tally.floor) :]
                for other in range(len(tally.floor) * (stages >> one & 1)):
                    ceilings[other] = max(ceilings[other], most * (stages >> other & 1))
            most = 0.0


@helper
def _sort_slot(healthy: HealthyLinks, spreader: Spreader, number: int) -> int:
    slot, loaded = spreader.folding.slots[number], healthy.loaded
    load, stages = link_load(loaded, loaded.folding.of_edge[spreader.merged_edge[slot.edge]])
    key = mix(bits_of(slot.per_link) + (slot.links > 0), slot.style << 16 | stages)
    for part in (load.certain, load.mean, load.square, load.squared_mean):
        key = plus(bits_of(part), key ^ key >> 29, _ODD)
    if healthy.numbering.count == len(healthy.sorts):
        _make_room(spreader.workspace.lasting, healthy)
    known, found = healthy.numbering.count, number_of(healthy.numbering, key)
    healthy.sort_of[number] = found
    if found == known:
        sort, style = healthy.sorts[found], spreader.styles.listed[slot.style]
        sort.load, sort.stages, sort.links, sort.per_link = load, stages, slot.links, slot.per_link
        sort.per_gbps, sort.least_chance, sort.changed = style.per_gbps, style.least_chance, 0
    return found


@helper
def _make_room(arena: Arena, healthy: HealthyLinks) -> None:
    keys, sorts, room = healthy.numbering.keys, healthy.sorts, 4 * len(healthy.sorts)
    healthy.sorts, healthy.numbering = empty(arena, _Sort, room), new_numbering(arena, room)
    for index, old in enumerate(sorts):
        sort = healthy.sorts[number_of(healthy.numbering, keys[index])]
        sort.load, sort.stages, sort.links, sort.per_link = (
            old.load,
            old.stages,
            old.links,
            old.per_link,
        )
        sort.per_gbps, sort.least_chance, sort.changed = old.per_gbps, old.least_chance, old.changed


@helper
def count_changed_links(healthy: HealthyLinks, spreader: Spreader, tally: Tally) -> None:
    """The changes are in the spreader's sums, which are emptied. No link loses a stage.

    Neighbours often change alike, and are then counted together.
    """
    sums, scratch = spreader.sums, spreader.workspace.scratch
    changed, count, changes = empty(scratch, np.int32, sums.count + 1), 0, 0
    nothing = last_change = moments(0.0, 0.0, 0.0, 0.0)
    last_sort, last_stages, slots = NONE, 0, 0
    for slot in sums.touched[: sums.count]:
        number, change, stages = healthy.sort_of[slot], sums.loads[slot], sums.stages[slot]
        sums.stages[slot], sums.loads[slot] = 0, nothing
        if number == NONE:
            number = _sort_slot(healthy, spreader, slot)
        if (number != last_sort) | (stages != last_stages) | (not same(change, last_change)):
            if slots:
                changed[count], changes = last_sort, changes + 1
                count += _count_new(
                    tally, healthy.sorts[last_sort], last_change, last_stages, slots
                )
            last_sort, last_change, last_stages, slots = number, change, stages, 0
        slots += 1
    if slots:
        changed[count] = last_sort
        count += _count_new(tally, healthy.sorts[last_sort], last_change, last_stages, slots)
    for number in changed[:count]:
        sort = healthy.sorts[number]
        count_links(tally, sort.load, sort.stages, -sort.changed, sort.per_gbps, sort.least_chance)
        sort.changed = 0
    spreader.workspace.work_ns += _SLOT_NS * sums.count + _CHANGE_NS * (changes + count)
    sums.count = 0


@inlined
def _count_new(tally: Tally, sort: _Sort, change: Moments, stages: int, slots: int) -> bool:
    """Says whether it is the first that leaves an old load of its sort to be taken out."""
    load, links = sort.load + change * sort.per_link, slots * sort.links
    if not tally.flows:
        raise_floor(
            tally, sort.stages | stages, (load.certain + load.mean) * sort.per_gbps * (links > 0)
        )
        return False
    if links:
        count_links(tally, load, sort.stages | stages, links, sort.per_gbps, sort.least_chance)
    first = (sort.changed == 0) & (links * sort.stages != 0)
    sort.changed += links
    return first
