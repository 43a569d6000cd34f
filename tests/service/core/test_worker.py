"""A worker agent's decisions, one message at a time."""

import itertools
from unittest.mock import Mock

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.search.task import Task
from fabricsearch.service.pool.events import Keyed
from fabricsearch.service.wire.protocol import (
    CLOSED,
    USER_LEASE,
    Active,
    Ask,
    Claim,
    Closed,
    Owner,
    Report,
    Routes,
    Tasks,
    Text,
)
from fabricsearch.service.worker.machine import Worker
from fabricsearch.simulate.result import SIMULATOR


def routes(revision, campaign, url):
    owner = Owner(url, revision)
    return Routes(revision, [url], [owner], {campaign: Active("team", SIMULATOR, owner)})


def connected_worker():
    pool = Mock(pace=1, processes=2, room=4, is_backed_up=lambda team: False)
    worker = Worker(pool, itertools.count())
    worker.connection("server", True, 0)
    worker.receive("server", routes(1000, "campaign", "server"), 0)
    return worker, pool


def sent(worker, kind):
    return [message for _, message in worker.outgoing if isinstance(message, kind)]


@pytest.mark.parametrize(("lease", "limits"), [("seed", []), (USER_LEASE + "1", [CLOSED])])
def test_only_a_waiting_user_is_told_that_a_campaign_has_closed(lease, limits):
    """A breeder would say that the user's wiring is left out."""
    worker, pool = connected_worker()
    task = Task("screen", CableList("mine"), "user")
    worker.receive("server", Tasks("campaign", "team", None, {lease: task}), 0)
    worker.receive("server", Text("campaign", "", "{}"), 0)
    worker.advance(0)
    worker.evaluated(Keyed(pool.key.call_args.args[0], 0, "ab" * 16), 0)
    [claim] = sent(worker, Claim)
    worker.receive("server", Closed(claim.attempt), 0)
    assert [report.limit for report in sent(worker, Report)] == limits


@pytest.mark.parametrize(("gone", "limits"), [("", []), ("hash", [CLOSED])])
def test_a_seed_is_refused_for_its_lost_cable_list_but_not_for_its_campaigns_end(gone, limits):
    worker, _ = connected_worker()
    task = Task("screen", CableList(sha256="hash"), "user")
    worker.receive("server", Tasks("campaign", "team", None, {"seed": task}), 0)
    worker.receive("server", Text("campaign", gone, None), 0)
    assert [report.limit for report in sent(worker, Report)] == limits


def test_a_worker_follows_a_lone_node_that_has_been_rolled_back():
    worker, _ = connected_worker()
    worker.receive("server", routes(5, "stale", "server"), 0)
    assert list(worker.routes.campaigns) == ["campaign"]
    worker.connection("server", False, 1)
    worker.connection("server", True, 2)
    worker.receive("server", Routes(0, [], [], {}), 2)
    assert list(worker.routes.campaigns) == ["campaign"]
    worker.receive("server", routes(10, "new", "server"), 2)
    worker.receive("server", routes(9, "stale", "server"), 2)
    worker.tick(2)
    worker.ask(2)
    assert {ask.campaign for ask in sent(worker, Ask)} == {"new"}
