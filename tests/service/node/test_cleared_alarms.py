"""etcd 3.4 saves the end of an alarm without its place in the log."""

import contextlib

import pytest

from fabricsearch.service.node.deploy.history import Spool
from fabricsearch.service.node.deploy.salvage import read_disk
from fabricsearch.service.node.etcd_files import alarms, bolt
from fabricsearch.service.node.etcd_files.tables import place_in, tables_in
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.store.base import Guard, Span, Transaction, Unavailable
from tests.service.node.nodes import make_all_odd
from tests.service.node.test_fetching import flush, store_file
from tests.service.node.test_fetching_faults import refuse_a_write
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


@pytest.mark.parametrize(
    ("count", "synced"), [(3, "cleared"), (1, "full"), (1, "cleared"), (1, "written")]
)
async def test_what_a_full_store_refused_stays_refused_and_what_it_then_saved_stays_saved(
    cluster, monkeypatch, tmp_path, count, synced
):
    """The alarm is raised twice and cleared twice, as it is by several nodes."""
    make_all_odd(monkeypatch, "quiet")
    nodes, files = await cluster(count), {}

    async def sync_if(moment):
        for name in nodes.processes if moment == synced else ():
            await patiently(lambda name=name: remote.confirm(nodes.plan.nodes[name]))
            await flush(nodes, name)
            nodes.pause(name)
            files[store_file(nodes, name)] = store_file(nodes, name).read_bytes()
            nodes.resume(name)

    async def save(key):
        async def lands():
            with contextlib.suppress(Unavailable):
                return await store.commit(Transaction([Guard(b"refused", None)], [(key, b"")]))

        await eventually(lands)

    closing = contextlib.aclosing(Remote(nodes.plan, nodes.folder))
    async with closing as remote, nodes.store() as store:
        via, member = await refuse_a_write(nodes, remote)
        await patiently(lambda: remote.raise_alarm(via, member))
        await sync_if("full")
        await patiently(lambda: remote._alarm(via, "DEACTIVATE", member))
        await sync_if("cleared")
        await save(b"result/1")
        await sync_if("written")
        await save(b"result/2")
        await patiently(lambda: remote._alarm(via, "DEACTIVATE", member))
        saved = await patiently(lambda: store.read(Span(b"r", b"s")))
    nodes.kill()
    for path, data in files.items():
        path.write_bytes(data)

    with (tmp_path / "spool").open("w+b") as file:
        changes = read_disk(nodes.plan, nodes.data("n1"), Spool(file)).changes
    assert {x.key for x in changes if x.key.startswith(b"r")} == {b"result/1", b"result/2"}
    if synced != "written":
        check_without_the_earlier_log(nodes, member, monkeypatch)
    nodes.start()
    await nodes.serving()
    async with nodes.store() as store:
        assert (await patiently(lambda: store.read(Span(b"r", b"s")))).spans == saved.spans


def check_without_the_earlier_log(nodes, member, monkeypatch):
    """An alarm may have stood for longer than the log reaches back."""
    with store_file(nodes, "n1").open("rb", buffering=0) as file:
        tree = bolt.tree_in(file)
        facts = place_in(tables_in(tree)), tree, nodes.data("n1") / "etcd"
        place = alarms.past_cleared_alarms(*facts)
        monkeypatch.setattr(alarms, "_requests_up_to", lambda *_: ([], True))
        assert alarms.past_cleared_alarms(*facts) == place

        monkeypatch.setattr(alarms, "_requests_up_to", lambda *_: ([], False))
        with contextlib.suppress(alarms.UnknownAlarms):  # As for a leader's copy.
            assert alarms.past_cleared_alarms(*facts) == place
        with monkeypatch.context() as patch:  # As if it was fetched while the alarm stood.
            patch.setattr(alarms, "alarms_in", lambda _: {member})
            alarms.note_alarms(facts[-1])
        assert alarms.past_cleared_alarms(*facts) == place
