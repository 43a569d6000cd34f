"""Let one long step use cores that would be idle. Kernels and numpy release Python's lock."""

import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Outcome = TypeVar("Outcome")


class Threads:
    """Whoever knows how many cores are idle sets `count`. No outcome may depend on it."""

    def __init__(self) -> None:
        self.count = 1
        self.used_s = 0.0
        """The processor time of all but the calling thread."""

    def map(self, work: Callable[[Item], Outcome], items: Iterable[Item]) -> Iterator[Outcome]:
        """In order. Outcomes may be large, so only `count` items are begun ahead."""
        if self.count == 1:
            yield from map(work, items)
            return

        def timed(item: Item) -> tuple[Outcome, float]:
            began_s = time.thread_time()
            return work(item), time.thread_time() - began_s

        def oldest() -> Outcome:
            outcome, used_s = begun.popleft().result()
            self.used_s += used_s
            return outcome

        begun: deque[Future[tuple[Outcome, float]]] = deque()
        with ThreadPoolExecutor(self.count) as executor:
            for item in items:
                begun.append(executor.submit(timed, item))
                if len(begun) > self.count:
                    yield oldest()
            while begun:
                yield oldest()


THREADS = Threads()
