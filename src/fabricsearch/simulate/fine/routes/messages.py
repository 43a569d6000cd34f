"""A job's messages, whatever the wiring: in batches of transfers, and gathered by their servers."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.routing.keys import firsts_of, numbered, row_keys, spelled_out
from fabricsearch.simulate.routing.network import NONE, Indices, group_by
from fabricsearch.simulate.workload.job import Transport
from fabricsearch.simulate.workload.traffic import Traffic

_BATCH_SENDERS, _BATCH_MESSAGES = 1 << 16, 1 << 20
SAMPLED_MESSAGES, SAMPLED_RECEIVERS = 1 << 14, 8


class Runs(NamedTuple):
    """A run is a transfer's messages from one server to another, or a server's members of one
    all-to-all. Its GPUs, numbered within their server, are a team.
    """

    transfer: Indices
    row: Indices
    """Of its first GPU."""
    server: Indices
    """Indexed by side (sending, receiving) and run, as is `team`."""
    team: Indices


class Batch(NamedTuple):
    """Transfers that follow each other and are routed together. They are numbered from 0 here."""

    transfers: range
    """Their numbers in the job."""
    first_row: Indices
    """Of each transfer, in `run`."""
    run: Indices
    """Of each sender, in rows as in `Traffic`."""
    place: NDArray[np.int16]
    """Of each sender in its run."""
    runs: Runs
    members: Indices
    """Of each team, and then NONE."""
    team_size: Indices
    flows_per_pair: int
    relays: bool
    """Whether the members of a row relay for each other."""

    @property
    def is_all_to_all(self) -> bool:
        """Does each sender send to the rest of its row, or only to one receiver?"""
        return bool(self.run.shape[1] > 1)

    @property
    def stride(self) -> int:
        """A replay of a wide all-to-all needs only one message in so many, if that is over 1."""
        width = int(self.run.shape[1])
        messages = int(np.diff(self.first_row).max()) * width * width
        return min(messages // SAMPLED_MESSAGES, width // SAMPLED_RECEIVERS)


def batches_of(
    transfers: Sequence[Traffic], gpus_per_server: int, sent: Transport, first: int = 0
) -> list[Batch]:
    """A batch shares its routes, and is small enough to be routed in little memory.

    The transfers are numbered from `first` on.
    """
    batches = (_batch(transfers, numbers, gpus_per_server, sent) for numbers in _ranges(transfers))
    return [
        one._replace(transfers=range(first + one.transfers.start, first + one.transfers.stop))
        for one in batches
    ]


def _ranges(transfers: Sequence[Traffic]) -> Iterator[range]:
    start = senders = 0
    for index, traffic in enumerate(transfers):
        width, senders = traffic.senders.shape[1], senders + traffic.senders.size
        is_full = senders > _BATCH_SENDERS or senders * width > _BATCH_MESSAGES
        if index > start and (is_full or width != transfers[start].senders.shape[1]):
            yield range(start, index)
            start, senders = index, traffic.senders.size
    yield range(start, len(transfers))


def _batch(transfers: Sequence[Traffic], numbers: range, size: int, sent: Transport) -> Batch:
    own = [transfers[number] for number in numbers]
    gpus = np.stack([np.concatenate([traffic[side] for traffic in own]) for side in range(2)])
    rows = [len(traffic.senders) for traffic in own]
    width, transfer = gpus.shape[2], spelled_out(np.array(rows))[0]
    row = np.arange(len(transfer), dtype=np.int32).repeat(width)
    server, gpu = np.divmod(gpus.reshape(2, -1), np.int32(size))
    run, example = numbered(row if width > 1 else transfer, *server)
    groups, place = group_by(run, len(example)), np.empty_like(run)
    place[groups.members] = spelled_out(np.diff(groups.first))[1]
    members = np.full((2 * len(example), place.max(initial=0) + 1), NONE, np.int32)
    members[run, place], members[len(example) + run, place] = gpu
    team, first = numbered(row_keys(members))
    members, shape = members[first], gpus.shape[1:]
    runs = Runs(transfer[row[example]], row[example], server.take(example, 1), team.reshape(2, -1))
    sizes = (members != NONE).sum(axis=1, dtype=np.int32)
    places = run.reshape(shape), place.reshape(shape).astype(np.int16)
    how = (sent.all_to_all_flows, sent.relays) if width > 1 else (sent.flows, False)
    return Batch(numbers, firsts_of(np.array(rows)), *places, runs, members, sizes, *how)
