"""A gRPC connection that carries one call at a time."""

import asyncio
from typing import NamedTuple, cast
from urllib.parse import unquote

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import H2Error
from h2.settings import SettingCodes

Headers = list[tuple[bytes, bytes]]

_WINDOW_BYTES = 2**31 - 1
_FIRST_WINDOW_BYTES = 2**16 - 1
_MOST_CALLS = 10_000
_PREFIX_BYTES = 5
"""Before a message: that it is not compressed, and its size."""
_UNCHECKED = H2Configuration(
    validate_outbound_headers=False,
    normalize_outbound_headers=False,
    validate_inbound_headers=False,
    normalize_inbound_headers=False,
)


class Answer(NamedTuple):
    """A message, or else why there is none."""

    message: bytes
    error: str = ""


class GrpcConnection(asyncio.Protocol):
    """Close it if a call is given up. It is not `usable` for ever, as h2 remembers each call."""

    def __init__(self) -> None:
        self._h2 = H2Connection(_UNCHECKED)
        self._transport: asyncio.Transport
        self._calls = self._stream = 0
        self._unsent = memoryview(b"")
        self._received = bytearray()
        self._headers: dict[bytes, bytes] = {}
        self._answer: asyncio.Future[Answer] | None = None

    @property
    def usable(self) -> bool:
        """What it may receive is granted once, at the start, and half of that is still left."""
        roomy = self._h2.inbound_flow_control_window > _WINDOW_BYTES // 2
        return roomy and self._calls < _MOST_CALLS and not self._transport.is_closing()

    async def call(self, headers: Headers, message: bytes) -> Answer:
        """Raises ConnectionError if the connection ends first."""
        if self._transport.is_closing():
            raise ConnectionError("it closed")
        self._answer = asyncio.get_running_loop().create_future()
        self._calls, self._stream = self._calls + 1, self._h2.get_next_available_stream_id()
        self._unsent = memoryview(len(message).to_bytes(_PREFIX_BYTES) + message)
        self._h2.send_headers(self._stream, headers)
        self._send()
        return await self._answer

    def close(self, reason: str = "it was closed") -> None:
        self._transport.abort()
        if self._answer and not self._answer.done():
            self._answer.set_exception(ConnectionError(reason))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._h2.initiate_connection()
        self._h2.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: _WINDOW_BYTES})
        self._h2.increment_flow_control_window(_WINDOW_BYTES - _FIRST_WINDOW_BYTES)
        self._send()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(str(exc or "") or "it closed")

    def data_received(self, data: bytes) -> None:
        try:
            for event in self._h2.receive_data(data):
                self._take(event)
            if not self._transport.is_closing():
                self._send()
        except H2Error as error:
            self.close(f"it does not speak gRPC: {error!r}")

    def _take(self, event: events.Event) -> None:
        if isinstance(event, events.ConnectionTerminated):
            self.close("the other side is leaving")
        elif getattr(event, "stream_id", None) != self._stream:
            return
        elif isinstance(event, events.DataReceived):
            self._received += event.data
        elif isinstance(event, events.ResponseReceived | events.TrailersReceived):
            self._headers.update(event.headers)
        elif isinstance(event, events.StreamEnded):
            self._end()
        elif isinstance(event, events.StreamReset):
            self.close(f"the call was reset, with code {event.error_code}")

    def _end(self) -> None:
        headers, received = self._headers, self._received
        self._headers, self._received = {}, bytearray()
        size_bytes = len(received) - _PREFIX_BYTES
        is_whole = received[:_PREFIX_BYTES] == max(0, size_bytes).to_bytes(_PREFIX_BYTES)
        if headers.get(b"grpc-status") == b"0" and is_whole:
            answer = Answer(bytes(memoryview(received)[_PREFIX_BYTES:]))
        else:
            answer = Answer(b"", unquote(headers.get(b"grpc-message") or b"it gave no answer"))
        if self._answer and not self._answer.done():
            self._answer.set_result(answer)
        if self._unsent:  # It was refused before it had all gone.
            self.close()

    def _send(self) -> None:
        """As much as the other side has room for."""
        h2 = self._h2
        while self._unsent and (room := h2.local_flow_control_window(self._stream)) > 0:
            size = min(room, h2.max_outbound_frame_size)
            part, self._unsent = self._unsent[:size], self._unsent[size:]
            h2.send_data(self._stream, part, end_stream=not self._unsent)
        if data := h2.data_to_send():
            self._transport.write(data)
