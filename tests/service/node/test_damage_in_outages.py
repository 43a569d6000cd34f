"""All lose power, and the disk with the newest log has damage that no checksum shows."""

import os
from itertools import pairwise

import pytest

from fabricsearch.service.node.etcd_files import bolt, etcd_log
from fabricsearch.service.node.etcd_files.raft_log import read_log
from tests.service.node.test_fetching import (
    PRICE,
    change_the_price,
    flush,
    holds_itself,
    leader_first,
    put,
    store_file,
    strand_a_write,
)
from tests.service.node.test_fetching_faults import odd as odd

_COUNT_AT = 10
"""In a page's header."""
_KIND_AT = 9
"""In a record of the log, after its size and a tag."""


def change_a_bit(nodes, name, where):
    with store_file(nodes, name).open("r+b", buffering=0) as file:
        offset, mask = where(bolt.tree_in(file))
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ mask]), offset)


def hide_a_record(nodes, name):
    def where(tree):
        leaves = (node for node in tree.nodes(bolt.HISTORY) if node.entries)
        leaf = next(node for node in leaves if b"t/0" in tree.value(node.entries[-1]))
        return leaf.page * tree.meta.page_bytes + _COUNT_AT, len(leaf.entries) & -len(leaf.entries)

    change_a_bit(nodes, name, where)


def move_its_place_in_the_log(nodes, name, byte=4):
    def where(tree):
        entries = {each.key: each for node in tree.nodes(b"meta") for each in node.entries}
        return entries[b"consistent_index"].offset + byte, 0x10

    change_a_bit(nodes, name, where)


def move_its_place_a_little(nodes, name):
    move_its_place_in_the_log(nodes, name, byte=6)


@pytest.mark.parametrize("harm", [hide_a_record, change_the_price, move_its_place_a_little])
async def test_the_others_keep_their_stores_and_take_only_its_log(cluster, odd, harm):
    odd("quiet")
    nodes = await cluster()
    await put(nodes, 1, PRICE)
    await nodes.save(100)
    leader, *others = await leader_first(nodes)
    for name in nodes.processes:
        await flush(nodes, name)
    await strand_a_write(nodes, leader)
    nodes.cut_power()
    harm(nodes, leader)
    nodes.start(*others)
    for name in others:
        await nodes.waits(name, f"logs with {leader}.")
    nodes.start(leader)
    await nodes.serving(*others)
    if harm is move_its_place_a_little:  # That shows against the logs, so nothing is taken.
        assert "step: Hold(damaged=True)" in nodes.log(leader)
    else:
        assert all("step: Inherit" in nodes.log(name) for name in others)
    nodes.kill(leader)
    await nodes.check()
    for name in others:
        await holds_itself(nodes, name, b"fill/0", [PRICE])


@pytest.mark.parametrize(("byte", "words"), [(4, "far past"), (6, "Hold(damaged=True)")])
async def test_a_node_that_lags_takes_no_store_whose_place_has_changed(cluster, byte, words):
    nodes = await cluster()
    _, lagging, _ = await leader_first(nodes)
    nodes.cut_power(lagging)
    await nodes.save(100)
    leader, other = await leader_first(nodes)
    await strand_a_write(nodes, leader)
    nodes.cut_power()
    move_its_place_in_the_log(nodes, leader, byte)
    nodes.start()
    await nodes.check()
    assert words in nodes.log(leader) and words not in nodes.log(other)


async def test_a_log_ends_before_a_record_whose_kind_has_changed(cluster):
    nodes = await cluster(1)
    await put(nodes, 50, PRICE)
    nodes.cut_power()
    folder = nodes.data("n1") / "etcd"
    [path] = etcd_log.segments(folder)
    sound, start = list(etcd_log.records(path.read_bytes())), 0
    assert len({kind for kind, *_ in sound}) == 5
    content = path.read_bytes()[: sound[-1][3]]
    for number, (kind, _, _, end) in enumerate(sound):
        for bit in range(8):
            changed = bytearray(content)
            changed[start + _KIND_AT] = kind ^ 1 << bit
            assert list(etcd_log.records(bytes(changed))) == sound[:number]
        start = end
    path.write_bytes(changed)
    assert not ((found := read_log(folder)) and found.tail)


async def test_a_changed_kind_in_the_newest_log_reaches_no_other_node(cluster, odd):
    odd("quiet")
    nodes = await cluster()
    leader, *_ = await leader_first(nodes)
    await strand_a_write(nodes, leader)
    nodes.cut_power()
    path = etcd_log.segments(nodes.data(leader) / "etcd")[-1]
    content = bytearray(path.read_bytes())
    found = pairwise(etcd_log.records(bytes(content)))
    starts = [before[3] for before, each in found if each[0] == etcd_log.STATE]
    content[starts[-5] + _KIND_AT] ^= 4
    path.write_bytes(content)
    nodes.start()
    await nodes.check()
