"""When the other nodes would keep serving without one."""

import asyncio
import contextlib
import re
from unittest.mock import AsyncMock

import pytest

from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.peers.raft_probe import QUESTION_BYTES, question
from fabricsearch.service.node.policy.address import ETCD, PEER, SUPERVISOR, Address, Member
from fabricsearch.service.node.policy.report import Report, Roster
from fabricsearch.service.node.policy.stopping import why_needed
from tests.service.node.nodes import make_all_odd
from tests.service.node.test_fetching import leader_first
from tests.waiting import eventually

HERE = Address("127.0.0.1", 7400)


@pytest.mark.parametrize(
    ("voters", "learners", "changes", "why"),
    [
        (1, 0, {}, "a quorum is 1"),
        (3, 0, {}, ""),
        (3, 0, {"n1": {"serving": False}}, ""),
        (3, 0, {"n2": {"serving": False}}, "not ready: n2"),
        (3, 1, {"n2": {"short_of_disk": True}}, "not ready: n2"),
        (3, 0, {"n3": {"wants_defragmenting": True}}, "not ready: n3"),
        (3, 0, {"n2": {"sees": ("n1",)}}, "reach each other"),
        (3, 0, {"n2": {"links": ()}}, "reach each other"),
        (4, 0, {"n4": {"serving": False}}, "a quorum is 3"),
        (5, 0, {"n2": {"serving": False}}, ""),
        (5, 0, {"n2": {"serving": False}, "n3": {"sees": ("n1", "n4")}}, "reach each other"),
    ],
)
def test_whether_n1_can_stop(voters, learners, changes, why):
    names = tuple(f"n{number + 1}" for number in range(voters + learners))
    urls = [Member.of(name, "life", HERE, False).peer_url for name in names]
    roster = Roster(1, tuple(Member(url, learner=at >= voters) for at, url in enumerate(urls)))
    well = {"cluster": "", "roster": roster, "address": HERE, "serving": True, "sees": names}
    well["links"] = (HERE,)
    reports = [Report(name=name, run=name, **well | changes.get(name, {})) for name in names]
    said = why_needed("n1", roster, reports)
    assert why in said if why else not said


async def test_no_node_can_stop_if_the_other_two_lack_raft_s_link(cluster, monkeypatch):
    nodes = await cluster(tls=True)
    monkeypatch.setattr(
        "fabricsearch.service.node.peers.remote.Remote.servers_up", AsyncMock(return_value=1)
    )
    nodes.kill("n3")
    make_all_odd(monkeypatch, "without_raft_s_link_to_n2")
    nodes.start("n3")

    async def may_stop(name):
        return not await nodes.admin(Admin.why_needed, name)

    async def names_the_link():
        why = await nodes.admin(Admin.why_needed, "n1")
        assert why
        return "reach each other" in why

    await nodes.serving()
    await eventually(lambda: may_stop("n2"))
    await eventually(names_the_link)


@pytest.mark.parametrize("member", [1, 2**35, 2**64 - 1])
def test_every_question_has_the_one_size_that_proves_nothing(member):
    assert len(question(member, member)) == QUESTION_BYTES


@contextlib.asynccontextmanager
async def without_raft_between(nodes, *pair, is_silent):
    """A filter before both nodes. It drops the other's requests for /raft, and passes the rest.

    If `is_silent` it takes those, and swallows their answers once the event that it yields is set.
    """
    calls, servers, streams, has_failed = set(), [], set(), asyncio.Event()

    async def pump(call, reader, writer, other):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while piece := await reader.read(2**16):
                if re.match(rb"\w+ /raft", piece) and b"X-Peerurls: http://%s." % other in (
                    piece.replace(b"X-PeerURLs", b"X-Peerurls")
                ):
                    if not is_silent:
                        return
                    streams.add(call)
                if other or call not in streams or not has_failed.is_set():
                    writer.write(piece)
                    await writer.drain()

    def relay(port, other):
        async def connect(*caller):
            calls.add(asyncio.current_task())
            ended = contextlib.suppress(OSError, asyncio.CancelledError)
            with contextlib.closing(caller[1]), ended:
                node = await asyncio.open_connection("127.0.0.1", port)
                onward = pump(caller, caller[0], node[1], other)
                await asyncio.gather(onward, pump(caller, node[0], caller[1], b""))

        return connect

    for name, other in pair, pair[::-1]:
        nodes.kill(name)
        await asyncio.sleep(0.5)
        public, (private,) = nodes.plan.nodes[name], free_addresses(1, 1)
        nodes.listen[name] = str(private)
        for at in ETCD, PEER, SUPERVISOR:
            connect = relay(private.port + at, other.encode())
            servers.append(await asyncio.start_server(connect, public.host, public.port + at))
        nodes.start(name)
        await nodes.serving(name)
    try:
        yield has_failed
    finally:
        for each in servers:
            each.close()
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)


@pytest.mark.parametrize("is_silent", [False, True])
async def test_no_node_can_stop_if_a_filter_drops_raft_between_the_others(
    cluster, monkeypatch, is_silent
):
    nodes = await cluster()
    up = "fabricsearch.service.node.peers.remote.Remote.servers_up"
    monkeypatch.setattr(up, AsyncMock(return_value=1))
    leader, one, other = await leader_first(nodes)

    async def may_stop(name):
        return not await nodes.admin(Admin.why_needed, name)

    await eventually(lambda: may_stop(leader))
    async with without_raft_between(nodes, one, other, is_silent=is_silent) as has_failed:
        await nodes.serving()
        await eventually(lambda: may_stop(one))
        if is_silent:
            await eventually(lambda: may_stop(leader))
            has_failed.set()
        else:
            await asyncio.sleep(3)
        answers = [await may_stop(leader) for _ in range(10)]
        assert not any(answers)
