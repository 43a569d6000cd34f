"""The commands on real etcd whose quota is used up, under a running campaign."""

import contextlib
import os
from functools import partial

from fabricsearch.client import Client, Saved
from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.store.base import StoreFull, Transaction, Unavailable, prefix
from fabricsearch.store.etcd import EtcdStore
from tests.cli.support import small, write_campaign
from tests.cli.test_cluster import folder as folder
from tests.fixtures.keys import with_store
from tests.waiting import until


async def fill(store):
    """Past the point at which results stop, to where etcd refuses every write."""
    while True:
        try:
            await store.commit(Transaction(puts=[(b"big/" + os.urandom(8), bytes(100_000))]))
        except StoreFull:
            return
        except Unavailable:
            pass


async def empty(store):
    with contextlib.suppress(Unavailable):
        return await store.commit(Transaction(deletes=[prefix(b"big/")]))


def test_each_command_says_that_it_is_full_and_archiving_works(
    command, folder, tmp_path, monkeypatch
):
    options = ["--nodes", 1, "--workers", 1, "--servers", 2, "--quota-mib", 16, "--timeout", 300]
    cluster = command("cluster", "up", "--data", folder, *options, "--json").json
    monkeypatch.setenv("FABRICSEARCH_SERVERS", ",".join(cluster["servers"]))
    monkeypatch.setenv("FABRICSEARCH_TOKEN", cluster["token"])
    open_store = partial(EtcdStore, ClusterPlan.load(folder).etcd_config(folder))
    with Client() as client:
        finished = client.submit(small(20))
        finished.wait()
        running = client.submit(small(100_000))
        until(lambda: running.status().spent)
        own = finished.score("fat-tree:3.2T:2x200G", "fine")
        results, front = list(finished.results()), finished.front()

        with_store(open_store, fill)
        until(lambda: "the store is full" in (running.status().message or ""))
        stalled = running.status()
        assert stalled.screens_per_s is None
        file = write_campaign(tmp_path / "c.yaml", small())
        cables = tmp_path / "cables.csv"
        command("export", finished.id, "cheapest", "--format", "cables", "--out", cables)
        for refused in (
            command("score", running.id, cables),
            command("submit", file),
        ):
            assert refused.status == 1 and "full" in refused.err and "archive" in refused.err
        assert command("archive", finished.id, "--out", tmp_path / "a.zip", "--json").json[
            "archived"
        ]
        assert list(Saved(tmp_path / "a.zip").results()) == results
        assert finished.front() == front and own in finished.marked()

        until(lambda: with_store(open_store, empty))
        until(lambda: running.status().spent > stalled.spent + 20)
        assert running.cancel().message is None
        assert command("audit", running.id, "--json").json["ok"]
