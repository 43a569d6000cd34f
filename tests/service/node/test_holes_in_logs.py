"""A sector of a lone node's log reads as zeros, which is also how a torn end looks."""

import pytest

from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.etcd_files.raft_log import read_log
from tests.service.node.test_fetching import flush, put, store_file
from tests.service.node.test_fetching_faults import odd as odd

SECTOR = 512


async def stopped(cluster, odd):
    odd("quiet")
    nodes = await cluster(1)
    await flush(nodes, "n1")
    earlier = store_file(nodes, "n1").read_bytes()
    await nodes.save(100)
    await put(nodes, 1, b"x" * 4 * SECTOR)
    await flush(nodes, "n1")
    nodes.cut_power()
    [path] = etcd_log.segments(nodes.data("n1") / "etcd")
    return nodes, path, path.read_bytes().rstrip(b"\0") + bytes(SECTOR), earlier


def zeroed(content, at):
    at -= at % SECTOR
    return content[:at] + bytes(SECTOR) + content[at + SECTOR :]


async def test_no_hole_before_a_later_sync_passes_for_the_end(cluster, odd):
    nodes, path, content, _ = await stopped(cluster, odd)
    for at in range(0, content.index(b"fill/0") - SECTOR, SECTOR):
        path.write_bytes(zeroed(content, at))
        assert not ((found := read_log(nodes.data("n1") / "etcd")) and found.tail), at


@pytest.mark.parametrize("shown_by", ["log", "store"])
async def test_the_node_refuses_to_serve_less(cluster, odd, shown_by):
    nodes, path, content, earlier = await stopped(cluster, odd)
    if shown_by == "log":
        store_file(nodes, "n1").write_bytes(earlier)
        path.write_bytes(harmed := zeroed(content, content.index(b"t/00050")))
    else:
        end = next(end for _, data, _, end in etcd_log.records(content) if b"t/00050" in data)
        path.write_bytes(harmed := content[:end].ljust(len(content), b"\0"))
    nodes.start()
    report = await nodes.reaches("n1", lambda each: each.serving or "restore" in each.awaiting)
    assert report.held and path.read_bytes() == harmed


async def test_a_write_whose_sectors_landed_out_of_order_is_a_torn_end(cluster, odd):
    nodes, path, content, earlier = await stopped(cluster, odd)
    torn = content.index(b"fill/0") + 2 * SECTOR
    ends = (end for kind, _, _, end in etcd_log.records(content) if kind == etcd_log.STATE)
    written = content[: next(end for end in ends if end > torn)].ljust(len(content), b"\0")
    path.write_bytes(zeroed(written, torn))
    store_file(nodes, "n1").write_bytes(earlier)
    nodes.start()
    await nodes.check()
