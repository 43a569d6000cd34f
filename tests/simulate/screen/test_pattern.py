"""A pattern holds exactly its traffic's messages, and equal exchanges share a motif."""

from collections import Counter
from itertools import product

import numpy as np
import pytest

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.rotations import rotations_in
from fabricsearch.simulate.workload.job import Transport
from fabricsearch.simulate.workload.traffic import Traffic
from validation.screen.naive import messages_of


def random_traffic(random, gpus):
    width = int(random.choice([1, 1, 2, 6]))
    senders = random.permutation(gpus).astype(np.int32).reshape(-1, width)
    receivers = np.roll(senders, 1) if width == 1 else senders
    return Traffic(senders, receivers, np.zeros(len(senders), np.int32), np.ones(len(senders)))


def load_of(parts, gpus, per_server):
    return Load(
        parts, 1, Cluster(gpus=gpus, gpus_per_server=per_server), Transport(0, 0, True), False
    )


def ring_of(gpus, per_server):
    senders = np.arange(gpus, dtype=np.int32).reshape(-1, 1)
    return Traffic(senders, (senders + per_server) % gpus, np.zeros(gpus, np.int32), np.ones(gpus))


@pytest.mark.parametrize("seed", range(40))
def test_against_listing_every_message(seed):
    random = np.random.default_rng(seed)
    per_server = int(random.choice([1, 2, 4, 6]))
    parts = [(random_traffic(random, 48), size) for size in (1.0, 2.5)[: 1 + seed % 2]]

    def group(row, *ends):
        servers = {gpu // per_server for gpu in ends}
        return frozenset(gpu for gpu in row if len(row) > 1 and gpu // per_server in servers)

    expected = Counter(
        (sender, receiver, size, group(row[0], sender, receiver))
        for traffic, size in parts
        for row in zip(traffic.senders.tolist(), traffic.receivers.tolist(), strict=True)
        for sender, receiver in product(*row)
        if sender != receiver
    )
    assert Counter(messages_of(load_of(parts, 48, per_server), per_server)) == expected


def test_a_ring_of_servers_has_one_motif():
    assert len(load_of([(ring_of(64, 8), 1.0)], 64, 8).pattern.motifs) == 1


def test_an_all_to_all_takes_a_seat_a_server_however_wide_it_is():
    gpus = np.arange(131_072, dtype=np.int32).reshape(2, -1)
    load = load_of([(Traffic(gpus, gpus, np.zeros(2, np.int32), np.ones(2)), 1.0)], 131_072, 8)
    assert len(load.pattern.seats) == 16_384


@pytest.mark.parametrize("seed", range(20))
def test_every_rotation_that_is_listed_keeps_the_messages(seed):
    random, size = np.random.default_rng(seed), (2, 4, 6)[seed % 3]
    groups = np.arange(48, dtype=np.int32).reshape(-1, int(random.choice([2, 3, 4, 8, 12])))
    experts = Traffic(groups, groups, np.zeros(len(groups), np.int32), np.ones(len(groups)))
    load = load_of([(experts, 1.0), (ring_of(48, size), 2.0)][: 1 + seed % 2], 48, size)
    messages = Counter(messages_of(load, size))
    assert len(load.rotations)
    for block, step, width, turn in rotations_in(48 // size, size)[load.rotations].tolist():
        server, place = np.divmod(np.arange(48), size)
        server += (server + step) % block - server % block
        to = (server * size + place - place % width + (place + turn) % width).tolist()
        moved = [
            (to[a], to[b], w, frozenset(to[g] for g in team))
            for a, b, w, team in messages.elements()
        ]
        assert Counter(moved) == messages


@pytest.mark.parametrize("seed", range(8))
def test_a_pattern_s_streaks_spell_out_its_seats(seed):
    parts = [(random_traffic(np.random.default_rng(seed), 48), 1.0), (ring_of(48, 2), 0.5)]
    pattern = load_of(parts[seed % 2 :], 48, 2).pattern
    seats, streaks = np.asarray(pattern.seats), np.asarray(pattern.streaks).tolist()
    spelt = [
        (server + place * stride, role, token)
        for first, size, length, stride in streaks
        for place in range(length)
        for server, role, token in seats[first : first + size].tolist()
    ]
    assert spelt == seats.tolist()
    assert len(streaks) < len(pattern.first_seat) - 20
