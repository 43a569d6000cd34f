"""The relay must leave agents no address but its own, or they would fall silent."""

import msgspec
from aiohttp import WSMessage, WSMsgType

from fabricsearch.service.wire.protocol import Active, Owner, Routes, SentFrame
from fabricsearch.service.wire.route_changes import FrameDecoder, changes
from faults.relay import Relay
from faults.witness import Witness


def routes_to(revision, url):
    owner = Owner(url, revision)
    return Routes(revision, [url], [owner], {"campaign": Active("team", {}, owner)})


async def test_a_change_of_routes_names_only_the_relay(monkeypatch):
    before, after = routes_to(1, "https://one"), routes_to(2, "https://two")
    relay, frames, heard = Relay(None, Witness(None)), FrameDecoder(), []

    async def stand_in(server):
        return server.replace("https://", "relay-to-")

    async def source():
        for message in (before, changes(before, after)):
            yield WSMessage(WSMsgType.TEXT, msgspec.json.encode(SentFrame("", [message])), None)

    class Agent:
        async def send_frame(self, data, _):
            heard.extend(frames.decode(data).messages)

    monkeypatch.setattr(relay, "stand_in", stand_in)
    await relay._pump("https://one", 0, source(), Agent())
    assert heard == [routes_to(1, "relay-to-one"), routes_to(2, "relay-to-two")]
