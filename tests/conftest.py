import gc
import itertools
import os
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path

import psutil
import pytest

from fabricsearch.service.system.resources import usable_cores
from tests.ports import claim_chosen_ports

# A shell's background job ignores Ctrl-C, and so would the children that some tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)

# The tests start a thousand processes. None needs the system's certificate authorities, which
# aiohttp reads as it is imported, or the thread for each core that numpy starts.
os.environ |= {"SSL_CERT_FILE": os.devnull, "OPENBLAS_NUM_THREADS": "1"}

claim_chosen_ports()

pytest_plugins = ["tests.failures"]

_FAULT_RUNS = "test_real_processes.py"
_LONG_FILES = {
    f"test_{name}.py"
    for name in (
        *("assemblies", "disks", "growth", "power_limit", "simulation", "site", "tender"),
        *("unasked_answers", "worst_failure"),
    )
}
"""These share no costly fixture, so their tests are spread over the processes."""
_BYTES_A_PROCESS = 3 * 2**30
_CORES_A_FAULT_RUN = 2
_SLOW_LINES = Path(__file__).with_name("slow.txt").read_text().splitlines()
_SLOW = tuple(f"tests/{line}" for line in _SLOW_LINES if line and not line.startswith("#"))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """Use each core that there is memory for. One more fills the time in which tests wait."""
    return min(usable_cores() + 1, max(2, psutil.virtual_memory().total // _BYTES_A_PROCESS))


def pytest_configure(config):
    """Compile the kernels once, before a parallel run's processes each try to."""
    if config.getoption("numprocesses", None) and not hasattr(config, "workerinput"):
        warm_up = "from fabricsearch.service.pool.engine import prove; prove()"
        subprocess.run([sys.executable, "-c", warm_up], check=True)


def pytest_collection_finish():
    """Collect garbage as a server does. Going over every library took an eighth of a simulation."""
    gc.freeze()
    gc.set_threshold(20_000)


def pytest_unconfigure(config):
    """End with what was not run, so that green is not taken for everything."""
    if not (terminal := config.pluginmanager.get_plugin("terminalreporter")):
        return
    reasons = Counter(report.longrepr[2] for report in terminal.stats.get("skipped", ()))
    missed = [f"{count} tests. {reason}" for reason, count in reasons.items()]
    if config.getoption("markexpr") == "not slow":
        missed.append("the service, cluster and fault groups. `make test-all` runs them too.")
    for line in missed:
        terminal.write_line(f"NOT RUN: {line}", yellow=True, bold=True)


def _has_real_agents(item):
    return item.path.name == _FAULT_RUNS and "real agents" in item.name.replace("_", " ")


def _turn(item):
    """A test's place in slow.txt. A quick test has none, and goes first if its file is long."""
    places = (place for place, path in enumerate(_SLOW) if item.nodeid.startswith(path))
    return next(places, len(_SLOW) + (item.path.name not in _LONG_FILES))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Group the tests for `--dist loadgroup`. A file stays together, to share its fixtures.

    A fault run's load goes on for as long as it lasts, so runs that slow each other down also cost
    more. They go first, in as many queues as the machine has room for. Real evaluators give way to
    every other process, so their runs end a queue, by when the other tests are over.
    """
    queues = itertools.cycle(range(max(1, usable_cores() // _CORES_A_FAULT_RUN)))
    items.sort(key=lambda item: (_turn(item), _has_real_agents(item)))
    for item in items:
        if item.nodeid.startswith(_SLOW):
            item.add_marker(pytest.mark.slow)
        if item.path.name == _FAULT_RUNS:
            item.add_marker(pytest.mark.xdist_group(f"faults-{next(queues)}"))
        elif item.path.name not in _LONG_FILES:
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}-{item.path.stem}"))
