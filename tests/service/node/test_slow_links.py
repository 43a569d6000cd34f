"""A transfer between nodes times out only when nothing arrives, also through a third node."""

import asyncio
import contextlib

import msgspec
import pytest
from aiohttp import web

from fabricsearch.service.node.catch_up import go_between
from fabricsearch.service.node.host.listening import listening
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import SUPERVISOR
from fabricsearch.store.base import Unavailable
from tests.service.node.nodes import Nodes

SILENCE_S, STEPS = 3.0, 100
ANSWER = bytes(range(STEPS + 20))


@pytest.mark.parametrize("is_passed_on", [False, True])
@pytest.mark.parametrize("link", ["slow", "stalled", "cut"])
async def test_only_silence_or_a_break_ends_a_fetch(tmp_path, monkeypatch, link, is_passed_on):
    monkeypatch.setattr(go_between, "PATIENCE_S", SILENCE_S)
    nodes, is_over = Nodes.create(tmp_path / "cluster", 3), asyncio.Event()
    plan, (giver, between, _) = nodes.plan, nodes.plan.nodes.values()

    async def trickle(request):
        await (response := web.StreamResponse()).prepare(request)
        for byte in msgspec.msgpack.encode(ANSWER)[: None if link == "slow" else 10]:
            await response.write(bytes([byte]))
            await asyncio.sleep(SILENCE_S / STEPS)
        if link == "stalled":
            await is_over.wait()
        return response

    async with (
        contextlib.aclosing(Remote(plan, nodes.folder)) as remote,
        listening(giver, [SUPERVISOR], [web.post(f"/{plan.cluster}/log", trickle)], None),
        listening(
            between, [SUPERVISOR], [go_between.route(plan.cluster, remote, lambda: [giver])], None
        ),
    ):
        remote._in_reach.add(between if is_passed_on else giver)
        try:
            with contextlib.nullcontext() if link == "slow" else pytest.raises(Unavailable):
                assert await remote.fetch(giver, "log", None, bytes, SILENCE_S) == ANSWER
        finally:
            is_over.set()
