"""Our WebSocket frames, against aiohttp's."""

import asyncio
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
import zstandard
from aiohttp.http import WebSocketWriter, WSMsgType
from msgspec import DecodeError

from fabricsearch.service.wire.channel import Channel
from fabricsearch.service.wire.packing import packed, unpacked
from fabricsearch.service.wire.protocol import MAX_FRAME_BYTES, Need, ServerFrame
from tests.service.api.test_fuzzed_uploads import damaged

SIZES = [0, 1, 125, 126, 127, 2**16 - 1, 2**16, 200_001]


def opened(receive=None, is_client=False):
    """A channel, and all that it writes."""
    written = bytearray()
    transport = Mock(write=written.extend, is_closing=lambda: False)
    channel = Channel(transport, receive, is_client=is_client)
    transport.close = lambda: channel.connection_lost(None)
    return channel, written


async def framed_by_aiohttp(payload, kind=WSMsgType.BINARY, masked=True):
    written = bytearray()
    transport = SimpleNamespace(write=written.extend, is_closing=lambda: False)
    writer = WebSocketWriter(SimpleNamespace(_paused=False), transport, use_mask=masked)
    await writer.send_frame(payload, kind)
    return bytes(written)


@pytest.mark.parametrize("seed", range(8))
async def test_frames_are_read_wherever_the_stream_is_cut(seed):
    random, received, stream = Random(seed), [], b""
    payloads = [random.randbytes(size) for size in random.choices(SIZES, k=12)]
    for payload in payloads:
        kind = random.choice([WSMsgType.BINARY, WSMsgType.TEXT])
        stream += await framed_by_aiohttp(payload, kind, masked=seed % 2)
    channel, _ = opened(received.append)
    while stream:
        size = random.choice([1, 2, 3, 11, 70_000])
        channel.data_received(stream[:size])
        stream = stream[size:]
    assert received == payloads


@pytest.mark.parametrize("size", SIZES)
async def test_frames_are_written_as_aiohttp_writes_them(size):
    payload, received = Random(size).randbytes(size), []
    (server, from_server), (client, from_client) = opened(received.append), opened(is_client=True)
    server.send(payload)
    assert from_server == await framed_by_aiohttp(payload, masked=False)
    client.send(payload)
    server.data_received(bytes(from_client))
    assert received == [payload] and from_client[1] & 0x80


async def test_a_ping_between_fragments_is_answered():
    received = []
    channel, written = opened(received.append)
    channel.data_received(b"\x01\x02ab" + b"\x89\x01?" + b"\x80\x01c")
    assert (received, written) == ([b"abc"], b"\x8a\x01?")


@pytest.mark.parametrize("frame", [b"\x83\x00", b"\xc2\x00", b"\x82\x7f" + (2**40).to_bytes(8)])
async def test_an_unknown_or_huge_frame_ends_the_connection(frame):
    channel, written = opened()
    channel.data_received(frame)
    with pytest.raises(DecodeError):
        await channel.run()
    assert written[0] == 0x88 and int.from_bytes(written[2:4]) == 1002


async def test_a_silent_peer_is_pinged_and_then_given_up(monkeypatch):
    monkeypatch.setattr("fabricsearch.service.wire.channel.PING_S", 0.002)
    channel, written = opened()
    assert await asyncio.wait_for(channel.run(), 60) == "it stopped answering"
    assert written == b"\x89\x00"


@pytest.mark.parametrize("count", [1, 5000])
def test_a_long_frame_is_compressed_and_reads_back(count):
    data = packed(["genome"] * count)
    assert len(data) < 100 and msgspec.json.decode(unpacked(data)) == ["genome"] * count


@pytest.mark.parametrize("size", [5000, MAX_FRAME_BYTES + 1])
def test_a_compressed_frame_that_is_cut_short_or_too_large_is_malformed(size):
    data = zstandard.compress(bytes(size), 1)
    with pytest.raises(msgspec.DecodeError):
        unpacked(data if size > MAX_FRAME_BYTES else data[:-3])


async def test_a_damaged_stream_is_read_or_refused_as_malformed():
    frames = [ServerFrame("c", [Need("campaign")] * count) for count in (1, 9, 999)]
    whole = b"".join([await framed_by_aiohttp(packed(frame), masked=False) for frame in frames])
    dice, refusals = Random(0), 0
    for _ in range(300):
        channel, _ = opened(lambda data: msgspec.json.decode(unpacked(data), type=ServerFrame))
        channel.data_received(damaged(whole, dice))
        channel.connection_lost(None)
        try:
            await channel.run()
        except (DecodeError, UnicodeDecodeError):
            refusals += 1
    assert 0 < refusals < 300
