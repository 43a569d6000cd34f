"""What passes between the pool and its own processes, over local sockets, as MessagePack."""

import struct
from typing import Literal

import msgspec
from msgspec import Struct

from fabricsearch.fabric.design import Design
from fabricsearch.simulate.result import Stage

Step = Literal["key"] | Stage

LENGTH = struct.Struct("<I")
"""Goes before each message to or from an evaluator."""
FORKER_REQUEST = struct.Struct("<q")
"""The process to reap, or 0 to fork one that serves the socket sent with the request."""
FORKER_REPLY = struct.Struct("<qqdq")
"""A process, and if it was reaped its exit code, processor seconds and peak bytes of memory."""


class Job(Struct, frozen=True, array_like=True, gc=False):
    """One step of a task. It holds all that the step needs, so any evaluator can run it."""

    task: int
    step: Step
    campaign_json: bytes
    design: Design
    cpu_limit_s: float


def frame(message: Struct) -> bytes:
    """A message with its length before it."""
    body = msgspec.msgpack.encode(message)
    return LENGTH.pack(len(body)) + body
