"""A store that users have filled keeps room to be freed in, and stores nothing that it refuses."""

import random
import re
from functools import partial

import pytest

from fabricsearch.cli.errors import Failure
from fabricsearch.client import Client, InputError
from fabricsearch.service.log import layout
from fabricsearch.service.log.cable_lists import INLINE_BYTES
from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.store.base import Transaction, prefix
from fabricsearch.store.etcd import EtcdStore
from tests.cli.support import small
from tests.cli.test_cluster import folder as folder
from tests.fixtures.keys import with_store
from tests.store.etcd_cluster import patiently
from tests.waiting import until


async def fill_to_the_quota(store):
    for number in range(90):
        write = Transaction(puts=[(b"~big/%d" % number, bytes(100_000))])
        await patiently(partial(store.commit, write))


def long_list(path, seed, gpus=64):
    """Too long to be kept inside a result."""
    name = random.Random(seed).randbytes(70).hex()
    rows = [f"gpu{gpu},leaf-{name}-{gpu % 8 // 2},400\n" for gpu in range(gpus)]
    path.write_text("".join(["a,b,gbps\n", *rows]))
    assert path.stat().st_size > INLINE_BYTES
    return path


def test_refused_lists_take_no_room_and_a_full_store_can_be_freed(command, folder, tmp_path):
    options = ["--nodes", 1, "--workers", 1, "--servers", 1, "--quota-mib", 8, "--timeout", 300]
    cluster = command("cluster", "up", "--data", folder, *options, "--json").json
    open_store = partial(EtcdStore, ClusterPlan.load(folder).etcd_config(folder))
    with Client(cluster["servers"], cluster["token"]) as client:
        running = client.submit(small(100_000))
        blobs = prefix(layout.data(running.id) + b"o/")

        def stored():
            return len(with_store(open_store, lambda store: store.read(blobs)).spans[0])

        with pytest.raises(InputError):
            running.score(long_list(tmp_path / "cut.csv", 1, gpus=60))
        assert stored() == 0
        good = long_list(tmp_path / "good.csv", 2)
        own = running.score(good, name="vendor")
        assert stored() == 1
        equal = tmp_path / "equal.csv"
        equal.write_text(re.sub(r"leaf-\w+", "leaf", good.read_text()))
        assert running.score(equal, name="vendor") == own

        with_store(open_store, fill_to_the_quota)
        until(lambda: "the store is full" in (running.status().message or ""))
        assert running.score(good, name="vendor") == own
        assert running.score(equal, name="vendor") == own
        for cables, name in (long_list(tmp_path / "new.csv", 3), "vendor"), (good, "a new name"):
            with pytest.raises(Failure, match="full"):
                running.score(cables, name=name)
        assert stored() == 1
        assert running.cancel().state == "cancelled"
        assert running.archive(tmp_path / "a.zip").archived
