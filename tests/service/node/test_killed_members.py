"""A member that keeps ending may have a sound store, and that may be the only good copy."""

import asyncio
import contextlib
import time

import psutil

from fabricsearch.service.log.records import encode
from fabricsearch.service.node.etcd_files.tables import is_garbled
from fabricsearch.store.base import Transaction
from tests.service.node.test_audit import own_copy
from tests.service.node.test_fetching import leader_first, store_file, strand_a_write
from tests.service.node.test_second_opinions import KEY, change_the_key, with_a_header
from tests.waiting import eventually

KILLING_S = 20
"""Two rounds of three failures take 13 s."""


def sealed(puts):
    """The rig's plain values have no checksum, so every store would read as damaged."""
    return Transaction(puts=[(key, encode(key)) for key, _ in puts])


def kill_member(nodes, name):
    for child in psutil.Process(nodes.processes[name].pid).children():
        with contextlib.suppress(psutil.Error):
            if child.name() == "etcd" and "--version" not in child.cmdline():
                child.kill()


async def test_two_sound_members_that_keep_being_killed_keep_their_stores(cluster, monkeypatch):
    monkeypatch.setattr("tests.service.node.nodes.Transaction", sealed)
    nodes = await cluster()
    leader, *others = await leader_first(nodes)
    sound = await with_a_header(nodes)
    await strand_a_write(nodes, leader)
    nodes.kill()
    assert not any(is_garbled(store_file(nodes, name)) for name in others)
    change_the_key(nodes, leader)
    nodes.start()
    end = time.monotonic() + KILLING_S
    while time.monotonic() < end:
        for name in others:
            kill_member(nodes, name)
        await asyncio.sleep(0.005)
    assert not any("Hold(damaged=True)" in nodes.log(name) for name in others)
    await nodes.serving(*others)
    for name in others:
        await eventually(lambda name=name: own_copy(nodes, name, KEY))
        assert await own_copy(nodes, name, KEY) == sound
