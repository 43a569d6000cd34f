"""Messages on their way to one connection."""

import asyncio
from typing import Generic, TypeVar

Message = TypeVar("Message")


class Outbox(Generic[Message]):
    """Gathers what is sent in one turn of the event loop, so that it leaves as one frame."""

    def __init__(self) -> None:
        self._messages: list[Message] = []
        self._ready = asyncio.Event()

    def put(self, message: Message) -> None:
        self._messages.append(message)
        self._ready.set()

    async def take(self) -> list[Message]:
        await self._ready.wait()
        self._ready.clear()
        messages, self._messages = self._messages, []
        return messages
