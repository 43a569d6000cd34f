"""Add up each transfer's messages on every resource, and list the resources that have any."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.tables import lowest_bit
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.hashing import (
    Counter,
    add_to,
    add_to_link,
    empty_counter,
    hash_flows,
    salt_of,
)
from fabricsearch.simulate.fine.routes.paths import Paths
from fabricsearch.simulate.fine.routes.spraying import (
    LANES,
    Spray,
    hold,
    hold_for_twins,
    no_spray,
    spray_inward,
)
from fabricsearch.simulate.routing.keys import whole
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.costs import Floats

_RUN, _GATHERED = 8, 0x0102040810204080
"""A product with the second has the lowest bit of each byte of a word in its highest byte."""
_MOST_LINKS, _LEAST_SPARED = 1 << 19, 32
"""Transfers share lanes only on a fabric of at most so many links, which take 64 bytes each, and
only if that spares half of the passes over it, and so many."""


class Fixed(NamedTuple):
    """What a job asks of the fabric under every seed."""

    messages: tuple[Uses, Uses]
    """Of each transfer, in its servers and as it is sprayed. A resource may come more than once."""
    message_bytes: Floats
    seconds_per_byte: Floats
    """Of each resource."""


def no_uses(transfers: int, most: int) -> Uses:
    """Room to list so many uses in all."""
    room = most + 1
    return Uses(np.zeros(transfers + 1, np.int32), np.empty(room, np.int32), np.empty(room))


def may_share_lanes(paths: Paths) -> bool:
    """Whether transfers may be quicker to spray together, as few leaves have twins."""
    return 2 * len(paths.twins.first) > len(paths.twins.row) and len(paths.links.head) < _MOST_LINKS


def sprayed_loads(paths: Paths, resource_of_link: Indices, bundles: Bundles) -> tuple[Uses, int]:
    """The messages that each transfer puts on each resource that is a link, and the links taken.

    A transfer's bundles must be in order of their targets' places among the twins.
    """
    if not len(bundles.flows):
        return Uses(bundles.first, bundles.flows, bundles.share), 0
    transfers, resources = len(bundles.first) - 1, int(resource_of_link.max()) + 1
    out = no_uses(transfers, transfers * resources)
    counter = empty_counter(paths, resource_of_link, resource_of_link.shape[1], resources)
    if may_share_lanes(paths) and _share_targets(bundles, len(paths.twins.row)):
        taken = _spray_together(counter, no_spray(paths, True), bundles, bundles.first.copy(), out)
    else:
        taken = _spray(counter, no_spray(paths), bundles, out)
    return out.used(transfers), taken


def _share_targets(bundles: Bundles, leaves: int) -> bool:
    is_target = np.zeros((-(-(len(bundles.first) - 1) // LANES), LANES, leaves), np.bool_)
    for own, (start, end) in zip(
        is_target.reshape(-1, leaves), pairwise(bundles.first), strict=False
    ):
        own[bundles.target[start:end]] = True
    apart, together = int(is_target.sum()), int(is_target.any(axis=1).sum())
    return apart - together >= max(together, _LEAST_SPARED)


@kernel
def _spray_together(
    counter: Counter, spray: Spray, bundles: Bundles, at: Indices, out: Uses
) -> int:
    """All that a few transfers send to one leaf moves together. `at` has their next bundles."""
    paths, place, taken = counter.paths, counter.paths.twins.place, 0
    for first in range(0, len(at) - 1, LANES):
        transfers = range(first, min(first + LANES, len(at) - 1))
        while True:
            target, farthest = whole(NONE), whole(0)
            for transfer in transfers:
                if at[transfer] < bundles.first[transfer + 1]:
                    own = bundles.target[at[transfer]] + 0
                    target = own if target == NONE or place[own] < place[target] else target
            if target == NONE:
                break
            for transfer in transfers:
                bundle = at[transfer] + 0
                while bundle < bundles.first[transfer + 1] and bundles.target[bundle] == target:
                    source, amount = bundles.source[bundle] + 0, bundles.share[bundle]
                    amount *= bundles.flows[bundle]
                    length = hold(paths, spray, source, target, transfer - first, amount)
                    farthest, bundle = max(farthest, length), bundle + 1
                at[transfer] = bundle
            taken += spray_inward(paths, spray, whole(1), farthest)
        for transfer in transfers:
            for link in range(len(paths.links.head)):
                lane = np.uint64(link * LANES + transfer - first)
                if spray.sent[lane]:
                    add_to_link(counter, np.uint32(link), spray.sent[lane])
                    spray.sent[lane] = 0
            _list_busy(counter, transfer, out, True)
    return taken


@kernel
def _spray(counter: Counter, spray: Spray, bundles: Bundles, out: Uses) -> int:
    """All that a transfer sends to a few twins moves together."""
    paths, taken = counter.paths, 0
    for transfer in range(len(bundles.first) - 1):
        bundle, end = bundles.first[transfer] + 0, bundles.first[transfer + 1] + 0
        while bundle < end:
            bundle, lanes, farthest = hold_for_twins(paths, spray, bundles, bundle, end)
            steps = spray_inward(paths, spray, lanes, farthest)
            taken += steps
            for step in range(steps):
                add_to_link(counter, np.uint32(spray.link[step]), spray.amount[step])
        _list_busy(counter, transfer, out, True)
    return taken


@kernel
def add_hashed_loads(
    counter: Counter,
    bundles: Bundles,
    first: int,
    wanted: np.ndarray,
    dealt: np.ndarray,
    seed: int,
    fixed: Fixed,
    out: Uses,
) -> None:
    """List how long each `wanted` transfer of a batch occupies each resource.

    The batch starts with the job's transfer `first`, and `out` has those before it.
    """
    for group in range(len(bundles.first) - 1):
        transfer = first + group
        out.first[transfer + 1] = out.first[transfer]
        if wanted[transfer]:
            hash_flows(counter, bundles, group, salt_of(seed, transfer), dealt[transfer])
            for starts, resources, amounts in fixed.messages:
                for use in range(np.uint32(starts[transfer]), np.uint32(starts[transfer + 1])):
                    add_to(counter, np.uint32(resources[use]), amounts[use])
            _list_busy(counter, transfer, out, False)
        message_bytes = fixed.message_bytes[transfer]
        for use in range(np.uint32(out.first[transfer]), np.uint32(out.first[transfer + 1])):
            out.usage[use] *= message_bytes * fixed.seconds_per_byte[np.uint32(out.resource[use])]


@inner_kernel
def _list_busy(counter: Counter, transfer: int, out: Uses, signed: bool) -> None:
    """A packed job leaves long runs of links idle. Flags are read eight to a word."""
    messages, words, end = counter.messages, counter.touched.view(np.int64), out.first[transfer] + 0
    for first in range(0, len(words), _RUN):
        flags = 0
        for place in range(_RUN):
            flags |= (words[np.uint64(first + place)] * _GATHERED >> 56 & 0xFF) << 8 * place
        for place in range(_RUN if flags else 0):
            words[np.uint64(first + place)] = 0
        while flags:
            index, flags = np.uint64(8 * first + lowest_bit(flags)), flags & flags - 1
            amount, messages[index] = messages[index], 0
            out.resource[np.uint64(end)], out.usage[np.uint64(end)] = index, amount
            end += amount != 0 if signed else amount > 0
    out.first[transfer + 1] = end
