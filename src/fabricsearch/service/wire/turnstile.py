"""Keep each turn of the event loop short, however much the workers send."""

import asyncio
from collections import deque
from collections.abc import Callable

MESSAGES_A_TURN = 128


class Turnstile:
    """Lets a bounded number of messages through in each turn, first come first served.

    A commit or a heartbeat takes several turns. If turns grew with the backlog, an overloaded
    server would save nothing and look dead. Those that wait stop reading, which slows the senders.
    """

    def __init__(self) -> None:
        self._passed = 0
        self._waiting: deque[tuple[int, Callable[[], None]]] = deque()
        self._loop = asyncio.get_running_loop()

    def passes(self, messages: int) -> bool:
        """Whether so many messages may pass in this turn of the loop. If not, `wait`."""
        if self._passed >= MESSAGES_A_TURN:
            return False
        if not self._passed:
            self._loop.call_soon(self._next_turn)
        self._passed += messages or 1
        return True

    def wait(self, messages: int, admit: Callable[[], None]) -> None:
        self._waiting.append((messages, admit))

    def _next_turn(self) -> None:
        self._passed = 0
        while self._waiting and self.passes(self._waiting[0][0]):
            self._waiting.popleft()[1]()
