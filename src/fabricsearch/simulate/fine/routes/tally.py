"""Add up each transfer's messages on every resource, and list the resources that have any."""

from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.hashing import Wave, empty_wave, hash_flows, salt_of
from fabricsearch.simulate.fine.routes.paths import Paths
from fabricsearch.simulate.fine.routes.spraying import (
    TWINS_AT_ONCE,
    Spray,
    hold,
    no_spray,
    spray_inward,
)
from fabricsearch.simulate.routing.keys import whole
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.costs import Floats

_SCANNED_AT_ONCE = 16


class Tally(NamedTuple):
    """Room to count one transfer's messages."""

    paths: Paths
    resource_of_link: Indices
    wave: Wave
    messages: Floats
    """On each resource. All 0 between transfers."""


class Fixed(NamedTuple):
    """What a job asks of the fabric under every seed."""

    messages: Uses
    """Of each transfer. A resource may come more than once."""
    message_bytes: Floats
    seconds_per_byte: Floats
    """Of each resource."""


def empty_tally(paths: Paths, resource_of_link: Indices, resources: int) -> Tally:
    """A tally with no messages, for so many resources."""
    messages = np.zeros(-(-resources // _SCANNED_AT_ONCE) * _SCANNED_AT_ONCE)
    return Tally(paths, resource_of_link, empty_wave(), messages)


def no_uses(transfers: int, most: int) -> Uses:
    """Room to list so many uses in all."""
    room = most + _SCANNED_AT_ONCE
    return Uses(np.zeros(transfers + 1, np.int32), np.empty(room, np.int32), np.empty(room))


def sprayed_loads(paths: Paths, resource_of_link: Indices, bundles: Bundles) -> Uses:
    """The messages that each transfer of a batch puts on each resource that is a link.

    A transfer's bundles to one leaf must follow each other.
    """
    if not len(bundles.flows):
        return Uses(bundles.first, bundles.flows, bundles.share)
    transfers, resources = len(bundles.first) - 1, int(resource_of_link.max()) + 1
    out = no_uses(transfers, transfers * resources)
    _spray(empty_tally(paths, resource_of_link, resources), no_spray(paths), bundles, out)
    return out.used(transfers)


@kernel
def _spray(tally: Tally, spray: Spray, bundles: Bundles, out: Uses) -> None:
    """All that is bound for a few twins moves together."""
    (paths, resource_of_link, _, messages), row = tally, tally.paths.twins.row
    for transfer in range(len(bundles.first) - 1):
        farthest, lane, end = whole(0), whole(0), bundles.first[transfer + 1]
        for bundle in range(np.uint32(bundles.first[transfer]), np.uint32(end)):
            source, target = bundles.source[bundle] + 0, bundles.target[bundle] + 0
            amount = bundles.flows[bundle] * bundles.share[bundle]
            farthest = max(farthest, hold(paths, spray, source, target, lane, amount))
            then = bundles.target[bundle + 1] if bundle + 1 < end else NONE
            lane += then != target
            if then == NONE or lane == TWINS_AT_ONCE or row[then] != row[target]:
                steps, farthest, lane = (
                    spray_inward(paths, spray, lane, farthest),
                    whole(0),
                    whole(0),
                )
                for side in range(len(resource_of_link)):
                    for step in range(steps):
                        resource = resource_of_link[side, np.uint32(spray.link[step])]
                        messages[np.uint32(resource)] += spray.amount[step]
        _list_busy(tally, transfer, out, True)


@kernel
def add_hashed_loads(
    tally: Tally,
    bundles: Bundles,
    first: int,
    wanted: np.ndarray,
    seed: int,
    fixed: Fixed,
    out: Uses,
) -> None:
    """List how long each `wanted` transfer of a batch occupies each resource.

    The batch starts with the job's transfer `first`, and `out` has those before it.
    """
    paths, resource_of_link, wave, messages = tally
    starts, resources, amounts = fixed.messages
    for group in range(len(bundles.first) - 1):
        transfer = first + group
        out.first[transfer + 1] = out.first[transfer]
        if wanted[transfer]:
            hash_flows(
                paths, bundles, group, salt_of(seed, transfer), wave, resource_of_link, messages
            )
            for use in range(np.uint32(starts[transfer]), np.uint32(starts[transfer + 1])):
                messages[np.uint32(resources[use])] += amounts[use]
            _list_busy(tally, transfer, out, False)
        message_bytes = fixed.message_bytes[transfer]
        for use in range(np.uint32(out.first[transfer]), np.uint32(out.first[transfer + 1])):
            out.usage[use] *= message_bytes * fixed.seconds_per_byte[np.uint32(out.resource[use])]


@inner_kernel
def _list_busy(tally: Tally, transfer: int, out: Uses, signed: bool) -> None:
    """A packed job leaves long runs of links idle. Within a run, branches would be mispredicted."""
    messages, end = tally.messages, np.uint64(out.first[transfer])
    if len(tally.resource_of_link) > 1:
        messages[tally.resource_of_link.shape[1]] = 0
    for run in range(len(messages) // _SCANNED_AT_ONCE):
        first, bits = np.uint64(run * _SCANNED_AT_ONCE), np.int64(0)
        for place in range(_SCANNED_AT_ONCE):
            bits |= np.float64(messages[first + np.uint64(place)]).view(np.int64)
        if bits:
            for place in range(_SCANNED_AT_ONCE):
                index = first + np.uint64(place)
                amount, messages[index] = messages[index], 0
                out.resource[end], out.usage[end] = index, amount
                own = np.float64(amount).view(np.int64)
                end += np.uint64(own != 0 if signed else own > 0)
    out.first[transfer + 1] = end
