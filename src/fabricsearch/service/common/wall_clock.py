"""The one reading of the wall clock, which may be wrong and differs between machines.

Order comes from the store's revisions, and durations from one process's monotonic clock.
"""

import time


def timestamp() -> float:
    """Unix time, for people to read. No order, limit or expiry may depend on it."""
    return time.time()
