"""Split the sprayed traffic of some stages so that its busiest resources are done soonest.

Adaptive routing steers traffic off full links. Stages may send alone or all at once, so there is a
set of *limits* for each of them alone, and one for the resources that several share. Each *sweep*
sprays all the traffic, and then multiplies a limit's ease by its set's aim over its busy time, up
to 1. An aim starts well below the set's best time so far, and closes in on it. If all aims can be
met, that is iterative scaling: it tends to the split that meets them and is nearest to the usual
one. journal/spraying-by-the-loads.md has the trials.
"""

import math
from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.easing import Easing, easing_of, spray_eased
from fabricsearch.simulate.fine.routes.evenness import LikeLinks
from fabricsearch.simulate.fine.routes.paths import Paths
from fabricsearch.simulate.routing.keys import firsts_of, numbered, spelled_out
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.costs import Floats

_FEWEST_SWEEPS, _MOST_SWEEPS, _MOST_TAKEN = 16, 256, 500_000
"""Sweeps double from the first to the second, while in all they take at most so many steps."""
_FIRST_GAP, _LAST_GAP = 0.35, 0.25
"""The first aim is this share below the best time. The last is the second over the sweeps."""
_CLOSE, _EXACT = 0.002, 1e-8
"""It stops so near lower bounds: within the second only if it can afford the most sweeps."""
_ROUNDING = 1e-12
"""Of sweeps whose merits are this close, the first is kept."""
_SWEEPS_A_BOUND, _BUSIEST = 16, 0.001
"""Bounds are found after so many sweeps, from the limits within this share of a set's busiest."""
_TAKEN_AT_ONCE = 20_000_000
"""Sweeps that take more steps in all are made a few at a time, with news in between."""
_SHUT, _LEAST_EASE, _MOST_STEP = 1e-12, 1e-15, 4.0


class Demand(NamedTuple):
    """What some stages ask of a fabric."""

    bundles: Bundles
    """By stage."""
    message_bytes: Floats
    of_link: Indices
    """As in `resource_of_link`."""
    seconds_per_byte: Floats
    """Of each resource that links use."""
    number: Indices
    """Of each of those in `own_s`."""
    own_s: Floats
    """Indexed by stage and number: the busy time of the GPUs' own resources, which no split can
    shorten. A GPU that forwards has sprayed traffic on top of that."""


class Balance(NamedTuple):
    """The best split that was found."""

    messages: Uses | None
    """Of each stage on each link. None if the usual split is as good."""
    taken: int
    """Steps, in all sweeps."""


class _Limits(NamedTuple):
    """Each is a resource in one set. The sets are those of the stages, and then the shared one."""

    first: Indices
    """Of each set."""
    seconds_per_byte: Floats
    own_s: Floats
    met: NDArray[np.uint32]
    """Two or four rows, by a stage's use of a sheaf: the limits that it meets. The last limit is
    in no set, and stands for none."""


class _Sweeper(NamedTuple):
    easing: Easing
    message_bytes: Floats
    limits: _Limits
    uses: Uses
    """The sheaves of each stage, with their messages in the last sweep."""
    last_ease: Floats
    """Of each of those uses. A stage whose ease stays the same is not sprayed again."""
    ease: Floats
    load: Floats
    """Both are by sheaf, and hold nothing between sweeps."""


class _State(NamedTuple):
    """What lasts from sweep to sweep."""

    narrowing: float
    close: float
    own_s: Floats
    floor_s: Floats
    least_s: Floats
    """Those three are by set: its GPUs' time, a lower bound, and its best time so far."""
    busy_s: Floats
    ease: Floats
    step: Floats
    """Those three are by limit."""
    best: Floats
    """The messages of the best sweep."""


def balance(
    paths: Paths, like: LikeLinks, demand: Demand, getting_on: Callable[[], None] = lambda: None
) -> Balance:
    """No traffic is moved to get below the time that the GPUs' own resources need.

    Like links must have like resources. Long work calls `getting_on` often.
    """
    easing, ease = easing_of(paths, like, demand.bundles), np.ones(len(like.first) - 1)
    loads = np.zeros((len(demand.message_bytes), len(ease)))
    taken = sum(spray_eased(easing, stage, ease, load) for stage, load in enumerate(loads))
    stages, sheaves = np.nonzero(loads)
    first = np.searchsorted(stages, np.arange(len(loads) + 1)).astype(np.int32)
    best = Uses(first, sheaves.astype(np.int32), loads[stages, sheaves])
    del loads
    limits, uses = _limits(_of_sheaves(demand, like), best), best._replace(usage=best.usage.copy())
    scratch = np.ones(len(uses.usage)), ease, np.zeros(len(ease))
    sweeper = _Sweeper(easing, demand.message_bytes, limits, uses, *scratch)
    own_s = np.append(demand.own_s.max(axis=1), _together(demand.own_s).max())
    has_gained, later = _improve(sweeper, own_s, taken, best.usage, getting_on)
    return Balance(_on_links(best, like) if has_gained else None, taken + later)


def _of_sheaves(demand: Demand, like: LikeLinks) -> Demand:
    """The resources of each sheaf's first link stand for those of all."""
    of_sheaf = demand.of_link.take(like.links.take(like.first[:-1]), axis=1)
    seconds_per_byte = demand.seconds_per_byte.copy()
    seconds_per_byte[of_sheaf[0]] /= np.diff(like.first)
    return demand._replace(of_link=of_sheaf, seconds_per_byte=seconds_per_byte)


def _on_links(uses: Uses, like: LikeLinks) -> Uses:
    """Share each sheaf's messages between its links."""
    size = np.diff(like.first).take(uses.resource)
    use, place = spelled_out(size)
    link = like.links.take(like.first.take(uses.resource).take(use) + place)
    return Uses(firsts_of(size).take(uses.first), link, (uses.usage / size).take(use))


def _improve(
    sweeper: _Sweeper, own_s: Floats, each: int, best: Floats, getting_on: Callable[[], None]
) -> tuple[bool, int]:
    """Write the `best` sweep's messages. Returns whether that gained, and the steps taken.

    A whole sweep takes so many. It gives up if half of the sweeps have gained nothing.
    """
    (sweeps, narrowing), (busy_s, least_s, usual) = _schedule(each), _start(sweeper, own_s)
    close, (ease, step) = _EXACT if sweeps == _MOST_SWEEPS else _CLOSE, np.ones((2, len(busy_s)))
    state = _State(narrowing, close, own_s, own_s.copy(), least_s, busy_s, ease, step, best)
    gap, lowest, taken, at_once = _FIRST_GAP, usual, 0, 1 + _TAKEN_AT_ONCE // (1 + each)
    for start, stop in pairwise(sorted({*range(0, sweeps, at_once), sweeps // 2, sweeps})):
        if at_once < sweeps:
            getting_on()
        gap, lowest, more = _balance(sweeper, state, start, stop, gap, lowest)
        taken += more
        if not gap or (2 * stop >= sweeps and lowest * (1 + _EXACT) >= usual):
            break
    return lowest * (1 + _EXACT) < usual, taken


def _together(own_s: Floats) -> Floats:
    """Stages are added in order, so that every machine gets the same bits."""
    return np.asarray(np.add.accumulate(own_s)[-1])


def _limits(demand: Demand, uses: Uses) -> _Limits:
    stages, resources = len(demand.own_s), len(demand.number)
    stage, resource = spelled_out(np.diff(uses.first))[0], demand.of_link.take(uses.resource, 1)
    alone, example = numbered(np.repeat(stage, len(resource)), resource.T.ravel())
    of_stage, own = stage.take(example // len(resource)), resource.T.ravel().take(example)
    is_shared = np.bincount(own, minlength=resources) > 1
    first = firsts_of(np.append(np.bincount(of_stage, minlength=stages), is_shared.sum()))
    shared = np.where(is_shared, len(own) + is_shared.cumsum() - 1, first[-1])
    own_s = demand.own_s[of_stage, demand.number[own]]
    own_s = np.append(own_s, _together(demand.own_s)[demand.number[is_shared]])
    seconds_per_byte = np.append(demand.seconds_per_byte[own], demand.seconds_per_byte[is_shared])
    met = np.vstack([alone.reshape(-1, len(resource)).T, shared.take(resource)]).astype(
        np.uint32, "C"
    )
    return _Limits(first, np.append(seconds_per_byte, 0), np.append(own_s, 0), met)


@kernel
def _start(sweeper: _Sweeper, own_s: Floats) -> tuple[Floats, Floats, float]:
    """The usual split's busy times, its sets' times, and its merit."""
    busy_s = _busy_s(sweeper)
    times_s = _times_s(sweeper.limits.first, busy_s, own_s)
    return busy_s, times_s, _merit(times_s)


@kernel
def _balance(
    sweeper: _Sweeper, state: _State, start: int, stop: int, gap: float, lowest: float
) -> tuple[float, float, int]:
    """Make some sweeps. Returns the next gap or 0 at the end, the best merit, and steps taken."""
    narrowing, close, own_s, floor_s, least_s, busy_s, ease, step, best = state
    first, taken = sweeper.limits.first, 0
    for sweep in range(start, stop):
        if sweep % _SWEEPS_A_BOUND == 0:
            taken += _raise_floors(sweeper, busy_s, min(_BUSIEST, gap / 2), floor_s)
        if lowest <= _merit(floor_s) * (1 + close):
            return 0.0, lowest, taken
        for one in range(len(floor_s)):
            own = slice(first[one], first[one + 1])
            _steer(max(floor_s[one], least_s[one] * (1 - gap)), busy_s[own], ease[own], step[own])
        taken, gap = taken + _sweep(sweeper, ease), gap * narrowing
        _copy(_busy_s(sweeper), busy_s)
        times_s = _times_s(first, busy_s, own_s)
        _copy(np.minimum(least_s, times_s), least_s)
        if _merit(times_s) * (1 + _ROUNDING) < lowest:
            lowest = _merit(times_s)
            _copy(sweeper.uses.usage, best)
    return gap, lowest, taken


@kernel
def _copy(values: Floats, out: Floats) -> None:
    """A slice's assignment takes seconds to compile."""
    for place in range(len(out)):
        out[place] = values[place]


def _schedule(taken: int) -> tuple[int, float]:
    """How many sweeps of so many steps to make, and the factor by which each narrows the gap."""
    sweeps = _FEWEST_SWEEPS
    while sweeps < _MOST_SWEEPS and 2 * sweeps * taken <= _MOST_TAKEN:
        sweeps *= 2
    narrowing, root = _LAST_GAP / sweeps / _FIRST_GAP, 1
    while root < sweeps:
        narrowing, root = math.sqrt(narrowing), 2 * root
    return sweeps, narrowing


@kernel
def _steer(aim_s: float, busy_s: Floats, ease: Floats, step: Floats) -> None:
    """Each step also repeats the root of the one before, which spares about half the sweeps."""
    for limit in range(len(ease)):
        factor = aim_s / max(busy_s[limit], aim_s / _MOST_STEP) * math.sqrt(step[limit])
        eased = min(1.0, max(_LEAST_EASE, ease[limit] * factor))
        ease[limit], step[limit] = eased, eased / ease[limit]


@kernel
def _times_s(first: Indices, busy_s: Floats, own_s: Floats) -> Floats:
    """That of each set's busiest limit, or else of its GPUs. Times sort as their bits do."""
    times_s = own_s.copy()
    for one in range(len(times_s)):
        bits = np.float64(own_s[one]).view(np.int64)
        for limit in range(np.uint32(first[one]), np.uint32(first[one + 1])):
            bits = max(bits, np.float64(busy_s[limit]).view(np.int64))
        times_s[one] = np.int64(bits).view(np.float64)
    return times_s


@kernel
def _merit(times_s: Floats) -> float:
    """Add the times of the slowest stage alone, of the mean one, and of all at once."""
    slowest_s, total_s, stages = 0.0, 0.0, len(times_s) - 1
    for time_s in times_s[:stages]:
        slowest_s, total_s = max(slowest_s, time_s), total_s + time_s
    return slowest_s + total_s / stages + max(slowest_s, times_s[stages])


@kernel
def _sweep(sweeper: _Sweeper, ease: Floats) -> int:
    """Spray all stages' traffic under that ease of each limit, and count the steps."""
    easing, _, limits, (first, sheaf, messages), last_ease, of_sheaf, load = sweeper
    met, taken = limits.met, 0
    for stage in range(len(first) - 1):
        has_changed, uses = False, range(np.uint32(first[stage]), np.uint32(first[stage + 1]))
        for use in uses:
            product = ease[met[0, use]] * ease[met[1, use]]
            if len(met) > 2:
                product = product * ease[met[2, use]] * ease[met[3, use]]
            has_changed |= product != last_ease[use]
            last_ease[use], of_sheaf[np.uint32(sheaf[use])] = product, max(_LEAST_EASE, product)
        if has_changed:
            taken += spray_eased(easing, stage, of_sheaf, load)
            for use in uses:
                messages[use], load[np.uint32(sheaf[use])] = load[np.uint32(sheaf[use])], 0.0
    return taken


@kernel
def _busy_s(sweeper: _Sweeper) -> Floats:
    (first, _, messages), (_, seconds_per_byte, own_s, met) = sweeper.uses, sweeper.limits
    busy_s = own_s.copy()
    for stage, message_bytes in enumerate(sweeper.message_bytes):
        for limits in met:
            for use in range(np.uint32(first[stage]), np.uint32(first[stage + 1])):
                limit = limits[use]
                if limit != len(busy_s) - 1:
                    busy_s[limit] += messages[use] * message_bytes * seconds_per_byte[limit]
    return busy_s


@kernel
def _raise_floors(sweeper: _Sweeper, busy_s: Floats, share: float, floor_s: Floats) -> int:
    """No split beats the mean time of a set's busiest limits when all that can avoids them.

    One sweep serves all the stages alone, and another their shared set. Returns the steps taken.
    """
    (first, seconds_per_byte, _, _), stages, taken = sweeper.limits, len(floor_s) - 1, 0
    times_s = _times_s(first, busy_s, floor_s)
    for start, end in (0, stages), (stages, stages + 1):
        ease, is_open = np.ones(len(busy_s)), times_s > floor_s * (1 + _EXACT)
        if not is_open[start:end].any():
            continue
        for one in range(start, end):
            for limit in range(first[one], first[one + 1] if is_open[one] else 0):
                ease[limit] = _SHUT if busy_s[limit] >= times_s[one] * (1 - share) else 1.0
        taken += _sweep(sweeper, ease)
        left_s = _busy_s(sweeper)
        for one in range(start, end):
            total_bytes, bytes_per_s = 0.0, 0.0
            for limit in range(first[one], first[one + 1]):
                if ease[limit] == _SHUT:
                    total_bytes += left_s[limit] / seconds_per_byte[limit]
                    bytes_per_s += 1 / seconds_per_byte[limit]
            if bytes_per_s:
                floor_s[one] = max(floor_s[one], total_bytes / bytes_per_s)
    return taken
