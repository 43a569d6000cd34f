"""The loads that no seed moves, kept once for all the resources that every transfer loads alike.

Of 100,000 resources and more, only a few hundred differ, but for links that carry hashed flows.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.paths import mix
from fabricsearch.simulate.maxmin import Uses
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.keys import Keys, number_keys
from fabricsearch.simulate.workload.costs import Floats

_PLAIN_USES = 3_000_000
Signatures = NDArray[np.uint64]


class Fixed(NamedTuple):
    """Resources that are alike have one number. Numbers rise with their first resources."""

    alike: Indices
    """Each resource's number."""
    bytes_per_s: Floats
    """Of each number."""
    messages: Uses
    """What each transfer puts on each number."""


class _OnLinks(NamedTuple):
    """With `number`, `amount` has each distinct amount once, and each link has only its number."""

    link: Indices
    amount: Floats
    number: Indices | None


class FixedLoads:
    """Gathers each transfer's messages, until it is known which resources are alike."""

    def __init__(self, bytes_per_s: Floats, links: int, servers: int) -> None:
        self._bytes_per_s, self._signature = bytes_per_s, np.zeros(links, np.uint64)
        self._own_bytes_per_s = bytes_per_s[links:].reshape(servers, -1)
        self._on_links: list[_OnLinks] = []
        self._on_servers: list[tuple[Indices, Floats]] = []
        self._uses = 0

    def add(self, on_links: Floats, row: Indices, on_servers: Floats) -> None:
        """Server s has row `row[s]` of `on_servers`, unless that is NONE."""
        index, number = len(self._on_links), None
        link, amount = _sign_links(on_links, self._bytes_per_s, index, self._signature)
        self._uses += len(link)
        if self._uses > _PLAIN_USES:
            number, example = number_keys(amount.view(np.int64))
            amount, number = amount[example], number.astype(np.min_scalar_type(len(example)))
        self._on_links.append(_OnLinks(link, amount, number))
        self._on_servers.append((row, on_servers))

    def merged(self, varying: int) -> Fixed:
        """The resources below `varying`, which is none, the links or all, are like no other."""
        links, (_, each) = len(self._signature), self._own_bytes_per_s.shape
        if varying > links:
            alike = first = np.arange(varying, dtype=np.int32)
        else:
            kind, servers, signatures = self._kinds_of_server()
            signatures = np.append(self._signature[varying:], signatures)
            number, example = number_keys(signatures.view(np.int64))
            number = np.append(np.arange(varying, dtype=np.int32), varying + number)
            alike = np.append(number[:links], number[links:].reshape(-1, each)[kind])
            own = links + servers[:, None] * each + np.arange(each, dtype=np.int32)
            signed = np.append(np.arange(varying, links, dtype=np.int32), own)
            first = np.append(np.arange(varying, dtype=np.int32), signed[example])
        return Fixed(alike, self._bytes_per_s[first], self._messages(first))

    def _kinds_of_server(self) -> tuple[Indices, Indices, Signatures]:
        """Each server's kind, each kind's first server, and the signatures of its resources."""
        rows = np.array([row for row, _ in self._on_servers])
        kind, servers = number_keys(_server_keys(rows, self._own_bytes_per_s))
        bytes_per_s = self._own_bytes_per_s[servers]
        signatures = np.zeros(bytes_per_s.shape, np.uint64)
        for index, (row, messages) in enumerate(self._on_servers):
            _sign_servers(row[servers], messages, bytes_per_s, index, signatures)
        return kind, servers, signatures

    def _messages(self, first: Indices) -> Uses:
        """On the resources `first`, numbered by their places in it."""
        links, (_, each) = len(self._signature), self._own_bytes_per_s.shape
        kept = int(np.searchsorted(first, links))
        place = np.full(links, NONE, np.int32)
        place[first[:kept]] = np.arange(kept)
        own = np.divmod(first[kept:] - links, each)
        parts = [
            _kept_uses(link, amount if number is None else amount[number], place, *rows, *own, kept)
            for (link, amount, number), rows in zip(self._on_links, self._on_servers, strict=True)
        ]
        resources, amounts = zip(*parts, strict=True)
        ends = np.cumsum([0, *map(len, resources)], dtype=np.int32)
        return Uses(ends, np.concatenate(resources), np.concatenate(amounts))


@inner_kernel
def _signed(signature: np.uint64, index: int, busy_s: float) -> np.uint64:
    """Times that differ only in their last bits count as equal."""
    return mix(mix(signature, index), int(np.float64(busy_s).view(np.int64)) >> 16)


@kernel
def _sign_links(
    messages: Floats, bytes_per_s: Floats, index: int, signature: Signatures
) -> tuple[Indices, Floats]:
    """Returns the links that carry any messages, and how many."""
    count = 0
    for link in range(len(messages)):
        signed = _signed(signature[link], index, messages[link] / bytes_per_s[link])
        signature[link] = signed if messages[link] else signature[link]
        count += messages[link] != 0
    links, amounts, count = np.empty(count + 1, np.int32), np.empty(count + 1), 0
    for link in range(len(messages)):
        links[np.uint32(count)], amounts[np.uint32(count)] = link, messages[link]
        count += messages[link] != 0
    return links[:count], amounts[:count]


@kernel
def _server_keys(rows: Indices, bytes_per_s: Floats) -> Keys:
    """`rows` is indexed by transfer and server."""
    keys, bits = np.zeros(len(bytes_per_s), np.uint64), bytes_per_s.view(np.int64)
    for resource in range(bytes_per_s.shape[1]):
        for server in range(len(keys)):
            keys[server] = mix(keys[server], bits[server, resource])
    for transfer in range(len(rows)):
        for server in range(len(keys)):
            keys[server] = mix(keys[server], rows[transfer, server])
    return keys.view(np.int64)


@kernel
def _sign_servers(
    row: Indices, messages: Floats, bytes_per_s: Floats, index: int, signatures: Signatures
) -> None:
    for server in range(len(row)):
        for resource in range(messages.shape[1] if row[server] != NONE else 0):
            amount, before = (
                messages[np.uint32(row[server]), resource],
                signatures[server, resource],
            )
            signed = _signed(before, index, amount / bytes_per_s[server, resource])
            signatures[server, resource] = signed if amount else before


@kernel
def _kept_uses(
    links: Indices,
    on_links: Floats,
    place: Indices,
    row: Indices,
    on_servers: Floats,
    servers: Indices,
    own: Indices,
    kept_links: int,
) -> tuple[Indices, Floats]:
    """Those of the links that have a `place`, and then of the `own` resources of `servers`."""
    most, count = min(len(links), kept_links) + len(own) + 1, 0
    resource, amount = np.empty(most, np.int32), np.empty(most)
    for use in range(len(links)):
        number = place[np.uint32(links[use])]
        resource[np.uint32(count)], amount[np.uint32(count)] = number, on_links[use]
        count += number != NONE
    for kept in range(len(own)):
        if row[servers[kept]] != NONE:
            resource[count] = kept_links + kept
            amount[count] = on_servers[row[servers[kept]], own[kept]]
            count += amount[count] != 0
    return resource[:count].copy(), amount[:count].copy()
