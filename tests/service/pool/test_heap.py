import gc
import platform

import psutil
import pytest

from fabricsearch.kernels import memory
from fabricsearch.service.pool import heap


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc can be asked to trim")
def test_memory_in_cycles_and_in_holes_is_given_back(monkeypatch):
    monkeypatch.setattr(heap, "SLACK_BYTES", 10**7)
    monkeypatch.setattr(heap, "USUAL_BYTES", 0)
    heap.trim()  # Or the blocks could fill holes that earlier tests left.
    tidy, process = heap.Heap().tidy, psutil.Process()
    gc.disable()
    try:
        blocks = [b"x" * (50_000 + size) for size in range(1000)]
        pins = blocks[::100] + blocks[-1:]
        blocks.append(blocks)
        del blocks
        before = process.memory_info().rss
        tidy()
    finally:
        gc.enable()
    assert pins and before - process.memory_info().rss > 4 * 10**7


def test_what_a_large_task_held_is_not_allowed_for_good(monkeypatch):
    sizes_mb, shrunk = iter([300, 520, 300, 450]), []
    monkeypatch.setattr(heap, "_LOOK_S", 0)
    monkeypatch.setattr(heap, "resident_bytes", lambda: next(sizes_mb) * 10**6)
    monkeypatch.setattr(heap, "shrink", lambda _: shrunk.append(True) or 520 * 10**6)
    tidy = heap.Heap().tidy
    for _ in range(3):
        tidy()
    assert len(shrunk) == 2


def test_a_trim_that_is_enough_collects_nothing_and_keeps_the_spares(monkeypatch):
    collected = []
    monkeypatch.setattr(memory, "SPARES", [["workspace"]])
    monkeypatch.setattr(gc, "collect", lambda: collected.append(True))
    heap.shrink(heap.resident_bytes())
    assert not collected and memory.SPARES == [["workspace"]]
