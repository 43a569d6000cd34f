"""Damage that no checksum shows is never taken from one peer while another holds the whole copy."""

import contextlib
import re
import shutil

import pytest

from fabricsearch.service.log import layout
from fabricsearch.service.log.records import encode
from fabricsearch.service.node.catch_up.fetch import Fetcher
from fabricsearch.service.node.catch_up.second_opinion import Disputed, agreed_list
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.etcd_files.contents import Contents
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.etcd_files.revisions import KeyValue, name_of
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.store.base import Guard, Transaction, Unavailable
from fabricsearch.store.etcd_gateway import Reply
from tests.service.node.test_audit import BLAME, damage, is_mended, own_copy
from tests.service.node.test_damage_in_outages import hide_a_record
from tests.service.node.test_fetching import flush
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually

KEY, VALUE = layout.named(layout.HEADERS, "campaign"), encode("header")


async def with_a_header(nodes):
    async with nodes.store() as store:
        await patiently(lambda: store.commit(Transaction(puts=[(KEY, VALUE)])))
    await nodes.save(100)
    for name in nodes.processes:
        await flush(nodes, name)
    return await own_copy(nodes, min(nodes.processes), KEY)


def change_the_key(nodes, name):
    damage(nodes, name, KEY, VALUE, "key")


async def stop_n3_and_harm_n1(nodes, harm):
    nodes.cut_power("n3")
    nodes.kill("n1")
    harm(nodes, "n1")
    nodes.start("n1")
    await nodes.serving("n1", "n2")


async def test_a_changed_key_on_one_of_two_peers_is_not_fetched(cluster, tmp_path):
    nodes = await cluster()
    [(_, sound)] = await with_a_header(nodes)
    await stop_n3_and_harm_n1(nodes, change_the_key)
    store_file(tmp_path).parent.mkdir(parents=True)
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        with contextlib.closing(Fetcher(remote, tmp_path)) as fetcher, pytest.raises(Disputed):
            await fetcher.go_round(nodes.plan.nodes["n1"], [nodes.plan.nodes["n2"]])
    fetched = store_file(tmp_path).read_bytes()
    assert fetched.count(VALUE) == fetched.count(sound)


@pytest.mark.parametrize("harm", [change_the_key, hide_a_record])
@pytest.mark.parametrize("is_outage", [False, True])
async def test_an_empty_node_takes_no_side_and_its_old_disk_settles_it(cluster, harm, is_outage):
    nodes = await cluster()
    sound = await with_a_header(nodes)
    await stop_n3_and_harm_n1(nodes, harm)
    nodes.data("n3").rename(nodes.folder / "n3.copy")
    if is_outage:
        nodes.cut_power()
        nodes.start()
    else:
        nodes.start("n3")
    await nodes.serving("n1", "n2")
    await eventually(lambda: nodes.log("n3").count("takes neither") >= 5)
    assert "step: Inherit" not in nodes.log("n3")
    nodes.cut_power("n3")
    nodes.swap_disk("n3")
    nodes.start("n3")
    await nodes.check()
    await is_mended(nodes, "n1", KEY, sound)
    assert BLAME not in nodes.log("n2") + nodes.log("n3")


async def test_the_log_settles_a_key_that_was_written_while_a_node_rebooted(cluster):
    nodes = await cluster()
    nodes.cut_power("n3")
    sound = await with_a_header(nodes)
    nodes.kill("n1")
    change_the_key(nodes, "n1")
    nodes.start("n1")
    await nodes.serving("n1", "n2")
    nodes.start("n3")
    await eventually(lambda: re.search("takes neither|step: Inherit", nodes.log("n3")))
    assert "takes neither" not in nodes.log("n3")
    await is_mended(nodes, "n1", KEY, sound)
    assert BLAME not in nodes.log("n2") + nodes.log("n3")


def change_the_version(nodes, name):
    path, tail = store_file(nodes.data(name) / "etcd"), KeyValue(value=VALUE).SerializeToString()
    first, third = (KeyValue(version=each).SerializeToString() + tail for each in (1, 3))
    data = path.read_bytes()
    assert first in data
    path.write_bytes(data.replace(first, third))


_UNSETTLED = pytest.mark.xfail(
    strict=True,
    raises=Disputed,
    reason="journal/bugs/changed-key-during-a-reboot-never-mends.md",
)


@pytest.mark.parametrize(
    "harm", [change_the_version, pytest.param(change_the_key, marks=_UNSETTLED)]
)
async def test_a_dead_node_s_successor_joins_beside_one_changed_bit(cluster, harm):
    nodes = await cluster()
    sound = await with_a_header(nodes)
    await stop_n3_and_harm_n1(nodes, harm)
    await nodes.admin(Admin.remove, "n3")
    nodes.start(await nodes.admin(Admin.add, nodes.spare_address()))
    await eventually(lambda: re.search("(?s)(takes neither.*){3}|step: Join", nodes.log("n4")))
    if "step: Join" not in nodes.log("n4"):
        raise Disputed(sound[0][0])
    await is_mended(nodes, "n4", KEY, sound)


async def test_an_empty_node_sides_against_a_peer_that_a_broken_value_led_astray(cluster):
    nodes = await cluster()
    sound = await with_a_header(nodes)
    await stop_n3_and_harm_n1(nodes, lambda *node: damage(*node, KEY, VALUE, "value"))
    shutil.rmtree(nodes.data("n3"))
    async with nodes.store("n2") as store:
        with contextlib.suppress(Unavailable):
            await store.commit(Transaction([Guard(KEY, VALUE)], [(b"guarded", b"")]))
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        put = nodes.plan.nodes["n2"], "kv/put", {"key": b"later"}, Reply, 3
        await patiently(lambda: remote.etcd(*put))
    nodes.start("n3")
    await nodes.serving("n3")
    await is_mended(nodes, "n1", KEY, sound)
    assert BLAME not in nodes.log("n2") + nodes.log("n3")


def holding(*revisions, compacting=0, compacted=0):
    meta = [
        (b"scheduledCompactRev", name_of(compacting or compacted)),
        (b"finishedCompactRev", name_of(compacted)),
    ]
    return Contents({name_of(each): 9 for each in revisions}, {b"meta": meta}, None)


def test_lists_that_differ_by_lagging_or_compacting_are_no_dispute():
    early, late = holding(2, 3, 4, 5), holding(3, 5, 6, 7, compacted=5)
    lists = early, holding(3, 4, 5, 6, compacting=5), late
    for given in lists:
        assert agreed_list(given, lists, {}) == given


def test_most_copies_decide_whether_an_entry_is_there():
    whole, short = holding(2, 3, 9, compacted=5), holding(2, 9, compacted=5)
    for given, other in (whole, short), (short, whole):
        with pytest.raises(Disputed):
            agreed_list(given, [other], {})
        for own in whole, short:
            assert agreed_list(given, [other], own.sizes) == own
    with pytest.raises(Withheld):
        agreed_list(short, [whole, whole], {})
