"""The frames of a WebSocket (RFC 6455), once aiohttp has done the handshake.

aiohttp wakes a task for each frame that comes or goes, which was half of what a result cost a
server. Here a frame is one call.
"""

import asyncio
import base64
import secrets
import struct
from collections.abc import Callable

from aiohttp import WSCloseCode, WSMsgType
from msgspec import DecodeError, MsgspecError

from fabricsearch.service.wire.protocol import MAX_FRAME_BYTES, PING_S

_FINAL = _MASKED = 0x80
_WHOLE_BINARY = _FINAL | WSMsgType.BINARY
_NO_MASK = bytes(4)
"""A client must mask its frames, so that a web page cannot forge requests. We are no web page."""
_SHORT, _MEDIUM, _LONG = (struct.Struct(form) for form in (">BB", ">BBH", ">BBQ"))
_MOST_REASON_BYTES = 120


def upgrade_headers() -> dict[str, str]:
    """The headers with which a client asks for a WebSocket."""
    return {
        "Connection": "Upgrade",
        "Upgrade": "websocket",
        "Sec-WebSocket-Version": "13",
        "Sec-WebSocket-Key": base64.b64encode(secrets.token_bytes(16)).decode(),
    }


class Channel(asyncio.Protocol):
    """Takes over a connection on which no frame has yet arrived.

    `receive` gets each message. An error that it raises ends the connection, and `run` raises it.
    """

    def __init__(
        self, transport: asyncio.Transport, receive: Callable[[bytes], None], *, is_client: bool
    ) -> None:
        self._transport = transport
        self._receive = receive
        self._mask_bit, self._mask = (_MASKED, _NO_MASK) if is_client else (0, b"")
        self._unparsed = bytearray()
        self._fragments = bytearray()
        self._heard = True
        self._holds = 0
        self._reason = ""
        self._error: Exception | None = None
        self._lost = asyncio.get_running_loop().create_future()
        self._handshaker = transport.get_protocol()
        transport.set_protocol(self)

    @property
    def is_open(self) -> bool:
        return not self._reason

    async def run(self) -> str:
        """Ping a silent peer, and give it up if it stays so. Returns why the connection ended."""
        self._look_later(0)
        try:
            await self._lost
        finally:
            self._timer.cancel()
            self._reason = self._reason or "it stopped answering"
            self._transport.abort()
        if self._error:
            raise self._error
        return self._reason

    def send(self, payload: bytes, kind: int = _WHOLE_BINARY) -> None:
        """Send one frame. It is lost if the connection has closed."""
        size = len(payload)
        if size < 126:
            header = _SHORT.pack(kind, self._mask_bit | size)
        elif size < 2**16:
            header = _MEDIUM.pack(kind, self._mask_bit | 126, size)
        else:
            header = _LONG.pack(kind, self._mask_bit | 127, size)
        if not self._transport.is_closing():
            self._transport.write(header + self._mask + payload)

    def hold(self) -> None:
        """Read no more until each hold has been released."""
        self._holds += 1
        if self._holds == 1 and self.is_open:
            self._transport.pause_reading()

    def release(self) -> None:
        self._holds -= 1
        if not self._holds and self.is_open:
            self._transport.resume_reading()

    def data_received(self, data: bytes | bytearray) -> None:
        self._heard = True
        if self._unparsed:
            self._unparsed += data
            data = self._unparsed
        start = 0
        try:
            while start < len(data) and not self._reason and (end := self._parse(data, start)):
                start = end
        except Exception as error:
            self._error, self._reason = error, "it failed"
            said = ascii(str(error))[1:-1] if isinstance(error, MsgspecError) else ""
            self._close(WSCloseCode.PROTOCOL_ERROR, said.encode()[:_MOST_REASON_BYTES])
        if data is self._unparsed:
            del self._unparsed[:start]
        elif start < len(data):
            self._unparsed += data[start:]

    def connection_lost(self, exc: Exception | None) -> None:
        self._reason = self._reason or str(exc or "") or "it closed"
        if not self._lost.done():
            self._lost.set_result(None)
        self._handshaker.connection_lost(exc)

    def _look_later(self, silences: int) -> None:
        self._timer = self._lost.get_loop().call_later(PING_S / 2, self._look, silences)

    def _look(self, silences: int) -> None:
        """A timer costs less than waking a task, and a server has thousands."""
        silences = 0 if self._heard or self._holds else silences + 1
        self._heard = False
        if silences == 2:
            self.send(b"", _FINAL | WSMsgType.PING)
        if self.is_open and silences < 3:
            self._look_later(silences)
        elif not self._lost.done():
            self._lost.set_result(None)

    def _parse(self, data: bytes | bytearray, start: int) -> int:
        """Handle the frame at `start`, and return its end, or 0 if it has not all arrived."""
        try:
            kind, flags = _SHORT.unpack_from(data, start)
            size, header = flags & ~_MASKED, _SHORT
            if size >= 126:
                header = _MEDIUM if size == 126 else _LONG
                size = header.unpack_from(data, start)[2]
        except struct.error:
            return 0
        if size + len(self._fragments) > MAX_FRAME_BYTES:
            raise DecodeError(f"a frame holds at most {MAX_FRAME_BYTES} bytes")
        mask_at = start + header.size
        payload_at = mask_at + 4 if flags & _MASKED else mask_at
        end: int = payload_at + size
        if end > len(data):
            return 0
        payload = bytes(data[payload_at:end])
        if flags & _MASKED and (mask := data[mask_at:payload_at]) != _NO_MASK:
            key = int.from_bytes((mask * (size // 4 + 1))[:size])
            payload = (int.from_bytes(payload) ^ key).to_bytes(size)
        if kind == _WHOLE_BINARY:
            self._receive(payload)
        else:
            self._take_other(kind, payload)
        return end

    def _take_other(self, kind: int, payload: bytes) -> None:
        match kind & ~_FINAL:
            case WSMsgType.PING:
                self.send(payload, _FINAL | WSMsgType.PONG)
            case WSMsgType.CLOSE:
                self._reason = payload[2:].decode(errors="replace") or "it closed"
                self._close(WSCloseCode.OK, b"")
            case WSMsgType.TEXT | WSMsgType.BINARY | WSMsgType.CONTINUATION:
                self._fragments += payload
                if kind & _FINAL:
                    message, self._fragments = bytes(self._fragments), bytearray()
                    self._receive(message)
            case other if other != WSMsgType.PONG:
                raise DecodeError(f"no frame begins with {kind:#x}")

    def _close(self, code: WSCloseCode, reason: bytes) -> None:
        self.send(code.to_bytes(2) + reason, _FINAL | WSMsgType.CLOSE)
        self._transport.close()
