"""Messages between a process and its children: MessagePack, each with its length before it."""

import asyncio
import struct
from typing import BinaryIO

import msgspec

LENGTH = struct.Struct("<I")


def frame(message: object) -> bytes:
    """A message with its length before it."""
    body = msgspec.msgpack.encode(message)
    return LENGTH.pack(len(body)) + body


def read_frame(pipe: BinaryIO) -> bytes:
    """The next message, still encoded. It is empty once the other end has hung up."""
    length = pipe.read(LENGTH.size)
    return length and pipe.read(*LENGTH.unpack(length))


async def receive_frame(stream: asyncio.StreamReader) -> bytes:
    """The same from a stream, but a hang-up raises IncompleteReadError."""
    return await stream.readexactly(*LENGTH.unpack(await stream.readexactly(LENGTH.size)))
