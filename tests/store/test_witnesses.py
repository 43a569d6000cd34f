"""A second copy is found soon after an election, though the old leader has fallen silent."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from fabricsearch.store.base import Overdue, Span, Unavailable
from fabricsearch.store.etcd_member import refusal
from fabricsearch.store.etcd_messages import CLASSES
from fabricsearch.store.etcd_witnesses import Witnesses
from tests.service.simulation.loop import now, run_virtually

OWN, SILENT, LIMIT_S = 1, 2, 6


def second_copy(voters, elected_at_s):
    """Return the member that gave it or None, the time that it took, and each member's calls."""
    calls = Counter()

    async def call(endpoint, method, _, timeout_s):
        if method == "MemberList":
            listed = [{"id": n, "client_urls": [str(n)]} for n in range(1, voters + 1)]
            return CLASSES["MemberListResponse"](members=listed)
        calls[member := int(endpoint)] += 1
        await asyncio.sleep(timeout_s if member == SILENT else 0.002)
        if member == SILENT:
            raise Overdue("no answer")
        if now() < elected_at_s:
            raise refusal("etcdserver: no leader")
        return CLASSES["TxnResponse"](header={"member_id": member, "revision": 1})

    async def ask():
        failover = SimpleNamespace(endpoint=str(OWN), limit_s=LIMIT_S, slowest_s=0, hear_of=len)
        witnesses = Witnesses(SimpleNamespace(call=call), failover, lambda *_: True)
        try:
            return (await witnesses.second(OWN, [Span(b"k")], 0)).member, now(), calls
        except Unavailable:
            return None, now(), calls

    return run_virtually(ask())


@pytest.mark.parametrize("voters", [3, 5])
def test_voters_that_refused_during_the_election_are_asked_again(voters):
    member, took_s, calls = second_copy(voters, elected_at_s=1)
    assert member not in (None, OWN, SILENT) and took_s < 1.5
    assert calls[SILENT] == 1


@pytest.mark.parametrize("voters", [3, 5])
def test_with_no_election_it_gives_up_as_soon_as_before_and_asks_at_a_slow_pace(voters):
    member, took_s, calls = second_copy(voters, elected_at_s=1000)
    assert member is None and took_s < LIMIT_S + 1
    assert max(calls.values()) <= 4 * LIMIT_S + 1
