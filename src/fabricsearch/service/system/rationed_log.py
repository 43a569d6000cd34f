"""A log for events that callers can cause at will, so that they cannot fill the disk with it."""

import asyncio
import logging
from typing import Any

MOST_LINES = 100
PERIOD_S = 60.0


class RationedLog(logging.LoggerAdapter[logging.Logger]):
    """Writes the first lines of each period, and at its end how many more there were."""

    def __init__(self, logger: logging.Logger, subject: str) -> None:
        super().__init__(logger)
        self._subject = subject
        self._lines = 0

    def log(self, level: int, msg: object, *args: object, **kwargs: Any) -> None:
        if self.isEnabledFor(level) and (self.isEnabledFor(logging.DEBUG) or self._takes_a_line()):
            self.logger.log(level, msg, *args, **kwargs)

    def _takes_a_line(self) -> bool:
        if not self._lines:
            asyncio.get_running_loop().call_later(PERIOD_S, self._end_period)
        self._lines += 1
        return self._lines <= MOST_LINES

    def _end_period(self) -> None:
        if self._lines > MOST_LINES:
            fields = {"about": self._subject, "lines": self._lines - MOST_LINES}
            self.logger.warning("lines left out", extra=fields)
        self._lines = 0
