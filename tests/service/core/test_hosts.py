"""Where a breeder puts the copies of its proposer."""

import pytest

from fabricsearch.service.server.breeder.hosts import Hosts
from fabricsearch.service.wire.protocol import Ask, Proposed

EVALUATORS = {"large": 16, "small": 4}


def at(hosts, now):
    hosts.now = now
    hosts.expire()
    for worker, evaluators in EVALUATORS.items():
        hosts.heard(worker, Ask("campaign", 1, 1, 0, evaluators=evaluators))
    return hosts


@pytest.mark.parametrize("is_silent", [False, True], ids=["killed", "silent"])
def test_a_lost_copy_is_rebuilt_on_another_worker(is_silent):
    hosts, tried = at(Hosts("campaign", "run"), 0), []
    for _ in range(4):
        hosts.send(channel := hosts.open(), b"order")
        tried.append(channel.worker)
        if not is_silent:
            hosts.receive(channel.worker, Proposed("campaign", channel.name, 1, b""))
        at(hosts, hosts.now + (21 if is_silent else 1))
        assert channel.is_lost
    assert tried == ["large", "small", "large", "small"]


def test_a_worker_that_lost_a_copy_long_ago_gets_its_share_again():
    hosts = at(Hosts("campaign", "run"), 0)
    hosts.send(channel := hosts.open(), b"order")
    hosts.receive("large", Proposed("campaign", channel.name, 1, b""))
    assert at(hosts, 100).open().worker == "large"
