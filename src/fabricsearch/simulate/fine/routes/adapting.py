"""Let each round of a collective be sprayed by its own loads.

A round keeps the usual split if no link is busier than its GPUs, or if the fabric is even.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from fabricsearch.simulate.fine.routes.balancing import Demand, balance
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.resources import RoutedFabric
from fabricsearch.simulate.fine.routes.tally import Fixed
from fabricsearch.simulate.routing.keys import firsts_of, spelled_out
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.sharing.problem import TOLERANCE, Uses
from fabricsearch.simulate.workload.costs import Floats

_NEGLIGIBLE = 1e-9
"""A link that carries this share of a transfer's greatest load is left out."""


class Adapted(NamedTuple):
    """The transfers whose rounds are quicker with another split."""

    sprayed: dict[int, tuple[Indices, Floats]]
    """Each one's resources that are links, and its messages on them."""
    taken: int
    """Steps of sweeps, in finding those."""

    def replace(self, usual: Uses, transfers: range) -> Uses:
        """The sprayed loads of some transfers, from their `usual` ones."""
        if self.sprayed.keys().isdisjoint(transfers):
            return usual
        resources, messages = (np.split(column, usual.first[1:-1]) for column in usual[1:])
        own = map(self.sprayed.get, transfers, zip(resources, messages, strict=True))
        used, amounts = zip(*own, strict=True)
        first = firsts_of(np.array([len(one) for one in used]))
        return Uses(first, np.concatenate(used), np.concatenate(amounts))


def adapt(
    fabric: RoutedFabric,
    usual: Fixed,
    alike: Indices,
    rounds: Sequence[range],
    bundles_of: Callable[[range], Bundles],
    getting_on: Callable[[], None],
) -> Adapted:
    """The `usual` loads are on the numbers that `alike` gives the resources."""
    sprayed, taken = dict[int, tuple[Indices, Floats]](), 0
    for transfers in rounds:
        own_s, on_links_s = (_busy_s(uses, transfers, usual) for uses in usual.messages)
        if not _waits_for_links(own_s, on_links_s) or fabric.is_even:
            continue
        number = alike[: max(fabric.first_own, fabric.resource_of_link.max() + 1)]
        seconds_per_byte = usual.seconds_per_byte[number]
        seconds_per_byte[fabric.first_own - 1] = 0
        sent = bundles_of(transfers), usual.message_bytes[transfers]
        demand = Demand(*sent, fabric.resource_of_link, seconds_per_byte, number, own_s)
        found = balance(fabric.paths, fabric.like, demand, getting_on)
        taken += found.taken
        for stage, transfer in enumerate(transfers):
            if found.messages:
                sprayed[transfer] = _on_resources(fabric, found.messages, stage)
    return Adapted(sprayed, taken)


def _busy_s(uses: Uses, transfers: range, fixed: Fixed) -> Floats:
    """Indexed by stage and number."""
    first, numbers = uses.first[transfers.start : transfers.stop + 1], len(fixed.seconds_per_byte)
    own, stage = slice(first[0], first[-1]), spelled_out(np.diff(first))[0].astype(np.intp)
    sent = uses.usage[own] * fixed.message_bytes[transfers].take(stage)
    sums = np.bincount(stage * numbers + uses.resource[own], sent, len(transfers) * numbers)
    return sums.reshape(-1, numbers) * fixed.seconds_per_byte


def _waits_for_links(own_s: Floats, on_links_s: Floats) -> bool:
    """Whether any stage does so alone, or all do at once."""
    both = np.stack([own_s, own_s + on_links_s])
    gpus_s, all_s = np.hstack([both.max(axis=2), both.sum(axis=1).max(axis=1, keepdims=True)])
    return bool((all_s > gpus_s * (1 + TOLERANCE)).any())


def _on_resources(fabric: RoutedFabric, on_links: Uses, stage: int) -> tuple[Indices, Floats]:
    own, of_link = slice(*on_links.first[stage : stage + 2]), fabric.resource_of_link
    met, amounts = of_link[:, on_links.resource[own]], np.tile(on_links.usage[own], len(of_link))
    messages = np.bincount(met.ravel(), amounts, fabric.first_own).astype(np.float64)
    messages[fabric.first_own - 1] = 0
    resources = np.flatnonzero(messages > _NEGLIGIBLE * messages.max()).astype(np.int32)
    return resources, messages.take(resources)
