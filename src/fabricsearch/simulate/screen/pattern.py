"""A phase's traffic as the screen uses it: server pairs, each with one of a few motifs."""

from collections.abc import Iterator, Sequence
from itertools import product
from typing import NamedTuple

import numpy as np

from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.traffic import Traffic

_Messages = tuple[tuple[int, ...], tuple[int, ...], float]
"""Senders and receivers, numbered within their servers, and the size of each message."""


class Pattern(NamedTuple):
    """In exchange e, server `source[e]` sends the messages of `motif[e]` to server `target[e]`.

    Motif m has the messages first[m] to first[m + 1] - 1, with GPUs numbered within their server.
    Exchanges within a server share no motif with exchanges between servers.
    """

    source: Indices
    target: Indices
    motif: Indices
    first: Indices
    sender: Indices
    receiver: Indices
    size: Floats


def make_pattern(parts: Sequence[tuple[Traffic, float]], gpus_per_server: int) -> Pattern:
    """All the parts at once, each with every message of the size given."""
    between: dict[tuple[int, int], list[_Messages]] = {}
    for traffic, size in parts:
        rows = zip(traffic.senders.tolist(), traffic.receivers.tolist(), strict=True)
        for row in rows:
            ends = (_by_server(gpus, gpus_per_server) for gpus in row)
            for (source, senders), (target, receivers) in product(*ends):
                between.setdefault((source, target), []).append((senders, receivers, size))
    motifs: dict[tuple[bool, tuple[_Messages, ...]], int] = {}
    exchanges = [
        (source, target, motifs.setdefault((source == target, tuple(sorted(sent))), len(motifs)))
        for (source, target), sent in sorted(between.items())
    ]
    messages = [list(_messages(*motif)) for motif in motifs]
    first = np.cumsum([0, *map(len, messages)]).astype(np.int32)
    sender, receiver, sizes = np.array([m for motif in messages for m in motif]).reshape(-1, 3).T
    source_of, target_of, motif_of = np.array(exchanges, np.int32).reshape(-1, 3).T.copy()
    ends_of = sender.astype(np.int32), receiver.astype(np.int32)
    return Pattern(source_of, target_of, motif_of, first, *ends_of, sizes.copy())


def _by_server(gpus: list[int], gpus_per_server: int) -> list[tuple[int, tuple[int, ...]]]:
    if len(gpus) == 1:
        return [(gpus[0] // gpus_per_server, (gpus[0] % gpus_per_server,))]
    members: dict[int, list[int]] = {}
    for gpu in gpus:
        members.setdefault(gpu // gpus_per_server, []).append(gpu % gpus_per_server)
    return [(server, tuple(places)) for server, places in members.items()]


def _messages(local: bool, sent: tuple[_Messages, ...]) -> Iterator[tuple[int, int, float]]:
    for senders, receivers, size in sent:
        for sender, receiver in product(senders, receivers):
            if not local or sender != receiver:
                yield sender, receiver, size
