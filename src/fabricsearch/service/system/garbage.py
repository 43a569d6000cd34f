"""Garbage collection for a process that keeps nearly all that it makes."""

import gc


def keep_survivors() -> None:
    """Scan no object twice. A search keeps what it learns, and would stall on scanning all that."""
    gc.set_threshold(20_000)
    gc.callbacks.append(lambda phase, _: gc.freeze() if phase == "stop" else None)
