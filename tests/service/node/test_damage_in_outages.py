"""All lose power, and the store that goes with the newest log has damage that no checksum shows."""

import os

import pytest

from fabricsearch.service.node import bolt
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


def move_its_place_in_the_log(nodes, name):
    def where(tree):
        entries = {each.key: each for node in tree.nodes(b"meta") for each in node.entries}
        return entries[b"consistent_index"].offset + 5, 0x10

    change_a_bit(nodes, name, where)


@pytest.mark.parametrize("harm", [hide_a_record, change_the_price, move_its_place_in_the_log])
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
    assert all("step: Inherit" in nodes.log(name) for name in others)
    nodes.kill(leader)
    await nodes.check()
    for name in others:
        await holds_itself(nodes, name, b"fill/0", [PRICE])
