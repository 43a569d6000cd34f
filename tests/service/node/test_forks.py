"""A deposed leader's last write commits after all, at a position that a client has read past."""

import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.ledger import Ledger
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.eras import Era
from fabricsearch.service.node.supervise import deposed
from fabricsearch.service.node.supervise.standing import Standing
from fabricsearch.service.server.reader.prefix import place_in
from fabricsearch.store.base import prefix
from tests.service.logs import CREATION, ID, readers_of, result_of, saving, streamed
from tests.service.node.test_backups import back_up as back_up
from tests.service.node.test_backups import commit, restored
from tests.service.node.test_fetching import leader_first, strand_a_write
from tests.store.etcd_cluster import patiently


async def results_in(nodes, after=0):
    async with nodes.store() as store:
        return await patiently(lambda: streamed(readers_of(store), after))


async def forked(nodes, leader, *others):
    """The leader dies with a batch in its log. Returns what a client then reads from the others."""
    await commit(nodes, puts=[*CREATION.puts, *saving([result_of(1)]).puts])
    nodes.snapshot(others[0])
    await strand_a_write(nodes, leader, saving([result_of(2)], lane=1))
    nodes.kill()
    nodes.start(*others)
    await commit(nodes, puts=saving([result_of(3)], lane=2).puts)
    return await results_in(nodes)


async def check_no_skip(nodes, shared, lost):
    for _ in range(lost["position"] - shared["position"]):  # So that it is not in the future.
        await commit(nodes, puts=[(b"later", b"")])
    kept, stranded = await results_in(nodes)
    assert kept == shared and stranded["position"] <= lost["position"]
    assert await results_in(nodes, place_in(shared["cursor"])) == [stranded]
    with pytest.raises(Conflict, match="again from the start"):
        await results_in(nodes, place_in(lost["cursor"]))
    async with nodes.store() as store:
        with pytest.raises(Conflict, match="again from the start"):
            readers, upto = readers_of(store), place_in(lost["cursor"])
            await patiently(lambda: readers.front(None, ID, "screen", upto))
    for each in (stranded, lost):
        await check_refuses_the_bare_position(nodes, each["position"])


async def server_config(nodes, name):
    site, agreement = Site.load(nodes.folder / name), await nodes.agreement()
    async with contextlib.aclosing(Remote(site.plan, site.folder)) as remote:
        standing = Standing(site, remote, Mock(roster=agreement.roster), Mock())
        numbering = await patiently(lambda: standing.follow(agreement, ()))
    return site.server_configs([], numbering, agreement.roster.retired)[0]


async def check_refuses_the_bare_position(nodes, position):
    """As its servers are set up. As `after`, it would skip the stranded result."""
    config = await server_config(nodes, "n1")
    async with nodes.store() as store:
        readers = readers_of(store, config.etcd.jumps, config.doubted_to)
        for read in (
            lambda: streamed(readers, position),
            lambda: readers.edition(None, ID, "screen", upto=position),
            lambda: readers.edition(None, ID, "screen", after=position),
        ):
            with pytest.raises(Conflict, match="bare position"):
                await patiently(read)


async def test_after_a_wrong_trust_no_cursor_or_position_skips_a_result(cluster):
    nodes = await cluster()
    leader, old, absent = await leader_first(nodes)
    read = await forked(nodes, leader, old, absent)
    nodes.cut_power()
    nodes.swap_disk(old)
    nodes.start(leader, old)
    await nodes.trust(old)
    await nodes.serving(leader, old)
    await check_no_skip(nodes, *read)


async def test_after_a_restore_from_its_disk_no_cursor_or_position_skips_a_result(
    cluster, back_up, tmp_path
):
    nodes = await cluster()
    await commit(nodes, deletes=[prefix(b"t/")])
    leader, *others = await leader_first(nodes)
    read = await forked(nodes, leader, *others)
    nodes.kill()
    (nodes.data(leader) / "etcd" / deposed.FILE).unlink(missing_ok=True)  # As if it died at once.
    status, err = await back_up(nodes, "--from-disk", nodes.data(leader))
    assert status == 0, err
    with restored(tmp_path / "latest.zip") as again:
        await check_no_skip(again, *read)


async def test_a_lone_node_s_reboot_costs_no_position_once_the_cluster_has_grown(cluster):
    nodes = await cluster(1)
    await commit(nodes, puts=[*CREATION.puts, *saving([result_of(1)]).puts])
    [first] = await results_in(nodes)
    nodes.cut_power()
    nodes.start()
    await nodes.serving()
    await nodes.grow(1)
    config = await server_config(nodes, "n2")
    assert config.etcd.jumps and config.doubted_to < first["position"]


async def test_a_cluster_that_has_shrunk_to_one_node_loses_no_position_in_a_reboot(cluster):
    nodes = await cluster()
    for name in ("n3", "n2"):
        await nodes.admin(Admin.remove, name)
    await nodes.reaches("n1", lambda report: len(report.roster.members) == 1)
    nodes.cut_power()
    nodes.start()
    await nodes.serving()
    config = await server_config(nodes, "n1")
    assert config.etcd.jumps and not config.doubted_to


async def test_a_first_node_that_is_alone_again_doubts_the_positions_before_a_trust(cluster):
    nodes = await cluster()
    nodes.cut_power()
    nodes.start("n1", "n2")
    await nodes.trust("n1")
    await nodes.serving("n1", "n2")
    for name in ("n3", "n2"):
        await nodes.admin(Admin.remove, name)
    assert (await server_config(nodes, "n1")).doubted_to > max(nodes.saved.values())


_UNDATED = pytest.mark.xfail(
    strict=True, raises=Conflict, reason="journal/bugs/grown-node-refuses-its-positions.md"
)


@pytest.mark.parametrize("grown_by", ["this release", pytest.param("that one", marks=_UNDATED)])
async def test_a_lone_reboot_that_an_older_release_recorded_costs_no_position(
    cluster, monkeypatch, grown_by
):
    if grown_by == "that one":
        monkeypatch.setattr(Ledger, "note_lone_jumps", AsyncMock())
    nodes = await cluster(1)
    await commit(nodes, puts=[*CREATION.puts, *saving([result_of(1)]).puts])
    [first] = await results_in(nodes)
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        ledger = Ledger(remote, nodes.plan.cluster, nodes.plan.nodes["n1"])
        await patiently(lambda: ledger.begin_eras([Era(0, 0)], is_lone=False, reached=0))
    await nodes.grow(1)
    config = await server_config(nodes, "n2")
    async with nodes.store() as store:
        readers = readers_of(store, config.etcd.jumps, config.doubted_to)
        assert await patiently(lambda: streamed(readers, first["position"])) == []
