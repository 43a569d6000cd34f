"""A job's messages, whatever the wiring: in batches of transfers, and gathered by their servers."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.routing.keys import ODD, Keys, firsts_of, numbered
from fabricsearch.simulate.routing.network import NONE, Indices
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
    width, transfer = gpus.shape[2], np.arange(len(own), dtype=np.int32).repeat(rows)
    group = np.arange(len(transfer), dtype=np.int32).repeat(width) if width > 1 else transfer
    server = gpus.reshape(2, -1) // np.int32(size)
    gpu = gpus.reshape(2, -1) - server * np.int32(size)
    run, example = numbered(group, *server)
    place, counts, keys = _place_in_runs(run, len(example), gpu)
    team, first = numbered(keys.ravel())
    sizes = np.tile(counts, 2).take(first)
    members = np.full((len(first), counts.max(initial=1)), NONE, np.int32)
    _list_members(run, place, gpu, team.reshape(2, -1), members)
    row, shape = example // np.int32(width), gpus.shape[1:]
    runs = Runs(transfer.take(row), row, server.take(example, 1), team.reshape(2, -1))
    places = run.reshape(shape), place.reshape(shape)
    how = (sent.all_to_all_flows, sent.relays) if width > 1 else (sent.flows, False)
    return Batch(numbers, firsts_of(np.array(rows)), *places, runs, members, sizes, *how)


@kernel
def _place_in_runs(
    run: Indices, runs: int, gpu: Indices
) -> tuple[NDArray[np.int16], Indices, Keys]:
    """Each sender's place, each run's size, and by side and run a key for its GPUs in order."""
    place, counts = np.empty(len(run), np.int16), np.zeros(runs, np.int32)
    keys = np.zeros((2, runs), np.uint64)
    for sender in range(len(run)):
        own = np.uint32(run[sender])
        place[sender], counts[own] = counts[own], counts[own] + 1
        for side in range(2):
            keys[side, own] = keys[side, own] * ODD + np.uint64(gpu[side, sender] + 1)
    return place, counts, keys


@kernel
def _list_members(
    run: Indices, place: NDArray[np.int16], gpu: Indices, team: Indices, members: Indices
) -> None:
    for side in range(2):
        for sender in range(len(run)):
            own = np.uint32(team[side, np.uint32(run[sender])])
            members[own, np.uint32(place[sender])] = gpu[side, sender]
