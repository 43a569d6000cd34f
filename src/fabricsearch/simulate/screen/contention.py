"""How much a job's transfers slow each other, from the healthy paces of its loads.

A *channel* is a collective, or one round of the all-reduce, since those last long and follow each
other. Senders share a link equally. So on a link that two channels fill, each takes as long for a
sender's gigabit as both would in turn. All paces here are such times.

- A channel takes A for a stage alone and J with all stages sending. In between it takes
  A + (J - A) f, where f is the share of the other stages that send it. Where loads tell
  which neighbours make up J - A, each adds its own part while it sends. With a `slack` K, the line
  starts from A - K, and counts only where it is above A.
- Another channel adds its *near* pace while the same stage sends it, and its *far* pace times its
  own f. A `Meeting` gives their sum, of which the near part is at most the other's A.
  Hashed peaks do not add, so the far pace may be more than the rest. A `foreign` load tells it.
- Two channels that have no meeting are taken to share one link, which each loads as much as the
  faster loads its own busiest.
"""

from collections.abc import Mapping, Sequence
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.pattern import lane_of_stage
from fabricsearch.simulate.screen.terms import (
    TINY,
    latency_s,
    links_alone,
    record,
    rounds_met,
    slack,
)
from fabricsearch.simulate.screen.transfers import (
    Meeting,
    Transfer,
    gigabits_per_byte,
    leaves_servers,
    peers,
)
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.step import Moment
from fabricsearch.simulate.workload.traffic import Timing

_PART = record(
    "collective receiver in_pass",
    "gigabits least_s per_other alone crowded most_added known slack latency_s duty",
)
"""One stage's part in a channel sends so many `gigabits` from each GPU to the stage `receiver`, and
takes `least_s` within servers. `per_other` is 1 over the number of other stages that send it.
A wiring gives A, J and the latency. Where it is known which stages share its links, it also gives
the most that those add at once, and how much of J is `known` to be theirs.
The `duty` is the share of the present moment for which the part is sent."""
_BESIDE = record("stage more less", "share")
"""Another `stage` adds this share of the difference between the paces at two places."""
PAIR = record("sender", "near far both")
"""The other channel's part on the stage `sender` has the same receivers as this one's.
So much of the near pace is `both`: it is in the far one too, and counts only once."""
_MET = record("channel other first second stage held foreign", "peers")
"""A channel meets the `other` as the channels `first` and `second` meet on a `stage`. That pace is
at `held`, for so many gigabits from each sender, and that of any `foreign` load is there."""
_IDLE = 1e-9
"""A duty below this is what rounding has left of sends that ended."""


class Channels(NamedTuple):
    """This much is known of a job's channels before any wiring."""

    parts: NDArray[np.void]
    """By channel and stage."""
    terms: NDArray[np.void]
    """By transfer and stage. Each one's `rule` is its channel."""
    beside: NDArray[np.void]
    """By transfer and stage, these are the neighbours that are known to share its links."""
    meetings: NDArray[np.void]
    """By pair of channels and stage."""


class Contention(NamedTuple):
    """A job's channels on one wiring."""

    parts: NDArray[np.void]
    """By channel and stage."""
    pairs: NDArray[np.void]
    """By stage, channel and the other channel that slows it."""
    neighbours: Floats
    """By channel and stage, this is what each known neighbour adds. It may be empty."""
    duties: Floats
    """By channel, summed over the stages."""


def channel_keys(job: Job) -> list[tuple[int, int]]:
    """Each channel's collective, and its round or 0."""
    return [
        (index, place)
        for index, one in enumerate(job.collectives)
        for place in range(max(1, len(one.rounds) * (one.timing == Timing.AFTER_PASSES)))
    ]


def channels_of(
    job: Job,
    transfers: Sequence[Transfer],
    terms: NDArray[np.void],
    met: Sequence[Meeting],
    columns: Mapping[Load, slice],
) -> Channels:
    """`terms` are the transfers', for tables in which each load begins at its one of `columns`."""
    keys, parallel = channel_keys(job), job.workload.parallel
    parts, rows, sides = np.zeros((len(keys), parallel.pp), _PART), [], []
    for channel, (own, (index, place)) in enumerate(zip(parts, keys, strict=True)):
        one, is_long = job.collectives[index], job.collectives[index].timing == Timing.AFTER_PASSES
        sent = [
            row
            for row, each in enumerate(transfers)
            if each.collective == index and (each.place == place or not is_long)
        ]
        if sent and is_long and parallel.stages_side_by_side:
            found = [_from_prefixes(job, transfers[sent[-1]], terms[sent])]
        else:
            found = [(terms[row].copy(), _smaller_ones(transfers[row], terms[row])) for row in sent]
        for term, side in found:
            term["rule"] = channel
            own["gigabits"] += term["gigabits"] * peers(one)
            rows.append(term)
            sides.append(side)
        way = (-1 if one.mirrors else 1) * (one.timing == Timing.BETWEEN_PASSES)
        own["collective"], own["receiver"] = index, (np.arange(parallel.pp) + way) % parallel.pp
        own["in_pass"] = one.timing == Timing.IN_PASSES
        own["per_other"] = 1 / max(1, int(np.count_nonzero(own["gigabits"])) - 1)
        own["least_s"] = 0.0 if is_long else job.program.least_times_s[index, Moment.USUAL]
    beside = np.zeros((len(rows), parallel.pp, max(side.shape[1] for side in sides)), _BESIDE)
    for row, side in enumerate(sides):
        beside[row, :, : side.shape[1]] = side
    return Channels(parts, np.array(rows, terms.dtype), beside, _meetings_of(job, met, columns))


def _smaller_ones(transfer: Transfer, terms: NDArray[np.void]) -> NDArray[np.void]:
    """By stage, each near one with smaller messages adds what their pair takes beyond it alone."""
    if not transfer.smaller:
        return np.zeros((len(terms), 0), _BESIDE)
    nearest, own = transfer.smaller.nearest, terms[:, None]
    beside = np.zeros(nearest.shape, _BESIDE)
    beside["stage"], beside["share"] = nearest, own["pairs"] > 0
    beside["more"] = own["first_pair"] + own["pair_step"] * np.arange(nearest.shape[1])
    beside["less"] = own["alone"]
    return beside


def _from_prefixes(
    job: Job, transfer: Transfer, prefixes: NDArray[np.void]
) -> tuple[NDArray[np.void], NDArray[np.void]]:
    """Each stage's term in a round whose stages lie side by side, and what the others add to it.

    The first prefix is a stage alone, and each next has twice the stages. Every block of so many
    is taken to be like the first, so its second half adds what that prefix does. If the short
    prefixes are missing, all the stages of the next share what it adds.
    """
    traffic, steps = job.collectives[transfer.collective].rounds[transfer.place]
    places, stages = prefixes["together"][:, 0], np.arange(prefixes.shape[1])
    terms = np.repeat(prefixes[-1, -1:], len(stages))
    terms["alone"], terms["gigabits"] = places[0], 0.0
    terms["gigabits"][traffic.stage] = traffic.message_bytes * steps * gigabits_per_byte(job)
    sends = (terms["gigabits"] > 0) & leaves_servers(job, transfer.collective)
    for field in "gigabits", "latency_s", "steps":
        terms[field] *= sends
    level = np.frexp(stages[:, None] ^ stages)[1]
    level = np.maximum(level - level.max() + len(places) - 1, (level > 0) * (len(places) > 1))
    beside = np.zeros(level.shape, _BESIDE)
    beside["stage"], beside["more"], beside["less"] = stages, places[level], places[level - 1]
    beside["share"] = (level > 0) / (level[:, None] == level[:, :, None]).sum(axis=2)
    return terms, beside


def _meetings_of(
    job: Job, met: Sequence[Meeting], columns: Mapping[Load, slice]
) -> NDArray[np.void]:
    """A meeting also stands for the rounds that have none, and for the sends that mirror it."""
    keys, stages = channel_keys(job), job.workload.parallel.pp
    names = [job.collectives[index].mirrors or job.collectives[index].name for index, _ in keys]
    found: dict[tuple[int, int], NDArray[np.void]] = {}
    for one in (one for one in met if one.other != one.collective):
        first, second = keys.index((one.collective, 0)), keys.index((one.other, one.place))
        lanes = lane_of_stage(stages) % one.load.lanes
        alike = ([n for n, name in enumerate(names) if name == names[of]] for of in (first, second))
        for channel, other in product(*alike):
            if other == second or (channel, other) not in found:
                own = found[channel, other] = np.zeros(stages, _MET)
                own[["channel", "other", "first", "second"]] = channel, other, first, second
                own["peers"] = peers(job.collectives[one.collective])
                own["stage"] = np.roll(np.arange(stages), int(channel != first))
                own["held"] = columns[one.load].start + lanes[own["stage"]]
                if one.foreign:
                    own["foreign"] = columns[one.foreign].start + lanes[own["stage"]]
    return np.array([*found.values()], _MET).reshape(-1, stages)


@inner_kernel
def contend(
    channels: Channels, paces: Floats, detours: Floats, silent: int, contention: Contention
) -> None:
    """Fill in one that has the channels' parts and zeros, from a wiring's healthy paces.

    The collectives in the mask `silent` take no time on the fabric.
    """
    (_, terms, beside, meetings), (parts, pairs, neighbours, _) = channels, contention
    _contend(terms, beside, meetings, paces, detours, parts, pairs, neighbours)
    for channel in parts:
        for part in channel:
            if silent >> np.int64(part["collective"]) & 1:
                part["alone"] = part["crowded"] = part["latency_s"] = 0.0


@inner_kernel
def _contend(
    terms: NDArray[np.void],
    beside: NDArray[np.void],
    meetings: NDArray[np.void],
    paces: Floats,
    detours: Floats,
    parts: NDArray[np.void],
    pairs: NDArray[np.void],
    neighbours: Floats,
) -> None:
    for stage in range(parts.shape[1]):
        for row in range(len(terms)):
            term = terms[row, stage]
            part = parts[term["rule"], stage]
            share = term["gigabits"] / max(part["gigabits"], TINY)
            crowded, alone = paces[term["together"]], _alone(terms[row], stage, paces)
            if beside.shape[2] and term["gigabits"]:
                _add_neighbours(
                    term,
                    beside[row, stage],
                    paces,
                    alone,
                    share,
                    part,
                    neighbours[term["rule"], stage],
                )
            part["crowded"] += share * crowded
            part["alone"] += share * alone
            part["slack"] += share * slack(term, paces, alone)
            part["latency_s"] += latency_s(term, paces[term["longest"]], detours)
    for stage in range(parts.shape[1]):
        for channel in range(len(parts)):
            for other in range(len(parts)):
                one, two = parts[channel, stage], parts[other, stage]
                ahead = np.int64(one["receiver"]) - np.int64(two["receiver"])
                pairs[stage, channel, other]["sender"] = (stage + ahead) % parts.shape[1]
                _guess(one, two, pairs[stage, channel, other])
            own, pair = parts[channel, stage], pairs[stage, channel, channel]
            pair["near"], pair["far"] = 0.0, max(0.0, own["crowded"] - own["alone"] - own["known"])
            pair["far"] *= rounds_met(terms, stage, channel, paces)
        for index in range(len(meetings)):
            met = meetings[index, stage]
            one, two = parts[met["channel"], stage], parts[met["other"], stage]
            first, second = parts[met["first"], met["stage"]], parts[met["second"], met["stage"]]
            if first["crowded"] and second["crowded"]:
                shared = (paces[met["held"]] / met["peers"] - first["crowded"]) / second["crowded"]
                held = one["crowded"] + shared * two["crowded"]
                added = min(two["crowded"], max(0.0, held - one["crowded"]))
                _divide(one, two, held, added, pairs[stage, met["channel"], met["other"]])
                if met["foreign"]:
                    shared = paces[met["foreign"]] / met["peers"] - first["crowded"]
                    far = min(added, shared / second["crowded"] * two["crowded"])
                    _raise_far(one, two, far, pairs[stage, met["channel"], met["other"]])
                # The other is slowed to that pace only as far as it uses that link.
                drawn = min(1.0, added / max(TINY, min(one["crowded"], two["crowded"])))
                added = drawn * min(one["crowded"], max(0.0, held - two["crowded"]))
                _divide(two, one, held, added, pairs[stage, met["other"], met["channel"]])


@inner_kernel
def _alone(terms: NDArray[np.void], stage: int, paces: Floats) -> float:
    """A stage that is not routed alone is slower than the first or the last one as their J are."""
    term = terms[stage]
    crowded: float = paces[term["together"]]
    pace, is_routed = crowded, term["alone"] != term["together"]
    for lone in (term, term) if is_routed else (terms[0], terms[len(terms) - 1]):
        if paces[lone["alone"]] and paces[lone["standing"]]:
            pace = min(pace, paces[lone["alone"]] * max(1.0, crowded / paces[lone["standing"]]))
    return min(crowded, max(pace, links_alone(term, paces) * term["sampled"]))


@inner_kernel
def _add_neighbours(
    term: np.void,
    beside: NDArray[np.void],
    paces: Floats,
    alone: float,
    share: float,
    part: np.void,
    each: Floats,
) -> None:
    """Add a `share` of what each neighbour adds to a term, and of what all of them add at once.

    J has smaller messages at their own size, so the rest of them is what the evened load has more.
    """
    crowded, size, is_known = paces[term["together"]], term["neighbour_size"], False
    for place in range(len(beside)):
        one = beside[place]
        each[one["stage"]] += (
            share * one["share"] * max(0.0, paces[one["more"]] - paces[one["less"]])
        )
        is_known |= one["share"] > 0
    added = is_known * (crowded - alone)
    if size:
        evened = paces[term["evened"]]
        added = max(0.0, min(evened - alone, (evened - crowded) / (1 - size)))
    part["most_added"] += share * added
    part["known"] += share * added * (size if size else 1.0)


@inner_kernel
def _guess(own: np.void, other: np.void, pair: np.void) -> None:
    """The collectives of one pass take turns, so they are never near each other."""
    near = max(0.0, 2 * min(own["alone"], other["alone"]) - own["alone"])
    pair["both"] = 0.0
    pair["near"] = 0.0 if own["in_pass"] and other["in_pass"] else near
    pair["far"] = max(0.0, 2 * min(own["crowded"], other["crowded"]) - own["crowded"] - near)


@inner_kernel
def _divide(own: np.void, other: np.void, held: float, added: float, pair: np.void) -> None:
    """With all stages sending, the other has `added` so much, and both together take `held`.

    Below that pace the meeting shows nothing, so the guess stands there.
    """
    pair["near"] = max(min(added, other["alone"]), min(pair["near"], held - own["alone"]))
    pair["far"] = max(0.0, added - pair["near"])


@inner_kernel
def _raise_far(own: np.void, other: np.void, far: float, pair: np.void) -> None:
    """Other stages add that much if shares are equal. One that is slower elsewhere leaves more."""
    if other["alone"] > own["crowded"] + far:
        far = own["crowded"] * far / (other["alone"] - far)
    pair["both"] = max(0.0, far - pair["far"])
    pair["far"] += pair["both"]


@inner_kernel
def pace_now(contention: Contention, channel: int, stage: int) -> float:
    """A stage's pace in a channel, under the present duties.

    Of two channels that share links, the one on the fuller link gets just its equal share. The
    other gets what that leaves of its own busiest link, and no more than an equal share as far as
    it uses the fuller one too. A send between passes shares links on both its stages.
    """
    parts, pairs, _, duties = contention
    own = parts[channel, stage]
    pace = usual = _beside_other_stages(contention, channel, stage)
    for other in range(np.uint64(len(parts))):
        if duties[other] < _IDLE or other == channel:
            continue
        two, pair = parts[other, stage], pairs[stage, channel, other]
        near, back = pair["near"], pairs[stage, other, channel]["near"]
        duty = max(two["duty"], parts[other, pair["sender"]]["duty"])
        if duty < _IDLE or not near + back:
            continue
        near -= pair["both"] * _share_of_others(two, duties[other])
        slowed, its = usual + near, _beside_other_stages(contention, other, stage) + back
        if its > slowed:
            slowed, lighter = usual / (1 - near / its), min(own["alone"], two["alone"])
            slowed += min(1.0, back / max(lighter, TINY)) * (its - slowed)
        pace += 1 / (duty / slowed + (1 - duty) / usual) - usual
    return pace


@inner_kernel
def _share_of_others(part: np.void, duties: float) -> float:
    share: float = min(1.0, max(0.0, duties - part["duty"]) * part["per_other"])
    return share


@inner_kernel
def _beside_other_stages(contention: Contention, channel: int, stage: int) -> float:
    parts, pairs, neighbours, duties = contention
    spare = parts[channel, stage]["slack"]
    pace: float = parts[channel, stage]["alone"] - spare
    for other in range(np.uint64(len(parts))):
        if duties[other] > _IDLE:
            share = _share_of_others(parts[other, stage], duties[other])
            pace += share * (pairs[stage, channel, other]["far"] + spare * (other == channel))
    pace = max(pace, parts[channel, stage]["alone"])
    if parts[channel, stage]["most_added"]:
        added = 0.0
        for neighbour in range(parts.shape[1]):
            added += neighbours[channel, stage, neighbour] * parts[channel, neighbour]["duty"]
        pace += min(added, parts[channel, stage]["most_added"])
    return pace
