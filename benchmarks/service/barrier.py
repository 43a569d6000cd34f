"""What a generation barrier would do to the same workers, if scheduling and storage were free."""

import heapq
from collections import deque
from random import Random

from benchmarks.service.fleet import screen_seconds


def busy_share(workers, campaigns, evaluations, generation, mean_s):
    """Each campaign breeds its next generation only when the whole of the last one is back."""
    random, running, now, busy_s = Random(1), [], 0.0, 0.0
    ready = deque(c for _ in range(generation) for c in range(campaigns))
    finished = [0] * campaigns
    while ready or running:
        while ready and len(running) < workers:
            seconds = screen_seconds(random, mean_s)
            busy_s += seconds
            heapq.heappush(running, (now + seconds, ready.popleft()))
        now, campaign = heapq.heappop(running)
        finished[campaign] += 1
        if finished[campaign] % generation == 0:
            ready += [campaign] * min(generation, evaluations - finished[campaign])
    return round(busy_s / now / workers, 3)


def barrier(options):
    workers = options.agents * options.evaluators
    return {
        f"generations of {size}": busy_share(
            workers, options.campaigns, options.evaluations, size, options.screen_s
        )
        for size in (100, 400, 1000)
    }
