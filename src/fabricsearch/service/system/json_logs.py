"""Structured logs: one JSON object a line, on standard error."""

import json
import logging
import os
import re
from datetime import UTC, datetime

_STANDARD_FIELDS = {*vars(logging.makeLogRecord({})), "message"}
_SECRET = re.compile(r"fs_[\w-]{30,}")


class JsonFormatter(logging.Formatter):
    """Writes the time, level, process and event, and whatever was passed as `extra`. No token."""

    def __init__(self, process: str) -> None:
        super().__init__()
        self._process = process

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "process": self._process,
            "event": record.getMessage(),
            **{name: value for name, value in vars(record).items() if name not in _STANDARD_FIELDS},
        }
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return _SECRET.sub("fs_...", json.dumps(line, default=str))


def configure_logging(process: str) -> None:
    """Log at the level in FABRICSEARCH_LOG, or at `info`."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process))
    # `debug` adds every request, and what each worker computed and waited for. It is off because it
    # logs a line for every read. Turn it on to see where a run's time goes. See
    # journal/where-the-time-goes.md.
    level = os.environ.get("FABRICSEARCH_LOG", "info").upper()
    logging.basicConfig(level=level, handlers=[handler], force=True)
    for library in "httpx", "grpc":  # They would log a line for each call.
        logging.getLogger(library).setLevel(logging.WARNING)
