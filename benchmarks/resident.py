"""A process's resident memory, as Linux counts it."""

import re
from pathlib import Path


def peak_and_present_mb(pid="self"):
    status = Path(f"/proc/{pid}/status").read_text()
    sizes_kib = dict(re.findall(r"(\w+):\s+(\d+) kB", status))
    return [round(int(sizes_kib[name]) * 1024e-6) for name in ("VmHWM", "VmRSS")]


def forget_peak():
    Path("/proc/self/clear_refs").write_text("5")
