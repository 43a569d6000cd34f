"""Give the memory of a large task back to the machine."""

import gc

import psutil

from fabricsearch.simulate.memory import give_back

SLACK_BYTES = 100 * 10**6
"""This much freed memory is kept, since the usual task would only ask for it again."""


class Heap:
    """glibc keeps what is freed, and Python's collector counts objects rather than their bytes."""

    def __init__(self) -> None:
        self._process = psutil.Process()
        self._needed_bytes = self._process.memory_info().rss

    def tidy(self) -> None:
        """Call this between tasks."""
        if self._process.memory_info().rss > self._needed_bytes + SLACK_BYTES:
            gc.collect()
            give_back()
            self._needed_bytes = self._process.memory_info().rss
